"""Resolves a move whose source or target was declared lost, from the copy that survives."""

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.moves import MoveTransitions, is_latest_move
from tenantshift.catalog.records import MoveRecord, Placement
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.workflows.move_steps import MoveSteps
from tenantshift.orchestrator.workflows.moves import advance_move
from tenantshift.protocol.commands import ReviveCopy
from tenantshift.protocol.errors import StaleEpochError
from tenantshift.protocol.types import CopyId, CopyRole, MovePhase


async def resolve_lost_move(core: OrchestratorCore, move: MoveRecord) -> bool:
    """Run one step in place of the ordinary one. Return False if the ordinary one applies."""
    is_source_lost, is_target_lost = map(core.fleet.is_lost, (move.source, move.target))
    if not (is_source_lost or is_target_lost) or move.phase is MovePhase.ABORTED:
        return False
    placement = await core.catalog.read_record(PLACEMENTS[move.tenant]) or Placement()
    if not is_source_lost:
        return is_latest_move(move, placement) and await _resolve_on_source(core, move)
    if placement.workflow_id != move.id:
        return False
    if not is_target_lost:
        return await _resolve_on_target(core, move)
    await advance_move(core, move, "revive", _abandon_both_copies)
    return True


async def _resolve_on_source(core: OrchestratorCore, move: MoveRecord) -> bool:
    if move.revival_epoch is not None:
        return await revive_surviving_copy(
            core, move, move.source, move.source_incarnation, move.source_copy
        )
    if move.is_undecided:
        await MoveSteps(core, move).abort_export()
    else:
        await advance_move(core, move, "begin_revival", MoveTransitions.begin_revival)
    return True


async def _resolve_on_target(core: OrchestratorCore, move: MoveRecord) -> bool:
    if not move.is_undecided:
        return False
    if await revive_surviving_copy(
        core, move, move.target, move.target_incarnation, move.target_copy
    ):
        return True
    steps = MoveSteps(core, move)
    status = await steps.send_discard()
    if status.role is CopyRole.PREPARED:
        await advance_move(core, move, "begin_revival", MoveTransitions.begin_revival)
    else:
        await steps.record_import_status(status)
    return True


async def revive_surviving_copy(
    core: OrchestratorCore, move: MoveRecord, server: str, incarnation: int, copy: CopyId
) -> bool:
    """Return False if no revival has begun, or if the copy is gone or incomplete."""
    if move.revival_epoch is None:
        return False
    header = core.commands.get_header(server, incarnation)
    try:
        status = await core.commands.send(ReviveCopy(copy, move.revival_epoch, **header))
    except StaleEpochError:
        return False
    await advance_move(
        core, move, "revive", lambda change: change.record_revival(server, status.report)
    )
    return True


def _abandon_both_copies(change: MoveTransitions) -> None:
    """Return the tenant to its lost source, whose removal deletes it."""
    change.begin_revival()
    change.record_revival(change.move.source, None)
