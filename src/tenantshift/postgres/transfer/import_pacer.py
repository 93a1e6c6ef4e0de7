"""Limits the bulk work of a target's imports by the latency of its commits.

A commit waits for a core, for the WAL before it to be flushed, and for the synchronous standbys. So
a probe's latency follows the tenants' under each of those limits, without knowing which one holds.
See journal/postgres-copy-speed.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Callable

from tenantshift.concurrency.pacing import PacingController, get_remaining_pause_seconds
from tenantshift.postgres.server import PostgresServer
from tenantshift.protocol.errors import TenantshiftError

MAX_WINDOW = 8.0
MIN_WINDOW = 0.125
"""The window is the average number of statements in progress. An import always advances."""
MIN_DELAY_SECONDS = 0.001
PROBE_INTERVAL_SECONDS = 0.01
PROBE_IDLE_TIMEOUT_SECONDS = 2.0
MAX_CHARGED_SECONDS = 0.1
"""A longer statement is not followed by a longer sleep."""

_PROBE = "SELECT pg_logical_emit_message(true, 'tenantshift', '')"


class ImportPacer:
    """Work is unlimited while `has_traffic` is false."""

    def __init__(self, server: PostgresServer, has_traffic: Callable[[], bool]) -> None:
        self._server = server
        self.has_traffic = has_traffic
        self.controller = PacingController(MIN_DELAY_SECONDS)
        self._queue = asyncio.Lock()
        self._slot_freed = asyncio.Event()
        self._running_count = 0
        self._used_at = -math.inf
        self._probing: asyncio.Task[None] | None = None

    def get_window(self) -> float:
        return max(MIN_WINDOW, self.controller.level * MAX_WINDOW)

    def start_probing(self) -> None:
        """Probes that precede the first bulk work give the controller its base latency."""
        self._used_at = time.monotonic()
        if self.has_traffic() and (self._probing is None or self._probing.done()):
            self._probing = asyncio.create_task(self._probe_while_used())

    @contextlib.asynccontextmanager
    async def admit_statement(self) -> AsyncIterator[None]:
        if not self.has_traffic():
            yield
            return
        self.start_probing()
        async with self._queue:
            while self._running_count >= math.ceil(self.get_window()):
                self._slot_freed.clear()
                await self._slot_freed.wait()
            await asyncio.sleep(get_remaining_pause_seconds(time.time()))
            self._running_count += 1
        started_at = time.monotonic()
        try:
            yield
            busy_seconds = min(time.monotonic() - started_at, MAX_CHARGED_SECONDS)
            window = self.get_window()
            await asyncio.sleep(busy_seconds * (math.ceil(window) / window - 1))
        finally:
            self._running_count -= 1
            self._used_at = time.monotonic()
            self._slot_freed.set()

    async def _probe_while_used(self) -> None:
        with contextlib.suppress(TenantshiftError):  # The next statement starts the probes again.
            while self._running_count or (
                time.monotonic() - self._used_at < PROBE_IDLE_TIMEOUT_SECONDS
            ):
                async with self._server.borrow_session() as session:
                    started_at = time.time()
                    await session.execute("SET LOCAL synchronous_commit = on", _PROBE)
                self.controller.observe_request(
                    started_at, time.time() - started_at, has_bulk_work=self._running_count > 0
                )
                await asyncio.sleep(PROBE_INTERVAL_SECONDS)
