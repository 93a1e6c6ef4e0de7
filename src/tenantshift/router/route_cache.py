"""The routes of the tenants that a router has been asked for."""

import itertools
from collections.abc import Container

from msgspec import Struct

from tenantshift.protocol.routing import LookupReply, RouteSet
from tenantshift.protocol.types import Redirect, ServerEndpoint

DEFAULT_MAX_ROUTES = 500_000


class Destination(Struct, frozen=True, gc=False):
    """Where to send a tenant's request, and what to send with it."""

    endpoint: ServerEndpoint
    epoch: int
    token: bytes  # from a redirect; empty once the catalog has published the route


class _CachedRoute(Struct, frozen=True, gc=False):
    server: str
    epoch: int
    token: bytes = b""


class RouteCache:
    """A cached epoch never decreases. A stale route is safe, because servers check epochs."""

    def __init__(self, max_routes: int = DEFAULT_MAX_ROUTES) -> None:
        self._max_routes = max_routes
        self._routes: dict[str, _CachedRoute] = {}
        self._endpoints: dict[str, ServerEndpoint] = {}

    def __len__(self) -> int:
        return len(self._routes)

    def list_tenants(self) -> list[str]:
        return list(self._routes)

    def get_destination(self, tenant: str) -> Destination | None:
        route = self._routes.get(tenant)
        if route is None:
            return None
        return Destination(self._endpoints[route.server], route.epoch, route.token)

    def apply_routes(self, route_set: RouteSet, requested_tenants: Container[str]) -> None:
        """Apply the catalog's routes of the tenants that are cached or requested."""
        for endpoint in route_set.endpoints:
            self.merge_endpoint(endpoint)
        for route in route_set.routes:
            if route.server is None:
                self.discard_route(route.tenant, route.epoch)
            elif route.tenant in self._routes or route.tenant in requested_tenants:
                self._store_route(route.tenant, _CachedRoute(route.server, route.epoch))

    def apply_lookup(self, tenants: list[str], reply: LookupReply) -> None:
        found = {route.tenant for route in reply.routes}
        for tenant in tenants:
            if tenant not in found and reply.incomplete_reason is None:
                self._routes.pop(tenant, None)
        # A recovered catalog may number a server's incarnations from the start again.
        self._endpoints.update((endpoint.name, endpoint) for endpoint in reply.endpoints)
        self.apply_routes(reply, found)

    def apply_redirect(self, tenant: str, redirect: Redirect) -> None:
        self.merge_endpoint(redirect.target)
        self._store_route(
            tenant, _CachedRoute(redirect.target.name, redirect.epoch, redirect.token)
        )

    def discard_route(self, tenant: str, max_epoch: int) -> None:
        """Remove the route to a copy that no longer exists, unless a newer one has replaced it."""
        route = self._routes.get(tenant)
        if route is not None and route.epoch <= max_epoch:
            del self._routes[tenant]

    def _store_route(self, tenant: str, route: _CachedRoute) -> None:
        if route.epoch >= self._routes.get(tenant, route).epoch:
            self._routes[tenant] = route
        if len(self._routes) > self._max_routes:
            # Evicting the oldest 1% at once avoids the cost of tracking use on each request.
            for evicted in list(itertools.islice(self._routes, 1 + self._max_routes // 100)):
                del self._routes[evicted]

    def merge_endpoint(self, new: ServerEndpoint) -> ServerEndpoint:
        """Keep and return the newer of `new` and the cached endpoint of its server."""
        old = self._endpoints.setdefault(new.name, new)
        if (new.incarnation, new.generation) > (old.incarnation, old.generation):
            self._endpoints[new.name] = new
        return self._endpoints[new.name]
