"""Replaces an earlier release's processes one at a time, during a campaign and under traffic.

The runbook forbids this across RPC versions. Requests may fail meanwhile, but none may be wrong.

Usage: python -m tests.formats.check_mixed_versions EARLIER/bin/tenantshift DRIVER CATALOG SEED
"""

import random
import shutil
import sys
import time
from pathlib import Path

from tenantshift.verification.cluster import LocalCluster, create_cluster_directory
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload
from tests.formats.check_upgrade import SERVERS, TENANTS, build_fleet

SECONDS_BETWEEN_REPLACEMENTS = 1.5
REPLICA_COUNTS = {"standin": 3, "postgres": 2}


def replace_processes(cluster, seed):
    names = [process.name for process in cluster.get_processes()]
    for name in random.Random(seed).sample(names, len(names)):
        time.sleep(SECONDS_BETWEEN_REPLACEMENTS)
        cluster.run_json("down", name)
        cluster.run_json("up", "--no-wait")
    cluster.start()


def main():
    executable, driver, catalog, seed = sys.argv[1:]
    directory = create_cluster_directory("mixed")
    fleet = build_fleet(driver, catalog) | {"app_server_count": 2}
    fleet["server_defaults"]["replica_count"] = REPLICA_COUNTS[driver]
    names = [tenant.name for tenant in TENANTS]
    workload = Workload(tenants=names, requests_per_second=100, seed=int(seed))
    current = LocalCluster(directory, fleet)
    with LocalCluster(directory, fleet, Path(executable)) as earlier:
        earlier.seed_tenants(TENANTS)
        with Recording(earlier.get_endpoints(), workload, directory / "history") as recording:
            operation_id = earlier.run_json("rebuild", *SERVERS, "--detach")["id"]
            refusal = current.run_command("restart")
            assert refusal.returncode == 1, refusal
            assert "RPC version" in refusal.stderr, refusal
            replace_processes(current, int(seed))
            current.run_json("wait", operation_id, "--timeout", 400)
        report = recording.verify()
        print(report.format_summary())
        assert not report.violations
        assert check_seeded_rows(current.get_endpoints(), TENANTS) == []
        current.run_json("audit")
        current.stop()
    shutil.rmtree(directory)
    print(f"{driver} with {catalog}: the campaign finished, and no answer was wrong")


if __name__ == "__main__":
    main()
