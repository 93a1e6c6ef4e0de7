import asyncio
import gc
import itertools
import os
import weakref
from random import Random

import pytest

from tenantshift.dbserver.jobs.messages import FlushJob
from tenantshift.dbserver.tables.index import TableIndex
from tenantshift.handoff.seeding import generate_seed_rows, list_seed_tables
from tenantshift.protocol import commands
from tenantshift.protocol.data import Precondition, RowOperation, RowRequest, RowResult
from tenantshift.protocol.errors import (
    BudgetExceededError,
    InvalidRequestError,
    NotPrimaryError,
    PreconditionFailedError,
    RowNotFoundError,
    StaleEpochError,
    UnavailableError,
)
from tenantshift.protocol.types import ServerLimits
from tests.unit.dbserver.storage_harness import FIRST_COPY, TENANT, TIMEOUT_SECONDS, wait_until


@pytest.mark.parametrize("seed", range(3))
async def test_rows_match_a_dictionary_across_flushes_checkpoints_and_restarts(create_server, seed):
    server = await create_server(member_count=2, flush_threshold_bytes=100_000, cached_row_count=20)
    await server.create_tenant()
    random, expected = Random(seed), {}
    for _ in range(1500):
        row = (random.choice("abc"), random.choice([b"1", b"2", b"3", b"4"]))
        action = random.random()
        if action < 0.45:
            expected[row] = random.randbytes(random.choice([0, 10, 20_000]))
            await server.put_row(*row, expected[row])
        elif action < 0.46:
            await random.choice(server.members).engine.write_checkpoint()
        elif action < 0.47:
            await server.restart()
            server.promote(random.choice(server.members))
        elif row not in expected:
            with pytest.raises(RowNotFoundError):
                await server.execute(random.choice([RowOperation.GET, RowOperation.DELETE]), *row)
        elif action < 0.55:
            await server.execute(RowOperation.DELETE, *row)
            del expected[row]
        else:
            assert await server.get_value(*row) == expected[row]


async def test_one_of_concurrent_conditional_writes_succeeds(create_server):
    server = await create_server()
    await server.create_tenant()
    precondition = Precondition(True, ((await server.put_row("a", b"1", b"old")).row_lsn,))
    writes = [server.put_row("a", b"1", bytes([i]), precondition=precondition) for i in range(10)]
    results = await asyncio.gather(*writes, return_exceptions=True)
    assert list(map(type, results)) == [RowResult] + [PreconditionFailedError] * 9
    assert await server.get_value("a", b"1") == bytes([0])


async def test_uncommitted_write_is_revealed_by_neither_a_read_nor_a_refusal(create_server):
    server = await create_server()
    await server.create_tenant()
    server.holds_commits = True
    write = server.put_row("a", b"1", b"first")
    refused = server.put_row("a", b"1", b"second", precondition=Precondition(exists=False))
    with pytest.raises(RowNotFoundError):
        await server.get_value("a", b"1")
    assert not write.done() and not refused.done()
    server.release_commits()
    with pytest.raises(PreconditionFailedError):
        await refused


async def test_read_needs_a_confirmation_that_began_after_its_arrival(create_server, monkeypatch):
    server = await create_server()
    await server.create_tenant()
    await server.put_row("a", b"1", b"value")
    confirmations = []

    async def confirm_read():
        confirmations.append(asyncio.Future())
        await confirmations[-1]

    monkeypatch.setattr(server.primary, "confirm_read", confirm_read)
    early_reads = asyncio.gather(*(server.get_value("a", b"1") for _ in range(3)))
    await wait_until(lambda: confirmations)
    late_read = server.execute(RowOperation.GET, "a", b"1")
    await wait_until(lambda: len(confirmations) == 2)
    confirmations[0].set_result(None)
    assert await early_reads == [b"value"] * 3
    confirmations[1].set_exception(NotPrimaryError("another member was promoted"))
    with pytest.raises(NotPrimaryError):
        await late_read


async def test_failed_reads_leave_no_reference_cycles(create_server):
    """A full garbage collection of them blocked a busy primary for 400 ms."""
    server = await create_server()
    await server.create_tenant()
    request = RowRequest(RowOperation.GET, TENANT, "a", b"absent", epoch=1)
    gc.disable()
    try:
        replies = [server.primary.engine.execute_row_request(request) for _ in range(200)]
        await asyncio.wait(replies)
        assert {type(reply.exception()) for reply in replies} == {RowNotFoundError}
        references = list(map(weakref.ref, replies))
        del replies
        await asyncio.sleep(0)
        assert not any(reference() for reference in references)
    finally:
        gc.enable()


async def test_held_write_is_refused_before_its_caller_times_out(create_server):
    server = await create_server()
    await server.create_tenant()
    engine = server.primary.engine
    request = RowRequest(RowOperation.PUT, TENANT, "a", b"1", epoch=1, timeout_seconds=0.01)
    engine.store.memory_available.clear()
    write = asyncio.ensure_future(engine.execute_row_request(request))
    await asyncio.sleep(0)
    await asyncio.sleep(0.02)
    engine.store.memory_available.set()
    with pytest.raises(UnavailableError):
        await write
    with pytest.raises(RowNotFoundError):
        await server.get_value("a", b"1")


async def test_request_with_another_epoch_or_an_unsafe_name_is_refused(create_server):
    server = await create_server()
    await server.create_tenant()
    with pytest.raises(StaleEpochError):
        await server.put_row("a", b"1", b"value", epoch=2)
    with pytest.raises(InvalidRequestError):
        await server.put_row("../a", b"1", b"value")


async def test_concurrent_table_creations_stay_within_the_file_budget(create_server):
    server = await create_server(file_budget=31, flush_threshold_bytes=0)
    await server.create_tenant()
    writes = [server.put_row(f"table-{index}", b"1", b"value") for index in range(100)]
    results = await asyncio.gather(*writes, return_exceptions=True)
    assert list(map(type, results)) == [RowResult] * 20 + [BudgetExceededError] * 80
    await server.wait_until_flushed()
    await server.primary.engine.write_checkpoint()
    await server.restart()
    await server.put_row("table-0", b"2", b"value")
    assert 20 < server.primary.count_inodes() <= 31


async def test_concurrent_inserts_stay_within_the_byte_budget(create_server):
    server = await create_server()
    await server.create_tenant()
    await server.send(commands.SetLimits, ServerLimits(byte_budget=10_500))
    writes = [server.put_row("table", b"%d" % index, bytes(1000)) for index in range(20)]
    results = await asyncio.gather(*writes, return_exceptions=True)
    assert list(map(type, results)) == [RowResult] * 10 + [BudgetExceededError] * 10


async def test_table_beyond_the_limit_is_refused(create_server, monkeypatch):
    monkeypatch.setattr("tenantshift.dbserver.tables.manifest.MAX_TABLE_COUNT", 2)
    server = await create_server()
    await server.create_tenant(table_count=2)
    await server.put_row("seed-0", b"1", b"value")
    with pytest.raises(BudgetExceededError, match="limit is 2"):
        await server.put_row("a", b"1", b"value")


async def test_overwritten_rows_are_compacted_in_the_same_inode(create_server):
    server = await create_server(flush_threshold_bytes=0)
    await server.create_tenant()
    path, inodes = server.primary.get_path(FIRST_COPY, "a"), set()
    for _ in range(30):
        await server.put_row("a", b"1", value := os.urandom(50_000))
        await server.wait_until_flushed()
        assert await server.get_value("a", b"1") == value
        assert path.stat().st_size < 200_000
        inodes.add(path.stat().st_ino)
    assert len(inodes) == 1


@pytest.mark.parametrize(("table_count", "size_bytes"), [(40, 25), (3, 4_000_000)])
async def test_seeded_rows_are_readable_on_every_member(create_server, table_count, size_bytes):
    server = await create_server(member_count=2)
    await server.create_tenant(table_count, size_bytes)
    await server.restart()
    for member in server.members:
        server.promote(member)
        assert len(os.listdir(member.get_path(FIRST_COPY))) == table_count + 1
        read_bytes = 0
        for table, table_bytes in list_seed_tables(table_count, size_bytes):
            for key, value in generate_seed_rows("acme", table, table_bytes):
                assert await server.get_value(table, key.encode()) == value
                read_bytes += len(value)
        assert read_bytes == size_bytes


async def test_deleted_tenant_leaves_no_files_and_a_replay_creates_none(create_server):
    server = await create_server(member_count=3)
    empty_report = await server.send(commands.GetUsageReport)
    await server.create_tenant(table_count=50)
    await server.put_row("a", b"1", b"value")
    status = await server.send(commands.DeleteTenant, FIRST_COPY, TIMEOUT_SECONDS)
    assert (status.role, status.report.file_count) == (None, empty_report.file_count)
    assert not any(member.get_path(FIRST_COPY).exists() for member in server.members)
    await server.restart()
    assert not any(member.get_path(FIRST_COPY).exists() for member in server.members)


async def test_idle_changes_are_flushed_after_the_interval(create_server):
    server = await create_server(flush_interval_seconds=0.01)
    await server.create_tenant()
    await server.put_row("a", b"1", b"flushed value")
    path = server.primary.get_path(FIRST_COPY, "a")
    await wait_until(lambda: path.stat().st_size > 0)
    assert path.read_bytes().endswith(b"flushed value")


@pytest.mark.parametrize("key_count", [300, 6000], ids=["compacted", "appended"])
async def test_flush_of_a_hot_table_hides_no_row_and_delays_no_write(create_server, key_count):
    server = await create_server(flush_threshold_bytes=1_000_000)
    await server.create_tenant()
    first_lsn = (await server.put_row("a", b"first", b"value")).lsn
    engine, expected, numbers = server.primary.engine, {b"first": b"value"}, itertools.count()

    async def write_row(key):
        expected[key] = b"%200d" % next(numbers)
        request = RowRequest(RowOperation.PUT, TENANT, "a", key, expected[key], epoch=1)
        reply = engine.execute_row_request(request)
        assert server.uncommitted, "the write must enter the log without loading the table"
        await reply

    for index in range(6000):
        key = b"%d" % (index % key_count)
        if index % 10 == 0 and key in expected:
            assert await server.get_value("a", key) == expected[key]
        await write_row(key)
        if index % 20 == 0:
            await write_row(b"new-%d" % index)
        await wait_until(lambda: engine.store.change_bytes < 1_900_000)
    assert engine.store.get_copy(FIRST_COPY).base_lsn - first_lsn >= 3000
    assert {key: await server.get_value("a", key) for key in expected} == expected


async def test_read_of_a_row_that_compaction_has_moved_delays_no_write(create_server, monkeypatch):
    server = await create_server()
    await server.create_tenant()
    engine = server.primary.engine
    copy = engine.store.get_copy(FIRST_COPY)
    for key in (b"overwritten", b"moved"):
        await server.put_row("a", key, key * 20_000)
    await engine._files.flush_changes(copy)
    assert await server.get_value("a", b"moved") == b"moved" * 20_000
    await server.put_row("a", b"overwritten", b"")

    # The job has compacted the file, but the member has not seen its result yet.
    await engine._runner.run_job(FlushJob(FIRST_COPY, list(copy.changes), may_compact=True))
    scan_started, may_scan, scan_file = asyncio.Event(), asyncio.Event(), TableIndex.scan_file

    async def delay_scan(*arguments):
        scan_started.set()
        await may_scan.wait()
        await scan_file(*arguments)

    monkeypatch.setattr(TableIndex, "scan_file", delay_scan)
    read = asyncio.create_task(server.get_value("a", b"moved"))
    await scan_started.wait()
    write = engine.execute_row_request(RowRequest(RowOperation.PUT, TENANT, "a", b"new", epoch=1))
    assert server.uncommitted, "the write must enter the log without loading the table"
    await write
    may_scan.set()
    assert await read == b"moved" * 20_000


async def test_etag_of_a_write_that_the_disk_has_lost_is_not_reused(create_server):
    server, lost_lsns = await create_server(), []
    await server.create_tenant()
    await server.put_row("a", b"1", b"first")
    entry_count = len(server.entries)
    for _ in range(5):
        lost_lsns += [(await server.put_row("a", b"1", b"lost")).row_lsn for _ in range(3)]
        del server.entries[entry_count:]
        await server.restart()
        assert await server.get_value("a", b"1") == b"first"
    assert len(set(lost_lsns)) == len(lost_lsns)


async def test_refusal_behind_a_pending_write_needs_a_confirmed_primary(create_server, monkeypatch):
    async def confirm_read():
        raise UnavailableError("this member is no longer the primary")

    server = await create_server()
    await server.create_tenant()
    server.holds_commits = True
    write = server.put_row("a", b"1", b"first")
    refused = server.put_row("a", b"1", b"second", precondition=Precondition(exists=False))
    with pytest.raises(RowNotFoundError):
        await server.get_value("a", b"1")
    monkeypatch.setattr(server.primary, "confirm_read", confirm_read)
    server.release_commits()
    await write
    with pytest.raises(UnavailableError):
        await refused
