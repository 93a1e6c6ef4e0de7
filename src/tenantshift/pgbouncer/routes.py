"""Keeps a PgBouncer's routes in step with the route feed."""

import asyncio
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.pgbouncer.files import Locations, merge_locations
from tenantshift.pgbouncer.pooler import Pooler
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.postgres import DatabaseDirectory, GetDatabaseDirectory, get_shard_index
from tenantshift.protocol.routing import Route, RouteSet
from tenantshift.protocol.types import DriverName, ServerEndpoint
from tenantshift.router.feed import follow_feed, list_routes
from tenantshift.router.orchestrators import OrchestratorClient
from tenantshift.router.route_cache import Destination

DIRECTORY_INTERVAL_SECONDS = 1.0
DIRECTORY_TIMEOUT_SECONDS = 2.0


class _Agent(NamedTuple):
    server: str
    address: str


class RouteFollower:
    """The feed says which servers to ask. Their agents know the current host and database names.

    Agents are also polled, which covers a promoted standby and a control plane that is down.
    Each is polled separately, because during a partition one may serve a superseded primary.
    """

    def __init__(
        self,
        environment: Environment,
        orchestrator_addresses: Sequence[str],
        pooler: Pooler,
        shard_index: int,
        shard_count: int,
    ) -> None:
        self._orchestrators = OrchestratorClient(environment, orchestrator_addresses)
        self._network = environment.network
        self._pooler = pooler
        self._shard_index = shard_index
        self._shard_count = shard_count
        self._routes: dict[str, Route] = {}
        self._endpoints: dict[str, ServerEndpoint] = {}
        self._directories: dict[_Agent, DatabaseDirectory] = {}
        self._wakeups: dict[_Agent, Wakeup] = {}
        self._tasks = asyncio.TaskGroup()

    def find_destination(self, tenant: str) -> Destination | None:
        route = self._routes.get(tenant)
        if route is None or route.server is None:
            return None
        return Destination(self._endpoints[route.server], route.epoch, b"")

    async def run(self, subscriber: str) -> None:
        async with self._tasks:
            async for changes in follow_feed(self._orchestrators, subscriber):
                if changes.is_reset:
                    await retry_transient_errors(self._load_all_routes)
                await retry_transient_errors(partial(self._apply_routes, changes))

    async def write_routes(self) -> None:
        locations: Locations = {}
        verifiers = {}
        for _, directory in sorted(self._directories.items(), reverse=True):
            verifiers.update(directory.verifiers)
            merge_locations(locations, directory.locations)
        locations = {tenant: locations[tenant] for tenant in locations.keys() & self._routes.keys()}
        is_complete = locations.keys() >= self._pooler.get_epochs().keys()
        await self._pooler.add_routes(locations, verifiers, is_complete)

    async def _load_all_routes(self) -> None:
        unlisted = self._pooler.get_epochs() | {r.tenant: r.epoch for r in self._routes.values()}
        async for page in list_routes(self._orchestrators):
            await self._apply_routes(page)
            for route in page.routes:
                unlisted.pop(route.tenant, None)
        await self._apply_routes(
            RouteSet([Route(t, None, epoch) for t, epoch in unlisted.items()], [])
        )

    async def _apply_routes(self, route_set: RouteSet) -> None:
        self._endpoints |= {endpoint.name: endpoint for endpoint in route_set.endpoints}
        deleted = {}
        for route in route_set.routes:
            is_in_shard = get_shard_index(route.tenant, self._shard_count) == self._shard_index
            if not is_in_shard or route.epoch < self._routes.get(route.tenant, route).epoch:
                continue
            if route.server is None:
                self._routes.pop(route.tenant, None)
                deleted[route.tenant] = route.epoch
            elif self._endpoints[route.server].driver is DriverName.POSTGRES:
                self._routes[route.tenant] = route
                self._request_directory(route.server)
        if deleted:
            await self._pooler.remove_routes(deleted)

    def _request_directory(self, server: str) -> None:
        for address in self._endpoints[server].addresses:
            agent = _Agent(server, address)
            if agent not in self._wakeups:
                self._wakeups[agent] = Wakeup()
                self._tasks.create_task(self._follow_agent(agent))
            self._wakeups[agent].notify()

    async def _follow_agent(self, agent: _Agent) -> None:
        while any(route.server == agent.server for route in self._routes.values()):
            await self._wakeups[agent].wait(DIRECTORY_INTERVAL_SECONDS)
            try:
                await self._refresh_directory(agent)
            except TenantshiftError:
                self._directories.pop(agent, None)  # The other sidecar may have a later one.
        del self._wakeups[agent]
        self._directories.pop(agent, None)

    async def _refresh_directory(self, agent: _Agent) -> None:
        known = self._directories.get(agent)
        request = GetDatabaseDirectory(
            self._shard_index,
            self._shard_count,
            known.version if known else b"",
            server=agent.server,
            incarnation=self._endpoints[agent.server].incarnation,
        )
        if directory := await self._network.call(agent.address, request, DIRECTORY_TIMEOUT_SECONDS):
            self._directories[agent] = directory
            await self.write_routes()
