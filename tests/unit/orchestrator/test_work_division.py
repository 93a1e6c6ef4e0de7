"""Which orchestrator does what, and the requests that this saves."""

import asyncio

from tenantshift.orchestrator.operations import snapshot
from tenantshift.orchestrator.routing import service as routing
from tenantshift.protocol import admin
from tenantshift.protocol.commands import ActivateImport, CreateTenants, RunExport
from tenantshift.protocol.routing import PollRoutes
from tests.simulation.loop import current_process
from tests.unit.orchestrator.region import simulate


def record_calls(region, monkeypatch, request_type):
    """Return a list that receives the sender and the address of each such request."""
    calls, send_request = [], region.fleet.network.call

    def record_call(address, request, timeout_seconds):
        if isinstance(request, request_type):
            calls.append((current_process.get().name, address))
        return send_request(address, request, timeout_seconds)

    monkeypatch.setattr(region.fleet.network, "call", record_call)
    return calls


@simulate
async def test_creation_runs_on_the_orchestrator_that_admitted_it(region, monkeypatch):
    await asyncio.sleep(5)
    calls = record_calls(region, monkeypatch, CreateTenants)
    for node in region.fleet.orchestrators:
        specs = [admin.TenantSpec(name=f"tenant-of-{node.name}", server="db-1")]
        tenants = node.orchestrator.get_services().tenants
        await node.process.create_task(tenants.create_tenants(specs))
    assert [sender for sender, _ in calls] == [node.name for node in region.fleet.orchestrators]


@simulate
async def test_only_the_source_activates_a_reachable_target(region, monkeypatch):
    calls = record_calls(region, monkeypatch, ActivateImport)
    await region.move_tenant()
    assert [sender for sender, _ in calls] == [node.name for node in region.get_nodes("db-0")]


@simulate
async def test_router_leaves_the_busy_scheduler_unless_it_reaches_no_other(region, monkeypatch):
    await asyncio.sleep(5)
    exports = record_calls(region, monkeypatch, RunExport)
    await region.move_tenant()
    scheduler, _ = exports[0]
    (other,) = {node.name for node in region.fleet.orchestrators} - {scheduler}
    network, answering = region.fleet.network, []

    def record_reply(process, request, outcome):
        if isinstance(request, PollRoutes) and not isinstance(outcome, Exception):
            answering.append(process.name)

    network.observe_reply = record_reply
    network.blocked_links.add(("app-0", other))
    monkeypatch.setattr(routing, "BUSY_OPEN_MOVE_COUNT", 0)
    monkeypatch.setattr(routing, "BUSY_SUBSCRIBER_COUNT", 0)
    await asyncio.sleep(30)
    assert answering[-1] == scheduler
    network.blocked_links.clear()
    await asyncio.sleep(routing.MIN_REFUSAL_INTERVAL_SECONDS)
    assert answering[-1] == other


@simulate
async def test_drain_of_a_large_source_moves_each_tenant_once(region, monkeypatch):
    monkeypatch.setattr(snapshot, "LARGE_SOURCE_TENANT_COUNT", 1)
    await region.start_move()
    await region.call("operations.submit_operation", "drain-1", admin.DrainSpec(servers=["db-0"]))
    await region.wait_for_server("db-0", state="drained")
    routes = await region.list_routes()
    assert [routes[tenant][1] for tenant in ("t0", "t3")] == [2, 2]
