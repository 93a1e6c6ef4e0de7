"""Models a PostgreSQL campaign with the real planner in virtual time, with and without chains.

Each modelled tenant stands for a group, and only those of 1 TB have bytes. Every server has its own
machines. The bound assumes that all free capacity is always being filled, drained or converted.

Usage: python -m benchmarks.planner.chains [--server-count N] [--file-use FRACTION] ...
"""

import argparse
from dataclasses import replace

from tenantshift.planner.campaign import order_servers
from tenantshift.planner.chains import choose_default_max_draining
from tenantshift.planner.fleet import BYTES, FILES, Constraints, FleetArrays, TenantInventory
from tenantshift.planner.simulation import Simulation
from tenantshift.planner.steps import run_planning
from tenantshift.planner.synthetic import MEAN_FILE_COUNT, generate_region
from tenantshift.planner.timing import Timing

BUSY_TENANTS_PER_SECOND = 0.29
STAGED_TENANTS_PER_SECOND = 1.8
CUTOVER_SECONDS = 0.45
LARGE_TENANT_BYTES = 1e12
MOVE_BYTES_PER_SECOND = 110e6


def build_region(options):
    """Returns servers that differ in use by at most a few percent, and the empty spares."""
    servers, inventories = generate_region(
        options.seed, options.server_count, options.server_count * options.group_count
    )
    file_count = options.group_count * MEAN_FILE_COUNT
    for inventory in inventories.values():
        inventory.demand[:] *= [0, file_count / inventory.demand[:, FILES].sum(), 0, 1]
    for inventory in list(inventories.values())[: options.large_tenant_count]:
        inventory.demand[0, BYTES] = LARGE_TENANT_BYTES
    budget = int(file_count / options.file_use)
    servers = [inventories[s.name].apply_totals(replace(s, file_budget=budget)) for s in servers]
    for index in range(options.spare_count):
        empty = inventories[f"spare-{index}"] = TenantInventory.from_columns([], [], [], [])
        servers.append(empty.apply_totals(replace(servers[0], name=f"spare-{index}")))
    return servers, inventories


def simulate_campaign(options, can_stage):
    servers, inventories = build_region(options)
    group_size = options.tenants_per_server / options.group_count
    timing = Timing(
        move_files_per_second=1e9,
        move_bytes_per_second=MOVE_BYTES_PER_SECOND,
        server_files_per_second=BUSY_TENANTS_PER_SECOND * MEAN_FILE_COUNT / group_size,
        staging_files_per_second=STAGED_TENANTS_PER_SECOND * MEAN_FILE_COUNT / group_size,
        source_files_per_second=STAGED_TENANTS_PER_SECOND * MEAN_FILE_COUNT / group_size,
        cutover_seconds=CUTOVER_SECONDS * group_size,
        conversion_seconds=options.hook_seconds,
    )
    fleet = FleetArrays(replace(server, can_stage=can_stage) for server in servers)
    max_draining = choose_default_max_draining(fleet, fleet.names, options.max_unavailable, timing)
    simulation = Simulation(fleet, Constraints(), timing)
    planning = simulation.run_campaign(
        order_servers(fleet, fleet.names, options.max_unavailable),
        options.max_unavailable,
        options.max_draining or max_draining,
        limits_uncovered_drains=not options.max_draining,
    )
    run_planning(planning, inventories)
    return simulation.outcome


def compute_lower_bound(options):
    """A server that is drained or filled holds, on average, half of its tenants."""
    count, hook_seconds = options.server_count, options.hook_seconds
    fill_seconds = options.tenants_per_server * (1 / STAGED_TENANTS_PER_SECOND + CUTOVER_SECONDS)
    free_count = count * (1 - options.file_use) + options.spare_count
    return max(
        count * (0.7 * fill_seconds + hook_seconds) / free_count,
        count * hook_seconds / options.max_unavailable,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server-count", type=int, default=167)
    parser.add_argument("--spare-count", type=int, default=0, help="further, empty servers")
    parser.add_argument("--tenants-per-server", type=int, default=1500)
    parser.add_argument("--large-tenant-count", type=int, default=0, help="of 1 TB each")
    parser.add_argument("--group-count", type=int, default=40, help="on each server")
    parser.add_argument("--file-use", type=float, default=0.9)
    parser.add_argument("--hook-seconds", type=float, default=1800)
    parser.add_argument("--max-unavailable", type=int, default=10)
    parser.add_argument("--max-draining", type=int)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    bound, tenant_count = compute_lower_bound(options), options.server_count * options.group_count
    for name, can_stage in (("chains", True), ("no staging", False)):
        result = simulate_campaign(options, can_stage)
        print(
            f"{name}: {result.duration_seconds / 3600:.1f} h, "
            f"{result.duration_seconds / bound:.2f} times the bound of {bound / 3600:.1f} h, "
            f"{result.move_count / tenant_count:.3f} moves per tenant "
            f"{result.blocked_reason or ''}",
            flush=True,
        )


if __name__ == "__main__":
    main()
