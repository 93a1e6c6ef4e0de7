"""Collects a later round's changes, and applies them in one transaction.

The import therefore always equals one snapshot of the source, and an interruption leaves nothing
to undo. See journal/design/postgres-restricted-copies.md.
"""

from collections import Counter
from collections.abc import Sequence

import structlog

from tenantshift.postgres.schema.settings import OwnerSettings, build_setting_statement
from tenantshift.postgres.schema.tables import ALL_ROWS, SqlTable, read_tables
from tenantshift.postgres.sql.binary_copy import fetch_fields, format_copy_out
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.transfer import row_queries
from tenantshift.postgres.transfer.restricted.pending_rows import PendingRows, format_stored_values
from tenantshift.postgres.transfer.restricted.round_statement import (
    WriteMethod,
    build_round_query,
    parse_round_result,
)
from tenantshift.postgres.transfer.restricted.table_facts import (
    Suspension,
    read_shared_suspensions,
    read_table_facts,
)
from tenantshift.postgres.transfer.restricted.write_order import WriteOrder
from tenantshift.postgres.transfer.writer import add_quotes, format_source
from tenantshift.protocol.errors import FailureCause, RefusedError

MAX_REFERENCE_DEPTH = 4
"""A longer chain of rows, such as a linked list, is not followed. Its table is replaced."""
WRITE_COUNT_QUERY = """
SELECT pg_catalog.sum(pg_catalog.pg_stat_get_xact_tuples_inserted(oid)
    + pg_catalog.pg_stat_get_xact_tuples_updated(oid)
    + pg_catalog.pg_stat_get_xact_tuples_deleted(oid))::text
FROM pg_catalog.pg_class WHERE relkind = 'r' AND relpersistence <> 't'
"""
"""Counts the session's writes to tables and system catalogs. Compare it within one transaction."""
_RESET_PATH = "SELECT pg_catalog.set_config('search_path', 'pg_catalog', true)"
# Each pair of tables that store rows, and the condition under which a row `t` refers to a row `p`.
_REFERENCES_QUERY = """
SELECT parent.oid::regclass::text, child.oid::regclass::text, (
    SELECT string_agg(format('p.%I OPERATOR(%s.%s) t.%I',
        referenced.attname, oprnamespace::regnamespace, oprname, own.attname), ' AND ')
    FROM unnest(confkey, conkey, conpfeqop) parts(parent_number, child_number, operator_id)
    JOIN pg_attribute referenced
        ON (referenced.attrelid, referenced.attnum) = (confrelid, parent_number)
    JOIN pg_attribute own ON (own.attrelid, own.attnum) = (conrelid, child_number)
    JOIN pg_operator o ON o.oid = operator_id)
FROM pg_constraint, pg_class parent, pg_class child
WHERE contype = 'f' AND conparentid = 0 AND (parent.relkind, child.relkind) = ('r', 'r')
    AND parent.oid = ANY(confrelid || ARRAY(SELECT relid::oid FROM pg_partition_tree(confrelid)))
    AND child.oid = ANY(conrelid || ARRAY(SELECT relid::oid FROM pg_partition_tree(conrelid)))
"""

logger = structlog.get_logger()


class _StrayWriteError(RefusedError):
    def __init__(self) -> None:
        super().__init__(
            "a function that a check, an index or a generated column calls writes rows or changes "
            "the schema: remove that statement from it",
            cause=FailureCause.TENANT,
        )


def check_write_counts(before: bytes, after: bytes, expected_count: int = 0) -> None:
    """`before` and `after` are results of `WRITE_COUNT_QUERY`."""
    if int(after) - int(before) != expected_count:
        raise _StrayWriteError


class PendingRound:
    """`session` has the staging tables, and must be used by one task at a time."""

    def __init__(self, session: SqlSession, settings: OwnerSettings) -> None:
        self._session = session
        self._settings = settings.statement_values | settings.function_values
        self.planning_path = f"pg_catalog, {self._settings['search_path']}"
        """The planner inlines the functions of a table's indexes, whose bodies can need it."""
        self._tables: dict[str, PendingRows] = {}
        self._order = WriteOrder(session)
        self._shared_suspensions: list[Suspension] | None = None

    def get_source(self, table: SqlTable) -> str:
        """Return a FROM item with the rows that `table` will have."""
        pending = self._tables.get(add_quotes(table.target_name))
        return pending.source if pending else format_source(table)

    def build_read(self, query: str) -> tuple[str, str]:
        """Return statements that plan `query` with the owner's path, and run it without."""
        return (
            build_setting_statement({"search_path": self.planning_path}, is_local=True),
            format_copy_out(f"SELECT * FROM ({query}) q WHERE ({_RESET_PATH}) IS NOT NULL"),
        )

    async def provide_rows(self, table: SqlTable) -> PendingRows:
        name = add_quotes(table.target_name)
        if name not in self._tables:
            facts = await read_table_facts(self._session, name)
            pending = PendingRows(self._session, table, facts, len(self._tables))
            await self._session.execute(pending.build_creation())
            self._tables[name] = pending
        return self._tables[name]

    async def delete_rows(self, table: SqlTable, condition: str) -> int:
        """Return the number of stored rows that satisfy `condition`."""
        pending = await self.provide_rows(table)
        statements = self.build_read(pending.build_position_query(condition))
        return pending.add_deletions(await fetch_fields(self._session, *statements))

    async def discard_changes(self, table: SqlTable) -> None:
        pending = self._tables.get(add_quotes(table.target_name))
        if pending and (statements := pending.build_reset()):
            await self._session.execute(*statements)

    async def apply_changes(self) -> list[str]:
        """Return the tables whose computed indexes must now be rebuilt."""
        if not self._list_changes():
            return []
        if self._shared_suspensions is None:
            self._shared_suspensions = await read_shared_suspensions(self._session)
        groups, names = await self._order.order_writes(self._list_changes())
        try:
            await self._run_writes([(group, WriteMethod.MERGE) for group in groups])
        except (SqlError, _StrayWriteError) as error:
            if isinstance(error, SqlError) and not (error.sqlstate or "").startswith("23"):
                raise  # Only a violated constraint can depend on the method.
            logger.info("round_replaces_referencing_rows", error=str(error))
            await self._session.execute("ROLLBACK")
            await self._add_referencing_rows()
            groups, names = await self._order.order_writes(self._list_changes())
            insertions = ((group, WriteMethod.INSERT) for group in groups)
            await self._run_writes([(self._list_changes(), WriteMethod.DELETE), *insertions])
        return names

    def _list_changes(self) -> list[PendingRows]:
        return [pending for pending in self._tables.values() if pending.has_changes]

    async def _run_writes(self, writes: Sequence[tuple[list[PendingRows], WriteMethod]]) -> None:
        changes = self._list_changes()
        own_suspensions = (item for pending in changes for item in pending.facts.suspensions)
        suspensions = dict.fromkeys([*(self._shared_suspensions or ()), *own_suspensions])
        statements = ["BEGIN", *(suspension.statement for suspension in suspensions)]
        for group, method in writes:
            await self._write_tables(statements, group, method)
            statements = []
        await self._session.execute(
            *(suspension.reverse_statement for suspension in suspensions),
            *(statement for pending in changes for statement in pending.build_reset()),
            "COMMIT",
        )

    async def _write_tables(
        self, preparation: list[str], changes: list[PendingRows], method: WriteMethod
    ) -> None:
        # The planner cannot estimate the pairs, and a nested loop over them would be quadratic.
        planning = {"search_path": self.planning_path, "enable_nestloop": "off"}
        rows = await fetch_fields(
            self._session,
            *preparation,
            "SET CONSTRAINTS ALL IMMEDIATE",
            format_copy_out(WRITE_COUNT_QUERY),
            build_setting_statement(planning, is_local=True),
            format_copy_out(build_round_query(changes, method, self._settings)),
            format_copy_out(WRITE_COUNT_QUERY),
        )
        before, *values, after = (value for (value,) in rows)
        row_count, different_names = parse_round_result(changes, values)
        check_write_counts(before, after, row_count)
        for name in different_names:
            raise RefusedError(
                f"{name} differs on the target, which computes its generated columns again",
                cause=FailureCause.TENANT,
            )

    async def _add_referencing_rows(self) -> None:
        """Have each row that refers to a deleted one deleted and inserted too.

        Rows that have exchanged a unique value cannot be updated, in any order.
        """
        session = self._session
        tables = {add_quotes(name): table for name, table in (await read_tables(session)).items()}
        references = [
            (tables[add_quotes(parent)], tables[add_quotes(child)], condition)
            for parent, child, condition in await session.fetch_rows(_REFERENCES_QUERY)
        ]
        growth_counts, is_complete = Counter[int](), False
        while not is_complete:
            is_complete = True
            for index, (parent, child, reference) in enumerate(references):
                deleted = self._tables.get(add_quotes(parent.target_name))
                if not (deleted and deleted.has_changes):
                    continue
                condition = (
                    f"EXISTS (SELECT FROM (SELECT * FROM {format_source(parent)} t "
                    f"WHERE {deleted.deletion_condition}) p WHERE {reference})"
                )
                is_whole = growth_counts[index] >= MAX_REFERENCE_DEPTH
                if await self._replace_rows(child, ALL_ROWS if is_whole else condition):
                    growth_counts[index] += 1
                    is_complete = False

    async def _replace_rows(self, table: SqlTable, condition: str) -> bool:
        """Return whether `table` had any further row that satisfies `condition`."""
        pending = await self.provide_rows(table)
        remaining = f"NOT {pending.deletion_condition} AND {condition}"
        planning, query = self.build_read(pending.build_position_query(remaining))
        if not (rows := await fetch_fields(self._session, planning, query)):
            return False
        await self._session.execute(
            planning,
            f"INSERT INTO {pending.staging_name} {row_queries.format_column_list(table)} "
            f"SELECT {format_stored_values(table.columns)} FROM {format_source(table)} t "
            f"WHERE {remaining}",
        )
        pending.has_new_rows = True
        pending.is_cleared |= condition == ALL_ROWS
        return bool(pending.add_deletions(rows))
