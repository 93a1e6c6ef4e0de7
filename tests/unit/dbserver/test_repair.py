import asyncio
import shutil

import pytest
from msgspec.structs import replace

from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.messages import GetManifest, PullJob
from tenantshift.dbserver.store.log_records import decode_log_record, encode_log_record
from tenantshift.dbserver.store.peer_service import StoreFiles
from tenantshift.protocol import commands
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import CopyId, Footprint
from tenantshift.replication.wal_format import LogEntry
from tests.unit.dbserver.storage_harness import (
    CORRUPTIONS,
    FIRST_COPY,
    Member,
    build_move,
    wait_until,
)


@pytest.mark.parametrize("file_name", ["a", "MANIFEST"])
@pytest.mark.parametrize("corruption", CORRUPTIONS)
async def test_corrupt_file_is_never_served_and_is_repaired(create_server, file_name, corruption):
    server = await create_server(member_count=2, flush_threshold_bytes=0)
    await server.create_tenant()
    await server.put_row("a", b"1", b"value")
    await server.wait_until_flushed()
    CORRUPTIONS[corruption](server.primary.get_path(FIRST_COPY, file_name))
    with pytest.raises(UnavailableError):
        await server.get_value("a", b"1")
    await server.wait_until_complete()
    assert await server.get_value("a", b"1") == b"value"


async def test_missing_directory_is_repaired_at_start(create_server):
    server = await create_server(member_count=2)
    await server.create_tenant(table_count=2, size_bytes=200)
    standby = server.members[1]
    await standby.engine.write_checkpoint()
    shutil.rmtree(standby.get_path(FIRST_COPY))
    await server.restart()
    assert standby.get_path(FIRST_COPY, "seed-1").stat().st_size > 100


async def test_corrupt_table_without_a_standby_leaves_other_tables_readable(create_server):
    server = await create_server()
    await server.create_tenant(table_count=2, size_bytes=200)
    await server.get_value("seed-0", b"0")  # The cached index must not hide the damage.
    CORRUPTIONS["flipped"](server.primary.get_path(FIRST_COPY, "seed-0"))
    with pytest.raises(UnavailableError, match="seed-0"):
        await server.get_value("seed-0", b"0")
    assert len(await server.get_value("seed-1", b"0")) == 100
    (scan,) = (await server.send(commands.GetInventory, scan_disks=True)).disks
    assert scan.problems == ["copy acme.1 lacks seed-0"]


async def test_member_catches_up_from_a_snapshot_and_deletes_obsolete_copies(
    create_server, tmp_path
):
    server = await create_server()
    await server.create_tenant(table_count=50, size_bytes=5000)
    await server.put_row("a", b"1", b"in the snapshot")
    member = Member(server, "db0-1", tmp_path / "db0-1")
    obsolete_path = member.get_path(CopyId("obsolete", 1))
    obsolete_path.mkdir()
    position = server.entries[-1][0]
    await member.engine.install_snapshot(position, server.primary.engine.encode_snapshot(), [])
    server.members.append(member)
    await server.put_row("a", b"2", b"after the snapshot")
    assert not member.engine.is_complete()
    await server.restart()
    server.promote(member)
    assert not obsolete_path.exists()
    assert await server.get_value("a", b"1") == b"in the snapshot"
    assert await server.get_value("a", b"2") == b"after the snapshot"
    assert len(await server.get_value("seed-49", b"0")) == 100


async def create_server_with_absent_standby(create_server):
    """The standby holds the row `b"applied"` only in memory, and receives no further records."""
    server = await create_server(member_count=2)
    await server.create_tenant()
    await server.put_row("a", b"applied", b"value")
    return server, server.members.pop()


async def install_flushed_snapshot(server, standby, unapplied):
    lsn = server.primary.engine.store.get_copy(FIRST_COPY).summary.lsn
    await server.network.call(server.primary.peer.name, GetManifest(FIRST_COPY, lsn, ()), 10)
    snapshot = server.primary.engine.encode_snapshot()
    await standby.engine.install_snapshot(server.entries[-1][0], snapshot, unapplied)


async def test_snapshot_keeps_the_only_intact_copy_of_flushed_changes(create_server):
    server, standby = await create_server_with_absent_standby(create_server)
    await server.put_row("a", b"unapplied", b"value")
    position, record = server.entries[-1]
    await install_flushed_snapshot(server, standby, [LogEntry(position, [record])])
    assert standby.engine.is_complete()
    CORRUPTIONS["missing"](server.primary.get_path(FIRST_COPY, "a"))
    server.members.append(standby)
    await server.restart()
    server.promote(standby)
    assert [await server.get_value("a", key) for key in (b"applied", b"unapplied")] == [
        b"value"
    ] * 2


async def test_snapshot_after_a_gap_flushes_the_changes_before_the_gap(create_server):
    server, standby = await create_server_with_absent_standby(create_server)
    await server.put_row("a", b"missed", b"value")
    await install_flushed_snapshot(server, standby, [])
    path = server.primary.get_path(FIRST_COPY, "a")
    path.write_bytes(path.read_bytes().replace(b"applied", b"corrupt"))
    server.members.append(standby)
    await server.restart()
    server.promote(standby)
    for key in (b"applied", b"missed"):
        assert await server.get_value("a", key) == b"value"


async def test_snapshot_discards_an_uncommitted_change_with_the_same_lsn(create_server):
    server, standby = await create_server_with_absent_standby(create_server)
    await server.put_row("a", b"key", b"committed")
    position, encoded = server.entries[-1]
    record = decode_log_record(encoded)
    uncommitted = replace(record, change=replace(record.change, value=b"discarded"))
    entry = LogEntry(replace(position, generation=0), [encode_log_record(uncommitted)])
    await install_flushed_snapshot(server, standby, [entry])
    server.members.append(standby)
    await server.restart()
    server.promote(standby)
    assert await server.get_value("a", b"key") == b"committed"


async def test_unsynced_files_are_recreated_after_obsolete_copies_are_deleted(create_server):
    server = await create_server()
    await server.create_tenant()
    await server.put_row("a", b"1", b"value")
    await server.primary.engine.write_checkpoint()
    shutil.rmtree(server.primary.get_path(FIRST_COPY))
    server.primary.get_path(CopyId("obsolete", 1)).mkdir()
    await server.restart()
    assert server.primary.get_path(FIRST_COPY, "a").exists()


async def test_disk_scan_reports_missing_files_and_unexpected_entries(create_server):
    server = await create_server(member_count=2)
    await server.create_tenant(table_count=5)
    standby = server.members[1]
    standby.get_path(FIRST_COPY, "seed-0").unlink()
    standby.get_path("notes.txt").touch()
    scans = (await server.send(commands.GetInventory, scan_disks=True)).disks
    assert [len(scan.problems) for scan in scans] == [0, 2]
    assert [scan.file_count for scan in scans] == [m.count_inodes() for m in server.members]


async def test_corrupt_checkpoint_is_reported_at_start(create_server):
    server = await create_server()
    await server.primary.engine.write_checkpoint()
    CORRUPTIONS["flipped"](server.primary.directory / "checkpoint")
    with pytest.raises(CorruptDataError, match="checkpoint"):
        await server.restart()


async def test_checkpoint_of_several_chunks_excludes_concurrent_writes(create_server):
    server = await create_server()
    await server.create_tenant()
    expected = {b"%d" % index: bytes([index]) * 900_000 for index in range(4)}
    for key, value in expected.items():
        await server.put_row("a", key, value)
    checkpoint = asyncio.create_task(server.primary.engine.write_checkpoint())
    while not checkpoint.done():
        await server.put_row("a", b"0", b"after the checkpoint")
    await checkpoint
    del server.entries[server.primary.engine.get_checkpoint_position().index :]
    await server.restart()
    assert {key: await server.get_value("a", key) for key in expected} == expected


async def test_pull_from_the_source_repairs_the_manifest_of_an_import(create_server):
    source, target = await create_server(), await create_server()
    await source.create_tenant(table_count=2, size_bytes=200)
    move = build_move(source, target)
    await target.send(commands.StartImport, move)
    store = target.primary.engine.store
    store.mark_corrupt(store.get_copy(move.target_copy), "MANIFEST")
    job = PullJob(
        move.target_copy,
        sender_address=source.primary.peer.name,
        sender_copy=FIRST_COPY,
        min_lsn=1,
        footprint=Footprint(10),
    )
    await target.network.call(target.primary.peer.name, StoreFiles(job), 10)
    await wait_until(lambda: store.get_copy(move.target_copy).file_summary.lsn == 1)
    assert target.primary.engine.is_complete()
