"""Follows one server for as long as the gateway serves one of its tenants."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial
from typing import Protocol

from tenantshift.concurrency.periodic import PeriodicTask, run_periodic_tasks
from tenantshift.concurrency.supervision import TaskSupervisor
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.gateway.control.leases import PrimaryLease
from tenantshift.gateway.control.quotas import PROCESS_ID, QuotaRenewer
from tenantshift.gateway.control.reachability import RETRY_INTERVAL_SECONDS, ReachabilityProbe
from tenantshift.gateway.control.server_directory import ServerDirectory
from tenantshift.gateway.control.standby_leases import StandbyLeases
from tenantshift.protocol.errors import (
    NotPrimaryError,
    TenantshiftError,
    UnavailableError,
    UnreachableError,
)
from tenantshift.protocol.gateways import (
    WATCH_INTERVAL_SECONDS,
    GatewayAddress,
    PrimaryIdentity,
    WatchCopies,
    WatchReply,
)
from tenantshift.protocol.network import Network, ReplyT, Request
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.routing import LookupRoutes
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import ServerEndpoint
from tenantshift.router.orchestrators import OrchestratorClient

REPLY_TIMEOUT_SECONDS = 1.0
OUTAGE_INTERVAL_SECONDS = 0.1
"""Time between polls while no agent answers, so that clients follow a failover sooner."""
POLLS_PER_REFRESH = 20
"""A tenant whose copy stays inactive is located again after this many polls, and is reported."""


class _Answer(Enum):
    SERVES = auto()  # the current primary
    DEFERS = auto()  # to the other agent
    NONE = auto()


_PollResult = _Answer | PrimaryIdentity
"""A `PrimaryIdentity` is from an agent that serves an earlier primary than the current one."""


class WatchedTenant(Protocol):
    @property
    def epoch(self) -> int: ...

    def apply_server_change(self) -> None:
        """Use the watch's current primary."""

    def request_refresh(self) -> None:
        """Locate the tenant again."""

    def check_route_cache(self) -> None:
        """Locate the tenant again if the route feed has another route."""


@dataclass(frozen=True)
class WatchContext:
    network: Network
    orchestrators: OrchestratorClient
    directory: ServerDirectory
    supervisor: TaskSupervisor
    gateway: GatewayAddress
    get_lease_parameters: Callable[[], Mapping[str, str]]


class WatchedPrimary:
    """One run of a PostgreSQL primary, with its lease."""

    def __init__(self, context: WatchContext, watch: "ServerWatch", state: PrimaryIdentity) -> None:
        self.state, get_endpoint = state, watch.get_endpoint
        self.quotas = QuotaRenewer(context.gateway, state, get_endpoint, watch.call_agent)
        self.standby_leases = StandbyLeases(state.start_time, get_endpoint, watch.call_agent)
        self.lease = PrimaryLease(
            context.network,
            get_endpoint,
            context.get_lease_parameters,
            state,
            lambda: bool(watch.tenants),
        )
        self.probe = ReachabilityProbe(get_endpoint().name, state.host, state.port)
        name = f"probing {state.host}:{state.port}"
        probing = PeriodicTask(name, RETRY_INTERVAL_SECONDS, self.probe.probe_if_due)
        tasks = [probing, self.quotas.build_task(), self.standby_leases.build_task()]
        tasks += self.lease.list_tasks()
        self._task = asyncio.create_task(run_periodic_tasks(context.supervisor, tasks))
        self._start_polls = watch.next_round.notify
        self._schedule_round()

    def _schedule_round(self) -> None:
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(WATCH_INTERVAL_SECONDS, self._start_round)

    def _start_round(self) -> None:
        """Requests that start together share one write to each agent, and one wake-up."""
        self._schedule_round()
        self._start_polls()
        self.lease.next_round.notify()
        self.quotas.quota.request_renewal()

    def close(self) -> None:
        self._timer.cancel()
        self._task.cancel()
        self.lease.close()
        self.quotas.close()
        self.standby_leases.close()

    def is_described_by(self, new: PrimaryIdentity) -> bool:
        """Return whether `new` differs at most in its agent, or in having a standby."""
        old = self.state
        is_same_run = (old.host, old.port, old.start_time) == (new.host, new.port, new.start_time)
        return is_same_run and (old.timeline == new.timeline or 0 in (old.timeline, new.timeline))


class ServerWatch:
    """Polls each agent separately, because during a partition one may serve an old primary."""

    def __init__(self, context: WatchContext, endpoint: ServerEndpoint) -> None:
        self._context = context
        self.located_endpoint = endpoint
        self.tenants: dict[str, WatchedTenant] = {}
        self._epochs: dict[str, int] = {}  # of `tenants`
        self.primary: WatchedPrimary | None = None
        self.latest_tenant = ""
        """The tenant that was last located here. Its route lookup returns the server's agents."""
        self.used_at = 0.0
        self._client = ServerClient(context.network)
        self._serving_address: str | None = None
        self._polls: dict[str, asyncio.Future[WatchReply]] = {}  # by address
        self.next_round = Wakeup()
        self._results: dict[str, _PollResult] = {}  # by address, since the last examination
        self._inactive_counts: dict[str, int] = {}  # by tenant, of consecutive polls
        self._earlier_primary: tuple[str, PrimaryIdentity] | None = None
        description = f"following the agents of {endpoint.name}"
        polling = context.supervisor.repeat_action(description, self._start_polls)
        self._task = asyncio.create_task(polling)

    def close(self) -> None:
        self._task.cancel()
        for poll in self._polls.values():
            poll.cancel()
        if self.primary:
            self.primary.close()

    def add_tenant(self, name: str, tenant: WatchedTenant) -> None:
        """The tenant must be removed before its epoch changes."""
        self.tenants[name], self._epochs[name] = tenant, tenant.epoch

    def remove_tenant(self, name: str) -> None:
        del self.tenants[name], self._epochs[name]

    def get_endpoint(self) -> ServerEndpoint:
        return self._context.directory.get_current_endpoint(self.located_endpoint)

    def list_problems(self) -> Iterator[Problem]:
        if self.primary and self.tenants:
            yield from self.primary.lease.list_problems()
            yield from self.primary.probe.list_problems()
        counts, server = self._inactive_counts.items(), self.located_endpoint.name
        if lost := [name for name, count in counts if count > POLLS_PER_REFRESH]:
            yield Problem(
                kind="gateway_route_missing",
                message=f"has no route to the current primary of {server} for some tenants, such "
                f"as {min(lost)}, so their queries wait",
                next_step="resolve that server's missing copies, and check that the gateway "
                "reaches an orchestrator",
                server=server,
                is_critical=True,
            )

    def accept_primary(self, state: PrimaryIdentity) -> WatchedPrimary:
        """Adopt an agent's report. Raises `UnavailableError` if its primary is superseded."""
        directory, endpoint, primary = self._context.directory, self.get_endpoint(), self.primary
        if primary and primary.is_described_by(state):
            if is_changed := state.order > primary.state.order:
                primary.state = state
                primary.lease.set_timeline(state.timeline)
        elif state.order < directory.get_primary_order(endpoint):
            raise UnavailableError(
                f"the primary {state.host}:{state.port} of {endpoint.name} has been superseded"
            )
        else:
            if primary:
                primary.close()
            self.primary = primary = WatchedPrimary(self._context, self, state)
            is_changed = True
        if is_changed:
            directory.set_primary_order(endpoint, primary.state.order)
            for tenant in list(self.tenants.values()):
                tenant.apply_server_change()
        return primary

    async def call_agent(self, request: Request[ReplyT], timeout_seconds: float) -> ReplyT:
        """Send `request` to the agent of the current primary, or else to any that serves."""
        if address := self._serving_address:
            try:
                return await self._context.network.call(address, request, timeout_seconds)
            except (NotPrimaryError, UnreachableError):
                self._serving_address = None
        return await self._client.call(self.get_endpoint(), request, timeout_seconds)

    async def fetch_primary(self, timeout_seconds: float) -> WatchedPrimary:
        reply = await self.call_agent(self._build_request(), timeout_seconds)
        return self.accept_primary(reply.primary)

    def _build_request(self) -> WatchCopies:
        endpoint = self.located_endpoint
        return WatchCopies(
            self._context.gateway,
            PROCESS_ID,
            self._epochs.copy(),
            server=endpoint.name,
            incarnation=endpoint.incarnation,
        )

    async def _start_polls(self) -> None:
        endpoint = self.get_endpoint()
        if self._results.keys() >= set(endpoint.addresses):
            results, self._results = self._results, {}
            await self._examine_results({item: results[item] for item in endpoint.addresses})
        request = self._build_request()
        for address in set(endpoint.addresses) - self._polls.keys():
            self._polls[address] = self._context.network.call(
                address, request, REPLY_TIMEOUT_SECONDS
            )
            self._polls[address].add_done_callback(partial(self._finish_poll, request, address))
        outage_seconds = OUTAGE_INTERVAL_SECONDS if self.tenants else WATCH_INTERVAL_SECONDS
        await self.next_round.wait(None if self._serving_address else outage_seconds)

    def _finish_poll(
        self, request: WatchCopies, address: str, poll: asyncio.Future[WatchReply]
    ) -> None:
        result: _PollResult
        del self._polls[address]
        if poll.cancelled():
            return
        if error := poll.exception():
            result = _Answer.DEFERS if isinstance(error, NotPrimaryError) else _Answer.NONE
        elif self._task.cancelling():
            return
        else:
            result = self._apply_reply(request, poll.result())
        self._results[address] = result
        if result is _Answer.SERVES:
            self._serving_address = address
        elif self._serving_address == address:
            self._serving_address = None
            self.next_round.notify()

    def _apply_reply(self, request: WatchCopies, reply: WatchReply) -> _PollResult:
        try:
            self.accept_primary(reply.primary)
        except UnavailableError:
            return reply.primary
        previous_counts, self._inactive_counts = self._inactive_counts, {}
        for name in reply.inactive_tenants:
            if (tenant := self.tenants.get(name)) and tenant.epoch == request.epochs[name]:
                count = previous_counts.get(name, 0)
                self._inactive_counts[name] = count + 1
                if count % POLLS_PER_REFRESH == 0:
                    tenant.request_refresh()
        return _Answer.SERVES

    async def _examine_results(self, results: Mapping[str, _PollResult]) -> None:
        """Return to an earlier primary if the server and the catalog have both lost the later one.

        That needs an answer from every agent, twice, and the catalog's choice of that agent.
        """
        previous, self._earlier_primary = self._earlier_primary, None
        if _Answer.SERVES in results.values():
            return
        for tenant in list(self.tenants.values()):
            tenant.check_route_cache()
        earlier = [(a, state) for a, state in results.items() if isinstance(state, PrimaryIdentity)]
        if len(earlier) == 1 and _Answer.NONE not in results.values():
            self._earlier_primary = address, state = earlier[0]
            if previous == earlier[0] and await self._is_primary_in_catalog(address):
                self._context.directory.set_primary_order(self.get_endpoint(), state.order)

    async def _is_primary_in_catalog(self, address: str) -> bool:
        with contextlib.suppress(TenantshiftError):
            request = LookupRoutes([self.latest_tenant])
            reply = await self._context.orchestrators.call(request, REPLY_TIMEOUT_SECONDS)
            return any(endpoint.addresses[:1] == (address,) for endpoint in reply.endpoints)
        return False
