"""The data plane's entry point: it accepts clients, logs them in, and enforces the timeouts."""

import asyncio
import dataclasses
import secrets
import socket
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Sequence

import structlog

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.gateway.data.acquisition import convert_error, fetch_first_admission
from tenantshift.gateway.data.authentication import authenticate_client
from tenantshift.gateway.data.cancellation import cancel_statement
from tenantshift.gateway.data.context import Context
from tenantshift.gateway.data.errors import FatalError, ProtocolError, SqlState
from tenantshift.gateway.data.login import CancelRequest, Login, Startup, read_startup
from tenantshift.gateway.data.messages import pack_integer
from tenantshift.gateway.data.primary_loss import build_loss_error, can_fail_over
from tenantshift.gateway.data.replication.relay import relay_replication
from tenantshift.gateway.data.session import Session
from tenantshift.gateway.data.tenant import POLL_INTERVAL_SECONDS, Tenant
from tenantshift.gateway.interface import (
    ControlPlane,
    DataPlaneSettings,
    Statistics,
    TenantTarget,
    TlsContexts,
    get_boot_time,
)
from tenantshift.gateway.sweeps import visit_gradually
from tenantshift.protocol.errors import TenantNotFoundError
from tenantshift.protocol.gateways import CancelStatement, PrepareSessions, ThrottleWrites
from tenantshift.protocol.names import NAME_PATTERN
from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS

SWEEP_INTERVAL_SECONDS = 0.5
LISTEN_BACKLOG = 4096
MAX_EXCESS_CLIENT_COUNT = 256
"""Connections beyond `max_client_connections` that may send a cancel request or get an error."""
CLIENT_USER_TIMEOUT_SECONDS = 30
"""A client that acknowledges or reads nothing for this long is disconnected."""
LEASE_GRACE_SECONDS = PRIMARY_LEASE_SECONDS
"""Transactions are ended once their primary's lease has been expired for this long."""

logger = structlog.get_logger()


class Proxy:
    """Implements `DataPlane`, whose methods have the documentation."""

    def __init__(self, control: ControlPlane, settings: DataPlaneSettings, tls: TlsContexts):
        self._context = Context(control, settings, tls)
        self._tenants: dict[str, Tenant] = {}
        self._sessions: set[Session] = set()
        self._sessions_by_key: dict[bytes, Session] = {}
        self._servers: list[asyncio.Server] = []
        self.forward_cancel_request: Callable[[bytes], Awaitable[None]] | None = None
        """Receives the keys that no session of this process has."""

    async def start_listening(
        self, host: str, port: int, listeners: Sequence[socket.socket] = ()
    ) -> int:
        """Accept clients on `listeners`, or else bind the address. Return the port."""

        def create_session() -> Session:
            callbacks = self._accept_session, self._remove_session, self._register_cancel_key
            return Session(self._context, *callbacks)

        create_server = asyncio.get_running_loop().create_server
        self._servers = [
            await create_server(create_session, sock=listener, backlog=LISTEN_BACKLOG)
            for listener in listeners
        ] or [await create_server(create_session, host, port, backlog=LISTEN_BACKLOG)]
        self._context.start_task(self._sweep_periodically())
        return int(self._servers[0].sockets[0].getsockname()[1])

    def detach_listeners(self) -> list[socket.socket]:
        """Stop accepting clients, and return the sockets, on which new clients still queue."""
        servers, self._servers = self._servers, []
        listeners = [item.dup() for server in servers for item in server.sockets]
        for server in servers:
            server.close()
        return listeners

    def count_clients(self) -> int:
        return len(self._sessions)

    async def stop_serving(self, drain_timeout_seconds: float) -> None:
        """Stop listening, let open transactions end, and close every connection."""
        for server in self._servers:
            server.close()
        deadline = get_boot_time() + drain_timeout_seconds
        while self._sessions:
            for tenant in self._tenants.values():
                tenant.is_paused = True
            for session in list(self._sessions):
                is_busy = session.is_busy()
                if not is_busy or get_boot_time() >= deadline:
                    sqlstate = SqlState.CONNECTION_FAILURE if is_busy else SqlState.ADMIN_SHUTDOWN
                    sqlstate = sqlstate if session.is_greeted else SqlState.CANNOT_CONNECT_NOW
                    error = FatalError(sqlstate, "the gateway is shutting down")
                    session.end_with_error(error, is_backend_reusable=False)
            await asyncio.sleep(10 * POLL_INTERVAL_SECONDS)
        while get_boot_time() < deadline and any(
            tenant.cancellation_count for tenant in self._tenants.values()
        ):
            await asyncio.sleep(10 * POLL_INTERVAL_SECONDS)
        await cancel_tasks(*self._context.tasks)
        for tenant in self._tenants.values():
            for backend in tenant.list_backends():
                backend.retire()
                backend.abort()

    def has_connections(self, tenant: str) -> bool:
        return tenant in self._tenants and self._tenants[tenant].has_connections()

    def get_statistics(self) -> Statistics:
        backend_counts, idle_backend_counts = Counter[str](), Counter[str]()
        backend_limits, queued_client_counts = Counter[str](), Counter[str]()
        for budget in self._context.budgets.values():
            backend_limits[budget.server] += budget.get_limit()
            queued_client_counts[budget.server] += sum(len(p.waiters) for p in budget.waiting_pools)
            backend_counts[budget.server] += len(budget.backends)
            idle_backend_counts[budget.server] += len(budget.idle_backends)
        return dataclasses.replace(
            self._context.totals,
            client_count=len(self._sessions),
            waiting_client_count=sum(item.held_since is not None for item in self._sessions),
            backend_counts=dict(backend_counts),
            idle_backend_counts=dict(idle_backend_counts),
            write_slowdowns={
                name: tenant.throttle.request.slowdown
                for name, tenant in self._tenants.items()
                if tenant.throttle
            },
            backend_limits=dict(backend_limits),
            queued_client_counts=dict(queued_client_counts),
        )

    async def prepare_pause(self, request: PrepareSessions) -> bool:
        return await self._get_tenant(request.copy.tenant).prepare_pause(request)

    async def pause_tenant(
        self, tenant: str, timeout_seconds: float, admitted_pids: Collection[int] = ()
    ) -> bool:
        return await self._get_tenant(tenant).pause(timeout_seconds, admitted_pids)

    def end_stateful_sessions(self, tenant: str) -> None:
        for session in list(self._get_tenant(tenant).sessions):
            if session.state and not (
                session.backend and session.is_busy()
            ):  # The fence ends that.
                session.obstacle = session.obstacle or "an advisory lock that the cutover releases"
                session.end_with_error(session.build_departure_error())

    def list_listener_pids(self, tenant: str) -> list[int]:
        return list(self._get_tenant(tenant).find_paused_listeners())

    async def drain_listeners(self, tenant: str, pids: Collection[int]) -> bool:
        return await self._get_tenant(tenant).drain_listeners(pids)

    async def subscribe_listeners(
        self, tenant: str, confirm: Callable[[list[int]], Awaitable[bool]]
    ) -> None:
        await self._get_tenant(tenant).listeners.subscribe_sessions(confirm)

    def resume_tenant(self, tenant: str) -> None:
        if state := self._tenants.get(tenant):
            state.resume()

    def throttle_writes(self, request: ThrottleWrites) -> None:
        self._get_tenant(request.copy.tenant).set_throttle(request)

    def set_target(self, target: TenantTarget) -> None:
        if state := self._tenants.get(target.tenant):
            state.set_target(target)

    async def remove_tenant(self, tenant: str) -> None:
        if state := self._tenants.get(tenant):
            error = FatalError(SqlState.ADMIN_SHUTDOWN, f'database "{tenant}" has been removed')
            for session in list(state.sessions):
                if session.is_greeted:
                    session.end_with_error(error, is_backend_reusable=False)
            state.set_target(None)
            state.resume()
            if exits := [backend.exit for backend in state.list_backends()]:
                await asyncio.wait(exits)

    def _get_tenant(self, name: str) -> Tenant:
        if name not in self._tenants:
            self._tenants[name] = Tenant(self._context, name)
        return self._tenants[name]

    def _accept_session(self, session: Session) -> None:
        limit = self._context.settings.max_client_connections + MAX_EXCESS_CLIENT_COUNT
        if len(self._sessions) >= limit:
            session.close()
            return
        self._sessions.add(session)
        session.enable_keepalive(CLIENT_USER_TIMEOUT_SECONDS)
        session.task = self._context.start_task(self._log_in_session(session))

    def _remove_session(self, session: Session) -> None:
        self._sessions.discard(session)
        self._sessions_by_key.pop(session.cancel_key, None)
        if hasattr(session, "tenant"):
            session.tenant.sessions.remove(session)
            if session.standby_reads:
                session.standby_reads.sessions.remove(session)
            if session.tenant.throttle:
                session.tenant.throttle.forget_session(session)

    def _register_cancel_key(self, session: Session, backend_pid: int | None) -> bytes:
        """Return a new key. A client without a backend of its own gets a random process ID."""
        while True:
            pid = backend_pid or 1 + secrets.randbelow((1 << 31) - 1)
            key = pack_integer(pid) + secrets.token_bytes(4)
            if self._sessions_by_key.setdefault(key, session) is session:
                return key

    async def _log_in_session(self, session: Session) -> None:
        timeout_seconds = self._context.settings.stall_timeout_s
        try:
            async with asyncio.timeout(timeout_seconds):
                request = await read_startup(session, self._context.tls.for_clients)
            if isinstance(request, Startup) and request.is_replication:
                await relay_replication(session, await self._authenticate_session(session, request))
            elif isinstance(request, Startup):
                session.start_relaying(await self._authenticate_session(session, request))
            else:
                await self._handle_cancel_request(request)
                session.close()
        except FatalError as error:
            logger.info("login_failed", sqlstate=str(error.sqlstate), error=str(error))
            session.end_with_error(error)
        except TimeoutError:
            message = f"incomplete login (stall_timeout_s={timeout_seconds:g})"
            session.end_with_error(ProtocolError(message))
        except ConnectionError:
            session.close()
        except Exception:
            session.close()
            raise

    async def _handle_cancel_request(self, request: CancelRequest) -> None:
        if request.key in self._sessions_by_key:
            await self.cancel_statement(CancelStatement(request.key))
        elif self.forward_cancel_request:
            await self.forward_cancel_request(request.key)

    async def cancel_statement(self, request: CancelStatement) -> None:
        if session := self._sessions_by_key.get(request.key):
            cancel_statement(session)

    async def _authenticate_session(self, session: Session, startup: Startup) -> Login:
        settings = self._context.settings
        if len(self._sessions) > settings.max_client_connections:
            message = f"the gateway has max_client_connections={settings.max_client_connections}"
            raise FatalError(SqlState.TOO_MANY_CONNECTIONS, message)
        if not NAME_PATTERN.fullmatch(startup.tenant):
            raise convert_error(startup.tenant, TenantNotFoundError(startup.tenant))
        session.tenant = tenant = self._get_tenant(startup.tenant)
        tenant.sessions.add(session)  # From now on, the tenant's state follows `set_target`.
        if startup.is_read_only:
            session.standby_reads = tenant.standby_reads
            tenant.standby_reads.sessions.add(session)
        admission, generation = await fetch_first_admission(session, startup)
        rejection = admission.rejection
        if rejection is None or rejection.sqlstate != SqlState.INVALID_AUTHORIZATION:
            async with asyncio.timeout(settings.stall_timeout_s):
                binding = self._context.tls.certificate_hash
                secret = await authenticate_client(session, startup.role, admission, binding)
        if rejection:
            raise FatalError(rejection.sqlstate, rejection.message)
        return Login(startup, secret, admission, generation)

    async def _sweep_periodically(self) -> None:
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_SECONDS)
            await visit_gradually(self._sessions, Session.enforce_timeouts, get_boot_time)
            await visit_gradually(self._tenants.values(), self._sweep_tenant, get_boot_time)
            self._context.remove_unused_budgets()

    def _sweep_tenant(self, tenant: Tenant, now: float) -> None:
        self._sweep_backends(tenant, now)
        tenant.remove_unused_pools()
        if tenant.throttle and tenant.throttle.expiry < now:
            tenant.set_throttle(None)
        if not (tenant.is_paused or tenant.throttle or tenant.has_connections()):
            del self._tenants[tenant.name]

    def _sweep_backends(self, tenant: Tenant, now: float) -> None:
        oldest_release = now - self._context.settings.idle_backend_timeout_s
        for backend in tenant.list_backends():
            if backend.is_pooled and backend.released_at < oldest_release:
                backend.retire()
            elif (
                backend.session
                and not backend.is_idle()
                and now - backend.target.lease.expiry > LEASE_GRACE_SECONDS
            ):
                message = f"the primary of server {backend.target.server} has not been confirmed"
                backend.session.end_with_error(build_loss_error(backend.session, backend, message))
            elif backend.buffer:  # The backend may have got another lease meanwhile.
                backend.flush_replies()
            elif backend.session and can_fail_over(backend):
                backend.session.save_state(now)
