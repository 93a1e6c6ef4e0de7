"""Connects a PgBouncer's supervisor with the region's orchestrators and agents."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.pgbouncer.logins import create_tls_context, probe_login
from tenantshift.pgbouncer.messages import (
    GetPoolerReport,
    GetServerTlsParameters,
    PoolerReport,
    RemoveRoutes,
    SupervisorClient,
)
from tenantshift.pgbouncer.routes import RouteFollower
from tenantshift.pgbouncer.settings import SidecarSettings
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import InvalidRequestError, TenantshiftError, UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.poolers import (
    AnnouncePoolers,
    GetPoolerVerifiers,
    LoginMethod,
    PauseTenant,
    ProbeLogins,
    ProbeSidecar,
    RemoveRoute,
    WaitForPoolMode,
    WaitForRoutes,
)
from tenantshift.protocol.postgres import GetPrimaryAddress, PrimaryAddress
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import ServerEndpoint
from tenantshift.runtime.addresses import find_local_address

ANNOUNCEMENT_INTERVAL_SECONDS = 0.5
STARTUP_INTERVAL_SECONDS = 0.1
"""While PgBouncer does not answer, so that `status` shows its start soon after `up` returns."""
REPORT_TIMEOUT_SECONDS = 2.0
PROBE_TIMEOUT_SECONDS = 0.5
LOGIN_TIMEOUT_SECONDS = 1.5
MAX_CONCURRENT_LOGINS = 4


def _find_own_instance(settings: SidecarSettings) -> tuple[int, str]:
    """Return the index of this sidecar's shard, and the address of its PgBouncer."""
    for shard_index, instances in enumerate(settings.shards):
        for instance in instances:
            if settings.rpc_address in instance.sidecar_addresses:
                return shard_index, instance.address
    raise InvalidRequestError(f"--shards does not list the sidecar address {settings.rpc_address}")


class Sidecar:
    def __init__(self, settings: SidecarSettings, environment: Environment) -> None:
        self._settings = settings
        self._network = environment.network
        self._client = ServerClient(environment.network)
        shard_index, self._address = _find_own_instance(settings)
        self._supervisor = SupervisorClient(self._network, Path(settings.configuration_directory))
        self._routes = RouteFollower(
            environment,
            settings.orchestrator_addresses,
            self._supervisor,
            shard_index,
            len(settings.shards),
        )
        self._report: PoolerReport | None = None
        self.dispatcher = Dispatcher()
        self.dispatcher.register(ProbeSidecar, self._probe_target)
        self.dispatcher.register(ProbeLogins, self._probe_logins)
        self.dispatcher.register(WaitForRoutes, self._routes.wait_for_routes)
        self.dispatcher.register(WaitForPoolMode, self._wait_for_pool_mode)
        self.dispatcher.register(GetPoolerVerifiers, self._supervisor.call)
        self.dispatcher.register(PauseTenant, self._pause_tenant)
        self.dispatcher.register(RemoveRoute, self._remove_route)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._routes.run(self._settings.name))
            await self._refresh_report()
            for address in self._settings.orchestrator_addresses:
                tasks.create_task(self._announce_periodically(address))
            while True:
                await asyncio.sleep(self._get_interval_seconds())
                await self._refresh_report()

    def _get_interval_seconds(self) -> float:
        return ANNOUNCEMENT_INTERVAL_SECONDS if self._report else STARTUP_INTERVAL_SECONDS

    async def _refresh_report(self) -> None:
        previous, report = self._report, None
        with contextlib.suppress(TenantshiftError):
            report = await self._supervisor.call(GetPoolerReport(), REPORT_TIMEOUT_SECONDS)
        self._report = report
        if report and (previous is None or previous.boot_id != report.boot_id):
            self._routes.resend_directories()  # It may have restarted with an old or empty disk.

    async def _announce_periodically(self, address: str) -> None:
        while True:
            report = self._report or PoolerReport("", [], [], "")
            request = AnnouncePoolers(
                self._settings.shards,
                self._address,
                self._report is not None,
                [*report.problems, *self._routes.failures.list_problems()],
                report.conflicting_roles,
                report.default_pool_mode,
            )
            with contextlib.suppress(TenantshiftError):
                await self._network.call(address, request, ANNOUNCEMENT_INTERVAL_SECONDS)
            await asyncio.sleep(self._get_interval_seconds())

    @contextlib.asynccontextmanager
    async def _locate_primary(self, server: ServerEndpoint) -> AsyncIterator[PrimaryAddress]:
        """Convert a failure to reach the primary, also in the block, to `UnavailableError`."""
        query = GetPrimaryAddress(server=server.name, incarnation=server.incarnation)
        try:
            yield await self._client.call(server, query, PROBE_TIMEOUT_SECONDS)
        except (TenantshiftError, OSError, EOFError) as error:
            cause = str(error) or "the connection timed out"
            raise UnavailableError(f"its host cannot reach {server.name}: {cause}") from None

    async def _probe_target(self, request: ProbeSidecar) -> bool:
        await self._supervisor.call(GetPoolerReport(), REPORT_TIMEOUT_SECONDS)
        async with self._locate_primary(request.target) as primary:
            if is_tcp := not primary.host.startswith(("/", "@")):
                await find_local_address(primary.host, primary.port, PROBE_TIMEOUT_SECONDS)
            return is_tcp

    async def _probe_logins(self, request: ProbeLogins) -> dict[str, LoginMethod]:
        parameters = await self._supervisor.call(GetServerTlsParameters(), REPORT_TIMEOUT_SECONDS)
        async with self._locate_primary(request.server) as primary:
            host, port, context = primary.host, primary.port, create_tls_context(parameters)

            async def probe_role(role: str) -> LoginMethod:
                async with asyncio.timeout(LOGIN_TIMEOUT_SECONDS):
                    return await probe_login(host, port, context, request.database, role)

            methods = await map_concurrently(probe_role, request.roles, MAX_CONCURRENT_LOGINS)
        return dict(zip(request.roles, methods, strict=True))

    async def _wait_for_pool_mode(self, request: WaitForPoolMode) -> bool:
        timeout_seconds = request.timeout_seconds + REPORT_TIMEOUT_SECONDS
        return await self._supervisor.call(request, timeout_seconds)

    async def _pause_tenant(self, request: PauseTenant) -> bool:
        timeout_seconds = request.timeout_seconds + REPORT_TIMEOUT_SECONDS
        is_idle = await self._supervisor.call(request, timeout_seconds)
        reach_failpoint("sidecar.after_pause")
        return is_idle

    async def _remove_route(self, request: RemoveRoute) -> bool:
        removal = RemoveRoutes({request.copy.tenant: request.copy.epoch})
        await self._supervisor.call(removal, REPORT_TIMEOUT_SECONDS)
        return True
