"""Locates one tenant, follows its cutovers, and gives the data plane its target."""

import asyncio
import contextlib
from collections.abc import Callable
from dataclasses import dataclass

import structlog
from msgspec.structs import asdict, replace

from tenantshift.gateway.control.server_directory import ServerDirectory
from tenantshift.gateway.control.server_watch import ServerWatch
from tenantshift.gateway.interface import DataPlane, TenantTarget
from tenantshift.protocol.errors import TenantNotFoundError, TenantshiftError, UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.gateways import (
    SUBSCRIPTION_SECONDS,
    ConfirmListeners,
    DrainListeners,
    GatewayAddress,
    LocateTenant,
    PauseReply,
    PauseSessions,
    PoolMode,
    PrepareSessions,
    PrimaryIdentity,
    TenantLocation,
)
from tenantshift.protocol.types import CopyId, DriverName, Redirect, ServerEndpoint
from tenantshift.router.route_cache import Destination
from tenantshift.router.router import Router

LOCATE_TIMEOUT_SECONDS = 1.5
ATTEMPT_TIMEOUT_SECONDS = 2.0
"""Duration of one series of lookups and redirects. Waiting clients then get the known target."""
LOOKUP_TIMEOUT_SECONDS = 1.0
"""After this wait for an orchestrator, the agents are asked for an uncached tenant."""
MIN_REFRESH_INTERVAL_SECONDS = 0.05
MAX_PAUSE_SECONDS = 30.0
"""A pause ends after this time without news, or after its own limit. The fence then remains."""

logger = structlog.get_logger()


@dataclass(frozen=True)
class RouteContext:
    router: Router
    directory: ServerDirectory
    gateway: GatewayAddress
    data_plane: DataPlane
    get_watch: Callable[[ServerEndpoint], ServerWatch]


class TenantRoute:
    """An old target is safe: the fence, the lease and each backend's login check guard it."""

    def __init__(self, context: RouteContext, name: str) -> None:
        self._context = context
        self._name = name
        self._get_time = asyncio.get_running_loop().time
        self.target: TenantTarget | None = None
        self.watch: ServerWatch | None = None
        self.used_at = self._get_time()
        self._refresh: asyncio.Task[None] | None = None
        self._refreshed_at = 0.0
        self._request_count = 0  # A reply is outdated if this has changed since its request.
        self._pause_deadline: float | None = None
        self._failure: TenantshiftError | None = None  # of the latest refresh

    @property
    def epoch(self) -> int:
        return self.target.location.epoch if self.target else 0

    @property
    def is_refreshing(self) -> bool:
        return self._refresh is not None

    @property
    def is_paused(self) -> bool:
        return self._pause_deadline is not None

    async def resolve_target(self) -> TenantTarget:
        """Wait for a refresh in progress. Raises `TenantshiftError` if no target is known."""
        self.used_at = self._get_time()
        if self.target is None and self._refresh is None:
            self.request_refresh()
        if self._refresh:
            await asyncio.wait([self._refresh])
        if self.target is None:
            raise self._failure or UnavailableError(f"tenant {self._name} has no route")
        return self.target

    def request_refresh(self) -> None:
        self._refresh = self._refresh or asyncio.create_task(self._run_refresh())

    def report_stale(self) -> None:
        """Refresh after a backend's failure, at a limited rate."""
        if self._refresh is None:
            delay_seconds = self._refreshed_at + MIN_REFRESH_INTERVAL_SECONDS - self._get_time()
            self._refresh = asyncio.create_task(self._run_refresh(delay_seconds))

    def invalidate(self) -> None:
        """Refresh, and use no reply to an earlier request."""
        self._request_count += 1
        self.request_refresh()

    def check_route_cache(self) -> None:
        destination = self._context.router.cache.get_destination(self._name)
        route = destination and (destination.epoch, destination.endpoint.incarnation)
        if self.watch and route != (self.epoch, self.watch.located_endpoint.incarnation):
            self.request_refresh()

    async def prepare_sessions(self, request: PrepareSessions) -> bool:
        is_current, data_plane = request.copy.epoch == self.epoch, self._context.data_plane
        return is_current and await data_plane.prepare_pause(request)

    async def pause_sessions(self, request: PauseSessions) -> PauseReply:
        if request.copy.epoch < self.epoch:  # The request was delayed.
            return PauseReply(True)
        self._pause_deadline = self._get_time() + max(MAX_PAUSE_SECONDS, request.max_pause_seconds)
        self.invalidate()
        data_plane = self._context.data_plane
        is_idle = await data_plane.pause_tenant(
            self._name, request.timeout_seconds, request.admitted_pids
        )
        is_current = request.copy.epoch == self.epoch
        return PauseReply(is_idle, data_plane.list_listener_pids(self._name) if is_current else [])

    async def drain_listeners(self, request: DrainListeners) -> bool:
        is_current, data_plane = request.copy.epoch == self.epoch, self._context.data_plane
        return is_current and await data_plane.drain_listeners(self._name, request.pids)

    async def close_copy(self, copy: CopyId) -> None:
        if self.epoch <= copy.epoch:
            self._request_count += 1
            await self._remove_target()

    def apply_server_change(self) -> None:
        if self.target and self.watch:
            self._set_target(
                self.watch, TenantLocation(self.target.location, self.target.pool_mode)
            )

    def set_pool_mode(self, pool_mode: PoolMode) -> None:
        if self.target and self.watch:
            self._set_target(self.watch, TenantLocation(self.target.location, pool_mode))

    def detach_watch(self) -> None:
        if self.watch:
            self.watch.remove_tenant(self._name)
            self.watch.used_at = self._get_time()
        self.target = self.watch = None

    async def _remove_target(self) -> None:
        if self.target:
            self.detach_watch()
            await self._context.data_plane.remove_tenant(self._name)

    def _set_target(self, watch: ServerWatch, reply: TenantLocation) -> None:
        assert watch.primary is not None
        location = replace(reply.location, **asdict(watch.primary.state))
        server, lease = watch.located_endpoint.name, watch.primary.lease
        quota = watch.primary.quotas.quota
        target = TenantTarget(self._name, server, location, reply.pool_mode, lease, quota)
        if target != self.target:
            self.detach_watch()
            self.target, self.watch = target, watch
            watch.add_tenant(self._name, self)
            self._context.data_plane.set_target(target)

    async def _run_refresh(self, delay_seconds: float = 0.0) -> None:
        """End after one failure, unless a cutover has paused the tenant."""
        try:
            if delay_seconds > 0:
                await asyncio.sleep(delay_seconds)
            while not await self._try_refresh():
                if self._pause_deadline is None or self._get_time() > self._pause_deadline:
                    break
                await asyncio.sleep(MIN_REFRESH_INTERVAL_SECONDS)
        finally:
            self._refresh, self._refreshed_at = None, self._get_time()
            if self._pause_deadline is not None:
                self._pause_deadline = None
                self._context.data_plane.resume_tenant(self._name)

    async def _try_refresh(self) -> bool:
        """Return whether the tenant's current state is known."""
        try:
            await self._find_route()
            await self._context.router.call(
                self._name,
                self._locate_copy,
                is_idempotent=True,
                timeout_seconds=ATTEMPT_TIMEOUT_SECONDS,
            )
            if self.is_paused:
                request_count, data_plane = self._request_count, self._context.data_plane
                await data_plane.subscribe_listeners(self._name, self._confirm_listeners)
                return request_count == self._request_count
        except TenantshiftError as error:
            self._failure = error
            if isinstance(error, TenantNotFoundError):
                await self._remove_target()
                return True
            if self.target and self._pause_deadline is None:
                logger.warning("tenant_not_located", tenant=self._name, error=str(error))
            return False
        return True

    async def _confirm_listeners(self, pids: list[int]) -> bool:
        if not (watch := self.watch):
            return False
        endpoint = watch.get_endpoint()
        request = ConfirmListeners(
            CopyId(self._name, self.epoch),
            self._context.gateway,
            pids,
            server=endpoint.name,
            incarnation=endpoint.incarnation,
        )
        return await watch.call_agent(request, SUBSCRIPTION_SECONDS + LOCATE_TIMEOUT_SECONDS)

    async def _find_route(self) -> None:
        """Fill the route cache from the catalog, or else from the agents."""
        router = self._context.router
        if router.cache.get_destination(self._name) is None:
            try:
                await router.lookups.look_up_tenant(self._name, LOOKUP_TIMEOUT_SECONDS)
            except UnavailableError:
                with contextlib.suppress(UnavailableError):  # `Router.call` names the cause.
                    redirect = await self._context.directory.search_servers(self._name)
                    router.cache.apply_redirect(self._name, redirect)

    async def _locate_copy(self, destination: Destination, _: float) -> Redirect | None:
        endpoint = destination.endpoint
        if endpoint.driver is not DriverName.POSTGRES:
            raise TenantNotFoundError(f"tenant {self._name} is not on a PostgreSQL server")
        watch = self._context.get_watch(endpoint)
        watch.latest_tenant = self._name
        request = LocateTenant(
            self._context.gateway,
            CopyId(self._name, destination.epoch),
            destination.token,
            server=endpoint.name,
            incarnation=endpoint.incarnation,
        )
        while True:
            request_count = self._request_count
            reply = await watch.call_agent(request, LOCATE_TIMEOUT_SECONDS)
            if isinstance(reply, Redirect):
                return reply
            if destination.epoch < self.epoch:  # Its history was lost in a restore.
                await self._remove_target()
            if request_count == self._request_count:
                break
        watch.accept_primary(PrimaryIdentity.from_location(reply.location))
        if self.target and destination.epoch > self.epoch:
            reach_failpoint("gateway.before_resume")
        self._set_target(watch, reply)
        return None
