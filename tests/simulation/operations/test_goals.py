"""An operation succeeds only if its goal holds, and a pin or cordon that succeeded holds."""

import asyncio
import contextlib
from unittest import mock

import pytest
from msgspec.structs import replace

from tenantshift.catalog.store import MAX_READ_KEYS
from tenantshift.catalog.stores.remote import RemoteStore
from tenantshift.orchestrator.api.webhook import WebhookNotifier
from tenantshift.orchestrator.core.operation_records import DELIVERY_CURSOR
from tenantshift.orchestrator.operations import archive
from tenantshift.orchestrator.operations.rebalancer import Rebalancer
from tenantshift.protocol import admin
from tenantshift.protocol.commands import CreateTenants
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.server_client import ServerClient
from tests.simulation.operations.region import simulate_region
from tests.simulation.scenario import ignore_product_errors, send_requests


def pause_moves(region, is_paused):
    update = admin.RegionUpdate(moves_paused=is_paused)
    return region.call_admin(lambda api: api.region_admin.update_region(update))


def cordon_server(region, name):
    return region.call_admin(lambda api: api.servers.cordon_servers([name]))


def pin_tenant(region, name, **fields):
    update = admin.TenantUpdate(**fields)
    return region.call_admin(lambda api: api.tenants.update_tenant(name, update))


async def stop_server(region, index):
    region.members[index].kill()
    await asyncio.sleep(10)


async def pause_first_move(region, start_moves, failpoint="server.after_import_started"):
    """Return the result of `start_moves()`, and the first move, which then defers its cutover."""
    reached = asyncio.get_running_loop().create_future()

    def pause_node(node, name):
        if name == failpoint and not reached.done():
            reached.set_result(node)
            node.process.pause()

    region.handle_failpoint = pause_node
    result = await start_moves()
    node = await reached
    move = (await region.list_moves())[0]
    await region.call_admin(lambda api: api.moves.control_move(move.id, "pause"))
    await asyncio.sleep(0.1)
    node.process.resume()
    return result, move


async def list_problem_messages(region, kind):
    views = [
        await node.process.create_task(node.orchestrator.get_services().region_admin.get_region())
        for node in region.orchestrators
    ]
    return [problem.message for view in views for problem in view.problems if problem.kind == kind]


@simulate_region([12, 12, 0], file_count=10)
async def test_rebalance_waits_for_an_unavailable_server(region):
    await stop_server(region, 2)
    operation_id = await region.submit_operation(admin.RebalanceSpec())
    view = await region.wait_for_state(operation_id, "blocked")
    assert "db-2 is unavailable" in view.blocked_reason
    region.members[2].start()
    await region.wait_for_state(operation_id, "succeeded")
    assert await region.get_server_fields("tenant_count") == [8, 8, 8]


@simulate_region([12, 12, 0], file_count=10)
async def test_fill_is_blocked_by_a_server_without_slots_and_cancelled_by_a_cordon(region):
    await region.update_server("db-2", max_inbound_moves=0)
    operation_id = await region.submit_operation(admin.FillSpec(servers=["db-2"]))
    view = await region.wait_for_state(operation_id, "blocked")
    assert "max_inbound_moves=0 on db-2" in view.blocked_reason
    await cordon_server(region, "db-2")
    view = await region.wait_for_state(operation_id, "cancelled")
    assert "db-2 is cordoned" in view.blocked_reason


@simulate_region([3, 0, 0])
async def test_drain_takes_a_tenant_whose_move_waits_for_a_stopped_target(region):
    await stop_server(region, 2)
    move_id = await region.submit_operation(admin.MoveSpec(tenant="t0-0", target="db-2"))
    await asyncio.sleep(2)
    await region.run_operation(admin.DrainSpec(servers=["db-0"]))
    region.members[2].start()
    await region.wait_for_state(move_id, "succeeded")
    assert await region.get_server_fields("tenant_count") == [0, 2, 1]


@simulate_region([12, 0, 0], file_count=10)
async def test_rebuild_does_not_wait_for_a_rebalance_outside_its_window(region):
    minute = int(region.orchestrators[0].environment.get_wall_time() / 60) + 720
    start, end = (f"{m // 60 % 24:02}:{m % 60:02}" for m in (minute, minute + 1))
    update = admin.WindowsUpdate(windows=(f"{start}-{end}",))
    await region.call_admin(lambda api: api.region_admin.set_windows(update))
    await region.submit_operation(admin.RebalanceSpec())
    await asyncio.sleep(2)
    await region.submit_operation(admin.RebuildSpec(servers=["db-0"], windows=("00:00-24:00",)))
    await asyncio.sleep(30)
    assert (await region.get_server_fields("incarnation"))[0] == 2


@simulate_region([3, 0])
async def test_blocked_reason_names_the_unavailable_target(region):
    await stop_server(region, 1)
    for spec in (admin.RebuildSpec(servers=["db-0"]), admin.DrainSpec(servers=["db-0"])):
        view = await region.run_operation(spec, "blocked")
        assert view.blocked_reason.startswith("server db-1 is unavailable")
        await region.control_operation(view.id, "cancel")
    region.members[1].start()
    await region.wait_until_passing(region.check_servers_ready)


@simulate_region([1, 0])
async def test_pin_rolls_back_an_open_move(region):
    drain = admin.DrainSpec(servers=["db-0"])
    operation_id, _ = await pause_first_move(region, lambda: region.submit_operation(drain))
    await pin_tenant(region, "t0-0", selector={"platform": "old"})
    assert [move.phase for move in await region.list_moves()] == ["copying"]
    assert (await pin_tenant(region, "t0-0", pinned=True)).move_id is None
    assert "pinned" in (await region.wait_for_state(operation_id, "blocked")).blocked_reason
    assert await region.get_server_fields("tenant_count") == [1, 0]


@simulate_region([1, 0])
async def test_pin_is_refused_after_the_handoff(region):
    reached = asyncio.Event()

    def pause_target(node, name):
        if name == "server.after_handoff_committed" and not reached.is_set():
            region.members[1].process.pause()
            reached.set()

    region.handle_failpoint = pause_target
    operation_id = await region.submit_operation(admin.MoveSpec(tenant="t0-0", target="db-1"))
    await asyncio.wait_for(reached.wait(), 60)
    await ignore_product_errors(pin_tenant(region, "t0-0", selector={"disk": "encrypted"}))
    await asyncio.sleep(12)  # That attempt times out, and must leave nothing for its repetition.
    asyncio.get_running_loop().call_later(1, region.members[1].process.resume)
    with pytest.raises(RefusedError, match="already cut over"):
        await pin_tenant(region, "t0-0", selector={"disk": "encrypted"})
    await region.wait_for_state(operation_id, "succeeded")
    assert not (await region.call_admin(lambda api: api.tenants.get_tenant("t0-0"))).selector


@simulate_region([0, 1, 0])
async def test_drain_names_a_drained_server_that_has_not_confirmed_the_catalog(region):
    await pause_moves(region, True)
    operation_id = await region.submit_operation(admin.DrainSpec(servers=["db-0", "db-1"]))
    await asyncio.sleep(5)
    for node in (region.members[0], region.catalog):
        node.kill()
    region.catalog.start()
    await asyncio.sleep(10)
    await pause_moves(region, False)
    await asyncio.sleep(30)
    view = await region.wait_for_state(operation_id, "blocked")
    assert "db-0 has not confirmed" in view.blocked_reason
    region.members[0].start()
    await region.wait_for_state(operation_id, "succeeded")


@simulate_region([2, 2, 2])
async def test_cordon_outlasts_a_cancelled_rebuild(region):
    await pause_moves(region, True)
    operation_id = await region.submit_operation(admin.RebuildSpec(servers=["db-0"]))
    await asyncio.sleep(5)
    assert (await region.get_server_fields("state"))[0] == "draining"
    await cordon_server(region, "db-0")
    await region.control_operation(operation_id, "cancel")
    await asyncio.sleep(5)
    assert (await region.get_server_fields("state"))[0] == "cordoned"


@simulate_region([2, 2, 2, 2])
async def test_cordon_outlasts_the_conversion(region):
    await pause_moves(region, True)
    spec = admin.RebuildSpec(servers=["db-0", "db-1"], max_draining=1)
    operation_id = await region.submit_operation(spec)
    await asyncio.sleep(5)
    for name in spec.servers:  # One is draining, and the other is pending.
        await cordon_server(region, name)
    await pause_moves(region, False)
    await region.wait_for_state(operation_id, "succeeded")
    assert await region.get_server_fields("state") == ["cordoned"] * 2 + ["active"] * 2
    assert await region.get_server_fields("incarnation") == [2, 2, 1, 1]
    assert await region.get_server_fields("tenant_count") == [0, 0, 4, 4]


@simulate_region([4, 0, 0], file_budget=200, orchestrator_settings={"rebalancer_enabled": True})
async def test_file_pressure_is_relieved_beside_an_open_rebalance(region):
    await pause_moves(region, True)
    await region.control_operation(await region.submit_operation(admin.RebalanceSpec()), "pause")
    await pause_moves(region, False)
    for index in range(260):
        await region.write_row((f"t0-{index % 4}", f"table-{index}", b"key"))
        await asyncio.sleep(0.3)


def test_lasting_failures_are_problems_on_every_orchestrator(monkeypatch):
    call = ServerClient.call

    async def fail_creation(client, endpoint, request, *arguments):
        if isinstance(request, CreateTenants):
            raise UnavailableError("injected refusal")
        return await call(client, endpoint, request, *arguments)

    async def fail_detection(rebalancer, driver):
        raise RefusedError("injected bug")

    @simulate_region([1, 1], orchestrator_settings={"rebalancer_enabled": True})
    async def run_scenario(region):
        with monkeypatch.context() as patch:
            patch.setattr(ServerClient, "call", fail_creation)
            patch.setattr(Rebalancer, "_needs_moves", fail_detection)
            specs = [admin.TenantSpec(name="new")]
            await ignore_product_errors(
                region.call_admin(lambda api: api.tenants.create_tenants(specs))
            )
            await asyncio.sleep(15)
            messages = await list_problem_messages(region, "workflow_failing")
            for cause in ("injected refusal", "injected bug"):
                assert sum(cause in message for message in messages) == len(region.orchestrators)
        await asyncio.sleep(5)
        assert await list_problem_messages(region, "workflow_failing") == []

    run_scenario(monkeypatch)


async def rebuild_with_old_catalog(region, has_failed):
    """Restore the catalog of a rebuild's conversion after that rebuild has succeeded."""
    region.hook_durations = [10]
    region.failing_hooks = {"convert"} if has_failed else set()
    operation_id = await region.submit_operation(
        admin.RebuildSpec(servers=["db-0"], hook="convert")
    )
    await asyncio.sleep(15 if has_failed else 5)
    assert region.hook_calls
    snapshot, region.failing_hooks = region.catalog.snapshot_disk(), set()
    await region.control_operation(operation_id, "resume")
    await region.wait_for_state(operation_id, "succeeded")
    region.catalog.kill()
    region.catalog.replace_disk(snapshot)
    region.catalog.start()
    region.hook_calls.clear()
    await asyncio.sleep(20)
    await pause_moves(region, False)
    await region.control_operation(operation_id, "resume")
    return operation_id


@simulate_region([2, 2])
async def test_catalog_from_during_a_hook_finishes_the_rebuild(region):
    await region.wait_for_state(await rebuild_with_old_catalog(region, False), "succeeded")
    assert await region.get_server_fields("state") == ["active"] * 2
    assert not region.hook_calls


@simulate_region([2, 2])
async def test_catalog_from_after_a_failed_hook_ends_the_rebuild(region):
    await region.wait_for_state(await rebuild_with_old_catalog(region, True), "cancelled")
    assert await region.get_server_fields("state") == ["active"] * 2
    assert not region.hook_calls


@simulate_region([1])
async def test_webhook_delivers_more_than_a_page_of_operations_after_an_outage(region):
    delivered, response = set(), mock.Mock(method="POST", status=503, history=())

    @contextlib.asynccontextmanager
    async def post_notification(url, json, timeout):
        if response.status == 200:
            delivered.add(json["operation"]["id"])
        yield response

    def deliver_changes(api):
        store = RemoteStore(region.network, "catalog")
        context = mock.Mock(store=store, get_services=lambda: api)
        return WebhookNotifier(context, mock.Mock(post=post_notification)).deliver_changes("url")

    await region.call_admin(deliver_changes)
    spec = admin.MoveSpec(tenant="t0-0", target="db-0")
    operation_ids = {await region.submit_operation(spec) for _ in range(MAX_READ_KEYS + 20)}
    await asyncio.sleep(5)
    response.status = 200
    await region.wait_until_passing(lambda: region.call_admin(deliver_changes))
    assert delivered == operation_ids
    delivered.clear()
    await region.submit_operation(spec)
    await asyncio.sleep(5)
    for _ in range(2):
        await region.call_admin(deliver_changes)
    assert len(delivered) == 1


def test_webhook_delivers_operations_that_exceed_the_history(monkeypatch):
    monkeypatch.setattr(archive, "MAX_FINISHED_OPERATIONS", MAX_READ_KEYS)
    monkeypatch.setattr(archive, "_ARCHIVE_COUNT_PER_TRIM", MAX_READ_KEYS + 15)
    test_webhook_delivers_more_than_a_page_of_operations_after_an_outage(monkeypatch)


@simulate_region([1])
async def test_history_exceeds_its_limit_only_for_the_webhook(region):
    async def is_operation_kept(cursor, max_age_seconds=600):
        async def trim_history(api):
            catalog = api.core.catalog
            if cursor:
                await catalog.transact([], lambda writer: writer.put(DELIVERY_CURSOR, cursor))
            settings = replace(api.core.settings, history_max_age_seconds=max_age_seconds)
            with (
                mock.patch.object(archive, "MAX_FINISHED_OPERATIONS", 0),
                mock.patch.object(api.core, "settings", settings),
            ):
                await archive.ArchiveWorkflow(api.operations._context)._delete_oldest_records()
            return await archive.read_finished_operation(catalog, operation_id)

        operation_id = await region.submit_operation(admin.MoveSpec(tenant="t0-0", target="db-0"))
        await asyncio.sleep(10)
        return await region.call_admin(trim_history) is not None

    assert not await is_operation_kept(cursor=None)
    assert not await is_operation_kept(cursor="a")
    assert await is_operation_kept(cursor="z")
    assert not await is_operation_kept(cursor="z", max_age_seconds=1)


@pytest.mark.xfail(reason="journal 38", strict=True)
@simulate_region([4, 4], file_count=10)
async def test_rebalance_after_a_burst_keeps_the_lasting_load_balanced(region):
    steady = asyncio.create_task(send_requests(region, [t.name for t in region.tenants], 40))
    await asyncio.sleep(60)
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(send_requests(region, ["t0-0"], 100), 25)
    await region.run_operation(admin.RebalanceSpec())
    steady.cancel()
    assert await region.get_server_fields("tenant_count") == [4, 4]
