import asyncio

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
