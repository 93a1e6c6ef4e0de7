"""Ends an agent's sessions on a tenant's database before their locks harm the application.

PostgreSQL aborts the transaction that notices a deadlock, which can be the application's. It looks
once, after `deadlock_timeout`. The watchdog acts earlier, and runs on the server, so that a busy or
paused agent does not delay it. For a migration it first cancels their statements, which the agent
repeats.
"""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator

from tenantshift.concurrency.tasks import discard_future
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import APPLICATION_NAME, PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.protocol.errors import RefusedError, TransferInterruptedError, UnavailableError

MIN_BLOCKED_SECONDS = 0.025
MAX_BLOCKED_SECONDS = 0.5
POLLS_PER_TIMEOUT = 5
CANCELLATION_INTERVAL_SECONDS = 0.02
VERDICT_TIMEOUT_SECONDS = 0.2

_BLOCKED_SQLSTATE = "TS003"
_CANCELLED_SQLSTATE = "57014"
_DUMP_CANCELLATION = re.compile("pg_dump failed: .*due to user request")
_IS_AGENT = f"starts_with(application_name, '{APPLICATION_NAME}')"
# Half of the shortest timeout of the database, or of a role that can alter one of its relations.
# `set_config` gives a value its unit.
BLOCKED_SECONDS_QUERY = f"""
WITH owners AS (
    SELECT DISTINCT relowner FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'),
timeouts(value) AS (
    SELECT current_setting('deadlock_timeout')
    UNION ALL SELECT set_config('lock_timeout', split_part(item, '=', 2), true)
    FROM pg_db_role_setting, unnest(setconfig) item
    WHERE item ~ '^(dead)?lock_timeout='
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        AND (setrole = 0 OR EXISTS (
            SELECT FROM owners WHERE pg_has_role(setrole, relowner, 'MEMBER'))))
SELECT greatest({MIN_BLOCKED_SECONDS},
    least({MAX_BLOCKED_SECONDS}, min(nullif(extract(epoch FROM value::interval), 0)) / 2))::float8
FROM timeouts
"""
# A table's rewrite can be frequent, and waits instead.
_IS_MIGRATION = (
    "query ~* '(^|[;/\n])[[:space:]]*(alter|drop|create or replace)[[:space:]]' "
    "AND query !~* '[[:<:]](truncate|vacuum|refresh|cluster|reindex)[[:>:]]'"
)
# A cycle through several of the application's sessions can be noticed by an earlier waiter.
# CREATE INDEX CONCURRENTLY waits for a snapshot's `virtualxid`, which no cancellation releases.
_WATCH = f"""
DECLARE blocked record; is_cancelled bool;
BEGIN
WHILE EXISTS (SELECT FROM pg_stat_get_activity({{pid}})) LOOP
    is_cancelled := false;
    FOR blocked IN
        SELECT waiter.pid, array_agg(own.pid) AS own_pids, is_migration, bool_or(EXISTS (
            SELECT FROM pg_locks l WHERE NOT granted AND (
                l.pid = waiter.pid AND waitstart < clock_timestamp() - make_interval(secs =>
                    CASE locktype WHEN 'virtualxid' THEN {{timeout}} / {POLLS_PER_TIMEOUT}
                    ELSE {{timeout}} END)
                OR own.wait_event_type = 'Lock' AND NOT is_migration
                    AND l.pid = ANY(pg_blocking_pids(own.pid))))) AS is_overdue
        FROM (SELECT pid, datid, pg_blocking_pids(pid), {_IS_MIGRATION}
              FROM pg_stat_get_activity(NULL)
              WHERE wait_event_type = 'Lock' AND wait_event IN ('relation', 'virtualxid')
                AND backend_type = 'client backend' AND NOT {_IS_AGENT}
                AND datid = (SELECT datid FROM pg_stat_get_activity({{pid}})) OFFSET 0
        ) waiter(pid, datid, blockers, is_migration), pg_stat_get_activity(NULL) own
        WHERE own.pid = ANY(blockers) AND own.datid = waiter.datid AND {_IS_AGENT} GROUP BY 1, 3
    LOOP
        IF blocked.is_overdue THEN
            PERFORM pg_terminate_backend(unnest(blocked.own_pids));
            RAISE SQLSTATE '{_BLOCKED_SQLSTATE}' USING MESSAGE = blocked.pid;
        ELSIF blocked.is_migration THEN
            PERFORM pg_cancel_backend(unnest(blocked.own_pids));
            is_cancelled := true;
        END IF;
    END LOOP;
    PERFORM pg_sleep(least({{timeout}} / {POLLS_PER_TIMEOUT},
        CASE WHEN is_cancelled THEN {CANCELLATION_INTERVAL_SECONDS} END));
    COMMIT;
END LOOP;
END
"""


def is_cancellation(error: Exception) -> bool:
    """Return whether the watchdog or an operator has ended the statement, or that of pg_dump."""
    sqlstate = error.sqlstate if isinstance(error, SqlError) else None
    if sqlstate == _CANCELLED_SQLSTATE:
        return "statement timeout" not in str(error)
    return isinstance(error, SqlError) and bool(_DUMP_CANCELLATION.match(str(error)))


class LockConflictError(TransferInterruptedError):
    """The agent has given way to one of the application's statements."""


class LockWatchdog:
    """It covers all agent sessions of one database, including pg_dump, while `session` exists."""

    def __init__(self, server: PostgresServer, session: SqlSession) -> None:
        self._server = server
        self._session = session
        self._watching: asyncio.Task[None] | None = None

    async def start(self) -> asyncio.Task[None]:
        """Return the task that raises `LockConflictError`. `session` must be idle."""
        seconds = await self._session.fetch_value(BLOCKED_SECONDS_QUERY)
        own_session = await self._server.open_session(self._server.maintenance_database)
        body = _WATCH.format(pid=self._session.pid, timeout=seconds)
        self._watching = asyncio.create_task(_watch_locks(own_session, body))
        self._watching.add_done_callback(lambda _: own_session.close())
        return self._watching

    async def find_conflict(self) -> LockConflictError | None:
        """Return why a session was lost, if the watchdog has ended it."""
        if self._watching is None:
            return None
        await asyncio.wait([self._watching], timeout=VERDICT_TIMEOUT_SECONDS)
        is_finished = self._watching.done() and not self._watching.cancelled()
        error = self._watching.exception() if is_finished else None
        return error if isinstance(error, LockConflictError) else None

    def close(self) -> None:
        if self._watching:
            discard_future(self._watching)


@contextlib.asynccontextmanager
async def open_watched_session(
    server: PostgresServer, database: str, encoding: str
) -> AsyncIterator[SqlSession]:
    """Yield a session that gives way to the application, and then raises `UnavailableError`."""
    session = await server.open_session(database, encoding)
    watchdog = LockWatchdog(server, session)
    try:
        with contextlib.closing(session):
            await watchdog.start()
            yield session
    except (RefusedError, UnavailableError) as error:
        conflict = await watchdog.find_conflict()
        # pg_dump quotes the statement that has exceeded its timeout.
        if conflict or is_cancellation(error) or "LOCK TABLE" in str(error):
            raise UnavailableError(str(conflict or error)) from None
        raise
    finally:
        watchdog.close()


async def _watch_locks(session: SqlSession, body: str) -> None:
    with contextlib.closing(session):
        session.watch_statement = contextlib.nullcontext  # The loop waits for no lock.
        try:
            await session.execute(f"DO {quote_literal(body)}")
        except SqlError as error:
            if error.sqlstate != _BLOCKED_SQLSTATE:
                raise
            raise LockConflictError(
                f"pid {error} needs an exclusive lock on a table being copied"
            ) from None
