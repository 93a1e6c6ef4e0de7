"""Counts a server's standbys, and holds its cutovers while too few of them are live."""

import asyncio
from collections.abc import Callable

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.sql.server import POLL_INTERVAL_SECONDS, PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.durability import find_durability_problem
from tenantshift.postgres.state.synchronous_standbys import parse_synchronous_standbys
from tenantshift.postgres.state.wal_archive import WalArchiveMonitor
from tenantshift.protocol.errors import MoveWaitingError
from tenantshift.protocol.postgres import ConfirmStandbys
from tenantshift.protocol.problems import STANDBY_MISSING, Problem
from tenantshift.protocol.resources import StandbyCount
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import ServerEndpoint, ServerLimits

CONFIRMATION_TIMEOUT_SECONDS = 2.0
HANDOFF_TIMEOUT_SECONDS = 120.0
"""Keeps the write pause under 3 minutes. A copy that a promotion then revives is still frozen."""
HANDOFF_RETRY_INTERVAL_SECONDS = 0.25

# A WAL archiver has no replay position, and a logical subscriber has a database. A diverged
# standby streams the last segment of an earlier timeline, but reports the end of its own WAL.
STREAMING_STANDBY_CONDITION = """
state = 'streaming' AND replay_lsn IS NOT NULL AND flush_lsn <= sent_lsn
AND (SELECT datid FROM pg_stat_get_activity(w.pid)) IS NULL
"""
LEAVE_FORK_SEGMENT = r"""
SELECT pg_switch_wal() FROM pg_walfile_name(pg_current_wal_insert_lsn()) name
WHERE EXISTS (
    SELECT FROM pg_read_binary_file('pg_wal/' || left(name, 8) || '.history', 0, 1e8::int8, true) h,
        regexp_matches(encode(h, 'escape'), $$^\d+\t(\w+/\w+)$$, 'gn') fork
    WHERE pg_walfile_name(fork[1]::pg_lsn + 1) = name)
"""
"""PostgreSQL takes a diverged standby's position as the confirmation of each commit below it.

Such a standby streams only if its WAL ends in the segment of a fork, so later commits are safe.
"""
_COUNT_QUERY = f"""
SELECT lsn::text, count(pid), count(pid) FILTER (WHERE flush_lsn >= lsn)
FROM coalesce(%s, pg_current_wal_flush_lsn()) lsn
LEFT JOIN pg_stat_get_wal_senders() w ON {STREAMING_STANDBY_CONDITION} GROUP BY lsn
"""
_QUORUM_QUERY = f"""
SELECT current_setting('synchronous_standby_names'), count(*) FROM pg_stat_get_wal_senders() w
WHERE sync_state IN ('sync', 'quorum') AND {STREAMING_STANDBY_CONDITION}
"""
_TABLE = "CREATE TABLE IF NOT EXISTS tenantshift.standby_counts (standby_count int NOT NULL)"
_FLUSH_STATEMENTS = (
    "SET LOCAL synchronous_commit = local",
    "SELECT pg_logical_emit_message(true, 'tenantshift', '')",
)


async def count_streaming_standbys(primary: PostgresServer | SqlSession) -> int:
    ((_, count, _),) = await primary.fetch_rows(_COUNT_QUERY, None)
    return int(count)


class StandbyMonitor:
    """Unless the operator sets a count, the server needs the most that it has had or lists."""

    def __init__(
        self,
        name: str,
        server: PostgresServer,
        problems: ProblemBoard,
        get_limits: Callable[[], ServerLimits | None],
    ) -> None:
        self._name = name
        self._server = server
        self._problems = problems
        self._get_stored_limits = get_limits
        self._remembered_count = 0
        self.state = StandbyCount(0, 0)
        """The result of the latest periodic count."""
        self.archive = WalArchiveMonitor(name, server, problems)
        """The server's other copy of its WAL."""

    def _get_limits(self) -> ServerLimits:
        return self._get_stored_limits() or ServerLimits()

    @property
    def streaming_count(self) -> int:
        return self.state.live_count

    @property
    def required_count(self) -> int:
        count = self._get_limits().standby_count
        return self._remembered_count if count is None else count

    async def start(self, listed_count: int) -> None:
        """`listed_count` is the number of standbys in the connection string."""
        await self._server.execute(_TABLE)
        counts = await self._server.fetch_column("TABLE tenantshift.standby_counts")
        self._remembered_count = max([listed_count, *counts])
        await self.archive.start()
        await self.refresh_count()

    async def refresh_count(self) -> None:
        count = await count_streaming_standbys(self._server)
        # A standby that has reconnected can still have its old sender, which confirms nothing.
        if count > self._remembered_count and await self._count_confirmations(count) >= count:
            await self._server.execute(f"INSERT INTO tenantshift.standby_counts VALUES ({count})")
            self._remembered_count = count
        has_quorum = count < self.required_count and await self._has_quorum()
        self._set_state(StandbyCount(count, self.required_count, has_quorum))
        problem = None
        if self.required_count or count:
            problem = await find_durability_problem(self._server, self._name)
        self._problems.set_problems("durability", [problem] if problem else [])
        await self.archive.check_archiver()

    async def confirm_redundancy(self, source_count: int | None) -> None:
        """Target: raise unless enough standbys have flushed every earlier commit.

        `source_count` is the number of live standbys of the tenant's source, if it is known.
        """
        state = await self._confirm_standbys()
        if not state.can_replace(source_count):
            raise MoveWaitingError(state.describe_shortfall(self._name, source_count))

    async def confirm_cutover(self, client: ServerClient, target: ServerEndpoint) -> None:
        """Source: raise unless the handoff survives a promotion, and the target has standbys."""
        count = await count_streaming_standbys(self._server)
        request = ConfirmStandbys(count, server=target.name, incarnation=target.incarnation)
        target_check = client.call(target, request, 2 * CONFIRMATION_TIMEOUT_SECONDS)
        await gather_all([target_check, self.confirm_source_redundancy()])

    async def confirm_source_redundancy(self) -> None:
        if not self._get_limits().allow_degraded_evacuation:
            state = await self._confirm_standbys()
            if state.is_degraded and not state.has_quorum:
                raise MoveWaitingError(state.describe_shortfall(self._name))

    async def _confirm_standbys(self) -> StandbyCount:
        """A silent standby must be disconnected first, or it would prolong the write pause."""
        required_count = self.required_count
        count = await self._count_confirmations(required_count) if required_count else 0
        has_quorum = (
            count < required_count
            and count >= await count_streaming_standbys(self._server)
            and await self._has_quorum()
        )
        return StandbyCount(count, required_count, has_quorum)

    async def _has_quorum(self) -> bool:
        """Return False if an operator has set `standby_count`, which is then a minimum."""
        if self._get_limits().standby_count is not None:
            return False
        ((setting, count),) = await self._server.fetch_rows(_QUORUM_QUERY)
        is_complete = 0 < parse_synchronous_standbys(setting).quorum_size <= count
        return is_complete and not await find_durability_problem(self._server, self._name)

    async def is_synchronous(self) -> bool:
        return await self._server.fetch_column("SHOW synchronous_standby_names") != [""]

    async def wait_for_handoff(self, confirmed_count: int) -> None:
        """`confirmed_count` standbys have the handoff. If another one were promoted, the source's
        copy would be writable again. A synchronous standby's confirmation excludes that.
        """
        if confirmed_count >= self.required_count or self._get_limits().allow_degraded_evacuation:
            return
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + HANDOFF_TIMEOUT_SECONDS
        while confirmed_count < self.required_count and get_time() < deadline:
            if confirmed_count and await self.is_synchronous():
                return
            await asyncio.sleep(HANDOFF_RETRY_INTERVAL_SECONDS)
            confirmed_count = await self._count_confirmations(self.required_count)

    async def _count_confirmations(self, expected_count: int) -> int:
        """Return how many standbys flush a new WAL record, waiting for up to `expected_count`."""
        await self._server.execute(*_FLUSH_STATEMENTS)
        lsn, get_time = None, asyncio.get_running_loop().time
        deadline = get_time() + CONFIRMATION_TIMEOUT_SECONDS
        while True:
            ((lsn, streaming_count, count),) = await self._server.fetch_rows(_COUNT_QUERY, lsn)
            if count >= min(expected_count, streaming_count) or get_time() > deadline:
                return int(count)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _set_state(self, state: StandbyCount) -> None:
        self.state = state
        next_step = "start or repair the standby"
        if not state.has_quorum:
            next_step += (
                f", or run `tenantshift server set {self._name}` with --standby-count N, "
                "or with --allow-degraded-evacuation to move tenants off"
            )
        problem = Problem(
            kind=STANDBY_MISSING,
            message=state.describe_shortfall(self._name),
            next_step=next_step,
            blocks_imports=not state.has_quorum,
        )
        self._problems.set_problems("standbys", [problem] if state.is_degraded else [])
