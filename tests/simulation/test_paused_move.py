"""`pause MOVE_ID` defers the cutover until the move is resumed or cancelled."""

import pytest

from tenantshift.protocol import admin
from tests.simulation.cutover import SOURCE, TARGET, InterruptedMove, list_members
from tests.simulation.fleet import Fleet
from tests.simulation.scenario import check_convergence


@pytest.mark.parametrize(
    ("action", "expected_phase"), [("resume", "succeeded"), ("cancel", "rolled_back")]
)
def test_pause_outlasts_the_progress_deadline_and_a_source_restart(action, expected_phase):
    async def run_scenario(fleet):
        (source,), (target,) = list_members(fleet, SOURCE), list_members(fleet, TARGET)
        move = InterruptedMove(fleet)
        await move.run_until_step("server.after_export_started", target.process.pause)
        (view,) = (
            await fleet.call_admin(lambda api: api.moves.list_moves(admin.MoveQuery()))
        ).items
        await fleet.call_admin(lambda api: api.moves.control_move(view.id, "pause"))
        fleet.loop.call_later(0.5, target.process.resume)
        assert await move.measure_longest_gap(100) < 0.5
        source.cut_power()
        source.start()
        await move.measure_longest_gap(20)
        assert (await fleet.call_admin(lambda api: api.moves.get_move(view.id))).paused

        await fleet.call_admin(lambda api: api.moves.control_move(view.id, action))

        async def check_phase():
            phase = (await fleet.call_admin(lambda api: api.moves.get_move(view.id))).phase
            assert phase == expected_phase

        # `check_convergence` would cancel the operation while it is still shown as blocked.
        await fleet.wait_until_passing(check_phase)
        await check_convergence(fleet)
        final_view = await fleet.retry_admin_call(lambda api: api.moves.get_move(view.id))
        assert (final_view.phase, final_view.paused) == (expected_phase, False)

    Fleet(seed=0, replica_count=1).run_scenario(run_scenario)
