"""The parts of an orchestrator that every service builds on."""

import asyncio
from collections.abc import Collection

from tenantshift.catalog.client import Catalog
from tenantshift.catalog.keys import REGION, generate_id
from tenantshift.catalog.records import RegionRecord
from tenantshift.catalog.store import ABSENT_VERSION, StoreSession, Transaction
from tenantshift.handoff.administration import RunHook
from tenantshift.orchestrator.core.command_sender import CommandSender
from tenantshift.orchestrator.core.engine import WorkflowEngine
from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.orchestrator.core.heartbeats import HeartbeatTable
from tenantshift.orchestrator.core.leases import Leases
from tenantshift.orchestrator.core.pending_releases import PendingReleases
from tenantshift.orchestrator.core.problems import ProblemRegistry
from tenantshift.orchestrator.core.progress import ProgressCounter
from tenantshift.orchestrator.core.retention import Retention
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.protocol.environment import Environment

HEARTBEAT_POLL_SECONDS = 0.1


class OrchestratorCore:
    """Lives for one catalog session: after a catalog restart, everything cached is discarded."""

    run_hook: RunHook
    """Set by `Services`."""

    def __init__(
        self,
        environment: Environment,
        settings: OrchestratorSettings,
        catalog: Catalog,
        heartbeats: HeartbeatTable,
    ) -> None:
        self.environment = environment
        self.settings = settings
        self.catalog = catalog
        self.fleet = FleetView(catalog.mirror, heartbeats, catalog.session.boot_id)
        self.leases = Leases(catalog, self.fleet, settings.name, settings.rpc_address)
        self.engine = WorkflowEngine(environment, catalog.mirror, self.fleet, self.leases)
        self.commands = CommandSender(environment.network, self.fleet)
        self._started_at = asyncio.get_running_loop().time()
        self.pending_releases = PendingReleases()
        self.progress = ProgressCounter()
        self.problems = ProblemRegistry(self.fleet)
        self.problems.register_reporter(self.leases.list_problems)

    def generate_id(self, kind: str) -> str:
        return generate_id(kind, self.environment.get_wall_time(), self.environment.random)

    async def wait_for_first_heartbeats(self, names: Collection[str] | None = None) -> None:
        """Wait for the servers in `names` (default: all), unless their heartbeats are overdue.

        After a restart of this process or of the catalog, live servers briefly look unavailable.
        """
        fleet, get_time = self.fleet, asyncio.get_running_loop().time
        while get_time() < self._started_at + fleet.heartbeat_timeout_seconds and not all(
            fleet.is_available(server)
            for server in fleet.servers.values()
            if names is None or server.name in names
        ):
            await asyncio.sleep(HEARTBEAT_POLL_SECONDS)

    async def run(self) -> None:
        retention = Retention(self.environment, self.settings, self.catalog)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.catalog.run())
            tasks.create_task(
                self.leases.run(self.commands.list_unreachable_servers, self.engine.list_failures)
            )
            tasks.create_task(self.engine.run())
            tasks.create_task(retention.run(self.leases))


async def open_catalog(
    session: StoreSession, environment: Environment, process_name: str
) -> Catalog:
    """Give an empty catalog an identity, and load the mirror. Repeat after a `StoreError`."""
    if await session.read_key(REGION.path) is None:
        identity = generate_id("catalog", environment.get_wall_time(), environment.random)
        value = REGION.table.encode(RegionRecord(identity=identity))
        await session.commit(Transaction({REGION.path: ABSENT_VERSION}, {REGION.path: value}))
    catalog = Catalog(session, environment, process_name)
    await catalog.mirror.load()
    return catalog
