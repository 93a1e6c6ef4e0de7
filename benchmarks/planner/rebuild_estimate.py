"""Runs `tenantshift plan` on the fleet of the rebuild benchmark.

Usage: python -m benchmarks.planner.rebuild_estimate [OPTIONS OF THE BENCHMARK] [-- OPTIONS OF PLAN]
"""

import itertools
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.rebuild.options import parse_options
from benchmarks.rebuild.tenants import compute_load_weights, create_fleet, generate_tenants


def main():
    arguments = iter(sys.argv[1:])
    options = parse_options(list(itertools.takewhile("--".__ne__, arguments)))
    tenants = generate_tenants(options)
    file_budget = create_fleet(options, tenants)["server_defaults"]["file_budget"]
    weights = compute_load_weights(tenants)
    factor = options.requests_per_second / sum(weights.values())
    server_rows = [f"{name},{file_budget}\n" for name in options.servers]
    tenant_rows = [f"{','.join(map(str, row))},{weights[row.name] * factor}\n" for row in tenants]
    flags = [*arguments, *(f"--server={name}" for name in options.rebuilt_servers)]
    with tempfile.TemporaryDirectory() as directory:
        paths = Path(directory, "servers.csv"), Path(directory, "tenants.csv")
        paths[0].write_text("name,file_budget\n" + "".join(server_rows))
        paths[1].write_text(
            "name,server,file_count,size_bytes,request_rate\n" + "".join(tenant_rows)
        )
        sys.exit(subprocess.call([options.executable, "plan", *paths, *flags]))


if __name__ == "__main__":
    main()
