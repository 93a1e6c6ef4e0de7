"""Compare the balance planner with a plain greedy planner on generated heavy-tailed fleets.

Usage: python -m benchmarks.planner.balance_quality [--first-seed N] [--seed-count N]
"""

import argparse
import itertools
from math import inf

import numpy as np

from tenantshift.planner.balance import REBALANCE_POLICY
from tenantshift.planner.bands import Bands, Tolerance
from tenantshift.planner.fleet import BYTES, FILES, LOAD, Constraints, FleetArrays
from tenantshift.planner.simulation import Simulation
from tenantshift.planner.steps import run_planning
from tenantshift.planner.synthetic import generate_region
from tenantshift.planner.timing import Timing

FLEET_SHAPES = [(8, 160), (20, 2_000), (50, 20_000), (100, 150_000)]
LOAD_TOLERANCE = 0.05
PEAK_LOAD_TOLERANCE = Tolerance(above=(LOAD_TOLERANCE, inf, inf, inf), below=(inf,) * 4)


def run_planner(servers, inventories):
    """Return the final usage, the move count and the bytes moved."""
    fleet = FleetArrays(servers)
    simulation = Simulation(fleet, Constraints(), Timing())
    run_planning(simulation.run_balance(REBALANCE_POLICY), inventories)
    return fleet.usage, simulation.outcome.move_count, simulation.outcome.size_bytes


def run_greedy(servers, inventories, tolerance):
    """Repeatedly move the largest tenant that helps, from the fullest server to the emptiest.

    This is the usual greedy rebalancer, given the planner's definition of balance. It ignores
    what a move costs, and stops when `tolerance` is met or no single move helps.
    """
    fleet = FleetArrays(servers)
    demands = [inventories[name].demand for name in fleet.names]
    bands = Bands(fleet, fleet.is_active, tolerance, fleet.find_largest_demand(inventories))
    demand = np.vstack(demands)
    origins = np.repeat(np.arange(len(demands)), [len(rows) for rows in demands])
    locations = origins.copy()
    while move := find_greedy_move(bands, fleet.usage, demand, locations):
        tenant, target = move
        fleet.usage[locations[tenant]] -= demand[tenant]
        fleet.usage[target] += demand[tenant]
        locations[tenant] = target
    is_moved = locations != origins
    return fleet.usage, int(is_moved.sum()), demand[is_moved, BYTES].sum()


def find_greedy_move(bands, usage, demand, locations):
    penalties = bands.compute_penalty(np.arange(len(usage)), usage)
    for resource in (LOAD, FILES):
        order = np.argsort(usage[:, resource])
        has_excess = usage[:, resource] > bands.upper[:, resource]
        has_deficit = usage[:, resource] < bands.lower[:, resource]
        for source, target in itertools.product(order[::-1], order):
            if source == target or not (has_excess[source] or has_deficit[target]):
                continue
            tenants = np.flatnonzero(locations == source)
            remaining = bands.compute_penalty(source, usage[source] - demand[tenants])
            remaining += bands.compute_penalty(target, usage[target] + demand[tenants])
            helpful = tenants[remaining < penalties[source] + penalties[target] - 1e-9]
            if len(helpful):
                return helpful[demand[helpful, resource].argmax()], target
    return None


def compute_lower_bound(inventories):
    loads = np.concatenate([inventory.demand[:, LOAD] for inventory in inventories.values()])
    return max(loads.sum() / len(inventories), loads.max())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--seed-count", type=int, default=20)
    arguments = parser.parse_args()
    print("servers tenants planner            worst_load worst_files within_5% moves      MB")
    for server_count, tenant_count in FLEET_SHAPES:
        rows = {}
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count):
            servers, inventories = generate_region(seed, server_count, tenant_count)
            results = {
                "tenantshift": run_planner(servers, inventories),
                "greedy, same goal": run_greedy(servers, inventories, REBALANCE_POLICY.goal),
                "greedy, peak only": run_greedy(servers, inventories, PEAK_LOAD_TOLERANCE),
            }
            for name, (usage, move_count, size_bytes) in results.items():
                load_ratio = usage[:, LOAD].max() / compute_lower_bound(inventories)
                file_ratio = usage[:, FILES].max() / usage[:, FILES].mean()
                rows.setdefault(name, []).append((load_ratio, file_ratio, move_count, size_bytes))
        for name, values in rows.items():
            load_ratios, file_ratios, move_counts, sizes_bytes = np.array(values).T
            within_count = (load_ratios <= 1 + LOAD_TOLERANCE).sum()
            print(
                f"{server_count:7} {tenant_count:7} {name:18} {load_ratios.max():10.3f} "
                f"{file_ratios.max():11.3f} {within_count:6}/{len(values):<2} "
                f"{move_counts.mean():5.1f} {sizes_bytes.mean() / 1e6:7.0f}"
            )


if __name__ == "__main__":
    main()
