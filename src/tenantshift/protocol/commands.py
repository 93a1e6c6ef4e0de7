"""Requests to the primary of a server, from orchestrators and from the other server of a move.

Every request is idempotent. A member that is not the primary raises `NotPrimaryError`. A request
with `wait_seconds` starts work that continues in the background, and replies when that work has
ended or the time has passed. Repeat it until the reply is final: that also restarts the work
after a failover.
"""

from enum import StrEnum

from msgspec import Struct

from tenantshift.protocol.errors import (
    CatalogMismatchError,
    FailureCause,
    MoveLimitError,
    RefusedError,
    StaleIncarnationError,
    UnauthorizedError,
)
from tenantshift.protocol.network import ReplyT, Request
from tenantshift.protocol.roster import Roster
from tenantshift.protocol.types import (
    CatalogVersion,
    CopyId,
    CopyRole,
    DeletionEvidence,
    Footprint,
    InitialCopySpec,
    MoveParameters,
    ServerLimits,
    TenantUsage,
    UsageReport,
)


class ServerRequest(Request[ReplyT], frozen=True, kw_only=True):
    """Refused with `StaleIncarnationError` by any other server or incarnation."""

    server: str
    incarnation: int
    ticket: str | None = None  # from `IssueTicket`


class IssueTicket(ServerRequest[str], frozen=True):
    """A request with the returned ticket is refused once another is issued for `subject`."""

    subject: str


class Command(ServerRequest[ReplyT], frozen=True, kw_only=True):
    """A decision that the catalog recorded at `catalog.revision`.

    The server persists the highest revision that it has acted on. It follows the first catalog
    identity that it sees, and refuses others with `CatalogMismatchError` until `AdoptCatalog`.
    """

    catalog: CatalogVersion
    released_revision: int = 0  # the catalog holds no reservation made up to this revision


def is_final_refusal(error: BaseException) -> bool:
    """Whether the server refused the work itself, rather than the sender or the timing."""
    temporary = (MoveLimitError, CatalogMismatchError, StaleIncarnationError, UnauthorizedError)
    return isinstance(error, RefusedError) and not (isinstance(error, temporary) or error.retryable)


class CopyStatus(Struct, frozen=True):
    role: CopyRole | None  # None: the copy's files are gone, and it can never exist again
    report: UsageReport
    is_deferred: bool = False  # as in `CopyEntry`
    last_handoff: tuple[int, float] | None = None  # the tenant's from this server: epoch and time
    deletion: DeletionEvidence | None = None  # if `DeleteTenant` found the copy active


class ExportState(StrEnum):
    RUNNING = "running"
    STAGED = "staged"  # this run can never hand off, and the outbound slot is free
    HANDED_OFF = "handed_off"
    ABORTED = "aborted"  # the handoff can never commit, and the outbound slot is free


class ExportStatus(Struct, frozen=True):
    state: ExportState
    token: bytes = b""  # HANDED_OFF only
    reason: str = ""  # why it was aborted or could not cut over, or a running one's last error
    copied_bytes: int = 0
    write_pause_ms: float | None = None  # None: no cutover yet, or measured by an earlier primary
    activation_report: UsageReport | None = None  # from the target's reply to `ActivateImport`
    failure_cause: FailureCause | None = None  # ABORTED only; None: unknown
    handoff_time: float | None = None  # HANDED_OFF only, by the source's clock; None: unknown


class StartImport(Command[CopyStatus], frozen=True):
    """Target: reserve an inbound slot and `move.footprint`. Send it before `RunExport`.

    For a later run of a staged import, it takes the slot again.
    """

    move: MoveParameters


class StageImport(Command[CopyStatus], frozen=True):
    """Target: close the import and free its slot. Send it once the source has staged that run.

    A reply with the role `IMPORTING` proves that the run can never be activated.
    """

    copy: CopyId
    run_number: int


class RunExport(Command[ExportStatus], frozen=True):
    """Source: copy the tenant, and cut over or stage it. The source aborts if it cannot."""

    move: MoveParameters
    wait_seconds: float


class AbortExport(Command[ExportStatus], frozen=True):
    """Source: abort the move unless its handoff has committed. The export need not exist."""

    move: MoveParameters
    reason: str
    wait_seconds: float
    is_target_lost: bool = False  # It was declared lost, so it will never answer.


class FreezePoint(Struct, frozen=True):
    """The state of a frozen copy."""

    lsn: int
    digest: bytes
    changes: bytes = b""  # what the target still lacks, in the driver's encoding


class PrepareImport(ServerRequest[int], frozen=True):
    """Source to target: verify the import against `point`. The reply is the prepared LSN."""

    copy: CopyId
    point: FreezePoint
    token_hash: bytes
    source_generation: int = 0
    tenant_id: str = ""  # of the source's copy
    run_number: int = 0


class ActivateImport(ServerRequest[CopyStatus], frozen=True):
    """Anyone to target: present the handoff token. Replies once the activation has committed."""

    allows_data_token = True

    copy: CopyId
    token: bytes


class DiscardImport(Command[CopyStatus], frozen=True):
    """Target: delete the import, which need not exist.

    Without `source_aborted`, a prepared import is kept. An active copy is always kept. A reply
    with the role `DELETING` or None proves that the handoff can never commit.
    """

    copy: CopyId
    source_aborted: bool
    wait_seconds: float


class RevokeImport(ServerRequest[CopyStatus], frozen=True):
    """Source to target: `DiscardImport` with `source_aborted`, by a source that may have lost its
    handoff. It must not hand off before it has the reply.
    """

    copy: CopyId


class RevokePrepare(ServerRequest[CopyStatus], frozen=True):
    """Source to target: like `RevokeImport`, but the import keeps its data.

    Only a reply with the role `IMPORTING` proves that no token of an earlier generation is valid.
    """

    copy: CopyId
    source_generation: int


class DropRetiredCopy(Command[CopyStatus], frozen=True):
    """Source: delete a copy that was handed off. Send it only after `ConfirmCopy` of a successor.

    A copy with another role is kept, and the reply has that role.
    """

    copy: CopyId
    wait_seconds: float
    erasure_revision: int = 0  # of the server's record, if its rebuild will erase the copy anyway


class ConfirmCopy(ServerRequest[CopyStatus], frozen=True):
    """Return the copy's role as of a moment after the request arrived.

    With `check_redundancy`, an active or retired copy that is not stored at the server's required
    redundancy causes `UnavailableError`.
    """

    copy: CopyId
    check_redundancy: bool
    source_standby_count: int | None = None  # live, of the copy that would be deleted


class FenceCopy(Command[CopyStatus], frozen=True):
    """Make `move.source_copy` stop serving if it is active, although `move` has superseded it."""

    move: MoveParameters


class FenceDatabase(Command[None], frozen=True):
    """Adopt the database of `spec` as a fenced copy, without activating it."""

    spec: InitialCopySpec
    move: MoveParameters


class KeepCopy(Command[None], frozen=True):
    """Mark a retired or prepared copy with `CopyEntry.is_kept`. Any other copy is unchanged."""

    copy: CopyId


class WitnessChange(Command[None], frozen=True):
    """Store `catalog`, and other servers' `deletions` of the named tenants."""

    deletions: list[tuple[str, DeletionEvidence]]


class ListDeletions(ServerRequest[dict[str, tuple[DeletionEvidence, ...]]], frozen=True):
    """Return the deletions that a conversion would erase, or none once it has started."""


class MergeRoster(ServerRequest[None], frozen=True):
    """Add `roster` to the server's replica. Any catalog may send it."""

    roster: Roster
    server_id: str | None  # of the recipient, whose ledger keeps the first one


class SetSuspended(Command[None], frozen=True):
    """Refuse row requests with `reason`, or serve them again. The highest revision wins."""

    reason: str | None


class CreationStatus(Struct, frozen=True):
    is_finished: bool  # every copy is active or refused
    refusals: dict[str, tuple[str, str]]  # error code and message, by tenant
    report: UsageReport


class CreateTenants(Command[CreationStatus], frozen=True):
    """Each copy succeeds or fails by itself. Compensate for a refusal with `DeleteTenant`."""

    specs: tuple[InitialCopySpec, ...]
    wait_seconds: float


class DeleteTenant(Command[CopyStatus], frozen=True):
    """Delete a copy that is active, fenced or being created. It need not exist."""

    copy: CopyId
    wait_seconds: float
    keep_data: bool = False  # PostgreSQL: release the database instead of dropping it


class SetLimits(Command[UsageReport], frozen=True):
    """Ignored if newer limits are stored. `BudgetExceededError` if a budget is below its use."""

    limits: ServerLimits


class PruneFloors(Command[None], frozen=True):
    """Forget the epoch floors and redirects in `floors`, unless they have risen.

    From then on, a command older than this one starts no import, export or creation.
    """

    floors: dict[str, int]


class SetSealed(Command[UsageReport], frozen=True):
    """Seal or unseal. Refused if a command with a higher `catalog.revision` did either.

    Sealing is refused while the server holds an unmanaged database, or a copy whose deletion is
    not deferred. Unsealing starts those deletions, and is refused once a conversion has started.
    """

    sealed: bool


class RunConversion(Command[bool], frozen=True):
    """Run a hook on a sealed server. The reply says whether it has finished.

    A failed hook is reported once, as `RefusedError`. The next command runs it again.
    """

    hook: str | None  # None: only record that the conversion has started
    wait_seconds: float
    erases_copies: bool = False  # otherwise the deferred deletions finish before the hook


class GetUsageReport(ServerRequest[UsageReport], frozen=True):
    pass


class ListTenantUsage(ServerRequest[list[TenantUsage]], frozen=True):
    """Size and load of active copies."""

    copies: tuple[CopyId, ...] | None = None  # None: all


class CopyEntry(Struct, frozen=True, omit_defaults=True):
    """A copy in a server's local ledger."""

    copy: CopyId
    role: CopyRole
    reservation: Footprint | None = None  # until the copy is active or gone
    move: MoveParameters | None = None  # inbound until activation; outbound once retired
    token_hash: bytes = b""  # PREPARED only
    prepared_lsn: int = 0  # PREPARED only
    source_generation: int = 0  # of an import: no earlier one may prepare it
    keep_data: bool = False  # DELETING only
    is_deferred: bool = False  # DELETING only: left to a conversion, unless the server is unsealed
    is_kept: bool = False  # only an operator deletes it: a later copy may be another tenant's
    tenant_id: str = ""
    """Random, and equal in all complete copies of a tenant. Earlier releases stored none."""
    is_staged: bool = False  # The import is closed, and holds its reservation but no slot.

    @property
    def holds_inbound_slot(self) -> bool:
        return self.reservation is not None and self.move is not None and not self.is_staged


class DiskScan(Struct, frozen=True):
    """What is really on one member's disk, found without consulting the ledger."""

    member: str
    file_count: int
    copies: list[CopyId]
    problems: list[str]  # unexpected entries, missing files, leaked replication slots


class ServerInventory(Struct, frozen=True):
    """A server's committed state, confirmed to be current when the request arrived."""

    catalog: CatalogVersion | None
    limits: ServerLimits | None
    report: UsageReport
    copies: list[CopyEntry]
    exports: list[MoveParameters]  # neither handed off nor closed
    epoch_floors: dict[str, int]
    sealed: bool
    conversion_started: bool
    disks: list[DiskScan]
    pruned_epoch: int = 0  # no tenant's floor was higher when it was pruned
    deleted_epochs: dict[str, int] = {}  # by tenant, the epoch at which it was deleted
    deletions: dict[str, tuple[DeletionEvidence, ...]] = {}  # as in `LedgerState`
    roster: Roster = {}
    server_id: str | None = None
    staged_exports: list[MoveParameters] = []


class GetInventory(ServerRequest[ServerInventory], frozen=True):
    scan_disks: bool = False


class ListUnmanagedData(ServerRequest[list[str]], frozen=True):
    """The databases because of which the server would refuse to be sealed."""


def describe_unmanaged_data(server: str, databases: list[str]) -> str:
    return (
        f"server {server} holds {len(databases)} unmanaged database(s) that a rebuild would erase: "
        f"{', '.join(databases[:5])}"
    )


class GetCatalogVersion(ServerRequest[CatalogVersion | None], frozen=True):
    """The latest decision of a catalog that the server has acted on, if any."""


class CatalogFence(Struct, frozen=True):
    boot_id: str | None  # the only boot whose commands the server accepts; None: any
    catalog: CatalogVersion | None  # the latest decision that the server has acted on
    server_id: str | None = None  # as in its ledger


class FenceCatalogBoot(ServerRequest[CatalogFence], frozen=True):
    """Accept commands only from `boot_id`, if the server follows `identity` and `previous_boot_id`.

    Otherwise a delayed command could apply a decision that a restarted catalog has lost, after the
    server has confirmed that catalog's records.
    """

    identity: str
    previous_boot_id: str | None
    boot_id: str


class AdoptCatalog(ServerRequest[ServerInventory], frozen=True):
    """Catalog recovery: follow `catalog` if the server follows `previous_identity` or none.

    This fences every command of the previous catalog.
    """

    previous_identity: str | None
    catalog: CatalogVersion


class ReviveCopy(Command[CopyStatus], frozen=True):
    """Make a retired, fenced or prepared copy active at the higher `epoch`."""

    copy: CopyId
    epoch: int
