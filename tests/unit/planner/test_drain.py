from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tenantshift.planner.campaign import Stage
from tenantshift.planner.drain import plan_drain
from tenantshift.planner.fleet import TENANTS, Constraints
from tenantshift.planner.placement import place_new_tenants
from tenantshift.planner.steps import run_planning
from tests.unit.planner.fleets import create_fleet, create_server, simulate_operation


def drain_first_server(*entries, constraints=None):
    fleet, inventories = create_fleet(*entries)
    return simulate_operation(
        fleet, inventories, lambda simulation: simulation.run_drain(["a"]), constraints
    )


def count_targets(moves):
    return Counter(move.target for move in moves)


def test_drain_spreads_over_active_servers():
    moves, outcome = drain_first_server(
        create_server("a", [(1, 10)] * 12),
        *map(create_server, "bcd"),
        create_server("cordoned", is_active=False),
        create_server("closed", max_inbound_moves=0),
    )
    assert count_targets(moves) == {"b": 4, "c": 4, "d": 4}
    assert outcome.blocked_reason is None


def test_drain_fills_servers_in_proportion_to_their_budgets():
    moves, _ = drain_first_server(
        create_server("a", [(0, 10)] * 40),
        create_server("b", file_budget=1000),
        create_server("c", file_budget=3000),
    )
    assert count_targets(moves) == {"b": 10, "c": 30}


def test_blocked_drain_moves_what_fits_and_reports_the_missing_files():
    moves, outcome = drain_first_server(
        create_server("a", [(0, 100)] * 5), create_server("b", file_budget=330)
    )
    assert len(moves) == 3
    assert "170 files" in outcome.blocked_reason


def test_drain_evicts_small_tenants_to_free_capacity_for_a_large_one():
    moves, outcome = drain_first_server(
        create_server("a", [(0, 70)]),
        *(create_server(name, [(0, 10)] * 6, file_budget=100) for name in "bc"),
    )
    assert [(move.source, move.target) for move in moves] == [("b", "c")] * 3 + [("a", "b")]
    assert outcome.blocked_reason is None


def test_drain_evicts_nothing_for_a_tenant_that_exceeds_every_budget():
    moves, outcome = drain_first_server(
        create_server("a", [(0, 150)]),
        *(create_server(name, [(0, 10)], file_budget=100) for name in "bc"),
    )
    assert moves == []
    assert "a/0" in outcome.blocked_reason


def test_drain_obeys_pins_and_selectors():
    selectors = {f"a/{index}": {"disk": "ssd"} for index in range(1, 4)}
    moves, outcome = drain_first_server(
        create_server("a", [(0, 10)] * 4),
        create_server("b"),
        create_server("c", labels={"disk": "ssd"}),
        constraints=Constraints(pinned={"a/0"}, selectors=selectors),
    )
    assert {move.tenant: move.target for move in moves} == dict.fromkeys(selectors, "c")
    assert "a/0" in outcome.blocked_reason


def test_campaign_drain_prefers_converted_servers_to_emptier_pending_ones():
    fleet, inventories = create_fleet(
        create_server("a", [(0, 10)] * 3),
        create_server("converted", [(0, 10)] * 10),
        create_server("pending", [(0, 10)] * 7),
    )
    stages = {"a": Stage.DRAINING, "pending": Stage.PENDING}
    fleet.is_active[fleet.indexes["a"]] = False
    plan = run_planning(plan_drain(fleet, "a", Constraints(), stages), inventories)
    assert count_targets(plan.moves) == {"converted": 3}


def test_campaign_drain_leaves_some_converted_servers_to_other_drains():
    fleet, inventories = create_fleet(
        *(create_server(name, [(0, 10)] * 8, is_active=False) for name in "abcd"),
        *map(create_server, "efgh"),
    )
    stages = dict.fromkeys("abcd", Stage.DRAINING)
    plan = run_planning(plan_drain(fleet, "a", Constraints(), stages), inventories)
    assert count_targets(plan.moves) == {"e": 4, "f": 4}


def test_drain_leaves_capacity_for_growth_before_it_balances_load():
    moves, _ = drain_first_server(
        create_server("a", [(100, 10)] * 10, file_budget=200),
        create_server("idle", [(0, 110)], file_budget=200),
        create_server("busy", [(1000, 50)] * 2, file_budget=200),
    )
    assert count_targets(moves) == {"idle": 7, "busy": 3}


def test_new_tenants_go_to_the_emptiest_server_that_matches():
    fleet, _ = create_fleet(
        create_server("a", [(0, 50)], file_budget=100, labels={"disk": "ssd"}),
        create_server("b", file_budget=100),
    )
    tenants = [(10, 0, {}), (10, 0, {"disk": "ssd"}), (95, 0, {})]
    assert place_new_tenants(fleet, tenants) == ["b", "a", None]


TENANT_LISTS = st.lists(st.tuples(st.integers(0, 1000), st.integers(1, 100)), max_size=8)


@settings(deadline=None, derandomize=True)
@given(st.lists(st.tuples(TENANT_LISTS, st.integers(1, 200)), min_size=1, max_size=5))
def test_campaign_finishes_or_explains_itself_and_never_exceeds_a_budget(servers):
    fleet, inventories = create_fleet(
        *(
            create_server(f"db-{index}", tenants, sum(files for _, files in tenants) + free_count)
            for index, (tenants, free_count) in enumerate(servers)
        )
    )
    locations = {name: server for server in inventories for name in inventories[server].names}
    moves, outcome = simulate_operation(
        fleet, inventories, lambda simulation: simulation.run_campaign(fleet.names, 2)
    )
    for move in moves:
        assert locations[move.tenant] == move.source != move.target
        locations[move.tenant] = move.target
    assert fleet.usage[:, TENANTS].sum() == len(locations)
    assert outcome.blocked_reason or {move.tenant for move in moves} == set(locations)


def test_drain_reads_no_inventory_outside_the_selectors_of_its_tenants():
    fleet, inventories = create_fleet(
        create_server("source", [(1, 10)]),
        create_server("target", labels={"pool": "a"}),
        create_server("overloaded", [(500, 10)] * 4),
    )
    constraints = Constraints(selectors={"source/0": {"pool": "a"}})
    planning = plan_drain(fleet, "source", constraints, {})
    requested = list(next(planning))
    with pytest.raises(StopIteration):
        while True:
            requested += planning.send({"source": inventories["source"]})
    assert requested == ["source"]


def test_simulation_ends_if_no_move_can_start():
    moves, outcome = drain_first_server(
        create_server("a", [(0, 10)], max_outbound_moves=0), create_server("b")
    )
    assert (moves, outcome.blocked_reason) == ([], "a server's move limit is 0")


def test_drain_reads_few_inventories_although_most_servers_are_above_their_share():
    fleet, inventories = create_fleet(
        create_server("source", [(1, 10)] * 4),
        create_server("large", file_budget=10**9),
        *(create_server(f"db-{index}", [(1, 10)] * 4) for index in range(200)),
    )
    read_names = []

    class RecordedInventories(dict):
        def __getitem__(self, name):
            read_names.append(name)
            return super().__getitem__(name)

    run_planning(plan_drain(fleet, "source", Constraints(), {}), RecordedInventories(inventories))
    assert len(read_names) <= 5


@pytest.mark.xfail(reason="known issue M20", strict=True, raises=AssertionError)
def test_drain_swaps_two_tenants_to_free_capacity_for_its_last_one():
    fleet, inventories = create_fleet(
        create_server("a", [(0, 34)], 100),
        create_server("b", [(0, 35), (0, 35)], 100),
        create_server("c", [(0, 31), (0, 39)], 100),
    )
    _, outcome = simulate_operation(fleet, inventories, lambda run: run.run_drain(["a"]))
    assert outcome.blocked_reason is None
