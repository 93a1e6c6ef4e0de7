"""Lost servers and old catalogs neither destroy nor deny a tenant's last copy."""

import asyncio

import pytest

from tenantshift.orchestrator.consistency.live_copy import fetch_copy_status
from tenantshift.orchestrator.recovery.lost_server import declare_server_lost
from tenantshift.orchestrator.workflows import retired_copy
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.recovery import LossDeclaration
from tests.unit.orchestrator.region import simulate


@simulate
async def test_last_copy_survives_declared_loss_and_server_removal(region, monkeypatch):
    drop_copy = retired_copy._drop_retired_copy

    async def drop_unless_first_source(core, move):
        if move.source == "db-0":
            raise UnavailableError("injected failure")
        return await drop_copy(core, move)

    monkeypatch.setattr(retired_copy, "_drop_retired_copy", drop_unless_first_source)
    await region.call("tenants.delete_tenant", "t3")
    move = await region.start_move()
    await region.wait_for_tenant("t0", server="db-1")
    await region.move_tenant("t0", "db-1", "db-2")
    region.kill("db-2")
    declaration = LossDeclaration(incarnation=1, tenants=["t0", "t2"])
    await region.call_with_core(declare_server_lost, "db-2", declaration)
    monkeypatch.undo()
    await region.wait_for_move(move, "succeeded")
    assert (await region.call_with_core(fetch_copy_status, "db-0", move.source_copy)).role
    with pytest.raises(RefusedError, match="last copy"):
        await region.call("servers.remove_server", "db-0")


@simulate
async def test_catalog_from_before_server_addition_denies_no_tenant(region):
    await region.call("tenants.delete_tenant", "t2")
    await region.wait_for("servers.remove_server", "db-2")
    snapshot = region.fleet.catalog.snapshot_disk()
    await region.call("servers.add_server", region.fleet.servers[2])
    await region.wait_for_server("db-2", healthy=True, incarnation=2)
    await region.create_tenant("later", server="db-2")
    region.kill("db-2")
    region.restart_catalog(snapshot)
    await asyncio.sleep(60)
    with pytest.raises(UnavailableError, match="2 of 3 servers; start db-2"):
        await region.call("tenants.get_tenant", "later")
