"""Times the tenants' requests, and shares the resulting pacing level among a server's members."""

import asyncio
import functools
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from msgspec import Struct

from tenantshift.concurrency.pacing import PacingController
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.dbserver.jobs.saturation import SaturationGuard
from tenantshift.dbserver.settings import DEFAULT_PACING_DELAY_MS
from tenantshift.protocol.data import RowOperation, RowRequest, RowResult
from tenantshift.protocol.errors import RowNotFoundError
from tenantshift.protocol.network import Network, Request
from tenantshift.protocol.types import Redirect
from tenantshift.replication.interfaces import Peer

UPDATE_INTERVAL_SECONDS = 0.05
"""How often a changed level is passed on."""
LEVEL_TOLERANCE = 0.1
INITIAL_LEVEL = 0.25
"""Keeps four cores busy."""
_UNOBSERVED_ROUND_TRIP_COUNT = 2  # from the client to its app server, and from there to the primary
_ROUND_TRIP_SAMPLE_COUNT = 32
_TRAFFIC_TIMEOUT_SECONDS = 60.0
_BULK_WORK_TIMEOUT_SECONDS = 1.0
_REFRESH_INTERVAL_SECONDS = 0.5
_RECEIVED_LEVEL_TIMEOUT_SECONDS = 3.0
_SAMPLE_INTERVAL_SECONDS = 0.002  # Bounds the cost at high request rates.
_PROBE_GAP_SECONDS = 0.15


class PacingLevel(Struct, frozen=True):
    """See `PacingController`."""

    level: float
    allowed_delay_seconds: float


class SetPacingLevel(Request[bool], frozen=True):
    """Primary to standby, which sees no requests. The reply is whether it has bulk work."""

    pacing: PacingLevel


class TrafficMonitor:
    def __init__(self, min_delay_seconds: float = DEFAULT_PACING_DELAY_MS / 1000) -> None:
        self.controller = PacingController(min_delay_seconds, INITIAL_LEVEL)
        self._saturation = SaturationGuard()
        self._min_delay_seconds = min_delay_seconds
        self._get_time = asyncio.get_running_loop().time
        self._requested_at = self._sampled_at = self._worked_at = self._received_at = -math.inf
        self._timed_at = -math.inf
        self._received: PacingLevel | None = None
        self._work_observed = Wakeup()
        self._round_trips: deque[float] = deque(maxlen=_ROUND_TRIP_SAMPLE_COUNT)

    def observe_request(self) -> None:
        self._requested_at = self._get_time()

    def has_traffic(self) -> bool:
        return self._get_time() - self._requested_at < _TRAFFIC_TIMEOUT_SECONDS

    def observe_bulk_work(self) -> None:
        """Call this at least twice a second while this member does bulk work."""
        self._worked_at = self._get_time()
        self._work_observed.notify()

    def has_bulk_work(self) -> bool:
        return self._get_time() - self._worked_at < _BULK_WORK_TIMEOUT_SECONDS

    def time_request(
        self, request: RowRequest, reply: Awaitable[RowResult | Redirect]
    ) -> Awaitable[RowResult | Redirect]:
        """Return an awaitable for `reply`, whose latency may become a sample.

        A write that is not in the log yet waits for a cutover, a throttle, a flush or a table.
        """
        if request.operation is not RowOperation.GET and not isinstance(reply, asyncio.Future):
            return reply
        if self._get_time() - self._timed_at < _SAMPLE_INTERVAL_SECONDS:
            return reply
        self._timed_at, future = self._get_time(), asyncio.ensure_future(reply)
        future.add_done_callback(functools.partial(self._add_sample, time.time()))
        return future

    def _add_sample(self, started_at: float, reply: asyncio.Future[Any]) -> None:
        """A moving tenant's request may have waited for its throttle or its cutover."""
        if reply.cancelled():
            return
        result = reply.exception() or reply.result()
        is_stationary = isinstance(result, RowResult) and not result.move_target
        if is_stationary or isinstance(result, RowNotFoundError):
            self._sampled_at = self._get_time()
            controller, now = self.controller, time.time()
            controller.observe_request(
                started_at, now - started_at, has_bulk_work=self.has_bulk_work()
            )
            self._saturation.observe_request(
                now, now - started_at, controller.level, self._min_delay_seconds
            )

    def needs_probe(self) -> bool:
        """Return whether neither recent requests nor a primary set the level."""
        return self._get_time() - self._sampled_at > _PROBE_GAP_SECONDS and not self._get_received()

    def get_pacing(self) -> PacingLevel:
        level = min(self.controller.level, self._saturation.level_cap)
        return self._get_received() or PacingLevel(level, self.controller.allowed_delay_seconds)

    def _get_received(self) -> PacingLevel | None:
        is_current = self._get_time() - self._received_at < _RECEIVED_LEVEL_TIMEOUT_SECONDS
        return self._received if is_current else None

    async def receive_level(self, request: SetPacingLevel) -> bool:
        self._received, self._received_at = request.pacing, self._get_time()
        self.observe_request()
        return self.has_bulk_work()

    async def publish_levels(
        self, network: Network, list_standbys: Callable[[], Sequence[Peer]]
    ) -> None:
        """Send the level to the standbys during bulk work. A lost message is soon repeated."""
        sent_level, sent_at = 0.0, -math.inf
        while True:
            if not self.has_bulk_work():
                await self._work_observed.wait()
            pacing = self.get_pacing()
            has_changed = not math.isclose(pacing.level, sent_level, rel_tol=LEVEL_TOLERANCE)
            is_due = has_changed or self._get_time() - sent_at > _REFRESH_INTERVAL_SECONDS
            if is_due and self.has_traffic():
                sent_level, sent_at = pacing.level, self._get_time()
                for peer in list_standbys():
                    request = SetPacingLevel(pacing)
                    reply = network.call(peer.rpc_address, request, _REFRESH_INTERVAL_SECONDS)
                    reply.add_done_callback(functools.partial(self._observe_standby, time.time()))
            await asyncio.sleep(UPDATE_INTERVAL_SECONDS)

    def _observe_standby(self, sent_at: float, reply: asyncio.Future[bool]) -> None:
        """Estimate the network's round trip. A standby's jobs can also outlast the primary's."""
        if reply.cancelled() or reply.exception():
            return
        self._round_trips.append(time.time() - sent_at)
        self.controller.unobserved_seconds = _UNOBSERVED_ROUND_TRIP_COUNT * min(self._round_trips)
        if reply.result():
            self.observe_bulk_work()
