"""A server returns with an old disk, or cannot confirm a copy, around a move of t0 to db-1."""

import asyncio
from functools import partial

import pytest

from tenantshift.orchestrator.recovery import unexpected_copies
from tenantshift.protocol import admin, commands
from tenantshift.protocol.data import RowRequest
from tenantshift.protocol.errors import RefusedError, TenantshiftError, UnavailableError
from tenantshift.protocol.types import CopyId
from tests.simulation import rollbacks
from tests.simulation.cutover import InterruptedMove
from tests.unit.orchestrator.region import simulate

RETIRED_COPY = CopyId("t0", 1)


def get_roles(region, server):
    """Return the role of each of the server's copies of t0, by epoch."""
    (node, *_) = region.get_nodes(server)
    entries = node.member.incarnation.engine.store.ledger.state.copies.values()
    return {entry.copy.epoch: entry.role for entry in entries if entry.copy.tenant == "t0"}


def replace_disk(region, server, snapshot):
    (node,) = region.get_nodes(server)
    node.kill()
    node.replace_disk(snapshot)
    node.start()


async def accept_rollback(region, server):
    await region.wait_for_server(server, state="quarantined")
    await region.fleet.call_admin(partial(rollbacks.accept_rollback, name=server))
    await region.wait_for_server(server, healthy=True)


async def wait_for_problems(region, *expected):
    """`expected` has the kind and the tenant of each problem that the repair reports."""

    async def check_problems():
        problems = (await region.call("region_admin.get_region")).problems
        kinds = ("kept_copy", "missing_copy", "repair_waiting")
        assert [(p.kind, p.subject) for p in problems if p.kind in kinds] == list(expected)

    await region.fleet.wait_until_passing(check_problems)


async def cut_over_unobserved(region, server, step):
    """Complete a cutover while no orchestrator runs. Return the move and the disk as of `step`."""
    (node,), snapshots = region.get_nodes(server), []
    await region.write_value()

    def handle_failpoint(_, name):
        if name == step and not snapshots:
            snapshots.append(node.snapshot_disk())
        if name == "server.after_export_started":
            region.kill("orchestrator")

    region.fleet.handle_failpoint = handle_failpoint
    move = await region.start_move()
    await asyncio.sleep(3)
    assert get_roles(region, "db-1") == {2: "active"}
    return move, snapshots[0]


def list_acknowledging_epochs(region):
    """Return a list that receives the epoch of each later row request that succeeds."""
    network, send_request, epochs = region.fleet.network, region.fleet.network.call, []

    def observe_request(address, request, timeout_seconds):
        def observe_reply(reply):
            if not reply.cancelled() and not reply.exception() and hasattr(reply.result(), "lsn"):
                epochs.append(request.epoch)

        reply = send_request(address, request, timeout_seconds)
        if isinstance(request, RowRequest):
            reply.add_done_callback(observe_reply)
        return reply

    network.call = observe_request
    return epochs


@pytest.mark.parametrize("step", ["before_export_started", "before_handoff_committed"])
@simulate
async def test_source_that_lost_its_handoff_is_fenced_before_it_serves(region, step):
    move, snapshot = await cut_over_unobserved(region, "db-0", f"server.{step}")
    epochs = list_acknowledging_epochs(region)
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    await InterruptedMove(region.fleet).measure_longest_gap(10, interval_seconds=0.01)

    assert set(epochs) == {2}
    await region.wait_for_move(move, "succeeded")
    await region.check_value()
    await region.wait_for_server("db-0", state="quarantined")
    with pytest.raises(UnavailableError, match="quarantined"):
        await region.fleet.read_row(("t3", "table", b"key"))
    region.kill("db-0")
    region.start("db-0")
    await asyncio.sleep(5)
    await accept_rollback(region, "db-0")
    await region.write_value("t3")
    await wait_for_problems(region, ("kept_copy", "t0"))
    assert get_roles(region, "db-0") == {1: "fenced"}
    await region.call_with_core(unexpected_copies.delete_unexpected_copy, "db-0", RETIRED_COPY)
    await wait_for_problems(region)
    await region.wait_until_consistent()


@pytest.mark.parametrize("finder", ["source", "orchestrator"])
@simulate
async def test_source_is_fenced_once_its_unreachable_target_answers(region, finder):
    move, snapshot = await cut_over_unobserved(region, "db-0", "server.before_freeze")
    network = region.fleet.network
    network.blocked_links = {(node.name, "db-1-0") for node in region.fleet.nodes}
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    await region.write_value("t3")
    assert get_roles(region, "db-0") == {1: "active"}

    if finder == "source":
        region.kill("orchestrator")
    network.blocked_links = set() if finder == "source" else {("db-0-0", "db-1-0")}
    await asyncio.sleep(10)
    assert get_roles(region, "db-0") == {1: "fenced"}
    region.start("orchestrator")
    await region.wait_for_move(move, "succeeded")
    await region.wait_for_server("db-0", state="quarantined")


@simulate
async def test_old_source_copy_cannot_move_on_while_its_target_is_down(region):
    """Rollback seed 585656. A second move would give the old copy a higher epoch."""
    move, snapshot = await cut_over_unobserved(region, "db-0", "server.before_freeze")
    await region.write_value()
    region.kill("db-1")
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator")
    await region.write_value("t3")
    await region.call("moves.control_move", move.id, "cancel")
    await asyncio.sleep(10)
    with pytest.raises(RefusedError, match=f"busy with {move.id}"):
        await region.start_move("t0", "db-0", "db-2")

    region.start("db-1")
    await region.wait_for_move(move, "succeeded")
    await region.check_value()


@pytest.mark.parametrize("is_cancelled", [False, True])
@simulate
async def test_tenant_that_left_an_emptied_source_is_never_reported_missing(region, is_cancelled):
    """Rollback seed 4898. The emptied source refuses the move, or confirms its abort."""
    move, _ = await cut_over_unobserved(region, "db-0", "server.before_freeze")
    replace_disk(region, "db-0", None)
    region.kill("db-1")
    region.start("orchestrator")
    await accept_rollback(region, "db-0")
    if is_cancelled:
        await region.call("moves.control_move", move.id, "cancel")
        await region.wait_for_move(move, "aborted")
    await wait_for_problems(region, ("missing_copy", "t3"))
    region.start("db-1")
    for _ in range(200):
        problems = (await region.call("region_admin.get_region")).problems
        assert ("missing_copy", "t0") not in [(p.kind, p.subject) for p in problems]
        await asyncio.sleep(0.05)
    await region.wait_for_move(move, "rolled_back" if is_cancelled else "succeeded")
    await region.wait_for_tenant("t0", server="db-1", epoch=2)
    await region.check_value()


@pytest.mark.parametrize("step", ["before_import_started", "before_import_prepared"])
@simulate
async def test_tenant_returns_to_its_source_if_the_target_lost_the_import(region, step):
    move, snapshot = await cut_over_unobserved(region, "db-1", f"server.{step}")
    region.fleet.checker.ended_copies.add(move.target_copy)
    replace_disk(region, "db-1", snapshot)
    region.start("orchestrator")

    await region.wait_for_move(move, "rolled_back")
    await region.wait_for_tenant("t0", server="db-0", epoch=3)
    await region.check_value()
    await region.write_value()
    await accept_rollback(region, "db-1")
    await region.wait_until_consistent()


@simulate
async def test_earlier_prepare_on_an_old_disk_is_not_activated(region):
    """The first freeze times out after the target has prepared, and the source writes again."""
    (target,), snapshots = region.get_nodes("db-1"), []

    def interrupt_first_freeze():
        snapshots.append(target.snapshot_disk())
        region.kill("orchestrator")
        target.process.pause()

    move = InterruptedMove(region.fleet)
    await move.run_until_step("server.after_import_prepared", interrupt_first_freeze)
    await asyncio.sleep(1.5)
    await region.write_value()
    target.process.resume()
    await asyncio.sleep(10)
    assert get_roles(region, "db-1") == {2: "active"}
    region.fleet.checker.ended_copies.add(CopyId("t0", 2))
    replace_disk(region, "db-1", snapshots[0])
    region.start("orchestrator")

    await region.wait_for_tenant("t0", server="db-0", epoch=3)
    await region.check_value()


async def stall_published_move(region):
    """Return a move whose target fails after the route is published, before it is confirmed."""
    move = await region.kill_during_move("orchestrator.after_publish", "db-1")
    await asyncio.sleep(30)
    assert get_roles(region, "db-0") == {1: "retired"}
    return move


@pytest.mark.parametrize("replica_count", [1, 3])
@simulate
async def test_retired_copy_is_kept_until_the_target_confirms(region, replica_count):
    move = await stall_published_move(region)
    region.start("db-1")
    await region.wait_for_move(move, "succeeded")
    await region.check_value()


@simulate
async def test_source_of_an_unconfirmed_move_is_not_removed(region):
    await region.move_tenant("t3", "db-0", "db-2")
    await stall_published_move(region)
    with pytest.raises(TenantshiftError, match="db-1"):
        await region.call("servers.remove_server", "db-0")
    assert len(await region.call("servers.list_servers")) == 3


@pytest.mark.parametrize("replica_count", [3])
@simulate
async def test_retired_copy_is_kept_while_a_member_of_the_target_lacks_a_file(
    region, replica_count
):
    def corrupt_standby(_):
        standby = next(
            n for n in region.get_nodes("db-1") if not n.member.build_report().is_serving
        )
        store = standby.member.incarnation.engine.store
        store.copies[CopyId("t0", 2)].corrupt_files = ("table",)
        copies.append(store.copies[CopyId("t0", 2)])

    copies = []
    reached = region.arm_failpoint("orchestrator.after_publish", corrupt_standby)
    move = await region.start_move()
    await reached
    await asyncio.sleep(30)
    assert get_roles(region, "db-0") == {1: "retired"}
    copies[0].corrupt_files = ()
    await region.wait_for_move(move, "succeeded")


@simulate
async def test_restored_backup_keeps_the_tenants_that_stayed(region):
    await region.write_value("t0")
    await region.write_value("t3")
    await region.create_tenant("deleted", server="db-0")
    backup = region.get_nodes("db-0")[0].snapshot_disk()
    await region.move_tenant()
    await region.write_value("t0")
    await region.move_tenant("t2", "db-2", "db-0")
    await region.call("tenants.delete_tenant", "deleted")
    replace_disk(region, "db-0", backup)
    await accept_rollback(region, "db-0")

    kept = [("kept_copy", "deleted"), ("kept_copy", "t0")]
    await wait_for_problems(region, ("missing_copy", "t2"), *kept)
    await region.check_value("t0")
    await region.check_value("t3")
    await region.move_tenant("t3", "db-0", "db-2")
    with pytest.raises(RefusedError, match="has a live copy on server db-1"):
        await region.call_with_core(unexpected_copies.revive_unexpected_copy, "db-0", RETIRED_COPY)
    await region.call("tenants.delete_tenant", "t2")
    for copy in (RETIRED_COPY, CopyId("deleted", 1)):
        await region.call_with_core(unexpected_copies.delete_unexpected_copy, "db-0", copy)
    await wait_for_problems(region)
    await region.wait_until_consistent()


@simulate
async def test_tenant_continues_from_its_source_when_both_servers_are_restored(region):
    await region.write_value()
    backups = {name: region.get_nodes(name)[0].snapshot_disk() for name in ("db-0", "db-1")}
    await region.move_tenant()
    region.fleet.checker.ended_copies.add(CopyId("t0", 2))
    for name, backup in backups.items():
        replace_disk(region, name, backup)
        await accept_rollback(region, name)
    await wait_for_problems(region, ("missing_copy", "t0"), ("kept_copy", "t0"))

    with pytest.raises(RefusedError, match="may be the last one"):
        await region.call_with_core(unexpected_copies.delete_unexpected_copy, "db-0", RETIRED_COPY)
    await region.call_with_core(unexpected_copies.revive_unexpected_copy, "db-0", RETIRED_COPY)
    assert (await region.list_routes())["t0"] == ("db-0", 3)
    await region.check_value()
    await wait_for_problems(region)
    await region.wait_until_consistent()


@simulate
async def test_import_of_a_deleted_tenant_is_discarded_after_its_source_was_rebuilt(region):
    """Simulation seed 8003644: neither the rebuilt source nor the empty catalog knows the move."""
    await region.move_tenant("t3", "db-0", "db-2")
    move = await region.kill_during_move("server.after_import_prepared", "db-1")
    await region.call("moves.control_move", move.id, "cancel")
    await region.wait_for_move(move, "aborted")
    await region.call("tenants.delete_tenant", "t0")
    await region.call("operations.submit_operation", "op", admin.RebuildSpec(servers=["db-0"]))
    await region.wait_for_server("db-0", incarnation=2, healthy=True)
    await asyncio.sleep(3)
    region.restart_catalog(None)
    region.start("db-1")
    await region.wait_for_recovery()
    await region.wait_until_consistent()
    assert get_roles(region, "db-1") == {}


@pytest.mark.parametrize("has_kept_copy", [False, True])
@pytest.mark.parametrize("request_type", [commands.StartImport, commands.CreateTenants])
@simulate
async def test_delayed_command_starts_nothing_on_a_disk_that_lost_its_floor(
    region, request_type, has_kept_copy
):
    """With `has_kept_copy`, the repair of an earlier rollback still waits for the operator."""
    if has_kept_copy:
        await region.create_tenant("stationary", server="db-1")
        first_backup = region.get_nodes("db-1")[0].snapshot_disk()
        await region.move_tenant("t1", "db-1", "db-2")
        await asyncio.sleep(2)
        replace_disk(region, "db-1", first_backup)
        await accept_rollback(region, "db-1")
        await wait_for_problems(region, ("kept_copy", "t1"))
    network, send_request, calls = region.fleet.network, region.fleet.network.call, []

    def record_request(address, request, timeout_seconds):
        if isinstance(request, request_type):
            calls.append((address, request, timeout_seconds))
        return send_request(address, request, timeout_seconds)

    backup = region.get_nodes("db-1")[0].snapshot_disk()
    network.call = record_request
    await region.create_tenant("deleted", server="db-1")
    await region.call("tenants.delete_tenant", "deleted")
    move = await region.kill_during_move("server.after_export_started", "db-1")
    await region.call("moves.control_move", move.id, "cancel")
    await region.wait_for_move(move, "aborted")
    region.start("db-1")
    await region.wait_for_move(move, "rolled_back")
    await asyncio.sleep(2)
    replace_disk(region, "db-1", backup)
    await accept_rollback(region, "db-1")
    await asyncio.sleep(10)

    with pytest.raises(RefusedError, match="pruned_revision"):
        await region.call_with_core(lambda _: send_request(*calls[0]))
    if has_kept_copy:
        copy = CopyId("t1", 1)
        await region.call_with_core(unexpected_copies.delete_unexpected_copy, "db-1", copy)
    await region.move_tenant()
    await region.wait_until_consistent()


async def move_with_retired_copy_left(region):
    """Move t0 to db-1. Its source db-0 fails before it deletes the retired copy."""
    await region.write_value()
    await region.kill_during_move("orchestrator.after_publish", "db-0")
    await region.wait_for_tenant("t0", server="db-1")


async def recover_empty_catalog(region):
    region.restart_catalog(None)
    region.start("db-0")
    await region.wait_for_recovery()
    await asyncio.sleep(10)


async def check_retired_copy_is_revivable(region):
    assert get_roles(region, "db-0") == {1: "retired"}
    await wait_for_problems(region, ("kept_copy", "t0"))
    problems = (await region.call("region_admin.get_region")).problems
    (next_step,) = [problem.next_step for problem in problems if problem.kind == "kept_copy"]
    assert "revive-copy db-0 t0.1" in next_step
    assert "delete-copy db-0 t0.1" in next_step
    await region.call_with_core(unexpected_copies.revive_unexpected_copy, "db-0", RETIRED_COPY)
    await region.check_value()
    await wait_for_problems(region)


@simulate
async def test_retired_copy_survives_a_catalog_loss_after_its_import_was_discarded(region):
    """The discard raises the target's epoch floor, as the deletion of the tenant would."""
    move, snapshot = await cut_over_unobserved(region, "db-1", "server.before_import_prepared")
    region.fleet.checker.ended_copies.add(move.target_copy)
    replace_disk(region, "db-1", snapshot)

    def kill_orchestrators(_):
        region.kill("orchestrator")

    reached = region.arm_failpoint("orchestrator.before_begin_revival", kill_orchestrators)
    region.start("orchestrator")
    await reached
    await asyncio.sleep(3)
    assert get_roles(region, "db-1") == {}
    region.start("orchestrator")
    await recover_empty_catalog(region)
    await check_retired_copy_is_revivable(region)


@pytest.mark.parametrize("last_server", ["db-1", "db-2"])
@simulate
async def test_retired_copy_survives_a_catalog_loss_with_an_old_disk(region, last_server):
    backup = region.get_nodes(last_server)[0].snapshot_disk()
    await move_with_retired_copy_left(region)
    if last_server == "db-2":
        await region.move_tenant("t0", "db-1", "db-2")
    region.fleet.checker.ended_copies.update([CopyId("t0", 2), CopyId("t0", 3)])
    replace_disk(region, last_server, backup)
    await recover_empty_catalog(region)
    await check_retired_copy_is_revivable(region)


@pytest.mark.parametrize("last_server", ["db-1", "db-2"])
@simulate
async def test_retired_copy_of_a_deleted_tenant_is_deleted_after_a_catalog_loss(
    region, last_server
):
    await move_with_retired_copy_left(region)
    if last_server == "db-2":
        await region.move_tenant("t0", "db-1", "db-2")
    await region.call("tenants.delete_tenant", "t0")
    await recover_empty_catalog(region)
    assert get_roles(region, "db-0") == {}
    await region.wait_until_consistent()


async def reuse_name_and_lose_catalog(region, deletes_new_tenant):
    """Create another tenant t0, optionally delete it, and recover an empty catalog."""
    await region.fleet.wait_until_passing(lambda: region.create_tenant("t0", server="db-2"))
    if deletes_new_tenant:
        await region.call("tenants.delete_tenant", "t0")
    await recover_empty_catalog(region)


@pytest.mark.parametrize("deletes_new_tenant", [False, True])
@simulate
async def test_kept_copy_survives_the_reuse_of_its_name_and_a_catalog_loss(
    region, deletes_new_tenant
):
    """The copy's server fails when the recovery ends, so no repair sees the copy before."""
    backup = region.get_nodes("db-1")[0].snapshot_disk()
    await move_with_retired_copy_left(region)
    region.fleet.checker.ended_copies.add(CopyId("t0", 2))
    replace_disk(region, "db-1", backup)
    region.restart_catalog(None)
    region.start("db-0")
    await region.arm_failpoint("orchestrator.before_finish_recovery", lambda _: region.kill("db-0"))
    await region.wait_for_recovery()

    await reuse_name_and_lose_catalog(region, deletes_new_tenant)
    assert get_roles(region, "db-0") == {1: "retired"}
    await wait_for_problems(region, ("kept_copy", "t0"))
    await region.call_with_core(unexpected_copies.delete_unexpected_copy, "db-0", RETIRED_COPY)
    await wait_for_problems(region)


@pytest.mark.parametrize("role", ["retired", "prepared"])
@simulate
async def test_restored_copy_of_a_reused_name_survives_a_catalog_loss(region, role):
    server, epoch = ("db-0", 1) if role == "retired" else ("db-1", 2)
    step = "after_handoff_committed" if role == "retired" else "after_import_prepared"
    backups = []
    reached = region.arm_failpoint(f"server.{step}", lambda n: backups.append(n.snapshot_disk()))
    await region.move_tenant()
    await reached
    await region.call("tenants.delete_tenant", "t0")
    await region.create_tenant("t0", server="db-2")
    await asyncio.sleep(2)
    replace_disk(region, server, backups[0])
    await accept_rollback(region, server)
    await wait_for_problems(region, ("kept_copy", "t0"))

    await recover_empty_catalog(region)
    assert get_roles(region, server) == {epoch: role}
    await wait_for_problems(region, ("kept_copy", "t0"))


@simulate
async def test_target_that_returns_late_gets_the_whole_time_for_a_cutover(region):
    move = await region.kill_during_move("server.after_import_prepared", "db-0", "db-1")
    region.start("db-0")
    await asyncio.sleep(5)
    region.start("db-1")
    await region.wait_for_move(move, "succeeded")
