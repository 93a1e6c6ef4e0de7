"""A member keeps a directory from before its server's rebuild in an archive, and rejoins."""

import asyncio

import pytest

from tenantshift.orchestrator.recovery import backup
from tenantshift.protocol import admin
from tests.unit.orchestrator.region import simulate
from tests.unit.orchestrator.test_absent_servers import restore_backup
from tests.unit.orchestrator.test_old_disks import replace_disk


async def rebuild_server(region):
    await region.call("operations.submit_operation", "rebuild", admin.RebuildSpec(servers=["db-0"]))
    await region.wait_for("operations.get_operation", "rebuild", state="succeeded")


async def list_archive_owners(region):
    problems = (await region.call("region_admin.get_region")).problems
    return sorted(problem.subject for problem in problems if problem.kind == "data_set_aside")


@pytest.mark.parametrize("replica_count", [1, 2, 3])
@simulate
async def test_rebuild_without_faults_sets_nothing_aside(region, replica_count):
    await rebuild_server(region)
    await asyncio.sleep(3)
    assert await list_archive_owners(region) == []


@pytest.mark.parametrize("replica_count", [3])
@pytest.mark.parametrize("failpoint", [None, "before_rename_archive", "before_initialize"])
@simulate
async def test_member_with_a_disk_from_before_a_rebuild_rejoins(region, replica_count, failpoint):
    await asyncio.sleep(3)
    node = region.get_nodes("db-0")[-1]
    snapshot, copies = node.snapshot_disk(), node.list_copy_directories()
    await rebuild_server(region)
    await asyncio.sleep(3)

    replace_disk(region, node.name, snapshot)
    if failpoint:
        await region.arm_failpoint(f"member.{failpoint}", lambda node: node.cut_power())
        node.start()

    await region.fleet.wait_until_passing(region.fleet.check_servers_ready)
    await region.wait_until_consistent()
    assert set(await list_archive_owners(region)) == {node.name}
    assert node.list_archived_copies() == copies != []


@pytest.mark.parametrize("replica_count", [3])
@simulate
async def test_member_without_space_for_the_archive_keeps_its_directory(region, replica_count):
    await asyncio.sleep(3)
    node = region.get_nodes("db-0")[-1]
    snapshot, copies = node.snapshot_disk(), node.list_copy_directories()
    await rebuild_server(region)

    snapshot.is_full = True
    replace_disk(region, node.name, snapshot)
    await asyncio.sleep(10)
    view = await region.call("servers.get_server", "db-0")
    assert "cannot be set aside" in view.state_reason
    assert node.list_copy_directories() == copies

    snapshot.is_full = False
    await region.fleet.wait_until_passing(region.fleet.check_servers_ready)


@pytest.mark.parametrize("replica_count", [3])
@pytest.mark.parametrize("is_started_first", [True, False])
@simulate
async def test_member_from_before_a_rebuild_rejoins_after_a_catalog_restore(
    region, replica_count, is_started_first
):
    """tools-3."""
    await asyncio.sleep(3)
    member = region.get_nodes("db-0")[-1]
    snapshot = member.snapshot_disk()
    await rebuild_server(region)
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
