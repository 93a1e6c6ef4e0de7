"""The routes that routers have recently looked up, so that repeated lookups need no read."""

from collections import OrderedDict
from collections.abc import Awaitable, Callable

from tenantshift.protocol.routing import Route

MAX_ROUTE_COUNT = 200_000


class RecentRoutes:
    """A least-recently-used cache. The route feed's watch invalidates its entries."""

    def __init__(self) -> None:
        # A value that is not a `Route` identifies a read in progress.
        self._entries: OrderedDict[str, object] = OrderedDict()

    def find_routes(self, tenants: list[str]) -> list[Route]:
        routes = []
        for tenant in tenants:
            if isinstance(route := self._entries.get(tenant), Route):
                self._entries.move_to_end(tenant)
                routes.append(route)
        return routes

    async def load_routes(
        self, tenants: list[str], read_routes: Callable[[list[str]], Awaitable[dict[str, Route]]]
    ) -> dict[str, Route]:
        """Return `read_routes(tenants)`. Cache the routes that were not invalidated meanwhile."""
        read_marker = object()
        self._entries.update(dict.fromkeys(tenants, read_marker))
        routes: dict[str, Route] = {}
        try:
            routes = await read_routes(tenants)
            return routes
        finally:
            for tenant in tenants:
                if self._entries.get(tenant) is read_marker:
                    del self._entries[tenant]
                    if tenant in routes:
                        self._entries[tenant] = routes[tenant]
            while len(self._entries) > MAX_ROUTE_COUNT:
                self._entries.popitem(last=False)

    def invalidate_route(self, tenant: str) -> None:
        self._entries.pop(tenant, None)

    def invalidate_all_routes(self) -> None:
        self._entries.clear()
