"""Publishes each open operation's queue, bottleneck and estimated finish time."""

import asyncio
import contextlib
import functools
import itertools
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from tenantshift.catalog.admission import choose_strategy
from tenantshift.catalog.records import MoveRecord
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    PROGRESS,
    OperationRecord,
    Progress,
)
from tenantshift.orchestrator.operations.archive import sum_move_totals
from tenantshift.orchestrator.operations.context import OperationContext
from tenantshift.orchestrator.operations.drain import count_unmoved_tenants
from tenantshift.orchestrator.operations.scheduler import (
    MoveOptions,
    OperationQueue,
    build_move_request,
)
from tenantshift.orchestrator.operations.staging_records import StagingPhase, StagingRecord
from tenantshift.planner.campaign import Stage, list_servers
from tenantshift.planner.fleet import PlannedMove, compute_cost
from tenantshift.protocol.admin import MoveSpec, OperationState, QueuedMoveView, RebuildSpec
from tenantshift.protocol.errors import TRANSIENT_ERRORS
from tenantshift.protocol.types import ServerState

PUBLISH_INTERVAL_SECONDS = 0.5
MAX_PUBLISHED_MOVES = 200
MAX_MOVE_OPERATIONS_PER_PASS = 50
_STAGING_ACTIVITIES = {
    StagingPhase.COPYING: "the copies to",
    StagingPhase.SYNCING: "the sync of",
    StagingPhase.CUTTING_OVER: "the cutovers to",
    StagingPhase.CANCELLING: "the rollbacks on",
}


def build_queued_move_view(
    move: PlannedMove, options: MoveOptions, waiting_for: str | None = None
) -> QueuedMoveView:
    return QueuedMoveView(
        tenant=move.tenant,
        source=move.source,
        target=move.target,
        file_count=move.file_count,
        size_bytes=move.size_bytes,
        strategy=choose_strategy(build_move_request(move, options)).value,
        waiting_for=waiting_for,
    )


@dataclass
class _Work:
    queues: list[OperationQueue] = field(default_factory=list)
    open_moves: list[MoveRecord] = field(default_factory=list)  # without those that wait their turn


class ProgressPublisher:
    def __init__(self, context: OperationContext) -> None:
        self._context = context
        self._core = context.core
        self._rate_origins: dict[str, tuple[float, float]] = {}  # time and finished cost
        self._next_move_index = 0

    async def run(self) -> None:
        context, mirror = self._context, self._core.catalog.mirror
        while True:
            await mirror.wait_until(lambda: bool(context.operations))
            records = self._select_records()
            for record in records:
                if record.state is not OperationState.RUNNING:
                    self._rate_origins.pop(record.id, None)
                elif record.id not in self._rate_origins:
                    self._rate_origins[record.id] = self._measure_progress(record.id)
            for operation_id in self._rate_origins.keys() - context.operations.keys():
                del self._rate_origins[operation_id]
            await asyncio.sleep(PUBLISH_INTERVAL_SECONDS)
            if context.is_scheduling():
                work = self._group_work(records)
                current = filter(None, (context.operations.get(record.id) for record in records))
                await asyncio.gather(
                    *(
                        self._publish_progress(r, work[r.id])
                        for r in current
                        if not r.state.is_final
                    )
                )

    def _select_records(self) -> list[OperationRecord]:
        """Return the open operations, but of many `move` operations only the next few in turn."""
        records = [
            record for record in self._context.operations.values() if not record.state.is_final
        ]
        moves = [record for record in records if isinstance(record.spec, MoveSpec)]
        start = self._next_move_index if self._next_move_index < len(moves) else 0
        self._next_move_index = start + MAX_MOVE_OPERATIONS_PER_PASS
        others = [record for record in records if not isinstance(record.spec, MoveSpec)]
        return others + moves[start : self._next_move_index]

    def _group_work(self, records: Sequence[OperationRecord]) -> dict[str, _Work]:
        work = {record.id: _Work() for record in records}
        for queue in self._context.scheduler.queues:
            if queue.options.operation_id in work:
                work[queue.options.operation_id].queues.append(queue)
        view = self._core.fleet
        for move in (*view.running_moves.values(), *view.staged_moves.get_blocked().values()):
            if move.operation_id in work:
                work[move.operation_id].open_moves.append(move)
        return work

    async def _publish_progress(self, record: OperationRecord, work: _Work) -> None:
        progress = self._build_progress(record, work)

        def publish(transaction: RecordTransaction) -> None:
            current = transaction.get(OPERATIONS[record.id])
            if current is not None and not current.state.is_final:
                transaction.put(PROGRESS[record.id], progress)

        if progress != (self._core.catalog.mirror.get_record(PROGRESS[record.id]) or Progress()):
            with contextlib.suppress(*TRANSIENT_ERRORS):
                await self._core.catalog.transact([OPERATIONS[record.id]], publish)

    def _build_progress(self, record: OperationRecord, work: _Work) -> Progress:
        queued_moves = tuple(
            itertools.islice(self._explain_queues(work.queues), MAX_PUBLISHED_MOVES)
        )
        reasons = Counter(move.waiting_for for move in queued_moves if move.waiting_for)
        limit = reasons.most_common(1)[0][0] if reasons else None
        blocked_reason = self._find_blocked_reason(record.id, work, limit)
        staging = self._describe_staging(record.id)
        pause = _describe_paused_moves(work.open_moves)
        if blocked_reason or pause:
            self._rate_origins.pop(record.id, None)
        remaining_count, remaining_cost = self._estimate_remaining_work(record, work)
        return Progress(
            blocked_reason=blocked_reason,
            bottleneck=pause or staging or limit or _describe_running_work(record, work.open_moves),
            estimated_finish_at=self._estimate_finish_time(record.id, remaining_cost),
            total_move_count=sum_move_totals(self._core, record.id).succeeded_count
            + remaining_count,
            queued_moves=queued_moves,
        )

    def _explain_queues(self, queues: Sequence[OperationQueue]) -> Iterator[QueuedMoveView]:
        explain_wait = functools.cache(self._context.scheduler.explain_wait)
        for queue in queues:
            for move in queue:
                reason = explain_wait(queue.options.operation_id, move.source, move.target)
                yield build_queued_move_view(move, queue.options, reason)

    def _find_blocked_reason(self, operation_id: str, work: _Work, limit: str | None) -> str | None:
        if work.open_moves or any(queue.admitting for queue in work.queues):
            reasons = list(map(self._explain_open_move, work.open_moves))
            return reasons[0] if reasons and all(reasons) else None
        if reason := self._context.scheduler.describe_window_wait(operation_id):
            return reason
        # A queue behind the moves of other operations is waiting its turn, not blocked.
        is_region_idle = not self._core.fleet.running_moves
        if stagings := self._list_stagings(operation_id):
            reasons = list(map(self._explain_staging, stagings))
            return reasons[0] if all(reasons) else None
        return self._context.blockers.get_blocker(operation_id) or (
            limit if is_region_idle else None
        )

    def _explain_open_move(self, move: MoveRecord) -> str | None:
        return self._core.fleet.describe_wait(move)

    def _list_stagings(self, operation_id: str) -> list[StagingRecord]:
        return [s for s in self._context.stagings.values() if s.operation_id == operation_id]

    def _explain_staging(self, staging: StagingRecord) -> str | None:
        """Return why a staging without a running move does not advance by itself."""
        view = self._core.fleet
        target = view.servers.get(staging.target)
        if target is None or target.state is not ServerState.ACTIVE:
            return None  # It is converted again, or its staging is about to end.
        if reason := view.describe_pause():
            return f"the region's moves are paused: {reason}"
        move = next(iter(view.staged_moves.get_by_target(staging.target).values()), None)
        for name in filter(None, (staging.target, move.source if move else staging.source)):
            if name in view.servers and not view.is_available(view.servers[name]):
                return f"server {name} is unavailable"
        blocker = view.find_import_blocker(target)
        return blocker.message if blocker else None

    def _describe_staging(self, operation_id: str) -> str | None:
        if not (stagings := self._list_stagings(operation_id)):
            return None
        target, phase = stagings[0].target, stagings[0].phase
        staged = self._core.fleet.staged_moves.get_by_target(target).values()
        if phase is StagingPhase.CUTTING_OVER and staged and all(m.pause.is_paused for m in staged):
            return _describe_paused_moves(list(staged))
        others = f", and {len(stagings) - 1} more server(s)" if len(stagings) > 1 else ""
        return f"{_STAGING_ACTIVITIES[phase]} {target} ({len(staged):,} staged){others}"

    def _estimate_remaining_work(self, record: OperationRecord, work: _Work) -> tuple[int, float]:
        """Return the count and cost of unfinished moves. An open move is taken to be half done."""
        draining = list_servers(record.stages, Stage.DRAINING)
        undrained_count = sum(count_unmoved_tenants(self._core.fleet, name) for name in draining)
        move_count, cost = self._estimate_unplanned_work(record)
        move_count += len(work.open_moves) + max(sum(map(len, work.queues)), undrained_count)
        cost += sum(queue.compute_total_cost() for queue in work.queues)
        for staging in self._list_stagings(record.id):
            capacity = self._core.fleet.get_capacity(staging.target)
            count, staged = capacity.staged_import_count, capacity.staged
            move_count += count - sum(
                m.is_idle and m.target == staging.target for m in work.open_moves
            )
            cost += compute_cost(count, staged.file_count, staged.size_bytes) / 2
        for move in work.open_moves:
            cost += compute_cost(1, move.footprint.file_count, move.footprint.size_bytes) / 2
        return move_count, cost

    def _estimate_unplanned_work(self, record: OperationRecord) -> tuple[int, float]:
        """Return the move count and cost of a campaign's future drains and its last refill."""
        view = self._core.fleet
        unconverted = list_servers(record.stages, Stage.PENDING, Stage.DRAINING, Stage.CONVERTING)
        if not (isinstance(record.spec, RebuildSpec) and unconverted):
            return 0, 0.0
        refilled_count = min(record.max_draining or record.spec.max_unavailable, len(record.stages))
        refilled_count *= not record.spare_count
        move_count = cost = 0.0
        for name in view.servers:
            weight = refilled_count / len(view.servers) + (record.stages.get(name) is Stage.PENDING)
            capacity = view.get_capacity(name)
            sizes = capacity.usage.file_count, capacity.usage.size_bytes
            move_count += weight * capacity.placement_count
            cost += weight * compute_cost(capacity.placement_count, *sizes)
        return round(move_count), cost

    def _measure_progress(self, operation_id: str) -> tuple[float, float]:
        totals = sum_move_totals(self._core, operation_id)
        cost = compute_cost(
            totals.succeeded_count, totals.moved.file_count, totals.moved.size_bytes
        )
        return asyncio.get_running_loop().time(), cost

    def _estimate_finish_time(self, operation_id: str, remaining_cost: float) -> float | None:
        """Extrapolate the rate since the operation last started running on this orchestrator."""
        now, finished_cost = self._measure_progress(operation_id)
        start_time, start_cost = self._rate_origins.get(operation_id, (now, finished_cost))
        if finished_cost <= start_cost:
            return None
        remaining_seconds = remaining_cost * (now - start_time) / (finished_cost - start_cost)
        return round(self._core.environment.get_wall_time() + remaining_seconds)


def _describe_paused_moves(open_moves: Sequence[MoveRecord]) -> str | None:
    if open_moves and all(m.pause.is_paused and m.is_undecided for m in open_moves):
        move = open_moves[0]
        return f"the move of tenant {move.tenant} is paused; run `tenantshift resume {move.id}`"
    return None


def _describe_running_work(record: OperationRecord, open_moves: Sequence[MoveRecord]) -> str | None:
    if open_moves:
        return f"the move of tenant {min(open_moves, key=lambda move: move.started_at).tenant}"
    for stage, activity in ((Stage.CHECKING, "health hook"), (Stage.CONVERTING, "conversion")):
        if servers := list_servers(record.stages, stage):
            return f"the {activity} of {servers[0]}"
    return None
