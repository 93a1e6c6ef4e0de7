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
    SubscriberList,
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
    poll_interval_seconds: float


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
        self._start_time = asyncio.get_running_loop().time()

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
        replies = [await self._list_subscribers(ListSubscribers())]
        replies += await asyncio.gather(*map(self._list_peer_subscribers, peers))
        observed_seconds = min(reply.observed_seconds for reply in replies)
        statuses = [status for reply in replies for status in reply.subscribers]
        statuses.sort(key=lambda status: (status.name, -status.overdue_seconds))
        latest = {status.name: status for status in statuses}
        return [
            AppServerView(
                name=status.name,
                applied_revision=status.cursor.revision if status.cursor else 0,
                lag_seconds=self._feed.get_lag_seconds(status.cursor) if status.cursor else 0.0,
                healthy=_judge_health(status, observed_seconds),
            )
            for status in latest.values()
        ]

    async def _look_up_routes(self, request: LookupRoutes) -> LookupReply:
        return self._feed.find_cached_reply(request) or await self._lookup.look_up_routes(request)

    async def _poll_routes(self, request: PollRoutes) -> RouteChanges:
        await self._check_positions(request)
        now = asyncio.get_running_loop().time()
        interval_seconds = request.wait_seconds + request.refresh_interval_seconds
        previous = self._subscribers.get(request.subscriber)
        refusal_time = previous.next_refusal_time if previous else now
        if is_refused := now >= refusal_time and self._should_shed_subscribers():
            # A subscriber that reaches no other orchestrator returns, and is then served.
            refusal_time = now + MIN_REFUSAL_INTERVAL_SECONDS
        self._subscribers[request.subscriber] = _Subscriber(
            request.cursor, now + interval_seconds, refusal_time, interval_seconds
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
            and len(self._core.fleet.running_moves) >= BUSY_OPEN_MOVE_COUNT
            and self._core.leases.live_peer_count > 0
            and self._core.leases.is_owner(MOVE_SHARD)
        )

    async def _remove_subscriber(self, request: Unsubscribe) -> None:
        self._subscribers.pop(request.subscriber, None)

    async def _list_subscribers(self, _: ListSubscribers) -> SubscriberList:
        now = asyncio.get_running_loop().time()
        statuses = [
            SubscriberStatus(name, item.cursor, overdue_seconds, item.poll_interval_seconds)
            for name, item in self._subscribers.items()
            if (overdue_seconds := now - item.next_poll_time) < SUBSCRIBER_RETENTION_SECONDS
        ]
        return SubscriberList(statuses, now - self._start_time)

    async def _list_peer_subscribers(self, address: str) -> SubscriberList:
        network = self._core.environment.network
        try:
            return await network.call(address, ListSubscribers(), PEER_TIMEOUT_SECONDS)
        except TenantshiftError:
            return SubscriberList()


def _judge_health(status: SubscriberStatus, observed_seconds: float) -> bool | None:
    """Return None if the missing poll may have gone to a silent or restarted orchestrator."""
    if status.overdue_seconds < POLL_GRACE_SECONDS:
        return True
    return None if observed_seconds < status.poll_interval_seconds + POLL_GRACE_SECONDS else False
