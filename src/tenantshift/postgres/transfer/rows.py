"""Makes rows on the target equal to those in the source's snapshot, and verifies them.

The target reads back what it has stored, and its hash must equal that of the rows that were sent.
The number of rows that each key lookup finds, on either server, must equal the number of changes.
"""

import re
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence

from tenantshift.postgres.schema.tables import SqlTable
from tenantshift.postgres.sql.binary_copy import RowChunk, RowDigest
from tenantshift.postgres.transfer import row_queries
from tenantshift.postgres.transfer.changes import ChangeSet, LocatorKind, NewRows
from tenantshift.postgres.transfer.messages import (
    ClearTable,
    DeleteRows,
    FinishTable,
    HashRows,
    HashTable,
    LoadRows,
    VerifyTable,
)
from tenantshift.postgres.transfer.range_reads import is_read_in_ranges, read_in_ranges
from tenantshift.postgres.transfer.reader import SourceReader
from tenantshift.postgres.transfer.sender import (
    BATCH_BYTES,
    MAX_EARLY_BYTES,
    MAX_SMALL_TABLE_BYTES,
    StepSender,
)
from tenantshift.postgres.transfer.server_hashes import hash_source_tables, is_large_table

_OID_TYPE = re.compile(r"reg[a-z]+(\[\])?")


def _group_by_target(tables: Iterable[SqlTable]) -> Iterable[list[SqlTable]]:
    groups = defaultdict(list)
    for table in tables:
        groups[table.target_name].append(table)
    return groups.values()


def describe_table(table: SqlTable) -> str:
    """The OID of a dropped object travels as a number, which can name an object of the target."""
    if names := " or ".join(c.name for c in table.columns if _OID_TYPE.fullmatch(c.type_name)):
        return f"{table.target_name} (whose column {names} may have the OID of a dropped object)"
    return table.target_name


def build_locator_condition(
    table: SqlTable, kind: LocatorKind, locators: list[bytes]
) -> str | None:
    """Return the condition that selects the rows, or None if `locators` are their values."""
    match kind:
        case LocatorKind.KEY:
            return row_queries.build_key_condition(table, locators)
        case LocatorKind.POSITION:
            positions = row_queries.build_position_condition(locators)
            return f"{positions} AND {row_queries.build_file_condition(table)}"
        case LocatorKind.VALUES:
            return None


class RowCopier:
    """A list of whole tables must have all partitions of a `routing_parent`, or none."""

    def __init__(self, reader: SourceReader, sender: StepSender) -> None:
        self._reader = reader
        self._sender = sender
        self._tables_with_unreliable_index: set[str] = set()
        self.row_count = 0
        """The number of rows that have been sent or deleted."""

    async def fill_tables(self, tables: Sequence[SqlTable]) -> None:
        """Copy tables for the first time."""
        cleared = [t for t in tables if t.is_extension_member or t.is_materialized_view]
        cleared_names = {table.target_name for table in cleared}
        others = [t for t in tables if t.target_name not in cleared_names and t.size.page_count]
        await self._copy_tables(others)  # These can be loaded before the schema is confirmed.
        await self.replace_tables([t for t in tables if t.target_name in cleared_names])

    async def replace_tables(self, tables: Sequence[SqlTable]) -> None:
        """Extensions' tables are complete first, because an input function can read them."""
        first_names = {table.target_name for table in tables if table.is_extension_member}
        for is_first in (True, False):
            selected = [t for t in tables if (t.target_name in first_names) == is_first]
            for table, *_ in _group_by_target(selected):
                await self._sender.add_step(ClearTable(table.target_name, table))
            await self._copy_tables(selected)

    async def _copy_tables(self, tables: Sequence[SqlTable]) -> None:
        """The largest table comes first, so that its indexes are built while the others load."""
        steps, large_tables = [], []
        for group in sorted(_group_by_target(tables), key=lambda group: -group[0].size.size_bytes):
            digest = RowDigest()
            for table in group:
                read_table = read_in_ranges if is_read_in_ranges(table) else SourceReader.read_table
                chunks = read_table(self._reader, table)
                digest = digest.combine(await self.send_rows(table, chunks, is_parallel=True))
            step = FinishTable(describe_table(table), table, str(digest))
            if is_large_table(table) and len(group) == 1:
                large_tables.append(table)
                await self._sender.add_step(FinishTable(step.subject, table, None))
            elif MAX_SMALL_TABLE_BYTES < table.size.size_bytes <= MAX_EARLY_BYTES:
                steps.append(step)  # Its indexes would be built before the schema is confirmed.
            else:
                await self._sender.add_step(step)
        for step in steps:
            await self._sender.add_step(step)
        for table in large_tables:
            await self._sender.flush()
            (digest,) = (await hash_source_tables(self._reader, [table])).values()
            if not await self._reader.find_outdated_tables([table]):
                await self._sender.add_step(VerifyTable(describe_table(table), table, str(digest)))

    async def verify_tables(self, tables: Sequence[SqlTable]) -> None:
        """Compare all rows, which also detects a change that was never found."""
        digests = await self.hash_on_both_servers(tables)
        outdated_names = await self._reader.find_outdated_tables(tables)
        for group in _group_by_target(tables):
            name, is_outdated = group[0].target_name, any(t.name in outdated_names for t in group)
            self._sender.expect_result(name, None if is_outdated else str(digests[name]))

    async def hash_on_both_servers(self, tables: Sequence[SqlTable]) -> dict[str, RowDigest]:
        """Return the source's digests by `target_name`, in the order of the target's results."""
        digests = dict.fromkeys((table.target_name for table in tables), RowDigest())
        for table, *_ in _group_by_target(tables):
            await self._sender.add_step(HashTable(table.target_name, table))
        if tables:
            await self._sender.flush()
        own_digests = await hash_source_tables(self._reader, tables)
        for table in tables:
            digests[table.target_name] = digests[table.target_name].combine(own_digests[table.name])
        return digests

    async def apply_changes(self, changes: ChangeSet, tables: Sequence[SqlTable]) -> list[SqlTable]:
        """Return those of `tables` in which a lookup missed a row. They must be replaced.

        All old rows are deleted first. The target then never has a row that is not in the new
        snapshot together with one that is new, so no unique or exclusion constraint can fail.
        """
        for table in tables:
            for keys in changes.iterate_old_keys(table.name):
                step = DeleteRows(table.name, table, keys)
                await self._sender.add_step(step, sum(map(len, keys)))
                self._sender.expect_result(table.name, f"{len(keys)} deleted rows")
                self.row_count += len(keys)
        failed_tables = []
        for table in sorted(tables, key=lambda t: not t.is_extension_member):  # as in a replacement
            for rows in changes.iterate_new_rows(table.name):
                if not await self._copy_new_rows(table, changes.locator_kinds, rows):
                    self._tables_with_unreliable_index.add(table.name)
                    failed_tables.append(table)
                    break
        return failed_tables

    async def _copy_new_rows(
        self, table: SqlTable, locator_kinds: Mapping[str, LocatorKind], rows: NewRows
    ) -> bool:
        """Return whether the source found as many rows as it was given."""
        chunks = self._read_new_rows(table, locator_kinds[table.name], rows.locators)
        digest = await self.send_rows(table, chunks, is_hashed=not table.key)
        if digest.row_count != len(rows.locators):
            return False
        if table.key:
            step = HashRows(table.name, table, rows.keys)
            await self._sender.add_step(step, sum(map(len, rows.keys)))
            self._sender.expect_result(table.name, str(digest))
        return True

    def _read_new_rows(
        self, table: SqlTable, kind: LocatorKind, locators: list[bytes]
    ) -> AsyncIterator[RowChunk]:
        if condition := build_locator_condition(table, kind, locators):
            is_unreliable = table.name in self._tables_with_unreliable_index
            uses_indexes = kind is not LocatorKind.KEY or not is_unreliable
            return self._reader.read_rows(table, condition, uses_indexes)
        types = [column.transfer_type for column in table.columns]
        return self._reader.read_query(table.name, row_queries.build_values(types, locators), types)

    async def send_rows(
        self,
        table: SqlTable,
        chunks: AsyncIterator[RowChunk],
        is_parallel: bool = False,
        is_hashed: bool = False,
    ) -> RowDigest:
        """A small table is read to its end first, so that a slow target prolongs no lock."""
        digest = RowDigest()
        buffered: list[RowChunk] = []

        async def send_buffered() -> None:
            for chunk in buffered:
                step = LoadRows(table.name, table, chunk.data, is_hashed, is_parallel=is_parallel)
                await self._sender.add_rows(step)
                if is_hashed:
                    self._sender.expect_result(table.name, str(chunk.digest))
            buffered.clear()

        async for chunk in chunks:
            digest = digest.combine(chunk.digest)
            buffered.append(chunk)
            if sum(len(chunk.data) for chunk in buffered) > BATCH_BYTES:
                await send_buffered()
        await send_buffered()
        self.row_count += digest.row_count
        return digest
