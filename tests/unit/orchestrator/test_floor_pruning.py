import asyncio

import pytest

from tenantshift.orchestrator.workflows import floor_pruning
from tenantshift.protocol.commands import CreateTenants, RunExport, StartImport
from tenantshift.protocol.errors import CatalogMismatchError
from tests.unit.orchestrator.region import simulate


@pytest.fixture(autouse=True)
def retain_one_floor(monkeypatch):
    monkeypatch.setattr(floor_pruning, "RETAINED_FLOOR_COUNT", 1)


def get_state(region, server):
    return region.get_nodes(server)[0].member.incarnation.engine.store.ledger.state


async def depart_and_prune(region, server, *tenants):
    """Move new `tenants` off `server`, so that its earlier floors are pruned."""
    for tenant in tenants:
        await region.create_tenant(tenant, server=server)
        await region.move_tenant(tenant, server, "db-2")
    await asyncio.sleep(floor_pruning.PRUNING_INTERVAL_SECONDS + 5)
    state = get_state(region, server)
    assert list(state.epoch_floors) == list(state.handoffs) == [tenants[-1]]


@pytest.mark.parametrize(
    ("request_type", "server"),
    [(CreateTenants, "db-0"), (RunExport, "db-0"), (StartImport, "db-1")],
)
@simulate
async def test_delayed_command_starts_nothing_after_its_floor_is_pruned(
    region, request_type, server
):
    network, send_request, calls = region.fleet.network, region.fleet.network.call, []

    def record_request(address, request, timeout_seconds):
        if isinstance(request, request_type):
            calls.append((address, request, timeout_seconds))
        return send_request(address, request, timeout_seconds)

    network.call = record_request
    await region.create_tenant("deleted", server="db-0")
    await region.call("tenants.delete_tenant", "deleted")
    move = await region.kill_during_move("server.after_export_started", "db-1")
    await region.call("moves.control_move", move.id, "cancel")
    await region.wait_for_move(move, "aborted")
    region.start("db-1")
    await region.wait_for_move(move, "rolled_back")
    await depart_and_prune(region, server, "a", "b")

    async def repeat_first_request(_):
        return await send_request(*calls[0])

    with pytest.raises(CatalogMismatchError, match="pruned_revision"):
        await region.call_with_core(repeat_first_request)
    await region.move_tenant()
    await region.check_value()
    await region.wait_until_consistent()


@simulate
async def test_rebuilt_catalog_reuses_no_pruned_epoch(region):
    await region.move_tenant("t1", "db-1", "db-0")
    await region.call("tenants.delete_tenant", "t1")
    await depart_and_prune(region, "db-0", "a", "b")
    await depart_and_prune(region, "db-1", "c", "d")
    region.restart_catalog(None)
    await region.wait_for_recovery()
    assert (await region.create_tenant("t1")).tenants[0].epoch > 2
