"""Makes rows on the target equal to those in the source's snapshot, and verifies them."""

import contextlib
from collections.abc import AsyncIterator

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.schema.tables import Literals, Table
from tenantshift.postgres.session import Session, SqlError
from tenantshift.postgres.transfer.changes import ChangeSet
from tenantshift.postgres.transfer.sender import BATCH_BYTES, StepSender

ALL_ROWS = "true"
EMPTY_DIGEST = "0 rows, hash 0"


class RowCopier:
    def __init__(self, session: Session, sender: StepSender) -> None:
        self._session = session
        self._sender = sender

    async def replace_table(self, table: Table, is_target_empty: bool = False) -> str:
        """Copy the whole table, and return its digest."""
        if table.is_materialized_view:
            return await self._replace_materialized_view(table)
        async with self._suspend_replica_actions(table):
            if not is_target_empty:
                await self._sender.add_statements(table.name, table.build_delete(ALL_ROWS))
            return await self.copy_rows(table, ALL_ROWS)

    async def apply_changes(self, changes: ChangeSet) -> set[str]:
        """Return the names of the changed tables."""
        if changes.spooled_batch_count:
            # A row may take a unique value from a row of a later batch, so delete them all first.
            for table, keys in changes.iterate_rows():
                if table.key:
                    async with self._suspend_replica_actions(table):
                        await self._delete_keys(table, keys)
        names = set()
        for table, rows in changes.iterate_rows():
            names.add(table.name)
            async with self._suspend_replica_actions(table):
                if table.key:
                    await self.copy_rows(table, await self._delete_keys(table, rows))
                else:
                    await self._compare_queries(table, *table.build_append(rows))
        return names

    async def copy_rows(self, table: Table, condition: str) -> str:
        """Copy rows that the target lacks, and return their digest."""
        try:
            async for data in self._session.copy_out(table.build_copy_out(condition)):
                await self._sender.add_rows(table.name, table.build_copy_in(), data)
        except SqlError as error:
            raise SqlError(f"cannot read {table.name}: {error}") from None
        return await self.verify_rows(table, condition)

    async def verify_rows(self, table: Table, condition: str) -> str:
        query = table.build_digest_query(condition)
        is_slow = condition == ALL_ROWS and table.size_bytes > BATCH_BYTES
        return await self._compare_queries(table, query, query, is_slow)

    async def _compare_queries(
        self, table: Table, source_query: str, target_query: str, is_slow: bool = False
    ) -> str:
        await self._sender.add_query(table.name, target_query)
        if is_slow:
            await self._sender.flush()  # Both servers then scan at the same time.
        digest: str = await self._session.fetch_value(source_query)
        self._sender.expect_result(table.name, digest)
        return digest

    async def _delete_keys(self, table: Table, keys: list[Literals]) -> str:
        condition = table.build_key_condition(dict.fromkeys(keys))
        await self._sender.add_statements(table.name, table.build_delete(condition))
        return condition

    @contextlib.asynccontextmanager
    async def _suspend_replica_actions(self, table: Table) -> AsyncIterator[None]:
        alter, actions = f"ALTER TABLE ONLY {table.name}", table.replica_actions
        await self._sender.add_statements(table.name, *(f"{alter} DISABLE {a}" for a in actions))
        yield
        await self._sender.add_statements(
            table.name, *(f"{alter} ENABLE {mode} {action}" for action, mode in actions.items())
        )

    async def _replace_materialized_view(self, view: Table) -> str:
        """REFRESH would give newer rows than the source has, and COPY accepts only a table."""
        row = f"oid = {quote_literal(view.name)}::regclass"
        await self._sender.add_statements(
            view.name, f"REFRESH MATERIALIZED VIEW {view.name} WITH NO DATA"
        )
        if not await self._session.fetch_value(f"SELECT relispopulated FROM pg_class WHERE {row}"):
            return EMPTY_DIGEST
        update = "UPDATE pg_class SET (relkind, relhasrules, relispopulated) ="
        await self._sender.add_statements(view.name, f"{update} ('r', false, true) WHERE {row}")
        digest = await self.copy_rows(view, ALL_ROWS)
        await self._sender.add_statements(view.name, f"{update} ('m', true, true) WHERE {row}")
        return digest
