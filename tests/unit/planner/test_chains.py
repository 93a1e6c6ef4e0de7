from collections import Counter
from dataclasses import replace

import pytest

from tenantshift.planner.balance import REBALANCE_POLICY, is_balanced, plan_balance
from tenantshift.planner.campaign import Stage, order_servers
from tenantshift.planner.chains import count_spares, select_chain_drains
from tenantshift.planner.continuous import list_imbalanced_servers
from tenantshift.planner.drain import plan_drain
from tenantshift.planner.estimate import estimate_campaign
from tenantshift.planner.fleet import BYTES, TENANTS, Constraints, FleetArrays
from tenantshift.planner.placement import place_new_tenants
from tenantshift.planner.steps import run_planning
from tenantshift.planner.synthetic import generate_region
from tenantshift.planner.timing import Timing
from tests.unit.planner.fleets import create_fleet, create_server, simulate_operation

TENANTS_PER_SERVER = 20


def create_member(name, tenant_count=TENANTS_PER_SERVER, **fields):
    return create_server(name, [(1, 100)] * tenant_count, can_stage=True, **fields)


def create_chain_fleet(full_names, empty_names):
    return create_fleet(
        *map(create_member, full_names), *(create_member(n, 0) for n in empty_names)
    )


def simulate_campaign(fleet, inventories, servers, max_draining=1, constraints=None):
    def start(simulation):
        return simulation.run_campaign(servers, 1, max_draining, limits_uncovered_drains=True)

    return simulate_operation(fleet, inventories, start, constraints)


def get_tenant_counts(fleet):
    return dict(zip(fleet.names, fleet.usage[:, TENANTS].tolist(), strict=True))


@pytest.mark.parametrize("servers", ["abc", "abcs"])
def test_each_tenant_moves_once_and_the_last_server_becomes_the_spare(servers):
    fleet, inventories = create_chain_fleet("abc", "s")
    moves, outcome = simulate_campaign(fleet, inventories, servers)
    pairs = Counter(move.source + move.target for move in moves)
    assert list(pairs.items()) == [("as", 20), ("ba", 20), ("cb", 20)]
    assert outcome.blocked_reason is None
    assert fleet.list_names(fleet.is_spare) == ["c"]
    assert is_balanced(fleet)


def test_campaign_without_a_spare_empties_one_server_first_and_refills_the_last():
    fleet, inventories = create_chain_fleet("abcde", "")
    moves, _ = simulate_campaign(fleet, inventories, "abcde")
    assert len({move.target for move in moves[:TENANTS_PER_SERVER]}) > 1
    assert len(moves) <= 7 * TENANTS_PER_SERVER
    assert is_balanced(fleet)
    assert not fleet.is_spare.any()


def test_each_spare_runs_a_chain_and_no_further_chain_is_made():
    fleet, _ = create_chain_fleet("abcd", "st")
    selection = select_chain_drains(
        fleet, dict.fromkeys("abcd", Stage.PENDING), 3, 1, chain_count=2
    )
    assert (selection.servers, selection.targets) == (["a", "b"], {"a": "s", "b": "t"})


def test_drain_waits_for_the_conversion_of_its_target():
    fleet, _ = create_chain_fleet("abc", "s")
    fleet.is_active[fleet.indexes["s"]] = False
    stages = {"s": Stage.CONVERTING, **dict.fromkeys("abc", Stage.PENDING)}
    assert select_chain_drains(fleet, stages, 2, 1, chain_count=1).servers == []


def test_pinned_tenant_holds_only_its_own_server():
    fleet, inventories = create_chain_fleet("abcd", "s")
    constraints = Constraints(pinned={"a/0"})
    moves, outcome = simulate_campaign(fleet, inventories, "abcd", constraints=constraints)
    assert "pinned" in outcome.blocked_reason
    assert {move.source for move in moves} >= set("abcd")
    assert get_tenant_counts(fleet)["a"] == 1


def test_target_is_not_older_and_has_the_labels_of_its_source():
    gold = {"tier": "gold"}
    fleet, _ = create_fleet(
        create_member("a", labels=gold, major_version=17),
        create_member("old", 0, labels=gold, major_version=15),
        create_member("plain", 0, major_version=18),
        create_member("suitable", 0, labels=gold, major_version=18),
    )
    selection = select_chain_drains(fleet, {"a": Stage.PENDING}, 1, 1, chain_count=1)
    assert selection.targets == {"a": "suitable"}


def test_tenants_that_the_target_cannot_take_leave_other_empty_servers_empty():
    fleet, inventories = create_fleet(
        create_member("a"),
        create_member("b", labels={"tier": "gold"}),
        create_member("small", 0, file_budget=1000),
        create_member("spare", 0),
    )
    constraints = Constraints(selectors={"a/0": {"tier": "gold"}})
    stages = {"a": Stage.DRAINING}
    plan = run_planning(plan_drain(fleet, "a", constraints, stages, "small"), inventories)
    assert Counter(move.target for move in plan.moves) == {"small": 9, "b": 11}
    assert next(move.target for move in plan.moves if move.tenant == "a/0") == "b"


def test_spare_gets_no_tenant_from_balancing_and_a_new_one_only_as_a_last_resort():
    fleet, inventories = create_fleet(
        create_member("a", 40, max_tenants=41), create_member("s", 0, is_spare=True)
    )
    assert not run_planning(plan_balance(fleet, REBALANCE_POLICY, Constraints()), inventories).moves
    assert list_imbalanced_servers(fleet, 0.2) == []
    assert place_new_tenants(fleet, [(1, 1, {})] * 2) == ["a", "s"]


def test_empty_server_is_a_spare_only_if_the_campaign_has_tenants_for_it():
    fleet, _ = create_fleet(
        create_member("a"), create_member("s", 0), create_member("drained", 0, is_drained=True)
    )
    assert count_spares(fleet, ["a", "drained"]) == 1
    assert count_spares(fleet, ["s", "drained"]) == count_spares(fleet, ["a"]) == 0


def test_servers_with_long_moves_follow_those_that_start_the_chains():
    fleet, _ = create_chain_fleet("abcdef", "")
    fleet.usage[fleet.indexes["a"], BYTES] = 1e11
    fleet.usage[fleet.indexes["b"], BYTES] = 1e12
    assert order_servers(fleet, fleet.names) == list("cdebaf")


@pytest.mark.parametrize("file_use", [0.7, 0.95])
def test_large_campaign_makes_chains_from_free_capacity(file_use):
    servers, inventories = generate_region(3, 60, 30_000, file_use)
    fleet = FleetArrays(replace(server, can_stage=True) for server in servers)
    moves, outcome = simulate_campaign(fleet, inventories, order_servers(fleet, fleet.names), 2)
    assert outcome.blocked_reason is None
    assert len(moves) <= 1.1 * 30_000


@pytest.mark.parametrize(
    ("conversion_seconds", "max_unavailable", "max_moves_per_tenant"),
    [(1800, 10, 1.2), (1e6, 1, 1.1)],
)
def test_large_campaign_runs_the_chains_that_capacity_and_conversions_allow(
    conversion_seconds, max_unavailable, max_moves_per_tenant
):
    """Each tenant stands for three, so a server fills in 1,500 s. The bound is in chains.md."""
    servers, inventories = generate_region(0, 167, 167 * 500, file_use=0.9)
    servers = [replace(server, can_stage=True) for server in servers]
    fleet = FleetArrays(servers)
    estimate = estimate_campaign(
        servers,
        inventories,
        Constraints(),
        rebuilt=order_servers(fleet, fleet.names, max_unavailable),
        max_unavailable=max_unavailable,
        max_draining=None,
        set_labels={},
        timing=Timing(
            server_files_per_second=483,
            staging_files_per_second=3000,
            cutover_seconds=1.35,
            conversion_seconds=conversion_seconds,
        ),
    )
    capacity_bound = 167 * (0.7 * 1500 + conversion_seconds) / 16.7
    bound = max(capacity_bound, 167 * conversion_seconds / max_unavailable)
    assert (estimate.blocked_reason, estimate.spare_server_count) == (None, 0)
    assert estimate.duration_seconds <= 1.5 * bound
    assert estimate.move_count <= max_moves_per_tenant * estimate.tenant_count


def test_target_takes_all_tenants_of_a_full_source():
    budget = {"file_budget": 100 * TENANTS_PER_SERVER}
    fleet, inventories = create_fleet(create_member("a", **budget), create_member("s", 0, **budget))
    moves, outcome = simulate_campaign(fleet, inventories, "as")
    assert (len(moves), outcome.blocked_reason) == (TENANTS_PER_SERVER, None)
