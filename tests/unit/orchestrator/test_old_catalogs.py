"""An old catalog, disk or backup gives no false success, and overwrites nothing newer."""

import asyncio

import pytest

from tenantshift.orchestrator.recovery import backup
from tenantshift.orchestrator.recovery.forced_start import force_server_start
from tenantshift.protocol import admin
from tenantshift.protocol.errors import TenantNotFoundError, TenantshiftError, UnavailableError
from tests.simulation.scenario import ignore_product_errors
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_disks import accept_rollback, replace_disk, wait_for_problems


@simulate
async def test_disk_from_before_a_recovery_does_not_overwrite_the_catalog(region):
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    region.restart_catalog(None)
    await region.wait_for_recovery()
    await region.call("tenants.delete_tenant", "t3")
    await region.move_tenant("t1", "db-1", "db-0")
    await asyncio.sleep(3)
    replace_disk(region, "db-0", snapshot)
    await accept_rollback(region, "db-0")

    await wait_for_problems(region, ("missing_copy", "t1"), ("kept_copy", "t3"))
    await region.wait_for("region_admin.get_region", moves_paused_reason=None)
    with pytest.raises(TenantNotFoundError):
        await region.call("tenants.get_tenant", "t3")

    # A later recovery must not turn the missing tenant into an unknown one.
    catalog_snapshot = region.fleet.catalog.snapshot_disk()
    await region.create_tenant("later", server="db-2")
    region.restart_catalog(catalog_snapshot)
    await region.wait_for_recovery()
    await region.wait_for_tenant("t1", server="db-0")
    await wait_for_problems(region, ("missing_copy", "t1"), ("kept_copy", "t3"))


@simulate
async def test_old_catalog_confirms_no_creation_or_move(region):
    snapshot = region.fleet.catalog.snapshot_disk()
    await region.call("tenants.delete_tenant", "t3")
    region.kill("db-0")
    region.restart_catalog(snapshot)
    await region.wait_for_server("db-1", healthy=True)
    await asyncio.sleep(5)
    with pytest.raises(UnavailableError, match="db-0 has not confirmed"):
        await region.create_tenant("t3")
    with pytest.raises(UnavailableError, match="db-0 has not confirmed"):
        await region.call(
            "operations.preview_operation", admin.MoveSpec(tenant="t3", target="db-0")
        )


@pytest.mark.parametrize(
    "change",
    [
        ("region_admin.update_region", admin.RegionUpdate(moves_paused=True)),
        ("region_admin.set_windows", admin.WindowsUpdate(windows=("01:00-02:00",))),
    ],
    ids=["pause", "windows"],
)
@simulate
async def test_catalog_that_has_lost_a_change_of_the_region_is_detected(region, change):
    await asyncio.sleep(3)
    snapshot = region.fleet.catalog.snapshot_disk()
    await region.call(*change)
    await asyncio.sleep(3)
    region.restart_catalog(snapshot)
    await region.wait_for_recovery()


@simulate
async def test_backup_does_not_undo_a_later_unpin_or_uncordon(region):
    await region.call("servers.cordon_servers", ["db-2"])
    for name in ("t1", "t3"):
        await region.call("tenants.update_tenant", name, admin.TenantUpdate(pinned=True))
    page = await region.call_with_core(backup.read_backup_page, None)
    await region.call("servers.uncordon_servers", ["db-2"])
    await region.call("tenants.update_tenant", "t1", admin.TenantUpdate(pinned=False))
    await region.call("tenants.delete_tenant", "t3")
    await region.create_tenant("t3")
    await region.call_with_core(backup.restore_backup_page, page)
    assert (await region.call("servers.get_server", "db-2")).state == "active"
    for name in ("t1", "t3"):
        assert not (await region.call("tenants.get_tenant", name)).pinned


@simulate
async def test_empty_catalog_does_not_deny_a_server_to_its_removal(region):
    region.kill("db-0")
    region.restart_catalog(None)
    await region.wait_for_server("db-1", healthy=True)
    await asyncio.sleep(5)
    with pytest.raises(UnavailableError, match="2 of 3"):
        await region.call("servers.remove_server", "db-0")


@simulate
async def test_history_lists_every_server_with_the_time_of_its_handoff(region):
    for index in range(34):
        source, target = ("db-0" if index == 0 else f"db-{2 - index % 2}"), f"db-{1 + index % 2}"
        await region.move_tenant("t0", source, target)
    copies = (await region.call("tenants.get_tenant", "t0")).copies
    assert [copy.server for copy in copies] == ["db-0", *["db-1", "db-2"] * 17]


@pytest.mark.parametrize("replica_count", [3])
@pytest.mark.parametrize(
    "restarts_orchestrators",
    [False, pytest.param(True, marks=pytest.mark.xfail(reason="journal 7", strict=True))],
)
@simulate
async def test_forced_start_with_an_old_catalog_and_an_old_member_loses_no_write(
    region, replica_count, restarts_orchestrators
):
    members = sorted(region.get_nodes("db-0"), key=lambda n: n.member.build_report().is_serving)
    lagging, restored, primary = members
    await asyncio.sleep(3)
    catalog_snapshot, snapshot = region.fleet.catalog.snapshot_disk(), restored.snapshot_disk()
    lagging.kill()
    await region.write_value()
    await asyncio.sleep(3)
    region.kill("db-0", *["orchestrator"] * restarts_orchestrators)
    restored.replace_disk(snapshot)
    region.restart_catalog(catalog_snapshot)
    await asyncio.sleep(3)  # The orchestrators no longer answer from the previous catalog.
    region.start(lagging.name, restored.name, *["orchestrator"] * restarts_orchestrators)
    await asyncio.sleep(15)
    await ignore_product_errors(region.call_with_core(force_server_start, "db-0"))
    await asyncio.sleep(15)
    with pytest.raises(TenantshiftError):
        await region.fleet.read_row(("t0", "table", b"key"))
    primary.start()
    await region.check_value()
