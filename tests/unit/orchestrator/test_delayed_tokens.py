"""The source db-0 restarts while its target is prepared, so a token may be in transit."""

import asyncio

import pytest

from tenantshift.protocol.commands import ActivateImport
from tenantshift.protocol.errors import UnavailableError
from tests.simulation.cutover import InterruptedMove
from tests.simulation.scenario import ignore_product_errors
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_disks import (
    get_roles,
    list_acknowledging_epochs,
    replace_disk,
)


@simulate
async def test_delayed_token_of_a_forgotten_handoff_activates_no_second_copy(region):
    (source,), snapshots = region.get_nodes("db-0"), []

    def isolate_source(_):
        snapshots.append(source.snapshot_disk())
        region.kill("orchestrator")
        region.fleet.network.blocked_links = {("db-0-0", "db-1-0")}

    reached = region.arm_failpoint("server.before_handoff_committed", isolate_source)
    move = await region.start_move()
    await reached
    await asyncio.sleep(3)
    token = source.member.incarnation.engine.store.ledger.state.compute_handoff_token("t0")
    replace_disk(region, "db-0", snapshots[0])
    region.start("orchestrator")
    await asyncio.sleep(10)

    activation = ActivateImport(move.target_copy, token, server="db-1", incarnation=1)
    await ignore_product_errors(region.call("core.commands.send", activation))

    assert [*get_roles(region, "db-0").values(), *get_roles(region, "db-1").values()].count(
        "active"
    ) == 1


async def forget_handoff(region, step):
    """Restore the source to `step` after a handoff. Return the move and its unsent activation."""
    (source,), snapshots = region.get_nodes("db-0"), []
    await region.write_value()

    def handle_failpoint(_, name):
        if name == f"server.{step}" and not snapshots:
            snapshots.append(source.snapshot_disk())
        if name == "server.after_export_started":
            region.kill("orchestrator")
        if name == "server.before_handoff_committed":
            region.fleet.network.blocked_links = {("db-0-0", "db-1-0")}

    region.fleet.handle_failpoint = handle_failpoint
    move = await region.start_move()
    await asyncio.sleep(3)
    region.fleet.handle_failpoint = lambda *_: None
    token = source.member.incarnation.engine.store.ledger.state.compute_handoff_token("t0")
    replace_disk(region, "db-0", snapshots[0])
    region.start("orchestrator")
    return move, ActivateImport(move.target_copy, token, server="db-1", incarnation=1)


@pytest.mark.parametrize("step", ["before_export_started", "before_handoff_committed"])
@pytest.mark.parametrize("delay_seconds", [3, 4, 5, 6, 12])
@simulate
async def test_only_one_copy_serves_whenever_the_token_arrives(region, step, delay_seconds):
    move, activation = await forget_handoff(region, step)
    epochs = list_acknowledging_epochs(region)

    async def deliver_token():
        await asyncio.sleep(delay_seconds)
        await ignore_product_errors(region.call("core.commands.send", activation))

    writes = InterruptedMove(region.fleet).measure_longest_gap(20, interval_seconds=0.05)
    await asyncio.gather(writes, deliver_token())

    assert set(epochs) in ({1}, {2})
    await region.wait_for_move(move, "succeeded" if 2 in epochs else "rolled_back")
    await region.check_value()


@simulate
async def test_move_succeeds_after_a_plain_restart_of_its_source(region):
    move = await region.kill_during_move("server.after_import_prepared", "db-0")
    region.start("db-0")
    await region.wait_for_move(move, "succeeded")
    await region.check_value()


@simulate
async def test_held_copy_redirects_after_its_handoff_without_an_orchestrator(region):
    await region.kill_during_move("server.after_import_prepared", "db-0")
    region.fleet.network.blocked_links = {("db-0-0", "db-1-0")}
    region.start("db-0")
    await region.wait_for_server("db-0", healthy=True, generation=2)
    region.kill("orchestrator")
    with pytest.raises(UnavailableError, match="only the target knows"):
        region.get_nodes("db-0")[0].member.incarnation.service.check_accepts_rows("t0")

    region.fleet.network.blocked_links = set()

    await region.check_value()
    assert get_roles(region, "db-1") == {2: "active"}


@simulate
async def test_paused_move_does_not_hold_its_tenant(region):
    move = await region.kill_during_move("server.after_import_prepared", "db-0")
    await region.call("moves.control_move", move.id, "pause")
    region.fleet.network.blocked_links = {("db-0-0", "db-1-0")}
    region.start("db-0")
    assert await InterruptedMove(region.fleet).measure_longest_gap(20, interval_seconds=0.05) < 5
