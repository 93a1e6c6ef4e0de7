from dataclasses import replace

import pytest

from tenantshift.planner.balance import REFILL_POLICY, CampaignServers, plan_balance
from tenantshift.planner.campaign import Stage, choose_max_draining, order_servers, select_drains
from tenantshift.planner.continuous import plan_continuous_round
from tenantshift.planner.drain import plan_drain
from tenantshift.planner.estimate import estimate_campaign
from tenantshift.planner.fleet import BYTES, FILES, Constraints, FleetArrays, Server
from tenantshift.planner.steps import run_planning
from tenantshift.planner.synthetic import generate_region
from tenantshift.planner.timing import Timing
from tests.unit.planner.fleets import create_fleet, create_server, simulate_operation


@pytest.mark.parametrize("file_use", [0.7, 0.9])
@pytest.mark.parametrize("max_unavailable", [1, 3])
def test_campaign_moves_each_tenant_about_once(file_use, max_unavailable):
    servers, inventories = generate_region(3, 50, 30_000, file_use)
    fleet = FleetArrays(servers)
    order = order_servers(fleet, fleet.names)
    moves, outcome = simulate_operation(
        fleet, inventories, lambda simulation: simulation.run_campaign(order, max_unavailable)
    )
    assert outcome.blocked_reason is None
    assert 30_000 < len(moves) <= 1.1 * 30_000
    assert fleet.usage[:, FILES] == pytest.approx(fleet.usage[:, FILES].mean(), rel=0.1)


def create_equal_fleet(file_count):
    return create_fleet(*(create_server(name, [(0, file_count)], 100) for name in "abcd"))[0]


def test_drain_starts_only_if_capacity_covers_the_running_drains_too():
    stages = dict.fromkeys("abcd", Stage.PENDING)
    assert select_drains(create_equal_fleet(40), stages, 3, 3).servers == ["a", "b"]
    selection = select_drains(create_equal_fleet(60), stages | {"a": Stage.DRAINING}, 2, 3)
    assert (selection.servers, selection.blocked_reason) == ([], None)


def create_fleet_with_gold_pair():
    fleet, inventories = create_fleet(*(create_server(name, [(0, 10)], 100) for name in "abcd"))
    servers = (replace(s, labels={"tier": "gold"}) if s.name < "c" else s for s in fleet.servers)
    return FleetArrays(servers), inventories


@pytest.mark.parametrize("max_unavailable", [1, 2])
@pytest.mark.parametrize(
    ("set_labels", "expected"), [({}, "ac"), ({"tier": "gold"}, "ac"), ({"tier": "silver"}, "ab")]
)
def test_concurrent_drain_leaves_capacity_on_the_servers_with_its_labels(
    max_unavailable, set_labels, expected
):
    fleet, _ = create_fleet_with_gold_pair()
    stages = dict.fromkeys("abcd", Stage.PENDING)
    assert select_drains(fleet, stages, 2, max_unavailable, set_labels).servers == list(expected)


def test_drain_waits_for_that_of_another_operation_with_its_labels():
    fleet, _ = create_fleet_with_gold_pair()
    fleet.is_active[0], fleet.is_draining[0] = False, True
    assert select_drains(fleet, {"b": Stage.PENDING}, 1, 1).servers == []
    assert select_drains(fleet, {"a": Stage.PENDING}, 1, 1).servers == ["a"]


@pytest.mark.parametrize(("set_labels", "is_blocked"), [({}, True), ({"tier": "silver"}, False)])
def test_simulated_conversion_sets_the_labels(set_labels, is_blocked):
    fleet, inventories = create_fleet_with_gold_pair()
    _, outcome = simulate_operation(
        fleet,
        inventories,
        lambda simulation: simulation.run_campaign("ab", 1, set_labels=set_labels),
        Constraints(selectors={"b/0": {"tier": "silver"}}),
    )
    assert bool(outcome.blocked_reason) == is_blocked


def test_campaign_without_capacity_reports_the_missing_files():
    selection = select_drains(create_equal_fleet(80), dict.fromkeys("abcd", Stage.PENDING), 1, 1)
    assert selection.servers == []
    assert "20 files" in selection.blocked_reason


def test_consecutive_servers_of_a_campaign_are_on_different_hosts():
    fleet = FleetArrays(
        Server(f"db-{index}", 100, 100, hosts=[f"host-{(index + step) % 9}" for step in range(3)])
        for index in range(9)
    )
    expected = [f"db-{index}" for index in (0, 3, 6, 1, 4, 7, 2, 5, 8)]
    assert order_servers(fleet, fleet.names) == expected


def test_early_refill_takes_its_share_of_files_but_no_excess_load():
    donors = [create_server(name, [(50, 10)] * 4 + [(1, 10)] * 56) for name in "ab"]
    fleet, inventories = create_fleet(
        *donors, create_server("converted"), create_server("returning", is_active=False)
    )
    campaign = CampaignServers(fleet.names, returning=["returning"])
    planning = plan_balance(fleet, REFILL_POLICY, Constraints(), ["converted"], campaign)
    plan = run_planning(planning, inventories)
    assert {move.target for move in plan.moves} == {"converted"}
    assert sum(move.file_count for move in plan.moves) == pytest.approx(300, rel=0.1)
    assert sum(move.request_rate for move in plan.moves) == pytest.approx(128, rel=0.1)


@pytest.mark.parametrize(
    ("server_count", "host_count", "max_unavailable", "expected"),
    [(9, 27, 1, 3), (50, 150, 1, 3), (6, 18, 1, 1), (9, 9, 1, 1), (9, 1, 1, 1), (9, 27, 4, 4)],
)
def test_extra_drains_need_idle_machines(server_count, host_count, max_unavailable, expected):
    servers = [
        Server(f"db-{index}", 1, 1, hosts={f"h{(3 * index + m) % host_count}" for m in range(3)})
        for index in range(server_count)
    ]
    assert choose_max_draining(max_unavailable, servers) == expected


def simulate_default_campaign(servers, inventories, max_unavailable=1, max_draining=None):
    moves = []
    estimate = estimate_campaign(
        servers,
        inventories,
        Constraints(),
        rebuilt=[server.name for server in servers],
        max_unavailable=max_unavailable,
        max_draining=max_draining,
        set_labels={},
        timing=Timing(source_files_per_second=37_500, conversion_seconds=0.5),
        on_move_started=moves.append,
    )
    assert estimate.blocked_reason is None
    return moves


@pytest.mark.parametrize(
    ("server_count", "tenants_per_server", "max_unavailable", "max_moves_per_tenant"),
    [(50, 40, 1, 1.2), (54, 20, 18, 1.45)],
)
def test_default_campaign_makes_few_extra_moves(
    server_count, tenants_per_server, max_unavailable, max_moves_per_tenant
):
    tenant_count = server_count * tenants_per_server
    region = generate_region(100, server_count, tenant_count, file_use=0.55)
    moves = simulate_default_campaign(*region, max_unavailable)
    assert len(moves) <= max_moves_per_tenant * tenant_count


def test_two_drains_of_nine_servers_make_few_extra_moves():
    region = generate_region(100, 9, 360, file_use=0.55)
    assert len(simulate_default_campaign(*region, max_draining=2)) <= 1.45 * 360


def test_tenant_with_a_long_move_moves_once():
    entries = [create_server(f"db-{index}", [(2, 5000)] * 40, 360_000) for index in range(9)]
    server, inventory = entries[0]
    inventory.demand[0, BYTES] = 2e9
    entries[0] = inventory.apply_totals(server), inventory
    fleet, inventories = create_fleet(*entries)
    moves = simulate_default_campaign(fleet.servers, inventories)
    assert [move.tenant for move in moves].count("db-0/0") == 1
    assert next(move.tenant for move in moves if move.source == "db-0") == "db-0/0"


@pytest.mark.parametrize(("host_count", "expected_targets"), [(1, "b"), (4, "bcd")])
def test_drain_fills_several_converted_servers_only_on_separate_hosts(host_count, expected_targets):
    fleet, inventories = create_fleet(
        *(
            create_server(name, [(0, 10)] * count, hosts={f"h{index % host_count}"})
            for index, (name, count) in enumerate({"a": 40, "b": 0, "c": 40, "d": 40}.items())
        )
    )
    fleet.is_active[0] = False
    plan = run_planning(plan_drain(fleet, "a", Constraints(), {"a": Stage.DRAINING}), inventories)
    assert {move.target for move in plan.moves} == set(expected_targets)


def test_uncovered_drains_are_limited():
    fleet, _ = create_fleet(*(create_server(name, [(0, 10)]) for name in "abcdef"))
    stages = dict.fromkeys("abcdef", Stage.PENDING)
    assert select_drains(fleet, stages, 4, 4, max_uncovered_count=2).servers == ["a", "b"]
    fleet, _ = create_fleet(
        *(create_server(name, [(0, 10)]) for name in "abcdef"), *map(create_server, "ghijkl")
    )
    assert select_drains(fleet, stages, 4, 4, max_uncovered_count=2).servers == ["a", "b", "c"]


@pytest.mark.parametrize(("file_count", "expected_targets"), [(85, set()), (95, {"pending"})])
def test_relief_uses_a_pending_server_only_near_the_budget(file_count, expected_targets):
    fleet, inventories = create_fleet(
        create_server("full", [(0, 100)] * file_count, 10_000),
        create_server("pending", [(0, 100)] * 40, 10_000),
    )
    planning = plan_continuous_round(
        fleet,
        Constraints(),
        {"pending": Stage.PENDING},
        dead_band=0.1,
        daily_move_allowance=100,
        used_move_count=0,
        is_sustained=False,
    )
    assert {move.target for move in run_planning(planning, inventories).moves} == expected_targets
