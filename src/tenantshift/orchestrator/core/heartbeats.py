"""The latest heartbeat of each member. They are kept only in memory."""

import asyncio
import math
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import takewhile
from typing import NamedTuple

from tenantshift.catalog.records import ServerRecord
from tenantshift.orchestrator.core.gateway_registry import GatewayRegistry
from tenantshift.protocol.membership import Heartbeat, get_heartbeat_interval
from tenantshift.protocol.resources import ServerResources, combine_resources
from tenantshift.protocol.types import LogPosition

_TIMEOUT_INTERVAL_COUNT = 3.5


def get_heartbeat_timeout(server_count: int, replica_count: int) -> float:
    return _TIMEOUT_INTERVAL_COUNT * get_heartbeat_interval(server_count, replica_count)


class ReceivedHeartbeat(NamedTuple):
    heartbeat: Heartbeat
    expires_at: float

    def is_ready(self, incarnation: int, now: float) -> bool:
        report = self.heartbeat.report
        is_current = report.assignment is not None and report.assignment.incarnation == incarnation
        return is_current and report.is_ready and now < self.expires_at


class RecentHeartbeats:
    """The unexpired heartbeats of one server. A new object replaces it when they change."""

    def __init__(self, received: Iterable[ReceivedHeartbeat], now: float) -> None:
        unexpired = [item for item in received if now < item.expires_at]
        self.heartbeats = tuple(item.heartbeat for item in unexpired)
        self.expires_at = min((item.expires_at for item in unexpired), default=math.inf)

    @cached_property
    def resources(self) -> ServerResources:
        return combine_resources(heartbeat.report.resources for heartbeat in self.heartbeats)


class HeartbeatTable:
    """Outlives catalog sessions, so that a catalog restart does not make servers look dead."""

    def __init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._servers: dict[str, dict[str, ReceivedHeartbeat]] = {}
        self._recent: dict[str, RecentHeartbeats] = {}
        self.started_at = self._get_time()
        self.received_count = 0
        self._latest_numbers: dict[str, int] = {}  # by server, in increasing order
        self.reported_positions: dict[str, tuple[int, LogPosition]] = {}  # see `Failover`
        self.gateways = GatewayRegistry()
        self._serving_events: dict[str, asyncio.Event] = {}

    def add_heartbeat(self, heartbeat: Heartbeat) -> None:
        timeout_seconds = _TIMEOUT_INTERVAL_COUNT * heartbeat.interval_seconds
        received = ReceivedHeartbeat(heartbeat, self._get_time() + timeout_seconds)
        self._servers.setdefault(heartbeat.server, {})[heartbeat.member] = received
        self._recent.pop(heartbeat.server, None)
        self.received_count += 1
        self._latest_numbers.pop(heartbeat.server, None)
        self._latest_numbers[heartbeat.server] = self.received_count
        if heartbeat.report.is_serving and heartbeat.server in self._serving_events:
            self._serving_events.pop(heartbeat.server).set()

    def list_senders_since(self, received_count: int) -> list[str]:
        """Return the servers with a heartbeat after the first `received_count` of all servers."""
        numbers = self._latest_numbers
        return list(takewhile(lambda name: numbers[name] > received_count, reversed(numbers)))

    async def wait_until_serving(self, server: str) -> None:
        if not any(heartbeat.report.is_serving for heartbeat in self.get_recent_heartbeats(server)):
            await self._serving_events.setdefault(server, asyncio.Event()).wait()

    def get_last_heartbeats(self, server: str) -> dict[str, ReceivedHeartbeat]:
        """Return the last heartbeat by member name, however old."""
        return self._servers.get(server, {})

    def summarize_heartbeats(self, server: str) -> RecentHeartbeats:
        recent, now = self._recent.get(server), self._get_time()
        if recent is None or now >= recent.expires_at:
            recent = RecentHeartbeats(self.get_last_heartbeats(server).values(), now)
            self._recent[server] = recent
        return recent

    def get_recent_heartbeats(self, server: str) -> Sequence[Heartbeat]:
        return self.summarize_heartbeats(server).heartbeats

    def get_ready_heartbeats(self, server: ServerRecord) -> dict[str, Heartbeat]:
        """Return the heartbeats of the members that are ready, and hold every copy."""
        received = self.get_last_heartbeats(server.name).items()
        return {
            member: r.heartbeat
            for member, r in received
            if r.is_ready(server.incarnation, self._get_time())
            and not r.heartbeat.report.is_repairing
        }

    def get_primary_heartbeat(self, server: ServerRecord) -> Heartbeat | None:
        """Return the heartbeat of the current primary, if it is serving."""
        last = self.get_last_heartbeats(server.name).get(server.configuration.primary or "")
        if (
            last
            and last.heartbeat.report.is_serving
            and last.is_ready(server.incarnation, self._get_time())
        ):
            return last.heartbeat
        return None
