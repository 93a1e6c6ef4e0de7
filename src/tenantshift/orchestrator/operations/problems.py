"""The problems of operations and their moves."""

import asyncio
import math
from collections.abc import Iterator
from statistics import median

from tenantshift.orchestrator.core.operation_records import (
    OPERATOR_PAUSE_REASON,
    PROGRESS,
    OperationRecord,
)
from tenantshift.orchestrator.operations.context import OperationContext
from tenantshift.orchestrator.operations.server_states import is_converting
from tenantshift.planner.campaign import Stage, list_servers
from tenantshift.protocol.admin import OperationState
from tenantshift.protocol.problems import MOVE_STALLED, Problem
from tenantshift.protocol.types import MovePhase, ServerState

MAX_ROLLBACK_PROBLEMS = 10
CLEANUP_TIMEOUT_SECONDS = 120.0
"""Deleting a large copy can take this long. A stalled copy is reported by its source."""
SLOW_HOOK_FACTOR = 3
MIN_SLOW_HOOK_SECONDS = 60.0
FIRST_SLOW_HOOK_SECONDS = 600.0
_HOOK_STAGES = {
    Stage.CONVERTING: ("conversion", Stage.FILLING),
    Stage.CHECKING: ("health hook", Stage.DONE),
}
"""The description and the successor of each stage that runs a hook."""


async def list_operation_problems(context: OperationContext) -> list[Problem]:
    """An operation that waits for a stalled move is omitted, because the move is listed."""
    fleet = context.core.fleet
    stalled_ids = {m.operation_id for m in fleet.running_moves.values() if fleet.describe_stall(m)}
    records = context.operations.values()
    now = context.core.environment.get_wall_time()
    problems = (_find_operation_problem(context, r, r.id in stalled_ids) for r in records)
    return [
        *_iterate_stranded_servers(context),
        *filter(None, problems),
        *(problem for record in records for problem in _iterate_slow_hooks(record, now)),
        *list(_iterate_rollback_problems(context))[:MAX_ROLLBACK_PROBLEMS],
        *_iterate_stalled_cleanups(context),
    ]


def _find_operation_problem(
    context: OperationContext, record: OperationRecord, has_stalled_move: bool
) -> Problem | None:
    progress = context.core.catalog.mirror.get_record(PROGRESS[record.id])
    is_running = record.state is OperationState.RUNNING
    if is_running and progress and progress.blocked_reason and not has_stalled_move:
        return Problem(
            kind="operation_blocked",
            message=f"{record.id} is blocked: {progress.blocked_reason}",
            next_step=f"remove that cause, or run `tenantshift cancel {record.id}`",
            subject=record.id,
        )
    is_interrupted = (
        record.state is OperationState.PAUSED and record.reason != OPERATOR_PAUSE_REASON
    )
    if is_interrupted and Stage.CHECKING in record.stages.values():
        return Problem(
            kind="health_hook_failed",
            message=f"{record.id} is paused: {record.reason}",
            next_step=f"check the server, then run `tenantshift resume {record.id}`",
            subject=record.id,
        )
    return None


def _iterate_slow_hooks(record: OperationRecord, now: float) -> Iterator[Problem]:
    """Compare each running hook with the median of those that the campaign has finished."""
    if record.state is not OperationState.RUNNING:
        return
    for stage, (activity, next_stage) in _HOOK_STAGES.items():
        if not (servers := list_servers(record.stages, stage)):
            continue
        durations = [
            offsets[next_stage] - offsets[stage]
            for offsets in record.stage_offsets.values()
            if stage in offsets and next_stage in offsets
        ]
        limit = SLOW_HOOK_FACTOR * median(durations) if durations else FIRST_SLOW_HOOK_SECONDS
        for server in servers:
            offset = record.stage_offsets.get(server, {}).get(stage, math.inf)
            if (seconds := now - record.created_at - offset) > max(limit, MIN_SLOW_HOOK_SECONDS):
                yield Problem(
                    kind="hook_slow",
                    message=f"the {activity} of {server} began {seconds:.0f} s ago",
                    next_step="check its process, and end it if it hangs; that pauses "
                    f"{record.id}, as `hook_timeout_s` would",
                    server=server,
                    subject=record.id,
                )


def _iterate_stranded_servers(context: OperationContext) -> Iterator[Problem]:
    for server in context.core.fleet.servers.values():
        if server.state is ServerState.REBUILDING and not is_converting(server):
            owner = context.operations.get(server.operation_id or "")
            is_resumable = owner is not None and not owner.state.is_final
            command = f"resume {server.operation_id}" if is_resumable else f"rebuild {server.name}"
            yield Problem(
                kind="conversion_failed",
                message=f"the conversion of {server.name} has not finished: {server.state_reason}",
                next_step=f"repair the hook or the server, then run `tenantshift {command}`",
                server=server.name,
            )


def _iterate_rollback_problems(context: OperationContext) -> Iterator[Problem]:
    context.history.failures.forget_old_failures(asyncio.get_running_loop().time())
    for series in context.history.failures.list_persistent_failures():
        record = context.operations.get(series.last.operation_id or "")
        if record is not None and not record.state.is_final:
            yield Problem(
                kind="repeated_rollbacks",
                message=series.describe_failures(),
                next_step=f"remove that cause; {record.id} retries by itself",
                subject=record.id,
            )


def _iterate_stalled_cleanups(context: OperationContext) -> Iterator[Problem]:
    now = context.core.environment.get_wall_time()
    for move in context.core.fleet.running_moves.values():
        seconds = now - move.events[-1].time
        is_copying = move.phase is MovePhase.COPYING and move.abort_reason is None
        if seconds > CLEANUP_TIMEOUT_SECONDS and not is_copying:
            yield Problem(
                kind=MOVE_STALLED,
                message=f"{move.id} of tenant {move.tenant} has been {move.events[-1].name} "
                f"for {seconds:.0f} s",
                next_step=f"repair any problem of {move.source} or {move.target}",
                server=move.source,
                subject=move.id,
            )
