import asyncio
import contextlib
from random import Random
from unittest.mock import Mock

import psutil
import pytest

from tenantshift.dbserver.disk import read_file
from tenantshift.dbserver.jobs.context import JobContext
from tenantshift.dbserver.jobs.pacer import Pace, Pacer
from tenantshift.dbserver.jobs.writer import TableWriter
from tenantshift.dbserver.os_disk import BlockingDisk
from tenantshift.dbserver.tables.manifest import MANIFEST_NAME, TENANTS_DIRECTORY, Manifest
from tenantshift.protocol.types import CopyId
from tests.simulation.disk import VirtualDisk, Volume

TABLE_SIZES = [0, *[100] * 900, 20_000_000, *[100] * 70]
TABLES = {f"table-{index}": Random(index).randbytes(size) for index, size in enumerate(TABLE_SIZES)}

with_each_pace = pytest.mark.parametrize(
    ("share", "uses_large_batches"), [(0.9, False), (0.9, True), (4, False), (4, True)]
)


async def create_writer(disk, pacer):
    disk.create_directory(TENANTS_DIRECTORY)
    await disk.sync_paths(["."])
    context = JobContext(disk, Mock(), pacer)
    return TableWriter(context, CopyId("acme", 1))


@with_each_pace
@pytest.mark.parametrize("switch_indexes", [(), (100, 500, 503, 902)])
async def test_committed_tables_survive_a_power_loss(share, uses_large_batches, switch_indexes):
    volume, pacer = Volume(), Pacer(Pace(share, uses_large_batches))
    disk = VirtualDisk(volume, Mock(), lambda: 0, lambda: None)
    with await create_writer(disk, pacer) as writer:
        for index, (table, data) in enumerate(TABLES.items()):
            pacer.set_pace(Pace(share, pacer.pace.uses_large_batches ^ (index in switch_indexes)))
            await writer.write_table(table, 0, data)
        await writer.commit_manifest(Manifest())
    volume.lose_power(Mock(choice=min, random=lambda: 1))  # drops every unsynced change
    assert {table: read_file(disk, writer.get_path(table)) for table in TABLES} == TABLES


@with_each_pace
async def test_cancelled_job_leaves_no_open_file(tmp_path, share, uses_large_batches):
    writer = await create_writer(BlockingDisk(tmp_path), Pacer(Pace(share, uses_large_batches)))
    with pytest.raises(asyncio.CancelledError), writer:
        for table, data in TABLES.items():
            await writer.write_table(table, 0, data)
        raise asyncio.CancelledError
    assert [item for item in psutil.Process().open_files() if str(tmp_path) in item.path] == []


@pytest.mark.parametrize("error", [None, OSError("injected failure")])
async def test_manifest_waits_for_the_background_sync(tmp_path, error):
    disk = BlockingDisk(tmp_path)
    writer = await create_writer(disk, Pacer(Pace(1, uses_large_batches=True)))
    manifest_path, events = tmp_path / writer.get_path(MANIFEST_NAME), []

    async def sync_paths(paths):
        if writer.get_path("first") in paths:
            await asyncio.sleep(0.05)
            events.append(("synced", manifest_path.exists()))
            if error:
                raise error

    disk.sync_paths = sync_paths
    with writer, pytest.raises(OSError) if error else contextlib.nullcontext():
        await writer.write_table("first", 0, bytes(100))
        await writer.write_table("second", 0, bytes(3_000_000))
        events.append("written")
        await writer.commit_manifest(Manifest())
    assert events == ["written", ("synced", False)]
    assert manifest_path.exists() == (error is None)
