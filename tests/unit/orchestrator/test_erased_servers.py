"""The disks of db-1, which has no tenants, are erased while the catalog is being rebuilt."""

import asyncio

import pytest

from tenantshift.protocol import admin
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_disks import accept_rollback, replace_disk


async def erase_server_during_recovery(region, catalog_snapshot):
    async def check_recovery():
        assert (await region.call("region_admin.get_region")).recovery_reason

    await asyncio.sleep(3)
    region.kill("db-1")
    region.restart_catalog(catalog_snapshot)
    await region.fleet.wait_until_passing(check_recovery)
    for node in region.get_nodes("db-1"):
        node.replace_disk(None)
    region.start("db-1")


@pytest.mark.parametrize("replica_count", [1, 3])
@simulate
async def test_drained_server_does_not_block_the_recovery(region, replica_count):
    await region.call("operations.submit_operation", "drain", admin.DrainSpec(servers=["db-1"]))
    await region.wait_for("operations.get_operation", "drain", state="succeeded")
    await asyncio.sleep(3)
    catalog_snapshot = region.fleet.catalog.snapshot_disk()
    await region.create_tenant("later")

    await erase_server_during_recovery(region, catalog_snapshot)

    await accept_rollback(region, "db-1")
    await region.wait_for_recovery()
    await region.call("operations.submit_operation", "fill", admin.FillSpec(servers=["db-1"]))
    await region.wait_for("operations.get_operation", "fill", state="succeeded")
    await region.wait_until_consistent()


@pytest.mark.parametrize("replica_count", [1, 3])
@simulate
async def test_rebuild_continues_after_the_recovery(region, replica_count):
    reached = region.arm_failpoint(
        "orchestrator.before_next_incarnation", lambda _: region.kill("db-1", "orchestrator")
    )
    await region.call("operations.submit_operation", "rebuild", admin.RebuildSpec(servers=["db-1"]))
    await reached
    region.start("orchestrator")
    await asyncio.sleep(3)
    catalog_snapshot = region.fleet.catalog.snapshot_disk()
    await region.create_tenant("later")

    await erase_server_during_recovery(region, catalog_snapshot)

    await accept_rollback(region, "db-1")
    await region.wait_for_recovery()
    await region.wait_for("operations.get_operation", "rebuild", state="succeeded")
    await region.wait_until_consistent()


@pytest.mark.parametrize("does_disk_return", [False, True])
@simulate
async def test_server_that_may_have_later_tenants_is_quarantined(region, does_disk_return):
    await region.move_tenant("t1", "db-1", "db-0")
    await asyncio.sleep(3)
    catalog_snapshot = region.fleet.catalog.snapshot_disk()
    await region.move_tenant()
    await region.write_value()
    await asyncio.sleep(3)
    snapshot = region.get_nodes("db-1")[0].snapshot_disk()

    await erase_server_during_recovery(region, catalog_snapshot)

    await region.wait_for_server("db-1", state="quarantined")
    if does_disk_return:
        replace_disk(region, "db-1", snapshot)
    else:
        await accept_rollback(region, "db-1")
    await region.wait_for_recovery()
    if does_disk_return:
        await region.check_value()
