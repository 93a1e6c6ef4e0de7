"""The end of a move after its handoff: the source's copy is deleted, or else revived."""

from tenantshift.catalog.keys import OPEN_MOVES, PLACEMENTS
from tenantshift.catalog.moves import MoveTransitions, is_latest_move
from tenantshift.catalog.records import MoveRecord
from tenantshift.orchestrator.consistency.live_copy import (
    confirm_live_copy,
    fetch_copy_status,
    fetch_placement,
)
from tenantshift.orchestrator.core.command_sender import LONG_POLL_SECONDS
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.workflows.erasure import find_erasure_revision
from tenantshift.orchestrator.workflows.lost_move import revive_surviving_copy
from tenantshift.orchestrator.workflows.move_steps import MoveSteps
from tenantshift.orchestrator.workflows.moves import advance_move
from tenantshift.protocol.commands import CopyStatus, DiscardImport, DropRetiredCopy, KeepCopy
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.types import CopyRole

PROMPT_DELETION_SECONDS = 0.02

_DELETED_ROLES = (CopyRole.DELETING, None)


async def confirm_successor(core: OrchestratorCore, move: MoveRecord) -> bool:
    """Return whether the retired copy of the published `move` may be deleted now.

    The target's own confirmation suffices even if the tenant has moved on, because its copy has
    every write of the retired one. So the catalog is read only if that confirmation fails.
    """
    cached = core.catalog.find_cached_record(PLACEMENTS[move.tenant])
    if cached and (cached.server, cached.epoch) == (move.target, move.epoch):
        try:
            if await confirm_live_copy(core, move.tenant, cached, move.source):
                return True
        except TenantshiftError:
            if await fetch_placement(core, move.tenant) == cached:
                raise
    placement = await fetch_placement(core, move.tenant)
    current = await core.catalog.read_record(OPEN_MOVES[move.id]) or move
    is_lost = placement.epoch > move.epoch and core.fleet.is_lost(placement.server or "")
    if (is_lost or current.keeps_source_copy) and not core.fleet.is_lost(move.source):
        raise UnavailableError(f"copy {move.source_copy} may be the last one of a lost tenant")
    if is_lost:
        return placement.workflow_id is None  # The operator has given up the tenant.
    return await confirm_live_copy(core, move.tenant, placement, move.source)


async def release_retired_copy(core: OrchestratorCore, move: MoveRecord) -> None:
    """Delete the retired copy once its successor is confirmed, and release the source."""
    if move.keeps_source_copy:
        status = await fetch_copy_status(core, move.source, move.source_copy)
        if not status.is_deferred:
            header = core.commands.get_header(move.source, move.source_incarnation)
            await core.commands.send(KeepCopy(move.source_copy, **header))
        await _record_source_status(core, move, status)
        return
    try:
        is_confirmed = await confirm_successor(core, move)
    except TenantshiftError:
        # A deletion that has already begun does not need the target.
        status = await fetch_copy_status(core, move.source, move.source_copy)
        if status.role in (CopyRole.RETIRED, CopyRole.DELETING) and not status.is_deferred:
            raise
    else:
        if is_confirmed:
            status = await _drop_retired_copy(core, move)
        else:
            status = await fetch_copy_status(core, move.source, move.source_copy)
            if status.role and not status.is_deferred:
                await begin_source_revival(core, move)
                return
    await _record_source_status(core, move, status)


async def _drop_retired_copy(core: OrchestratorCore, move: MoveRecord) -> CopyStatus:
    """While the move holds its slot, wait only for a deletion that would save a transaction."""
    holds_slot = move.id in core.fleet.get_capacity(move.source).outbound_slot_ids
    wait_seconds = PROMPT_DELETION_SECONDS if holds_slot else LONG_POLL_SECONDS
    header = core.commands.get_header(move.source, move.source_incarnation)
    revision = find_erasure_revision(core, move.source)
    return await core.commands.send(
        DropRetiredCopy(move.source_copy, wait_seconds, revision, **header)
    )


async def _record_source_status(
    core: OrchestratorCore, move: MoveRecord, status: CopyStatus
) -> None:
    if status.role is CopyRole.ACTIVE:
        status = await MoveSteps(core, move).fence_source()

    def release_source(change: MoveTransitions) -> None:
        if status.role is CopyRole.FENCED:
            change.report_rollback(move.source, f"it lost the handoff of copy {move.source_copy}")
        if status.last_handoff:
            change.record_handoff_time(*status.last_handoff)
        change.release_source(status.report)

    with core.pending_releases.announce_release(move.id):
        if status.role is not CopyRole.DELETING or status.is_deferred:
            await advance_move(core, move, "finish", release_source)
        else:
            await advance_move(core, move, "release_slot", MoveTransitions.release_outbound_slot)


async def begin_source_revival(core: OrchestratorCore, move: MoveRecord) -> None:
    """Reverse a handoff whose target has lost the import. The discard prevents its activation."""
    if not is_latest_move(move, await fetch_placement(core, move.tenant)):
        raise UnavailableError(f"a later workflow has changed tenant {move.tenant}")
    if (await fetch_copy_status(core, move.source, move.source_copy)).role in _DELETED_ROLES:
        await advance_move(core, move, "revive", MoveTransitions.abandon_revival)
        raise UnavailableError(f"both copies of tenant {move.tenant} are lost")
    header = core.commands.get_header(move.target, move.target_incarnation)
    discard = DiscardImport(move.target_copy, source_aborted=True, wait_seconds=0, **header)
    if (role := (await core.commands.send(discard)).role) not in _DELETED_ROLES:
        raise UnavailableError(f"copy {move.target_copy} on server {move.target} is {role}")

    def begin_revival(change: MoveTransitions) -> None:
        change.begin_revival()
        if change.move.revival_epoch is not None:
            change.report_rollback(move.target, f"it lost the import of copy {move.target_copy}")

    await advance_move(core, move, "begin_revival", begin_revival)


async def finish_source_revival(core: OrchestratorCore, move: MoveRecord) -> None:
    await MoveSteps(core, move).fence_source()  # Its disk may be old too.
    source = (move.source, move.source_incarnation, move.source_copy)
    if not await revive_surviving_copy(core, move, *source):
        await advance_move(core, move, "revive", MoveTransitions.abandon_revival)
