"""An operation succeeds only if its goal holds, and a pin or cordon that succeeded holds."""

import asyncio

import pytest

from tenantshift.orchestrator.operations.rebalancer import Rebalancer
from tenantshift.protocol import admin
from tenantshift.protocol.commands import CreateTenants
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.server_client import ServerClient
from tests.simulation.operations.region import simulate_region
from tests.simulation.scenario import ignore_product_errors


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
    asyncio.get_running_loop().call_later(1, region.members[1].process.resume)
    with pytest.raises(RefusedError, match="already cut over"):
        await pin_tenant(region, "t0-0", selector={"disk": "encrypted"})
    await region.wait_for_state(operation_id, "succeeded")
    assert not (await region.call_admin(lambda api: api.tenants.get_tenant("t0-0"))).selector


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
