"""The steps of a staged move, which has a task only while it is blocked or must roll back."""

import asyncio

from tenantshift.catalog.admission import AdmissionError
from tenantshift.catalog.records import MoveRecord
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.workflows.moves import resume_move
from tenantshift.protocol.problems import MOVE_STALLED, Problem

RESUMPTION_DELAY_SECONDS = 20.0
ESCALATED_DELAY_RATIO = 4
"""An escalated run may have paused its tenant throughout. This keeps 80% of its goodput."""
MAX_ESCALATED_DELAY_SECONDS = 720.0
ADMISSION_RETRY_SECONDS = 1.0
MAX_LISTED_BLOCKERS = 50


def compute_resumption_time(move: MoveRecord, deadline_seconds: float) -> float:
    """Return when the blocked `move` tries its cutover again."""
    *_, started, staged = (e.time for e in move.events if e.name in ("copying", "staged"))
    if move.is_escalated:
        return staged + min(ESCALATED_DELAY_RATIO * (staged - started), MAX_ESCALATED_DELAY_SECONDS)
    return min(staged + RESUMPTION_DELAY_SECONDS, (move.blocked_at or staged) + deadline_seconds)


async def resume_blocked_move(core: OrchestratorCore, move: MoveRecord) -> None:
    deadline_seconds = core.settings.blocked_cutover_deadline_seconds
    due_at = compute_resumption_time(move, deadline_seconds)
    delay_seconds = due_at - core.environment.get_wall_time()
    await asyncio.sleep(min(delay_seconds, MAX_ESCALATED_DELAY_SECONDS))  # A clock can be wrong.
    now = max(due_at, core.environment.get_wall_time())
    is_escalated = move.blocked_at is not None and now >= move.blocked_at + deadline_seconds
    try:
        await resume_move(core, move, is_escalated=is_escalated)
    except AdmissionError:
        await asyncio.sleep(ADMISSION_RETRY_SECONDS)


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
