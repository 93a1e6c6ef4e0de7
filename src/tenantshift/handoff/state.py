"""The durable state of the move protocol on one server. Only `records` changes it."""

from collections.abc import Iterable

from msgspec import Struct, field
from msgspec.structs import replace

from tenantshift.handoff.tokens import compute_token
from tenantshift.protocol.commands import CopyEntry
from tenantshift.protocol.roster import Roster
from tenantshift.protocol.types import (
    CatalogVersion,
    CopyId,
    CopyRole,
    DeletionEvidence,
    Footprint,
    MoveParameters,
    ServerEndpoint,
    ServerLimits,
    SyncState,
)


class OpenExport(Struct):
    """An outbound move. It holds a slot until it is handed off, staged, or aborted and closed."""

    move: MoveParameters
    abort_reason: str | None = None


class StagedExport(Struct, frozen=True):
    """An outbound move between two runs. It holds nothing, and its tenant is not frozen."""

    move: MoveParameters  # of the run that has ended
    blocker: str = ""  # what prevented that run's cutover


class Handoff(Struct, frozen=True, array_like=True):
    """A tenant's latest committed handoff. It outlives the copy, and is the basis of redirects."""

    epoch: int
    target: ServerEndpoint
    lsn: int | None = None  # of the prepare that the token activates
    time: float | None = None  # Unix time, while the copy was frozen
    run_number: int = 0


class LedgerState(Struct):
    """Drivers store this with `msgspec.msgpack`, under their own format version."""

    catalog: CatalogVersion | None = None
    catalog_boot_id: str | None = None  # commands of any other boot are refused
    server_key: bytes = b""
    limits: ServerLimits | None = None  # None until the catalog has sent them
    limits_revision: int = 0
    copies: dict[CopyId, CopyEntry] = {}
    exports: dict[str, OpenExport] = {}  # by tenant
    handoffs: dict[str, Handoff] = {}  # by tenant
    epoch_floors: dict[str, int] = {}  # by tenant, oldest first; nothing starts at or below it
    deleted_epochs: dict[str, int] = {}  # by tenant, of its deleted active copy; pruned as floors
    deletions: dict[str, tuple[DeletionEvidence, ...]] = field(
        default_factory=dict, name="remote_deletions"
    )
    """By tenant name: those on this server and those that it witnessed. Never pruned."""
    pruned_revision: int = 0  # replaces the pruned floors: no earlier command starts anything
    pruned_epoch: int = 0  # the highest pruned floor
    sealed: bool = False
    seal_revision: int = 0
    conversion_started: bool = False
    conversion_finished: bool = False
    reserved: Footprint = Footprint()  # total over `copies`
    reserved_copy_count: int = 0  # total over `copies`
    inbound_move_count: int = 0  # total over `copies`
    initialization_id: str = ""  # stored with the first `limits`; earlier releases stored none
    conversion_hook: str | None = None  # that succeeded, or ""; None from earlier releases
    roster: Roster = {}
    server_id: str | None = None  # as in the roster; stored with the first one
    staged_exports: dict[str, StagedExport] = {}  # by tenant; never also in `exports`
    staged_size_bytes: int = 0  # total over `copies`: the part of `reserved` that is on the disk
    sync_state: SyncState | None = None  # None until the incarnation's only unsynced period
    keeps_fsync: bool = False  # certainly no instance has been told to turn `fsync` off

    @property
    def is_unsynced(self) -> bool:
        """Whether a restart may erase the server, which thus must get nothing irreplaceable."""
        return self.sync_state in (SyncState.UNSYNCED, SyncState.SYNCING)

    def get_initialization_id(self) -> str | None:
        """Distinguish two ledgers of one incarnation. None until this one can have a copy."""
        return self.initialization_id if self.limits else None

    def lacks_adoption(self, confirmed: CatalogVersion | None) -> bool:
        """Whether a later catalog has `confirmed` another disk of this server than this one."""
        return bool(confirmed and self.catalog and self.catalog.identity < confirmed.identity)

    def get_role(self, copy: CopyId) -> CopyRole | None:
        entry = self.copies.get(copy)
        return entry.role if entry else None

    def find_own_deletion(self, copy: CopyId) -> DeletionEvidence | None:
        """Return the deletion that found `copy` active on this server."""
        deletions = self.deletions.get(copy.tenant, ())
        return next((d for d in deletions if not d.server and d.epoch == copy.epoch), None)

    def select_deleted_copies(self, copies: Iterable[CopyId]) -> list[CopyId]:
        """Return those of `copies` whose deletion this ledger has recorded.

        A revived copy's files can still have the name of its earlier epoch.
        """
        kept = {e.copy.tenant for e in self.copies.values() if e.role is not CopyRole.DELETING}
        return [copy for copy in copies if self.is_fenced(copy) and copy.tenant not in kept]

    def find_export(self, move: MoveParameters) -> OpenExport | None:
        export = self.exports.get(move.tenant)
        return export if export and export.move.epoch == move.epoch else None

    def find_running_export(self, move: MoveParameters) -> OpenExport | None:
        """Return the export only if it is in the run of `move`, and has not been aborted."""
        export = self.find_export(move)
        is_running = export and export.abort_reason is None
        return (
            export if export and is_running and export.move.run_number == move.run_number else None
        )

    def find_staged_export(self, move: MoveParameters) -> StagedExport | None:
        export = self.staged_exports.get(move.tenant)
        return export if export and export.move.epoch == move.epoch else None

    def has_export(self, tenant: str) -> bool:
        """Whether a running or staged move of `tenant` has an import on another server."""
        return tenant in self.exports or tenant in self.staged_exports

    def is_handed_off(self, move: MoveParameters) -> bool:
        handoff = self.handoffs.get(move.tenant)
        return handoff is not None and handoff.epoch == move.epoch

    def compute_handoff_token(self, tenant: str) -> bytes:
        """Derive the token of the tenant's latest handoff, which thus survives a failover."""
        handoff = self.handoffs[tenant]
        copy = CopyId(tenant, handoff.epoch)
        return compute_token(self.server_key, copy, handoff.lsn, handoff.run_number)

    def is_fenced(self, copy: CopyId) -> bool:
        return copy.epoch <= self.epoch_floors.get(copy.tenant, 0)

    def raise_epoch_floor(self, copy: CopyId) -> None:
        if not self.is_fenced(copy):
            self.epoch_floors.pop(copy.tenant, None)
            self.epoch_floors[copy.tenant] = copy.epoch

    def is_ready_for_hook(self) -> bool:
        """Whether the conversion has started, and has no copy to delete before its hook."""
        return self.conversion_started and all(entry.is_deferred for entry in self.copies.values())

    def is_converted_by(self, hook: str | None) -> bool:
        """Whether the conversion has finished, and `hook` is not known to be missing from it."""
        return self.conversion_finished and (hook is None or self.conversion_hook in (hook, None))

    def end_deferrals(self) -> None:
        for entry in list(self.copies.values()):
            if entry.is_deferred:
                self.put_copy(replace(entry, is_deferred=False))

    def put_copy(self, entry: CopyEntry) -> None:
        self.remove_copy(entry.copy)
        self.copies[entry.copy] = entry
        if entry.reservation is not None:
            self.reserved += entry.reservation
            self.reserved_copy_count += 1
            self.inbound_move_count += entry.holds_inbound_slot
            self.staged_size_bytes += entry.reservation.size_bytes * entry.is_staged

    def remove_copy(self, copy: CopyId) -> None:
        entry = self.copies.pop(copy, None)
        if entry and entry.reservation is not None:
            self.reserved -= entry.reservation
            self.reserved_copy_count -= 1
            self.inbound_move_count -= entry.holds_inbound_slot
            self.staged_size_bytes -= entry.reservation.size_bytes * entry.is_staged
