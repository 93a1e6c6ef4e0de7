"""The target's side of `TableReconciler`."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import closing

from tenantshift.postgres.schema.tables import SqlTable, read_table_sizes
from tenantshift.postgres.sql.binary_copy import fetch_fields, format_copy_out
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer import messages, row_queries
from tenantshift.postgres.transfer.import_pacer import ImportPacer
from tenantshift.postgres.transfer.row_hashes import (
    RowHashes,
    RowMask,
    count_rows,
    encode_mask,
    find_unmatched_rows,
    locate_rows,
)
from tenantshift.postgres.transfer.server_hashes import build_hash_scan
from tenantshift.postgres.transfer.writer import build_deletion

MAX_RESULT_BYTES = 32 << 20

RowDeleter = Callable[[SqlTable, str], Awaitable[object]]
"""Replaces the DELETE of the rows `t` that satisfy a condition."""


async def _fetch_bytes(session: SqlSession, query: str) -> bytes:
    ((value,),) = await fetch_fields(session, format_copy_out(query))
    return value


async def _count_pages(session: SqlSession, table: SqlTable) -> int:
    return (await read_table_sizes(session, [table.name]))[table.name].page_count


class RowComparer:
    """The tables must have been prepared by `TargetWriter.prepare_tables`."""

    def __init__(self, pacer: ImportPacer) -> None:
        self._pacer = pacer
        self._own_hashes: dict[str, RowHashes] = {}  # by table
        self._source_hashes: RowHashes | None = None  # of the table that is being compared

    def close(self) -> None:
        for hashes in filter(None, (*self._own_hashes.values(), self._source_hashes)):
            hashes.close()
        self._own_hashes, self._source_hashes = {}, None

    async def scan_rows(self, session: SqlSession, step: messages.ScanRows) -> None:
        def read_hashes(pages: range) -> Awaitable[bytes]:
            query = build_hash_scan(step.table, f"ONLY {step.table.name}", pages, step.seed)
            return _fetch_bytes(session, query)

        hashes = self._own_hashes[step.table.name] = RowHashes()
        await hashes.scan_table(await _count_pages(session, step.table), read_hashes)

    async def compare_rows(
        self, session: SqlSession, step: messages.CompareRows, delete_rows: RowDeleter | None = None
    ) -> str | None:
        own = self._own_hashes[step.table.name]
        source = self._source_hashes = self._source_hashes or RowHashes()
        source.add_bytes(step.hashes)
        if not step.is_last:
            return None
        self._source_hashes = None
        with closing(source), closing(self._own_hashes.pop(step.table.name)):
            arrays = source.get_array(), own.get_array()
            missing, surplus = await asyncio.to_thread(find_unmatched_rows, *arrays)
        result = await asyncio.to_thread(encode_mask, missing)
        # Deleting most of the rows takes longer than loading the others again.
        if 2 * count_rows(surplus) > own.digest.row_count or len(result) > MAX_RESULT_BYTES:
            return messages.UNUSABLE_ROWS
        await self._delete_rows(session, step.table, surplus, delete_rows)
        return result

    async def _delete_rows(
        self, session: SqlSession, table: SqlTable, mask: RowMask, delete_rows: RowDeleter | None
    ) -> None:
        def read_positions(pages: range) -> Awaitable[bytes]:
            query = row_queries.build_position_scan(f"ONLY {table.name}", pages)
            return _fetch_bytes(session, query)

        page_count = await _count_pages(session, table) if mask.any() else 0
        async for positions in locate_rows(mask, page_count, read_positions):
            condition = row_queries.build_position_condition(positions)
            async with self._pacer.admit_statement():
                if delete_rows:
                    await delete_rows(table, condition)
                else:
                    await fetch_fields(session, build_deletion(table, condition))
