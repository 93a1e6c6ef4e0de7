"""The agent's side of the gateways' leases: synchronous commits that they all share."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Mapping

from tenantshift.concurrency.tasks import discard_future
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError, SqlSession
from tenantshift.protocol.errors import NotPrimaryError, UnavailableError
from tenantshift.protocol.gateways import TIMELINE_QUERY, ConfirmPrimary, PrimaryConfirmation
from tenantshift.protocol.postgres import CONFIRM_PRIMARY, LEASE_ROLE, PRIMARY_LEASE_SECONDS

MAX_SHARED_AGE_SECONDS = 0.25
COMMIT_WAIT_SECONDS = 0.3
"""After this, the reply has the previous commit, and a later reply has the slow one."""
MAX_DIRECT_CONNECTIONS = 16

# A WAL archiver has no replay position, and a logical subscriber has a database.
_HAS_STANDBYS_QUERY = """
SELECT current_setting('synchronous_standby_names') <> ''
    OR EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical')
    OR EXISTS (SELECT FROM pg_stat_replication JOIN pg_stat_activity USING (pid)
               WHERE datid IS NULL AND replay_lsn IS NOT NULL)
"""


class PrimaryConfirmer:
    def __init__(
        self, server: PostgresServer, get_passwords: Callable[[], Mapping[str, str]]
    ) -> None:
        self._server = server
        self._get_passwords = get_passwords
        self._get_time = asyncio.get_running_loop().time
        self._confirmed_at = server.first_commit_time
        self._commit: asyncio.Task[None] | None = None
        self._has_role = self._is_suspended = False
        self._role_lock = asyncio.Lock()
        self.role_error: str | None = None
        """Why the gateways have no role with which to renew their leases."""
        self.is_timeline_read = False
        self.timeline = 0
        """As in `DatabaseLocation`. Once it is not 0, it stays."""

    async def refresh_timeline(self) -> None:
        if not self.timeline:
            query = f"SELECT ({TIMELINE_QUERY}), ({_HAS_STANDBYS_QUERY})"
            ((timeline, has_standbys),) = await self._server.fetch_rows(query)
            if has_standbys or timeline > 1:
                self.timeline = timeline
        self.is_timeline_read = True

    async def set_suspension(self, is_suspended: bool) -> None:
        """While suspended, no gateway can renew its lease, not even directly."""
        self._is_suspended = is_suspended
        if is_suspended:
            async with self._role_lock:
                self._has_role = False
                with contextlib.suppress(SqlError):  # The role does not exist yet.
                    await self._server.execute(f"ALTER ROLE {LEASE_ROLE} NOLOGIN")
                query = "SELECT pid FROM pg_stat_activity WHERE usename = %s"
                pids = await self._server.fetch_column(query, LEASE_ROLE)
                await self._server.terminate_backends(pids)

    async def confirm_primary(self, request: ConfirmPrimary) -> PrimaryConfirmation:
        if self._is_suspended:
            raise UnavailableError("a promotion of this server would not wait for a lease")
        if self._get_time() - self._confirmed_at > MAX_SHARED_AGE_SECONDS:
            if self._commit is None or self._commit.done():
                self._commit = asyncio.create_task(self._commit_message())
                self._commit.add_done_callback(discard_future)
            if not self._can_reuse_first_commit():
                await asyncio.wait([self._commit], timeout=COMMIT_WAIT_SECONDS)
        if self._confirmed_at == -math.inf:
            raise UnavailableError(f"{self._server.host}:{self._server.port} has not committed yet")
        server, age_seconds = self._server, self._get_time() - self._confirmed_at
        return PrimaryConfirmation(
            server.host, server.port, self.timeline, age_seconds, server.maintenance_database
        )

    def _can_reuse_first_commit(self) -> bool:
        """After a promotion, clients wait for this reply, and the next commit needs a login."""
        is_recent = self._get_time() - self._confirmed_at < PRIMARY_LEASE_SECONDS / 2
        return (
            is_recent and self._confirmed_at == self._server.first_commit_time and self.timeline > 0
        )

    async def _commit_message(self) -> None:
        start_time = self._get_time()
        async with self._server.borrow_session() as session:
            timeline = await session.fetch_value(TIMELINE_QUERY)
            self.timeline = self.timeline or timeline
            if timeline != self.timeline:
                raise NotPrimaryError(f"{timeline=} has replaced {self.timeline}")
            await session.commit_durably(CONFIRM_PRIMARY)
            self._confirmed_at = start_time
            async with self._role_lock:
                if not (self._has_role or self._is_suspended):
                    try:
                        await self._provide_role(session)
                    except SqlError as error:  # The next commit repeats it.
                        self.role_error = str(error)
                    else:
                        self._has_role, self.role_error = True, None

    async def _provide_role(self, session: SqlSession) -> None:
        """Create the role, without privileges, with which a gateway renews its lease itself."""
        password = self._get_passwords()[LEASE_ROLE]
        verifier = quote_literal(session.compute_verifier(LEASE_ROLE, password))
        with contextlib.suppress(SqlError):  # It exists.
            await session.execute(f"CREATE ROLE {LEASE_ROLE}")
        await session.commit_durably(
            f"ALTER ROLE {LEASE_ROLE} LOGIN PASSWORD {verifier} "
            f"CONNECTION LIMIT {MAX_DIRECT_CONNECTIONS}"
        )
