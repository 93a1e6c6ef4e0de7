"""The `move` operation: one tenant to one server."""

from msgspec.structs import replace

from tenantshift.catalog.admission import AdmissionError, Constraint, admit_move, get_move_keys
from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.placements import build_unknown_tenant_error
from tenantshift.catalog.records import MoveTotals
from tenantshift.catalog.servers import check_placements_current
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    OperationRecord,
)
from tenantshift.orchestrator.operations.context import OperationContext, OperationWorkflow
from tenantshift.orchestrator.operations.scheduler import (
    MoveOptions,
    build_move_request,
    is_temporary_refusal,
)
from tenantshift.orchestrator.operations.server_states import wait_until_durable
from tenantshift.orchestrator.operations.states import conclude_state
from tenantshift.orchestrator.workflows.moves import cancel_move
from tenantshift.planner.dispatch import Priority
from tenantshift.planner.fleet import PlannedMove
from tenantshift.protocol.admin import MoveSpec, OperationState
from tenantshift.protocol.commands import ListTenantUsage
from tenantshift.protocol.errors import (
    NotFoundError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.types import CopyId

REMOVAL_POLL_SECONDS = 10.0
"""How often each of up to 10,000 queued moves checks that its servers still exist."""


async def plan_manual_move(
    core: OrchestratorCore, operation_id: str, spec: MoveSpec
) -> tuple[PlannedMove, MoveOptions] | None:
    """Measure the tenant. Return None if it is already on the target."""
    placement = await core.catalog.read_record(PLACEMENTS[spec.tenant])
    if placement is None or placement.server is None:
        core.fleet.check_catalog_complete()
        raise build_unknown_tenant_error(spec.tenant)
    if placement.server == spec.target:
        if placement.workflow_id is None:
            target = core.fleet.get_server(spec.target)
            check_placements_current(core.fleet.region, target, core.fleet.boot_id)
            return None
        raise UnavailableError(f"tenant {spec.tenant} is busy with {placement.workflow_id}")
    recipient = get_recipient(core.fleet.get_server(placement.server))
    copy = CopyId(spec.tenant, placement.epoch)
    usages = await core.commands.send(ListTenantUsage(**recipient, copies=(copy,)))
    if not usages:
        raise UnavailableError(f"tenant {spec.tenant} is leaving server {placement.server}")
    usage = usages[0]
    sizes = usage.request_rate, usage.file_count, usage.size_bytes
    write_rates = {spec.tenant: usage.write_rate}
    return (
        PlannedMove(spec.tenant, placement.server, spec.target, *sizes),
        MoveOptions(
            operation_id, Priority.MANUAL, spec.strategy, write_rates, (), _record_admission
        ),
    )


async def check_move_fits(
    context: OperationContext, move: PlannedMove, options: MoveOptions
) -> None:
    """Raise the refusal that admission would give, unless waiting in the queue resolves it."""
    # A target that is not durable is synced for this move.
    request = replace(build_move_request(move, options), is_stage_only=True)

    def try_admission(transaction: RecordTransaction) -> None:
        admit_move(transaction, "dry-run", request)
        transaction.writes.clear()

    try:
        context.scheduler.gates.check_disk_space(move)
        await context.core.catalog.transact(get_move_keys(request), try_admission)
    except AdmissionError as error:
        if _is_permanent(error):
            raise


def _is_permanent(error: TenantshiftError) -> bool:
    if isinstance(error, AdmissionError):
        is_race = error.constraint in (
            Constraint.OPEN_WORKFLOW,
            Constraint.PLACEMENT_CHANGED,
            Constraint.DISK_RESERVATIONS,
        )
        return not (is_race or is_temporary_refusal(error))
    return isinstance(error, NotFoundError)


def _record_admission(transaction: RecordTransaction, record: OperationRecord) -> None:
    if record.is_admitted:
        raise UnavailableError(f"operation {record.id} has already started its move")
    transaction.put(OPERATIONS[record.id], replace(record, is_admitted=True))


class ManualMoveWorkflow(OperationWorkflow):
    spec_types = (MoveSpec,)

    def is_interrupted(self, previous: OperationRecord, current: OperationRecord) -> bool:
        return previous.is_admitted != current.is_admitted

    async def run_step(self, record: OperationRecord) -> None:
        if record.is_admitted:
            await self._record_outcome(record)
            return
        try:
            await self._start_move(record)
        except TenantshiftError as error:
            if not _is_permanent(error):
                self._context.blockers.set_blocker(record.id, "move", str(error))
                raise
            await conclude_state(self._catalog, record, OperationState.FAILED, str(error))

    async def _start_move(self, record: OperationRecord) -> None:
        assert isinstance(record.spec, MoveSpec)
        context = self._context
        planned = await plan_manual_move(context.core, record.id, record.spec)
        if planned is None:
            await conclude_state(self._catalog, record, OperationState.SUCCEEDED)
            return
        move, options = planned
        context.blockers.set_blocker(record.id, "move", None)
        await wait_until_durable(self._catalog, move.target)
        await self._cancel_staged_move(move, record.id)
        with context.scheduler.enqueue_moves([move], options) as queue:
            servers = self._fleet.servers
            await queue.wait_until_finished(
                lambda: not servers.keys() >= {move.source, move.target}, REMOVAL_POLL_SECONDS
            )
        if self._fleet.get_server(move.target).is_durable and queue.last_refusal is not None:
            raise queue.last_refusal

    async def _cancel_staged_move(self, move: PlannedMove, operation_id: str) -> None:
        """A campaign's staged move could keep the tenant busy for hours."""
        for staged in list(self._fleet.staged_moves.get_by_source(move.source).values()):
            if staged.tenant == move.tenant and staged.is_stage_only:
                reason = f"operation {operation_id} moves the tenant to {move.target}"
                await cancel_move(self._context.core, staged, reason)
                await self._wait_for_decision(staged.id)

    async def _wait_for_decision(self, move_id: str) -> None:
        moves = self._fleet.open_moves
        await self._context.waiter.wait_until(
            lambda: move_id not in moves or moves[move_id].is_decided, REMOVAL_POLL_SECONDS
        )

    async def _record_outcome(self, record: OperationRecord) -> None:
        operation_id = record.id
        if not self._context.waiter.list_open_move_ids(operation_id):
            await self._catalog.synchronize_mirror()
        await self._context.waiter.wait_for_open_moves(operation_id)
        totals = next(iter(self._fleet.get_move_totals(operation_id).values()), MoveTotals())
        if totals.succeeded_count:
            await conclude_state(self._catalog, record, OperationState.SUCCEEDED)
            return
        reason = f"the move rolled back: {totals.last_abort_reason}"
        if not totals.rolled_back_count:
            reason = "a catalog recovery ended the move; `tenantshift tenant show` has the result"
        await conclude_state(self._catalog, record, OperationState.FAILED, reason)
