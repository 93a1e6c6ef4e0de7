"""Stops every write to one database.

`ALLOW_CONNECTIONS false` survives a crash and, unlike `CONNECTION LIMIT 0`, also keeps superusers
out. The export's own sessions are already connected and never need to reconnect. The column
`is_frozen` distinguishes this fence from a database that its operator has closed.
"""

from collections.abc import Sequence

from tenantshift.postgres.fencing.advisory_locks import (
    HOLDER_DESCRIPTION_QUERY,
    PREPARED_TRANSACTIONS_QUERY,
    build_lock_literals,
)
from tenantshift.postgres.fencing.database_access import build_access_change
from tenantshift.postgres.fencing.legacy_markers import build_login_block_removal
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import TERMINATION_TIMEOUT_SECONDS, PostgresServer
from tenantshift.postgres.sql.session import BLOCKED_SQLSTATE, SqlBusyError, SqlError
from tenantshift.postgres.sql.termination import format_is_terminable
from tenantshift.protocol.errors import (
    CutoverBlockedError,
    FailureCause,
    RefusedError,
    UnavailableError,
)
from tenantshift.protocol.types import MoveParameters

GRACE_FRACTION = 0.25
"""The part of `max_write_pause` that a freeze waits for open transactions."""
MAX_ENDING_GRACE_SECONDS = 2.0
"""A run that ends the blocking sessions follows one that has waited for them in vain."""

_CLOSED_SQLSTATE = "TS002"
_TENANT_BLOCKS_SQLSTATE = "TS004"

# These run on the server, because each round trip would prolong the write pause.
_DECLARATIONS = """
DECLARE target name := {database}; own_pids int[] := {own_pids}; pids int[]; blocker text;
    remaining_pids int[]; backend_pid int;
    blocked_at timestamptz; deadline timestamptz := 'infinity';
    target_oid oid := (SELECT oid FROM pg_database WHERE datname = target);
"""
_OPEN_TRANSACTIONS_QUERY = """
SELECT format('the transaction of pid %s (role %I%s) has been open for %s s',
              pid, usename, ', application ' || quote_literal(nullif(application_name, '')),
              round(extract(epoch FROM clock_timestamp() - xact_start), 1))
FROM pg_stat_activity
WHERE datname = {database} AND pid <> ALL({own_pids}) AND backend_type = 'client backend'
    AND xact_start < {started_before}
    AND NOT (wait_event IS NOT DISTINCT FROM 'advisory' AND pg_blocking_pids(pid) && {own_pids})
    AND NOT (wait_event IS NOT DISTINCT FROM 'advisory' AND backend_xid IS NULL AND {may_end})
"""
_PROTECTED_SESSIONS_QUERY = f"""
SELECT format('only a superuser can end the session of pid %s (role %I)', pid, usename)
FROM pg_stat_activity a
WHERE NOT current_setting('is_superuser')::bool AND datname = {{database}}
    AND pid <> ALL({{own_pids}}) AND backend_type <> 'autovacuum worker'
    AND backend_start < {{started_before}} AND NOT {format_is_terminable("a.pid")}
"""
_UNENDABLE_QUERY = f"{PREPARED_TRANSACTIONS_QUERY} UNION ALL {_PROTECTED_SESSIONS_QUERY}"
"""What blocks a freeze that may end sessions too."""
_TRANSACTIONS_QUERY = f"{_OPEN_TRANSACTIONS_QUERY} UNION ALL {_UNENDABLE_QUERY} LIMIT 1"
_SLEEP = """PERFORM pg_sleep(
    greatest(0.001, extract(epoch FROM clock_timestamp() - statement_timestamp()) / 200));"""
# A backend that has passed the access check is in `pg_locks` before `pg_stat_activity`. A signalled
# backend can still commit, so this waits until each has exited. An autovacuum worker changes no
# row, and PostgreSQL ends it at the rename if the agent may not.
_TERMINATE_SESSIONS = f"""
pids := ARRAY(
    SELECT pid FROM pg_locks
    WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND mode = 'RowExclusiveLock'
        AND objid = target_oid AND pid IS NOT NULL);
PERFORM pg_stat_clear_snapshot();
pids := pids || ARRAY(SELECT pid FROM pg_stat_get_activity(NULL) WHERE datid = target_oid);
LOOP
    remaining_pids := ARRAY[]::int[];
    FOREACH backend_pid IN ARRAY pids LOOP
        CONTINUE WHEN backend_pid = ANY(own_pids);
        BEGIN
            CONTINUE WHEN NOT pg_terminate_backend(backend_pid);
        EXCEPTION WHEN insufficient_privilege THEN
            PERFORM pg_stat_clear_snapshot();
            CONTINUE WHEN EXISTS (SELECT FROM pg_stat_get_activity(backend_pid)
                                  WHERE backend_type = 'autovacuum worker');
        END;
        remaining_pids := remaining_pids || backend_pid;
    END LOOP;
    pids := remaining_pids;
    EXIT WHEN cardinality(pids) = 0;
    IF clock_timestamp() > deadline THEN
        RAISE SQLSTATE '{BLOCKED_SQLSTATE}' USING MESSAGE = format('pids %s do not exit', pids);
    END IF;
    PERFORM pg_sleep(0.001);
END LOOP;
"""
# Without that lock, routed transactions would keep starting, and the fence would terminate them.
_AWAIT_ADVISORY_LOCK = f"""
WHILE NOT EXISTS (
    SELECT FROM pg_locks WHERE locktype = 'advisory' AND granted AND pid = ANY(own_pids))
LOOP
    IF clock_timestamp() > statement_timestamp() + make_interval(secs => {{grace_seconds}}) THEN
        EXIT WHEN {{ends_sessions}};
        RAISE SQLSTATE '{_TENANT_BLOCKS_SQLSTATE}'
        USING MESSAGE = coalesce(({{transactions_query}}), 'the cutover got no advisory lock');
    END IF;
    {_SLEEP}
END LOOP;
"""
# No session is terminated while a prepared transaction or a protected session would
# make that pointless.
_BLOCK_WRITES = f"""
IF NOT (SELECT datallowconn FROM pg_database WHERE datname = target) AND NOT EXISTS (
    SELECT FROM tenantshift.databases WHERE name = target AND is_frozen)
THEN RAISE SQLSTATE '{_CLOSED_SQLSTATE}'; END IF;
PERFORM set_config('lock_timeout', ceil(1000 * {{grace_seconds}} + 1)::text, true);
{{access_statements}};
COMMIT;
blocked_at := clock_timestamp();
LOOP
    PERFORM pg_stat_clear_snapshot();
    blocker := coalesce(
        ({{unendable_query}} LIMIT 1), ({{open_query}} LIMIT 1), ({{holder_query}}));
    EXIT WHEN blocker IS NULL;
    IF clock_timestamp() - blocked_at > make_interval(secs => {{grace_seconds}}) THEN
        EXIT WHEN {{ends_sessions}} AND NOT EXISTS ({{unendable_query}});
        RAISE SQLSTATE '{_TENANT_BLOCKS_SQLSTATE}' USING MESSAGE = blocker;
    END IF;
    {_SLEEP}
END LOOP;
IF (SELECT datallowconn FROM pg_database WHERE datname = target) THEN
    RAISE SQLSTATE '{BLOCKED_SQLSTATE}' USING MESSAGE = 'the database was opened again';
END IF;
deadline := clock_timestamp() + make_interval(secs => 2 * {{grace_seconds}});
{_TERMINATE_SESSIONS}
blocker := ({{unendable_query}} LIMIT 1);
IF blocker IS NOT NULL THEN
    RAISE SQLSTATE '{_TENANT_BLOCKS_SQLSTATE}' USING MESSAGE = blocker;
END IF;
"""
_FROZEN_QUERY = "SELECT FROM tenantshift.databases WHERE name = %s AND is_frozen"


def compute_grace_seconds(move: MoveParameters) -> float:
    """Return how long a cutover waits for open transactions and advisory locks."""
    seconds = move.max_write_pause_ms / 1000 * GRACE_FRACTION
    return min(seconds, MAX_ENDING_GRACE_SECONDS) if move.ends_blocking_sessions else seconds


class Fence:
    def __init__(
        self,
        server: PostgresServer,
        database: str,
        own_pids: Sequence[int] = (),
        ends_sessions: bool = False,
    ) -> None:
        """With `ends_sessions`, only a prepared transaction can prevent a freeze."""
        self._ends_sessions = ends_sessions
        self._server = server
        self._database = database
        self._literals = {
            **build_lock_literals(database, ends_sessions),
            "own_pids": f"ARRAY{list(own_pids)}::int[]",
        }

    def _build_block(self, statements: str) -> str:
        block = f"{_DECLARATIONS.format(**self._literals)} BEGIN {statements} END"
        return f"DO {quote_literal(block)}"

    def _format_query(self, query: str, started_before: str) -> str:
        return query.format(started_before=started_before, **self._literals)

    async def block_writes(self, grace_seconds: float, awaits_lock: bool = False) -> None:
        """Return once nothing can write. Call `unblock_writes` after an error too.

        Open and prepared transactions and advisory locks get `grace_seconds` to end, or cause
        `CutoverBlockedError`. Sessions then get twice as long to exit.
        With `awaits_lock`, an own session must first acquire an advisory lock in `grace_seconds`.
        """
        statements = _BLOCK_WRITES.format(
            access_statements=self._build_access_statements(is_allowed=False),
            open_query=self._format_query(_OPEN_TRANSACTIONS_QUERY, "blocked_at"),
            ends_sessions=self._ends_sessions,
            unendable_query=self._format_query(_UNENDABLE_QUERY, "'infinity'"),
            holder_query=HOLDER_DESCRIPTION_QUERY.format(**self._literals),
            grace_seconds=grace_seconds,
        )
        if awaits_lock:
            query = self._format_query(_TRANSACTIONS_QUERY, "statement_timestamp()")
            wait = _AWAIT_ADVISORY_LOCK.format(
                grace_seconds=grace_seconds,
                transactions_query=query,
                ends_sessions=self._ends_sessions,
            )
            statements = wait + statements
        try:
            await self._server.execute(self._build_block(statements))
        except SqlBusyError as error:
            raise UnavailableError(str(error)) from None
        except SqlError as error:
            if error.sqlstate == _TENANT_BLOCKS_SQLSTATE:
                raise CutoverBlockedError(str(error)) from None
            if error.sqlstate == _CLOSED_SQLSTATE:
                raise self._build_closed_error() from None
            raise

    async def is_blocked(self) -> bool:
        query = "SELECT FROM pg_database WHERE datname = %s AND NOT datallowconn"
        return bool(await self._server.fetch_rows(query, self._database))

    async def is_closed(self) -> bool:
        """Return whether the operator, rather than this fence, keeps connections out."""
        return await self.is_blocked() and not await self._is_frozen()

    async def check_open(self) -> None:
        """No session could copy a closed database."""
        if await self.is_closed():
            raise self._build_closed_error()

    def _build_closed_error(self) -> RefusedError:
        return RefusedError(
            f'database "{self._database}" has ALLOW_CONNECTIONS false: set it to true, and '
            "keep clients out with REVOKE CONNECT",
            cause=FailureCause.TENANT,
        )

    async def _is_frozen(self) -> bool:
        return bool(await self._server.fetch_rows(_FROZEN_QUERY, self._database))

    async def unblock_writes(self) -> None:
        if await self._is_frozen() and await self.is_blocked():
            await self.set_access(is_allowed=True)
        else:
            await self.remove_login_block()

    async def remove_login_block(self) -> None:
        await self._server.execute(self._build_login_block_removal())

    def _build_login_block_removal(self) -> str:
        is_superuser = self._server.capabilities.is_superuser
        return build_login_block_removal(self._literals["database"], is_superuser)

    async def set_access(self, is_allowed: bool) -> None:
        """A crash may lose this change, but it also ends the generation that relies on it.

        A transaction that has changed the database's row, and stays open, is terminated.
        """
        async with self._server.borrow_session() as session:
            with session.preempt_blockers():
                await session.execute(
                    self._build_access_statements(is_allowed),
                    self._build_login_block_removal(),
                )

    def _build_access_statements(self, is_allowed: bool) -> str:
        database = self._literals["database"]
        return (
            f"{build_access_change(database, is_allowed)}; "
            f"UPDATE tenantshift.databases SET is_frozen = {not is_allowed} WHERE name = {database}"
        )

    async def terminate_sessions(
        self, timeout_seconds: float = TERMINATION_TIMEOUT_SECONDS
    ) -> None:
        """Return once every session but the fence's own has exited, or raise `SqlBusyError`."""
        await self._server.execute(self.build_termination(timeout_seconds))

    def build_termination(self, timeout_seconds: float) -> str:
        """Return `terminate_sessions` as a statement."""
        deadline = f"deadline := clock_timestamp() + make_interval(secs => {timeout_seconds});"
        return self._build_block(deadline + _TERMINATE_SESSIONS)

    async def find_long_transaction(self, min_age_seconds: float) -> str | None:
        """Describe a transaction that would probably make `block_writes` fail."""
        started_before = f"now() - make_interval(secs => {min_age_seconds})"
        query = _UNENDABLE_QUERY if self._ends_sessions else _TRANSACTIONS_QUERY
        blockers = await self._server.fetch_column(self._format_query(query, started_before))
        return next(iter(blockers), None)
