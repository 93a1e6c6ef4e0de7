"""The records of a region's catalog. `keys.py` says where each is stored. Times are Unix times."""

from msgspec import Struct, field
from msgspec.structs import replace

from tenantshift.protocol.admin import ServerSpec
from tenantshift.protocol.errors import FailureCause
from tenantshift.protocol.membership import EndpointChange, PostgresHosts, ReplicaConfiguration
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import (
    EMPTY_LOG_POSITION,
    CopyId,
    DeletionEvidence,
    DriverName,
    Footprint,
    InitialCopySpec,
    LogPosition,
    MovePhase,
    PauseState,
    ServerLimits,
    ServerState,
    Strategy,
    SyncState,
)

MAX_MOVE_EVENT_COUNT = 64


class Record(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Records are shared between readers, so never modify a dictionary inside one."""


class RegionRecord(Record, frozen=True, kw_only=True):
    identity: str  # replaced by each recovery, which fences the commands sent before it
    recovery_reason: str | None = None  # set while the catalog is rebuilt from the servers
    recovery_attempt_id: str | None = None  # only this attempt may write; new evidence clears it
    expected_server_count: int = 0
    """As remembered by members, until their roster has as many names or moves are resumed."""
    moves_paused_reason: str | None = None
    needs_review: bool = False  # Until `region resume`: a recovery may have lost cordons.
    waived_boot_id: str | None = None  # In this boot, nothing waits for unconfirmed servers.
    pruned_epoch: int = 0  # a recovery could not learn which epochs up to this one were issued


class ServerRecord(Record, frozen=True, kw_only=True):
    name: str
    driver: DriverName
    members: tuple[str, ...]
    configuration: ReplicaConfiguration
    limits: ServerLimits
    labels: dict[str, str] = {}
    declared: ServerSpec | None = None  # the last edit of a fleet file that was applied
    incarnation: int = 1
    server_id: str | None = field(default=None, name="first_identity")
    """Random, and equal in all incarnations. It distinguishes the server from a namesake that
    another catalog has added. None after a restore, until a member reports it."""
    state: ServerState = ServerState.ACTIVE  # never QUARANTINED; see `visible_state`
    state_reason: str | None = None
    operation_id: str | None = None  # the operation that is draining or rebuilding the server
    member_addresses: dict[str, str] = {}  # RPC addresses; heartbeats may have newer ones
    postgres_hosts: dict[str, PostgresHosts] = {}  # by member
    endpoint_change: EndpointChange | None = None
    next_endpoint_change: EndpointChange | None = None  # applies from the next incarnation

    pending_limits: ServerLimits | None = None  # replace `limits` once the server accepts them
    needs_seal: bool = False  # a drained server has lost its seal with its disks
    needs_unseal: bool = False
    quarantine_reason: str | None = None
    has_diverged: bool = False  # an old disk was promoted, so no restart ends the quarantine
    accepted_workflow_ids: tuple[str, ...] | None = None
    """Set while an old disk is accepted: the workflows that may still find evidence of it."""
    repair_requested_at: float | None = None  # set until the copies match the placements
    tenant_problems: tuple[Problem, ...] = ()  # what the repair leaves to the operator
    is_lost: bool = False  # declared lost; the record is removed once its tenants are resolved

    version: int = 0  # `CapacityRecord.version` of the last decision that changed this record
    adoption_revision: int = 0  # at which the server adopted the catalog's identity in a recovery
    backup_incarnation: int = 0  # in the last backup that was restored
    accepted_order: tuple[int, int] = (0, 0)  # incarnation and generation of the last accepted loss
    was_uncordoned: bool = False  # since the last recovery, so a backup's cordon is obsolete
    is_spare: bool = False  # while it is empty, balancing leaves it so
    cordon_operation_id: str | None = None  # this rebuild leaves the server cordoned
    confirmed_boot_id: str | None = None
    """The boot of the store in which the server confirmed its records. None until it first runs."""

    sync_state: SyncState = SyncState.DURABLE
    sync_operation_id: str | None = None  # the server is made durable when this operation ends
    damage_count: int = 0  # of the restarts while unsynced, during that operation

    @property
    def is_durable(self) -> bool:
        return self.sync_state in (SyncState.DURABLE, SyncState.DAMAGED)

    @property
    def visible_state(self) -> ServerState:
        return ServerState.QUARANTINED if self.quarantine_reason or self.is_lost else self.state

    def has_incarnation(self, incarnation: int) -> bool:
        """Whether the server may still have what it stored in `incarnation`."""
        return self.incarnation == incarnation and not self.is_lost


class Reservation(Struct, frozen=True, array_like=True, gc=False):
    """Capacity held for a copy that is being imported or created."""

    workflow_id: str
    is_move: bool
    footprint: Footprint | None  # None once the capacity record's usage includes the copy
    previous_version: int = 0  # `CapacityRecord.version` before the admission


class CapacityRecord(Record, frozen=True, kw_only=True):
    """A server's last reported usage and its reservations."""

    version: int = 0
    """Counts the decisions about this server. Commands carry it, so the server can prove that a
    restarted catalog has lost one."""
    usage: Footprint = Footprint()
    tenant_count: int = 0
    report_order: tuple[int, int, int] = (0, 0, 0)
    committed: LogPosition = EMPTY_LOG_POSITION  # as of that report; a disk that lacks it is old
    placement_count: int = 0
    has_had_copies: bool = False  # in this incarnation, as far as this catalog knows
    reservations: dict[str, Reservation] = {}  # by `str(CopyId)`
    outbound_move_ids: tuple[str, ...] = ()
    deleting_move_ids: tuple[str, ...] = ()  # those of them that hold only files, and no slot
    staged: Footprint = Footprint()
    """The total of the staged imports. Staged moves are only counted here, and not listed, so that
    thousands of them do not enlarge each transaction."""
    staged_import_count: int = 0
    staged_export_count: int = 0

    @property
    def reserved(self) -> Footprint:
        footprints = [r.footprint for r in self.reservations.values() if r.footprint]
        return self.staged + Footprint(
            sum([footprint.file_count for footprint in footprints]),
            sum([footprint.size_bytes for footprint in footprints]),
        )

    @property
    def reserved_tenant_count(self) -> int:
        counted = [r for r in self.reservations.values() if r.footprint is not None]
        return len(counted) + self.staged_import_count

    @property
    def inbound_move_count(self) -> int:
        return sum(r.is_move for r in self.reservations.values())

    @property
    def outbound_slot_ids(self) -> set[str]:
        return set(self.outbound_move_ids).difference(self.deleting_move_ids)

    @property
    def outbound_move_count(self) -> int:
        return len(self.outbound_slot_ids)

    @property
    def released_version(self) -> int:
        """Every reservation made up to this version has been released."""
        return min((r.previous_version for r in self.reservations.values()), default=self.version)

    @property
    def workflow_ids(self) -> list[str]:
        """The workflows that hold a reservation or a slot, except staged moves."""
        return [*(r.workflow_id for r in self.reservations.values()), *self.outbound_move_ids]

    @property
    def is_empty(self) -> bool:
        has_staged_moves = self.staged_import_count or self.staged_export_count
        has_workflows = self.reservations or self.outbound_move_ids or has_staged_moves
        return not (self.placement_count or has_workflows)


class Placement(Record, frozen=True, kw_only=True, gc=False):
    """A tenant's route. It outlives the tenant, so that an epoch is never issued twice."""

    server: str | None = None  # None: being created, or deleted
    epoch: int = 0
    first_epoch: int = 1  # higher if an earlier tenant of this name was deleted
    min_first_epoch: int | None = None  # if set, `first_epoch` is only an upper bound
    recovered_epoch: int = 0  # set by a recovery: a lower epoch may be an earlier tenant's
    last_epoch: int = 0
    workflow_id: str | None = None  # the open move, creation or deletion
    pinned: bool = False
    selector: dict[str, str] = {}  # labels that the tenant's server must have
    has_pin_decision: bool = False  # since the last recovery, so a backup's pin is obsolete
    is_from_backup: bool = False  # until the next recovery has compared it with the servers
    adopted_database: tuple[str, str] | None = None  # its server and identity, at `first_epoch`
    moved_at: float | None = None
    revival_epoch: int | None = None  # a copy that is active at this epoch gets the route
    creation_error: tuple[str, str] | None = None  # code and message
    is_released: bool = False  # only in a tombstone: the tenant's database was kept
    deletion: DeletionEvidence | None = None  # only in a tombstone: proves which tenant has ended


class TenantEntry(Record, frozen=True, kw_only=True, gc=False):
    """A placement as stored in the index of tenants by server."""

    epoch: int
    pinned: bool = False
    selector: dict[str, str] = {}
    moved_at: float | None = None


class MoveEvent(Struct, frozen=True, array_like=True, gc=False):
    time: float
    name: str
    detail: str = ""


class MoveRecord(Record, frozen=True, kw_only=True):
    id: str
    tenant: str
    source: str
    source_incarnation: int
    source_epoch: int
    target: str
    target_incarnation: int
    epoch: int
    strategy: Strategy
    footprint: Footprint
    phase: MovePhase
    events: tuple[MoveEvent, ...]
    operation_id: str | None = None
    abort_reason: str | None = None  # in `copying`: an abort was requested, and may be too late
    failure_cause: FailureCause | None = None  # of `abort_reason`; None: unknown, or cancelled
    token: bytes = b""  # only in `handed_off`
    write_pause_ms: float | None = None
    handoff_time: float | None = None  # by the source's clock; None: it has not reported one
    pause: PauseState = PauseState()  # set by an operator; matters only in `copying`
    is_source_suspect: bool = False  # its disk may be old, so only the target can confirm an abort
    keeps_source_copy: bool = False  # the tenant was lost with a later server
    revival_epoch: int | None = None  # issued to the surviving copy if the other one is lost
    run_number: int = 0  # as in `MoveParameters`
    is_stage_only: bool = False  # In `staged`: the move waits for `resume_move`.
    is_target_staged: bool = False  # counted in the target's `CapacityRecord.staged`
    is_source_staged: bool = False  # counted in the source's `staged_export_count`
    blocker: str | None = None  # what prevented the cutover of the last run
    blocked_at: float | None = None  # when a blocker first ended a run
    escalated_run_count: int = 0  # that began after the deadline of a blocked cutover
    ends_blocking_sessions: bool = False  # from the second of those runs on

    @property
    def source_copy(self) -> CopyId:
        return CopyId(self.tenant, self.source_epoch)

    @property
    def target_copy(self) -> CopyId:
        return CopyId(self.tenant, self.epoch)

    @property
    def is_finished(self) -> bool:
        return self.phase in (MovePhase.SUCCEEDED, MovePhase.ROLLED_BACK)

    @property
    def is_undecided(self) -> bool:
        """Whether the catalog knows of neither a handoff nor an abort."""
        return self.phase in (MovePhase.COPYING, MovePhase.STAGED)

    @property
    def is_idle(self) -> bool:
        """Whether the move is staged and not cancelled, so that it does no work."""
        return self.phase is MovePhase.STAGED and self.abort_reason is None

    @property
    def started_at(self) -> float:
        return self.events[0].time

    @property
    def is_decided(self) -> bool:
        """Whether only cleanup remains, so that the tenant is free for another workflow."""
        return self.phase in (MovePhase.PUBLISHED, MovePhase.ABORTED)

    def add_event(self, event: MoveEvent) -> "MoveRecord":
        """Return the record with `event`. A move with many runs keeps its first and last events."""
        later_events = (*self.events[1:], event)[1 - MAX_MOVE_EVENT_COUNT :]
        return replace(self, events=(*self.events[:1], *later_events))


class MoveTotals(Record, frozen=True, kw_only=True):
    """The finished moves of one operation from one source."""

    succeeded_count: int = 0
    rolled_back_count: int = 0
    moved: Footprint = Footprint()
    last_abort_reason: str | None = None


class CreationRecord(Record, frozen=True, kw_only=True):
    """Creates a batch of tenants on one server."""

    id: str
    server: str
    incarnation: int
    specs: tuple[InitialCopySpec, ...]
    is_compensating: bool = False  # the server refused `specs`, and their remains are deleted
    orchestrator: str | None = None  # admitted it, so it has the placements cached


class DeletionRecord(Record, frozen=True, kw_only=True):
    id: str
    server: str
    incarnation: int
    copy: CopyId
    keep_data: bool = False


class UnwitnessedDeletion(Record, frozen=True, kw_only=True):
    """A finished deletion that no other server has stored yet."""

    tenant: str
    deletion: DeletionEvidence


class LeaseRecord(Record, frozen=True, kw_only=True):
    """An orchestrator is considered alive while this record keeps changing."""

    renewal_count: int
    rpc_address: str
    unreachable_servers: tuple[str, ...] = ()
    problems: tuple[Problem, ...] = ()  # that only this orchestrator knows
