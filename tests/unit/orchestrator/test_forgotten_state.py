"""Nothing acts on a catalog that may have lost pins, cordons or operations."""

import asyncio

import pytest

from tenantshift.protocol import admin
from tenantshift.protocol.errors import UnavailableError
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_disks import replace_disk
from tests.unit.orchestrator.test_open_bugs import count_acknowledged_writes
from tests.unit.orchestrator.test_witnesses import send_request

WAIVER = admin.RegionUpdate(moves_paused=False, forget_absent_servers=True)


@simulate
async def test_rebuilt_catalog_chooses_no_server_until_the_resume(region):
    await region.call("servers.cordon_servers", ["db-1", "db-2"])
    region.restart_catalog(None)
    await asyncio.sleep(20)

    with pytest.raises(UnavailableError, match="may lack cordons"):
        await region.create_tenant("unplaced")
    assert not (await region.create_tenant("placed", server="db-0")).errors

    await region.wait_for_recovery()
    assert not (await region.create_tenant("unplaced")).errors


@simulate
async def test_no_move_starts_while_the_only_witness_of_a_pin_is_down(region):
    await asyncio.sleep(3)
    snapshot = region.fleet.catalog.snapshot_disk()
    region.kill("db-0", "db-1")
    await send_request(region, "tenants.update_tenant", "t0", admin.TenantUpdate(pinned=True))
    region.kill("db-2", "orchestrator")
    region.restart_catalog(snapshot)
    region.start("db-0", "db-1", "orchestrator")
    await region.wait_for_server("db-0", healthy=True)
    await region.wait_for_server("db-1", healthy=True)

    await region.call("operations.submit_operation", "drain", admin.DrainSpec(servers=["db-0"]))
    await asyncio.sleep(60)

    await region.wait_for_tenant("t0", server="db-0")
    view = await region.call("operations.get_operation", "drain")
    assert "db-2 has not confirmed" in view.blocked_reason
    region.start("db-2")
    await region.wait_for_recovery()


@simulate
async def test_rebuild_that_the_catalog_has_revived_converts_no_server(region):
    reached = region.arm_failpoint("server.after_seal_set", lambda _: region.kill("orchestrator"))
    await region.call("operations.submit_operation", "rebuild", admin.RebuildSpec(servers=["db-1"]))
    await reached
    snapshot = region.fleet.catalog.snapshot_disk()
    region.kill("db-1")
    region.start("orchestrator")
    await region.wait_for_server("db-0", healthy=True)
    await send_request(region, "operations.control_operation", "rebuild", "pause")
    region.kill("orchestrator")
    region.restart_catalog(snapshot)
    region.start("orchestrator", "db-1")

    await asyncio.sleep(60)

    assert (await region.call("servers.get_server", "db-1")).incarnation == 1
    await region.wait_for_recovery()
    await region.wait_for_server("db-1", incarnation=2)


@simulate
async def test_operator_can_waive_the_confirmation_of_a_server_that_is_down(region):
    """After a power loss, the state equals that of an old catalog with an old source disk."""
    await region.write_value()
    region.kill("db-", "catalog")
    region.start("db-0", "db-1", "catalog")
    await asyncio.sleep(20)
    with pytest.raises(UnavailableError, match="holds 2 tenant"):
        await region.fleet.read_row(("t0", "table", b"key"))

    await region.call("region_admin.update_region", WAIVER)

    await region.check_value()
    await region.wait_for_tenant("t2", server="db-2")
    spec = admin.MoveSpec(tenant="t0", target="db-1")
    await region.call("operations.submit_operation", "move", spec)
    await region.wait_for_tenant("t0", server="db-1")


@pytest.mark.xfail(
    reason="assumption in docs/guarantees.md: no disk knows the target",
    strict=True,
    raises=AssertionError,
)
@simulate
async def test_source_holds_its_copy_although_no_disk_knows_the_target(region):
    for index in (1, 2):
        await region.call("tenants.delete_tenant", f"t{index}")
        await region.wait_for("servers.remove_server", f"db-{index}")
    await asyncio.sleep(3)
    catalog_snapshot = region.fleet.catalog.snapshot_disk()
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    await region.call("servers.add_server", region.fleet.servers[1])
    await region.wait_for_server("db-1", healthy=True)
    await region.move_tenant()

    region.kill("db-", "orchestrator", "app")
    region.restart_catalog(catalog_snapshot)
    replace_disk(region, "db-0", snapshot)
    region.start("orchestrator", "app")

    assert await count_acknowledged_writes(region, attempt_count=5) == 0
