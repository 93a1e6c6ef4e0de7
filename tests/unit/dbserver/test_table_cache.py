import asyncio
import time

from tenantshift.dbserver.tables.index import TableIndex
from tests.unit.dbserver.storage_harness import FIRST_COPY


async def test_reads_of_other_tables_keep_a_large_index(create_server, monkeypatch):
    server = await create_server(cached_row_count=100)
    await server.create_tenant()
    engine, row_counts = server.primary.engine, {"large": 300, "larger": 400}
    row_counts |= {f"small-{index}": 2 for index in range(40)}
    for table, row_count in row_counts.items():
        await asyncio.gather(*(server.put_row(table, b"%d" % i, b"row") for i in range(row_count)))
    await engine._files.flush_changes(engine.store.get_copy(FIRST_COPY))
    scanned_tables, scan_file = [], TableIndex.scan_file

    async def record_scan(index, *arguments):
        scanned_tables.append(index.table)
        await scan_file(index, *arguments)

    monkeypatch.setattr(TableIndex, "scan_file", record_scan)
    for table in [*row_counts] * 3:
        assert await server.get_value(table, b"0") == b"row"
    assert [scanned_tables.count(table) for table in ("large", "larger", "small-0")] == [1, 1, 3]


async def test_scan_gets_a_share_of_a_busy_event_loop(create_server):
    server = await create_server()
    await server.create_tenant()
    engine, iteration_count = server.primary.engine, 0
    for start in range(0, 4000, 100):  # A slow machine would refuse one burst as an overload.
        keys = range(start, start + 100)
        await asyncio.gather(*(server.put_row("a", b"%d" % key, bytes(400)) for key in keys))
    await engine._files.flush_changes(engine.store.get_copy(FIRST_COPY))
    engine._parts.cache._tables.pop((FIRST_COPY, "a"))  # A new primary has no index.
    read = asyncio.ensure_future(server.get_value("a", b"0"))
    while not read.done():
        time.sleep(0.005)
        await asyncio.sleep(0)
        iteration_count += 1
    assert read.result() == bytes(400)
    assert iteration_count < 40  # In chunks of 16 KiB, it takes over 100.
