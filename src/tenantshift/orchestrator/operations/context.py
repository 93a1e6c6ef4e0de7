"""What the workflows of operations share."""

import asyncio
from collections.abc import Collection, Sequence

from tenantshift.catalog.tables import RecordT
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.engine import Workflow
from tenantshift.orchestrator.core.leases import MOVE_SHARD
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    OperationRecord,
)
from tenantshift.orchestrator.operations.blockers import Blockers
from tenantshift.orchestrator.operations.move_history import MoveHistory
from tenantshift.orchestrator.operations.reported_fleet import ReportedFleet
from tenantshift.orchestrator.operations.rounds import RoundRunner
from tenantshift.orchestrator.operations.scheduler import (
    MoveScheduler,
)
from tenantshift.orchestrator.operations.snapshot import (
    SnapshotReader,
)
from tenantshift.orchestrator.operations.staging_records import (
    STAGINGS,
    StagingPhase,
    StagingRecord,
)
from tenantshift.orchestrator.operations.targets import TargetCache
from tenantshift.orchestrator.operations.waiting import OperationWaiter
from tenantshift.planner.campaign import Stage
from tenantshift.protocol.admin import OperationState, RebuildSpec
from tenantshift.protocol.types import DriverName


class OperationContext:
    def __init__(self, core: OrchestratorCore) -> None:
        self.core = core
        self.started_at = asyncio.get_running_loop().time()  # of the catalog session
        self.operations = core.catalog.mirror.get_records(OPERATIONS)
        self.stagings = core.catalog.mirror.get_records(STAGINGS)
        self.history = MoveHistory(core.catalog.mirror)
        self.scheduler = MoveScheduler(core, self.history)
        self.reported = ReportedFleet(core.fleet, core.catalog.mirror, self.history.failures)
        self.reader = SnapshotReader(core, self.history, self.reported, self.scheduler.queued)
        targets = TargetCache(core, self.reported)
        self.blockers = Blockers(core)
        self.rounds = RoundRunner(core, self.reader, self.scheduler, targets)
        self.waiter = OperationWaiter(core, self.history, targets, self.blockers)

    def is_scheduling(self) -> bool:
        """Whether this orchestrator runs the region's `SchedulingWorkflow`s."""
        servers = self.core.fleet.servers
        return bool(servers) and self.core.leases.is_owner(MOVE_SHARD, servers)

    def get_campaign_stages(self) -> dict[str, Stage]:
        """Return the stage of each server in an unfinished campaign."""
        return {
            name: stage
            for record in self.operations.values()
            if isinstance(record.spec, RebuildSpec) and not record.state.is_final
            for name, stage in record.stages.items()
            if stage is not Stage.DONE
        }

    def find_chain(self, source: str) -> StagingRecord | None:
        """Return the staging of the server that was reserved for the drain of `source`."""
        stagings = (s for s in self.stagings.values() if s.phase is not StagingPhase.CANCELLING)
        return next((staging for staging in stagings if staging.source == source), None)

    def list_drivers(self, servers: Sequence[str] = ()) -> list[DriverName]:
        """Return the drivers of `servers`, or of all. Tenants never move between drivers."""
        records = self.core.fleet.servers
        return sorted({records[name].driver for name in servers or records if name in records})


class SchedulingWorkflow(Workflow[RecordT]):
    """Runs on the one orchestrator that schedules the region's moves."""

    def __init__(self, context: OperationContext) -> None:
        self._context = context
        self._catalog = context.core.catalog
        self._fleet = context.core.fleet

    def get_shard(self, record: RecordT) -> str:
        return MOVE_SHARD

    def get_servers(self, record: RecordT) -> Collection[str]:
        """Every such workflow names all servers, so all of them have the same owner."""
        return self._fleet.servers


class OperationWorkflow(SchedulingWorkflow[OperationRecord]):
    """Runs while an operation with one of `spec_types` is neither paused nor finished."""

    kind = "operation"
    table = OPERATIONS
    spec_types: tuple[type, ...]

    def is_open(self, record: OperationRecord) -> bool:
        return record.state is OperationState.RUNNING and isinstance(record.spec, self.spec_types)
