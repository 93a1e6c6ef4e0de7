"""Pauses a tenant in PgBouncer during its cutover, and ends the pauses of a failed sidecar."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from pathlib import Path

import structlog

from tenantshift.pgbouncer.console import Console
from tenantshift.pgbouncer.files import ConfigurationFiles
from tenantshift.pgbouncer.pooler import Pooler
from tenantshift.pgbouncer.routes import RouteFollower
from tenantshift.pgbouncer.settings import SidecarSettings
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import (
    InvalidRequestError,
    RefusedError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.postgres import (
    AnnouncePoolers,
    DatabaseLocation,
    PauseTenant,
    ProbeSidecar,
)
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import Redirect
from tenantshift.router.postgres_pool import locate_database
from tenantshift.router.route_cache import Destination

REPAIR_INTERVAL_SECONDS = 1.0
ANNOUNCEMENT_INTERVAL_SECONDS = 0.5
LOCATE_RETRY_SECONDS = 0.05
MAX_PAUSE_SECONDS = 30.0
"""After this, queued clients get the server's error rather than no answer."""

logger = structlog.get_logger()


def _find_own_instance(settings: SidecarSettings) -> tuple[int, str]:
    """Return the index of this sidecar's shard, and the address of its PgBouncer."""
    for shard_index, instances in enumerate(settings.shards):
        for instance in instances:
            if settings.rpc_address in instance.sidecar_addresses:
                return shard_index, instance.address
    raise InvalidRequestError(f"--shards does not list the sidecar address {settings.rpc_address}")


class Sidecar:
    def __init__(
        self,
        settings: SidecarSettings,
        environment: Environment,
        get_passwords: Callable[[], Mapping[str, str]],
    ) -> None:
        self._settings = settings
        self._network = environment.network
        self._client = ServerClient(environment.network)
        shard_index, address = _find_own_instance(settings)
        files = ConfigurationFiles(Path(settings.configuration_directory))
        self._console = Console(address, get_passwords)
        self._pooler = Pooler(self._console, files, get_passwords)
        self._routes = RouteFollower(
            environment,
            settings.orchestrator_addresses,
            self._pooler,
            shard_index,
            len(settings.shards),
        )
        self._resumptions: dict[str, asyncio.Task[None]] = {}
        self.dispatcher = Dispatcher()
        self.dispatcher.register(ProbeSidecar, self._probe_pooler)
        self.dispatcher.register(PauseTenant, self._pause_tenant)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._routes.run(self._settings.name))
            tasks.create_task(self._repair_periodically())
            for address in self._settings.orchestrator_addresses:
                tasks.create_task(self._announce_shards(address))

    async def _announce_shards(self, address: str) -> None:
        request = AnnouncePoolers(self._settings.shards)
        while True:
            with contextlib.suppress(TenantshiftError):
                await self._network.call(address, request, ANNOUNCEMENT_INTERVAL_SECONDS)
            await asyncio.sleep(ANNOUNCEMENT_INTERVAL_SECONDS)

    async def _probe_pooler(self, request: ProbeSidecar) -> None:
        await self._console.run_command("SHOW VERSION")

    async def _pause_tenant(self, request: PauseTenant) -> bool:
        tenant = request.copy.tenant
        try:
            is_idle = await self._pooler.pause_tenant(tenant, request.timeout_seconds)
            reach_failpoint("sidecar.after_pause")
        except UnavailableError:
            return False
        finally:
            self._start_resumption(tenant, Destination(request.source, request.copy.epoch, b""))
        return is_idle

    def _start_resumption(self, tenant: str, source: Destination | None) -> None:
        if tenant not in self._resumptions:
            self._resumptions[tenant] = asyncio.create_task(self._resume_tenant(tenant, source))

    async def _resume_tenant(self, tenant: str, source: Destination | None) -> None:
        try:
            with contextlib.suppress(TimeoutError, RefusedError):
                if source:
                    location = await asyncio.wait_for(
                        self._follow_cutover(tenant, source), MAX_PAUSE_SECONDS
                    )
                    await self._pooler.add_routes({tenant: location}, {})
            await self._pooler.resume_tenant(tenant)
        except TenantshiftError as error:
            logger.warning("resume_failed", tenant=tenant, error=str(error))
        finally:
            del self._resumptions[tenant]

    async def _follow_cutover(self, tenant: str, destination: Destination) -> DatabaseLocation:
        """Return where the tenant accepts connections once it is no longer frozen."""
        while True:
            try:
                reply = await locate_database(self._client, tenant, destination)
            except UnavailableError:
                await asyncio.sleep(LOCATE_RETRY_SECONDS)
                published = self._routes.find_destination(tenant)
                if published and published.epoch >= destination.epoch:
                    destination = published
                continue
            if not isinstance(reply, Redirect):
                return reply.location
            destination = Destination(reply.target, reply.epoch, reply.token)

    async def _repair_periodically(self) -> None:
        """A tenant that is paused twice in a row may have lost the sidecar that paused it."""
        paused: set[str] = set()
        while True:
            await asyncio.sleep(REPAIR_INTERVAL_SECONDS)
            previously_paused, paused = paused, set()
            with contextlib.suppress(TenantshiftError):
                await self._routes.write_routes()
                paused = await self._pooler.repair_drift()
            for tenant in paused & previously_paused:
                self._start_resumption(tenant, self._routes.find_destination(tenant))
