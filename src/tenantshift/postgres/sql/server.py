"""An agent's sessions on one PostgreSQL primary, during one generation."""

import asyncio
import contextlib
import math
import os
import re
import weakref
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import Any

from psycopg.conninfo import make_conninfo

from tenantshift.postgres.sql.capabilities import SUPERUSER_CAPABILITIES, ServerCapabilities
from tenantshift.postgres.sql.lock_waits import LockWaitMonitor
from tenantshift.postgres.sql.programs import find_client_program
from tenantshift.postgres.sql.session import (
    SESSION_OPTIONS,
    ConnectionFailedError,
    SessionLostError,
    SqlBusyError,
    SqlError,
    SqlSession,
)
from tenantshift.postgres.sql.session_pool import SessionPool
from tenantshift.postgres.sql.wal_sender_quota import WalSenderQuota
from tenantshift.protocol.errors import NotPrimaryError
from tenantshift.protocol.postgres import START_TIME_EXPRESSION

APPLICATION_NAME = "tenantshift-agent"
SYNC_SETTINGS_FILE_NAME = "tenantshift-sync.conf"
"""A supervisor's settings while its server stages copies. They end before a tenant arrives."""
TERMINATION_TIMEOUT_SECONDS = 5.0
POLL_INTERVAL_SECONDS = 0.002
DEFAULTS_MAX_AGE_SECONDS = 1.0

_LOST_CONNECTION = re.compile(
    "FATAL: terminating connection|server closed the connection|connection to server was lost"
)
# A setting of the agent's own role or database hides the server's, which a file may then have.
_DEFAULTS_QUERY = f"""
SELECT name, CASE WHEN sourcefile LIKE '%/{SYNC_SETTINGS_FILE_NAME}' THEN boot_val
    WHEN source NOT IN ('database', 'user', 'database user') THEN setting
    ELSE coalesce((SELECT setting FROM pg_catalog.pg_file_settings f
                   WHERE lower(f.name) = lower(s.name) AND applied), boot_val) END
FROM pg_catalog.pg_settings s WHERE context = 'user'
"""
_RESTRICTED_DEFAULTS_QUERY = """
SELECT name,
    CASE WHEN source IN ('database', 'user', 'database user') THEN boot_val ELSE setting END
FROM pg_catalog.pg_settings WHERE context = 'user'
"""
_LOGIN_TRIGGER_QUERY = "SELECT FROM pg_database WHERE datname = %s AND dathasloginevt"
_TERMINATION_QUERY = """
SELECT pid FROM unnest(%s::int[]) pid WHERE pg_terminate_backend(pid)
"""
_BUSY_BACKENDS_QUERY = """
SELECT pid FROM pg_stat_activity WHERE pid = ANY(%s::int[]) AND state IS DISTINCT FROM 'idle'
"""
_COMPRESSION_QUERY = """
SELECT method FROM pg_settings, unnest('{zstd,lz4,pglz}'::text[]) WITH ORDINALITY m(method, rank)
WHERE name = 'wal_compression' AND method = ANY(enumvals) ORDER BY rank LIMIT 1
"""


class LoginTriggerError(ConnectionFailedError):
    """The agent does not connect to a database, because tenant code would get its rights."""


async def _keep_verifiers(names: Collection[str], max_age_seconds: float) -> bool:
    return False


class PostgresServer:
    """Sessions are fenced by generation, even for statements that cannot be in a transaction.

    A session checks the stored generation after it has connected, and a new primary terminates
    the sessions of older generations after it has stored its own. So none of them survives.
    """

    def __init__(
        self,
        parameters: Mapping[str, Any],
        major_version: int,
        generation: int,
        capabilities: ServerCapabilities = SUPERUSER_CAPABILITIES,
    ) -> None:
        """`parameters` name a single host."""
        self._parameters = {**parameters, "application_name": f"{APPLICATION_NAME} {generation}"}
        self.host: str = parameters["host"]
        self.port = int(parameters["port"])
        self.maintenance_database: str = parameters["dbname"]
        self.major_version = major_version
        self.generation = generation
        self.capabilities = capabilities
        self.start_time = 0
        self.confirmed_at = math.inf
        """The event loop's time of the latest successful `check_generation`."""
        self.first_commit_time = -math.inf
        """The event loop's time before the generation's first commit, if it follows a promotion."""
        self.has_standbys = False
        self.is_restart_expected: Callable[[], bool] = lambda: False
        self.refresh_verifiers: Callable[[Collection[str], float], Awaitable[bool]] = (
            _keep_verifiers
        )
        """Call this before reading hashes from `tenantshift.authid`. See `VerifierStore`."""
        self._options = SESSION_OPTIONS
        if capabilities.is_superuser and major_version >= 17:
            # A login event trigger would call a function of the tenant as superuser.
            self._options += " -c event_triggers=off"
        self._sessions: weakref.WeakSet[SqlSession] = weakref.WeakSet()
        self.pool = SessionPool(self._open_pooled_session)
        self._lock_waits = LockWaitMonitor(self.fetch_rows)
        self._sender_quota = WalSenderQuota(self.fetch_column)
        self._is_closed = False
        self._default_settings: dict[str, str] = {}
        self._defaults_expiry_time = 0.0

    async def configure_bulk_writes(self, has_standbys: bool) -> None:
        """Apply to the sessions of `open_session` and `run_client_program` from now on.

        Tenants' commits wait until the standbys have all earlier WAL, and most of a schema's WAL
        is page images. See journal/design/postgres-rebuild.md.
        """
        # Zeroing a new segment would double its writes, and unflushed files slow the checkpoint.
        self._options += " -c backend_flush_after=32"
        self.has_standbys = has_standbys
        if not self.capabilities.is_superuser:
            return
        self._options += " -c wal_init_zero=off"
        if has_standbys:
            (method,) = await self.fetch_column(_COMPRESSION_QUERY)
            self._options += f" -c wal_compression={method}"

    def close(self) -> None:
        self._is_closed = True
        self.pool.clear_sessions()
        for session in list(self._sessions):
            session.close()

    async def _connect(self, **parameters: str) -> SqlSession:
        if not self._is_closed:
            is_strict = parameters.get("dbname") not in (None, self.maintenance_database)
            session = await SqlSession.connect(self._parameters | parameters, is_strict)
            session.watch_statement = self._lock_waits.watch_statement
            session.fetch_maintenance_rows = self.fetch_rows
            self._sessions.add(session)
        if self._is_closed:
            self.close()
            raise NotPrimaryError(f"generation={self.generation} has ended")
        return session

    async def check_generation(self, session: SqlSession) -> None:
        """A restart also ends the generation, because the server may have an old disk."""
        query = f"SELECT generation, {START_TIME_EXPRESSION} FROM tenantshift.server"
        ((stored, start_time),) = await session.fetch_rows(query)
        self.start_time = self.start_time or start_time
        if start_time != self.start_time and not self.is_restart_expected():
            self.close()
            raise NotPrimaryError(f"PostgreSQL has restarted during generation={self.generation}")
        if stored != self.generation:
            self.close()
            raise NotPrimaryError(f"generation={stored} has replaced {self.generation}")
        self.confirmed_at = asyncio.get_running_loop().time()

    async def open_session(
        self, database: str, encoding: str = "UTF8", **parameters: str
    ) -> SqlSession:
        """Return a session that the caller closes."""
        await self._refuse_login_trigger(database)
        with contextlib.ExitStack() as cleanup:
            if database != self.maintenance_database and "replication" not in parameters:
                parameters |= await self._sender_quota.reserve_sender(database, cleanup)
            session = await self._connect(
                dbname=database, client_encoding=encoding, options=self._options, **parameters
            )
            session.cleanup = cleanup.pop_all()
        try:
            async with self.borrow_session() as maintenance:
                await self.check_generation(maintenance)
        except BaseException:
            session.close()
            raise
        return session

    async def _refuse_login_trigger(self, database: str) -> None:
        """Only a superuser can suppress it, and it would run with the rights of every tenant."""
        is_exposed = not self.capabilities.is_superuser and self.major_version >= 17
        is_tenant = database != self.maintenance_database
        if is_exposed and is_tenant and await self.fetch_rows(_LOGIN_TRIGGER_QUERY, database):
            raise LoginTriggerError(
                f'database "{database}" has a login event trigger, which would run as the agent: '
                "drop or disable it, and connect to the database once"
            )

    async def _open_pooled_session(self) -> SqlSession:
        session = await self._connect()
        try:
            await self.check_generation(session)
        except BaseException:
            session.close()
            raise
        return session

    def borrow_session(
        self, may_wait: bool = True
    ) -> contextlib.AbstractAsyncContextManager[SqlSession]:
        """Yield a pooled session on the maintenance database.

        With `may_wait`, a server without a free connection causes a wait for a session in use.
        """
        return self.pool.borrow_session(may_wait)

    async def execute(self, *statements: str) -> None:
        async with self.borrow_session() as session:
            await session.execute(*statements)

    async def fetch_rows(self, query: str, *parameters: object) -> list[tuple[Any, ...]]:
        async with self.borrow_session() as session:
            return await session.fetch_rows(query, *parameters)

    async def fetch_column(self, query: str, *parameters: object) -> list[Any]:
        return [row[0] for row in await self.fetch_rows(query, *parameters)]

    async def read_default_settings(self) -> dict[str, str]:
        """Return the server-wide values of the settings that a client can change.

        An agent's session cannot show them: its start-up options replace them, and they may come
        from the server's command line. The result is at most `DEFAULTS_MAX_AGE_SECONDS` old.
        """
        now = asyncio.get_running_loop().time()
        if now >= self._defaults_expiry_time:
            session = await self._connect(options="", client_encoding="UTF8")
            with contextlib.closing(session):
                query = _DEFAULTS_QUERY if session.is_superuser else _RESTRICTED_DEFAULTS_QUERY
                self._default_settings = dict(await session.fetch_rows(query))
            self._defaults_expiry_time = now + DEFAULTS_MAX_AGE_SECONDS
        return self._default_settings

    async def terminate_backends(self, pids: list[int]) -> None:
        """Return once none of the processes can commit, as a signalled backend still can.

        Raise `SqlBusyError` after `TERMINATION_TIMEOUT_SECONDS`, unless those that remain are idle.
        An idle backend handles the signal before its next statement, even if it is paused now.
        """
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + TERMINATION_TIMEOUT_SECONDS
        while pids and (pids := await self.fetch_column(_TERMINATION_QUERY, pids)):
            if get_time() > deadline:
                if pids := await self.fetch_column(_BUSY_BACKENDS_QUERY, pids):
                    raise SqlBusyError(f"the terminated PostgreSQL backends {pids} do not exit")
                return
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def terminate_own_sessions(self, database: str) -> None:
        query = "SELECT pid FROM pg_stat_activity WHERE datname = %s AND application_name = %s"
        pids = await self.fetch_column(query, database, self._parameters["application_name"])
        await self.terminate_backends(pids)

    async def run_client_program(
        self, name: str, database: str, *arguments: str, standard_input: bytes = b""
    ) -> bytes:
        """Run `pg_dump` or `psql`, with the password in its environment, and return its output."""
        # A dump sets its own path, but the script of postgis_topology returns to this one.
        options = f"{self._options} -c search_path=public -c lock_timeout=0"
        if self.major_version >= 17:
            options += " -c transaction_timeout=0"
        parameters = self._parameters | {"dbname": database, "options": options}
        password = parameters.pop("password", None)
        with contextlib.ExitStack() as cleanup:
            parameters |= await self._sender_quota.reserve_sender(database, cleanup)
            process = await asyncio.create_subprocess_exec(
                await asyncio.to_thread(find_client_program, name, self.major_version),
                f"--dbname={make_conninfo(**parameters)}",
                "--no-password",
                *arguments,
                env=os.environ | ({"PGPASSWORD": password} if password else {}),
                stdin=asyncio.subprocess.PIPE if standard_input else asyncio.subprocess.DEVNULL,
                stdout=asyncio.subprocess.PIPE,
                stderr=asyncio.subprocess.PIPE,
            )
            try:
                output, errors = await process.communicate(standard_input or None)
            finally:
                if process.returncode is None:
                    process.kill()
        if process.returncode:
            message = f"{name} failed: {' '.join(errors.decode(errors='replace').split())}"
            raise (SessionLostError if _LOST_CONNECTION.search(message) else SqlError)(message)
        return output
