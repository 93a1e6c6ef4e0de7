"""Starting, advancing and cancelling moves in the catalog. `workflows.move` carries them out."""

from collections.abc import Callable, Sequence

import structlog
from msgspec.structs import replace

from tenantshift.catalog import admission
from tenantshift.catalog.admission import MoveRequest
from tenantshift.catalog.keys import OPEN_MOVES
from tenantshift.catalog.moves import MoveTransitions, get_transition_keys
from tenantshift.catalog.records import MoveRecord
from tenantshift.catalog.tables import AnyKey
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.metrics import observe_finished_move
from tenantshift.protocol.errors import FailureCause
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.types import Strategy

logger = structlog.get_logger()


async def start_move(
    core: OrchestratorCore,
    request: MoveRequest,
    guard_keys: Sequence[AnyKey] = (),
    guard: Callable[[RecordTransaction], None] = lambda transaction: None,
) -> MoveRecord:
    """Admit a move, or raise `AdmissionError`. Concurrent calls share transactions.

    `guard` runs in the same transaction, on `guard_keys`, and may raise to refuse the move.
    """
    move_id = core.generate_id("move")
    request = _restrict_strategy(core, request)

    def admit_guarded_move(transaction: RecordTransaction) -> MoveRecord:
        guard(transaction)
        return admission.admit_move(transaction, move_id, request)

    reach_failpoint("orchestrator.before_admit")
    keys = [*admission.get_move_keys(request), *guard_keys]
    move = await core.catalog.transact(keys, admit_guarded_move)
    reach_failpoint("orchestrator.after_admit")
    return move


async def resume_move(
    core: OrchestratorCore,
    move: MoveRecord,
    guard_keys: Sequence[AnyKey] = (),
    guard: Callable[[RecordTransaction], None] = lambda transaction: None,
    *,
    is_stage_only: bool = False,
    is_escalated: bool = False,
) -> MoveRecord:
    """Admit the next run of a staged move, or raise `AdmissionError`.

    With `is_stage_only`, the run brings the copy up to date and stages it again. For `guard`, see
    `start_move`.
    """

    def admit_guarded_run(transaction: RecordTransaction) -> MoveRecord:
        guard(transaction)
        return admission.admit_resumption(transaction, move, is_stage_only, is_escalated)

    reach_failpoint("orchestrator.before_resume")
    keys = [OPEN_MOVES[move.id], *admission.get_move_keys(move), *guard_keys]
    resumed = await core.catalog.transact(keys, admit_guarded_run)
    reach_failpoint("orchestrator.after_resume")
    return resumed


def _restrict_strategy(core: OrchestratorCore, request: MoveRequest) -> MoveRequest:
    """`auto` must not pick a strategy that the source lacks."""
    heartbeats = core.fleet.heartbeats.get_recent_heartbeats(request.source)
    can_stream = all(heartbeat.report.can_stream for heartbeat in heartbeats)
    if can_stream and core.fleet.get_resources(request.source).max_streams != 0:
        return request
    return replace(request, preferred_strategy=Strategy.DUMP)


async def cancel_move(
    core: OrchestratorCore, move: MoveRecord, reason: str, cause: FailureCause | None = None
) -> None:
    """Request a rollback. The move still succeeds if its source has committed the handoff."""
    await advance_move(
        core, move, "request_abort", lambda change: change.request_abort(reason, cause)
    )


async def advance_move(
    core: OrchestratorCore,
    move: MoveRecord,
    step_name: str,
    apply: Callable[[MoveTransitions], None],
) -> None:
    """Apply transitions to the latest record of `move`. `step_name` names the failpoints."""

    def apply_transitions(transaction: RecordTransaction) -> MoveRecord | None:
        current = transaction.get(OPEN_MOVES[move.id])
        # A revival replaces a copy, which invalidates what was concluded without knowing of it.
        if current is None or current.revival_epoch != move.revival_epoch:
            return None
        transitions = MoveTransitions(transaction, current)
        apply(transitions)
        return transitions.move

    reach_failpoint(f"orchestrator.before_{step_name}")
    result = await core.catalog.transact(get_transition_keys(move), apply_transitions)
    reach_failpoint(f"orchestrator.after_{step_name}")
    if result and result.is_finished:
        observe_finished_move(result)
        logger.info(
            "move_finished",
            move_id=result.id,
            tenant=result.tenant,
            source=result.source,
            target=result.target,
            phase=result.phase,
            write_pause_ms=result.write_pause_ms,
            reason=result.abort_reason,
            cause=result.failure_cause,
        )
