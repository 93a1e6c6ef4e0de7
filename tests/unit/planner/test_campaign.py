from dataclasses import replace

import pytest

from tenantshift.planner.balance import REFILL_POLICY, CampaignServers, plan_balance
from tenantshift.planner.campaign import Stage, choose_max_draining, order_servers, select_drains
from tenantshift.planner.fleet import FILES, Constraints, FleetArrays, Server
from tenantshift.planner.steps import run_planning
from tenantshift.planner.synthetic import generate_region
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


def test_extra_drain_leaves_capacity_on_the_servers_with_its_labels():
    servers = create_equal_fleet(10).servers
    fleet = FleetArrays(replace(s, labels={"tier": "gold"}) if s.name < "c" else s for s in servers)
    stages = dict.fromkeys("abcd", Stage.PENDING)
    assert select_drains(fleet, stages, 2, 1).servers == ["a", "c"]
    assert select_drains(fleet, stages, 2, 1, replaced_label_keys=["tier"]).servers == ["a", "b"]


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
