"""The requests that routers send to an orchestrator, and the status of each subscriber."""

import asyncio
from collections import OrderedDict
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from tenantshift.catalog.keys import LEASES
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.leases import MOVE_SHARD
from tenantshift.orchestrator.routing.feed import RouteFeed
from tenantshift.orchestrator.routing.lookup import RouteLookup
from tenantshift.orchestrator.routing.recent_routes import RecentRoutes
from tenantshift.protocol.admin import AppServerView
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.routing import (
    FeedCursor,
    ListRoutes,
    ListSubscribers,
    LookupReply,
    LookupRoutes,
    PollRoutes,
    RouteChanges,
    SubscriberStatus,
    Unsubscribe,
)

MAX_SUBSCRIBERS = 10_000
SUBSCRIBER_RETENTION_SECONDS = 600.0
POLL_GRACE_SECONDS = 5.0
PEER_TIMEOUT_SECONDS = 0.5
BUSY_OPEN_MOVE_COUNT = 8
BUSY_SUBSCRIBER_COUNT = 20
MIN_REFUSAL_INTERVAL_SECONDS = 120.0


class _Subscriber(NamedTuple):
    cursor: FeedCursor | None
    next_poll_time: float
    next_refusal_time: float


class RoutingService:
    """Lives for one catalog session. After `run` ends, its handlers raise `UnavailableError`."""

    def __init__(
        self, core: OrchestratorCore, check_positions: Callable[[PollRoutes], Awaitable[None]]
    ) -> None:
        self._core = core
        self._check_positions = check_positions
        recent_routes = RecentRoutes()
        self._feed = RouteFeed(core.catalog.session, core.fleet, recent_routes)
        self._lookup = RouteLookup(core.catalog, core.fleet, recent_routes)
        self._subscribers: OrderedDict[str, _Subscriber] = OrderedDict()

    def register_handlers(self, dispatcher: Dispatcher) -> None:
        dispatcher.register(LookupRoutes, self._look_up_routes)
        dispatcher.register(ListRoutes, self._lookup.list_routes)
        dispatcher.register(PollRoutes, self._poll_routes)
        dispatcher.register(Unsubscribe, self._remove_subscriber)
        dispatcher.register(ListSubscribers, self._list_subscribers)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._feed.run())
            tasks.create_task(self._lookup.run())

    async def list_app_servers(self) -> list[AppServerView]:
        """Return the subscribers of all orchestrators that answer, by name."""
        leases = self._core.catalog.mirror.get_records(LEASES)
        peers = [
            lease.rpc_address for name, lease in leases.items() if name != self._core.settings.name
        ]
        statuses = await self._list_subscribers(ListSubscribers())
        for peer_statuses in await asyncio.gather(*map(self._list_peer_subscribers, peers)):
            statuses += peer_statuses
        statuses.sort(key=lambda status: (status.name, -status.overdue_seconds))
        latest = {status.name: status for status in statuses}
        return [
            AppServerView(
                name=status.name,
                applied_revision=status.cursor.revision if status.cursor else 0,
                lag_seconds=self._feed.get_lag_seconds(status.cursor) if status.cursor else 0.0,
                healthy=status.overdue_seconds < POLL_GRACE_SECONDS,
            )
            for status in latest.values()
        ]

    async def _look_up_routes(self, request: LookupRoutes) -> LookupReply:
        return self._feed.find_cached_reply(request) or await self._lookup.look_up_routes(request)

    async def _poll_routes(self, request: PollRoutes) -> RouteChanges:
        await self._check_positions(request)
        now = asyncio.get_running_loop().time()
        next_poll_time = now + request.wait_seconds + request.refresh_interval_seconds
        previous = self._subscribers.get(request.subscriber)
        refusal_time = previous.next_refusal_time if previous else now
        if is_refused := now >= refusal_time and self._should_shed_subscribers():
            # A subscriber that reaches no other orchestrator returns, and is then served.
            refusal_time = now + MIN_REFUSAL_INTERVAL_SECONDS
        self._subscribers[request.subscriber] = _Subscriber(
            request.cursor, next_poll_time, refusal_time
        )
        self._subscribers.move_to_end(request.subscriber)
        if len(self._subscribers) > MAX_SUBSCRIBERS:
            self._subscribers.popitem(last=False)
        if is_refused:
            raise UnavailableError(f"{self._core.settings.name} is busy with the region's moves")
        return await self._feed.poll_changes(
            request.cursor, request.wait_seconds, request.omits_new_tenants
        )

    def _should_shed_subscribers(self) -> bool:
        """The core of the orchestrator that runs the moves limits their rate."""
        return (
            len(self._subscribers) >= BUSY_SUBSCRIBER_COUNT
            and len(self._core.fleet.open_moves) >= BUSY_OPEN_MOVE_COUNT
            and self._core.leases.live_peer_count > 0
            and self._core.leases.is_owner(MOVE_SHARD)
        )

    async def _remove_subscriber(self, request: Unsubscribe) -> None:
        self._subscribers.pop(request.subscriber, None)

    async def _list_subscribers(self, _: ListSubscribers) -> list[SubscriberStatus]:
        now = asyncio.get_running_loop().time()
        return [
            SubscriberStatus(name, subscriber.cursor, now - subscriber.next_poll_time)
            for name, subscriber in self._subscribers.items()
            if now - subscriber.next_poll_time < SUBSCRIBER_RETENTION_SECONDS
        ]

    async def _list_peer_subscribers(self, address: str) -> list[SubscriberStatus]:
        network = self._core.environment.network
        try:
            return await network.call(address, ListSubscribers(), PEER_TIMEOUT_SECONDS)
        except TenantshiftError:
            return []
