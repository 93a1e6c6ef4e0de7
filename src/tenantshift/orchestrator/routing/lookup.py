"""Answers route lookups from the catalog."""

import asyncio
from collections import deque
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from tenantshift.catalog.client import Catalog
from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.records import Placement
from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.orchestrator.routing.recent_routes import RecentRoutes
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.routing import ListRoutes, LookupReply, LookupRoutes, Route, RouteSet

CONCURRENT_READ_COUNT = 2
TENANTS_PER_READ = 500
MAX_QUEUE_SECONDS = 1.0
"""Shorter than a router's timeout, so that an overload wastes no reads on abandoned requests."""

_UNKNOWN_SERVER = "this orchestrator does not know the tenant's server yet"
_SESSION_ENDED = "the catalog session has ended"


class _QueuedLookup(NamedTuple):
    tenants: list[str]
    future: asyncio.Future[LookupReply]
    deadline: float


def build_route_set(fleet: FleetView, routes: list[Route]) -> RouteSet:
    """Attach endpoints. Omits routes to servers that were removed, or are not yet mirrored."""
    routes = [route for route in routes if route.server is None or route.server in fleet.servers]
    names = dict.fromkeys(route.server for route in routes if route.server)
    return RouteSet(routes, [fleet.get_endpoint(fleet.servers[name]) for name in names])


class RouteLookup:
    """Merges concurrent lookups into a few reads, so that cold caches cannot starve workflows."""

    def __init__(self, catalog: Catalog, fleet: FleetView, recent_routes: RecentRoutes) -> None:
        self._catalog = catalog
        self._fleet = fleet
        self._recent_routes = recent_routes
        self._queue: deque[_QueuedLookup] = deque()
        self._has_queued = asyncio.Event()
        self._is_stopped = False

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(CONCURRENT_READ_COUNT):
                    tasks.create_task(self._serve_queue())
        finally:
            self._is_stopped = True
            _fail_lookups(list(self._queue), _SESSION_ENDED)

    def look_up_routes(self, request: LookupRoutes) -> asyncio.Future[LookupReply]:
        if self._is_stopped:
            raise UnavailableError(_SESSION_ENDED)
        loop = asyncio.get_running_loop()
        future: asyncio.Future[LookupReply] = loop.create_future()
        self._queue.append(_QueuedLookup(request.tenants, future, loop.time() + MAX_QUEUE_SECONDS))
        self._has_queued.set()
        return future

    async def list_routes(self, request: ListRoutes) -> RouteSet:
        if not request.allows_incomplete:
            self._fleet.check_catalog_complete()
        after_name = request.after_tenant
        while page := await self._catalog.read_page(PLACEMENTS, after_name=after_name):
            routes = list(_extract_routes(page).values())
            route_set = build_route_set(self._fleet, routes)
            if len(route_set.routes) < len(routes) and not request.allows_incomplete:
                raise UnavailableError(_UNKNOWN_SERVER)
            if route_set.routes:
                return route_set
            after_name = next(reversed(page))
        return RouteSet([], [])

    async def _serve_queue(self) -> None:
        while await self._has_queued.wait():
            batch = self._take_batch()
            try:
                await self._answer_batch(batch)
            except UnavailableError as error:
                _fail_lookups(batch, str(error))
            finally:
                _fail_lookups(batch, _SESSION_ENDED)

    def _take_batch(self) -> list[_QueuedLookup]:
        now = asyncio.get_running_loop().time()
        batch, tenant_count = [], 0
        while self._queue and tenant_count < TENANTS_PER_READ:
            lookup = self._queue.popleft()
            if now > lookup.deadline:
                _fail_lookups([lookup], "the orchestrator is overloaded with route lookups")
            else:
                batch.append(lookup)
                tenant_count += len(lookup.tenants)
        if not self._queue:
            self._has_queued.clear()
        return batch

    async def _answer_batch(self, batch: list[_QueuedLookup]) -> None:
        names = list(dict.fromkeys(tenant for lookup in batch for tenant in lookup.tenants))
        routes, incomplete_reason = await self._read_routes(names)
        for lookup in batch:
            found = [routes[tenant] for tenant in lookup.tenants if tenant in routes]
            known = build_route_set(self._fleet, found)
            reason = _UNKNOWN_SERVER if len(known.routes) < len(found) else incomplete_reason
            if not lookup.future.done():
                lookup.future.set_result(LookupReply(known.routes, known.endpoints, reason))

    async def _read_routes(self, names: list[str]) -> tuple[dict[str, Route], str | None]:
        """Return the routes, and the reason why the other tenants may exist nevertheless."""
        routes = await self._recent_routes.load_routes(names, self._read_placed_routes)
        if missing := [name for name in names if name not in routes]:
            try:
                self._fleet.check_catalog_complete()
            except UnavailableError as error:
                return routes, str(error)
            # A recovery may have ended between the first read and the check.
            placements = await self._catalog.read_records(PLACEMENTS, missing)
            routes |= _extract_routes(placements)
            # No server sees the commit that ends a creation, so its loss goes undetected.
            for name, placement in placements.items():
                if placement.server is None and placement.workflow_id is not None:
                    return routes, f"tenant {name} is being created"
        return routes, None

    async def _read_placed_routes(self, names: list[str]) -> dict[str, Route]:
        return _extract_routes(await self._catalog.read_records(PLACEMENTS, names))


def _extract_routes(placements: Mapping[str, Placement]) -> dict[str, Route]:
    return {
        tenant: Route(tenant, placement.server, placement.epoch)
        for tenant, placement in placements.items()
        if placement.server is not None
    }


def _fail_lookups(lookups: Iterable[_QueuedLookup], message: str) -> None:
    for lookup in lookups:
        if not lookup.future.done():
            lookup.future.set_exception(UnavailableError(message))
