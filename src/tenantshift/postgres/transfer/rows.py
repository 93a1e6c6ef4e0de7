"""Makes rows on the target equal to those in the source's snapshot, and verifies them."""

import contextlib
import itertools
from collections.abc import AsyncIterator, Iterable, Iterator

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.schema.tables import Literals, Table
from tenantshift.postgres.session import Session, SqlError
from tenantshift.postgres.transfer.changes import ChangeSet
from tenantshift.postgres.transfer.scans import SCAN_BATCH_SIZE, release_locks_afterwards
from tenantshift.postgres.transfer.sender import BATCH_BYTES, StepSender

ALL_ROWS = "true"
MAX_KEY_HASH_COUNT = 750_000
"""As text, this many hashes fit in `MAX_STEP_BYTES`."""
MIN_ANALYZED_BYTES = 1 << 20
"""A smaller table is cheap to scan under any plan, so its statistics are left to autovacuum."""
MIN_OVERLAPPED_SCAN_BYTES = 1 << 20
MAX_GROUP_BYTES = BATCH_BYTES


def _is_small_and_plain(table: Table) -> bool:
    is_special = table.is_materialized_view or table.is_extension_member or table.write_adjustments
    return table.size_bytes <= MAX_GROUP_BYTES and not is_special


def _group_small_tables(tables: Iterable[Table]) -> Iterator[list[Table]]:
    group: list[Table] = []
    for table in tables:
        group.append(table)
        if len(group) == SCAN_BATCH_SIZE or sum(t.size_bytes for t in group) >= MAX_GROUP_BYTES:
            yield group
            group = []
    if group:
        yield group


class RowCopier:
    def __init__(self, session: Session, sender: StepSender) -> None:
        self._session = session
        self._sender = sender

    async def fill_tables(self, tables: list[Table]) -> None:
        """Copy tables for the first time."""
        digests: list[tuple[Table, str]] = []
        for group in _group_small_tables(filter(_is_small_and_plain, tables)):
            await self._sender.wait_for_capacity(2)  # The group must not wait with its locks.
            # TRUNCATE ignores snapshots, so a table stays locked from its copy to its digest.
            async with release_locks_afterwards(self._session):
                with self._sender.allow_parallel_steps(True):
                    for table in group:
                        await self._send_rows(table, ALL_ROWS)
                queries = ", ".join(f"({table.build_digest_query(ALL_ROWS)})" for table in group)
                (row,) = await self._session.fetch_rows(f"SELECT {queries}")
            digests += zip(group, row, strict=True)
        for table in itertools.filterfalse(_is_small_and_plain, tables):
            async with release_locks_afterwards(self._session):
                await self._fill_table(table)
        for table in tables:
            if table.size_bytes >= MIN_ANALYZED_BYTES:
                await self._analyze_table(table)
        with self._sender.allow_parallel_steps(True):  # Between copies, they would idle sessions.
            for table, digest in digests:
                await self._sender.add_query(table.name, table.build_digest_query(ALL_ROWS))
                self._sender.expect_result(table.name, digest)

    async def _fill_table(self, table: Table) -> None:
        if table.is_materialized_view or table.is_extension_member:
            await self.replace_table(table)
            return
        with self._sender.allow_parallel_steps(not table.write_adjustments):
            async with self._adjust_for_writes(table):
                await self.copy_rows(table, ALL_ROWS)

    async def _analyze_table(self, table: Table) -> None:
        with self._sender.allow_parallel_steps(not table.write_adjustments):
            async with self._adjust_for_writes(table):  # ANALYZE evaluates index expressions.
                await self._sender.add_statements(table.name, f"ANALYZE {table.name}")

    async def replace_table(self, table: Table) -> None:
        if table.is_materialized_view:
            await self._replace_materialized_view(table)
            return
        async with self._adjust_for_writes(table):
            await self._sender.add_statements(table.name, table.build_delete(ALL_ROWS))
            await self.copy_rows(table, ALL_ROWS)

    async def apply_changes(self, changes: ChangeSet) -> set[str]:
        """Return the names of the changed tables."""
        if changes.spooled_batch_count:
            # A row may take a unique value from a row of a later batch, so delete them all first.
            for table, keys in changes.iterate_rows():
                if table.key:
                    async with self._adjust_for_writes(table):
                        await self._delete_keys(table, keys)
        names = set()
        for table, rows in changes.iterate_rows():
            names.add(table.name)
            async with self._adjust_for_writes(table):
                if table.key:
                    await self.copy_rows(table, await self._delete_keys(table, rows))
                else:
                    await self._compare_queries(table, *table.build_append(rows))
        return names

    async def delete_surplus_rows(self, table: Table) -> None:
        """The target has all of the source's rows. Delete any others."""
        count_query = f"SELECT count(*)::text FROM ONLY {table.name}"
        row_count = await self._session.fetch_value(count_query)
        if await self._sender.fetch_value(table.name, count_query) == row_count:
            return
        if int(row_count) > MAX_KEY_HASH_COUNT:
            await self.replace_table(table)
            return
        key_hash = table.build_key_hash()
        hashes = await self._session.fetch_value(
            f"SELECT ARRAY(SELECT {key_hash} FROM ONLY {table.name})::text"
        )
        condition = f"""t.ctid = ANY(ARRAY(
            SELECT position FROM (SELECT ctid, {key_hash} FROM ONLY {table.name}) k(position, hash)
            WHERE NOT EXISTS (SELECT FROM unnest('{hashes}'::int8[]) kept WHERE kept = hash)))"""
        async with self._adjust_for_writes(table):
            await self._sender.add_statements(table.name, table.build_delete(condition))
        await self._sender.add_query(table.name, count_query)
        self._sender.expect_result(table.name, row_count)

    async def copy_rows(self, table: Table, condition: str) -> None:
        """Copy rows that the target lacks."""
        await self._send_rows(table, condition)
        await self.verify_rows(table, condition)

    async def _send_rows(self, table: Table, condition: str) -> None:
        try:
            async for data in self._session.copy_out(table.build_copy_out(condition)):
                await self._sender.add_rows(table.name, table.build_copy_in(), data)
        except SqlError as error:
            raise SqlError(f"cannot read {table.name}: {error}") from None

    async def verify_rows(self, table: Table, condition: str) -> None:
        query = table.build_digest_query(condition)
        is_slow = condition == ALL_ROWS and table.size_bytes >= MIN_OVERLAPPED_SCAN_BYTES
        await self._compare_queries(table, query, query, is_slow)

    async def _compare_queries(
        self, table: Table, source_query: str, target_query: str, is_slow: bool = False
    ) -> None:
        await self._sender.add_query(table.name, target_query)
        if is_slow:
            await self._sender.flush()  # Both servers then scan at the same time.
        self._sender.expect_result(table.name, await self._session.fetch_value(source_query))

    async def _delete_keys(self, table: Table, keys: list[Literals]) -> str:
        condition = table.build_key_condition(dict.fromkeys(keys))
        await self._sender.add_statements(table.name, table.build_delete(condition))
        return condition

    @contextlib.asynccontextmanager
    async def _adjust_for_writes(self, table: Table) -> AsyncIterator[None]:
        adjustments = table.write_adjustments
        await self._sender.add_statements(table.name, *(a.statement for a in adjustments))
        yield
        await self._sender.add_statements(table.name, *(a.reverse_statement for a in adjustments))

    async def _replace_materialized_view(self, view: Table) -> None:
        """REFRESH would give newer rows than the source has, and COPY accepts only a table."""
        row = f"oid = {quote_literal(view.name)}::regclass"
        await self._sender.add_statements(
            view.name, f"REFRESH MATERIALIZED VIEW {view.name} WITH NO DATA"
        )
        if not await self._session.fetch_value(f"SELECT relispopulated FROM pg_class WHERE {row}"):
            return
        update = "UPDATE pg_class SET (relkind, relhasrules, relispopulated) ="
        await self._sender.add_statements(view.name, f"{update} ('r', false, true) WHERE {row}")
        await self.copy_rows(view, ALL_ROWS)
        await self._sender.add_statements(view.name, f"{update} ('m', true, true) WHERE {row}")
