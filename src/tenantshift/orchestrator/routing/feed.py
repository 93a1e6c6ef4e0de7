"""The route feed: one watch of the placements, shared by all subscribers of this orchestrator."""

import asyncio
import bisect
import contextlib
from typing import NamedTuple

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.store import (
    ChangeBatch,
    RevisionCompactedError,
    StoreSession,
    StoreUnavailableError,
)
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.orchestrator.routing.lookup import build_route_set
from tenantshift.orchestrator.routing.recent_routes import RecentRoutes
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.routing import FeedCursor, LookupReply, LookupRoutes, Route, RouteChanges

RETAINED_CHANGE_COUNT = 100_000
MAX_REPLY_ROUTES = 5000
PUBLISH_SECONDS_PER_SUBSCRIBER = 0.002
"""Spaces publications by their cost, which bounds the feed's share of the CPU."""
MAX_PUBLISH_INTERVAL_SECONDS = 0.6
RETRY_DELAY_SECONDS = 0.25


class _LoggedRoute(NamedTuple):
    revision: int
    received_at: float
    route: Route


class RouteFeed:
    def __init__(
        self, session: StoreSession, fleet: FleetView, recent_routes: RecentRoutes
    ) -> None:
        self._session = session
        self._fleet = fleet
        self._recent_routes = recent_routes
        self._log: list[_LoggedRoute] = []  # each change in (_start_revision, _watched_revision]
        self._start_revision = self._watched_revision = self._published_revision = 0
        self._replies: dict[tuple[FeedCursor, bool], RouteChanges] = {}  # of this publication
        self._has_unpublished = Wakeup()
        self._published = asyncio.Event()
        self._waiting_count = 0
        self._is_watching = False

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._publish_changes())
            while True:
                with contextlib.suppress(RevisionCompactedError, StoreUnavailableError):
                    await self._watch_placements()
                await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def poll_changes(
        self, cursor: FeedCursor | None, wait_seconds: float, omits_new_tenants: bool = False
    ) -> RouteChanges:
        reply = self._get_reply(cursor, omits_new_tenants)
        is_behind = cursor is not None and self._has_changes(cursor.revision, reply.cursor.revision)
        if is_behind or reply.is_reset or not wait_seconds:
            return reply
        self._waiting_count += 1
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(wait_seconds):
                await self._published.wait()
        self._waiting_count -= 1
        return self._get_reply(cursor, omits_new_tenants)

    def find_cached_reply(self, request: LookupRoutes) -> LookupReply | None:
        """Answer from memory, if the feed will give the router each change that the reply lacks."""
        cursor = request.applied_cursor
        if not (cursor and cursor.boot_id == self._session.boot_id and self._is_watching):
            return None
        if not self._start_revision <= cursor.revision <= self._watched_revision:
            return None
        known = build_route_set(self._fleet, self._recent_routes.find_routes(request.tenants))
        is_complete = len(known.routes) == len(request.tenants)
        return LookupReply(known.routes, known.endpoints) if is_complete else None

    def get_lag_seconds(self, cursor: FeedCursor) -> float:
        """Return the age of the oldest retained change after `cursor`."""
        is_current_boot = cursor.boot_id == self._session.boot_id
        index = self._find_index_after(cursor.revision) if is_current_boot else 0
        if index == len(self._log):
            return 0.0
        return asyncio.get_running_loop().time() - self._log[index].received_at

    async def _watch_placements(self) -> None:
        revision = (await self._session.read_keys([])).revision
        self._start_revision = self._watched_revision = self._published_revision = revision
        self._log.clear()
        self._replies.clear()
        self._recent_routes.invalidate_all_routes()
        self._is_watching = True
        try:
            async for batch in self._session.watch(PLACEMENTS.prefix, revision):
                self._append_batch(batch)
        finally:
            self._is_watching = False

    def _append_batch(self, batch: ChangeBatch) -> None:
        now = asyncio.get_running_loop().time()
        for change in batch.changes:
            tenant = PLACEMENTS.get_name(change.key)
            self._recent_routes.invalidate_route(tenant)
            placement = PLACEMENTS.decode(change.value) if change.value else None
            # The write that opens a workflow leaves the route as it was.
            if placement is not None and placement.workflow_id is None:
                route = Route(tenant, placement.server, placement.epoch)
                self._log.append(_LoggedRoute(change.version, now, route))
        if len(self._log) > 2 * RETAINED_CHANGE_COUNT:
            self._start_revision = self._log[-RETAINED_CHANGE_COUNT - 1].revision
            del self._log[: self._find_index_after(self._start_revision)]
        self._watched_revision = batch.revision
        self._has_unpublished.notify()

    async def _publish_changes(self) -> None:
        while True:
            await self._has_unpublished.wait()
            has_routes = self._has_changes(self._published_revision, self._watched_revision)
            self._published_revision = self._watched_revision
            self._replies.clear()
            if has_routes:
                self._published.set()
                self._published.clear()
                interval_seconds = self._waiting_count * PUBLISH_SECONDS_PER_SUBSCRIBER
                await asyncio.sleep(min(interval_seconds, MAX_PUBLISH_INTERVAL_SECONDS))

    def _get_reply(self, cursor: FeedCursor | None, omits_new_tenants: bool) -> RouteChanges:
        if not self._is_watching:
            raise UnavailableError("the route feed is not connected to the catalog")
        boot_id = self._session.boot_id
        if cursor is None or cursor.boot_id != boot_id or cursor.revision < self._start_revision:
            return RouteChanges([], [], FeedCursor(boot_id, self._watched_revision), is_reset=True)
        if cursor.revision >= self._published_revision:
            return RouteChanges([], [], cursor)
        key = (cursor, omits_new_tenants)
        if key not in self._replies:
            self._replies[key] = self._build_reply(*key)
        return self._replies[key]

    def _build_reply(self, cursor: FeedCursor, omits_new_tenants: bool) -> RouteChanges:
        start_index, end_revision = (
            self._find_index_after(cursor.revision),
            self._published_revision,
        )
        if start_index + MAX_REPLY_ROUTES < len(self._log):
            end_revision = min(end_revision, self._log[start_index + MAX_REPLY_ROUTES].revision)
        logged_routes = self._log[start_index : self._find_index_after(end_revision)]
        routes = [logged.route for logged in logged_routes]
        if omits_new_tenants:
            routes = [route for route in routes if route.epoch > 1 or route.server is None]
        route_set = build_route_set(self._fleet, routes)
        return RouteChanges(
            route_set.routes,
            route_set.endpoints,
            FeedCursor(cursor.boot_id, end_revision),
            has_more=end_revision < self._published_revision,
        )

    def _has_changes(self, after_revision: int, last_revision: int) -> bool:
        return self._find_index_after(after_revision) < self._find_index_after(last_revision)

    def _find_index_after(self, revision: int) -> int:
        return bisect.bisect_right(self._log, revision, key=lambda logged: logged.revision)
