"""Known bugs of the recovery. See docs/known-issues.md."""

import asyncio

import pytest

from tenantshift.orchestrator.recovery import backup
from tenantshift.protocol import admin
from tenantshift.protocol.errors import TenantshiftError
from tests.simulation.disk import VirtualDisk
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_absent_servers import restore_backup
from tests.unit.orchestrator.test_old_disks import replace_disk
from tests.unit.orchestrator.test_recovery import declare_lost


async def count_acknowledged_writes(region, attempt_count=30):
    write_count = 0
    for _ in range(attempt_count):
        try:
            await region.fleet.call_rows(lambda rows: rows.put_row("t0", "other", b"key", b""))
        except TenantshiftError:
            continue
        write_count += 1
    return write_count


@pytest.mark.xfail(reason="history-16", strict=True, raises=AssertionError)
@simulate
async def test_server_that_is_declared_lost_while_it_runs_acknowledges_no_write(region):
    await count_acknowledged_writes(region)  # Each router caches the route.
    names = [node.name for node in region.fleet.orchestrators]
    region.fleet.network.blocked_links = {
        link for name in names for link in (("db-0-0", name), (name, "db-0-0"))
    }
    await declare_lost(region, "db-0")
    await asyncio.sleep(10)
    assert await count_acknowledged_writes(region) == 0


@pytest.mark.xfail(reason="journal 21", strict=True, raises=AssertionError)
@pytest.mark.parametrize("replica_count", [3])
@simulate
async def test_server_serves_if_a_standby_fails_with_the_catalog(region, replica_count):
    await count_acknowledged_writes(region)  # Each router caches the route.
    standby = next(n for n in region.get_nodes("db-0") if not n.member.build_report().is_serving)
    region.kill("catalog", standby.name)
    await asyncio.sleep(60)
    assert await count_acknowledged_writes(region) > 0


@pytest.mark.xfail(reason="journal 28")
@simulate
async def test_tenant_can_leave_a_full_copy_on_write_file_system(region, monkeypatch):
    write_durably = VirtualDisk.write_durably

    async def write_to_new_blocks(disk, *arguments):
        disk._check_space()
        await write_durably(disk, *arguments)

    monkeypatch.setattr(VirtualDisk, "write_durably", write_to_new_blocks)
    region.kill("db-0")  # Its WAL holds the original method.
    region.start("db-0")
    await region.write_value()
    region.get_nodes("db-0")[0].volume.is_full = True
    await region.move_tenant()
    await region.check_value()


@pytest.mark.parametrize(
    "is_recovered_first",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(reason="tools-6", strict=True, raises=AssertionError)
        ),
    ],
)
@simulate
async def test_removed_tenant_does_not_return_with_a_disk_from_before_its_move(
    region, is_recovered_first
):
    """A stand-in server cannot release a tenant. A deletion leaves the same tombstone."""
    await asyncio.sleep(3)
    snapshot = region.get_nodes("db-0")[0].snapshot_disk()
    await region.move_tenant()
    await region.call("tenants.delete_tenant", "t0")
    page = await region.call_with_core(backup.read_backup_page, None)
    if not is_recovered_first:
        region.kill("db-0")
    region.restart_catalog(None)
    await asyncio.sleep(30)
    await restore_backup(region, page)
    await asyncio.sleep(30)

    replace_disk(region, "db-0", snapshot)

    await asyncio.sleep(30)
    assert (await region.list_routes()).keys() == {"t1", "t2", "t3"}


@pytest.mark.parametrize("replica_count", [3])
@pytest.mark.parametrize(
    "is_started_first",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(reason="tools-3", strict=True, raises=AssertionError)
        ),
    ],
)
@simulate
async def test_member_from_before_a_rebuild_rejoins_after_a_catalog_restore(
    region, replica_count, is_started_first
):
    await asyncio.sleep(3)
    member = region.get_nodes("db-0")[-1]
    snapshot = member.snapshot_disk()
    await region.call("operations.submit_operation", "rebuild", admin.RebuildSpec(servers=["db-0"]))
    await region.wait_for("operations.get_operation", "rebuild", state="succeeded")
    await asyncio.sleep(3)
    page = await region.call_with_core(backup.read_backup_page, None)
    region.kill("db-0")
    member.replace_disk(snapshot)
    region.restart_catalog(None)
    if is_started_first:
        region.start("db-0")
    await asyncio.sleep(30)

    await restore_backup(region, page)
    region.start("db-0")

    await asyncio.sleep(60)
    assert (await region.call("servers.get_server", "db-0")).healthy
