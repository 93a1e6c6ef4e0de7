"""Limits the WAL rate and the concurrency of a target's imports by the latency of its commits.

A commit waits for a core, for the WAL before it to be flushed, and for the synchronous standbys. So
a probe's latency follows the tenants' under each of those limits, without knowing which one holds.
See journal/design/postgres-rebuild.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from tenantshift.concurrency.pacing import PacingController, get_remaining_pause_seconds
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.transfer.work_gate import WorkGate
from tenantshift.protocol.errors import TenantshiftError

MAX_WAL_BYTES_PER_SECOND = 128e6
MAX_STATEMENT_COUNT = 8
MIN_STATEMENT_COUNT = 2
"""The maximums apply at the controller's full level."""
MAX_DELAY_SECONDS = 0.25
"""A statement that writes much WAL is not followed by a longer sleep."""
MIN_SLEEP_SECONDS = 0.001
MAX_PREPAID_BYTES = 256 << 10
MIN_DELAY_SECONDS = 0.001
UNOBSERVED_ROUND_TRIP_COUNT = 2
"""A client's request also travels to a gateway, and from there to the server."""
PROBE_INTERVAL_SECONDS = 0.01
PROBE_IDLE_TIMEOUT_SECONDS = 2.0
_IDLE_DECAY = 0.95  # for each probe

_PROBE = """
SELECT set_config('synchronous_commit', 'on', true),
    (pg_logical_emit_message(true, 'tenantshift', '') - '0/0')::bigint
"""


class ImportPacer:
    """Work is unlimited while `has_traffic` is false.

    `measure_round_trip` returns the network's round trip time to a gateway, in seconds.
    """

    def __init__(
        self,
        server: PostgresServer,
        has_traffic: Callable[[], bool],
        measure_round_trip: Callable[[], Awaitable[float]],
    ) -> None:
        self._server = server
        self.has_traffic = has_traffic
        self._measure_round_trip = measure_round_trip
        self._get_time = asyncio.get_running_loop().time
        self.controller = PacingController(MIN_DELAY_SECONDS)
        self.gate = WorkGate(self._get_statement_limit)
        self._running_count = 0
        self._prepaid_bytes = 0.0  # charged by `pace_copy`, but not yet seen by a probe
        self._used_at = self._resumes_at = -math.inf
        self._probing: asyncio.Task[None] | None = None

    def _get_statement_limit(self) -> float:
        if not self.has_traffic():
            return math.inf
        return max(MIN_STATEMENT_COUNT, int(self.controller.level * MAX_STATEMENT_COUNT))

    def start_probing(self) -> None:
        """Probes that precede the first bulk work give the controller its base latency."""
        self._used_at = self._get_time()
        if self.has_traffic() and (self._probing is None or self._probing.done()):
            self._probing = asyncio.create_task(self._probe_while_used())

    @contextlib.asynccontextmanager
    async def admit_statement(self) -> AsyncIterator[None]:
        """The block must not call this again."""
        async with self.gate.admit_work():
            if self.has_traffic():
                self.start_probing()
                await asyncio.sleep(self._resumes_at - self._get_time())
                await asyncio.sleep(get_remaining_pause_seconds(time.time()))
            self._running_count += 1
            try:
                yield
            finally:
                self._running_count -= 1
                self._used_at = self._get_time()

    async def pace_copy(self, byte_count: int) -> None:
        """Spread a COPY's data evenly, because a probe sees a burst of WAL only afterwards."""
        if seconds := get_remaining_pause_seconds(time.time()):
            self._running_count -= 1
            try:
                await asyncio.sleep(seconds)
            finally:
                self._running_count += 1
        seconds = self._resumes_at - self._get_time()
        self._charge_wal(byte_count, self._get_time())
        self._prepaid_bytes += byte_count
        if seconds > MIN_SLEEP_SECONDS:
            await asyncio.sleep(seconds)

    def _charge_wal(self, byte_count: float, since: float) -> None:
        """Delay the next statements until the allowed rate has covered `byte_count`."""
        seconds = byte_count / (self.controller.level * MAX_WAL_BYTES_PER_SECOND)
        resumes_at = max(self._resumes_at, since) + seconds
        self._resumes_at = min(resumes_at, self._get_time() + MAX_DELAY_SECONDS)

    async def _probe_while_used(self) -> None:
        """The intervals without a statement show the tenants' WAL rate, which is not charged."""
        lsn, sampled_at = None, self._get_time()
        idle_bytes = idle_seconds = 0.0  # with exponential decay
        with contextlib.suppress(TenantshiftError):  # The next statement starts the probes again.
            network_seconds = UNOBSERVED_ROUND_TRIP_COUNT * await self._measure_round_trip()
            while self._running_count or sampled_at - self._used_at < PROBE_IDLE_TIMEOUT_SECONDS:
                previous_lsn, previous_time = lsn, sampled_at
                async with self._server.borrow_session() as session:
                    started_at, sampled_at = time.time(), self._get_time()
                    ((_, lsn),) = await session.fetch_rows(_PROBE)
                latency_seconds = time.time() - started_at + network_seconds
                byte_count, seconds = lsn - (previous_lsn or lsn), sampled_at - previous_time
                if self._running_count or self._used_at > previous_time:
                    tenant_bytes = seconds * idle_bytes / idle_seconds if idle_seconds else 0
                    new_bytes = byte_count - tenant_bytes - self._prepaid_bytes
                    self._prepaid_bytes = min(max(-new_bytes, 0), MAX_PREPAID_BYTES)
                    self._charge_wal(max(new_bytes, 0), previous_time)
                elif previous_lsn:
                    idle_bytes = idle_bytes * _IDLE_DECAY + byte_count
                    idle_seconds = idle_seconds * _IDLE_DECAY + seconds
                self.controller.observe_request(
                    started_at, latency_seconds, has_bulk_work=self.gate.running_count > 0
                )
                await asyncio.sleep(PROBE_INTERVAL_SECONDS)
