"""The catalog records of operations, and the transaction functions over them."""

from msgspec import field
from msgspec.structs import replace

from tenantshift.catalog.records import MoveTotals, Record
from tenantshift.catalog.tables import Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.planner.campaign import Stage, count_unavailable, list_servers
from tenantshift.protocol.admin import OperationSpec, OperationState, QueuedMoveView, RebuildSpec
from tenantshift.protocol.errors import RefusedError


class OperationRecord(Record, frozen=True, kw_only=True):
    """What was requested, and the decisions made so far. Plans are recomputed, never stored."""

    id: str
    spec: OperationSpec
    created_at: float
    state: OperationState = OperationState.RUNNING  # never BLOCKED: see `Progress`
    reason: str | None = None
    finished_at: float | None = None
    stages: dict[str, Stage] = field(default_factory=dict)  # by server, in campaign order
    converted_incarnations: dict[str, int] = field(default_factory=dict)  # while converting
    has_passed_canary: bool = False
    is_admitted: bool = False  # a `move` operation has started its one move
    is_automatic: bool = False  # started by continuous rebalancing

    @property
    def rebuild_spec(self) -> RebuildSpec:
        assert isinstance(self.spec, RebuildSpec), f"operation {self.id} is not a campaign"
        return self.spec


class Progress(Record, frozen=True, kw_only=True):
    """What only the scheduling orchestrator knows, published for the others to display."""

    blocked_reason: str | None = None
    bottleneck: str | None = None
    estimated_finish_at: float | None = None
    total_move_count: int = 0  # includes those expected from later planning
    queued_moves: tuple[QueuedMoveView, ...] = ()


class FinishedOperation(Record, frozen=True, kw_only=True):
    record: OperationRecord
    totals: MoveTotals


class AllowanceRecord(Record, frozen=True, kw_only=True):
    """The moves that continuous rebalancing started, by hour since the Unix epoch."""

    move_counts: dict[int, int] = field(default_factory=dict)


OPERATIONS = Table("fleet/operation/", OperationRecord, is_rarely_written=True)
PROGRESS = Table("fleet/operation-progress/", Progress)
ALLOWANCE = Table("fleet/rebalancer/", AllowanceRecord)["allowance"]
FINISHED_OPERATIONS = Table("history/operation/", FinishedOperation)  # see `get_history_name`
FINISHED_OPERATION_NAMES = Table("history/operation-name/", str)  # by operation ID


class OperationStoppedError(RefusedError):
    """The operation was paused or has finished."""


def read_running_operation(transaction: RecordTransaction, operation_id: str) -> OperationRecord:
    """Fence a decision: it commits only if the operation has not been paused or cancelled."""
    record = transaction.get(OPERATIONS[operation_id])
    if record is None or record.state is not OperationState.RUNNING:
        raise OperationStoppedError(f"operation {operation_id} is not running")
    return record


def set_operation_state(
    transaction: RecordTransaction,
    operation_id: str,
    state: OperationState,
    reason: str | None = None,
) -> None:
    """Change the state, unless the operation has already finished."""
    record = transaction.get(OPERATIONS[operation_id])
    if record is not None and not record.state.is_final and record.state is not state:
        finished_at = transaction.wall_time if state.is_final else None
        changed = replace(record, state=state, reason=reason, finished_at=finished_at)
        transaction.put(OPERATIONS[operation_id], changed)


def count_remaining_starts(campaign: OperationRecord) -> int:
    """Return how many more servers start before the campaign ends or pauses for its canary."""
    pending_count = len(list_servers(campaign.stages, Stage.PENDING))
    pause_after = campaign.rebuild_spec.pause_after
    if pause_after is None or campaign.has_passed_canary:
        return pending_count
    return min(pending_count, pause_after - (len(campaign.stages) - pending_count))


def count_allowed_drains(campaign: OperationRecord) -> int:
    """Return how many drains may start now. None does until every health check has passed."""
    if Stage.CHECKING in campaign.stages.values():
        return 0
    free_count = campaign.rebuild_spec.max_unavailable - count_unavailable(campaign.stages)
    return min(free_count, count_remaining_starts(campaign))


def set_stages(
    transaction: RecordTransaction, record: OperationRecord, stages: dict[str, Stage]
) -> None:
    transaction.put(OPERATIONS[record.id], replace(record, stages=record.stages | stages))
