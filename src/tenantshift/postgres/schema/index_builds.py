"""Builds indexes after their rows are loaded, unless building them earlier is provably the same.

A restored schema has all of its indexes. Suspending one makes writes and queries ignore it, and
REINDEX completes it. PostgreSQL runs REINDEX as the table's owner, in a security-restricted
operation that a function cannot leave, whichever role sends the statement.
"""

import contextlib
import re
from collections import deque
from collections.abc import AsyncIterator, Collection, Mapping, Sequence
from typing import NamedTuple

from tenantshift.concurrency.tasks import gather_all
from tenantshift.postgres.schema.confinement import lend_tables, run_tenant_code
from tenantshift.postgres.schema.index_dependencies import DIRECTLY_CALLED_FUNCTIONS
from tenantshift.postgres.schema.settings import build_setting_statement, read_owner_settings
from tenantshift.postgres.schema.substitute_owner import explain_error
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.protocol.errors import FailureCause, RefusedError

# Each entry of such an index is a function of one stored row, computed by PostgreSQL's own code.
# The operator classes of arrays, ranges and records call those of their elements.
IS_INDEPENDENT_OF_BUILD_TIME = r"""
indexprs IS NULL
AND (indpred IS NULL OR indpred::text !~ '\{(?!(VAR|NULLTEST|BOOLEXPR|BOOLEANTEST) )')
AND indclass::oid[] <@ ARRAY(
    SELECT oc.oid FROM pg_opclass oc
    JOIN pg_am am ON am.oid = opcmethod JOIN pg_type t ON t.oid = opcintype
    WHERE oc.oid < 16384 AND amname IN ('btree', 'hash')
        AND (typtype <> 'p' OR t.oid = 'anyenum'::regtype))
"""
# A write evaluates parts of the expressions of a live index, even one that is not ready. Sessions
# reread a table's list of indexes only when its own row changes.
_SUSPEND_STATEMENT = f"""
WITH suspended AS (
UPDATE pg_index SET indislive = false, indisready = false, indisvalid = false FROM pg_class c
WHERE c.oid = indexrelid AND relkind = 'i' AND c.oid >= 16384 AND relpersistence <> 't'
    AND relnamespace <> 'pg_toast'::regnamespace
    AND coalesce(indrelid = ANY(%s::regclass[]), true)
    AND (indrelid = ANY(%s::regclass[]) OR NOT ({IS_INDEPENDENT_OF_BUILD_TIME}))
RETURNING indrelid)
UPDATE pg_class SET relchecks = relchecks WHERE oid IN (TABLE suspended) RETURNING oid
"""
_INDEPENDENT_INDEXES_QUERY = f"""
SELECT indexrelid::regclass::text FROM pg_index
WHERE indrelid = %s::regclass AND NOT indisready AND {IS_INDEPENDENT_OF_BUILD_TIME}
"""
_INTERPRETED_FUNCTIONS = """
SELECT p.oid FROM pg_proc p JOIN pg_language l ON l.oid = prolang
WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal')
"""
_SUSPENDED_INDEXES_QUERY = f"""
SELECT indexrelid::regclass::text, indrelid::int8, EXISTS (
    SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = indexrelid AND (
        refclassid = 'pg_proc'::regclass AND refobjid IN ({_INTERPRETED_FUNCTIONS})
        OR refclassid IN ('pg_operator'::regclass, 'pg_type'::regclass)))
FROM pg_index WHERE NOT indisready ORDER BY pg_relation_size(indrelid) DESC, indexrelid
"""
# Each row has a catalog change for the duration of the builds, and its reverse. A function that
# only others can call during a build keeps their settings.
_ADJUSTMENTS_QUERY = f"""
SELECT
    format(statement, format('array_append(proconfig, %%L)', added), array_agg(oid)),
    format(statement, 'nullif(trim_array(proconfig, 1), ARRAY[]::text[])', array_agg(oid))
FROM pg_proc, unnest(%s::text[]) added,
    concat('UPDATE pg_proc SET proconfig = %%s WHERE oid = ANY(%%L)') statement
WHERE oid IN ({_INTERPRETED_FUNCTIONS}) AND oid IN ({DIRECTLY_CALLED_FUNCTIONS})
    AND NOT EXISTS (
        SELECT FROM unnest(proconfig) item
        WHERE split_part(item, '=', 1) = split_part(added, '=', 1))
GROUP BY statement, added
"""
_REQUIRED_MEMORY = re.compile(r"memory required is (\d+) MB, maintenance_work_mem")


class _SuspendedIndex(NamedTuple):
    name: str
    table_oid: int
    may_read_tables: bool


class IndexBuilder:
    """Works on the target. `admin_session` writes to system catalogs and runs no tenant code."""

    def __init__(self, server: PostgresServer, database: str) -> None:
        self._server = server
        self._database = database
        self.has_suspended_indexes = False

    async def suspend_indexes(
        self,
        admin_session: SqlSession,
        tables: Collection[str] | None = None,
        large_tables: Collection[str] = (),
    ) -> None:
        """Suspend the indexes of `tables` that must be built later, and all of `large_tables`.

        Table names are quoted, and None stands for all tables.
        """
        selected_tables = None if tables is None else list(tables)
        if await admin_session.fetch_rows(_SUSPEND_STATEMENT, selected_tables, list(large_tables)):
            self.has_suspended_indexes = True

    async def list_independent_builds(self, admin_session: SqlSession, table: str) -> list[str]:
        """Return a statement for each suspended index that needs only the rows of `table`."""
        rows = await admin_session.fetch_rows(_INDEPENDENT_INDEXES_QUERY, table)
        return [f"REINDEX INDEX {name}" for (name,) in rows]

    async def build_indexes(
        self,
        admin_session: SqlSession,
        build_sessions: Sequence[SqlSession],
        analyzed_tables: Collection[str],
        loans: Mapping[str, Mapping[int, str]],
    ) -> None:
        """Build every suspended index, and then analyze `analyzed_tables`.

        All rows must be committed, and all sessions idle. `loans` has, by the name of a table,
        the argument of `lend_tables` for it and its partitions.
        """
        if not self.has_suspended_indexes and not analyzed_tables:
            return
        settings, function_values = await read_owner_settings(
            self._server, self._database, admin_session
        )
        if (
            admin_session.major_version >= 17
        ):  # REINDEX replaces the path, unless a function sets it.
            function_values["search_path"] = settings["search_path"]
        rows = await admin_session.fetch_rows(_SUSPENDED_INDEXES_QUERY)
        indexes = [_SuspendedIndex(*row) for row in rows]
        borrowers = {oid: role for loan in loans.values() for oid, role in loan.items()}
        remaining_names = deque(
            i.name for i in indexes if not i.may_read_tables and i.table_oid not in borrowers
        )
        parallel_names = set(remaining_names)

        async def build_remaining_indexes(session: SqlSession) -> None:
            while remaining_names:
                await _build_index(session, remaining_names.popleft(), settings)

        async def analyze_remaining_tables(session: SqlSession) -> None:
            while remaining_names:
                await _analyze_table(session, remaining_names.popleft(), settings)

        async with _adjust_catalogs(admin_session, function_values):
            await gather_all(map(build_remaining_indexes, build_sessions))
            # A query locks every index of its tables, so concurrent builds could deadlock.
            for index in indexes:
                if index.name not in parallel_names:
                    loan = {oid: borrowers[oid] for oid in borrowers.keys() & {index.table_oid}}
                    async with lend_tables(admin_session, loan):
                        await _build_index(build_sessions[0], index.name, settings)
            for name in sorted(analyzed_tables):
                if loans.get(name):
                    async with lend_tables(admin_session, loans[name]):
                        await _analyze_table(build_sessions[0], name, settings)
                else:
                    remaining_names.append(name)
            await gather_all(map(analyze_remaining_tables, build_sessions))
        self.has_suspended_indexes = False


@contextlib.asynccontextmanager
async def _adjust_catalogs(
    admin_session: SqlSession, function_values: Mapping[str, str]
) -> AsyncIterator[None]:
    """After an error the changes remain, because the database will be dropped."""
    items = [f"{name}={value}" for name, value in function_values.items()]
    adjustments = await admin_session.fetch_rows(_ADJUSTMENTS_QUERY, items)
    await admin_session.execute(*(statement for statement, _ in adjustments))
    yield
    await admin_session.execute(*(reverse for _, reverse in adjustments))


async def _analyze_table(session: SqlSession, name: str, settings: Mapping[str, str]) -> None:
    """An expression that fails here would also fail in autovacuum, so the move continues."""
    with contextlib.suppress(SqlError):
        setting_statement = build_setting_statement(settings, is_local=True)
        await run_tenant_code(session, f"table {name}", setting_statement, f"ANALYZE {name}")


async def _build_index(session: SqlSession, name: str, settings: Mapping[str, str]) -> None:
    try:
        setting_statement = build_setting_statement(settings, is_local=True)
        await run_tenant_code(session, f"index {name}", setting_statement, f"REINDEX INDEX {name}")
    except SqlError as error:
        # IVFFlat needs the memory that the session which created the index had.
        match = _REQUIRED_MEMORY.search(str(error))
        if not match or settings.get("maintenance_work_mem") == f"{match[1]}MB":
            raise RefusedError(
                f"the target cannot build index {name}: {explain_error(error)}",
                cause=FailureCause.TENANT,
            ) from None
        await _build_index(session, name, {**settings, "maintenance_work_mem": f"{match[1]}MB"})
