"""Admission control: the transaction functions that reserve capacity and open a workflow."""

from collections.abc import Mapping, Sequence
from enum import StrEnum
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from tenantshift.catalog.keys import CREATIONS, DELETIONS, OPEN_MOVES, PLACEMENTS
from tenantshift.catalog.placements import (
    build_unknown_tenant_error,
    compute_next_epoch,
    read_placement,
    write_placement,
)
from tenantshift.catalog.records import (
    CapacityRecord,
    CreationRecord,
    DeletionRecord,
    MoveEvent,
    MoveRecord,
    Placement,
    Reservation,
    ServerRecord,
)
from tenantshift.catalog.servers import (
    ServerRecords,
    check_not_recovering,
    get_server_keys,
    read_region,
    read_server,
    write_capacity,
)
from tenantshift.catalog.sync_states import check_durable
from tenantshift.catalog.tables import AnyKey
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.types import (
    CopyId,
    Footprint,
    InitialCopySpec,
    MovePhase,
    ServerState,
    Strategy,
)

EMPTY_COPY_FILE_COUNT = 3  # a server extends the reservation if its driver needs more
MAX_DUMP_SIZE_BYTES = 64 * 1024 * 1024
MAX_DUMP_WRITE_RATE = 100.0


class Constraint(StrEnum):
    """What prevented an admission."""

    INBOUND_MOVES = "max_inbound_moves"
    OUTBOUND_MOVES = "max_outbound_moves"
    FILE_BUDGET = "file_budget"
    BYTE_BUDGET = "byte_budget"
    DISK_SPACE = "disk_space"
    DISK_RESERVATIONS = "disk_reservations"  # the tenant may fit once open imports have ended
    VERSION = "version"
    TENANT_COUNT = "max_tenants"
    TARGET_STATE = "target_state"
    SOURCE_STATE = "source_state"
    DRIVER = "driver"
    SELECTOR = "selector"
    PINNED = "pinned"
    OPEN_WORKFLOW = "open_workflow"
    PLACEMENT_CHANGED = "placement_changed"
    MOVES_PAUSED = "moves_paused"


class AdmissionError(RefusedError):
    def __init__(self, constraint: Constraint, message: str) -> None:
        super().__init__(message)
        self.constraint = constraint


class MoveRequest(Struct, frozen=True, kw_only=True):
    """`footprint` and `write_rate` are the source's latest `TenantUsage`."""

    tenant: str
    source: str
    target: str
    footprint: Footprint
    write_rate: float = 0.0
    strategy: Strategy = Strategy.AUTO
    preferred_strategy: Strategy = Strategy.AUTO  # applies if `strategy` is AUTO
    operation_id: str | None = None
    is_stage_only: bool = False  # The move waits in the phase `staged` for `resume_move`.
    ends_blocking_sessions: bool = False


class CreationRequest(Struct, frozen=True, kw_only=True):
    tenant: str
    server: str | None = None  # None: the planner chooses
    seed_file_count: int = 0
    seed_size_bytes: int = 0
    pinned: bool = False
    selector: dict[str, str] = {}
    adopted_database: str | None = None
    adopted_identity: str = ""  # as in `UnmanagedDatabase`
    owner: str | None = None
    template: str | None = None

    @property
    def footprint(self) -> Footprint:
        return Footprint(self.seed_file_count + EMPTY_COPY_FILE_COUNT, self.seed_size_bytes)


def get_move_keys(move: MoveRequest | MoveRecord) -> list[AnyKey]:
    return [*get_server_keys(move.source, move.target), PLACEMENTS[move.tenant]]


def admit_move(transaction: RecordTransaction, move_id: str, request: MoveRequest) -> MoveRecord:
    """Reserve both servers, issue the next epoch and open the move, or raise `AdmissionError`."""
    _check_moves_allowed(transaction)
    placement = _read_idle_placement(transaction, request.tenant, request.source)
    source = read_server(transaction, request.source)
    target = read_server(transaction, request.target)
    _check_movable(request.tenant, placement, source.server, target.server)
    _check_target_durable(target.server, request.is_stage_only)
    move = MoveRecord(
        id=move_id,
        tenant=request.tenant,
        source=request.source,
        source_incarnation=source.server.incarnation,
        source_epoch=placement.epoch,
        target=request.target,
        target_incarnation=target.server.incarnation,
        epoch=compute_next_epoch(transaction, placement),
        strategy=choose_strategy(request),
        footprint=request.footprint,
        phase=MovePhase.COPYING,
        events=(MoveEvent(transaction.wall_time, MovePhase.COPYING),),
        operation_id=request.operation_id,
        is_stage_only=request.is_stage_only,
        ends_blocking_sessions=request.ends_blocking_sessions,
    )
    reservation = Reservation(move_id, is_move=True, footprint=request.footprint)
    write_capacity(transaction, move.target, reserve_copy(target, move.target_copy, reservation))
    write_capacity(transaction, move.source, _reserve_outbound_slot(source, move_id))
    opened = replace(placement, last_epoch=move.epoch, workflow_id=move_id)
    write_placement(transaction, move.tenant, opened)
    transaction.put(OPEN_MOVES[move_id], move)
    return move


def admit_resumption(
    transaction: RecordTransaction, staged: MoveRecord, is_stage_only: bool, is_escalated: bool
) -> MoveRecord:
    """Take both slots for the run after `staged`, or raise `AdmissionError`.

    The files are reserved already, so only the slots are checked, and a cordon does not matter.
    """
    _check_moves_allowed(transaction)
    move = transaction.get(OPEN_MOVES[staged.id])
    if move is None or not move.is_idle or move.run_number != staged.run_number:
        raise AdmissionError(Constraint.OPEN_WORKFLOW, f"{staged.id} is no longer staged")
    if move.pause.is_paused:
        raise AdmissionError(Constraint.OPEN_WORKFLOW, f"{move.id} is paused")
    source, target = read_server(transaction, move.source), read_server(transaction, move.target)
    _check_source_state(source.server)
    _check_target_durable(target.server, is_stage_only)
    if target.server.quarantine_reason or not target.server.has_incarnation(
        move.target_incarnation
    ):
        raise AdmissionError(
            Constraint.TARGET_STATE, f"server {move.target} is quarantined, or has lost the copy"
        )
    _check_inbound_slot(target)
    outbound = count_staged_export(_reserve_outbound_slot(source, move.id), -1)
    reservation = Reservation(move.id, is_move=True, footprint=move.footprint)
    inbound = _add_reservation(target.capacity, move.target_copy, reservation)
    write_capacity(transaction, move.source, outbound)
    write_capacity(transaction, move.target, count_staged_import(inbound, move.footprint, -1))
    resumed = replace(
        move,
        phase=MovePhase.COPYING,
        run_number=move.run_number + 1,
        is_stage_only=is_stage_only,
        escalated_run_count=move.escalated_run_count + is_escalated,
        is_source_staged=False,
        is_target_staged=False,
    ).add_event(MoveEvent(transaction.wall_time, MovePhase.COPYING))
    transaction.put(OPEN_MOVES[move.id], resumed)
    return resumed


def count_staged_import(
    capacity: CapacityRecord, footprint: Footprint, sign: Literal[1, -1]
) -> CapacityRecord:
    staged = capacity.staged + footprint if sign > 0 else capacity.staged - footprint
    return replace(capacity, staged=staged, staged_import_count=capacity.staged_import_count + sign)


def count_staged_export(capacity: CapacityRecord, sign: Literal[1, -1]) -> CapacityRecord:
    return replace(capacity, staged_export_count=capacity.staged_export_count + sign)


def _check_inbound_slot(target: ServerRecords) -> None:
    name, limit = target.server.name, target.server.limits.max_inbound_moves
    if target.capacity.inbound_move_count >= limit:
        raise AdmissionError(
            Constraint.INBOUND_MOVES, f"server {name} is at max_inbound_moves={limit}"
        )


def _check_moves_allowed(transaction: RecordTransaction) -> None:
    if reason := check_not_recovering(read_region(transaction)).moves_paused_reason:
        raise AdmissionError(Constraint.MOVES_PAUSED, f"the region's moves are paused: {reason}")


def _check_target_durable(target: ServerRecord, is_stage_only: bool) -> None:
    try:
        if not is_stage_only:
            check_durable(target)
    except UnavailableError as error:
        raise AdmissionError(Constraint.TARGET_STATE, str(error)) from None


def _check_source_state(source: ServerRecord) -> None:
    if source.visible_state is ServerState.QUARANTINED:
        raise AdmissionError(Constraint.SOURCE_STATE, f"server {source.name} is quarantined")


def choose_strategy(request: MoveRequest) -> Strategy:
    for strategy in (request.strategy, request.preferred_strategy):
        if strategy is not Strategy.AUTO:
            return strategy
    is_small = request.footprint.size_bytes <= MAX_DUMP_SIZE_BYTES
    has_low_write_rate = request.write_rate <= MAX_DUMP_WRITE_RATE
    return Strategy.DUMP if is_small and has_low_write_rate else Strategy.STREAM


def admit_creations(
    transaction: RecordTransaction,
    creation_id: str,
    server_name: str,
    requests: Sequence[CreationRequest],
    orchestrator: str | None = None,
) -> dict[str, AdmissionError]:
    """Open one creation for the `requests` that fit. Return the refusals of the others."""
    server, capacity = read_server(transaction, server_name)
    specs, refusals = [], {}
    for request in requests:
        previous = read_placement(transaction, request.tenant)
        copy = CopyId(request.tenant, compute_next_epoch(transaction, previous))
        reservation = Reservation(creation_id, is_move=False, footprint=request.footprint)
        try:
            _check_idle(request.tenant, previous, expected_server=None)
            _check_selector(request.tenant, request.selector, server)
            _check_target_durable(server, is_stage_only=False)
            is_adoption = request.adopted_database is not None
            capacity = reserve_copy(ServerRecords(server, capacity), copy, reservation, is_adoption)
        except AdmissionError as error:
            refusals[request.tenant] = error
            continue
        identity = request.adopted_identity
        placement = Placement(
            epoch=previous.epoch,
            first_epoch=copy.epoch,
            last_epoch=copy.epoch,
            workflow_id=creation_id,
            pinned=request.pinned,
            selector=request.selector,
            has_pin_decision=previous.epoch > 0,  # A backup may have the pin of a namesake.
            adopted_database=(server_name, identity) if identity else None,
        )
        write_placement(transaction, request.tenant, placement)
        specs.append(_build_tenant_spec(request, copy, tenant_id=creation_id))
    if specs:
        write_capacity(transaction, server_name, capacity)
        creation = CreationRecord(
            id=creation_id,
            server=server_name,
            incarnation=server.incarnation,
            specs=tuple(specs),
            orchestrator=orchestrator,
        )
        transaction.put(CREATIONS[creation_id], creation)
    return refusals


def admit_deletion(
    transaction: RecordTransaction, deletion_id: str, copy: CopyId, server: str, keep_data: bool
) -> None:
    placement = _read_idle_placement(transaction, copy.tenant, server)
    if placement.epoch != copy.epoch:
        raise AdmissionError(Constraint.PLACEMENT_CHANGED, f"copy {copy} was superseded")
    record, capacity = read_server(transaction, server)
    write_capacity(transaction, server, capacity)
    write_placement(transaction, copy.tenant, replace(placement, workflow_id=deletion_id))
    deletion = DeletionRecord(
        id=deletion_id,
        server=server,
        incarnation=record.incarnation,
        copy=copy,
        keep_data=keep_data,
    )
    transaction.put(DELETIONS[deletion_id], deletion)


def reserve_copy(
    target: ServerRecords, copy: CopyId, reservation: Reservation, is_adoption: bool = False
) -> CapacityRecord:
    """Return the target's capacity record with `reservation`."""
    if refusal := find_state_refusal(target.server, is_adoption):
        raise AdmissionError(Constraint.TARGET_STATE, refusal)
    _check_capacity(target, copy, reservation)
    return _add_reservation(target.capacity, copy, reservation)


def _add_reservation(
    capacity: CapacityRecord, copy: CopyId, reservation: Reservation
) -> CapacityRecord:
    reservation = replace(reservation, previous_version=capacity.version)
    reservations = capacity.reservations | {str(copy): reservation}
    return replace(capacity, reservations=reservations, has_had_copies=True)


def _check_capacity(target: ServerRecords, copy: CopyId, reservation: Reservation) -> None:
    """Check the budgets before the move slots, so that a move that cannot fit does not wait."""
    server, capacity = target
    limits, requested = server.limits, reservation.footprint or Footprint()
    used = capacity.usage + capacity.reserved
    tenant_count = capacity.tenant_count + capacity.reserved_tenant_count
    slot_limit = limits.max_inbound_moves if reservation.is_move else None
    for constraint, limit, used_amount, requested_amount in (
        (Constraint.FILE_BUDGET, limits.file_budget, used.file_count, requested.file_count),
        (Constraint.BYTE_BUDGET, limits.byte_budget, used.size_bytes, requested.size_bytes),
        (Constraint.TENANT_COUNT, limits.max_tenants, tenant_count, 1),
        (Constraint.INBOUND_MOVES, slot_limit, capacity.inbound_move_count, 1),
    ):
        if limit is not None and used_amount + requested_amount > limit:
            raise AdmissionError(
                constraint,
                f"tenant {copy.tenant} does not fit on server {server.name}: {constraint} is "
                f"{limit}, {used_amount} used or reserved, {requested_amount} more needed",
            )


def find_state_refusal(server: ServerRecord, is_adoption: bool) -> str | None:
    """An unmanaged database blocks a drain, and can leave the server only once it is adopted."""
    adopting_states = (ServerState.CORDONED, ServerState.DRAINING) if is_adoption else ()
    if server.visible_state not in (ServerState.ACTIVE, *adopting_states):
        condition = f"is {server.visible_state}"
    elif server.needs_unseal:
        condition = "is still sealed"
    elif server.confirmed_boot_id is None:
        condition = "has not started yet"
    else:
        return None
    return f"server {server.name} {condition} and accepts no tenants"


def _reserve_outbound_slot(source: ServerRecords, move_id: str) -> CapacityRecord:
    server, capacity = source
    if capacity.outbound_move_count >= server.limits.max_outbound_moves:
        raise AdmissionError(
            Constraint.OUTBOUND_MOVES,
            f"server {server.name} is at max_outbound_moves={server.limits.max_outbound_moves}",
        )
    return replace(capacity, outbound_move_ids=(*capacity.outbound_move_ids, move_id))


def _read_idle_placement(transaction: RecordTransaction, tenant: str, server: str) -> Placement:
    placement = read_placement(transaction, tenant)
    if placement.server is None:
        raise build_unknown_tenant_error(tenant)
    _check_idle(tenant, placement, server)
    return placement


def _check_idle(tenant: str, placement: Placement, expected_server: str | None) -> None:
    if placement.workflow_id is not None:
        raise AdmissionError(
            Constraint.OPEN_WORKFLOW, f"tenant {tenant} is busy with {placement.workflow_id}"
        )
    if placement.server != expected_server:
        raise AdmissionError(
            Constraint.PLACEMENT_CHANGED, f"tenant {tenant} is on server {placement.server}"
        )


def _check_movable(
    tenant: str, placement: Placement, source: ServerRecord, target: ServerRecord
) -> None:
    if source.name == target.name:
        raise AdmissionError(
            Constraint.PLACEMENT_CHANGED, f"tenant {tenant} is already on server {target.name}"
        )
    if placement.pinned:
        raise AdmissionError(
            Constraint.PINNED, f"tenant {tenant} is pinned to server {source.name}; unpin it first"
        )
    _check_source_state(source)
    if source.driver is not target.driver:
        raise AdmissionError(
            Constraint.DRIVER,
            f"server {source.name} has driver={source.driver}, "
            f"but server {target.name} has driver={target.driver}",
        )
    _check_selector(tenant, placement.selector, target)


def _check_selector(tenant: str, selector: Mapping[str, str], server: ServerRecord) -> None:
    for label, value in selector.items():
        if server.labels.get(label) != value:
            raise AdmissionError(
                Constraint.SELECTOR,
                f"tenant {tenant} requires the label {label}={value}, which {server.name} lacks",
            )


def _build_tenant_spec(request: CreationRequest, copy: CopyId, tenant_id: str) -> InitialCopySpec:
    return InitialCopySpec(
        copy=copy,
        footprint=request.footprint,
        tenant_id=tenant_id,
        seed_file_count=request.seed_file_count,
        seed_size_bytes=request.seed_size_bytes,
        adopted_database=request.adopted_database,
        owner=request.owner,
        template=request.template,
    )
