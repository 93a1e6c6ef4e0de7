"""Follows the route feed and the agents, and sends their routes to PgBouncer's supervisor."""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.concurrency.supervision import TaskSupervisor
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.pgbouncer.lost_routes import find_lost_routes
from tenantshift.pgbouncer.messages import (
    AddRoutes,
    GetStoredRoutes,
    RemoveRoutes,
    StoredRoute,
    SupervisorClient,
)
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    NotPrimaryError,
    StaleIncarnationError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.poolers import WaitForRoutes
from tenantshift.protocol.postgres import DatabaseDirectory, GetDatabaseDirectory, get_shard_index
from tenantshift.protocol.routing import MAX_LOOKUP_TENANTS, LookupRoutes, Route, RouteSet
from tenantshift.protocol.types import DriverName, ServerEndpoint
from tenantshift.router.feed import follow_feed, list_routes
from tenantshift.router.orchestrators import OrchestratorClient

DIRECTORY_INTERVAL_SECONDS = 1.0
DIRECTORY_TIMEOUT_SECONDS = 2.0
OUTAGE_INTERVAL_SECONDS = 0.2
"""While none of a server's agents answers, so that clients follow a failover sooner."""
ROUTE_POLL_SECONDS = 0.005
ADDRESS_INTERVAL_SECONDS = 2.0
"""Between lookups for servers without an agent that answers."""
ROUNDS_PER_FULL_LOOKUP = 15


class _AgentAddress(NamedTuple):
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
        supervisor: SupervisorClient,
        shard_index: int,
        shard_count: int,
    ) -> None:
        self._orchestrators = OrchestratorClient(environment, orchestrator_addresses)
        self._orchestrator_addresses = list(orchestrator_addresses)
        self._network = environment.network
        self._supervisor = supervisor
        self._shard_index = shard_index
        self._shard_count = shard_count
        self._routes: dict[str, Route] = {}
        self._tenant_counts: Counter[str | None] = Counter()  # by server
        self._endpoints: dict[str, ServerEndpoint] = {}
        self._sent_versions: dict[_AgentAddress, bytes] = {}
        self._wakeups: dict[_AgentAddress, Wakeup] = {}
        self._serving_agents: set[_AgentAddress] = set()
        self._loaded_epochs: dict[str, int] = {}  # by tenant
        self._later_routes: dict[_AgentAddress, dict[str, StoredRoute]] = {}
        self._tasks = asyncio.TaskGroup()
        self.failures = TaskSupervisor()

    async def run(self, subscriber: str) -> None:
        """Start from the supervisor's stored routes, which need no control plane."""
        stored = await retry_transient_errors(partial(self._supervisor.call, GetStoredRoutes()))
        # These remain from another `shard_count`, and no directory would update them.
        if foreign := {r.tenant: r.epoch for r in stored.routes if not self._is_in_shard(r.tenant)}:
            await retry_transient_errors(partial(self._supervisor.call, RemoveRoutes(foreign)))
        async with self._tasks:
            await self._apply_routes(stored)
            self._tasks.create_task(self._follow_addresses())
            loading = None
            async for changes in follow_feed(self._orchestrators, subscriber):
                if changes.is_reset:
                    if loading:
                        loading.cancel()
                    loading = self._tasks.create_task(self._reload_routes())
                await self._apply_routes(changes)

    def _is_in_shard(self, tenant: str) -> bool:
        return get_shard_index(tenant, self._shard_count) == self._shard_index

    async def wait_for_routes(self, request: WaitForRoutes) -> None:
        pending, loaded = dict(request.epochs), self._loaded_epochs
        try:
            async with asyncio.timeout(request.timeout_seconds):
                while pending := {t: e for t, e in pending.items() if loaded.get(t, 0) < e}:
                    await asyncio.sleep(ROUTE_POLL_SECONDS)
        except TimeoutError:
            raise UnavailableError(f"PgBouncer has no route for tenant {min(pending)}") from None

    def resend_directories(self) -> None:
        self._sent_versions.clear()

    async def _reload_routes(self) -> None:
        """A recovering catalog waits for every server, but lists the routes that it has."""
        try:
            await self._load_complete_routes()
        except TRANSIENT_ERRORS:
            await retry_transient_errors(partial(self._load_routes, allows_incomplete=True))
            await retry_transient_errors(self._load_complete_routes)

    async def _load_complete_routes(self) -> None:
        stored = await self._supervisor.call(GetStoredRoutes())
        epochs = {route.tenant: route.epoch for route in (*self._routes.values(), *stored.routes)}
        unlisted = epochs.keys() - await self._load_routes(False, replaced_epochs=epochs)
        await self._apply_routes(RouteSet([Route(t, None, epochs[t]) for t in unlisted], []))

    async def _load_routes(
        self, allows_incomplete: bool, replaced_epochs: Mapping[str, int] = {}
    ) -> set[str]:
        """Return the listed tenants of this shard. An earlier epoch replaces `replaced_epochs`."""
        tenants: set[str] = set()
        async for page in list_routes(self._orchestrators, allows_incomplete):
            await self._apply_routes(page, replaced_epochs)
            tenants.update(route.tenant for route in page.routes if route.tenant in self._routes)
        return tenants

    async def _apply_routes(
        self, route_set: RouteSet, replaced_epochs: Mapping[str, int] = {}
    ) -> None:
        self._endpoints |= {endpoint.name: endpoint for endpoint in route_set.endpoints}
        deleted = {}
        for route in route_set.routes:
            known_epoch = self._routes.get(route.tenant, route).epoch
            is_outdated = max(route.epoch, replaced_epochs.get(route.tenant, 0)) < known_epoch
            if is_outdated or not self._is_in_shard(route.tenant):
                continue
            if previous := self._routes.pop(route.tenant, None):
                self._tenant_counts[previous.server] -= 1
            if route.server is None:
                deleted[route.tenant] = route.epoch
                self._loaded_epochs.pop(route.tenant, None)
            elif (endpoint := self._endpoints.get(route.server)) is None:
                continue  # stored by a release that did not record the server
            elif endpoint.driver is DriverName.POSTGRES:
                self._routes[route.tenant] = route
                self._tenant_counts[route.server] += 1
        for server in {route.server for route in route_set.routes if route.server}:
            if self._tenant_counts[server]:
                self._request_directory(server)
        if deleted:
            await retry_transient_errors(partial(self._supervisor.call, RemoveRoutes(deleted)))

    async def _follow_addresses(self) -> None:
        """The feed has only changes of routes, and an agent on a replaced host changes none."""
        for round_number in itertools.count(1):
            await asyncio.sleep(ADDRESS_INTERVAL_SECONDS)
            servers = {server for server, count in self._tenant_counts.items() if count}
            if round_number % ROUNDS_PER_FULL_LOOKUP:
                servers -= {agent.server for agent in self._serving_agents}
            if servers:
                routes = (route for route in self._routes.values() if route.server in servers)
                tenants = list({route.server: route.tenant for route in routes}.values())
                with contextlib.suppress(TenantshiftError):
                    for batch in split_batches(tenants, MAX_LOOKUP_TENANTS):
                        await self._add_new_addresses(list(batch))

    async def _add_new_addresses(self, tenants: list[str]) -> None:
        reply = await self._orchestrators.call(LookupRoutes(tenants), DIRECTORY_TIMEOUT_SECONDS)
        for endpoint in reply.endpoints:
            known = self._endpoints.get(endpoint.name)
            if known is None or known.incarnation != endpoint.incarnation:
                continue
            if set(endpoint.addresses) - set(known.addresses):
                self._endpoints[endpoint.name] = endpoint
                self._request_directory(endpoint.name)

    def _request_directory(self, server: str) -> None:
        for address in self._endpoints[server].addresses:
            agent = _AgentAddress(server, address)
            if agent not in self._wakeups:
                self._wakeups[agent] = Wakeup()
                self._tasks.create_task(self._follow_agent(agent))
            self._sent_versions.pop(agent, None)
            self._wakeups[agent].notify()

    async def _follow_agent(self, agent: _AgentAddress) -> None:
        while self._tenant_counts[agent.server]:
            addresses = self._endpoints[agent.server].addresses
            is_served = any((agent.server, item) in self._serving_agents for item in addresses)
            interval_seconds = DIRECTORY_INTERVAL_SECONDS if is_served else OUTAGE_INTERVAL_SECONDS
            await self._wakeups[agent].wait(interval_seconds)
            is_forwarded = False
            description = f"updating its routes and passwords from {agent.server} ({agent.address})"
            with (
                contextlib.suppress(Exception),
                self.failures.track_failures(description),
                contextlib.suppress(
                    *TRANSIENT_ERRORS, StaleIncarnationError
                ),  # `status` has these.
            ):
                await self._forward_directory(agent)
                is_forwarded = True
            if is_forwarded:
                self._serving_agents.add(agent)
            else:
                self._serving_agents.discard(agent)
        self._serving_agents.discard(agent)
        del self._wakeups[agent]

    async def _fetch_directory(
        self, agent: _AgentAddress, known_version: bytes = b""
    ) -> DatabaseDirectory | None:
        request = GetDatabaseDirectory(
            self._shard_index,
            self._shard_count,
            known_version,
            server=agent.server,
            incarnation=self._endpoints[agent.server].incarnation,
        )
        return await self._network.call(agent.address, request, DIRECTORY_TIMEOUT_SECONDS)

    async def _fetch_directories(
        self, required_server: str, server: str
    ) -> list[DatabaseDirectory]:
        """Every agent of `required_server` must answer, since one may have a later primary."""
        addresses = self._endpoints[server].addresses if server in self._endpoints else ()
        calls = (self._fetch_directory(_AgentAddress(server, item)) for item in addresses)
        replies = await asyncio.gather(*calls, return_exceptions=True)
        is_complete = all(isinstance(r, DatabaseDirectory | NotPrimaryError) for r in replies)
        if server == required_server and not is_complete:
            raise UnavailableError(f"an agent of {server} does not answer")
        return [reply for reply in replies if isinstance(reply, DatabaseDirectory)]

    async def _add_routes(self, agent: _AgentAddress, request: AddRoutes) -> None:
        """A directory that is behind a stored route is fetched again, since it may be delayed."""
        previous = self._later_routes.pop(agent, {})
        if later := await self._supervisor.call(request):
            self._later_routes[agent] = later
            self._sent_versions.pop(agent, None)
            repeated = dict(later.items() & previous.items())
            with contextlib.suppress(*TRANSIENT_ERRORS):
                if lost := await find_lost_routes(
                    self._orchestrators,
                    partial(self._fetch_directories, agent.server),
                    agent.server,
                    agent.address,
                    request.directory,
                    repeated,
                ):
                    await self._supervisor.call(replace(request, lost_routes=lost))
                    self.resend_directories()  # An agent that did not answer may have them.

    async def _forward_directory(self, agent: _AgentAddress) -> None:
        endpoint, version = (
            self._endpoints[agent.server],
            self._sent_versions.setdefault(agent, b""),
        )
        if directory := await self._fetch_directory(agent, version):
            locations = {t: item for t, item in directory.locations.items() if t in self._routes}
            request = AddRoutes(
                endpoint,
                replace(directory, locations=locations),
                orchestrator_addresses=self._orchestrator_addresses,
            )
            await self._add_routes(agent, request)
            self._loaded_epochs.update((t, item.epoch) for t, item in locations.items())
            if agent in self._sent_versions:  # Otherwise it must be sent again.
                self._sent_versions[agent] = directory.version
