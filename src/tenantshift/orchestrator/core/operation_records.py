"""The catalog records of operations, and the transaction functions over them."""

from collections.abc import Iterable

from msgspec import field
from msgspec.structs import replace

from tenantshift.catalog.records import MoveTotals, Record
from tenantshift.catalog.tables import Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.planner.campaign import Stage, count_withdrawn, list_servers
from tenantshift.protocol.admin import (
    DrainSpec,
    MoveSpec,
    OperationSpec,
    OperationState,
    QueuedMoveView,
    RebalanceSpec,
    RebuildSpec,
)
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.types import ServerState


class OperationRecord(Record, frozen=True, kw_only=True):
    """What was requested, and the decisions made so far. Plans are recomputed, never stored."""

    id: str
    spec: OperationSpec
    created_at: float
    state: OperationState = OperationState.RUNNING  # never BLOCKED: see `Progress`
    reason: str | None = None
    finished_at: float | None = None
    stages: dict[str, Stage] = field(default_factory=dict)  # by server, in campaign order
    # By server, the seconds from `created_at` until each stage began.
    stage_offsets: dict[str, dict[Stage, float]] = field(default_factory=dict)
    converted_incarnations: dict[str, int] = field(default_factory=dict)  # while converting
    hook_succeeded_servers: tuple[str, ...] = ()  # converting, and their hook has succeeded
    max_draining: int | None = None  # as chosen at the start; None: `max_unavailable`
    spare_count: int = 0  # the empty servers that a campaign had at its start, and leaves empty
    sealing_servers: tuple[str, ...] = ()  # draining, and already counted as unavailable
    has_passed_canary: bool = False
    is_admitted: bool = False  # a `move` operation has started its one move
    is_automatic: bool = False  # started by continuous rebalancing
    previous_states: dict[str, ServerState] = field(default_factory=dict)  # if not ACTIVE
    lost_tenant_counts: dict[str, int] = field(default_factory=dict)  # by server declared lost

    @property
    def allows_downgrade(self) -> bool:
        return allows_downgrade(self.spec)

    @property
    def ends_blocking_sessions(self) -> bool:
        spec = self.spec
        return isinstance(spec, MoveSpec | DrainSpec | RebuildSpec) and spec.end_blocking_sessions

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
    total_move_count: int = 0  # of its last `Progress`


class AllowanceRecord(Record, frozen=True, kw_only=True):
    """The moves that continuous rebalancing started, by hour since the Unix epoch."""

    move_counts: dict[int, int] = field(default_factory=dict)


OPERATOR_PAUSE_REASON = "paused by an operator"

OPERATIONS = Table("fleet/operation/", OperationRecord, is_rarely_written=True)
PROGRESS = Table("fleet/operation-progress/", Progress)
ALLOWANCE = Table("fleet/rebalancer/", AllowanceRecord)["allowance"]
LAST_REBUILD_ID = Table("fleet/last-rebuild/", str)["id"]  # serializes conflicting submissions
FINISHED_OPERATIONS = Table("history/operation/", FinishedOperation)  # see `get_history_name`
FINISHED_OPERATION_NAMES = Table("history/operation-name/", str)  # by operation ID
OPERATION_ALIASES = Table("history/operation-alias/", str)
"""By the ID of a submission that attached to an open operation, the ID of that operation."""
DELIVERY_CURSOR = Table("webhook-cursor/", str)["finished"]
"""The finished operations from this name on, which are the older ones, need no delivery."""


class OperationStoppedError(RefusedError):
    """The operation was paused or has finished."""


def allows_downgrade(spec: OperationSpec) -> bool:
    """A manual move names its target, so it needs no flag."""
    return not isinstance(spec, RebalanceSpec) and (
        isinstance(spec, MoveSpec) or spec.allow_downgrade
    )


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
    """Change the state, unless the operation has already finished.

    An operation whose servers lost tenants fails instead of succeeding, because scripts take
    success to mean that the servers may be erased.
    """
    record = transaction.get(OPERATIONS[operation_id])
    if record is not None and record.lost_tenant_counts and state is OperationState.SUCCEEDED:
        state = OperationState.FAILED
        reason = "; ".join(
            f"server {name} was declared lost with {count} tenant(s)"
            for name, count in record.lost_tenant_counts.items()
        )
    if record is not None and not record.state.is_final and record.state is not state:
        finished_at = transaction.wall_time if state.is_final else None
        changed = replace(record, state=state, reason=reason, finished_at=finished_at)
        transaction.put(OPERATIONS[operation_id], changed)


def record_lost_tenants(
    transaction: RecordTransaction, operation_id: str, server: str, tenant_count: int
) -> None:
    record = transaction.get(OPERATIONS[operation_id])
    if record is not None and record.stages.get(server, Stage.DONE) is not Stage.DONE:
        counts = {server: tenant_count} | record.lost_tenant_counts
        transaction.put(OPERATIONS[operation_id], replace(record, lost_tenant_counts=counts))


def find_campaign(operations: Iterable[OperationRecord], server: str) -> OperationRecord | None:
    """Return the open rebuild that has yet to convert, refill or check `server`."""
    for record in operations:
        is_open = isinstance(record.spec, RebuildSpec) and not record.state.is_final
        if is_open and record.stages.get(server, Stage.DONE) is not Stage.DONE:
            return record
    return None


def count_remaining_starts(campaign: OperationRecord) -> int:
    """Return how many more servers start before the campaign ends or pauses for its canary."""
    pending_count = len(list_servers(campaign.stages, Stage.PENDING))
    pause_after = campaign.rebuild_spec.pause_after
    if pause_after is None or campaign.has_passed_canary:
        return pending_count
    return min(pending_count, pause_after - (len(campaign.stages) - pending_count))


def count_allowed_drains(campaign: OperationRecord, held_count: int = 0) -> int:
    """Return how many drains may start now. None does until every health check has passed.

    The `held_count` servers whose tenants cannot move count only against an explicit limit.
    """
    if Stage.CHECKING in campaign.stages.values():
        return 0
    max_count = campaign.max_draining or campaign.rebuild_spec.max_unavailable
    free_count = max_count - count_withdrawn(campaign.stages)
    if campaign.rebuild_spec.max_draining is None:
        free_count += held_count
    return min(free_count, count_remaining_starts(campaign))


def count_slow_conversions(campaign: OperationRecord, wall_time: float) -> int:
    """Count the servers that have been converting for longer than they drained."""
    now = wall_time - campaign.created_at
    converting = list_servers(campaign.stages, Stage.CONVERTING)
    return sum(
        now >= 2 * offsets.get(Stage.CONVERTING, 0.0) - offsets.get(Stage.DRAINING, 0.0)
        for offsets in (campaign.stage_offsets.get(name, {}) for name in converting)
    )


def list_unavailable_servers(campaign: OperationRecord) -> list[str]:
    sealing = [name for name in campaign.sealing_servers if campaign.stages[name] is Stage.DRAINING]
    return [*sealing, *list_servers(campaign.stages, Stage.CONVERTING)]


def may_seal_server(record: OperationRecord, server: str) -> bool:
    """Whether `server` is within the `max_unavailable` of its campaign, or in a plain drain."""
    if not isinstance(record.spec, RebuildSpec):
        return True
    unavailable = list_unavailable_servers(record)
    return server in unavailable or len(unavailable) < record.spec.max_unavailable


def reserve_seal(transaction: RecordTransaction, operation_id: str, server: str) -> bool:
    """Count `server` as unavailable in its campaign, and return False if that exceeds the limit."""
    record = transaction.get(OPERATIONS[operation_id])
    if record is None or not may_seal_server(record, server):
        return False
    unavailable = list_unavailable_servers(record)
    if isinstance(record.spec, RebuildSpec) and server not in unavailable:
        sealing = tuple(name for name in record.sealing_servers if name in unavailable)
        transaction.put(
            OPERATIONS[operation_id], replace(record, sealing_servers=(*sealing, server))
        )
    return True


def set_stages(
    transaction: RecordTransaction, record: OperationRecord, stages: dict[str, Stage]
) -> None:
    offset = transaction.wall_time - record.created_at
    offsets = record.stage_offsets | {
        name: record.stage_offsets.get(name, {}) | {stage: offset} for name, stage in stages.items()
    }
    changed = replace(record, stages=record.stages | stages, stage_offsets=offsets)
    transaction.put(OPERATIONS[record.id], changed)
