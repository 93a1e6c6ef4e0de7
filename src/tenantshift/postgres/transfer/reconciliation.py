"""The source's side of making tables equal when the target's rows are unknown.

Both servers hash each row. The target deletes the rows that the source lacks, and names those that
it lacks itself. A table that has changed is then verified as after its first copy.
"""

import secrets
from collections.abc import Collection, Sequence
from contextlib import closing

from tenantshift.postgres.schema.tables import ALL_ROWS, SqlTable
from tenantshift.postgres.sql.binary_copy import RowDigest
from tenantshift.postgres.transfer import row_queries
from tenantshift.postgres.transfer.changes import LocatorKind
from tenantshift.postgres.transfer.messages import (
    EQUAL_ROWS,
    UNUSABLE_ROWS,
    CompareRows,
    FinishTable,
    ListFilledTables,
    ScanRows,
)
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.postgres.transfer.row_hashes import RowHashes, RowMask, decode_mask, locate_rows
from tenantshift.postgres.transfer.rows import RowCopier, build_locator_condition, describe_table
from tenantshift.postgres.transfer.sender import BATCH_BYTES, StepSender

HASHES_PER_STEP = BATCH_BYTES // 8

_LIST_SUBJECT = "the sizes of the tables"


def _is_comparable(table: SqlTable) -> bool:
    """Only a scan of one whole relation has a fixed order.

    An extension's table is replaced first, because an input function can read it.
    """
    return table.row_filter == ALL_ROWS and not (table.routing_parent or table.is_extension_member)


def _is_empty_without_pages(table: SqlTable) -> bool:
    """A view can also be unpopulated, and a routed partition shares its siblings' rows."""
    return not (table.is_materialized_view or table.routing_parent)


class TableReconciler:
    """A list of tables must have all partitions of a `routing_parent`, or none."""

    def __init__(self, reader: SourceReader, sender: StepSender, rows: RowCopier) -> None:
        self._reader = reader
        self._sender = sender
        self._rows = rows

    async def reconcile_tables(
        self, tables: Sequence[SqlTable], reindexed_names: Collection[str] = ()
    ) -> set[str]:
        """Return the names of the tables that were copied whole. Their sizes must be current.

        The target builds the expression indexes of `reindexed_names` again.
        """
        await self._sender.add_step(ListFilledTables(_LIST_SUBJECT, [t.name for t in tables]))
        self._sender.expect_result(_LIST_SUBJECT, None)
        flags = (await self._sender.verify_results())[_LIST_SUBJECT]
        compared, replaced = list[SqlTable](), list[SqlTable]()
        for table, is_filled in zip(tables, map(int, flags), strict=True):
            if is_filled and table.size.page_count and _is_comparable(table):
                compared.append(table)
            elif is_filled or table.size.page_count or not _is_empty_without_pages(table):
                replaced.append(table)
        compared.sort(key=lambda table: -table.size.size_bytes)
        digests = await self._compare_tables(compared, reindexed_names)
        results = await self._sender.verify_results()
        changed = [table for table in compared if results[table.name] != EQUAL_ROWS]
        await self._rows.replace_tables(replaced)
        for table in changed:
            if not await self._repair_table(table, results[table.name], digests[table.name]):
                await self._rows.replace_tables([table])
                replaced.append(table)
        return {table.name for table in replaced}

    async def _compare_tables(
        self, tables: Sequence[SqlTable], reindexed_names: Collection[str]
    ) -> dict[str, RowDigest]:
        """Return the digests of `tables`. Both servers scan at the same time."""
        seed, digests = secrets.randbits(63), {}
        for table in tables:
            await self._sender.add_step(
                ScanRows(table.name, table, seed, table.name in reindexed_names)
            )
        await self._sender.flush()
        for table in tables:
            with closing(RowHashes(seed)) as hashes:
                await hashes.add_chunks(self._reader.read_table(table))
                digests[table.name], values = hashes.digest, hashes.get_array()
                for start in range(0, len(values) + 1, HASHES_PER_STEP):
                    data = values[start : start + HASHES_PER_STEP].tobytes()
                    digest = str(hashes.digest) if start + HASHES_PER_STEP > len(values) else None
                    await self._sender.add_step(
                        CompareRows(table.name, table, data, digest), len(data)
                    )
            self._sender.expect_result(table.name, None)
        return digests

    async def _repair_table(self, table: SqlTable, result: str, digest: RowDigest) -> bool:
        """Return False if `table` must be replaced. `result` is that of its `CompareRows`."""
        if result == UNUSABLE_ROWS:
            return False
        mask = decode_mask(result, digest.row_count)
        if await self._send_selected_rows(table, mask) != mask.sum():
            return False  # A rewrite has moved the rows since their scan.
        await self._sender.add_step(FinishTable(describe_table(table), table, str(digest)))
        return True

    async def _send_selected_rows(self, table: SqlTable, mask: RowMask) -> int:
        """Return the number of rows that were found."""

        async def read_positions(pages: range) -> bytes:
            source = self._reader.get_source(table.name)
            query = row_queries.build_position_scan(source, pages)
            chunks = self._reader.read_query(table.name, query, ["bytea"])
            return b"".join([value async for chunk in chunks for (value,) in chunk.parse_rows()])

        row_count = 0
        async for positions in locate_rows(mask, table.size.page_count, read_positions):
            condition = build_locator_condition(table, LocatorKind.POSITION, positions)
            assert condition is not None
            chunks = self._reader.read_rows(table, condition)
            row_count += (await self._rows.send_rows(table, chunks, is_parallel=True)).row_count
        return row_count
