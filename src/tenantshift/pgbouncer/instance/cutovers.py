"""Pauses a tenant in PgBouncer, follows its cutover, and resumes it. It needs no sidecar to end."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import structlog

from tenantshift.pgbouncer.instance.console import Console
from tenantshift.pgbouncer.instance.pooler import CutoverPause, Pooler
from tenantshift.pgbouncer.instance.route_table import RouteTable
from tenantshift.pgbouncer.instance.sessions import POLL_INTERVAL_SECONDS, SessionCloser
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.network import Network
from tenantshift.protocol.poolers import PauseTenant
from tenantshift.protocol.postgres import DatabaseLocation
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CopyId, Redirect, ServerEndpoint
from tenantshift.router.postgres_pool import locate_database
from tenantshift.router.route_cache import Destination

LOCATE_RETRY_SECONDS = 0.05
MAX_PAUSE_SECONDS = 30.0
"""After this, queued clients get the server's error rather than no answer."""

logger = structlog.get_logger()


async def follow_redirects(
    client: ServerClient, table: RouteTable, copy: CopyId, source: ServerEndpoint
) -> tuple[DatabaseLocation, ServerEndpoint] | None:
    """Return where the tenant is active, or None once `table` has a later epoch than `copy`."""
    tenant, destination = copy.tenant, Destination(source, copy.epoch, b"")
    while tenant not in table.locations or table.locations[tenant].epoch <= copy.epoch:
        try:
            reply = await locate_database(client, tenant, destination)
        except UnavailableError:
            await asyncio.sleep(LOCATE_RETRY_SECONDS)
            continue
        if not isinstance(reply, Redirect):
            return reply.location, destination.endpoint
        destination = Destination(reply.target, reply.epoch, reply.token)
    return None


class CutoverFollower:
    """`acquire_lease` returns once a route to the location is usable, or after a short timeout."""

    def __init__(
        self,
        network: Network,
        console: Console,
        pooler: Pooler,
        default_pool_mode: str,
        acquire_lease: Callable[[DatabaseLocation, ServerEndpoint], Awaitable[None]],
    ) -> None:
        self._client = ServerClient(network)
        self._console = console
        self._sessions = SessionCloser(self._client, console)
        self._pooler = pooler
        self._default_pool_mode = default_pool_mode
        self._acquire_lease = acquire_lease
        self._get_time = asyncio.get_running_loop().time
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._locating: set[str] = set()  # the tenants whose task can be cancelled

    async def pause_tenant(self, request: PauseTenant) -> bool:
        """Return whether the tenant's transactions have ended."""
        tenant = request.copy.tenant
        location = self._pooler.table.locations.get(tenant)
        if location and location.epoch > request.copy.epoch:  # The request was delayed.
            return True
        self._pooler.reserve_space()
        deadline = self._get_time() + request.timeout_seconds
        while tenant in self._tasks and tenant not in self._locating:
            if self._get_time() > deadline:
                return False
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        if tenant in self._locating:  # It stays paused.
            self._locating.remove(tenant)
            self._tasks[tenant].cancel()
        is_idle: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._tasks[tenant] = asyncio.create_task(self._run_cutover(request, deadline, is_idle))
        return await is_idle

    async def _run_cutover(
        self, request: PauseTenant, deadline: float, is_idle: "asyncio.Future[bool]"
    ) -> None:
        tenant, pauses = request.copy.tenant, self._pooler.pauses
        if tenant not in pauses or pauses[tenant].epoch < request.copy.epoch:
            pauses[tenant] = CutoverPause(request.copy.epoch)
        try:
            await self._stop_server_logins(tenant, deadline - request.timeout_seconds / 2)
            reach_failpoint("sidecar.before_pause")
            pauses[tenant].is_paused = True
            await self._pooler.apply_changes()
            if self._pooler.table.pool_modes.get(tenant, self._default_pool_mode) == "session":
                is_idle.set_result(await self._sessions.end_sessions(request, deadline))
            else:
                is_idle.set_result(await self._sessions.wait_for_transactions(request, deadline))
        except Exception as error:  # The pause must end whatever has failed.
            if not is_idle.done():
                is_idle.set_exception(error)
        self._locating.add(tenant)
        try:
            await asyncio.wait_for(self._follow_cutover(request), MAX_PAUSE_SECONDS)
        except Exception as error:
            logger.warning("cutover_not_followed", tenant=tenant, error=repr(error))
        self._locating.remove(tenant)
        del pauses[tenant], self._tasks[tenant]
        with contextlib.suppress(UnavailableError):  # The pooler retries.
            await self._pooler.apply_changes()

    async def _stop_server_logins(self, tenant: str, deadline: float) -> None:
        """PAUSE interrupts a server login. PgBouncer then refuses queries until one succeeds."""
        rows = await self._console.run_command("SHOW SERVERS")
        if any(row["database"] == tenant for row in rows):
            # Existing connections stay, and 0 means no limit.
            self._pooler.pauses[tenant].options["max_db_connections"] = "1"
            # A cancel request ignores that limit, up to twice the pool's size. It now waits.
            self._pooler.pauses[tenant].options["pool_size"] = "0"
            await self._pooler.apply_changes()
            await self._wait_for_server_logins(tenant, deadline)

    async def _wait_for_server_logins(self, tenant: str, deadline: float) -> None:
        while self._get_time() <= deadline and any(
            (row["database"], row["state"]) == (tenant, "new")
            for row in await self._console.run_command("SHOW SERVERS")
        ):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _follow_cutover(self, request: PauseTenant) -> None:
        """Return once the tenant is no longer frozen, and the table has its location."""
        table = self._pooler.table
        if route := await follow_redirects(self._client, table, request.copy, request.source):
            await self._acquire_lease(*route)
            table.add_location(request.copy.tenant, *route)
