"""Compares the rate of queued `move` operations with that of a drain, for one-file tenants.

Usage: python -m benchmarks.queued_moves [TENANT_COUNT [EXECUTABLE]]
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tenantshift.verification.cluster import (
    DEFAULT_EXECUTABLE,
    LocalCluster,
    SeededTenant,
    create_cluster_directory,
)

TARGETS = ["db-2", "db-3", "db-4"]
TIMEOUT_SECONDS = 120


def measure_rate(cluster, source, tenant_count):
    cluster.run_json("region", "resume")
    started_at, remaining_count = time.monotonic(), tenant_count
    while remaining_count and time.monotonic() < started_at + TIMEOUT_SECONDS:
        time.sleep(0.2)
        remaining_count = cluster.get_servers()[source]["tenant_count"]
    rate = (tenant_count - remaining_count) / (time.monotonic() - started_at)
    cluster.run_json("region", "pause")
    return rate


def main(tenant_count="5000", executable=DEFAULT_EXECUTABLE):
    tenant_count = int(tenant_count)
    fleet = {
        "rebalancer": {"enabled": False},
        "server_defaults": {"replica_count": 1, "max_tenants": 2 * tenant_count},
        "servers": [{"name": name} for name in ("db-0", "db-1", *TARGETS)],
    }
    directory = create_cluster_directory("queued-moves")
    with LocalCluster(directory, fleet, Path(executable)) as cluster:
        indexes, admin = range(tenant_count), cluster.create_admin_client()
        cluster.seed_tenants(
            SeededTenant(f"t{s}-{i}", f"db-{s}", 1, 100) for s in "01" for i in indexes
        )
        cluster.run_json("cordon", "db-1")
        cluster.run_json("region", "pause")
        cluster.run_json("drain", "db-0", "--detach")
        print(f"drain: {measure_rate(cluster, 'db-0', tenant_count):.1f} moves/s")

        def submit_move(index):
            spec = {
                "kind": "move",
                "tenant": f"t1-{index}",
                "target": TARGETS[index % len(TARGETS)],
            }
            admin.send_request("PUT", f"/v1/operations/move-{index}", spec)

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(submit_move, indexes))
        print(f"move operations: {measure_rate(cluster, 'db-1', tenant_count):.1f} moves/s")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main(*sys.argv[1:])
