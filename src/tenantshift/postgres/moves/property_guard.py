"""Keeps a handoff from committing over a change of the database's own properties.

A transaction in any database can make one, so the fence does not exclude it.
"""

import hashlib

from tenantshift.postgres.sql.catalog_text import refuse_invalid_text, restore_bytes
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.ownership import OWNER_EXPRESSION

MIN_PROGRESS_NANOSECONDS = 1_000_000

_PROPERTIES_QUERY = f"""
SELECT ROW(
    {OWNER_EXPRESSION}, datacl, datconnlimit, datistemplate, shobj_description(oid, 'pg_database'),
    ARRAY(SELECT (provider, label) FROM pg_shseclabel
          WHERE objoid = d.oid AND classoid = d.tableoid ORDER BY provider),
    ARRAY(SELECT (setrole, setconfig) FROM pg_db_role_setting
          WHERE setdatabase = d.oid ORDER BY setrole),
    ARRAY(SELECT (name, value) FROM tenantshift.stored_settings
          WHERE database_oid = d.oid ORDER BY name))::text
FROM pg_database d WHERE datname = {{}}
"""
_GRANTS_QUERY = "SELECT concat(datacl) FROM pg_database WHERE datname = %s"
# The rename fails, but first waits for the statements that have locked the database.
# An uncommitted ALTER DATABASE ... SET keeps no lock on the database, but its row conflicts with
# a change of any setting, which is then rolled back.
_CHECK = """
DECLARE is_changed bool := false;
BEGIN
    BEGIN
        ALTER DATABASE {identifier} RENAME TO {identifier};
    EXCEPTION WHEN duplicate_database THEN NULL;
    END;
    BEGIN
        ALTER DATABASE {identifier} SET debug_pretty_print = on;
        RAISE raise_exception;
    EXCEPTION WHEN unique_violation OR internal_error THEN is_changed := true;
        WHEN raise_exception THEN NULL;
    END;
    IF is_changed OR sha256(textsend(({query}))) <> '\\x{digest}' THEN
        RAISE 'a property of the database changed during the cutover: move the tenant again';
    END IF;
END
"""
# Between resolving a name and requesting its lock, a backend uses microseconds of CPU time, and
# has none of `waits`. The first change of a CPU sample can be earlier time that is credited late.
# Only a superuser can read CPU times, so another agent waits only for direct statements.
_AWAIT_EARLIER_STATEMENTS = f"""
DECLARE started_at timestamptz := clock_timestamp(); earlier text[]; backend record; cpu_ns int8;
    first_ns jsonb := jsonb_build_object(); baseline_ns jsonb := first_ns;
    passed int[] := ARRAY[]::int[]; stalled int;
    waits text[] := ARRAY['Activity', 'Client', 'Extension', 'IPC', 'Lock', 'Timeout'];
BEGIN
    PERFORM pg_stat_clear_snapshot();
    earlier := ARRAY(SELECT (pid, query_start)::text FROM pg_stat_get_activity(NULL));
    LOOP
        stalled := NULL;
        FOR backend IN SELECT pid, pid::text AS key, wait_event_type FROM pg_stat_get_activity(NULL)
            WHERE state IN ('active', 'fastpath function call') AND datid IS NOT NULL
                AND (pid, query_start)::text = ANY(earlier) AND pid <> ALL(passed)
                AND (current_setting('is_superuser')::bool OR query ~* 'database')
                AND backend_type NOT IN ('autovacuum worker', 'parallel worker')
                AND (usesysid, application_name) <> (
                    SELECT usesysid, application_name FROM pg_stat_get_activity(pg_backend_pid()))
        LOOP
            BEGIN
                cpu_ns := split_part(
                    pg_read_file(format('/proc/%s/schedstat', backend.pid), 0, 64, true), ' ', 1);
            EXCEPTION WHEN OTHERS THEN cpu_ns := NULL;
            END;
            IF backend.wait_event_type = ANY(waits)
                OR cpu_ns > (baseline_ns ->> backend.key)::int8 + {MIN_PROGRESS_NANOSECONDS}
            THEN
                passed := passed || backend.pid;
                CONTINUE;
            END IF;
            stalled := backend.pid;
            first_ns := jsonb_build_object(backend.key, cpu_ns) || first_ns;
            IF cpu_ns > (first_ns ->> backend.key)::int8 THEN
                baseline_ns := jsonb_build_object(backend.key, cpu_ns) || baseline_ns;
            END IF;
        END LOOP;
        EXIT WHEN stalled IS NULL;
        IF clock_timestamp() > started_at + make_interval(secs => {{timeout_seconds}}) THEN
            RAISE 'the statement of pid % makes no progress, and may be about to change the '
                'database: end it, and move the tenant again', stalled;
        END IF;
        PERFORM pg_sleep(0.001), pg_stat_clear_snapshot();
    END LOOP;
END
"""


async def read_property_digest(server: PostgresServer, database: str) -> str:
    """Call this before the copy's last comparison of the properties."""
    text = "".join(await server.fetch_column(_PROPERTIES_QUERY.format("%s"), database))
    for grants in await server.fetch_column(_GRANTS_QUERY, database):
        refuse_invalid_text(grants, f'the name of a grantee of database "{database}"')
    return hashlib.sha256(restore_bytes(text)).hexdigest()


def build_statement_wait(timeout_seconds: float) -> str:
    """Return a statement that fails unless each earlier one has ended or made progress.

    Run it after the rename has committed. A statement that has resolved the old name then holds or
    awaits the database's lock, where `build_property_check` finds it.
    """
    block = _AWAIT_EARLIER_STATEMENTS.format(timeout_seconds=timeout_seconds)
    return f"DO {quote_literal(block)}"


def build_property_check(database: str, digest: str) -> str:
    """Return a statement that waits for the changes in progress, and fails after any change."""
    query = _PROPERTIES_QUERY.format(quote_literal(database))
    check = _CHECK.format(identifier=quote_identifier(database), query=query, digest=digest)
    return f"DO {quote_literal(check)}"
