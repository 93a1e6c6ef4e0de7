"""Runs statements that can evaluate a tenant's code with only the rights of a tenant's role.

Merely planning a query on a table evaluates parts of its index, statistics and partition
expressions. SET ROLE is no boundary, because a function can reset it. PostgreSQL forbids that
inside a SECURITY DEFINER function and inside a security-restricted operation, so reads use the
first and writes the second. See journal/design/postgres-tenant-code.md.
"""

import contextlib
from collections.abc import AsyncIterator, Mapping, Sequence

from xxhash import xxh3_128_hexdigest

from tenantshift.postgres.schema.empty_acls import build_valid_acl
from tenantshift.postgres.schema.session_language import provide_language
from tenantshift.postgres.schema.settings import build_setting_statement
from tenantshift.postgres.sql.binary_copy import fetch_fields, format_copy_out
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.ownership import BEGIN_TEMPORARY_OWNERSHIP, END_TEMPORARY_OWNERSHIP
from tenantshift.protocol.errors import FailureCause, RefusedError

SUPPRESS_EVENT_TRIGGERS = "SET LOCAL session_replication_role = replica"

SUBSTITUTE_ROLE = "tenantshift_substitute"
"""Replaces a superuser as a table's owner or reader. It has no rights, no members and no login."""
_CREATE_SUBSTITUTE_ROLE = f"""
$$ BEGIN
    IF to_regrole('{SUBSTITUTE_ROLE}') IS NULL THEN CREATE ROLE {SUBSTITUTE_ROLE}; END IF;
EXCEPTION WHEN duplicate_object OR unique_violation THEN END $$
"""
_IS_SUBSTITUTE_MEMBER_QUERY = f"SELECT pg_has_role('{SUBSTITUTE_ROLE}', 'SET')"
# Each row has a catalog change and its reverse. As SECURITY DEFINER, a tenant's function has its
# owner's rights, and none on the table. The substitute may use each schema that an ordinary role
# was granted, and each superuser's function that has neither effects nor its owner's rights.
_LOAN_QUERY = f"""
WITH loans(oid, borrower) AS (SELECT * FROM unnest(%s::oid[], %s::text[])),
substitute(id) AS (
    SELECT DISTINCT borrower::regrole::oid FROM loans WHERE borrower = '{SUBSTITUTE_ROLE}')
SELECT format(statement, borrower::regrole::oid, NULL, false, oid),
    format(statement, relowner, relacl, relrowsecurity, oid)
FROM loans JOIN pg_class USING (oid),
    concat('UPDATE pg_class SET relowner = %%s, relacl = {build_valid_acl("%%L")},
        relrowsecurity = %%L WHERE oid = %%s') statement
UNION ALL SELECT format(statement, true, array_agg(oid)), format(statement, false, array_agg(oid))
FROM pg_proc, concat('UPDATE pg_proc SET prosecdef = %%L WHERE oid = ANY(%%L)') statement
WHERE oid >= 16384 AND NOT prosecdef AND proowner NOT IN (SELECT oid FROM pg_roles WHERE rolsuper)
GROUP BY statement
UNION ALL SELECT
    format(statement, format('proacl || makeaclitem(%%L, proowner, %%L, false)', id, 'EXECUTE'),
        array_agg(oid)),
    format(statement, '{build_valid_acl("trim_array(proacl, 1)")}', array_agg(oid))
FROM pg_proc, substitute, concat('UPDATE pg_proc SET proacl = %%s WHERE oid = ANY(%%L)') statement
WHERE oid >= 16384 AND NOT has_function_privilege(id, oid, 'EXECUTE')
    AND provolatile <> 'v' AND NOT prosecdef
    AND proowner IN (SELECT oid FROM pg_roles WHERE rolsuper)
GROUP BY statement, id
UNION ALL SELECT format(statement, nspacl || makeaclitem(id, nspowner, 'USAGE', false), oid),
    format(statement, nspacl, oid)
FROM pg_namespace, substitute,
    concat('UPDATE pg_namespace SET nspacl = %%L WHERE oid = %%s') statement
WHERE NOT has_schema_privilege(id, oid, 'USAGE') AND EXISTS (
    SELECT FROM aclexplode(nullif(nspacl, '{{}}')) JOIN pg_roles r ON r.oid = grantee
    WHERE privilege_type = 'USAGE' AND NOT rolsuper)
"""

_READ_FUNCTION = """(path text, preparation text, query text) RETURNS SETOF record
SECURITY DEFINER AS $$ BEGIN
    PERFORM set_config('search_path', path, true);
    EXECUTE preparation;
    RETURN QUERY EXECUTE query;
END $$"""
_RESET_SEARCH_PATH = "SELECT pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true)"

_WRITE_VIEW = "pg_temp.tenantshift_write_view"
# An index expression must be IMMUTABLE, and only a VOLATILE function can write.
_WRITE_FUNCTIONS = """
CREATE OR REPLACE FUNCTION pg_temp.tenantshift_execute() RETURNS int LANGUAGE {0}
AS $$ BEGIN EXECUTE coalesce(current_setting('tenantshift.statement', true), ''); RETURN 0; END $$;
CREATE OR REPLACE FUNCTION pg_temp.tenantshift_index_value(int) RETURNS int
LANGUAGE {0} IMMUTABLE AS $$ BEGIN RETURN pg_temp.tenantshift_execute(); END $$;
CREATE OR REPLACE FUNCTION pg_temp.tenantshift_check_partition(id oid) RETURNS void LANGUAGE {0}
AS $$ DECLARE is_violated bool; BEGIN
    EXECUTE pg_catalog.format('SELECT true FROM ONLY %s WHERE NOT (%s)', id::regclass,
        coalesce(pg_get_partition_constraintdef(id), 'true')) INTO is_violated;
    IF is_violated THEN RAISE 'a row violates the partition constraint'; END IF;
END $$;
GRANT EXECUTE ON FUNCTION pg_temp.tenantshift_execute, pg_temp.tenantshift_index_value,
    pg_temp.tenantshift_check_partition TO PUBLIC
"""
PARTITION_CHECK = "SELECT pg_temp.tenantshift_check_partition({oid}::pg_catalog.oid)"
"""A statement for `ConfinedWriter.execute`."""

# Creating, renaming or enabling any object that holds code writes to one of these catalogs.
# So does the database's temporary owner, if it alters the database.
_CODE_CATALOGS = """
SELECT unnest('{pg_depend, pg_attribute, pg_type, pg_proc, pg_operator, pg_constraint, pg_trigger,
                pg_rewrite, pg_namespace, pg_statistic_ext,
                pg_database, pg_db_role_setting, pg_shdescription}'::regclass[])
"""
_OTHER_TABLES = """
SELECT oid FROM pg_class WHERE relkind = 'r' AND oid <> {}
    AND (oid >= 16384 OR starts_with(relname, 'pg_largeobject'))
"""
_WRITE_COUNT_QUERY = """
SELECT concat(sum(pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id)
                  + pg_stat_get_xact_tuples_deleted(id))) FROM ({}) relations(id)
"""


def build_trigger_suppression(session: SqlSession) -> list[str]:
    """Without a superuser, a move refuses a database that has an enabled event trigger."""
    return [SUPPRESS_EVENT_TRIGGERS] if session.is_superuser else []


async def create_substitute_role(session: SqlSession) -> None:
    await session.execute(
        f"DO LANGUAGE {await provide_language(session)} {_CREATE_SUBSTITUTE_ROLE}"
    )
    if not (session.is_superuser or await session.fetch_value(_IS_SUBSTITUTE_MEMBER_QUERY)):
        await session.execute(
            f"GRANT {SUBSTITUTE_ROLE} TO CURRENT_USER WITH INHERIT TRUE, SET TRUE"
        )


@contextlib.asynccontextmanager
async def lend_tables(
    admin_session: SqlSession, borrowers: Mapping[int, str]
) -> AsyncIterator[None]:
    """Make a quoted role the owner of each superuser's table on the target, within the block.

    No other table's code may run meanwhile. After an error, the database must be dropped.
    """
    if not borrowers:
        yield
        return
    await create_substitute_role(admin_session)
    changes = await admin_session.fetch_rows(_LOAN_QUERY, list(borrowers), [*borrowers.values()])
    await admin_session.execute(*(statement for statement, _ in changes))
    yield
    await admin_session.execute(*(reverse for _, reverse in changes))


def _format_read_function(role_oid: int) -> str:
    return f"pg_temp.tenantshift_read_{role_oid}"


def build_read_function(role_oid: int, role: str, language: str) -> list[str]:
    """Return the statements that prepare a session for `build_confined_query`. `role` is quoted."""
    function = _format_read_function(role_oid)
    return [
        f"CREATE FUNCTION {function}{_READ_FUNCTION} LANGUAGE {language}",
        f"ALTER FUNCTION {function} OWNER TO {role}",
    ]


def build_confined_query(
    role_oid: int,
    search_path: str,
    query: str,
    column_types: Sequence[str],
    prepared_names: set[str] | None = None,
    is_parallel: bool = False,
) -> str:
    """Return a query for the rows of `query`, which is planned and run as the role.

    The caller must roll back to a savepoint directly afterwards. That discards what the tenant's
    code could leave for the superuser: settings, temporary objects, deferred triggers and cursors.
    Prepared statements survive, so the superuser must not execute any in that session.

    With `prepared_names`, the session's set of such statements, a repeated query keeps its plan.
    The session must then read as only one role.

    Planning uses `search_path`, which an inlined function may need. Execution uses the agent's,
    except with `is_parallel`: changing a setting would exclude parallel workers.
    """
    names = [f"c{index}" for index in range(len(column_types))]
    definitions = ", ".join(map("{} {}".format, names, column_types)) or "unused bool"
    values = "*" if names else "true"
    body = f"SELECT {values} FROM ({query}) q"
    if not is_parallel:
        body += f" WHERE ({_RESET_SEARCH_PATH}) IS NOT NULL"
    preparation = ""
    if prepared_names is not None:
        name = f"query_{role_oid}_{xxh3_128_hexdigest(body.encode(errors='surrogateescape'))}"
        preparation = "" if name in prepared_names else f"PREPARE {name} AS {body}"
        prepared_names.add(name)
        body = f"EXECUTE {name}"
    arguments = ", ".join(map(quote_literal, (f"pg_catalog, {search_path}", preparation, body)))
    function = _format_read_function(role_oid)
    return f"SELECT {', '.join(names)} FROM {function}({arguments}) r({definitions})"


async def run_tenant_code(
    session: SqlSession, subject: str, *statements: str, written_oid: int = 0
) -> None:
    """Run `statements`, which evaluate tenant code only in a security-restricted operation.

    Refuse if that code changes the schema: it could add a check that a later COPY evaluates. Also
    refuse if it writes to a table other than `written_oid`, because the source lacks those rows.
    """
    relations = {
        "changes the schema": _CODE_CATALOGS,
        "writes rows": _OTHER_TABLES.format(written_oid),
    }
    counts = ", ".join(f"({_WRITE_COUNT_QUERY.format(query)})" for query in relations.values())
    count_writes = format_copy_out(f"SELECT {counts}")
    counts_before, counts_after = await fetch_fields(
        session,
        "SET LOCAL track_counts = on",
        SUPPRESS_EVENT_TRIGGERS,
        BEGIN_TEMPORARY_OWNERSHIP,
        count_writes,
        *statements,
        _RESET_SEARCH_PATH,
        count_writes,
        END_TEMPORARY_OWNERSHIP,
    )
    for effect, before, after in zip(relations, counts_before, counts_after, strict=True):
        if before != after:
            raise RefusedError(
                f"a function that {subject} calls {effect}: remove that statement from it",
                cause=FailureCause.TENANT,
            )


class ConfinedWriter:
    """Runs any statement in a security-restricted operation.

    ANALYZE evaluates an index's expression once for each row, as the table's owner. So each role
    gets a temporary table with one row, and an index whose expression executes the statement.
    """

    def __init__(self, session: SqlSession) -> None:
        self._session = session
        self._tables: dict[str, str] = {}  # by role

    async def create_view(self, role: str, table: str) -> str:
        """Return a name by which `role` can write to `table`, without using the table's schema."""
        await self._session.execute(
            SUPPRESS_EVENT_TRIGGERS,
            f"CREATE VIEW {_WRITE_VIEW} AS SELECT ctid, * FROM ONLY {table}",
            f"GRANT SELECT, INSERT, DELETE ON {_WRITE_VIEW} TO {role}",
        )
        return _WRITE_VIEW

    async def drop_view(self) -> None:
        await self._session.execute(SUPPRESS_EVENT_TRIGGERS, f"DROP VIEW {_WRITE_VIEW}")

    async def execute(
        self, role: str, settings: Mapping[str, str], subject: str, oid: int, statement: str
    ) -> None:
        """`role` is quoted. `settings` apply only to `statement`. It may write to table `oid`."""
        if role not in self._tables:
            table = self._tables[role] = f"pg_temp.tenantshift_write_{len(self._tables)}"
            await self._session.execute(
                SUPPRESS_EVENT_TRIGGERS,
                _WRITE_FUNCTIONS.format(await provide_language(self._session)),
                f"CREATE TABLE {table} (id int)",
                f"CREATE INDEX ON {table} (pg_temp.tenantshift_index_value(id))",
                f"INSERT INTO {table} VALUES (0)",
                f"ALTER TABLE {table} OWNER TO {role}",
            )
        script = f"{build_setting_statement(settings, is_local=True)}; {statement}"
        await run_tenant_code(
            self._session,
            subject,
            f"SET LOCAL tenantshift.statement = {quote_literal(script)}",
            f"ANALYZE {self._tables[role]}",
            written_oid=oid,
        )
