"""Compares clients' write pauses under the source's decision and under the orchestrator's.

Run `python -m experiments.conventional_cutover.compare`. See journal/conventional-cutover.md.
"""

import argparse
import itertools
import shutil
import time
from pathlib import Path

from tenantshift.verification.cluster import create_cluster_directory
from tenantshift.verification.guards import SECONDS_BEFORE_CUTOVER
from tests.support.cluster import Cluster, create_fleet

# In each design, the orchestrator's first catalog commit after the source has frozen the tenant.
FAILPOINTS = {
    "source": "orchestrator.before_publish",
    "orchestrator": "orchestrator.before_decision",
}


def measure_write_pauses(cluster, tenant, move_count, failpoint_name=None):
    """Moves `tenant` back and forth. At the failpoint, the move's orchestrator is killed."""
    with cluster.check_traffic([], requests_per_second=0, probed_tenants=[tenant]) as recording:
        for _ in range(move_count):
            time.sleep(1.2 * SECONDS_BEFORE_CUTOVER)
            target = {"db-0": "db-1", "db-1": "db-0"}[cluster.get_tenants()[tenant]["server"]]
            failpoint = failpoint_name and cluster.arm_failpoint(failpoint_name)
            cluster.run_json("move", tenant, "--to", target, "--strategy", "stream")
            if failpoint:
                failpoint.wait_until_hit()
                cluster.start()
        time.sleep(SECONDS_BEFORE_CUTOVER)
    return f"{recording.report.write_pauses['stream']}, {recording.report.error_count} errors"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--catalog", choices=["sqlite", "etcd"], default="sqlite")
    parser.add_argument("--repetitions", type=int, default=3)
    arguments = parser.parse_args()
    for _, decider in itertools.product(range(arguments.repetitions), FAILPOINTS):
        directory = create_cluster_directory("cutover")
        cluster = Cluster(directory, create_fleet(2, catalog=arguments.catalog))
        if decider == "orchestrator":
            cluster.environment["PYTHONPATH"] = str(Path(__file__).parent / "site")
        with cluster:
            (tenant,) = cluster.create_tenants("db-0", file_count=100)
            print(f"{decider} decides, no fault: {measure_write_pauses(cluster, tenant, 15)}")
            pauses = measure_write_pauses(cluster, tenant, 3, FAILPOINTS[decider])
            print(f"{decider} decides, orchestrator killed: {pauses}", flush=True)
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
