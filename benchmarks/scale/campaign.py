"""Measures the orchestrator during a campaign on servers whose copies only take time.

See benchmarks/README.md.
"""

import argparse
import time

from benchmarks.region_conversion.campaign import OperationRunner
from benchmarks.scale import measurements
from benchmarks.scale.__main__ import print_figures
from benchmarks.scale.servers import ServerProfile
from benchmarks.scale.testbed import get_labels, start_testbed
from tenantshift.catalog.admission import EMPTY_COPY_FILE_COUNT

TIMEOUT_SECONDS = 3600
FILE_COUNT = 100
BUDGET_FACTOR = 1.7


def describe_servers(
    arguments: argparse.Namespace,
) -> tuple[dict[str, list[str]], dict[str, ServerProfile]]:
    """Returns the tenants and the profile of each server. The first servers are rebuilt."""
    tenants, profiles = {}, {}
    for index in range(arguments.server_count):
        count, file_count, pool = arguments.tenants_per_server, FILE_COUNT, None
        if arguments.other_tenant_count and index < arguments.rebuilt_count:
            pool = "large"
        elif arguments.other_tenant_count:
            count, file_count, pool = arguments.other_tenant_count, EMPTY_COPY_FILE_COUNT, "small"
        budget = round(count * file_count * BUDGET_FACTOR)
        tenants[f"db-{index}"] = [f"tenant-{index}-{number}" for number in range(count)]
        profiles[f"db-{index}"] = ServerProfile(file_count, arguments.copy_seconds, pool, budget)
    return tenants, profiles


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server-count", type=int, default=1000)
    parser.add_argument("--rebuilt-count", type=int, default=300)
    parser.add_argument("--tenants-per-server", type=int, default=80)
    parser.add_argument("--max-unavailable", type=int, default=30)
    parser.add_argument("--copy-seconds", type=float, default=2, help="mean duration of a copy")
    parser.add_argument(
        "--other-tenant-count", type=int, help="make the other servers a pool with this many each"
    )
    arguments = parser.parse_args()
    tenants, profiles = describe_servers(arguments)
    spec = {
        "kind": "rebuild",
        "servers": list(tenants)[: arguments.rebuilt_count],
        "max_unavailable": arguments.max_unavailable,
    }
    with start_testbed(tenants, 3, 2, has_rebalancer=True, profiles=profiles) as testbed:
        print_figures("creation", measurements.measure_creation(testbed))
        runner = OperationRunner(
            testbed.cluster.create_admin_client(), get_labels(profiles["db-0"])
        )
        started_at, cpu_seconds = time.monotonic(), testbed.get_cpu_seconds("orchestrator")
        move_count = runner.run_operation(spec, TIMEOUT_SECONDS)["succeeded_move_count"]
        seconds = time.monotonic() - started_at
        cpu_seconds = testbed.get_cpu_seconds("orchestrator") - cpu_seconds
        figures = {
            "moves_per_second": move_count / seconds,
            "moves_per_tenant": move_count / arguments.rebuilt_count / arguments.tenants_per_server,
            "busy_drain_slots": runner.describe_slot_use(),
            "orchestrator_cpu_ms_per_move": 1000 * cpu_seconds / move_count,
        }
        print_figures("campaign", figures)
        testbed.check_consistency()


if __name__ == "__main__":
    main()
