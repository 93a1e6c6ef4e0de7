"""Measures the move rate of one orchestrator, and a catalog recovery.

See benchmarks/README.md. Prints one JSON object for each measurement.
"""

import argparse

from benchmarks.scale import measurements
from benchmarks.scale.__main__ import print_figures
from benchmarks.scale.testbed import Testbed, start_testbed
from tenantshift.verification.polling import wait_until

DRAIN_COUNT = 3
DRAINED_SERVER_COUNT = 10
RECOVERY_TIMEOUT_SECONDS = 1800


def measure_move_rates(testbed: Testbed) -> None:
    servers = list(testbed.tenants_by_server)
    for index in range(DRAIN_COUNT):
        drained = servers[index * DRAINED_SERVER_COUNT :][:DRAINED_SERVER_COUNT]
        print_figures("moves", measurements.measure_move_rate(testbed, drained))


def measure_recovery(testbed: Testbed) -> None:
    """From starting etcd with empty disks until the catalog has every tenant again."""
    cluster = testbed.cluster
    admin, members = cluster.create_admin_client(), cluster.get_processes("catalog")

    def recover_catalog() -> None:
        for member in members:
            member.start()
        wait_until(
            lambda: admin.send_request("GET", "/v1/region")["moves_paused_reason"],
            "the catalog was rebuilt",
            RECOVERY_TIMEOUT_SECONDS,
        )

    for member in members:
        member.wipe_disk()
    seconds = measurements.time_call(recover_catalog)
    rss = cluster.get_processes("orchestrator")[0].find_process().memory_info().rss
    print_figures("recovery", {"seconds": seconds, "rss_mib": rss / measurements.MEBIBYTE})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server-count", type=int, default=100)
    parser.add_argument("--tenants-per-server", type=int, default=300)
    arguments = parser.parse_args()
    tenants = {
        f"db-{server}": [f"tenant-{server}-{i}" for i in range(arguments.tenants_per_server)]
        for server in range(arguments.server_count)
    }
    with start_testbed(tenants, replica_count=1, orchestrator_count=1) as testbed:
        print_figures("creation", measurements.measure_creation(testbed))
        measure_move_rates(testbed)
        measure_recovery(testbed)
        testbed.check_consistency()


if __name__ == "__main__":
    main()
