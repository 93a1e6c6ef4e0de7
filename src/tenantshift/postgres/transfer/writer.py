"""Stores rows on the target. A superuser's statement evaluates none of the tenant's code.

Within a round, tables are adjusted so that writing to them evaluates no expression. At its end all
tables have their new rows, which an index's function may read. Only then are index entries
computed: as the table's owner, under the database's own settings.
"""

import hashlib
import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence

from tenantshift.postgres.schema.confinement import PARTITION_CHECK, ConfinedWriter, lend_tables
from tenantshift.postgres.schema.index_builds import IndexBuilder
from tenantshift.postgres.schema.settings import build_setting_statement, read_owner_settings
from tenantshift.postgres.schema.tables import ALL_ROWS, SqlTable, build_truncation
from tenantshift.postgres.sql import binary_copy
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.transfer import row_queries, unchecked_input
from tenantshift.postgres.transfer.adjustments import (
    AdjustedRelation,
    Adjustment,
    build_undo_statements,
    read_adjustments,
)
from tenantshift.postgres.transfer.import_pacer import ImportPacer
from tenantshift.postgres.transfer.large_objects import LARGE_OBJECT_TABLES
from tenantshift.postgres.transfer.messages import ImportState, LoadStatistics
from tenantshift.postgres.transfer.server_hashes import (
    WORKER_COUNT,
    WORKER_SETTINGS,
    hash_target_table,
    is_large_table,
)
from tenantshift.postgres.transfer.statistics import load_statistics

MIN_REINDEXED_BYTES = 16 << 20
"""From this size, building all of a table's indexes afterwards is faster than maintaining them."""
MIN_FIRST_ROUND_REINDEXED_BYTES = 512 << 10
"""A smaller table saves less CPU time than syncing its new indexes costs."""
MIN_REPLICATED_REINDEXED_BYTES = 128 << 10
"""The same on a server with standbys. A build writes a tenth of the WAL, if that is compressed."""
MIN_TRUNCATED_BYTES = 1 << 20
MAX_REINSERTED_ROWS = 50_000  # in one statement

# In an earlier release, a worker cannot join a database that accepts no connections.
_FIRST_MINOR_VERSIONS_WITH_WORKERS = {15: 11, 16: 7, 17: 3}
# Each process of a build needs 32 MB. A build that starts without a worker never gets one.
_PARALLEL_BUILD_SETTINGS = f"""{build_setting_statement(WORKER_SETTINGS, is_local=True)},
    set_config('max_parallel_maintenance_workers', least({WORKER_COUNT},
        (current_setting('max_worker_processes')::int - 1) / $build_count)::text, true),
    set_config(name, greatest(setting::int, {64 * 1024 * (WORKER_COUNT + 1)})::text, true)
FROM pg_settings WHERE name = 'maintenance_work_mem'"""
_IDENTIFIER = re.compile(r'((?:"[^"]*")+)|[^".]+')


def format_source(table: SqlTable) -> str:
    return table.routing_parent or f"ONLY {table.name}"


def add_quotes(name: str) -> str:
    """The versions of the source and the target can disagree on which names need quotes."""
    return _IDENTIFIER.sub(lambda match: match[1] or f'"{match[0]}"', name)


def can_use_workers(session: SqlSession, pacer: ImportPacer) -> bool:
    """Parallel workers cannot be paced."""
    major_version, minor_version = divmod(session.info.server_version, 10_000)
    can_join = minor_version >= _FIRST_MINOR_VERSIONS_WITH_WORKERS.get(major_version, 0)
    return can_join and not pacer.has_traffic()


def _build_modification(statement: str, follow_up: str, query: str) -> str:
    """Return a COPY of `query`, which reads the rows that `statement` affects from `changed`."""
    returned = "tableoid, ctid, *" if follow_up else "tableoid, ctid"
    follow_up = follow_up and f", followed AS ({follow_up})"
    return binary_copy.format_copy_out(
        f"WITH changed AS ({statement} RETURNING {returned}){follow_up} {query}"
    )


def build_deletion(table: SqlTable, condition: str) -> str:
    """Return a COPY that deletes the rows that satisfy `condition`, and reports their number."""
    deletion = f"DELETE FROM {format_source(table)} t WHERE {table.row_filter} AND {condition}"
    query = "SELECT concat(count(*), ' deleted rows') FROM changed"
    return _build_modification(deletion, table.after_delete, query)


def build_row_copy(table: SqlTable, condition: str) -> str:
    query = row_queries.build_select(table, format_source(table), condition)
    return binary_copy.format_copy_out(query)


def _build_view_statement(view: SqlTable) -> str:
    """The lock excludes an autovacuum that takes the view for a table, and clears its rule."""
    return (
        f"LOCK {view.name} IN SHARE UPDATE EXCLUSIVE MODE; "
        f"UPDATE pg_class SET relispopulated = {view.size.is_populated} "
        f"WHERE oid = {quote_literal(view.name)}::regclass"
    )


class TargetWriter:
    """`admin_session` writes to system catalogs, and never runs tenant code. `worker_session` does.

    A method that takes a session can run in several at once, after `prepare_tables`.
    """

    writes_directly = True
    """Whether the statements of this module may read and write the tables."""

    def __init__(
        self,
        server: PostgresServer,
        database: str,
        admin_session: SqlSession,
        worker_session: SqlSession,
        pacer: ImportPacer,
        state: ImportState,
    ) -> None:
        self._server = server
        self._database = database
        self._admin = admin_session
        self._pacer = pacer
        self._confined = ConfinedWriter(worker_session)
        self._builder = IndexBuilder(server, database)
        self._settings: dict[str, str] | None = None
        self._shared_adjustments: list[Adjustment] = []
        self._relations: dict[str, list[AdjustedRelation]] = defaultdict(list)  # with partitions
        self.is_first_round = state is ImportState.NEW
        """Whether the tables were empty when the round began."""
        self._follows_interruption = state is ImportState.INTERRUPTED
        self._builder.has_suspended_indexes = self._follows_interruption
        self.undo_statements: list[str] | None = None
        """The statements that reverse an unfinished round's catalog changes. None if none can."""
        self._reset_round()

    def _reset_round(self) -> None:
        self._is_adjusted = False
        self._adjusted_tables: dict[str, SqlTable] = {}
        self._reloaded_names: set[str] = set()
        self._new_positions: dict[int, list[bytes]] = defaultdict(list)  # by relation
        self._reverse_statements: list[str] = []
        self.unanalyzed_names: set[str] = set()

    async def read_catalogs(self) -> None:
        self._shared_adjustments, relations = await read_adjustments(self._admin)
        for relation in relations:
            for name in (relation.name, *relation.ancestors):
                self._relations[add_quotes(name)].append(relation)
        await self.read_undo_statements()

    def expect_suspended_indexes(self, table_names: Iterable[str]) -> None:
        """Have the end of the round build their indexes as their owners, and analyze them."""
        self._builder.has_suspended_indexes = True
        self.unanalyzed_names.update(table_names)

    async def read_undo_statements(self) -> None:
        """Call between two rounds."""
        relations = {r.oid: r for items in self._relations.values() for r in items}.values()
        self.undo_statements = await build_undo_statements(
            self._admin, self._shared_adjustments, relations
        )

    def _get_relations(self, name: str) -> list[AdjustedRelation]:
        return self._relations.get(add_quotes(name), [])

    async def prepare_tables(self, tables: Iterable[SqlTable]) -> None:
        """Adjust the database and `tables`, until the end of the round."""
        new_tables = {
            t.target_name: t for t in tables if t.target_name not in self._adjusted_tables
        }
        adjustments = [] if self._is_adjusted else list(self._shared_adjustments)
        self._is_adjusted = True
        self._adjusted_tables |= new_tables
        for name in new_tables:
            for relation in self._get_relations(name):
                invalidation = relation.build_cache_invalidation()
                adjustments += *relation.storage_adjustments, Adjustment(invalidation, invalidation)
        self._reverse_statements += (adjustment.reverse_statement for adjustment in adjustments)
        await self._execute(adjustment.statement for adjustment in adjustments)
        if self.is_first_round:
            await self._suspend_indexes(new_tables.values())
        elif self._follows_interruption:  # Rows may lack their computed index entries.
            computed = [t for t in new_tables.values() if self._list_computed_relations(t)]
            await self.rebuild_indexes(computed)

    async def _execute(self, statements: Iterable[str]) -> None:
        if texts := list(statements):
            await self._admin.execute(*texts)

    async def rebuild_indexes(self, tables: Collection[SqlTable]) -> None:
        await self._suspend_indexes(tables, keeps_rows=True)

    async def _suspend_indexes(
        self, tables: Collection[SqlTable], keeps_rows: bool = False
    ) -> None:
        tables = [table for table in tables if table.target_name not in self._reloaded_names]
        self._reloaded_names.update(table.target_name for table in tables)
        large_names = [] if keeps_rows else [t.name for t in tables if self.is_reindexed(t)]
        relations = [relation for t in tables for relation in self._get_relations(t.target_name)]
        if names := [r.name for r in relations if r.has_deferred_index] + large_names:
            await self._builder.suspend_indexes(self._admin, names, large_names)

    def is_reindexed(self, table: SqlTable) -> bool:
        size_bytes = table.size.size_bytes
        if size_bytes >= MIN_REINDEXED_BYTES:  # Such a build is too long to be paced.
            return not (self.is_first_round and self._pacer.has_traffic())
        if self._server.has_standbys:
            return self.is_first_round and size_bytes >= MIN_REPLICATED_REINDEXED_BYTES
        return self.is_first_round and size_bytes >= MIN_FIRST_ROUND_REINDEXED_BYTES

    async def clear_table(self, table: SqlTable) -> None:
        await self._suspend_indexes([table])
        is_ordinary = not table.routing_parent and table.name not in LARGE_OBJECT_TABLES
        if is_ordinary and table.size.size_bytes >= MIN_TRUNCATED_BYTES:
            await self._admin.execute(build_truncation(table.name))
        else:
            await binary_copy.fetch_fields(self._admin, build_deletion(table, ALL_ROWS))

    def build_direct_load(self, table: SqlTable) -> str | None:
        """Return a COPY into `table`, unless its rows must be converted or inserted twice."""
        if not table.is_binary or self._list_computed_relations(table):
            return None
        if any(column.has_strict_input for column in table.columns):
            return None
        columns = row_queries.format_column_list(table)
        return binary_copy.format_copy_in(f"{table.target_name} {columns}")

    async def load_rows(self, session: SqlSession, table: SqlTable, data: bytes) -> None:
        if statement := self.build_direct_load(table):
            await binary_copy.write_rows(session, statement, data)
        else:
            await self._insert_rows(session, table, data)

    async def load_and_hash_rows(self, table: SqlTable, data: bytes) -> str:
        positions = await self._insert_rows(self._admin, table, data)
        condition = " OR ".join(
            f"t.tableoid = {oid}::oid AND {row_queries.build_position_condition(items)}"
            for oid, items in positions.items()
        )
        statement = build_row_copy(table, condition or "false")
        return str(await binary_copy.hash_copy(self._admin, statement))

    def _list_computed_relations(self, table: SqlTable) -> list[AdjustedRelation]:
        """Return the relations whose new rows need tenant code at the end of the round."""
        if table.target_name in self._reloaded_names:
            return []
        relations = self._get_relations(table.target_name)
        return [r for r in relations if r.computed_index_oids or r.has_computed_partition_key]

    async def _insert_rows(
        self, session: SqlSession, table: SqlTable, data: bytes
    ) -> dict[int, list[bytes]]:
        """Insert through a temporary table. Return the positions of the rows, by relation."""
        columns = {f"c{index}": column for index, column in enumerate(table.columns)}
        definitions = ", ".join(
            f"{name} {unchecked_input.get_staging_type(c)}" for name, c in columns.items()
        )
        staging = f"pg_temp.tenantshift_{hashlib.sha256(definitions.encode()).hexdigest()[:32]}"
        await session.execute(
            f"CREATE TABLE IF NOT EXISTS {staging} ({definitions})",
            *unchecked_input.build_conversion_functions(table.columns),
        )
        await binary_copy.write_rows(session, binary_copy.format_copy_in(staging), data)
        values = ", ".join(unchecked_input.build_stored_value(c, n) for n, c in columns.items())
        insertion = (
            f"INSERT INTO {table.target_name} {row_queries.format_column_list(table)} "
            f"OVERRIDING SYSTEM VALUE SELECT {values} FROM {staging}"
        )
        relations = self._list_computed_relations(table)
        query = "SELECT tableoid, string_agg(concat(ctid), ' ') FROM changed GROUP BY 1"
        rows = await binary_copy.fetch_fields(
            session,
            *(text for relation in relations for text in relation.build_index_statements(False)),
            _build_modification(insertion, table.after_insert, query),
            *(text for relation in relations for text in relation.build_index_statements(True)),
            f"TRUNCATE {staging}",
        )
        positions = {int.from_bytes(oid): items.split() for oid, items in rows}
        for relation in relations:
            self._new_positions[relation.oid] += positions.get(relation.oid, ())
        return positions

    async def hash_table(self, session: SqlSession, table: SqlTable) -> str:
        statement = None if table.routing_parent else row_queries.build_table_copy(table)
        statement = statement or build_row_copy(table, ALL_ROWS)
        return str(await binary_copy.hash_copy(session, statement))

    async def hash_table_on_server(self, session: SqlSession, table: SqlTable) -> str:
        return await hash_target_table(
            session, table, format_source(table), can_use_workers(self._admin, self._pacer)
        )

    async def list_index_builds(self, table: SqlTable) -> list[str]:
        """Return the statements that can run as soon as all of `table` is loaded."""
        if not self.is_reindexed(table) or table.routing_parent:
            return []
        builds = await self._builder.list_independent_builds(self._admin, table.name)
        if builds and table.size.size_bytes < MIN_REINDEXED_BYTES:
            return [";".join(builds)]  # Each transaction that replaces files scans all buffers.
        if is_large_table(table) and can_use_workers(self._admin, self._pacer):
            settings = _PARALLEL_BUILD_SETTINGS.replace("$build_count", str(len(builds)))
            return [f"{settings}; {build}" for build in builds]
        return builds

    async def load_statistics(self, step: LoadStatistics) -> None:
        await self.prepare_tables([])
        if not await load_statistics(self._admin, step):
            self.unanalyzed_names.update(step.table_names)

    async def finish_round(self, build_sessions: Sequence[SqlSession]) -> None:
        """Compute what depends on the round's rows, and reverse the adjustments."""
        names = [*self._adjusted_tables, *self.unanalyzed_names]
        relations = {r.oid: r for name in names for r in self._get_relations(name)}.values()
        role_adjustments = [r.role_adjustment for r in relations if r.role_adjustment]
        partition_statements = [
            f"UPDATE pg_class SET relispartition = true WHERE oid = {relation.oid}"
            for relation in relations
            if relation.has_computed_partition_key
        ]
        await self._execute([*(a.statement for a in role_adjustments), *partition_statements])
        for name, table in self._adjusted_tables.items():
            for relation in self._get_relations(name):
                try:
                    async with lend_tables(self._admin, relation.loans):
                        await self._evaluate_expressions(table, relation)
                except SqlError as error:
                    error.args = (f"{relation.name}: {error}",)
                    raise
        views = [table for table in self._adjusted_tables.values() if table.is_materialized_view]
        await self._execute([*map(_build_view_statement, views), *self._reverse_statements])
        loans = {n: {r.oid: r.role for r in self._get_relations(n) if r.is_lent} for n in names}
        await self._builder.build_indexes(self._admin, build_sessions, self.unanalyzed_names, loans)
        await self._execute(adjustment.reverse_statement for adjustment in role_adjustments)
        self.is_first_round = self._follows_interruption = False
        self._reset_round()

    async def _evaluate_expressions(self, table: SqlTable, relation: AdjustedRelation) -> None:
        """Insert the new rows again, which computes their index entries and checks their partition.

        An IMMUTABLE function has its statement's snapshot, so it still sees the deleted versions.
        """
        if table.target_name in self._reloaded_names:  # Its indexes will be rebuilt.
            if relation.has_computed_partition_key:
                check = PARTITION_CHECK.format(oid=relation.oid)
                await self._run_confined(relation, check)
            return
        positions, names = self._new_positions[relation.oid], row_queries.join_names(table.columns)
        name = relation.name
        if positions and not relation.has_schema_usage:
            name = await self._confined.create_view(relation.role, name)
        for start in range(0, len(positions), MAX_REINSERTED_ROWS):
            batch = positions[start : start + MAX_REINSERTED_ROWS]
            await self._run_confined(
                relation,
                f"WITH moved AS (DELETE FROM ONLY {name} t "
                f"WHERE {row_queries.build_position_condition(batch)} RETURNING {names or 1}) "
                f"INSERT INTO {name} {row_queries.format_column_list(table)} "
                f"OVERRIDING SYSTEM VALUE SELECT {names} FROM moved",
            )
        if name != relation.name:
            await self._confined.drop_view()

    async def _run_confined(self, relation: AdjustedRelation, statement: str) -> None:
        if self._settings is None:
            settings = await read_owner_settings(self._server, self._database, self._admin)
            self._settings = settings.statement_values | settings.function_values
        await self._confined.execute(
            relation.role, self._settings, relation.name, relation.oid, statement
        )
