"""Implements `interface.ControlPlane`, and the requests of agents and orchestrators.

It keeps state only for the tenants that have had a client recently, and for their servers.
"""

import asyncio
from collections.abc import Iterator

from tenantshift.concurrency.tasks import get_first_result, map_concurrently
from tenantshift.gateway.control.admissions import AdmissionClient
from tenantshift.gateway.control.quotas import PROCESS_ID
from tenantshift.gateway.control.reachability import is_socket_directory
from tenantshift.gateway.control.server_watch import ServerWatch, WatchContext, WatchedPrimary
from tenantshift.gateway.control.standby_leases import StandbyLease
from tenantshift.gateway.control.tenant_route import RouteContext, TenantRoute
from tenantshift.gateway.interface import (
    Admission,
    DataPlane,
    StandbyAccess,
    StandbyReaders,
    TenantTarget,
    TlsContexts,
)
from tenantshift.gateway.sweeps import visit_gradually
from tenantshift.protocol import gateways
from tenantshift.protocol.cancellation import CANCELLATION_TIMEOUT_SECONDS, ConfirmCancellation
from tenantshift.protocol.errors import (
    InvalidRequestError,
    TenantNotFoundError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.names import validate_name
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import ServerEndpoint
from tenantshift.router.router import Router
from tenantshift.runtime.login_probe import probe_login

TENANT_RETENTION_SECONDS = 600.0
"""A tenant without connections is followed this long, so its next login needs no control plane."""
SERVER_RETENTION_SECONDS = 30.0
PROBE_TIMEOUT_SECONDS = 0.5
LOGIN_PROBE_TIMEOUT_SECONDS = 1.5
MAX_CONCURRENT_LOGIN_PROBES = 4


class GatewayControl:
    """Call `attach_data_plane` before any other method."""

    def __init__(
        self, context: WatchContext, router: Router, admissions: AdmissionClient, tls: TlsContexts
    ) -> None:
        self._context = context
        self._router = router
        self._admissions = admissions
        self._tls = tls
        self._get_time = asyncio.get_running_loop().time
        self.routes: dict[str, TenantRoute] = {}
        self.watches: dict[tuple[str, int], ServerWatch] = {}  # by server and incarnation

    def attach_data_plane(self, data_plane: DataPlane) -> None:
        context = self._context
        self._route_context = RouteContext(
            self._router, context.directory, context.gateway, data_plane, self._get_watch
        )

    def register_handlers(self, dispatcher: Dispatcher) -> None:
        dispatcher.register(gateways.PrepareSessions, self._prepare_sessions)
        dispatcher.register(gateways.PauseSessions, self._pause_sessions)
        dispatcher.register(gateways.ThrottleWrites, self._throttle_writes)
        dispatcher.register(gateways.EndSessions, self._end_sessions)
        dispatcher.register(gateways.DrainListeners, self._drain_listeners)
        dispatcher.register(gateways.RefreshTenant, self._refresh_tenant)
        dispatcher.register(gateways.CloseCopy, self._close_copy)
        dispatcher.register(gateways.ListQuotaHolders, self._list_quota_holders)
        dispatcher.register(gateways.ProbeServer, self._probe_server)
        dispatcher.register(gateways.ProbeLogins, self._probe_logins)

    def list_problems(self) -> Iterator[Problem]:
        for watch in self.watches.values():
            yield from watch.list_problems()

    async def remove_unused_state(self) -> None:
        await visit_gradually(self.routes, self._remove_unused_route, self._get_time)
        now = self._get_time()
        for key, watch in list(self.watches.items()):
            if not watch.tenants and now - watch.used_at > SERVER_RETENTION_SECONDS:
                self.watches.pop(key).close()

    def _remove_unused_route(self, name: str, now: float) -> None:
        if route := self.routes.get(name):
            if self._route_context.data_plane.has_connections(name):
                route.used_at = now
            elif now - route.used_at > TENANT_RETENTION_SECONDS and not route.is_refreshing:
                self.routes.pop(name).detach_watch()

    async def resolve_target(self, tenant: str) -> TenantTarget:
        if (route := self.routes.get(tenant)) is None:
            try:
                validate_name("tenant", tenant)
            except InvalidRequestError as error:
                raise TenantNotFoundError(str(error)) from None
            self.routes[tenant] = route = TenantRoute(self._route_context, tenant)
        try:
            return await route.resolve_target()
        except TenantshiftError:  # Any client can name a tenant, so these must not accumulate.
            if self.routes.get(tenant) is route and not (route.target or route.is_refreshing):
                del self.routes[tenant]
            raise

    def report_stale(self, target: TenantTarget) -> None:
        if (route := self.routes.get(target.tenant)) and route.target == target:
            route.report_stale()

    def open_standby_access(self, primary: TenantTarget, readers: StandbyReaders) -> StandbyAccess:
        try:
            return self._get_primary(primary)[1].standby_leases.open_lease(primary, readers)
        except UnavailableError:  # The tenant is about to get another target.
            lease = StandbyLease(primary, readers)
            lease.close()
            return lease

    async def fetch_admission(
        self, target: TenantTarget, role: str, client_address: str, uses_tls: bool
    ) -> Admission:
        route = self._get_route(target)
        return await self._admissions.fetch_admission(route, target, role, client_address)

    async def confirm_cancellation(
        self, target: TenantTarget, backend_pid: int, is_signalled: bool
    ) -> None:
        if target.is_standby:
            return
        watch, primary = self._get_primary(target)
        if primary.state.timeline:
            endpoint, state = watch.get_endpoint(), primary.state
            request = ConfirmCancellation(
                backend_pid,
                state.host,
                state.port,
                state.timeline,
                is_signalled,
                server=endpoint.name,
                incarnation=endpoint.incarnation,
            )
            await get_first_result(
                self._context.network.call(address, request, CANCELLATION_TIMEOUT_SECONDS)
                for address in endpoint.addresses
            )

    async def wait_for_quorum(self, target: TenantTarget) -> None:
        if not target.is_standby:
            await self._get_primary(target)[1].lease.wait_for_commit()

    def _get_route(self, target: TenantTarget) -> TenantRoute:
        if (route := self.routes.get(target.tenant)) is None:
            raise UnavailableError(f"the gateway has no route for tenant {target.tenant}")
        return route

    def _get_primary(self, target: TenantTarget) -> tuple[ServerWatch, WatchedPrimary]:
        for watch in self.watches.values():
            if watch.primary and watch.primary.lease is target.lease:
                return watch, watch.primary
        raise UnavailableError(f"{target.location} is not on the primary of {target.server}")

    def _get_watch(self, endpoint: ServerEndpoint) -> ServerWatch:
        if (key := (endpoint.name, endpoint.incarnation)) not in self.watches:
            self.watches[key] = ServerWatch(self._context, endpoint)
        watch = self.watches[key]
        watch.located_endpoint, watch.used_at = endpoint, self._get_time()
        return watch

    async def _prepare_sessions(self, request: gateways.PrepareSessions) -> bool:
        route = self.routes.get(request.copy.tenant)
        return route is not None and await route.prepare_sessions(request)

    async def _pause_sessions(self, request: gateways.PauseSessions) -> gateways.PauseReply:
        route = self.routes.get(request.copy.tenant)
        reply = await route.pause_sessions(request) if route else gateways.PauseReply(True)
        if reply.is_idle:
            reach_failpoint("gateway.after_pause")
        return reply

    async def _end_sessions(self, request: gateways.EndSessions) -> None:
        if (route := self.routes.get(request.copy.tenant)) and route.epoch == request.copy.epoch:
            self._route_context.data_plane.end_stateful_sessions(request.copy.tenant)

    async def _drain_listeners(self, request: gateways.DrainListeners) -> bool:
        route = self.routes.get(request.copy.tenant)
        return route is not None and await route.drain_listeners(request)

    async def _throttle_writes(self, request: gateways.ThrottleWrites) -> bool:
        route = self.routes.get(request.copy.tenant)
        if is_served := route is not None and route.epoch == request.copy.epoch:
            self._route_context.data_plane.throttle_writes(request)
        return is_served

    async def _refresh_tenant(self, request: gateways.RefreshTenant) -> None:
        if route := self.routes.get(request.tenant):
            route.invalidate()
            await route.resolve_target()

    async def _close_copy(self, request: gateways.CloseCopy) -> None:
        if route := self.routes.get(request.copy.tenant):
            await route.close_copy(request.copy)

    async def _list_quota_holders(self, request: gateways.ListQuotaHolders) -> list[int]:
        return [PROCESS_ID] if any(name == request.server for name, _ in self.watches) else []

    async def _connect_to_primary(self, server: ServerEndpoint) -> WatchedPrimary:
        """Also start to follow `server`, so that a cutover to it does not wait for a lease."""
        try:
            primary = await self._get_watch(server).fetch_primary(PROBE_TIMEOUT_SECONDS)
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                await primary.probe.connect()
        except (TenantshiftError, OSError) as error:
            cause = str(error) or "the connection timed out"
            raise UnavailableError(f"its host cannot reach {server.name}: {cause}") from None
        return primary

    async def _probe_server(self, request: gateways.ProbeServer) -> bool:
        return not is_socket_directory((await self._connect_to_primary(request.server)).state.host)

    async def _probe_logins(self, request: gateways.ProbeLogins) -> dict[str, gateways.LoginMethod]:
        state = (await self._connect_to_primary(request.server)).state

        async def probe_role(role: str) -> gateways.LoginMethod:
            tls = self._tls.for_servers
            async with asyncio.timeout(LOGIN_PROBE_TIMEOUT_SECONDS):
                return await probe_login(state.host, state.port, tls, request.database, role)

        try:
            methods = await map_concurrently(probe_role, request.roles, MAX_CONCURRENT_LOGIN_PROBES)
        except (OSError, EOFError) as error:
            raise UnavailableError(
                f"its login to {request.server.name} failed: {error!r}"
            ) from None
        return dict(zip(request.roles, methods, strict=True))
