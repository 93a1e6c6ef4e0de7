"""After a catalog loss, a lost or removed server counts only if the others remember it."""

import asyncio

import pytest
from msgspec.structs import replace

from tenantshift.orchestrator.recovery import backup
from tenantshift.orchestrator.recovery.reconstruction import Reconstruction
from tenantshift.protocol import admin
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.recovery import ServerBackup
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_old_disks import replace_disk
from tests.unit.orchestrator.test_recovery import declare_lost


async def restore_backup(region, page):
    await region.fleet.retry_admin_call(lambda api: backup.restore_backup_page(api.core, page))
    await asyncio.sleep(10)


async def lose_catalog(region, *absent_servers, page=None):
    """Restart every other server with an empty catalog, and restore the backup `page`."""
    await asyncio.sleep(5)
    region.kill("db", "orchestrator")
    region.restart_catalog(None)
    region.start("orchestrator", *{"db-0", "db-1", "db-2"}.difference(absent_servers))
    await asyncio.sleep(10)
    if page:
        await restore_backup(region, page)


async def check_catalog_incomplete(region):
    for _ in range(300):
        with pytest.raises(UnavailableError):
            await region.fleet.read_row(("t0", "table", b"key"))
        await asyncio.sleep(0.1)
    with pytest.raises(RefusedError, match="forget-absent-servers"):
        await region.call("region_admin.update_region", admin.RegionUpdate(moves_paused=False))


def add_removed_server(page):
    """Make `page` a backup from before the removal of db-old."""
    spec = admin.ServerSpec(name="db-old", replica_count=1)
    page.servers.append(ServerBackup(spec=spec, incarnation=1, version=1, cordoned=False))


@pytest.mark.parametrize("lost_servers", [["db-2"], ["db-1", "db-2"], ["db-old", "db-2"]])
@simulate
async def test_declaring_the_absent_servers_lost_completes_the_catalog(region, lost_servers):
    page = await region.call_with_core(backup.read_backup_page, None)
    if "db-old" in lost_servers:
        add_removed_server(page)
    await lose_catalog(region, *lost_servers, page=page)

    for server in lost_servers:
        await declare_lost(region, server)

    await asyncio.sleep(20)
    region.kill("db-0")
    region.start("db-0")
    await region.write_value()
    await region.wait_for_recovery()


@simulate
async def test_lost_server_is_not_counted_for_an_unknown_server(region):
    page = await region.call_with_core(backup.read_backup_page, None)
    page.servers[:] = [server for server in page.servers if server.spec.name != "db-2"]
    page.tenants[:] = [tenant for tenant in page.tenants if tenant.server != "db-2"]
    add_removed_server(page)
    await lose_catalog(region, "db-2", page=page)

    await declare_lost(region, "db-old")

    await check_catalog_incomplete(region)
    region.start("db-2")
    await region.write_value()


@pytest.mark.parametrize("is_added_first", [False, True])
@simulate
async def test_added_server_is_not_counted_for_an_unknown_server(region, is_added_first):
    await region.call("tenants.delete_tenant", "t1")
    await region.wait_for("servers.remove_server", "db-1")
    region.kill("db-1")
    region.get_nodes("db-1")[0].replace_disk(None)
    await lose_catalog(region, "db-1", "db-2", *["db-0"] * is_added_first)

    await region.call("servers.add_server", region.fleet.servers[1])
    region.start("db-1")
    await region.wait_for_server("db-1", healthy=True)
    if is_added_first:
        region.start("db-0")

    await check_catalog_incomplete(region)
    region.start("db-2")
    await region.write_value()
    await region.wait_for_recovery()


@simulate
async def test_removal_before_the_resume_keeps_the_catalog_complete(region):
    await region.call("tenants.delete_tenant", "t2")
    await lose_catalog(region)

    await region.wait_for("servers.remove_server", "db-2")

    await region.wait_for_recovery()


@pytest.mark.parametrize("down_servers", [[], ["db-0"], ["db-0", "db-1"]])
@simulate
async def test_server_that_was_removed_before_the_catalog_loss(region, down_servers):
    """The roster of a server that is down during the removal still has the removed one."""
    await region.move_tenant("t2", "db-2", "db-1")
    page = await region.call_with_core(backup.read_backup_page, None)
    await asyncio.sleep(5)
    for name in down_servers:
        region.kill(name)
    await region.wait_for("servers.remove_server", "db-2")
    await lose_catalog(region, "db-2")
    if len(down_servers) == 2:
        await check_catalog_incomplete(region)
        await restore_backup(region, page)
        await declare_lost(region, "db-2")
    await asyncio.sleep(20)
    await region.write_value()
    await region.wait_for_recovery()


@pytest.mark.parametrize("is_restored", [False, True])
@simulate
async def test_empty_namesake_is_not_counted_for_an_absent_server(region, is_restored):
    await region.move_tenant("t2", "db-2", "db-1")
    page = await region.call_with_core(backup.read_backup_page, None)
    await region.move_tenant("t2", "db-1", "db-2")
    await region.write_value("t2")
    await lose_catalog(region, "db-2")
    (node,) = region.get_nodes("db-2")
    snapshot = node.snapshot_disk()
    node.replace_disk(None)
    if is_restored:
        await restore_backup(region, page)
    else:
        await region.call("servers.add_server", region.fleet.servers[2])
    region.start("db-2")
    await region.wait_for_server("db-2", healthy=True)
    await check_catalog_incomplete(region)

    replace_disk(region, "db-2", snapshot)
    await region.check_value("t2")
    await region.wait_for_recovery()


@simulate
async def test_servers_of_an_earlier_release_are_counted(region, monkeypatch):
    """Their ledgers have no roster, and their assignments only the number of servers."""
    add_inventory = Reconstruction.add_inventory
    monkeypatch.setattr(
        Reconstruction,
        "add_inventory",
        lambda rebuilt, name, found: add_inventory(rebuilt, name, replace(found, roster={})),
    )
    await lose_catalog(region, "db-2")
    await check_catalog_incomplete(region)
    region.start("db-2")
    await region.write_value()


@simulate
async def test_declared_loss_completes_a_catalog_that_was_lost_twice(region):
    page = await region.call_with_core(backup.read_backup_page, None)
    for _ in range(2):
        await lose_catalog(region, "db-2", page=page)

    await declare_lost(region, "db-2")

    await region.write_value()


@pytest.mark.xfail(reason="O36", raises=AssertionError, strict=True)
@simulate
async def test_status_names_a_server_that_the_rebuilt_catalog_lacks(region):
    await lose_catalog(region, "db-2")

    view = await region.wait_for("region_admin.get_region", recovery_reason=None)

    assert "db-2" in "\n".join(f"{item.message}: {item.next_step}" for item in view.problems)
