"""Outages of more than 3 minutes that begin at each step of a cutover."""

import pytest

from tenantshift.protocol import admin
from tenantshift.protocol.types import Strategy
from tests.simulation.cutover import SOURCE, STEPS, TARGET, InterruptedMove, list_members
from tests.simulation.fleet import Fleet
from tests.simulation.scenario import check_convergence

OUTAGE_SECONDS = 200
MAX_WRITE_PAUSE_SECONDS = 1
MAX_FAILOVER_SECONDS = 5

pytestmark = [
    pytest.mark.parametrize("step", STEPS),
    pytest.mark.parametrize("strategy", [Strategy.DUMP, Strategy.STREAM]),
]


def is_before(step, other_step):
    return STEPS.index(step) < STEPS.index(other_step)


def run_outage(step, strategy, select_nodes, replica_count=1, inspect=None):
    """Return the longest write gap, and `inspect(services)` at the end of the outage."""
    results = []

    async def run_scenario(fleet):
        move, nodes = InterruptedMove(fleet), select_nodes(fleet)
        await move.run_until_step(step, lambda: [node.cut_power() for node in nodes], strategy)
        results.append(await move.measure_longest_gap(OUTAGE_SECONDS))
        results.append(inspect and await fleet.call_admin(inspect))
        for node in nodes:
            node.start()
        await check_convergence(fleet)

    Fleet(STEPS.index(step), replica_count).run_scenario(run_scenario)
    return results


def test_cutover_needs_no_control_plane(step, strategy):
    gap, _ = run_outage(step, strategy, lambda fleet: [fleet.catalog, *fleet.orchestrators])
    assert gap <= MAX_WRITE_PAUSE_SECONDS


def test_target_outage_holds_writes_only_after_the_commit_point(step, strategy):
    gap, _ = run_outage(step, strategy, lambda fleet: list_members(fleet, TARGET))
    if is_before(step, "server.before_handoff_committed"):
        assert gap <= MAX_WRITE_PAUSE_SECONDS
    else:
        assert gap > OUTAGE_SECONDS - 1


def test_source_outage_stops_writes_only_until_the_token_has_left(step, strategy):
    gap, target = run_outage(
        step,
        strategy,
        lambda fleet: list_members(fleet, SOURCE),
        inspect=lambda api: api.servers.get_server(TARGET),
    )
    if is_before(step, "server.before_import_activated"):
        assert gap > OUTAGE_SECONDS - 1
        is_prepared = not is_before(step, "server.before_import_prepared")
        assert target.inbound_move_count == is_prepared
    else:
        assert gap <= MAX_FAILOVER_SECONDS
        assert target.inbound_move_count == 0


@pytest.mark.parametrize("server", [SOURCE, TARGET])
def test_move_ends_without_a_failed_primary(step, strategy, server):
    def select_primary(fleet):
        return [
            node for node in list_members(fleet, server) if node.member.build_report().is_serving
        ]

    gap, open_moves = run_outage(
        step,
        strategy,
        select_primary,
        replica_count=3,
        inspect=lambda api: api.moves.list_moves(admin.MoveQuery()),
    )
    assert gap <= MAX_FAILOVER_SECONDS
    assert open_moves.items == []
