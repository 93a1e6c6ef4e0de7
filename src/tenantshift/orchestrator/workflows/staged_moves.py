"""The steps of a staged move, which has a task only while it is blocked or must roll back."""

import asyncio

from tenantshift.catalog.admission import AdmissionError
from tenantshift.catalog.records import MoveRecord
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.orchestrator.workflows.moves import resume_move
from tenantshift.protocol.problems import MOVE_STALLED, Problem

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
