"""The steps of a staged move, which has a task only while it is blocked or must roll back."""

import asyncio
import contextlib

from tenantshift.catalog.admission import AdmissionError
from tenantshift.catalog.records import MoveRecord
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import OPERATIONS, OperationRecord
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.orchestrator.core.windows import describe_window_wait
from tenantshift.orchestrator.workflows.moves import cancel_move, resume_move
from tenantshift.protocol.admin import MoveSpec, OperationState
from tenantshift.protocol.errors import FailureCause
from tenantshift.protocol.problems import MOVE_STALLED, Problem
from tenantshift.protocol.types import ServerState

INTERVALS_PER_DEADLINE = 6
ADMISSION_RETRY_SECONDS = 1.0
MAX_LISTED_BLOCKERS = 50


def get_blocked_interval(settings: OrchestratorSettings) -> float:
    """Return how long a blocked move tries to cut over, and how long it then stays staged."""
    return settings.blocked_cutover_deadline_seconds / INTERVALS_PER_DEADLINE


async def resume_blocked_move(core: OrchestratorCore, move: MoveRecord) -> None:
    get_time, interval_seconds = core.environment.get_wall_time, get_blocked_interval(core.settings)
    # `abs` keeps the event of an orchestrator with a fast clock from prolonging the wait.
    await asyncio.sleep(interval_seconds - abs(get_time() - move.events[-1].time))
    blocked_seconds = interval_seconds + get_time() - (move.blocked_at or get_time())
    is_escalated = blocked_seconds >= core.settings.blocked_cutover_deadline_seconds
    operation = core.catalog.mirror.get_record(OPERATIONS[move.operation_id or ""])
    if is_escalated and operation and _only_balances(core, move, operation):
        await cancel_move(core, move, move.blocker or "blocked", FailureCause.TENANT)
        return
    if operation is None or _may_start_moves(core, operation):
        with contextlib.suppress(AdmissionError):
            await resume_move(core, move, is_escalated=is_escalated)
            return
    await asyncio.sleep(ADMISSION_RETRY_SECONDS)


def _only_balances(core: OrchestratorCore, move: MoveRecord, operation: OperationRecord) -> bool:
    """Another tenant can move instead, so nothing justifies a long pause."""
    is_source_active = core.fleet.get_server(move.source).state is ServerState.ACTIVE
    return is_source_active and not isinstance(operation.spec, MoveSpec)


def _may_start_moves(core: OrchestratorCore, operation: OperationRecord) -> bool:
    is_running = operation.state is OperationState.RUNNING
    return is_running and describe_window_wait(core, operation.spec) is None


async def list_blockers(core: OrchestratorCore) -> list[Problem]:
    """A running move's blocker is in its source's heartbeats instead."""
    moves = [*core.fleet.staged_moves.get_blocked().values()][:MAX_LISTED_BLOCKERS]
    return [
        Problem(
            kind=MOVE_STALLED,
            message=message,
            next_step=f"end that condition, or run `tenantshift cancel {move.id}`",
            server=move.source,
            subject=move.id,
        )
        for move in moves
        if (message := core.fleet.describe_stall(move))
    ]
