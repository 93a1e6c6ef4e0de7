"""Known issues of the stand-in server. The README lists them."""

import asyncio

import pytest
from msgspec.structs import replace

from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.dbserver.tables.index import TableIndex
from tenantshift.protocol import commands
from tenantshift.protocol.commands import ExportState
from tests.unit.dbserver.storage_harness import (
    CORRUPTIONS,
    FIRST_COPY,
    TIMEOUT_SECONDS,
    build_move,
    move_tenant,
)


@pytest.mark.xfail(reason="damaged-table", strict=True, raises=AssertionError)
async def test_tenant_with_a_damaged_table_can_leave_a_single_member(create_server):
    source, target = await create_server(), await create_server()
    await source.create_tenant(table_count=2, size_bytes=200)
    CORRUPTIONS["flipped"](source.primary.get_path(FIRST_COPY, "seed-0"))
    move = replace(build_move(source, target), progress_timeout_seconds=1)
    await target.send(commands.StartImport, move)
    status = await source.send(commands.RunExport, move, TIMEOUT_SECONDS)
    assert status.state is ExportState.HANDED_OFF


@pytest.mark.xfail(reason="evicted-indexes", strict=True, raises=AssertionError)
async def test_large_tables_are_not_scanned_for_each_request(create_server, monkeypatch):
    server = await create_server(flush_threshold_bytes=1000, cached_row_count=1)
    await server.create_tenant(table_count=2, size_bytes=200)
    for table in ("seed-0", "seed-1"):
        for index in range(20):
            await server.put_row(table, b"key-%d" % index, b"value")
    scanned_tables, scan_file = [], TableIndex.scan_file

    async def record_scan(index, *arguments):
        scanned_tables.append(index.table)
        await scan_file(index, *arguments)

    monkeypatch.setattr(TableIndex, "scan_file", record_scan)
    for table in ["seed-0", "seed-1"] * 10:
        await server.get_value(table, b"0")
    assert len(scanned_tables) < 10


@pytest.mark.xfail(reason="hot-tenant", strict=True, raises=AssertionError)
async def test_overwritten_rows_are_compacted_during_a_move(create_server, network):
    source, target = await create_server(flush_threshold_bytes=0), await create_server()
    await source.create_tenant(table_count=1, size_bytes=100)
    is_copying, may_read = asyncio.Event(), asyncio.Event()

    async def delay_reads(request):
        if isinstance(request, ReadTables):
            is_copying.set()
            await may_read.wait()

    network.intercept = delay_reads
    move = asyncio.create_task(move_tenant(source, target))
    await is_copying.wait()
    for _ in range(50):
        await source.put_row("seed-0", b"0", bytes(100_000))
    size_bytes = source.primary.get_path(FIRST_COPY, "seed-0").stat().st_size
    may_read.set()
    await move
    assert size_bytes < 1_000_000
