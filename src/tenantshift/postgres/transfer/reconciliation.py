"""The source's side of making tables equal when the target's rows are unknown.

Both servers hash each table, and then each row of the tables that differ. The target deletes the
rows that the source lacks, and names those that it lacks itself. Each repair is then verified.
"""

import secrets
from collections.abc import Sequence, Set
from contextlib import closing
from functools import partial

from tenantshift.postgres.schema.tables import ALL_ROWS, SqlTable
from tenantshift.postgres.sql.binary_copy import RowDigest
from tenantshift.postgres.transfer import row_queries
from tenantshift.postgres.transfer.changes import LocatorKind
from tenantshift.postgres.transfer.messages import (
    UNUSABLE_ROWS,
    CompareRows,
    FinishTable,
    ListFilledTables,
    ScanRows,
    VerifyTable,
)
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.postgres.transfer.row_hashes import (
    RowHashes,
    RowMask,
    count_rows,
    decode_mask,
    locate_rows,
)
from tenantshift.postgres.transfer.row_versions import MAX_UNTRACKED_BYTES
from tenantshift.postgres.transfer.rows import RowCopier, build_locator_condition, describe_table
from tenantshift.postgres.transfer.sender import BATCH_BYTES, StepSender
from tenantshift.postgres.transfer.server_hashes import build_hash_scan

HASHES_PER_STEP = BATCH_BYTES // 8

_LIST_SUBJECT = "the sizes of the tables"


def _is_comparable(table: SqlTable) -> bool:
    """Only a scan of one whole relation has a fixed order.

    An extension's table is replaced first, because an input function can read it.
    """
    return table.row_filter == ALL_ROWS and not (table.routing_parent or table.is_extension_member)


class TableReconciler:
    """A list of tables must have all partitions of a `routing_parent`, or none."""

    def __init__(self, reader: SourceReader, sender: StepSender, rows: RowCopier) -> None:
        self._reader = reader
        self._sender = sender
        self._rows = rows

    async def reconcile_tables(
        self, tables: Sequence[SqlTable], changed_names: Set[str] = frozenset()
    ) -> set[str]:
        """Return the names of the tables that were copied whole. Their sizes must be current.

        The tables in `changed_names` count as different without a comparison of their digests.
        """
        unknown = [table for table in tables if table.name not in changed_names]
        different, filled_names = await self._find_different_tables(unknown)
        for table in tables:
            if table.name in changed_names and table.name not in self._reader.stale_names:
                different.append(table)
                if table.size.size_bytes > MAX_UNTRACKED_BYTES:
                    filled_names.add(table.name)
        compared = [
            t
            for t in different
            if t.name in filled_names and t.size.page_count and _is_comparable(t)
        ]
        compared.sort(key=lambda table: -table.size.size_bytes)
        digests = await self._compare_rows(compared)
        results = await self._sender.verify_results() if compared else {}
        replaced = [table for table in different if table.name not in digests]
        await self._rows.replace_tables(replaced)
        for table in compared:
            if not await self._repair_table(table, results[table.name], digests[table.name]):
                await self._rows.replace_tables([table])
                replaced.append(table)
        return {table.name for table in replaced}

    async def _find_different_tables(
        self, tables: Sequence[SqlTable]
    ) -> tuple[list[SqlTable], set[str]]:
        """Return the tables that differ, and the `target_name` of all with a target page."""
        if not tables:
            return [], set()
        await self._sender.add_step(ListFilledTables(_LIST_SUBJECT, [t.name for t in tables]))
        self._sender.expect_result(_LIST_SUBJECT, None)
        flags = (await self._sender.verify_results())[_LIST_SUBJECT]
        names = {t.target_name for t, flag in zip(tables, flags, strict=True) if flag == "1"}
        # Any step for a view also tells the target whether it is populated.
        hashed = [t for t in tables if t.target_name in names or t.is_materialized_view]
        digests = await self._rows.hash_on_both_servers(hashed)
        for name in digests:
            self._sender.expect_result(name, None)
        results = await self._sender.verify_results() if digests else {}
        different_names = {name for name, digest in digests.items() if results[name] != str(digest)}
        different_names |= {t.target_name for t in tables if t.size.page_count} - digests.keys()
        # The round that follows the schema change compares these.
        different_names -= {t.target_name for t in tables if t.name in self._reader.stale_names}
        return [table for table in tables if table.target_name in different_names], names

    async def _compare_rows(self, tables: Sequence[SqlTable]) -> dict[str, RowDigest]:
        """Return the digests of `tables`. Both servers scan at the same time."""
        seed, digests = 1 + secrets.randbits(62), {}
        for table in tables:
            await self._sender.add_step(ScanRows(table.name, table, seed))
        await self._sender.flush()
        for table in tables:
            with closing(RowHashes()) as hashes:
                await hashes.scan_table(
                    table.size.page_count, partial(self._read_hashes, table, seed)
                )
                digests[table.name], values = hashes.digest, hashes.get_array()
                for start in range(0, len(values) + 1, HASHES_PER_STEP):
                    data = values[start : start + HASHES_PER_STEP].tobytes()
                    step = CompareRows(
                        table.name, table, data, start + HASHES_PER_STEP > len(values)
                    )
                    await self._sender.add_step(step, len(data))
            self._sender.expect_result(table.name, None)
        return digests

    async def _read_hashes(self, table: SqlTable, seed: int, pages: range) -> bytes:
        query = build_hash_scan(table, self._reader.get_source(table.name), pages, seed)
        return await self._fetch_bytes(table, query)

    async def _read_positions(self, table: SqlTable, pages: range) -> bytes:
        query = row_queries.build_position_scan(self._reader.get_source(table.name), pages)
        return await self._fetch_bytes(table, query)

    async def _fetch_bytes(self, table: SqlTable, query: str) -> bytes:
        chunks = self._reader.read_query(table.name, query, ["bytea"])
        return b"".join([value async for chunk in chunks for (value,) in chunk.parse_rows()])

    async def _repair_table(self, table: SqlTable, result: str, digest: RowDigest) -> bool:
        """Return False if `table` must be replaced. `result` is that of its `CompareRows`."""
        if result == UNUSABLE_ROWS:
            return False
        mask = decode_mask(result)
        if await self._send_selected_rows(table, mask) != count_rows(mask):
            return False  # A rewrite has moved the rows since their scan.
        await self._sender.add_step(FinishTable(table.name, table, None))
        await self._sender.add_step(VerifyTable(describe_table(table), table, str(digest)))
        return True

    async def _send_selected_rows(self, table: SqlTable, mask: RowMask) -> int:
        """Return the number of rows that were found."""
        row_count, read_positions = 0, partial(self._read_positions, table)
        async for positions in locate_rows(mask, table.size.page_count, read_positions):
            condition = build_locator_condition(table, LocatorKind.POSITION, positions)
            assert condition is not None
            chunks = self._reader.read_rows(table, condition)
            row_count += (await self._rows.send_rows(table, chunks, is_parallel=True)).row_count
        return row_count
