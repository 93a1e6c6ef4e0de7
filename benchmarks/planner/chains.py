"""Models a PostgreSQL campaign with the real planner in virtual time, against a lower bound.

Every server has its own machines. The bound assumes that all free capacity is always being filled,
drained or converted.

Usage: python -m benchmarks.planner.chains [--server-count N] [--file-use FRACTION] ...
"""

import argparse
import time
from dataclasses import replace

from tenantshift.planner.campaign import order_servers
from tenantshift.planner.estimate import estimate_campaign
from tenantshift.planner.fleet import Constraints, FleetArrays, TenantInventory
from tenantshift.planner.synthetic import MEAN_FILE_COUNT, generate_region
from tenantshift.planner.timing import build_timing
from tenantshift.protocol.types import DriverName


def simulate_campaign(options, timing):
    tenant_count = options.server_count * options.tenants_per_server
    servers, inventories = generate_region(
        options.seed, options.server_count, tenant_count, options.file_use
    )
    servers = [replace(server, can_stage=options.staging) for server in servers]
    rebuilt = order_servers(FleetArrays(servers), list(inventories), options.max_unavailable)
    largest = max(servers, key=lambda server: server.file_budget)
    for index in range(options.spare_count):
        empty = inventories[f"spare-{index}"] = TenantInventory.from_columns([], [], [], [])
        servers.append(empty.apply_totals(replace(largest, name=f"spare-{index}")))
    return estimate_campaign(
        servers,
        inventories,
        Constraints(),
        rebuilt=rebuilt,
        max_unavailable=options.max_unavailable,
        max_draining=options.max_draining,
        set_labels={},
        timing=timing,
        withdrawn_count=1,
    )


def compute_lower_bound(options, timing):
    """A server that is drained or filled holds, on average, half of its tenants."""
    count, hook_seconds = options.server_count, options.hook_seconds
    tenant_seconds = MEAN_FILE_COUNT / timing.staging_files_per_second + timing.cutover_seconds
    fill_seconds = options.tenants_per_server * tenant_seconds
    free_count = count * (1 - options.file_use) + options.spare_count
    return max(
        count * (0.7 * fill_seconds + hook_seconds) / free_count,
        count * hook_seconds / options.max_unavailable,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--server-count", type=int, default=167)
    add("--spare-count", type=int, default=0, help="further, empty servers")
    add("--tenants-per-server", type=int, default=1500)
    add("--file-use", type=float, default=0.9)
    add("--hook-seconds", type=float, default=1800)
    add("--staged-tenants-per-second", type=float, default=1.8)
    add("--cutover-seconds", type=float, default=0.45)
    add("--staging", action=argparse.BooleanOptionalAction, default=True)
    add("--max-unavailable", type=int, default=10)
    add("--max-draining", type=int)
    add("--seed", type=int, default=0)
    options, started_at = parser.parse_args(), time.monotonic()
    rates = {
        "staging_files_per_second": options.staged_tenants_per_second * MEAN_FILE_COUNT,
        "cutover_seconds": options.cutover_seconds,
        "conversion_seconds": options.hook_seconds,
    }
    timing = build_timing(DriverName.POSTGRES, rates)
    result, bound = simulate_campaign(options, timing), compute_lower_bound(options, timing)
    print(
        f"{result.duration_seconds / 3600:.1f} h, "
        f"{result.duration_seconds / bound:.2f} times the bound of {bound / 3600:.1f} h, "
        f"{result.move_count / result.tenant_count:.3f} moves per tenant, "
        f"{result.missing_spare_count} chains made, "
        f"planned in {time.monotonic() - started_at:.0f} s "
        f"{result.blocked_reason or ''}"
    )


if __name__ == "__main__":
    main()
