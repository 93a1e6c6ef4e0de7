"""Reads a tenant's relations on the source, without running its code as a superuser."""

from collections import defaultdict, deque
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Collection,
    Container,
    Mapping,
    Sequence,
)
from typing import Any, NamedTuple

from tenantshift.postgres.schema.confinement import (
    SUBSTITUTE_ROLE,
    SUPPRESS_EVENT_TRIGGERS,
    build_confined_query,
    build_read_function,
    create_substitute_role,
)
from tenantshift.postgres.schema.differences import format_acceptance_fix, is_accepted
from tenantshift.postgres.schema.session_language import provide_language
from tenantshift.postgres.schema.settings import build_setting_statement
from tenantshift.postgres.schema.stamp import SchemaChangedError
from tenantshift.postgres.schema.substitute_owner import (
    INLINING_ROLE,
    SUBSTITUTE_OWNER,
    explain_error,
    is_permission_error,
)
from tenantshift.postgres.schema.tables import (
    ALL_ROWS,
    BASE_TYPES,
    SqlTable,
    find_tables_newer_than_snapshot,
)
from tenantshift.postgres.schema.unsupported import read_accepted_differences
from tenantshift.postgres.sql.binary_copy import (
    RowChunk,
    format_copy_out,
    normalize_arrays,
    read_chunks,
)
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.postgres.transfer import row_queries
from tenantshift.postgres.transfer.lock_watchdog import is_cancellation
from tenantshift.postgres.transfer.read_views import (
    EVENT_TRIGGER_QUERY,
    VIEW_BATCH_SIZE,
    ReadView,
    create_read_views,
    drop_read_views,
)
from tenantshift.protocol.errors import FailureCause, RefusedError

RELATION_BATCH_SIZE = 100
"""With its indexes, a batch takes a few hundred of a default server's 6,400 lock table entries."""
MAX_QUERY_BYTES = 32 << 20
"""A larger table is read in parts, between which a migration can lock it."""
MAX_BUFFERED_BYTES = 2 * MAX_QUERY_BYTES
MAX_REPETITION_COUNT = 20
MAX_INSPECTED_TABLE_COUNT = VIEW_BATCH_SIZE // 2
"""Each table needs up to two views, and only the first batch of them ends with its session."""

_WITHOUT_INDEXES = {f"enable_{scan}": "off" for scan in ("indexscan", "bitmapscan", "nestloop")}
_WITHOUT_INDEXES["work_mem"] = f"{MAX_BUFFERED_BYTES >> 10}kB"  # for a confined query's result
_CHANGED_RELATION_SQLSTATES = ("42P01", "42703", "42804")  # no relation, no column, another type
_ALL_RELATIONS = "the tables and sequences"
_CATALOG_PREFIX = "pg_catalog.pg_"

# The reading role is the owner, or a superuser's substitute. It is that superuser only if the
# substitute cannot name the columns' types, and no other role has a function. The session's own
# read functions do not count.
_ACCESS_QUERY = f"""
WITH RECURSIVE {BASE_TYPES},
type_schemas AS (
    SELECT attrelid, array_agg(DISTINCT typnamespace) AS schemas
    FROM pg_attribute LEFT JOIN domains ON type_id = atttypid
    JOIN pg_type t ON t.oid = coalesce(base_id, atttypid)
    WHERE attrelid >= 16384 AND attnum > 0 AND atttypid >= 16384 AND t.oid >= 16384 GROUP BY 1),
superusers AS (SELECT oid FROM pg_roles WHERE rolsuper)
SELECT format('%I.%I', nspname, relname), c.oid, reader, reader::regrole::text,
    reader = relowner AND reader NOT IN (TABLE superusers)
    AND NOT (relrowsecurity AND relforcerowsecurity)
    AND has_table_privilege(reader, c.oid, 'SELECT')
    AND has_schema_privilege(reader, n.oid, 'USAGE'),
    relkind = 'S', inliner, inliner::regrole::text
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
LEFT JOIN type_schemas ON attrelid = c.oid, LATERAL (
    SELECT reader FROM unnest(ARRAY[relowner, CASE WHEN relowner IN (TABLE superusers)
        THEN coalesce({SUBSTITUTE_OWNER}, '{SUBSTITUTE_ROLE}'::regrole) END]::oid[]) reader
    WHERE CASE WHEN relowner NOT IN (TABLE superusers) THEN reader = relowner
        ELSE reader <> relowner OR NOT EXISTS (
            SELECT FROM pg_proc WHERE oid >= 16384 AND proowner NOT IN (TABLE superusers)
                AND pronamespace <> pg_my_temp_schema()) END
    ORDER BY EXISTS (
        SELECT FROM unnest(schemas) id WHERE NOT has_schema_privilege(reader, id, 'USAGE')),
        reader IN (TABLE superusers)
    LIMIT 1) chosen, LATERAL (
    SELECT CASE WHEN reader = '{SUBSTITUTE_ROLE}'::regrole THEN {INLINING_ROLE} END OFFSET 0
) inlining(inliner)
WHERE relkind IN ('r', 'm', 'S') AND relpersistence <> 't' AND c.oid >= 16384
"""
# Otherwise the substitute would count as one of the tenant's roles.
_DELETE_ROLE_DEPENDENCIES = f"""
DELETE FROM pg_shdepend WHERE refobjid = '{SUBSTITUTE_ROLE}'::regrole
    AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
"""


class _Access(NamedTuple):
    role_oid: int | None  # None for a system catalog, which has no tenant code
    source: str
    preparation: tuple[str, ...] = ()
    """Statements after which the session has cached the inlined expressions of its indexes."""


class QueryGroup(NamedTuple):
    queries: Mapping[str, str]  # by the name of the relation that each reads
    type_name: str  # of each query's single value


def _normalize_rows(table: SqlTable, chunk: RowChunk) -> RowChunk:
    indexes = {i for i, column in enumerate(table.columns) if column.transfer_type.endswith("[]")}
    return normalize_arrays(chunk, indexes) if indexes else chunk


class SourceReader:
    """Each read is one round trip in the session's snapshot, and then releases its locks.

    A query runs as the relation's owner. If that is a superuser, or may not read every row, an
    unprivileged role reads through a superuser's temporary view.
    """

    def __init__(
        self,
        session: SqlSession,
        search_path: str,
        find_change: Callable[[], Awaitable[object]] | None = None,
    ) -> None:
        """`search_path` is that of the database's own sessions.

        `find_change` tells an error that DDL has caused from one that a function has raised.
        """
        self._session = session
        self._search_path = search_path
        self._find_change = find_change
        self._access: dict[str, _Access] = {}
        self._access_rows: list[tuple[Any, ...]] = []
        self._has_preparation = False
        self._prepared_names: set[str] | None = None
        self._accepted_differences: set[str] = set()
        self.stale_names: set[str] = set()
        """Relations that DDL has changed since the snapshot, so that a read has omitted rows."""

    async def reset_session(self) -> None:
        """Repeat `prepare_session` after a schema change."""
        await self._session.execute("DEALLOCATE ALL", "DISCARD TEMP")
        self._access, self._prepared_names = {}, None
        await self.prepare_session()

    async def prepare_session(self, inspected_tables: Container[str] | None = None) -> None:
        """Create the temporary objects. The session must not be in a transaction.

        With `inspected_tables`, it reads only those, and does not disturb an export.
        """
        if trigger := await self._session.fetch_value(EVENT_TRIGGER_QUERY):
            raise RefusedError(
                f"event trigger {trigger} would fire during the copy: disable it during the move",
                cause=FailureCause.TENANT,
            )
        await create_substitute_role(self._session)
        self._accepted_differences = await read_accepted_differences(self._session)
        roles, views = {}, []
        self._access_rows = await self._session.fetch_rows(_ACCESS_QUERY)
        for (
            name,
            oid,
            role_oid,
            role,
            is_direct,
            is_sequence,
            inliner_oid,
            inliner,
        ) in self._access_rows:
            if inspected_tables is not None and name not in inspected_tables:
                continue
            roles[role_oid], view = role, ReadView(name, oid, role_oid, is_sequence)
            preparation: tuple[str, ...] = ()
            if inliner_oid:
                roles[inliner_oid], self._has_preparation = inliner, True
                views.append(ReadView(name, oid, inliner_oid, is_sequence=False, is_empty=True))
                query = f"SELECT FROM {views[-1].name}"
                query = build_confined_query(inliner_oid, self._search_path, query, [])
                preparation = format_copy_out(query), "ROLLBACK TO scan"
            source = f"ONLY {name}" if is_direct else view.source
            self._access[name] = _Access(role_oid, source, preparation)
            if not is_direct:
                views.append(view)
        if len(roles) == 1:  # One role's function could replace another role's statement.
            self._prepared_names = set()
        language = await provide_language(self._session)
        functions = [
            text for role in roles.items() for text in build_read_function(*role, language)
        ]
        if not self._session.is_superuser:  # `find_read_blockers` refuses whatever needs a view.
            await self._session.execute(*functions)
            return
        await self._session.execute(SUPPRESS_EVENT_TRIGGERS, *functions, _DELETE_ROLE_DEPENDENCIES)
        if inspected_tables is None:
            await drop_read_views(self._session)
        try:
            await create_read_views(self._session, views, language)
        except SqlError as error:
            if error.sqlstate in _CHANGED_RELATION_SQLSTATES:
                raise SchemaChangedError(str(error)) from None
            raise

    async def check_relations_unchanged(self) -> None:
        """Run in the first snapshot. The schema stamp detects only the changes after it."""
        rows = await self._session.fetch_rows(_ACCESS_QUERY)
        expected, actual = ({row[0]: row for row in items} for items in (self._access_rows, rows))
        for name in sorted(expected.keys() | actual.keys()):
            if expected.get(name) != actual.get(name):
                raise SchemaChangedError(f"relation {name}")

    def _get_access(self, name: str) -> _Access:
        if name in self._access:
            return self._access[name]
        if name.startswith(_CATALOG_PREFIX):
            return _Access(None, name)
        raise SchemaChangedError(f"relation {name}")

    def get_source(self, name: str) -> str:
        """Return the FROM item by which a query must refer to the relation `name`."""
        return self._get_access(name).source

    async def _run_statements(
        self, statements: Sequence[str], prepared_names: Collection[str]
    ) -> AsyncIterator[RowChunk]:
        """Buffer the result, so that a slow consumer holds no lock and a repetition is possible.

        A cache invalidation may undo their `preparation`, and a migration may cancel them.
        """
        statements = "SAVEPOINT scan", *statements, "ROLLBACK TO scan", "RELEASE scan"
        remaining_count = MAX_REPETITION_COUNT
        while True:
            chunks, size_bytes = deque[RowChunk](), 0
            try:
                async for chunk in read_chunks(self._session, *statements):
                    chunks.append(chunk)
                    size_bytes += len(chunk.data)
                    while chunks and size_bytes > MAX_BUFFERED_BYTES:
                        remaining_count = 0
                        yield chunks.popleft()
                break
            except SqlError as error:
                await self._session.execute("ROLLBACK TO scan", "RELEASE scan")
                is_undone = self._has_preparation and is_permission_error(error)
                if not (remaining_count and (is_undone or is_cancellation(error))):
                    raise
                remaining_count -= 1
                await self._deallocate_statements(prepared_names)
        while chunks:
            yield chunks.popleft()

    async def _deallocate_statements(self, names: Collection[str]) -> None:
        """A rollback does not undo PREPARE."""
        query = "SELECT name FROM pg_prepared_statements WHERE name = ANY(%s)"
        for (name,) in await self._session.fetch_rows(query, list(names)) if names else ():
            await self._session.execute(f"DEALLOCATE {name}")

    async def _read_statements(
        self, name: str, *statements: str, prepared_names: Collection[str] = ()
    ) -> AsyncIterator[RowChunk]:
        try:
            async for chunk in self._run_statements(statements, prepared_names):
                yield chunk
        except SqlError as error:
            may_be_ddl = error.sqlstate in _CHANGED_RELATION_SQLSTATES
            if may_be_ddl and self._find_change and await self._find_change():
                self.stale_names.add(name)
                return
            failure = SqlError(f"cannot read {name}: {explain_error(error)}")
            failure.sqlstate = error.sqlstate
            raise failure from None

    def read_query(
        self,
        name: str,
        query: str,
        column_types: Sequence[str],
        settings: Mapping[str, str] = {},
        is_parallel: bool = False,
    ) -> AsyncIterator[RowChunk]:
        """Yield the rows of `query`, which runs as the role that reads the relation `name`."""
        role_oid, _, preparation = self._get_access(name)
        if role_oid is not None:
            query = build_confined_query(
                role_oid, self._search_path, query, column_types, is_parallel=is_parallel
            )
        # The superuser's own part of the query must not resolve names in the tenant's path.
        settings = {key: value for key, value in settings.items() if key != "search_path"}
        setup = [build_setting_statement(settings, is_local=True)] if settings else []
        return self._read_statements(name, *preparation, *setup, format_copy_out(query))

    async def has_row(self, name: str, query: str, settings: Mapping[str, str] = {}) -> bool:
        """`query` has no columns."""
        return bool([chunk async for chunk in self.read_query(name, query, [], settings)])

    async def evaluate_queries(self, *groups: QueryGroup) -> dict[str, bytes]:
        """Return the single value of each query, by the name of its relation.

        This takes one round trip, and a repeated call reuses the plans. The value of a stale
        relation is empty.
        """
        statements: list[str] = []
        ordered_names: list[str] = []
        known_names = set(self._prepared_names or ())
        for queries, type_name in groups:
            names_by_role = defaultdict(list)
            for name in queries:
                names_by_role[self._get_access(name).role_oid].append(name)
            for role_oid, names in names_by_role.items():
                ordered_names += names
                for start in range(0, len(names), RELATION_BATCH_SIZE):
                    batch = []
                    for name in names[start : start + RELATION_BATCH_SIZE]:
                        statements += self._get_access(name).preparation
                        batch.append(queries[name])
                    statements += self._build_batch(role_oid, batch, type_name), "ROLLBACK TO scan"
        if not statements:
            return {}
        subject = ordered_names[0] if len(ordered_names) == 1 else _ALL_RELATIONS
        new_names = (self._prepared_names or set()) - known_names
        chunks = self._read_statements(subject, *statements, prepared_names=new_names)
        results = [value async for chunk in chunks for (value,) in chunk.parse_rows()]
        if len(results) == len(ordered_names):
            return dict(zip(ordered_names, results, strict=True))
        if len(ordered_names) == 1:
            return {subject: b""}
        # A failed statement may not have been prepared.
        await self._session.execute("DEALLOCATE ALL")
        self._prepared_names = None if self._prepared_names is None else set()
        values: dict[str, bytes] = {}
        for half in (set(ordered_names[::2]), set(ordered_names[1::2])):
            values |= await self.evaluate_queries(
                *(
                    QueryGroup({n: query for n, query in queries.items() if n in half}, type_name)
                    for queries, type_name in groups
                )
            )
        return values

    def _build_batch(self, role_oid: int | None, queries: list[str], type_name: str) -> str:
        query = f"SELECT pg_catalog.unnest(ARRAY[({'), ('.join(queries)})])"
        if role_oid is not None:
            query = build_confined_query(
                role_oid, self._search_path, query, [type_name], self._prepared_names
            )
        return format_copy_out(query)

    async def read_rows(
        self, table: SqlTable, condition: str, uses_indexes: bool = True
    ) -> AsyncIterator[RowChunk]:
        """Yield the rows that satisfy `condition`, in the form in which they travel."""
        await self.refuse_values(table, condition)
        query = row_queries.build_select(table, self.get_source(table.name), condition)
        types = [column.transfer_type for column in table.columns]
        settings = {} if uses_indexes else _WITHOUT_INDEXES
        async for chunk in self.read_query(table.name, query, types, settings):
            yield _normalize_rows(table, chunk)

    async def read_table(self, table: SqlTable) -> AsyncIterator[RowChunk]:
        """Yield all rows, from a scan that uses no index."""
        statement, size = row_queries.build_table_copy(table), table.size
        step = max(1, size.page_count * MAX_QUERY_BYTES // max(1, size.size_bytes))
        pages = range(0, size.page_count, step)
        is_plain = not (table.has_generated_column or table.is_materialized_view)
        if statement and is_plain and len(pages) <= 1:
            await self._refuse_object_oids(table, ALL_ROWS)
            async for chunk in self._read_statements(table.name, statement):
                yield _normalize_rows(table, chunk)
            return
        for page in pages:
            condition = f"t.ctid >= '({page},0)'::tid"
            if page != pages[-1]:  # A rewrite since the measurement can have added pages.
                condition += f" AND t.ctid < '({page + step},0)'::tid"
            if len(pages) > 1:  # A rewrite moves rows across the parts' boundaries.
                condition += f" AND {row_queries.build_file_condition(table)}"
            async for chunk in self.read_rows(table, condition, uses_indexes=False):
                yield chunk

    async def find_outdated_tables(self, tables: Collection[SqlTable]) -> set[str]:
        """Return those whose reads may not have shown the snapshot. A later round copies them."""
        names = await find_tables_newer_than_snapshot(self._session, tables)
        return names | (self.stale_names & {table.name for table in tables})

    async def refuse_values(self, table: SqlTable, condition: str) -> None:
        """Raise if a row that satisfies `condition` would have another meaning on the target."""
        await self._refuse_inexact_values(table, condition)
        await self._refuse_object_oids(table, condition)

    async def _refuse_object_oids(self, table: SqlTable, condition: str) -> None:
        """A plain `oid` keeps its number, and the object that it identifies does not."""
        for column in table.columns if table.name in self._access else ():
            difference = "oid:" + f"{table.name}.{column.name}".replace('"', "")
            is_oid = column.type_name in ("oid", "oid[]")
            if not is_oid or is_accepted(difference, self._accepted_differences):
                continue
            query = (
                f"SELECT FROM {self.get_source(table.name)} t "
                f"WHERE ({condition}) AND {row_queries.build_object_oid_condition(column)} LIMIT 1"
            )
            if await self.has_row(table.name, query):
                fix = format_acceptance_fix(difference, "nothing looks those objects up")
                raise RefusedError(
                    f"column {column.name} of {table.name} has the OID of an object that gets "
                    f"another one on the target: give it a type such as regclass, or {fix}",
                    cause=FailureCause.TENANT,
                )

    async def _refuse_inexact_values(self, table: SqlTable, condition: str) -> None:
        """Equal hashes of a lossy form would not prove that the stored values are equal."""
        for column in table.columns:
            if column.form != "text" or column.has_exact_text:
                continue
            query = (
                f"SELECT FROM {self.get_source(table.name)} t "
                f"WHERE ({condition}) AND {row_queries.build_inexact_condition(column)} LIMIT 1"
            )
            if await self.has_row(table.name, query):
                raise RefusedError(
                    f"column {column.name} of {table.name} has a value of "
                    f"type {column.type_name} that its text form changes: store it as text, or "
                    "an xml, tsquery or box value in its own column",
                    cause=FailureCause.TENANT,
                )
