import asyncio
import contextlib

from tenantshift.protocol.admin import MoveSpec, TenantQuery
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
