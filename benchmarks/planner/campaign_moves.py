"""Counts the moves per tenant of converting 50 servers, with the real planner in virtual time.

Usage: python -m benchmarks.planner.campaign_moves
"""

import itertools

from tenantshift.planner.campaign import order_servers
from tenantshift.planner.fleet import Constraints, FleetArrays
from tenantshift.planner.simulation import Simulation
from tenantshift.planner.steps import run_planning
from tenantshift.planner.synthetic import generate_region
from tenantshift.planner.timing import Timing

SERVER_COUNT = 50
SEEDS = (1000, 1001, 1002)


def count_moves_per_tenant(seed, tenant_count, file_use, max_unavailable):
    """With `max_unavailable=None`, each server is drained and refilled by a rebuild of its own."""
    servers, inventories = generate_region(seed, SERVER_COUNT, tenant_count, file_use)
    fleet = FleetArrays(servers)
    simulation = Simulation(fleet, Constraints(), Timing())
    order = order_servers(fleet, fleet.names)
    for names in [order] if max_unavailable else [[name] for name in order]:
        run_planning(simulation.run_campaign(names, max_unavailable or 1), inventories)
        assert simulation.outcome.blocked_reason is None, simulation.outcome.blocked_reason
    return simulation.outcome.move_count / tenant_count


def main():
    print("tenants file_use max_unavailable moves per tenant, by seed")
    for case in itertools.product((5_000, 65_000), (0.7, 0.9), (1, 3, None)):
        ratios = " ".join(f"{count_moves_per_tenant(seed, *case):.3f}" for seed in SEEDS)
        print(f"{case[0]:7} {case[1]:8.0%} {case[2] or 'separate':>15} {ratios}", flush=True)


if __name__ == "__main__":
    main()
