"""Route subscribers: the real router of an app server, without its HTTP front end."""

import asyncio
import itertools
import math
import time
from collections.abc import Container
from random import Random

from benchmarks.scale.workers import Region
from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.network import Dispatcher, Network, ReplyT, Request
from tenantshift.protocol.routing import RouteSet
from tenantshift.protocol.types import CopyId
from tenantshift.router import Router, RowClient


class WarmCaches(Request[None], frozen=True):
    """Each router looks up its own random sample of `tenants`, which becomes its working set."""

    tenants: list[str]
    sample_size: int


class TakeRouteUpdates(Request[list[tuple[CopyId, float]]], frozen=True):
    """Return each change of a cached route since the previous request, with its time."""


class RunTraffic(Request[list[tuple[float, float]]], frozen=True):
    """Send open-loop Zipf reads. Return each one's due time and latency, infinite if it failed."""

    duration_seconds: float
    requests_per_second: float  # per router
    restart: bool  # First replace every router, with an empty cache and new connections.


class _SubscriberNetwork:
    """A million connections from routers to servers do not fit one machine, so those are shared."""

    def __init__(self, region: Region, shared_network: Network) -> None:
        self.own_network = region.create_network()
        self._shared_network = shared_network
        self.orchestrator_addresses = region.orchestrator_addresses

    def call(
        self, address: str, request: Request[ReplyT], timeout_seconds: float
    ) -> asyncio.Future[ReplyT]:
        is_orchestrator = address in self.orchestrator_addresses
        network = self.own_network if is_orchestrator else self._shared_network
        return network.call(address, request, timeout_seconds)


class _Subscriber:
    def __init__(self, name: str, network: _SubscriberNetwork) -> None:
        self._name = name
        self._network = network
        self._random = Random(name)
        self._working_set: list[str] = []
        self.route_updates: list[tuple[CopyId, float]] = []
        self._start_router()

    def _start_router(self) -> None:
        environment = Environment(self._network, self._random)
        self._router = Router(environment, self._network.orchestrator_addresses, self._name)
        self._apply_routes = self._router.cache.apply_routes
        self._router.cache.apply_routes = self._record_and_apply_routes
        self._rows = RowClient(self._router)
        self._task = asyncio.create_task(self._router.run())

    def _record_and_apply_routes(
        self, route_set: RouteSet, requested_tenants: Container[str]
    ) -> None:
        for route in route_set.routes:
            cached = self._router.cache.get_destination(route.tenant)
            if cached and cached.epoch < route.epoch:
                self.route_updates.append((CopyId(route.tenant, route.epoch), time.monotonic()))
        self._apply_routes(route_set, requested_tenants)

    async def warm_cache(self, request: WarmCaches) -> None:
        self._working_set = self._random.sample(request.tenants, request.sample_size)
        await asyncio.gather(*map(self._look_up_tenant, self._working_set))

    async def _look_up_tenant(self, tenant: str) -> None:
        await retry_transient_errors(lambda: self._router.lookups.look_up_tenant(tenant, 10))

    async def run_traffic(
        self, request: RunTraffic, start_time: float
    ) -> list[tuple[float, float]]:
        if request.restart:
            self._task.cancel()
            self._network.own_network.close()
            self._start_router()
        ranks = range(1, len(self._working_set) + 1)
        cumulative_weights = list(itertools.accumulate(1 / rank for rank in ranks))
        samples: list[tuple[float, float]] = []

        async def read_row(tenant: str, due_seconds: float) -> None:
            try:
                await self._rows.get_row(tenant, "table", b"key")
                samples.append((due_seconds, time.monotonic() - start_time - due_seconds))
            except TenantshiftError:
                samples.append((due_seconds, math.inf))

        request_count = round(request.duration_seconds * request.requests_per_second)
        due_times = [
            self._random.uniform(0, request.duration_seconds) for _ in range(request_count)
        ]
        async with asyncio.TaskGroup() as tasks:
            for due_seconds in sorted(due_times):
                await asyncio.sleep(start_time + due_seconds - time.monotonic())
                (tenant,) = self._random.choices(self._working_set, cum_weights=cumulative_weights)
                tasks.create_task(read_row(tenant, due_seconds))
        return samples


class SubscriberHost:
    def __init__(self, region: Region, names: list[str], dispatcher: Dispatcher) -> None:
        shared_network = region.create_network()
        self._subscribers = [
            _Subscriber(name, _SubscriberNetwork(region, shared_network)) for name in names
        ]
        dispatcher.register(WarmCaches, self._warm_caches)
        dispatcher.register(TakeRouteUpdates, self._take_route_updates)
        dispatcher.register(RunTraffic, self._run_traffic)

    async def run(self) -> None:
        await asyncio.Event().wait()

    async def _warm_caches(self, request: WarmCaches) -> None:
        for subscriber in self._subscribers:
            await subscriber.warm_cache(request)

    async def _take_route_updates(self, _: TakeRouteUpdates) -> list[tuple[CopyId, float]]:
        updates = []
        for subscriber in self._subscribers:
            updates += subscriber.route_updates
            subscriber.route_updates.clear()
        return updates

    async def _run_traffic(self, request: RunTraffic) -> list[tuple[float, float]]:
        start_time = time.monotonic()
        runs = (subscriber.run_traffic(request, start_time) for subscriber in self._subscribers)
        return list(itertools.chain.from_iterable(await asyncio.gather(*runs)))
