import asyncio
import contextlib
from unittest import mock

from tenantshift.orchestrator.operations import rebalancer
from tenantshift.orchestrator.operations.snapshot import SnapshotReader
from tenantshift.protocol.admin import DrainSpec, MoveSpec, RebalanceSpec, RegionUpdate, TenantQuery
from tests.simulation.operations.region import simulate_region
from tests.simulation.scenario import send_requests

ENABLED = {"rebalancer_enabled": True}


async def send_traffic(region, tenants, duration_seconds):
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(send_requests(region, tenants, 60), duration_seconds)


@simulate_region([6, 6, 6], orchestrator_settings=ENABLED)
async def test_rebalancer_follows_the_hot_tenants_and_then_stays_still(region):
    for server in ("db-0", "db-1"):
        query = TenantQuery(server=server)
        page = await region.call_admin(lambda api, query=query: api.tenants.list_tenants(query))
        hot_tenants = [tenant.name for tenant in page.items if tenant.epoch == 1][:3]
        await send_traffic(region, hot_tenants, 180)
        moves = await region.list_moves()
        assert max(await region.get_server_fields("load")) < 25
        await send_traffic(region, hot_tenants, 120)
        assert len(await region.list_moves()) == len(moves)


@simulate_region([4, 0], file_budget=200, orchestrator_settings=ENABLED)
async def test_tenants_leave_a_filling_server_before_writes_are_refused(region):
    for index in range(260):
        await region.write_row((f"t0-{index % 4}", f"table-{index}", b"key"))
        await asyncio.sleep(0.3)
    assert 0 not in await region.get_server_fields("tenant_count")


@simulate_region(
    [40, 0], file_count=50, orchestrator_settings=ENABLED | {"daily_move_allowance": 5}
)
async def test_allowance_survives_a_restart(region):
    await asyncio.sleep(100)
    for node in region.orchestrators:
        node.kill()
        node.start()
    await asyncio.sleep(100)
    assert len(await region.list_moves()) == 5


@simulate_region([1, 1], file_count=500, orchestrator_settings=ENABLED)
async def test_moved_tenants_stay_for_the_cooldown(region):
    for tenant, target in (("t0-0", "db-1"), ("t0-0", "db-0"), ("t1-0", "db-0")):
        await region.run_operation(MoveSpec(tenant=tenant, target=target))
    await asyncio.sleep(550)
    assert await region.get_server_fields("tenant_count") == [2, 0]
    await asyncio.sleep(150)
    assert await region.get_server_fields("tenant_count") == [1, 1]


@simulate_region([30, 0, 0], file_count=50, max_inbound_moves=1, orchestrator_settings=ENABLED)
async def test_dead_target_does_not_stop_rebalancing(region):
    await region.call_admin(lambda api: api.servers.cordon_servers(["db-2"]))

    def kill_target(node, failpoint_name):
        if (node.name, failpoint_name) == ("db-1-0", "server.after_import_started"):
            node.kill()

    region.handle_failpoint = kill_target
    await asyncio.sleep(60)
    await region.call_admin(lambda api: api.servers.uncordon_servers(["db-2"]))
    await asyncio.sleep(200)
    assert not region.members[1].is_running()
    assert (await region.get_server_fields("tenant_count"))[2] >= 13
    region.handle_failpoint = lambda *_: None
    region.members[1].start()
    await asyncio.sleep(10)


@simulate_region([0, 4], file_budget=200, orchestrator_settings=ENABLED)
async def test_cooldown_does_not_keep_tenants_on_a_server_that_is_about_to_fill(region):
    for index in range(4):
        await region.run_operation(MoveSpec(tenant=f"t1-{index}", target="db-0"))
    for index in range(260):
        await region.write_row((f"t1-{index % 4}", f"table-{index}", b"key"))
        await asyncio.sleep(0.5)
    assert 0 not in await region.get_server_fields("tenant_count")


@simulate_region([30, 0, 4], file_count=50)
async def test_drain_does_not_wait_for_the_slow_plan_of_a_rebalance(region):
    read_inventory = SnapshotReader._read_inventory
    delays = [100]

    async def read_first_inventory_slowly(*arguments):
        await asyncio.sleep(delays.pop() if delays else 0)
        return await read_inventory(*arguments)

    with mock.patch.object(SnapshotReader, "_read_inventory", read_first_inventory_slowly):
        rebalance_id = await region.submit_operation(RebalanceSpec())
        await asyncio.sleep(2)
        drain = await region.run_operation(DrainSpec(servers=["db-2"]))
        assert (drain.finished_at - drain.created_at).total_seconds() < 10
        await asyncio.sleep(100)
        await region.wait_for_state(rebalance_id, "succeeded")
    assert await region.get_server_fields("tenant_count") in ([17, 17, 0], [18, 16, 0], [16, 18, 0])


@simulate_region([20, 0], file_count=50, file_budget=1200, orchestrator_settings=ENABLED)
async def test_rebalancer_bounds_its_reads_while_no_plan_helps(region):
    region_update = RegionUpdate(moves_paused=True)
    await region.call_admin(lambda api: api.region_admin.update_region(region_update))
    await region.update_server("db-1", max_tenants=0)
    with (
        mock.patch.object(rebalancer, "_FRUITLESS_READ_RATE", 0.5),
        mock.patch.object(
            SnapshotReader, "run_planning", autospec=True, side_effect=SnapshotReader.run_planning
        ) as run_planning,
    ):
        region_update = RegionUpdate(moves_paused=False)
        await region.call_admin(lambda api: api.region_admin.update_region(region_update))
        await asyncio.sleep(200)
    assert 2 <= run_planning.call_count <= 200 * 0.5 / 20 + 1
