"""Connects a PgBouncer's supervisor with the region's orchestrators and agents."""

import asyncio
import contextlib
from pathlib import Path

from tenantshift.pgbouncer.messages import GetPoolerReport, PoolerReport, SupervisorClient
from tenantshift.pgbouncer.routes import RouteFollower
from tenantshift.pgbouncer.settings import SidecarSettings
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import InvalidRequestError, TenantshiftError, UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.poolers import AnnouncePoolers, PauseTenant, ProbeSidecar, WaitForRoutes
from tenantshift.protocol.postgres import GetPrimaryAddress
from tenantshift.protocol.server_client import ServerClient
from tenantshift.runtime.addresses import find_local_address

ANNOUNCEMENT_INTERVAL_SECONDS = 0.5
REPORT_TIMEOUT_SECONDS = 2.0
PROBE_TIMEOUT_SECONDS = 0.5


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
        self.dispatcher.register(WaitForRoutes, self._routes.wait_for_routes)
        self.dispatcher.register(PauseTenant, self._pause_tenant)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._routes.run(self._settings.name))
            await self._refresh_report()
            for address in self._settings.orchestrator_addresses:
                tasks.create_task(self._announce_periodically(address))
            while True:
                await asyncio.sleep(ANNOUNCEMENT_INTERVAL_SECONDS)
                await self._refresh_report()

    async def _refresh_report(self) -> None:
        previous, report = self._report, None
        with contextlib.suppress(TenantshiftError):
            report = await self._supervisor.call(GetPoolerReport(), REPORT_TIMEOUT_SECONDS)
        self._report = report
        if report and (previous is None or previous.boot_id != report.boot_id):
            self._routes.resend_directories()  # It may have restarted with an old or empty disk.

    async def _announce_periodically(self, address: str) -> None:
        while True:
            report = self._report or PoolerReport("", [], [])
            request = AnnouncePoolers(
                self._settings.shards,
                self._address,
                self._report is not None,
                report.problems,
                report.conflicting_roles,
            )
            with contextlib.suppress(TenantshiftError):
                await self._network.call(address, request, ANNOUNCEMENT_INTERVAL_SECONDS)
            await asyncio.sleep(ANNOUNCEMENT_INTERVAL_SECONDS)

    async def _probe_target(self, request: ProbeSidecar) -> str:
        await self._supervisor.call(GetPoolerReport(), REPORT_TIMEOUT_SECONDS)
        target = request.target
        query = GetPrimaryAddress(server=target.name, incarnation=target.incarnation)
        try:
            primary = await self._client.call(target, query, PROBE_TIMEOUT_SECONDS)
            if primary.host.startswith(("/", "@")):  # a Unix socket
                return primary.host
            return await find_local_address(primary.host, primary.port, PROBE_TIMEOUT_SECONDS)
        except (TenantshiftError, OSError) as error:
            cause = str(error) or "the connection timed out"
            raise UnavailableError(f"its host cannot reach {target.name}: {cause}") from None

    async def _pause_tenant(self, request: PauseTenant) -> bool:
        timeout_seconds = request.timeout_seconds + REPORT_TIMEOUT_SECONDS
        is_idle = await self._supervisor.call(request, timeout_seconds)
        reach_failpoint("sidecar.after_pause")
        return is_idle
