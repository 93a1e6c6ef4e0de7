"""A router with scripted orchestrators and members, in virtual time."""

import asyncio
import functools
from random import Random

from tenantshift.protocol.data import ProbePrimary, RowRequest, RowResult
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import NotPrimaryError, StaleEpochError
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.routing import (
    FeedCursor,
    LookupReply,
    LookupRoutes,
    PollRoutes,
    Route,
    RouteChanges,
)
from tenantshift.protocol.types import Redirect, ServerEndpoint
from tenantshift.router import Router, RowClient
from tests.simulation.loop import Process, VirtualLoop
from tests.simulation.network import VirtualNetwork

TOKEN = b"handoff token"


def run_in_virtual_time(test):
    """Turns an async test into a synchronous one, whose process is named `test`."""

    @functools.wraps(test)
    def run_test(**arguments):
        loop = VirtualLoop()

        async def run_process():
            await Process(loop, "test").create_task(test(**arguments))
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()
            await asyncio.sleep(1)

        loop.run_until_complete(run_process())

    return run_test


def get_time():
    return asyncio.get_running_loop().time()


def start_listener(network, address, handlers):
    process, dispatcher = Process(asyncio.get_running_loop(), address), Dispatcher()
    for request_type, handler in handlers.items():
        dispatcher.register(request_type, handler)
    network.listen(address, process, dispatcher)
    return process


class Server:
    """Three members that share their copies. Each one in `generations` acts as the primary."""

    def __init__(self, network, name):
        self.endpoint = ServerEndpoint(name, 1, 1, tuple(f"{name}-{index}" for index in range(3)))
        self.generations = {0: 1}
        self.epochs = {}
        self.contacted_indexes = set()
        self.redirects = {}
        self.move_target = None
        self.delays = {}  # seconds, by tenant
        self.requests = []  # (member index, request)
        self.members = [
            start_listener(
                network,
                address,
                {
                    ProbePrimary: functools.partial(self._probe_member, index),
                    RowRequest: functools.partial(self._execute_request, index),
                },
            )
            for index, address in enumerate(self.endpoint.addresses)
        ]

    async def _probe_member(self, index, _):
        self.contacted_indexes.add(index)
        if index not in self.generations:
            raise NotPrimaryError("standby")
        return 1, self.generations[index]

    async def _execute_request(self, index, request):
        await self._probe_member(index, request)
        self.requests.append((index, request))
        await asyncio.sleep(self.delays.get(request.tenant, 0))
        if self.epochs.get(request.tenant) == request.epoch:
            return RowResult(
                self.endpoint.name, request.epoch, len(self.requests), 1, b"", self.move_target
            )
        if request.tenant in self.redirects:
            return self.redirects[request.tenant]
        raise StaleEpochError("no such copy")


class Region:
    """Starts with the tenant `acme` on `source`. The feed sends only what is put in `changes`."""

    def __init__(self):
        self.network = VirtualNetwork(asyncio.get_running_loop(), Random(0))
        self.source, self.target = Server(self.network, "source"), Server(self.network, "target")
        self.endpoints = [self.source.endpoint, self.target.endpoint]
        self.routes = {}
        self.cached_routes = {}  # answer the lookups that need not be linearizable
        self.incomplete_reason = None
        self.lookup_delay_seconds = 0
        self.lookups = []
        self.changes = [RouteChanges([], [], FeedCursor("boot", 1), is_reset=True)]
        handlers = {LookupRoutes: self._look_up_routes, PollRoutes: self._poll_routes}
        addresses = ["orchestrator-0", "orchestrator-1"]
        self.orchestrators = [start_listener(self.network, name, handlers) for name in addresses]
        self.router = Router(Environment(self.network, Random(0)), addresses, "app")
        self.rows = RowClient(self.router)
        self._task = asyncio.create_task(self.router.run())
        self.place_tenant("acme", self.source, epoch=1)

    def place_tenant(self, tenant, server, epoch):
        self.source.epochs.pop(tenant, None)
        server.epochs[tenant] = epoch
        self.routes[tenant] = Route(tenant, server.endpoint.name, epoch)

    def hand_off_tenant(self):
        """Moves `acme` to `target` without publishing its route."""
        self.target.epochs["acme"] = self.source.epochs.pop("acme") + 1
        self.source.redirects["acme"] = Redirect(self.target.endpoint, 2, TOKEN)

    async def publish_routes(self, *routes, is_reset=False):
        cursor = FeedCursor("boot", self.changes[-1].cursor.revision + 1)
        self.changes.append(RouteChanges(list(routes), self.endpoints, cursor, is_reset))
        await asyncio.sleep(1)

    def get_cached_epoch(self, tenant="acme"):
        destination = self.router.cache.get_destination(tenant)
        return destination and destination.epoch

    async def put_row(self, tenant="acme", value=b""):
        return await self.rows.put_row(tenant, "table", b"key", value)

    async def _look_up_routes(self, request):
        self.lookups.append(request.tenants)
        known = self.routes | (self.cached_routes if request.applied_cursor else {})
        routes = [known[tenant] for tenant in request.tenants if tenant in known]
        await asyncio.sleep(self.lookup_delay_seconds)
        return LookupReply(routes, self.endpoints, self.incomplete_reason)

    async def _poll_routes(self, request):
        await asyncio.sleep(0.1 if request.cursor else 0)
        return self.changes[-1]
