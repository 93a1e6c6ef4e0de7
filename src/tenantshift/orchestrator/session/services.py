"""Everything that an orchestrator runs during one catalog session."""

import asyncio

from tenantshift.catalog.store import CatalogRestartedError
from tenantshift.handoff.administration import RunHook
from tenantshift.orchestrator.admin.moves import MoveAdmin
from tenantshift.orchestrator.admin.region import RegionAdmin
from tenantshift.orchestrator.admin.servers import ServerAdmin
from tenantshift.orchestrator.admin.tenants import TenantAdmin
from tenantshift.orchestrator.consistency.attempts import RequestFence
from tenantshift.orchestrator.consistency.roster import replicate_roster
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.membership.failover import Failover
from tenantshift.orchestrator.membership.monitor import ServerMonitor
from tenantshift.orchestrator.operations.service import OperationService
from tenantshift.orchestrator.postgres.gateways import GatewayMonitor
from tenantshift.orchestrator.recovery.workflow import RecoveryWorkflow
from tenantshift.orchestrator.routing.service import RoutingService
from tenantshift.orchestrator.workflows.floor_pruning import prune_floors_periodically
from tenantshift.orchestrator.workflows.move import MoveWorkflow
from tenantshift.orchestrator.workflows.pin_expiry import PinExpiryWorkflow
from tenantshift.orchestrator.workflows.server import ServerWorkflow
from tenantshift.orchestrator.workflows.server_sync import ServerSyncWorkflow
from tenantshift.orchestrator.workflows.tenant import (
    CreationWorkflow,
    DeletionWitnessWorkflow,
    DeletionWorkflow,
)
from tenantshift.protocol.membership import Heartbeat
from tenantshift.protocol.network import Dispatcher


class Services:
    def __init__(self, core: OrchestratorCore, run_hook: RunHook) -> None:
        self.core = core
        self._failover = Failover(core)
        self._routing = RoutingService(core, self._failover.check_router_positions)
        core.run_hook = run_hook
        self._monitor = ServerMonitor(core, self._failover.observe_heartbeat)
        self._gateways = GatewayMonitor(core)
        self.request_fence = RequestFence(core)
        self.servers = ServerAdmin(core)
        self.tenants = TenantAdmin(core)
        self.operations = OperationService(core, run_hook)
        self.moves = MoveAdmin(core)
        self.region_admin = RegionAdmin(core, self.moves, self._routing)

        core.engine.register(MoveWorkflow(core))
        core.engine.register(CreationWorkflow(core))
        core.engine.register(DeletionWorkflow(core))
        core.engine.register(DeletionWitnessWorkflow(core))
        core.engine.register(PinExpiryWorkflow(core))
        core.engine.register(ServerWorkflow(core))
        core.engine.register(ServerSyncWorkflow(core))
        core.engine.register(RecoveryWorkflow(core))

        self.dispatcher = Dispatcher()
        self.dispatcher.register(Heartbeat, self._monitor.handle_heartbeat)
        self._routing.register_handlers(self.dispatcher)
        self._failover.register_handlers(self.dispatcher)
        self._gateways.register_handlers(self.dispatcher)

    async def run(self) -> None:
        """Run until the store restarts or a recovery begins; both raise `CatalogRestartedError`."""
        fleet = self.core.fleet
        async with asyncio.TaskGroup() as tasks:
            for service in (
                self.core,
                self._routing,
                self._failover,
                self._monitor,
                self.operations,
            ):
                tasks.create_task(service.run())
            tasks.create_task(replicate_roster(self.core))
            tasks.create_task(prune_floors_periodically(self.core))
            await self.core.catalog.mirror.wait_until(
                lambda: fleet.region.identity != fleet.identity
            )
            raise CatalogRestartedError(f"a recovery began: {fleet.region.recovery_reason}")
