from dataclasses import replace

import numpy as np
import pytest

from tenantshift.planner.balance import (
    MEASURED_REBALANCE_POLICY,
    REBALANCE_POLICY,
    REFILL_POLICY,
    REPEATED_REFILL_POLICY,
    CampaignServers,
    plan_balance,
)
from tenantshift.planner.continuous import plan_continuous_round
from tenantshift.planner.fleet import FILES, LOAD, Constraints, FleetArrays, Server, TenantInventory
from tenantshift.planner.steps import run_planning
from tenantshift.planner.synthetic import generate_region
from tests.unit.planner.fleets import create_fleet, create_server, simulate_operation


def rebalance_fleet(fleet, inventories, constraints=None, policy=REBALANCE_POLICY, targets=None):
    moves, _ = simulate_operation(
        fleet, inventories, lambda simulation: simulation.run_balance(policy, targets), constraints
    )
    return moves


def plan_automatic_moves(fleet, inventories, used_move_count=0, is_sustained=True):
    planning = plan_continuous_round(
        fleet,
        Constraints(),
        {},
        dead_band=0.2,
        daily_move_allowance=1000,
        used_move_count=used_move_count,
        is_sustained=is_sustained,
    )
    return run_planning(planning, inventories).moves


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("server_count", "tenant_count"), [(8, 160), (30, 6000)])
def test_rebalance_ends_near_the_lower_bound(seed, server_count, tenant_count):
    servers, inventories = generate_region(seed, server_count, tenant_count)
    fleet = FleetArrays(servers)
    rebalance_fleet(fleet, inventories)
    loads, file_counts = fleet.usage[:, LOAD], fleet.usage[:, FILES]
    hottest_load = fleet.find_largest_demand(inventories)[:, LOAD].max()
    assert loads.max() <= 1.05 * max(loads.mean(), hottest_load)
    assert np.abs(file_counts / file_counts.mean() - 1).max() <= 0.1


def test_balanced_fleet_needs_no_move():
    fleet, inventories = create_fleet(
        create_server("a", [(10, 10)] * 21), create_server("b", [(10, 10)] * 20)
    )
    assert rebalance_fleet(fleet, inventories) == []


def test_indivisible_tenant_does_not_move_between_equal_servers():
    fleet, inventories = create_fleet(create_server("a", [(500, 100)]), create_server("b"))
    assert rebalance_fleet(fleet, inventories) == []


def test_hot_tenant_stays_and_its_neighbors_leave():
    fleet, inventories = create_fleet(
        create_server("a", [(1000, 10)] + [(60, 10)] * 4),
        *(create_server(name, [(60, 10)] * 5) for name in "bc"),
    )
    moves = rebalance_fleet(fleet, inventories)
    assert {move.tenant for move in moves} == {"a/1", "a/2", "a/3", "a/4"}


def test_rebalance_swaps_tenants_when_no_single_move_helps():
    fleet, inventories = create_fleet(
        create_server("a", [(600, 10)] * 2), create_server("b", [(400, 10)] * 2)
    )
    assert len(rebalance_fleet(fleet, inventories)) == 2
    assert fleet.usage[:, LOAD].tolist() == [1000, 1000]


def test_load_is_shared_by_load_weight():
    fleet, inventories = create_fleet(
        create_server("a", [(10, 10)] * 100, file_budget=2000),
        create_server("b", file_budget=6000, max_tenants=12000, load_weight=3),
    )
    rebalance_fleet(fleet, inventories)
    assert fleet.usage[:, LOAD].tolist() == pytest.approx([250, 750], rel=0.05)


def test_rebalance_moves_only_unconstrained_tenants():
    fleet, inventories = create_fleet(create_server("a", [(10, 10)] * 4), create_server("b"))
    constraints = Constraints({"a/0"}, {"a/1": {"disk": "ssd"}}, {"a/2"})
    assert [move.tenant for move in rebalance_fleet(fleet, inventories, constraints)] == ["a/3"]


def test_server_pool_is_balanced_beside_many_servers_that_its_tenants_exclude():
    pool = {"pool": "large"}
    fleet, inventories = create_fleet(
        *(create_server(f"other-{index}") for index in range(40)),
        create_server("x", [(0, 10)] * 20, labels=pool),
        create_server("y", labels=pool),
    )
    constraints = Constraints(selectors=dict.fromkeys(inventories["x"].names, pool))
    moves = rebalance_fleet(fleet, inventories, constraints, REFILL_POLICY)
    assert [move.target for move in moves] == ["y"] * 10


def test_fill_moves_tenants_only_onto_its_server():
    fleet, inventories = create_fleet(
        create_server("a", [(0, 10)] * 30), create_server("b"), create_server("c")
    )
    moves = rebalance_fleet(fleet, inventories, policy=REFILL_POLICY, targets=["c"])
    assert {move.target for move in moves} == {"c"}
    assert 90 <= fleet.usage[fleet.indexes["c"], FILES] <= 110


def test_noisy_load_causes_no_move_after_convergence():
    servers, inventories = generate_region(seed=7, server_count=20, tenant_count=2000)
    names = np.concatenate([inventory.names for inventory in inventories.values()])
    demand = np.vstack([inventory.demand for inventory in inventories.values()])
    locations = np.repeat(list(inventories), 100)
    random, move_counts = np.random.default_rng(7), []
    for _ in range(100):
        noisy_demand = demand.copy()
        noisy_demand[:, LOAD] *= random.uniform(0.9, 1.1, len(names))
        observed = {
            name: TenantInventory(
                names[locations == name].tolist(), noisy_demand[locations == name]
            )
            for name in inventories
        }
        fleet = FleetArrays(observed[server.name].apply_totals(server) for server in servers)
        moves = plan_automatic_moves(fleet, observed)
        for move in moves:
            locations[names == move.tenant] = move.target
        move_counts.append(len(moves))
    assert move_counts[0] > 0
    assert not any(move_counts[10:])


def test_end_of_the_allowance_is_reserved_for_file_pressure():
    def create_imbalanced_fleet(file_budget):
        tenants = [(0, 100)] * 90
        return create_fleet(
            create_server("a", tenants, file_budget), create_server("b", [], file_budget)
        )

    assert len(plan_automatic_moves(*create_imbalanced_fleet(100_000), used_move_count=897)) == 3
    assert plan_automatic_moves(*create_imbalanced_fleet(100_000), used_move_count=995) == []
    assert len(plan_automatic_moves(*create_imbalanced_fleet(10_000), used_move_count=995)) == 5


def test_relief_of_file_pressure_ignores_a_brief_imbalance_of_load():
    fleet, inventories = create_fleet(
        create_server("full", [(1, 500)] * 18, 10_000),
        create_server("hot", [(100, 500)] * 10, 10_000),
        create_server("idle", [(1, 500)] * 10, 10_000),
    )
    moves = plan_automatic_moves(fleet, inventories, is_sustained=False)
    assert {move.source for move in moves} == {"full"}
    fleet.apply_moves(moves)
    assert plan_automatic_moves(fleet, inventories, is_sustained=False) == []


@pytest.mark.parametrize(
    ("affected", "expected"), [(["empty", "full"], {"full"}), (["empty"], {"full", "hot"})]
)
def test_refill_uses_other_servers_only_if_the_affected_ones_lack_their_share(affected, expected):
    fleet, inventories = create_fleet(
        create_server("empty"),
        create_server("full", [(10, 500)] * 20),
        create_server("hot", [(20, 500)] * 10),
        create_server("idle", [(0, 500)] * 10),
    )
    planning = plan_balance(
        fleet, REFILL_POLICY, Constraints(), None, CampaignServers(affected, ())
    )
    assert {move.source for move in run_planning(planning, inventories).moves} - {
        "idle"
    } == expected


@pytest.mark.parametrize(("excess_rate", "expects_moves"), [(7, False), (14, True)])
def test_rebalance_ignores_a_gain_within_the_error_of_the_load(excess_rate, expects_moves):
    """A rate of 100 requests/s is measured with a standard deviation of 1.3."""
    rates = {"a": 100 + excess_rate, "b": 100 - excess_rate / 2, "c": 100 - excess_rate / 2}
    fleet, inventories = create_fleet(
        *(create_server(name, [(rate / 100, 10)] * 100) for name, rate in rates.items())
    )
    moves, _ = simulate_operation(
        fleet, inventories, lambda simulation: simulation.run_balance(MEASURED_REBALANCE_POLICY)
    )
    assert bool(moves) == expects_moves


@pytest.mark.parametrize("seed", range(12))
def test_second_rebalance_under_unchanged_traffic_makes_no_move(seed):
    """One tenant has a server's share of the bytes, which other moves can only partly offset."""
    random = np.random.default_rng(seed)
    weights = np.arange(1, 361) ** -0.8
    rates = random.permutation(900 * weights / weights.sum())
    file_counts = random.lognormal(8.4, 0.5, 360).round()
    sizes = file_counts * random.lognormal(8.4, 0.5, 360)
    sizes[0] = 1e9
    locations, move_counts = np.arange(360) % 9, []
    for _ in range(2):
        columns = np.array([random.poisson(60 * rates) / 60, file_counts, sizes])
        inventories = {
            str(index): TenantInventory.from_columns(
                [str(row) for row in np.flatnonzero(locations == index)],
                *columns[:, locations == index],
            )
            for index in range(9)
        }
        fleet = FleetArrays(
            inventory.apply_totals(Server(name, 360_000, 4000))
            for name, inventory in inventories.items()
        )
        moves, _ = simulate_operation(
            fleet, inventories, lambda simulation: simulation.run_balance(MEASURED_REBALANCE_POLICY)
        )
        for move in moves:
            locations[int(move.tenant)] = int(move.target)
        move_counts.append(len(moves))
    assert np.bincount(locations, rates) == pytest.approx([100] * 9, rel=0.1)
    assert move_counts[0] > 0
    assert move_counts[1] == 0


@pytest.mark.parametrize(
    ("rates_by_server", "is_repeated"),
    [
        ([[95, 9, 9], [14] * 7, [13] * 7], False),
        ([[10] * 24, [10] * 18, [10] * 18], True),
        ([[95, 5, 5], [14] * 14, []], True),
    ],
    ids=["small gain without balance", "ends balanced", "large gain without balance"],
)
def test_refill_is_repeated_only_for_balance_or_a_large_gain(rates_by_server, is_repeated):
    fleet, inventories = create_fleet(
        *(
            create_server(f"db-{index}", [(rate, 5000) for rate in rates])
            for index, rates in enumerate(rates_by_server)
        )
    )
    first, repeated = (
        run_planning(plan_balance(fleet, policy, Constraints()), inventories).moves
        for policy in (replace(REFILL_POLICY, move_price=0), REPEATED_REFILL_POLICY)
    )
    assert first
    assert bool(repeated) == is_repeated
