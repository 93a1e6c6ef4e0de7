"""Runs `tenantshift plan` on the fleet of the reference benchmark.

Usage: python -m benchmarks.planner.reference_estimate SEED SCALE [OPTIONS OF PLAN]
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from benchmarks.reference import REBUILT_SERVERS
from benchmarks.reference_fleet import SERVERS, compute_load_weights, create_fleet, generate_tenants
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE

REQUESTS_PER_SECOND = 2000


def main():
    seed, scale, *options = sys.argv[1:]
    tenants = generate_tenants(int(seed), float(scale))
    file_budget = create_fleet(tenants, 1, "standin")["server_defaults"]["file_budget"]
    weights = compute_load_weights(tenants)
    factor = REQUESTS_PER_SECOND / sum(weights.values())
    server_rows = [f"{name},{file_budget}\n" for name in SERVERS]
    tenant_rows = [f"{','.join(map(str, row))},{weights[row.name] * factor}\n" for row in tenants]
    options += [f"--server={name}" for name in REBUILT_SERVERS]
    with tempfile.TemporaryDirectory() as directory:
        paths = Path(directory, "servers.csv"), Path(directory, "tenants.csv")
        paths[0].write_text("name,file_budget\n" + "".join(server_rows))
        paths[1].write_text(
            "name,server,file_count,size_bytes,request_rate\n" + "".join(tenant_rows)
        )
        sys.exit(subprocess.call([DEFAULT_EXECUTABLE, "plan", *paths, *options]))


if __name__ == "__main__":
    main()
