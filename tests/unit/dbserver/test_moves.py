import asyncio
import itertools
import os
from random import Random

import pytest
from msgspec.structs import replace

from tenantshift.dbserver.jobs import runner
from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.dbserver.serving import exports
from tenantshift.dbserver.serving.imports import ImportChanges, ImportFiles, LoadTables
from tenantshift.dbserver.store import peer_service
from tenantshift.dbserver.store.files import FileManager
from tenantshift.dbserver.store.log_records import decode_log_record
from tenantshift.handoff import records
from tenantshift.protocol import commands
from tenantshift.protocol.commands import ExportState, FreezePoint
from tenantshift.protocol.data import RowOperation, RowRequest
from tenantshift.protocol.errors import StaleEpochError, UnavailableError
from tenantshift.protocol.types import CopyId, Footprint, Redirect, Strategy
from tests.unit.dbserver.storage_harness import (
    FIRST_COPY,
    TENANT,
    TIMEOUT_SECONDS,
    build_move,
    move_tenant,
    wait_until,
)

MOVED_COPY = CopyId("acme", 2)


async def write_until_redirected(source, table, value_bytes):
    """Return the acknowledged rows."""
    rows = {}
    for index in itertools.count():
        key, value = str(index % 20).encode(), os.urandom(value_bytes)
        try:
            reply = await source.put_row(table, key, value)
        except UnavailableError:
            await asyncio.sleep(0.01)
            continue
        if isinstance(reply, Redirect):
            break
        rows[key] = value
    return rows


@pytest.mark.parametrize("strategy", [Strategy.DUMP, Strategy.STREAM])
@pytest.mark.parametrize("flush_threshold_bytes", [200_000, 1 << 24])
async def test_every_target_member_has_every_acknowledged_write(
    create_server, strategy, flush_threshold_bytes
):
    source = await create_server(flush_threshold_bytes=flush_threshold_bytes)
    target = await create_server(member_count=3)
    await source.create_tenant(table_count=300, size_bytes=3_000_000)
    seeded_value = await source.get_value("seed-299", b"1")
    tables = ["seed-0", "new"]
    writers = [write_until_redirected(source, table, 2000) for table in tables]
    status, *rows_by_table = await asyncio.gather(move_tenant(source, target, strategy), *writers)
    assert status.state is ExportState.HANDED_OFF
    await target.restart()
    for member in target.members:
        target.promote(member)
        assert await target.get_value("seed-299", b"1", epoch=2) == seeded_value
        for table, rows in zip(tables, rows_by_table, strict=True):
            assert {key: await target.get_value(table, key, epoch=2) for key in rows} == rows


@pytest.mark.parametrize("value_bytes", [100, 400_000])
async def test_dump_restores_only_live_rows(create_server, value_bytes):
    source, target = await create_server(flush_threshold_bytes=0), await create_server()
    await source.create_tenant()
    for key in (b"1", b"2", b"3", b"3"):
        await source.put_row("a", key, value := os.urandom(value_bytes))
        await source.wait_until_flushed()
    source_bytes = source.primary.get_path(FIRST_COPY, "a").stat().st_size
    await move_tenant(source, target, Strategy.DUMP)
    assert target.primary.get_path(MOVED_COPY, "a").stat().st_size == source_bytes * 3 // 4
    assert await target.get_value("a", b"3", epoch=2) == value


async def test_interrupted_transfer_resumes_without_repeating_stored_tables(create_server, network):
    source, target = await create_server(), await create_server()
    await source.create_tenant(table_count=10, size_bytes=10_000_000)
    requested_tables = []

    async def fail_eighth_read(request):
        if isinstance(request, ReadTables):
            requested_tables.extend(table_range.table for table_range in request.ranges)
            if len(requested_tables) == 8:
                raise UnavailableError("injected failure")

    network.intercept = fail_eighth_read
    assert (await move_tenant(source, target)).state is ExportState.HANDED_OFF
    assert [requested_tables.count(f"seed-{index}") for index in range(8)] == [1] * 7 + [2]


@pytest.mark.parametrize("strategy", [Strategy.DUMP, Strategy.STREAM])
@pytest.mark.parametrize("seed", range(10))
async def test_truncated_or_corrupt_reply_is_fetched_again(
    create_server, monkeypatch, strategy, seed
):
    source, target = await create_server(flush_threshold_bytes=0), await create_server()
    await source.create_tenant(table_count=1, size_bytes=100)
    await source.put_row("seed-0", b"0", b"value")
    await source.wait_until_flushed()
    random, read_tables, read_numbers = Random(seed), runner.read_tables, itertools.count()

    async def corrupt_first_read(disk, request):
        (data,) = await read_tables(disk, request)
        offset = random.randrange(len(data))
        flipped = data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]
        return [data if next(read_numbers) else random.choice([data[:offset], flipped, data * 2])]

    monkeypatch.setattr(runner, "read_tables", corrupt_first_read)
    await move_tenant(source, target, strategy)
    assert next(read_numbers) == 2
    assert await target.get_value("seed-0", b"0", epoch=2) == b"value"


async def test_changes_flushed_during_a_move_transfer_only_the_file_tail(create_server, network):
    source, target = await create_server(flush_threshold_bytes=0), await create_server()
    await source.create_tenant(table_count=1, size_bytes=500_000)
    range_sizes = []

    async def write_during_first_read(request):
        if isinstance(request, ReadTables):
            range_sizes.append(request.ranges[0].size)
            if len(range_sizes) == 1:
                await source.put_row("seed-0", b"late", b"value")
                await source.wait_until_flushed()

    network.intercept = write_during_first_read
    await move_tenant(source, target)
    assert len(range_sizes) == 2 and range_sizes[1] < 100
    assert await target.get_value("seed-0", b"late", epoch=2) == b"value"


@pytest.mark.parametrize(
    ("member_count", "progress_timeout_seconds", "expected_state"),
    [(1, 2, ExportState.ABORTED), (2, TIMEOUT_SECONDS, ExportState.HANDED_OFF)],
)
async def test_corrupt_source_table_is_repaired_or_aborts_the_move(
    create_server, member_count, progress_timeout_seconds, expected_state
):
    source, target = await create_server(member_count), await create_server()
    await source.create_tenant(table_count=3, size_bytes=300)
    source.primary.get_path(FIRST_COPY, "seed-1").write_bytes(bytes(125))
    move = replace(build_move(source, target), progress_timeout_seconds=progress_timeout_seconds)
    await target.send(commands.StartImport, move)
    assert (await source.send(commands.RunExport, move, TIMEOUT_SECONDS)).state is expected_state


async def test_target_loads_large_hot_tables_before_the_freeze(create_server, network):
    source, target = await create_server(), await create_server()
    await source.create_tenant(table_count=3, size_bytes=900_000)
    await source.get_value("seed-1", b"0")
    requests = []

    async def record_request(request):
        if isinstance(request, LoadTables | commands.PrepareImport):
            requests.append(request)

    network.intercept = record_request
    await move_tenant(source, target)
    assert requests[0].tables == ["seed-1"]


async def test_target_indexes_a_hot_table_that_only_the_move_flushed(create_server):
    source, target = await create_server(), await create_server()
    await source.create_tenant()
    await source.put_row("a", b"1", bytes(500_000))
    await move_tenant(source, target, Strategy.DUMP)
    request = RowRequest(RowOperation.PUT, TENANT, "a", b"2", epoch=2)
    reply = target.primary.engine.execute_row_request(request)
    assert target.uncommitted, "the write must enter the log without loading the table"
    await reply


async def test_source_that_cannot_flush_still_exports(create_server):
    source, target = await create_server(), await create_server()
    await source.create_tenant()
    source.primary.get_path(FIRST_COPY, "MANIFEST.next").mkdir()  # Fails every manifest write.
    for key in (b"1", b"2"):
        await source.put_row("a", key, value := os.urandom(200_000))
    assert (await move_tenant(source, target, Strategy.DUMP)).state is ExportState.HANDED_OFF
    assert await target.get_value("a", b"2", epoch=2) == value


async def test_import_that_outgrows_the_budget_creates_no_table(create_server):
    source, target = await create_server(), await create_server(file_budget=40)
    await source.create_tenant(table_count=50)
    status = await move_tenant(source, target)
    assert status.state is ExportState.ABORTED and "file_budget=40" in status.reason
    assert os.listdir(target.primary.get_path(MOVED_COPY)) == []
    await source.put_row("a", b"1", b"still writable")


async def test_tenant_that_outruns_the_stream_is_throttled_until_cutover(create_server, network):
    source, target = await create_server(), await create_server()
    await source.create_tenant()

    async def delay_transfer(request):
        if isinstance(request, ImportChanges | ImportFiles):
            await asyncio.sleep(0.02)

    network.intercept = delay_transfer
    rows, status = await asyncio.gather(
        write_until_redirected(source, "a", 50_000), move_tenant(source, target)
    )
    assert status.state is ExportState.HANDED_OFF
    assert {key: await target.get_value("a", key, epoch=2) for key in rows} == rows


async def test_overwrites_during_a_long_round_take_bounded_space(
    create_server, network, monkeypatch
):
    """The first round lasts until the tenant has been throttled, or has written far too much."""
    allowance_bytes = 500_000
    monkeypatch.setattr(exports, "_MIN_WRITE_ALLOWANCE_BYTES", allowance_bytes, raising=False)
    monkeypatch.setattr(peer_service, "POLL_SECONDS", 0.001)
    source, target = await create_server(flush_threshold_bytes=0), await create_server()
    await source.create_tenant(table_count=1, size_bytes=100)
    write_state = source.primary.engine._driver.data_path.write_states.get_state(FIRST_COPY)
    path, sizes = source.primary.get_path(FIRST_COPY, "seed-0"), []

    async def overwrite_during_the_first_read(request):
        if isinstance(request, ReadTables) and not sizes:
            while not write_state.write_interval_seconds and len(sizes) < 100:
                await source.put_row("seed-0", b"key", os.urandom(100_000))
                await source.wait_until_flushed()
                sizes.append(path.stat().st_size)

    network.intercept = overwrite_during_the_first_read
    assert (await move_tenant(source, target)).state is ExportState.HANDED_OFF
    assert allowance_bytes * 0.9 < max(sizes) < 10 * allowance_bytes


@pytest.mark.parametrize("strategy", [Strategy.DUMP, Strategy.STREAM])
async def test_late_rounds_transfer_only_the_tail_of_an_overwritten_table(
    create_server, network, strategy
):
    source, target = await create_server(flush_threshold_bytes=0), await create_server()
    await source.create_tenant(table_count=1, size_bytes=100)
    range_offsets = []

    async def overwrite_during_reads(request):
        if isinstance(request, ReadTables):
            range_offsets.append(request.ranges[0].offset)
            if len(range_offsets) < 8:
                await source.put_row("seed-0", b"key", os.urandom(100_000))
                await source.wait_until_flushed()

    network.intercept = overwrite_during_reads
    assert (await move_tenant(source, target, strategy)).state is ExportState.HANDED_OFF
    assert range_offsets.count(0) == 1


async def test_move_aborts_if_throttling_does_not_reduce_the_lag(
    create_server, network, monkeypatch
):
    monkeypatch.setattr("tenantshift.dbserver.serving.exports._MAX_WRITE_INTERVAL_SECONDS", 0.001)
    source, target = await create_server(), await create_server()
    await source.create_tenant()
    round_numbers = itertools.count()

    async def write_faster_than_the_transfer(request):
        if isinstance(request, ImportChanges | ImportFiles):
            lsn = source.primary.engine.store.copies[FIRST_COPY].summary.lsn
            ends_round = isinstance(request, ImportFiles) or request.changes[-1].lsn == lsn
            if ends_round and next(round_numbers) < 200:
                for key in (b"1", b"2"):
                    await source.put_row("a", key, bytes(70_000))

    network.intercept = write_faster_than_the_transfer
    assert (await move_tenant(source, target)).state is ExportState.ABORTED


async def test_freeze_holds_writes_and_the_handoff_commit_holds_reads(create_server, network):
    source, target = await create_server(), await create_server()
    await source.create_tenant()
    await source.put_row("a", b"1", b"old")
    held_writes = []

    async def probe_during_prepare(request):
        if isinstance(request, commands.PrepareImport):
            held_writes.append(source.put_row("a", b"1", b"new"))
            assert await source.get_value("a", b"1") == b"old"
            source.holds_commits = True
        elif isinstance(request, commands.ActivateImport):
            raise UnavailableError("injected failure")

    network.intercept = probe_during_prepare
    move = asyncio.create_task(move_tenant(source, target))
    await wait_until(lambda: source.holds_commits and source.uncommitted)
    asyncio.get_running_loop().call_later(0.01, source.release_commits)
    redirect = await source.execute(RowOperation.GET, "a", b"1")
    assert redirect == await held_writes[0] == Redirect(target.endpoint, 2, (await move).token)
    with pytest.raises(StaleEpochError):
        await target.get_value("a", b"1", epoch=2)
    assert await target.get_value("a", b"1", epoch=2, token=redirect.token) == b"old"


@pytest.mark.parametrize(("lsn", "digest"), [(1, bytes(8)), (0, b"mismatch")])
async def test_import_that_differs_from_the_source_is_not_prepared(create_server, lsn, digest):
    source, target = await create_server(), await create_server()
    await target.send(commands.StartImport, build_move(source, target))
    no_changes = b"\x90"
    with pytest.raises(UnavailableError, match="but the source has"):
        point = FreezePoint(lsn, digest, no_changes)
        await target.send(commands.PrepareImport, MOVED_COPY, point, b"token hash")


async def test_revived_copy_takes_over_the_retired_directory(create_server):
    source, target = await create_server(member_count=2), await create_server()
    await source.create_tenant(table_count=3, size_bytes=300)
    await source.put_row("a", b"1", b"value")
    await move_tenant(source, target)
    await source.send(commands.ReviveCopy, FIRST_COPY, 3)
    await source.restart()
    for member in source.members:
        source.promote(member)
        assert os.listdir(member.directory / "tenants") == ["acme.3"]
        assert await source.get_value("a", b"1", epoch=3) == b"value"
        assert len(await source.get_value("seed-2", b"0", epoch=3)) == 100


async def test_replies_name_the_target_only_during_a_move(create_server, network):
    source, target = await create_server(), await create_server()
    await source.create_tenant()
    replies = [await source.put_row("a", b"key", b"")]

    async def send_requests(request):
        if isinstance(request, ImportFiles):
            replies.append(await source.put_row("a", b"key", b""))
            replies.append(await source.execute(RowOperation.GET, "a", b"key"))

    network.intercept = send_requests
    await move_tenant(source, target)
    assert [reply.move_target for reply in replies] == [None, target.endpoint, target.endpoint]


async def test_redirected_writes_share_the_activation_record(create_server, network):
    source, target = await create_server(), await create_server()
    await source.create_tenant()

    async def hold_activation(request):
        target.holds_commits |= isinstance(request, commands.ActivateImport)

    network.intercept = hold_activation
    move = asyncio.create_task(move_tenant(source, target))
    await wait_until(lambda: target.holds_commits and target.uncommitted)
    token = (await source.put_row("a", b"key", b"")).token
    writes = [target.put_row("a", key, b"", epoch=2, token=token) for key in (b"1", b"2")]
    await asyncio.sleep(0.01)
    activation, *followers = (decode_log_record(record) for record, _ in target.uncommitted)
    assert isinstance(activation.record, records.ImportActivated)
    assert [follower.change.key for follower in followers] == [b"1", b"2"]
    assert not any(write.done() for write in writes)
    target.release_commits()
    first, second = await asyncio.gather(*writes)
    changes = target.primary.engine.store.copies[CopyId(TENANT, 2)].changes
    assert [(c.previous_lsn, c.lsn) for c in changes] == [(0, first.lsn), (first.lsn, second.lsn)]
    await move


async def test_write_behind_a_refused_activation_is_not_acknowledged(create_server, network):
    source, target = await create_server(), await create_server()
    await source.create_tenant()

    async def drop_activation(request):
        if isinstance(request, commands.ActivateImport):
            raise UnavailableError("the token does not arrive")

    network.intercept = drop_activation
    token = (await move_tenant(source, target)).token
    target.holds_commits = True
    discard = target.send(commands.DiscardImport, MOVED_COPY, True, TIMEOUT_SECONDS)
    await wait_until(lambda: target.uncommitted)
    write = target.put_row("a", b"key", b"", epoch=2, token=token)
    await wait_until(lambda: len(target.uncommitted) == 3)
    target.release_commits()
    with pytest.raises(UnavailableError, match="was not active"):
        await write
    await discard


async def test_target_prepares_while_the_last_write_commits(create_server, network):
    source, target = await create_server(), await create_server()
    await source.create_tenant()
    writes = []

    async def hold_write(request):
        if isinstance(request, ImportFiles) and not writes:
            source.holds_commits = True
            writes.append(source.put_row("a", b"key", b"last"))
            await wait_until(lambda: source.uncommitted)

    network.intercept = hold_write
    move = asyncio.create_task(move_tenant(source, target))
    await wait_until(lambda: len(source.uncommitted) == 2)
    assert isinstance(decode_log_record(source.uncommitted[1][0]).record, records.HandoffCommitted)
    source.release_commits()
    assert (await writes[0]).epoch == 1
    assert await target.get_value("a", b"key", epoch=2, token=(await move).token) == b"last"


async def test_deletion_of_an_unfinished_import_is_sized_by_its_reservation(
    create_server, monkeypatch
):
    source, target = await create_server(), await create_server()
    move = replace(build_move(source, target), footprint=Footprint(5000))
    await target.send(commands.StartImport, move)
    select_executor, footprints = FileManager.select_executor, []

    def record_footprint(files, footprint):
        footprints.append(footprint)
        return select_executor(files, footprint)

    monkeypatch.setattr(FileManager, "select_executor", record_footprint)
    await target.send(
        commands.DiscardImport, MOVED_COPY, source_aborted=True, wait_seconds=TIMEOUT_SECONDS
    )
    assert footprints == [move.footprint]


async def test_import_continues_while_writes_wait_for_memory(create_server, monkeypatch):
    source, target = await create_server(), await create_server()
    await source.create_tenant()
    await source.put_row("a", b"1", b"value")
    memory_available = target.primary.engine.store.memory_available
    memory_available.clear()
    monkeypatch.setattr(memory_available, "set", lambda: None)
    assert (await move_tenant(source, target)).state is ExportState.HANDED_OFF
