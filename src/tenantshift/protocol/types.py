"""Value types shared by messages and stored records."""

from enum import StrEnum

from msgspec import Struct


class Strategy(StrEnum):
    AUTO = "auto"
    DUMP = "dump"
    STREAM = "stream"


class DriverName(StrEnum):
    STANDIN = "standin"
    POSTGRES = "postgres"


class ServerState(StrEnum):
    ACTIVE = "active"
    CORDONED = "cordoned"
    DRAINING = "draining"
    DRAINED = "drained"
    REBUILDING = "rebuilding"
    QUARANTINED = "quarantined"


class SyncState(StrEnum):
    """Whether a server syncs its writes. See journal/design/unsynced-staging.md."""

    DURABLE = "durable"
    UNSYNCING = "unsyncing"  # `fsync` may already be off
    UNSYNCED = "unsynced"
    SYNCING = "syncing"  # `fsync` may still be off
    DAMAGED = "damaged"  # it restarted while unsynced, and has come back empty and durable


class MovePhase(StrEnum):
    COPYING = "copying"
    STAGED = "staged"
    HANDED_OFF = "handed_off"
    PUBLISHED = "published"
    SUCCEEDED = "succeeded"
    ABORTED = "aborted"
    ROLLED_BACK = "rolled_back"


class CopyRole(StrEnum):
    """Only an `ACTIVE` copy serves reads and writes."""

    CREATING = "creating"
    IMPORTING = "importing"
    PREPARED = "prepared"
    ACTIVE = "active"
    RETIRED = "retired"
    FENCED = "fenced"  # was active on an old disk, and may have writes that its successor lacks
    DELETING = "deleting"


class CopyId(Struct, frozen=True, order=True, array_like=True, gc=False):
    """Identifies one copy of a tenant in its whole region, for all time."""

    tenant: str
    epoch: int

    def __str__(self) -> str:
        return f"{self.tenant}.{self.epoch}"


class DeletionEvidence(Struct, frozen=True, array_like=True, gc=False):
    """The deletion or release of a tenant, whose live copy had `epoch`."""

    server: str  # "" in the ledger of the server that had that copy
    incarnation: int
    epoch: int
    tenant_id: str | None = None  # None in a record of an earlier release

    def covers(self, tenant_id: str, epoch: int, server: str, incarnation: int) -> bool:
        """Whether a copy with the tenant's name was that tenant's, and not a namesake's.

        Epochs can recur after a catalog has forgotten servers, but not in one server's ledger.
        """
        is_same_ledger = (server, incarnation) == (self.server, self.incarnation)
        return epoch <= self.epoch and (tenant_id == self.tenant_id or is_same_ledger)


class Footprint(Struct, frozen=True, array_like=True, gc=False):
    """Disk resources. `file_count` counts inodes, so it includes a copy's directory."""

    file_count: int = 0
    size_bytes: int = 0

    def __add__(self, other: "Footprint") -> "Footprint":
        return Footprint(self.file_count + other.file_count, self.size_bytes + other.size_bytes)

    def __sub__(self, other: "Footprint") -> "Footprint":
        return Footprint(self.file_count - other.file_count, self.size_bytes - other.size_bytes)

    def __or__(self, other: "Footprint") -> "Footprint":
        """Return the least footprint that covers both."""
        return Footprint(
            max(self.file_count, other.file_count), max(self.size_bytes, other.size_bytes)
        )


class Durability(StrEnum):
    """What the operator accepts of an existing PostgreSQL server that has standbys."""

    SYNCHRONOUS = "synchronous"
    ASYNCHRONOUS = "asynchronous"  # A promotion may lose acknowledged commits.


FLUSHING_COMMIT_LEVELS = ("on", "remote_apply", "true", "yes", "1")
"""The values of `synchronous_commit` with which a commit waits for a standby's disk."""


class ServerLimits(Struct, frozen=True):
    file_budget: int = 25_000_000
    byte_budget: int | None = None  # None: unlimited
    max_tenants: int = 4000
    max_inbound_moves: int = 8
    max_outbound_moves: int = 16
    load_weight: float = 1.0  # only guides the planner
    standby_count: int | None = None  # of a PostgreSQL server; None: the most that it has had
    allow_degraded_evacuation: bool = False  # moves may leave a server below `standby_count`
    durability: Durability = Durability.SYNCHRONOUS
    zones: tuple[str, ...] = ()  # of each member that stores data; empty if unknown


class CatalogVersion(Struct, frozen=True):
    """The catalog's identity, and the revision of the records that a decision was based on."""

    identity: str
    revision: int
    boot_id: str = ""  # of the catalog store that held that revision


class ServerEndpoint(Struct, frozen=True):
    """How to reach a server. A greater `(incarnation, generation)` is newer."""

    name: str
    incarnation: int
    generation: int
    addresses: tuple[str, ...]  # RPC addresses of the members, the last known primary first
    driver: DriverName = DriverName.STANDIN


class Redirect(Struct, frozen=True, tag=True):
    """A source's answer for a tenant that it has handed off. `token` activates the new copy."""

    target: ServerEndpoint
    epoch: int
    token: bytes


LOAD_WINDOW_SECONDS = 60.0


class TenantUsage(Struct, frozen=True, array_like=True, gc=False):
    """Size and smoothed load of one copy. Rates are per second."""

    tenant: str
    epoch: int
    file_count: int  # inodes, as in `Footprint`
    size_bytes: int
    request_rate: float = 0.0
    write_rate: float = 0.0
    observed_seconds: float = LOAD_WINDOW_SECONDS  # that `request_rate` covers


class LogPosition(Struct, frozen=True, order=True, array_like=True, gc=False):
    """Identifies one log entry, and with it all earlier entries. The greater position is newer."""

    generation: int
    index: int

    def __str__(self) -> str:
        return f"{self.generation}:{self.index}"


EMPTY_LOG_POSITION = LogPosition(0, 0)


class UsageReport(Struct, frozen=True):
    """A server's usage. Apply reports only in increasing `order`.

    `file_count` and `size_bytes` exclude copies that a reservation covers (imports and tenants
    being created). They include retired copies, the server's own files and its safety margin.
    """

    incarnation: int
    generation: int
    sequence: int
    file_count: int
    size_bytes: int
    tenant_count: int  # active and retired copies
    request_rate: float
    activated: tuple[CopyId, ...] = ()
    """The latest imports that this report includes. Their reservations count twice if kept."""
    committed: LogPosition = EMPTY_LOG_POSITION
    is_unsynced: bool = False

    @property
    def order(self) -> tuple[int, int, int]:
        return self.incarnation, self.generation, self.sequence


class PauseState(Struct, frozen=True, array_like=True, gc=False):
    """A paused move keeps its import current and does not cut over. The higher `version` wins."""

    is_paused: bool = False
    version: int = 0


class MoveParameters(Struct, frozen=True, kw_only=True):
    """Everything that the two servers need to carry out a move without the control plane."""

    move_id: str
    tenant: str
    source: ServerEndpoint
    source_epoch: int
    target: ServerEndpoint
    epoch: int  # of the target's copy
    strategy: Strategy  # never AUTO
    footprint: Footprint  # the initial reservation on the target
    max_write_pause_ms: int = 1000
    progress_timeout_seconds: float = 60.0
    pause: PauseState = PauseState()
    run_number: int = 0
    """Counts the resumptions of a staged move. The fields below are constant within a run."""
    is_stage_only: bool = False  # The run ends with a staged copy, and never cuts over.
    is_escalated: bool = False  # Sessions have blocked the cutover until a deadline.
    ends_blocking_sessions: bool = False  # only after an escalated run has failed
    min_blocked_seconds: float = 20.0  # A run whose cutover is blocked keeps its slots this long.

    @property
    def source_copy(self) -> CopyId:
        return CopyId(self.tenant, self.source_epoch)

    @property
    def target_copy(self) -> CopyId:
        return CopyId(self.tenant, self.epoch)


class InitialCopySpec(Struct, frozen=True, kw_only=True):
    """The initial contents of a new tenant."""

    copy: CopyId
    footprint: Footprint  # the reservation
    tenant_id: str = ""  # see `CopyEntry`
    seed_file_count: int = 0  # tables of generated rows
    seed_size_bytes: int = 0
    adopted_database: str | None = None  # PostgreSQL: take over this database instead
    owner: str | None = None  # PostgreSQL: this role owns the database, and PUBLIC has no access
    template: str | None = None  # PostgreSQL: copy this database
