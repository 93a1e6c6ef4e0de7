"""Starts and controls operations. Any orchestrator serves these calls."""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial

from tenantshift.catalog.server_lifecycle import uncordon_server
from tenantshift.catalog.servers import check_not_recovering, get_server_keys, read_region
from tenantshift.catalog.tables import AnyKey
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.batching import split_batches
from tenantshift.handoff.administration import RunHook
from tenantshift.orchestrator.consistency.witnesses import advance_witness_versions
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import (
    FINISHED_OPERATION_NAMES,
    LAST_REBUILD_ID,
    OPERATION_ALIASES,
    OPERATIONS,
    OPERATOR_PAUSE_REASON,
    OperationRecord,
)
from tenantshift.orchestrator.operations import server_states, submission
from tenantshift.orchestrator.operations.archive import (
    ArchiveWorkflow,
    stop_operation_work,
)
from tenantshift.orchestrator.operations.balancing import BalanceOperationWorkflow
from tenantshift.orchestrator.operations.campaign import CampaignWorkflow, HealthCheckWorkflow
from tenantshift.orchestrator.operations.context import OperationContext
from tenantshift.orchestrator.operations.conversion import ConversionWorkflow
from tenantshift.orchestrator.operations.drain import DrainOperationWorkflow, ServerDrainWorkflow
from tenantshift.orchestrator.operations.early_refill import EarlyRefillWorkflow
from tenantshift.orchestrator.operations.manual_move import ManualMoveWorkflow
from tenantshift.orchestrator.operations.measured_rates import RateRecorder
from tenantshift.orchestrator.operations.problems import list_operation_problems
from tenantshift.orchestrator.operations.progress import ProgressPublisher
from tenantshift.orchestrator.operations.rebalancer import Rebalancer
from tenantshift.orchestrator.operations.staging import DamagedServerWorkflow, StagingWorkflow
from tenantshift.orchestrator.operations.staging_records import set_spare
from tenantshift.orchestrator.operations.states import set_state
from tenantshift.orchestrator.operations.views import OperationReader
from tenantshift.planner.campaign import Stage, list_servers
from tenantshift.protocol import admin
from tenantshift.protocol.admin import OperationState
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    NotFoundError,
    RefusedError,
    TenantshiftError,
)

MAX_OPEN_OPERATIONS = 10_000
MAX_UNCORDONS_PER_TRANSACTION = 40

_ACTION_RESULTS = {
    "pause": (OperationState.PAUSED, OPERATOR_PAUSE_REASON),
    "resume": (OperationState.RUNNING, None),
    "cancel": (OperationState.CANCELLED, "cancelled by an operator"),
}


class _ConcurrentRebuildError(RefusedError):
    """A rebuild was stored after a submission's checks, which must therefore run again."""


class OperationService(OperationReader):
    def __init__(self, core: OrchestratorCore, run_hook: RunHook) -> None:
        context = OperationContext(core)
        super().__init__(context)
        self._rebalancer = Rebalancer(context)
        self._rate_recorder = RateRecorder(context)
        core.engine.register(ServerDrainWorkflow(context))
        core.engine.register(ConversionWorkflow(context))
        core.engine.register(StagingWorkflow(context))
        core.engine.register(DamagedServerWorkflow(context))
        core.engine.register(ManualMoveWorkflow(context))
        core.engine.register(DrainOperationWorkflow(context))
        core.engine.register(BalanceOperationWorkflow(context))
        core.engine.register(CampaignWorkflow(context))
        core.engine.register(EarlyRefillWorkflow(context))
        core.engine.register(HealthCheckWorkflow(context, run_hook))
        core.engine.register(ArchiveWorkflow(context))
        core.engine.register(self._rebalancer)
        core.problems.register_reporter(partial(list_operation_problems, context))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._context.scheduler.run())
            tasks.create_task(ProgressPublisher(self._context).run())
            tasks.create_task(self._rebalancer.run())
            tasks.create_task(self._rate_recorder.run())

    async def submit_operation(
        self, operation_id: str, spec: admin.OperationSpec
    ) -> admin.OperationView:
        """Start an operation. Repeating an open drain, rebuild or rebalance returns that one."""
        while True:
            with contextlib.suppress(_ConcurrentRebuildError):
                return await self._try_submission(operation_id, spec)

    async def _try_submission(
        self, operation_id: str, spec: admin.OperationSpec
    ) -> admin.OperationView:
        last_rebuild_id = None
        if isinstance(spec, admin.RebuildSpec):  # Its order and `max_draining` are stored.
            await self._core.wait_for_first_heartbeats()
        if not isinstance(spec, admin.MoveSpec):
            last_rebuild_id = await self._core.catalog.read_record(LAST_REBUILD_ID)
            await self._core.catalog.synchronize_mirror()
        with contextlib.suppress(NotFoundError):
            return await self._get_submitted_operation(operation_id, spec)
        if duplicate_id := self._find_duplicate(spec):
            attach = partial(_attach_submission, operation_id=operation_id, open_id=duplicate_id)
            await self._core.catalog.transact(_get_id_keys(operation_id), attach)
            return await self._get_submitted_operation(operation_id, spec)
        servers = await self._prepare_operation(spec)
        record = OperationRecord(
            id=operation_id,
            spec=spec,
            created_at=self._core.environment.get_wall_time(),
            stages=dict.fromkeys(servers, Stage.PENDING),
            max_draining=submission.resolve_max_draining(self._context, spec, servers),
            spare_count=submission.count_campaign_spares(self._context, spec, servers),
        )
        await self._create_record(record, last_rebuild_id)
        if isinstance(spec, admin.DrainSpec):
            # The workflow does this too. Here it makes the servers cordoned when the call returns.
            with contextlib.suppress(TenantshiftError):
                for name in servers:
                    await server_states.claim_server(self._core.catalog, name, operation_id)
        return await self._get_submitted_operation(operation_id, spec)

    async def _get_submitted_operation(
        self, operation_id: str, spec: admin.OperationSpec
    ) -> admin.OperationView:
        operation = await self.get_operation(operation_id)
        if operation.spec != spec:
            raise RefusedError(f"operation {operation_id} exists with other parameters")
        return operation

    async def preview_operation(self, spec: admin.OperationSpec) -> admin.PlanView:
        await self._core.wait_for_first_heartbeats()
        return await submission.preview_operation(self._context, spec)

    async def get_forecast_input(self, hook: str | None) -> admin.ForecastInput:
        await self._core.wait_for_first_heartbeats()
        return await submission.build_forecast_input(self._context, hook)

    async def select_servers(self, spec: admin.OperationSpec) -> list[str]:
        await self._core.wait_for_first_heartbeats()
        return await submission.select_servers(self._context, spec)

    async def control_operation(
        self, operation_id: str, action: admin.ControlAction
    ) -> admin.OperationView:
        """Pausing lets open moves finish. Cancelling rolls back those that have not cut over."""
        state, reason = _ACTION_RESULTS[action]
        operation = await self.get_operation(operation_id)
        operation_id = operation.id  # The argument may be an alias.
        await set_state(self._core.catalog, operation_id, state, reason)
        record = self._context.operations.get(operation_id)
        if record is not None and record.state is OperationState.CANCELLED:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                await stop_operation_work(self._context, record)
        if action != "resume" and not isinstance(operation.spec, admin.MoveSpec):
            await advance_witness_versions(self._core)
        return await self.get_operation(operation_id)

    def _find_duplicate(self, spec: admin.OperationSpec) -> str | None:
        if isinstance(spec, admin.MoveSpec | admin.FillSpec):
            return None
        servers = self._core.fleet.servers
        for record in self._context.operations.values():
            if record.spec == spec and not (record.state.is_final or record.is_automatic):
                # An operation that has lost a server to `uncordon` is about to be cancelled.
                claimed = filter(
                    None, map(servers.get, list_servers(record.stages, Stage.DRAINING))
                )
                if all(server.operation_id == record.id for server in claimed):
                    return record.id
        return None

    async def _prepare_operation(self, spec: admin.OperationSpec) -> list[str]:
        """Refuse `spec` if it cannot succeed. Return the servers that it drains."""
        if len(self._context.operations) >= MAX_OPEN_OPERATIONS:
            raise RefusedError(f"{MAX_OPEN_OPERATIONS:,} operations are open; wait or cancel some")
        servers = await submission.select_servers(self._context, spec)
        match spec:
            case admin.MoveSpec():
                # A move whose source is down now waits for it like any other operation.
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    await submission.preview_operation(self._context, spec)
            case admin.RebuildSpec() | admin.DrainSpec():
                submission.check_no_campaign(self._context, servers)
            case admin.FillSpec():
                return []
        return servers

    async def _create_record(self, record: OperationRecord, last_rebuild_id: str | None) -> None:
        """A fill's servers are uncordoned in the same transaction, as far as they fit into it."""

        def create(transaction: RecordTransaction, servers: Sequence[str], is_last: bool) -> None:
            check_not_recovering(read_region(transaction))
            if _is_id_used(transaction, record.id):
                return
            for name in servers:
                uncordon_server(transaction, name)
                set_spare(transaction, name, is_spare=False)
            if record.stages and transaction.get(LAST_REBUILD_ID) != last_rebuild_id:
                raise _ConcurrentRebuildError("another rebuild was submitted concurrently")
            if isinstance(record.spec, admin.RebuildSpec):
                transaction.put(LAST_REBUILD_ID, record.id)
            if is_last:
                transaction.put(OPERATIONS[record.id], record)

        filled = record.spec.servers if isinstance(record.spec, admin.FillSpec) else []
        batches = list(split_batches(filled, MAX_UNCORDONS_PER_TRANSACTION)) or [[]]
        for batch in batches:
            keys = [*get_server_keys(*batch), *_get_id_keys(record.id), LAST_REBUILD_ID]
            change = partial(create, servers=batch, is_last=batch is batches[-1])
            await self._core.catalog.transact(keys, change)


def _get_id_keys(operation_id: str) -> list[AnyKey]:
    return [
        OPERATIONS[operation_id],
        FINISHED_OPERATION_NAMES[operation_id],
        OPERATION_ALIASES[operation_id],
    ]


def _is_id_used(transaction: RecordTransaction, operation_id: str) -> bool:
    return any(transaction.get(key) is not None for key in _get_id_keys(operation_id))


def _attach_submission(transaction: RecordTransaction, operation_id: str, open_id: str) -> None:
    if not _is_id_used(transaction, operation_id):
        transaction.put(OPERATION_ALIASES[operation_id], open_id)
