"""extended-1: requests that reach an orchestrator before the servers' first heartbeats."""

import asyncio

import pytest

from tenantshift.protocol import admin
from tenantshift.protocol.errors import UnavailableError
from tests.unit.orchestrator.region import simulate

HEARTBEAT_DELAY_SECONDS = 1.5


async def restart_before_heartbeats(region):
    """Return once an orchestrator serves requests. The servers report a little later."""
    loop = asyncio.get_running_loop()
    for node in region.get_nodes("db-"):
        node.process.pause()
        loop.call_later(HEARTBEAT_DELAY_SECONDS, node.process.resume)
    region.kill("orchestrator")
    region.get_nodes("orchestrator")[0].start()
    servers = await region.wait_for("servers.list_servers")
    assert not any(server.healthy for server in servers)


@pytest.mark.parametrize("server", [None, "db-1"])
@simulate
async def test_creation_waits_for_the_first_heartbeats(region, server):
    await restart_before_heartbeats(region)
    result = await region.create_tenant("new", server=server)
    assert (result.errors, [tenant.name for tenant in result.tenants]) == ({}, ["new"])


@simulate
async def test_creation_is_retryable_while_only_an_unavailable_server_fits(region):
    await region.call("servers.cordon_servers", ["db-0", "db-1"])
    region.kill("db-2")
    await asyncio.sleep(10)
    with pytest.raises(UnavailableError, match="except db-2"):
        await region.create_tenant("new")
    specs = [admin.TenantSpec(name="new"), admin.TenantSpec(name="large", file_count=2000)]
    errors = (await region.call("tenants.create_tenants", specs)).errors
    assert (errors["new"].retryable, errors["large"].retryable) == (True, False)


@simulate
async def test_dry_run_waits_for_the_first_heartbeats(region):
    await restart_before_heartbeats(region)
    plan = await region.call("operations.preview_operation", admin.DrainSpec(servers=["db-0"]))
    assert (plan.blocked_reason, {move.tenant for move in plan.moves}) == (None, {"t0", "t3"})


@simulate
async def test_submission_of_a_rebuild_waits_for_the_first_heartbeats(region):
    await restart_before_heartbeats(region)
    await region.call("operations.submit_operation", "rebuild", admin.RebuildSpec(servers=["db-0"]))
    assert all(server.healthy for server in await region.call("servers.list_servers"))


@simulate
async def test_change_of_limits_waits_for_the_first_heartbeats(region):
    await restart_before_heartbeats(region)
    await region.call("servers.update_server", "db-0", admin.ServerUpdate(file_budget=900))
    assert (await region.call("servers.get_server", "db-0")).file_budget == 900
