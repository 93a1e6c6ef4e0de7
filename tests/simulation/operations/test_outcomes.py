"""What a failed, cancelled or concurrent operation leaves behind."""

import asyncio

import pytest

from tenantshift.protocol import admin
from tenantshift.protocol.errors import InvalidRequestError
from tests.simulation.operations.region import simulate_region

REBUILD = admin.RebuildSpec(servers=["db-0"])


async def check_loss_fails_operation(region, spec):
    region.members[0].kill()
    await asyncio.sleep(10)
    operation_id = (await region.run_operation(spec, "blocked")).id
    await region.declare_lost("db-0", ["t0-0", "t0-1", "t0-2"])
    view = await region.wait_for_state(operation_id, "failed")
    assert view.blocked_reason == "server db-0 was declared lost with 3 tenant(s)"


@simulate_region([3, 0])
async def test_drain_fails_if_its_tenants_are_declared_lost(region):
    await check_loss_fails_operation(region, admin.DrainSpec(servers=["db-0"]))


@simulate_region([3, 0])
async def test_rebuild_fails_if_its_tenants_are_declared_lost(region):
    await check_loss_fails_operation(region, REBUILD)


@simulate_region([3, 0], max_outbound_moves=0)
async def test_cancelled_rebuild_keeps_an_earlier_cordon(region):
    await region.call_admin(lambda api: api.servers.cordon_servers(["db-0"]))
    view = await region.run_operation(REBUILD, "blocked")
    await region.control_operation(view.id, "cancel")
    await asyncio.sleep(2)
    assert await region.get_server_fields("state") == ["cordoned", "active"]


@simulate_region([5, 3], max_tenants=5)
async def test_cancelled_operation_keeps_its_total(region):
    view = await region.run_operation(admin.DrainSpec(servers=["db-0"]), "blocked")
    cancelled = await region.control_operation(view.id, "cancel")
    await asyncio.sleep(5)
    for result in (cancelled, await region.get_operation(view.id)):
        assert (result.succeeded_move_count, result.total_move_count) == (2, 5)


@simulate_region([0, 0, 0])
async def test_tenant_creation_chooses_again_when_a_drain_starts(region):
    specs = [admin.TenantSpec(name=f"new-{index}") for index in range(1500)]
    creation = asyncio.ensure_future(
        region.call_admin(lambda api: api.tenants.create_tenants(specs))
    )
    while not any(await region.get_server_fields("reserved_file_count")):
        await asyncio.sleep(0.001)
    await region.run_operation(admin.DrainSpec(servers=["db-0"]))
    assert (await creation).errors == {}


@simulate_region([0, 0])
async def test_server_cannot_get_more_labels_than_a_backup_holds(region):
    def set_labels(count):
        update = admin.ServerUpdate(set_labels={f"key-{index}": "x" for index in range(count)})
        return region.call_admin(lambda api: api.servers.update_server("db-0", update))

    assert len((await set_labels(63)).labels) == 64
    with pytest.raises(InvalidRequestError, match="65 labels"):
        await set_labels(64)
    with pytest.raises(InvalidRequestError, match="65 labels"):
        await region.submit_operation(admin.RebuildSpec(servers=["db-0"], set_labels={"a": "b"}))
