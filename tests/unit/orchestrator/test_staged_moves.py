"""Staged moves in the simulated region, whose servers allow 8 moves in each direction."""

import asyncio
import collections
import contextvars
from unittest import mock

import pytest
from msgspec.structs import replace

from tenantshift.catalog.admission import AdmissionError, Constraint, MoveRequest
from tenantshift.catalog.keys import CAPACITIES
from tenantshift.handoff import records
from tenantshift.orchestrator.consistency.live_copy import revoke_import
from tenantshift.orchestrator.core.windows import write_region_windows
from tenantshift.orchestrator.recovery import lost_server
from tenantshift.orchestrator.workflows.moves import resume_move, start_move
from tenantshift.protocol import admin
from tenantshift.protocol.commands import RunExport, StageImport, StartImport
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.recovery import LossDeclaration
from tenantshift.protocol.resources import ServerResources
from tenantshift.protocol.types import Footprint
from tests.simulation.checker import ViolationError
from tests.simulation.scenario import ignore_product_errors, submit_operation
from tests.simulation.staging import block_cutovers
from tests.unit.orchestrator.region import simulate

STAGING_FAILPOINTS = [
    "server.after_import_started",
    "server.after_export_started",
    "orchestrator.before_stage",
    *(
        f"{process}.{side}_{step}"
        for process, step in [
            ("server", "export_staged"),
            ("server", "import_staged"),
            ("server", "import_resumed"),
        ]
        for side in ("before", "after")
    ),
]


def request_staging(region, tenant="t0", source="db-0", target="db-1"):
    request = MoveRequest(
        tenant=tenant, source=source, target=target, footprint=Footprint(10), is_stage_only=True
    )
    return region.call_with_core(start_move, request)


async def stage_tenant(region, *arguments):
    move = await region.fleet.wait_until_passing(lambda: request_staging(region, *arguments))
    await region.wait_for_move(move, "staged")
    return move


async def resume_staged_move(region, move, **options):
    async def resume_latest(core):
        await core.catalog.synchronize_mirror()
        return await resume_move(core, core.fleet.open_moves[move.id], **options)

    return await region.call_with_core(resume_latest)


async def finish_move(region, move):
    await region.fleet.wait_until_passing(lambda: resume_staged_move(region, move))
    await region.wait_for_move(move, "succeeded")
    await region.check_value()
    await region.wait_until_consistent()


async def limit_moves(region, server, **limits):
    await region.call("servers.update_server", server, admin.ServerUpdate(**limits))
    await region.wait_for_server(server, **limits)


async def declare_lost(region, name):
    async def declare(core):
        report = await lost_server.build_loss_report(core, name)
        tenants = [tenant.name for tenant in report.tenants]
        declaration = LossDeclaration(incarnation=report.incarnation, tenants=tenants)
        await lost_server.declare_server_lost(core, name, declaration)

    region.kill(name)
    await region.fleet.wait_until_passing(lambda: region.call_with_core(declare))


def record_requests(region):
    requests, send_request = [], region.fleet.network.call

    def record_request(address, request, timeout_seconds):
        requests.append((address, request))
        return send_request(address, request, timeout_seconds)

    region.fleet.network.call = record_request
    return requests


@simulate
async def test_staged_move_keeps_its_files_and_frees_both_slots(region):
    await limit_moves(region, "db-0", max_outbound_moves=1)
    await limit_moves(region, "db-1", max_inbound_moves=1)
    first, second = await stage_tenant(region), await stage_tenant(region, "t3")
    await region.wait_for_server(
        "db-1", inbound_move_count=0, staged_inbound_move_count=2, reserved_file_count=20
    )
    await region.wait_for_server("db-0", outbound_move_count=0, staged_outbound_move_count=2)
    await region.wait_for("region_admin.run_audit", mismatches=[])
    await region.write_value()
    await region.wait_for_tenant("t0", server="db-0")

    await region.call("moves.control_move", second.id, "pause")
    with pytest.raises(AdmissionError, match="paused"):
        await resume_staged_move(region, second)
    await region.call("moves.control_move", second.id, "resume")
    region.fleet.members[0].process.pause()
    await resume_staged_move(region, first)
    with pytest.raises(AdmissionError) as refusal:
        await resume_staged_move(region, second)
    assert refusal.value.constraint is Constraint.INBOUND_MOVES
    region.fleet.members[0].process.resume()
    await finish_move(region, second)
    await region.wait_for_tenant("t0", server="db-1", epoch=2)


@simulate
async def test_staged_files_count_toward_the_budget(region):
    await stage_tenant(region)
    view = await region.wait_for_server("db-1")
    await limit_moves(region, "db-1", file_budget=view.file_count + 19)
    with pytest.raises(AdmissionError) as refusal:
        await request_staging(region, "t3")
    assert refusal.value.constraint is Constraint.FILE_BUDGET


@simulate
async def test_move_is_staged_and_resumed_many_times(region):
    move = await stage_tenant(region)
    for _ in range(40):
        await region.write_value()
        await resume_staged_move(region, move, is_stage_only=True)
        await region.wait_for_move(move, "staged")
    await finish_move(region, move)
    assert len(region.fleet.checker.staged_runs) == 41
    assert len((await region.call("moves.get_move", move.id)).timeline) == 64


@simulate
async def test_idle_staged_moves_cause_no_requests_and_do_not_enlarge_the_capacity_record(region):
    names = [f"n{index}" for index in range(30)]
    await region.call(
        "tenants.create_tenants", [admin.TenantSpec(name=n, server="db-0") for n in names]
    )
    for name in names:
        await stage_tenant(region, name)
    await asyncio.sleep(5)
    requests = record_requests(region)
    await asyncio.sleep(120)
    assert not [request for _, request in requests if "n29" in repr(request)]
    for server in ("db-0", "db-1"):
        capacity = await region.call_with_core(
            lambda c, s=server: c.catalog.read_record(CAPACITIES[s])
        )
        assert len(CAPACITIES.encode(capacity)) < 300
    await asyncio.sleep(300)
    await region.wait_for("region_admin.get_region", problems=[])


@pytest.mark.parametrize("node_name", ["orchestrator", "db-0", "db-1", "catalog"])
@pytest.mark.parametrize("failpoint", STAGING_FAILPOINTS)
@simulate
async def test_power_loss_at_each_step_keeps_the_move(region, failpoint, node_name):
    def cut_power(_):
        for node in region.get_nodes(node_name):
            node.cut_power()
            region.fleet.loop.call_later(3, node.start, context=contextvars.Context())

    await region.write_value()
    reached = region.arm_failpoint(failpoint, cut_power)
    move = await stage_tenant(region)
    await region.write_value()
    await finish_move(region, move)
    await reached


async def replay_earlier_runs(region, step):
    """Deliver the commands of runs 0 and 1 again, while run 2 is at `step`."""
    requests = record_requests(region)
    move = await stage_tenant(region)
    await resume_staged_move(region, move, is_stage_only=True)
    await region.wait_for_move(move, "staged")
    delayed = [r for r in requests if isinstance(r[1], StartImport | RunExport | StageImport)]

    async def send_again():
        for address, request in reversed(delayed):
            await ignore_product_errors(region.fleet.network.call(address, request, 0.05))

    def replay():
        return region.fleet.orchestrators[0].process.create_task(send_again())

    commits = []
    region.fleet.handle_failpoint = lambda _, name: commits.append(name)
    await replay()
    assert not [name for name in commits if name.startswith("server.after_")]
    await region.write_value()
    (source,) = region.get_nodes("db-0")

    def pause_source(_):
        source.process.pause()
        region.fleet.loop.call_later(0.5, source.process.resume, context=contextvars.Context())
        replay()

    reached = region.arm_failpoint(step, pause_source)
    await finish_move(region, move)
    await reached
    await replay()
    await region.wait_until_consistent()


@pytest.mark.parametrize("step", ["server.after_import_resumed", "server.before_handoff_committed"])
@simulate
async def test_delayed_commands_of_earlier_runs_are_harmless(region, step):
    await replay_earlier_runs(region, step)


@pytest.mark.parametrize(
    "record_type", [records.ImportStaged, records.ImportResumed, records.ExportStarted]
)
def test_record_that_ignores_its_run_number_is_caught(record_type, monkeypatch):
    check = record_type.check

    def check_as_next_run(record, state):
        if record_type is records.ImportStaged:
            return check(replace(record, run_number=99), state)
        if record_type is records.ExportStarted and state.find_export(record.move):
            return check(record, state)
        return check(replace(record, move=replace(record.move, run_number=99)), state)

    monkeypatch.setattr(record_type, "check", check_as_next_run)
    with pytest.raises((AssertionError, ViolationError)):
        simulate(replay_earlier_runs)(step="server.before_handoff_committed")


@pytest.mark.parametrize("down_server", ["db-0", "db-1"])
@simulate
async def test_cancellation_releases_each_server_on_its_own_confirmation(region, down_server):
    await region.write_value()
    move = await stage_tenant(region)
    region.kill(down_server)
    await region.call("moves.control_move", move.id, "cancel")
    await region.wait_for_move(move, "aborted")
    await asyncio.sleep(30)
    await region.wait_for_server("db-0", staged_outbound_move_count=down_server == "db-0")
    await region.wait_for_server("db-1", staged_inbound_move_count=down_server == "db-1")
    region.start(down_server)
    await region.wait_for_move(move, "rolled_back")
    await region.check_value()
    await region.wait_until_consistent()


@pytest.mark.parametrize("action", ["delete", "pin"])
@simulate
async def test_change_of_a_staged_tenant_cancels_its_move(region, action):
    move = await stage_tenant(region)
    if action == "delete":
        await region.call("tenants.delete_tenant", "t0")
    else:
        await region.call("tenants.update_tenant", "t0", admin.TenantUpdate(pinned=True))
    await region.wait_for_move(move, "rolled_back")
    await region.wait_until_consistent()


@simulate
async def test_server_with_only_staged_copies_cannot_be_removed(region):
    await region.move_tenant("t1", "db-1", "db-2")
    await stage_tenant(region)
    with pytest.raises(RefusedError, match="1 staged copies"):
        await region.call("servers.remove_server", "db-1")


@pytest.mark.parametrize("lost_name", ["db-0", "db-1"])
@simulate
async def test_loss_of_either_server_rolls_a_staged_move_back(region, lost_name):
    await region.write_value()
    move = await stage_tenant(region)
    await declare_lost(region, lost_name)
    await region.wait_for_move(move, "rolled_back")
    await region.wait_until_consistent()
    if lost_name == "db-1":
        await region.check_value()
    else:
        assert "t0" not in await region.list_routes()


@pytest.mark.parametrize("snapshot_step", ["none", "before_move", "staged"])
@simulate
async def test_old_catalog_rolls_staged_moves_back_within_the_limits(region, snapshot_step):
    await limit_moves(region, "db-1", max_inbound_moves=1)
    snapshots = {"none": None, "before_move": region.fleet.catalog.snapshot_disk()}
    first = await stage_tenant(region)
    await stage_tenant(region, "t2", "db-2")
    await stage_tenant(region, "t3")
    snapshots["staged"] = region.fleet.catalog.snapshot_disk()
    await resume_staged_move(region, first)
    await region.wait_for_move(first, "succeeded")
    await region.write_value()
    inbound_counts = collections.Counter()

    def count_slots(node, failpoint):
        if failpoint == "orchestrator.before_discard":
            fleet = node.orchestrator.get_services().core.fleet
            inbound_counts[fleet.get_capacity("db-1").inbound_move_count] += 1

    region.fleet.handle_failpoint = count_slots
    region.restart_catalog(snapshots[snapshot_step])
    await region.wait_for_recovery()
    await region.wait_until_consistent()
    assert set(inbound_counts) == {0}
    routes = await region.list_routes()
    assert [routes[name][0] for name in ("t0", "t2", "t3")] == ["db-1", "db-2", "db-0"]
    await region.check_value()


@simulate
async def test_restarted_source_serves_its_staged_tenants_while_their_target_is_down(region):
    move = await stage_tenant(region)
    region.kill("db-0", "db-1")
    region.start("db-0")
    await region.write_value()
    region.start("db-1")
    await finish_move(region, move)


@pytest.mark.parametrize("blocked_step", ["freeze", "prepare"])
@simulate
async def test_blocked_move_is_staged_and_names_its_blocker(region, blocked_step):
    blocked_steps = {blocked_step}
    with block_cutovers(blocked_steps.__contains__):
        move = await region.start_move()
        view = await region.wait_for_move(move, "staged")
        assert "holds a lock" in view.waiting_for
        problems = (await region.call("region_admin.get_region")).problems
        assert [p for p in problems if p.subject == move.id and "session of pid" in p.message]
        await region.wait_for_server("db-1", inbound_move_count=0, staged_inbound_move_count=1)
        requests = record_requests(region)
        await asyncio.sleep(400)
        await region.write_value()
        runs = [request.move for _, request in requests if isinstance(request, RunExport)]
        assert (runs[0].is_escalated, runs[0].max_write_pause_ms) == (False, 1000)
        assert runs[-1].is_escalated and 1000 < runs[-1].max_write_pause_ms < 180_000
        assert not any(run.ends_blocking_sessions for run in runs)
        blocked_steps.clear()
        await region.wait_for_move(move, "succeeded")
    await region.check_value()
    await region.wait_until_consistent()


@simulate
async def test_audit_reports_a_wrong_total_and_a_missing_staged_copy(region):
    (target,) = region.get_nodes("db-1")
    await stage_tenant(region)

    def corrupt_total(transaction):
        capacity = transaction.get(CAPACITIES["db-1"])
        transaction.put(CAPACITIES["db-1"], replace(capacity, staged=Footprint(1)))

    await region.call_with_core(lambda c: c.catalog.transact([CAPACITIES["db-1"]], corrupt_total))
    state = target.member.incarnation.engine.store.ledger.state
    (entry,) = (entry for entry in state.copies.values() if entry.is_staged)
    state.put_copy(replace(entry, is_staged=False))
    audit = await region.call("region_admin.run_audit")
    assert {m.kind for m in audit.mismatches} == {"missing_staged_copy", "wrong_staged_total"}


async def submit_blocked_operation(region, spec):
    await submit_operation(region.fleet, spec)

    async def find_staged_move():
        page = await region.call("moves.list_moves", admin.MoveQuery())
        staged = [move for move in page.items if move.phase == "staged" and move.waiting_for]
        assert staged
        return staged[0]

    return await region.fleet.wait_until_passing(find_staged_move)


@simulate
async def test_blocked_move_that_only_balances_rolls_back_instead_of_a_long_pause(region):
    specs = [admin.TenantSpec(name=f"n{index}", server="db-0", file_count=20) for index in range(6)]
    await region.call("tenants.create_tenants", specs)
    requests = record_requests(region)
    with block_cutovers(lambda step: True):
        move = await submit_blocked_operation(region, admin.RebalanceSpec())
        view = await region.wait_for_move(move, "rolled_back")
    assert (view.failure_cause, "pid 7" in view.error) == ("tenant", True)
    assert not any(r.move.is_escalated for _, r in requests if isinstance(r, RunExport))


@simulate
async def test_blocked_drain_resumes_only_within_its_windows(region):
    with block_cutovers(lambda step: True):
        move = await submit_blocked_operation(region, admin.DrainSpec(servers=["db-1"]))
        await region.call_with_core(write_region_windows, ("Mon 00:00-00:01",))
    await asyncio.sleep(300)
    await region.wait_for_move(move, "staged")
    await region.call_with_core(write_region_windows, ())
    await region.wait_for_move(move, "succeeded")


@pytest.mark.parametrize(("size_bytes", "phase"), [(0, "rolled_back"), (20e9, "succeeded")])
@simulate
async def test_only_a_large_move_outlasts_a_long_outage(region, size_bytes, phase):
    reached = region.arm_failpoint("server.after_export_started", lambda _: region.kill("db-1"))
    footprint = Footprint(10, int(size_bytes))
    request = MoveRequest(tenant="t0", source="db-0", target="db-1", footprint=footprint)
    move = await region.call_with_core(start_move, request)
    await reached
    await asyncio.sleep(150)
    region.start("db-1")
    await region.wait_for_move(move, phase)


@pytest.mark.parametrize("server", ["db-0", "db-1"])
@simulate
async def test_old_disk_keeps_no_slot_of_a_staged_move(region, server):
    (node,), snapshots = region.get_nodes(server), []
    reached = region.arm_failpoint(
        "server.before_export_staged", lambda _: snapshots.append(node.snapshot_disk())
    )
    move = await stage_tenant(region)
    await reached
    node.cut_power()
    node.replace_disk(snapshots[0])
    node.start()

    async def check_slots_free():
        state = node.member.incarnation.engine.store.ledger.state
        assert (state.inbound_move_count, state.exports) == (0, {})

    await asyncio.sleep(5)
    await region.fleet.wait_until_passing(check_slots_free)
    await region.write_value()
    await region.fleet.wait_until_passing(lambda: resume_staged_move(region, move))
    await region.wait_until_consistent()
    await region.check_value()


@simulate
async def test_import_that_its_source_has_revoked_is_not_blamed_on_the_target(region):
    move = await region.kill_during_move("server.after_export_started", "db-0")
    await region.call_with_core(revoke_import, move)
    view = await region.wait_for_move(move, "aborted")
    assert (view.failure_cause, "revoked" in view.error) == (None, True)


@simulate
async def test_staged_copies_do_not_count_against_the_free_disk_space_again(region):
    async def request_copy(tenant, source):
        request = MoveRequest(
            tenant=tenant,
            source=source,
            target="db-1",
            footprint=Footprint(10, 600_000),
            is_stage_only=True,
        )
        return await region.call_with_core(start_move, request)

    check_free_megabyte = ServerResources(free_bytes=1_000_000).check_disk_space
    with mock.patch.object(ServerResources, "check_disk_space", check_free_megabyte):
        moves = []
        for tenant, source in [("t0", "db-0"), ("t3", "db-0"), ("t2", "db-2")]:
            moves.append(await request_copy(tenant, source))
            await region.wait_for_move(moves[-1], "staged")
        for move in moves:
            await resume_staged_move(region, move)
        for move in moves:
            await region.wait_for_move(move, "succeeded")
    (target,) = region.get_nodes("db-1")
    assert target.member.incarnation.engine.store.ledger.state.staged_size_bytes == 0
