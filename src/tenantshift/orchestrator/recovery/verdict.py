"""Answers `CheckLedger`: which copies and exports of a restarted server have been superseded.

The catalog may be old itself, so only a later epoch or a move's recorded outcome is evidence.
"""

from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.keys import PLACEMENTS, SERVERS, TENANT_INDEX
from tenantshift.catalog.moves import HOLD_EVENT, MoveTransitions
from tenantshift.catalog.records import MoveRecord, ServerRecord
from tenantshift.catalog.rollbacks import UNCONFIRMED_BOOT_ID, report_rollback, request_repair
from tenantshift.catalog.servers import build_unknown_server_error, get_server_keys
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.records import ACTIVATED_ROLES
from tenantshift.orchestrator.consistency.detection import is_catalog_replaced
from tenantshift.orchestrator.consistency.live_copy import (
    build_fence_spec,
    fetch_copy_status,
    revoke_import,
)
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.recovery.lost_adoptions import list_suspect_databases
from tenantshift.orchestrator.workflows.moves import advance_move, cancel_move
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import StaleIncarnationError, TenantshiftError
from tenantshift.protocol.membership import CheckLedger, LedgerVerdict
from tenantshift.protocol.types import CopyId, CopyRole, MoveParameters, MovePhase

TARGET_TIMEOUT_SECONDS = 0.5
CUTOVER_TIMEOUT_SECONDS = 2.0
"""A restarted source holds a prepared move's tenant this long for a handoff. Then it is aborted."""


async def build_verdict(core: OrchestratorCore, request: CheckLedger) -> LedgerVerdict:
    record = partial(_record_check, request=request, identity=core.fleet.identity)
    server = await core.catalog.transact(get_server_keys(request.server), record)
    await core.catalog.synchronize_mirror()
    superseded: list[MoveParameters] = []
    undecided: list[CopyId] = []
    aborted = []
    # Otherwise a recovery takes the placements from the servers, and aborts every export.
    follows_catalog = request.catalog and (
        request.catalog.identity == core.fleet.identity
        or is_catalog_replaced(server, request.catalog)
    )
    may_lack_moves = True
    if request.catalog and follows_catalog and core.fleet.region.recovery_reason is None:
        is_old = request.catalog.revision > core.fleet.get_capacity(server.name).version
        may_lack_moves = bool(
            is_old
            or core.fleet.describe_absent_servers(core.fleet.region)
            or core.fleet.describe_unconfirmed_servers(excluded_name=server.name)
        )
        superseded, undecided = await _list_superseded_copies(core, request)
        aborted = [move for move in request.exports if _has_ended(core, move)]
    reply = core.fleet.get_assignment_reply(server)
    return LedgerVerdict(
        reply.assignment,
        reply.member_addresses,
        reply.boot_id,
        has_accepted_rollback=reply.has_accepted_rollback,
        superseded=superseded,
        aborted=aborted,
        undecided=undecided,
        may_lack_moves=may_lack_moves,
        suspect_databases=await list_suspect_databases(core, request.unmanaged_databases),
        quarantine_reason=server.quarantine_reason if server.has_diverged else None,
        revision=server.version,
    )


def _record_check(
    transaction: RecordTransaction, request: CheckLedger, identity: str
) -> ServerRecord:
    name = request.server
    server = transaction.get(SERVERS[name])
    if server is None:
        raise build_unknown_server_error(name)
    if server.incarnation != request.incarnation:
        raise StaleIncarnationError(f"server {name} has incarnation={server.incarnation}")
    if request.is_repeated:
        return server
    follows_boot = request.catalog_boot_id in (None, transaction.boot_id)
    follows_identity = request.catalog is None or request.catalog.identity == identity
    if server.confirmed_boot_id == transaction.boot_id and not (follows_boot and follows_identity):
        # The disk has lost its confirmation, and would refuse every command.
        transaction.put(SERVERS[name], replace(server, confirmed_boot_id=UNCONFIRMED_BOOT_ID))
    if request.fenced_copy:
        report_rollback(transaction, name, f"its copy {request.fenced_copy} was superseded")
    elif request.catalog:
        request_repair(transaction, name)
    return transaction.get(SERVERS[name]) or server


def _has_ended(core: OrchestratorCore, spec: MoveParameters) -> bool:
    """Whether the catalog has recorded the end of the run that the source still has open."""
    move = core.fleet.open_moves.get(spec.move_id)
    if move is None or move.phase is MovePhase.ABORTED:
        return True
    return (move.run_number, move.phase is MovePhase.STAGED) > (spec.run_number, False)


async def _list_superseded_copies(
    core: OrchestratorCore, request: CheckLedger
) -> tuple[list[MoveParameters], list[CopyId]]:
    """Also return the copies whose handoff is unknown."""
    name, active = request.server, set(request.active_copies)
    if not active:
        return [], []
    moves = [m for m in core.fleet.running_moves.values() if m.source_copy in active]
    moves = list(filter(_may_be_handed_off, moves))
    outcomes = await gather_all(_is_handed_off(core, move, request) for move in moves)
    successors: dict[str, tuple[str | None, int]] = {
        move.tenant: (move.target, move.epoch)
        for move, is_handed_off in zip(moves, outcomes, strict=True)
        if is_handed_off
    }
    entries = await core.catalog.read_table(TENANT_INDEX, f"{name}/")
    unplaced = [
        copy
        for copy in request.active_copies
        if copy.tenant not in entries or entries[copy.tenant].epoch != copy.epoch
    ]
    placements = await core.catalog.read_records(PLACEMENTS, [copy.tenant for copy in unplaced])
    for copy in unplaced:
        placement = placements.get(copy.tenant)
        if placement and placement.epoch >= copy.epoch + (placement.server is not None):
            successors[copy.tenant] = (placement.server, placement.epoch)
    superseded = [
        build_fence_spec(core, name, copy, *successors[copy.tenant])
        for copy in request.active_copies
        if copy.tenant in successors
    ]
    undecided = [
        move.source_copy
        for move, is_handed_off in zip(moves, outcomes, strict=True)
        if is_handed_off is None and move.tenant not in successors
    ]
    return superseded, undecided


def _may_be_handed_off(move: MoveRecord) -> bool:
    """The target has confirmed the end of each earlier run. A stage-only run prepares nothing."""
    has_handoff = move.phase in (MovePhase.HANDED_OFF, MovePhase.PUBLISHED)
    return has_handoff or not (move.is_stage_only or move.is_source_staged or move.is_target_staged)


async def _is_handed_off(
    core: OrchestratorCore, move: MoveRecord, request: CheckLedger
) -> bool | None:
    """Return None if the target does not answer, or a token in transit could activate it."""
    if move.phase in (MovePhase.HANDED_OFF, MovePhase.PUBLISHED):
        return True
    # A delayed `request` must not revoke an import that its source can still hand off.
    floor = request.epoch_floors.get(move.tenant, 0)
    is_aborted = move.phase is MovePhase.ABORTED or floor >= move.epoch
    try:
        status = await fetch_copy_status(
            core, move.target, move.target_copy, TARGET_TIMEOUT_SECONDS
        )
        if status.role is CopyRole.PREPARED and is_aborted:
            status = await revoke_import(core, move, TARGET_TIMEOUT_SECONDS)
    except TenantshiftError:
        await advance_move(core, move, "suspect_source", MoveTransitions.suspect_source)
        is_decided = move.phase is MovePhase.ABORTED or core.fleet.is_lost(move.target)
        return False if is_decided else None
    if status.role is not CopyRole.PREPARED or _is_revoked_by_agent(core, move, request):
        return status.role in ACTIVATED_ROLES
    await _limit_hold(core, move)
    return None


def _is_revoked_by_agent(core: OrchestratorCore, move: MoveRecord, request: CheckLedger) -> bool:
    """A PostgreSQL agent revokes the import of each export that its disk had at the start."""
    has_agents = DRIVERS[core.fleet.get_server(move.source).driver].agent_count is not None
    is_exported = any(
        (s.move_id, s.run_number) == (move.id, move.run_number) for s in request.exports
    )
    return has_agents and is_exported and not move.is_source_suspect


async def _limit_hold(core: OrchestratorCore, move: MoveRecord) -> None:
    """Cancel `move` if it does not advance, as when it is paused or its servers are partitioned."""
    if move.events[-1].name != HOLD_EVENT:  # The time for which the target was down does not count.
        await advance_move(core, move, "begin_hold", MoveTransitions.begin_hold)
    elif abs(core.environment.get_wall_time() - move.events[-1].time) > CUTOVER_TIMEOUT_SECONDS:
        await cancel_move(core, move, "the source restarted during the cutover")
