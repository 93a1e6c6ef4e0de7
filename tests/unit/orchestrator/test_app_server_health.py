"""The health of app-1, which refreshes its routes every 300 s instead of using the feed."""

import asyncio

from tests.unit.orchestrator.region import simulate


async def list_unhealthy_names(region):
    view = await region.wait_for("region_admin.get_region")
    return [app_server.name for app_server in view.app_servers if not app_server.healthy]


@simulate
async def test_app_server_stays_healthy_after_its_new_orchestrator_restarts(region):
    """partition-5"""
    names = [node.name for node in region.fleet.orchestrators]
    await asyncio.sleep(5)
    for unreachable, restarted in (names, names[::-1]):
        region.fleet.network.blocked_links.add(("app-1", unreachable))
        await asyncio.sleep(320)
        region.fleet.network.blocked_links.clear()
        await asyncio.sleep(10)
        region.kill(restarted)
        region.start(restarted)
        await asyncio.sleep(20)
        assert await list_unhealthy_names(region) == []
    region.kill("app-1")
    await asyncio.sleep(320)
    assert await list_unhealthy_names(region) == ["app-1"]


@simulate
async def test_health_is_unknown_after_the_only_reachable_orchestrator_restarts(region):
    async def get_health():
        view = await region.wait_for("region_admin.get_region")
        (app_server,) = (item for item in view.app_servers if item.name == "app-1")
        return app_server.healthy, [item.kind for item in view.problems if item.subject == "app-1"]

    unreachable, restarted = (node.name for node in region.fleet.orchestrators)
    await asyncio.sleep(5)
    region.fleet.network.blocked_links.add(("app-1", unreachable))
    await asyncio.sleep(330)
    region.kill(restarted)
    region.start(restarted)
    await asyncio.sleep(20)
    assert await get_health() == (None, ["app_server_unknown"])
    region.kill("app-1")
    await asyncio.sleep(300)
    assert await get_health() == (False, ["app_server_lagging"])
