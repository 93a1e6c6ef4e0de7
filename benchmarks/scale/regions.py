"""Times `status` and `servers` over the 13 regions and 3,000 servers of the whole fleet."""

import argparse
import contextlib
import shutil

from benchmarks.scale.__main__ import print_figures
from benchmarks.scale.control_plane import ControlPlaneCluster
from benchmarks.scale.measurements import measure_commands
from benchmarks.scale.testbed import start_servers
from benchmarks.whole_fleet.topology import FULL_SERVER_COUNT, split_by_region
from tenantshift.verification.cluster import create_cluster_directory

REGION_COUNT = 13
ORCHESTRATOR_COUNT = 3
MEMBERS_PER_PROCESS = 500


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server-count", type=int, default=FULL_SERVER_COUNT)
    parser.add_argument("--replica-count", type=int, default=3)
    arguments = parser.parse_args()
    server_counts = split_by_region(arguments.server_count, REGION_COUNT)
    directory = create_cluster_directory("regions")
    cluster = ControlPlaneCluster(directory, ORCHESTRATOR_COUNT, REGION_COUNT)
    with cluster, contextlib.ExitStack() as stack:
        for region, server_count in zip(cluster.regions, server_counts, strict=True):
            tenants = {f"{region}-db-{i}": [f"{region}-tenant-{i}"] for i in range(server_count)}
            process_count = 1 + server_count * arguments.replica_count // MEMBERS_PER_PROCESS
            testbed = stack.enter_context(
                start_servers(cluster, region, tenants, arguments.replica_count, process_count)
            )
        testbed.create_tenants()
        for _ in range(3):
            print_figures("commands", measure_commands(testbed))
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
