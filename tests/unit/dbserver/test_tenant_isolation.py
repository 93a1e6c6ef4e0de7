"""One copy's slow job, damage or deletion affects no other tenant, and exceeds no bound."""

import asyncio
import errno
import os

import pytest

from tenantshift.dbserver.jobs import runner
from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.dbserver.jobs.pull import MIN_RESUMED_BYTES
from tenantshift.dbserver.os_disk import OsDisk
from tenantshift.dbserver.serving.imports import ImportFiles, ImportProgress
from tenantshift.protocol import commands
from tenantshift.protocol.data import RowOperation, RowRequest
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import CopyId, Footprint, InitialCopySpec
from tenantshift.replication.interfaces import Peer
from tests.support.mounts import limit_free_space, mount_file_system
from tests.unit.dbserver.storage_harness import (
    CORRUPTIONS,
    FIRST_COPY,
    TIMEOUT_SECONDS,
    Member,
    build_move,
    move_tenant,
    wait_until,
)

THRESHOLD_BYTES = 100_000
VALUE = bytes(10_000)


async def create_other_tenant(server):
    spec = InitialCopySpec(copy=CopyId("other", 1), footprint=Footprint(3))
    await server.send(commands.CreateTenants, (spec,), TIMEOUT_SECONDS)


async def put_other_row(server, table="a"):
    request = RowRequest(RowOperation.PUT, "other", table, b"key", VALUE, epoch=1)
    for _ in range(5):  # A slow test machine can delay a flush beyond one request's wait.
        try:
            return await server.network.call(server.primary.peer.name, request, TIMEOUT_SECONDS)
        except UnavailableError as error:
            refusal = error
    raise refusal


@pytest.mark.parametrize("cause", ["slow", "failing", "damaged"])
async def test_copy_that_is_not_flushed_holds_only_its_own_writes(
    create_server, monkeypatch, cause
):
    """core-4 and core-6."""
    server = await create_server(flush_threshold_bytes=THRESHOLD_BYTES)
    await server.create_tenant(table_count=1, size_bytes=100)
    await create_other_tenant(server)
    await server.put_row("a", b"key", VALUE)
    flush_changes = runner.flush_changes

    async def disturb_flush(context, job):
        if job.copy == FIRST_COPY:
            if cause == "failing":
                raise OSError(errno.EROFS, os.strerror(errno.EROFS))
            await asyncio.Event().wait()
        return await flush_changes(context, job)

    if cause == "damaged":
        CORRUPTIONS["flipped"](server.primary.get_path(FIRST_COPY, "MANIFEST"))
    else:
        monkeypatch.setattr(runner, "flush_changes", disturb_flush)
    with pytest.raises(UnavailableError, match="waited for a flush"):
        for _ in range(100):
            await server.put_row("a", b"key", VALUE)
    for _ in range(100):
        await put_other_row(server)
        assert server.primary.engine.store.change_bytes < 4 * THRESHOLD_BYTES + 2 * len(VALUE)


async def test_deposed_primary_finishes_its_deletion_before_it_creates_files(
    create_server, monkeypatch
):
    """core-5."""
    server = await create_server(member_count=2)
    await server.create_tenant(table_count=5, size_bytes=500)
    await create_other_tenant(server)
    deposed, successor = server.members
    may_delete, delete_directory = asyncio.Event(), runner.delete_directory

    async def delay_deletion(disk, *arguments):
        if disk is deposed.engine._disk:
            await may_delete.wait()
        await delete_directory(disk, *arguments)

    monkeypatch.setattr(runner, "delete_directory", delay_deletion)
    await server.send(commands.DeleteTenant, FIRST_COPY, wait_seconds=0)
    await wait_until(lambda: not successor.get_path(FIRST_COPY).exists())
    server.promote(successor)
    await put_other_row(server, table="new")
    path = deposed.get_path(CopyId("other", 1), "new")
    assert not path.exists()
    may_delete.set()
    await wait_until(path.exists)


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_interrupted_table_is_resumed_and_verified(create_server, network, is_damaged):
    """core-7 and core-12."""
    source, target = await create_server(), await create_server()
    size_bytes = 6 * MIN_RESUMED_BYTES
    await source.create_tenant(table_count=1, size_bytes=size_bytes)
    path, offsets = target.primary.get_path(CopyId("acme", 2), "seed-0"), []

    async def interrupt_once(request):
        if isinstance(request, ReadTables):
            offsets.append(request.ranges[0].offset)
            if offsets[-1] >= size_bytes - (2 << 20) and offsets.count(offsets[-1]) == 1:
                if is_damaged:
                    with path.open("r+b") as file:
                        file.write(b"damage")
                raise UnavailableError("interrupted")

    network.intercept = interrupt_once
    await move_tenant(source, target)
    assert (offsets.count(0) > 1) == is_damaged
    assert path.read_bytes() == source.primary.get_path(FIRST_COPY, "seed-0").read_bytes()


@pytest.mark.parametrize("has_new_member", [True, False])
async def test_repeated_bytes_are_progress_only_for_a_new_member(
    create_server, network, has_new_member
):
    """core-7: the slowest member falls back to 0, and does not regain its maximum for 3 s."""
    source, target = await create_server(), await create_server()
    await source.create_tenant(table_count=1, size_bytes=1000)
    byte_counts = iter([1_000_000, *range(30)])
    importer = target.primary.engine._parts.importer

    async def import_files(request):
        if (byte_count := next(byte_counts, None)) is None:
            return await importer.import_files(request)
        await asyncio.sleep(0.1)
        boot_id = int(has_new_member and byte_count < 1000)
        return ImportProgress(0, byte_count, (Peer("standby", "", boot_id),))

    network.dispatchers[target.primary.peer.name].register(ImportFiles, import_files)
    move = build_move(source, target)
    await target.send(commands.StartImport, move)
    reports = []
    await source.primary.engine._driver.copy_until_caught_up(move, reports.append)
    assert len(reports) == (31 if has_new_member else 2)


@pytest.fixture
def small_disk(tmp_path):
    with mount_file_system(tmp_path, "--types=tmpfs", "--options=size=200m", "tmpfs"):
        yield tmp_path


@pytest.mark.parametrize("sees_free_space", [True, False])
async def test_compaction_that_does_not_fit_leaves_no_partial_copy(
    small_disk, create_server, monkeypatch, sees_free_space
):
    """core-9. Another writer can take the space after the check."""
    server = await create_server(flush_threshold_bytes=0)
    await server.create_tenant()
    for index in range(20):
        await server.put_row("a", b"%d" % index, bytes(1 << 20))
    await server.wait_until_flushed()
    limit_free_space(small_disk, 4 << 20)
    if not sees_free_space:
        monkeypatch.setattr(OsDisk, "get_free_bytes", lambda _: 1 << 40, raising=False)
    for index in range(12):
        await server.execute(RowOperation.DELETE, "a", b"%d" % index)
        await server.wait_until_flushed()
    assert server.primary.get_path(FIRST_COPY, "a").stat().st_size < 21 << 20
    assert await server.get_value("a", b"19") == bytes(1 << 20)


@pytest.mark.parametrize("reader", ["client", "move"])
async def test_unreadable_sector_is_repaired(create_server, monkeypatch, reader):
    """core-11."""
    server = await create_server(member_count=2)
    await server.create_tenant(table_count=1, size_bytes=100)
    disk = server.primary.engine._disk
    read_range = disk._read_range

    def fail_first_sector(path, offset, size, **options):
        if path.endswith("seed-0") and offset == 0:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_range(path, offset, size, **options)

    monkeypatch.setattr(disk, "_read_range", fail_first_sector)
    if reader == "move":
        target = await create_server()
        await move_tenant(server, target)
        assert len(await target.get_value("seed-0", b"0", epoch=2)) == 100
        return
    with pytest.raises(UnavailableError):
        await server.get_value("seed-0", b"0")
    await server.wait_until_complete()
    assert len(await server.get_value("seed-0", b"0")) == 100


async def test_audit_names_an_unreadable_table_of_a_single_member(create_server, monkeypatch):
    server = await create_server()
    await server.create_tenant(table_count=1, size_bytes=100)

    def fail_read(*arguments, **options):
        raise OSError(errno.EIO, "unreadable sector")

    monkeypatch.setattr(server.primary.engine._disk, "_read_range", fail_read)
    with pytest.raises(UnavailableError):
        await server.get_value("seed-0", b"0")
    (scan,) = (await server.send(commands.GetInventory, scan_disks=True)).disks
    assert scan.problems
    assert "seed-0" in scan.problems[0]

    monkeypatch.undo()
    (scan,) = (await server.send(commands.GetInventory, scan_disks=True)).disks
    assert not scan.problems


@pytest.mark.parametrize("is_out_of_sync", [True, False])
async def test_only_a_member_outside_in_sync_discards_changes(
    create_server, network, tmp_path, is_out_of_sync
):
    """core-12."""
    server = await create_server(flush_threshold_bytes=THRESHOLD_BYTES)
    await server.create_tenant(table_count=1, size_bytes=100)
    may_read = asyncio.Event()

    async def delay_reads(request):
        if isinstance(request, ReadTables):
            await may_read.wait()

    network.intercept = delay_reads
    member = Member(server, "db0-1", tmp_path / "db0-1")
    server.members.append(member)
    server.out_of_sync_members = [member] * is_out_of_sync
    for index in range(100):
        await server.put_row("a", b"%d" % index, VALUE)
    if is_out_of_sync:
        await wait_until(lambda: member.engine.store.change_bytes <= 4 * THRESHOLD_BYTES)
    else:
        await asyncio.sleep(1)
        assert member.engine.store.change_bytes > 100 * len(VALUE)
    may_read.set()
    await server.wait_until_complete()
    server.promote(member)
    assert [await server.get_value("a", b"%d" % index) for index in range(100)] == [VALUE] * 100
