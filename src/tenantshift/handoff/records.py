"""Every durable decision of a server, with the rule that guards it.

`check` and `apply` are deterministic and run where the record is ordered into the server's log,
on every member. Two racing decisions, such as an abort and a handoff, are therefore settled by
log order alone: the later one is refused and changes nothing.

Class names and fields are a stored format.
"""

from msgspec import Struct
from msgspec.structs import replace

from tenantshift.handoff.state import Handoff, LedgerState, OpenExport, StagedExport
from tenantshift.handoff.tokens import hash_token
from tenantshift.protocol.commands import CopyEntry
from tenantshift.protocol.errors import (
    BudgetExceededError,
    CatalogMismatchError,
    MoveLimitError,
    RefusedError,
    StaleEpochError,
)
from tenantshift.protocol.roster import Roster, list_roster_changes
from tenantshift.protocol.types import (
    CatalogVersion,
    CopyId,
    CopyRole,
    DeletionEvidence,
    Footprint,
    InitialCopySpec,
    MoveParameters,
    ServerLimits,
    SyncState,
)

IMPORT_ROLES = (CopyRole.IMPORTING, CopyRole.PREPARED)
ACTIVATED_ROLES = (CopyRole.ACTIVE, CopyRole.RETIRED)
COMPLETE_INACTIVE_ROLES = (CopyRole.RETIRED, CopyRole.PREPARED)
FENCEABLE_ROLES = (CopyRole.ACTIVE, CopyRole.CREATING)
REVIVABLE_ROLES = (CopyRole.RETIRED, CopyRole.FENCED, CopyRole.PREPARED)


class AlreadyAppliedError(RefusedError):
    """The record repeats an earlier one. Once raised for a record, it is raised forever."""


class BaseRecord(Struct, frozen=True, kw_only=True, tag=True, omit_defaults=True):
    catalog: CatalogVersion | None = None  # of the command that caused the record, if any

    def check(self, state: LedgerState) -> None:
        """Raise `RefusedError` if the record must not be applied to `state`."""

    def apply(self, state: LedgerState) -> None:
        raise NotImplementedError


def _require_role(state: LedgerState, copy: CopyId, *roles: CopyRole) -> CopyEntry:
    role = state.get_role(copy)
    if role not in roles:
        raise StaleEpochError(f"copy {copy} is {role or 'absent'}, expected {' or '.join(roles)}")
    return state.copies[copy]


def _require_unfenced(state: LedgerState, copy: CopyId) -> None:
    if state.is_fenced(copy):
        floor = state.epoch_floors[copy.tenant]
        raise StaleEpochError(f"copy {copy} is not above epoch_floor={floor}")


def _require_limits(state: LedgerState) -> ServerLimits:
    if state.limits is None:
        raise MoveLimitError("the server has not received its limits yet")
    return state.limits


def _require_recent(state: LedgerState, catalog: CatalogVersion | None) -> None:
    if catalog and catalog.revision < state.pruned_revision:
        raise CatalogMismatchError(
            f"revision={catalog.revision} is older than pruned_revision={state.pruned_revision}"
        )


def _require_durable(state: LedgerState) -> None:
    if state.is_unsynced:
        raise RefusedError(f"the server is {state.sync_state}, and must be made durable first")


def _replace_entry(state: LedgerState, copy: CopyId, entry: CopyEntry) -> None:
    """Store `entry` with the `tenant_id` of `copy`."""
    state.put_copy(replace(entry, tenant_id=state.copies[copy].tenant_id))


def _check_new_copy(state: LedgerState, copy: CopyId, catalog: CatalogVersion | None) -> None:
    if copy in state.copies:
        raise AlreadyAppliedError(f"copy {copy} exists")
    _require_recent(state, catalog)
    _require_unfenced(state, copy)
    if state.sealed:
        raise RefusedError(f"the server is sealed and cannot accept copy {copy}")
    max_tenants = _require_limits(state).max_tenants
    if len(state.copies) >= max_tenants:
        raise BudgetExceededError(f"copy {copy} would exceed max_tenants={max_tenants}")


def _require_inbound_slot(state: LedgerState, move: MoveParameters) -> None:
    limit = _require_limits(state).max_inbound_moves
    if state.inbound_move_count >= limit:
        raise MoveLimitError(f"move {move.move_id} would exceed max_inbound_moves={limit}")


def _get_run_number(entry: CopyEntry) -> int:
    return entry.move.run_number if entry.move else 0


def _require_running_export(state: LedgerState, move: MoveParameters) -> None:
    if state.find_running_export(move) is None:
        raise StaleEpochError(f"move {move.move_id} is not running")


class KeyGenerated(BaseRecord, frozen=True):
    server_key: bytes

    def check(self, state: LedgerState) -> None:
        if state.server_key:
            raise AlreadyAppliedError("the server has a key")

    def apply(self, state: LedgerState) -> None:
        state.server_key = self.server_key


class CatalogAdopted(BaseRecord, frozen=True):
    previous_identity: str | None
    adopted: CatalogVersion

    def check(self, state: LedgerState) -> None:
        accepted = (self.previous_identity, self.adopted.identity)
        if state.catalog and state.catalog.identity not in accepted:
            raise CatalogMismatchError(
                f"the server follows catalog {state.catalog.identity}, not {self.previous_identity}"
            )

    def apply(self, state: LedgerState) -> None:
        state.catalog_boot_id = None  # The new identity fences every earlier boot.
        if not state.catalog or state.catalog.identity != self.adopted.identity:
            state.catalog = self.adopted
            state.limits_revision = state.seal_revision = 0
            if not state.sealed:  # The new catalog may not know the rebuild.
                state.end_deferrals()


class CatalogBootFenced(BaseRecord, frozen=True):
    """Boot IDs have no order, so this is a compare-and-swap."""

    identity: str
    previous_boot_id: str | None
    boot_id: str

    def apply(self, state: LedgerState) -> None:
        follows_identity = state.catalog is None or state.catalog.identity == self.identity
        if follows_identity and state.catalog_boot_id == self.previous_boot_id:
            state.catalog_boot_id = self.boot_id


class RosterMerged(BaseRecord, frozen=True):
    roster: Roster
    server_id: str | None

    def apply(self, state: LedgerState) -> None:
        state.roster = state.roster | list_roster_changes(state.roster, self.roster)
        state.server_id = state.server_id or self.server_id


class LimitsSet(BaseRecord, frozen=True):
    limits: ServerLimits
    revision: int
    initialization_id: str = ""

    def apply(self, state: LedgerState) -> None:
        if state.limits is None:
            state.initialization_id = self.initialization_id
        if self.revision >= state.limits_revision:
            state.limits, state.limits_revision = self.limits, self.revision


class CreationStarted(BaseRecord, frozen=True):
    spec: InitialCopySpec

    def check(self, state: LedgerState) -> None:
        _check_new_copy(state, self.spec.copy, self.catalog)
        _require_durable(state)

    def apply(self, state: LedgerState) -> None:
        spec = self.spec
        state.put_copy(
            CopyEntry(spec.copy, CopyRole.CREATING, spec.footprint, tenant_id=spec.tenant_id)
        )


class CreationFinished(BaseRecord, frozen=True):
    copy: CopyId

    def check(self, state: LedgerState) -> None:
        _require_role(state, self.copy, CopyRole.CREATING)

    def apply(self, state: LedgerState) -> None:
        _replace_entry(state, self.copy, CopyEntry(self.copy, CopyRole.ACTIVE))


class ImportStarted(BaseRecord, frozen=True):
    move: MoveParameters

    def check(self, state: LedgerState) -> None:
        _check_new_copy(state, self.move.target_copy, self.catalog)
        _require_inbound_slot(state, self.move)

    def apply(self, state: LedgerState) -> None:
        move = self.move
        state.put_copy(CopyEntry(move.target_copy, CopyRole.IMPORTING, move.footprint, move))


class ImportStaged(BaseRecord, frozen=True):
    """The source has ended the run without a handoff, so its prepare is void."""

    copy: CopyId
    run_number: int

    def check(self, state: LedgerState) -> None:
        entry = _require_role(state, self.copy, *IMPORT_ROLES)
        if (_get_run_number(entry), entry.is_staged) > (self.run_number, False):
            raise AlreadyAppliedError(f"run_number={self.run_number} of {self.copy} was staged")

    def apply(self, state: LedgerState) -> None:
        entry = state.copies[self.copy]
        assert entry.move is not None
        move = replace(entry.move, run_number=self.run_number)
        state.put_copy(
            CopyEntry(self.copy, CopyRole.IMPORTING, entry.reservation, move, is_staged=True)
        )


class ImportResumed(BaseRecord, frozen=True):
    """Starts a later run. An old disk may lack the end of the earlier one."""

    move: MoveParameters

    def check(self, state: LedgerState) -> None:
        move = self.move
        entry = _require_role(state, move.target_copy, *IMPORT_ROLES)
        if _get_run_number(entry) >= move.run_number:
            raise AlreadyAppliedError(f"run_number={move.run_number} of {move.move_id} has started")
        if entry.is_staged:
            _require_inbound_slot(state, move)

    def apply(self, state: LedgerState) -> None:
        copy = self.move.target_copy
        reservation = state.copies[copy].reservation
        state.put_copy(CopyEntry(copy, CopyRole.IMPORTING, reservation, self.move))


class ReservationExtended(BaseRecord, frozen=True):
    copy: CopyId
    reservation: Footprint  # the new total

    def check(self, state: LedgerState) -> None:
        _require_role(state, self.copy, CopyRole.CREATING, *IMPORT_ROLES)

    def apply(self, state: LedgerState) -> None:
        entry = state.copies[self.copy]
        assert entry.reservation is not None
        state.put_copy(replace(entry, reservation=entry.reservation | self.reservation))


class ImportPrepared(BaseRecord, frozen=True):
    """The import equals the source's copy at `lsn`. It advances again if the source unfreezes."""

    copy: CopyId
    lsn: int
    token_hash: bytes
    source_generation: int = 0
    tenant_id: str = ""
    run_number: int = 0

    def check(self, state: LedgerState) -> None:
        """An earlier primary's prepare may have writes that were lost with that primary."""
        _require_durable(state)
        entry = _require_role(state, self.copy, *IMPORT_ROLES)
        if entry.is_staged or _get_run_number(entry) != self.run_number:
            raise StaleEpochError(f"copy {self.copy} is not in run_number={self.run_number}")
        generation = entry.source_generation
        if self.source_generation < generation:
            raise StaleEpochError(f"generation={generation} of the source has prepared {self.copy}")

    def apply(self, state: LedgerState) -> None:
        entry = state.copies[self.copy]
        if self.lsn >= entry.prepared_lsn:  # A delayed prepare must not invalidate the token.
            prepared = replace(
                entry, role=CopyRole.PREPARED, token_hash=self.token_hash, tenant_id=self.tenant_id
            )
            state.put_copy(
                replace(prepared, prepared_lsn=self.lsn, source_generation=self.source_generation)
            )


class PrepareRevoked(BaseRecord, frozen=True):
    """Voids the prepares of the source's earlier generations, and the tokens for them."""

    copy: CopyId
    source_generation: int

    def check(self, state: LedgerState) -> None:
        entry = _require_role(state, self.copy, *IMPORT_ROLES)
        if entry.source_generation >= self.source_generation:
            raise AlreadyAppliedError(f"generation={entry.source_generation} has used {self.copy}")

    def apply(self, state: LedgerState) -> None:
        entry = replace(state.copies[self.copy], token_hash=b"", prepared_lsn=0)
        state.put_copy(
            replace(entry, role=CopyRole.IMPORTING, source_generation=self.source_generation)
        )


class ImportActivated(BaseRecord, frozen=True):
    copy: CopyId
    token: bytes

    def check(self, state: LedgerState) -> None:
        if state.get_role(self.copy) in ACTIVATED_ROLES:
            raise AlreadyAppliedError(f"copy {self.copy} was activated")
        entry = _require_role(state, self.copy, CopyRole.PREPARED)
        if hash_token(self.token) != entry.token_hash:
            raise StaleEpochError(f"the handoff token is not valid for copy {self.copy}")

    def apply(self, state: LedgerState) -> None:
        _replace_entry(state, self.copy, CopyEntry(self.copy, CopyRole.ACTIVE))


class ExportStarted(BaseRecord, frozen=True):
    move: MoveParameters

    def check(self, state: LedgerState) -> None:
        move = self.move
        known = state.find_export(move) or state.find_staged_export(move)
        if (known and known.move.run_number >= move.run_number) or state.is_fenced(
            move.target_copy
        ):
            raise AlreadyAppliedError(f"move {move.move_id} has started or ended")
        _require_recent(state, self.catalog)
        _require_role(state, move.source_copy, CopyRole.ACTIVE)
        staged = state.staged_exports.get(move.tenant)
        if move.tenant in state.exports or (staged and staged is not known):
            raise MoveLimitError(f"tenant {move.tenant} has another open export")
        limit = _require_limits(state).max_outbound_moves
        if len(state.exports) >= limit:
            raise MoveLimitError(f"move {move.move_id} would exceed max_outbound_moves={limit}")

    def apply(self, state: LedgerState) -> None:
        state.staged_exports.pop(self.move.tenant, None)
        state.exports[self.move.tenant] = OpenExport(self.move)


class ExportStaged(BaseRecord, frozen=True):
    """Ends a run. The tenant is not frozen, and the driver has released what the export used."""

    move: MoveParameters
    blocker: str = ""

    def check(self, state: LedgerState) -> None:
        _require_running_export(state, self.move)

    def apply(self, state: LedgerState) -> None:
        export = state.exports.pop(self.move.tenant)
        state.staged_exports[self.move.tenant] = StagedExport(export.move, self.blocker)


class ExportPauseSet(BaseRecord, frozen=True):
    move: MoveParameters

    def check(self, state: LedgerState) -> None:
        export = state.find_export(self.move)
        if export is None or export.move.pause.version >= self.move.pause.version:
            raise AlreadyAppliedError(f"move {self.move.move_id} has ended or has this pause state")

    def apply(self, state: LedgerState) -> None:
        export = state.exports[self.move.tenant]
        export.move = replace(export.move, pause=self.move.pause)


class HandoffCommitted(BaseRecord, frozen=True):
    """The commit point of a move."""

    move: MoveParameters
    lsn: int | None = None  # at which the target is prepared
    time: float | None = None  # as in `Handoff`

    def check(self, state: LedgerState) -> None:
        _require_running_export(state, self.move)
        _require_role(state, self.move.source_copy, CopyRole.ACTIVE)

    def apply(self, state: LedgerState) -> None:
        move = self.move
        del state.exports[move.tenant]
        retired = CopyEntry(move.source_copy, CopyRole.RETIRED, move=move)
        _replace_entry(state, move.source_copy, retired)
        state.handoffs[move.tenant] = Handoff(
            move.epoch, move.target, self.lsn, self.time, move.run_number
        )
        state.raise_epoch_floor(move.target_copy)


class CopyFenced(HandoffCommitted, frozen=True):
    """Repeats a handoff that an old disk lacks. Only an operator deletes the fenced copy.

    For a tenant that was deleted, `move.epoch` equals `move.source_epoch`.
    """

    def check(self, state: LedgerState) -> None:
        _require_role(state, self.move.source_copy, *FENCEABLE_ROLES)

    def apply(self, state: LedgerState) -> None:
        move = self.move
        fenced = CopyEntry(move.source_copy, CopyRole.FENCED, move=move)
        _replace_entry(state, move.source_copy, fenced)
        state.raise_epoch_floor(move.target_copy)
        if move.epoch > move.source_epoch:
            state.handoffs[move.tenant] = Handoff(move.epoch, move.target)
        if export := state.exports.get(move.tenant) or state.staged_exports.get(move.tenant):
            ExportAborted(export.move, f"copy {move.source_copy} was fenced").apply(state)


class ExportAborted(BaseRecord, frozen=True):
    move: MoveParameters
    reason: str

    def check(self, state: LedgerState) -> None:
        export = state.find_export(self.move)
        is_running = export is not None and export.abort_reason is None
        is_open = is_running or state.find_staged_export(self.move)
        if state.is_fenced(self.move.target_copy) and not is_open:
            raise AlreadyAppliedError(f"move {self.move.move_id} was handed off or aborted")

    def apply(self, state: LedgerState) -> None:
        state.raise_epoch_floor(self.move.target_copy)
        if export := state.find_export(self.move):
            export.abort_reason = self.reason
        elif state.find_staged_export(self.move):
            del state.staged_exports[self.move.tenant]


class ExportClosed(BaseRecord, frozen=True):
    """The driver has released everything that an aborted export used."""

    move: MoveParameters

    def check(self, state: LedgerState) -> None:
        if not state.find_export(self.move):
            raise AlreadyAppliedError(f"move {self.move.move_id} was closed")

    def apply(self, state: LedgerState) -> None:
        del state.exports[self.move.tenant]


class DeletionStarted(BaseRecord, frozen=True):
    """Base of the records after which a copy is unusable. The copy need not exist."""

    copy: CopyId
    keep_data: bool = False

    def get_deletable_roles(self) -> tuple[CopyRole, ...]:
        raise NotImplementedError

    def check(self, state: LedgerState) -> None:
        role = state.get_role(self.copy)
        if role is CopyRole.DELETING or (role is None and state.is_fenced(self.copy)):
            raise AlreadyAppliedError(f"the deletion of copy {self.copy} has started")
        if role is not None:
            _require_role(state, self.copy, *self.get_deletable_roles())

    def apply(self, state: LedgerState) -> None:
        state.raise_epoch_floor(self.copy)
        if entry := state.copies.get(self.copy):
            state.put_copy(replace(entry, role=CopyRole.DELETING, keep_data=self.keep_data))


class ImportDiscarded(DeletionStarted, frozen=True):
    source_aborted: bool = False

    def get_deletable_roles(self) -> tuple[CopyRole, ...]:
        """The source may have committed the handoff of a prepared import."""
        return IMPORT_ROLES if self.source_aborted else (CopyRole.IMPORTING,)


class RetiredCopyDropped(DeletionStarted, frozen=True):
    erasure_revision: int = 0

    def get_deletable_roles(self) -> tuple[CopyRole, ...]:
        return (CopyRole.RETIRED,)

    def apply(self, state: LedgerState) -> None:
        super().apply(state)
        entry = state.copies.get(self.copy)
        if entry and self.erasure_revision > state.seal_revision:  # No unseal has overtaken it.
            state.put_copy(replace(entry, is_deferred=True))


class DeferralsEnded(BaseRecord, frozen=True):
    def apply(self, state: LedgerState) -> None:
        state.end_deferrals()


class TenantDeleted(DeletionStarted, frozen=True):
    remote_server: tuple[str, int] | None = None  # On a witness: the copy's server and incarnation.
    tenant_id: str | None = None  # on a witness

    def get_deletable_roles(self) -> tuple[CopyRole, ...]:
        return (CopyRole.CREATING, CopyRole.ACTIVE, CopyRole.FENCED)

    def check(self, state: LedgerState) -> None:
        if not self.remote_server:
            super().check(state)
            return
        _require_durable(state)  # Also for a repetition, whose sender may be erased next.
        if self._build_deletion(state) in state.deletions.get(self.copy.tenant, ()):
            raise AlreadyAppliedError(f"the deletion of copy {self.copy} is recorded")
        if self.copy in state.copies:
            raise StaleEpochError(f"copy {self.copy} is on this server")

    def apply(self, state: LedgerState) -> None:
        if deletion := self._build_deletion(state):
            tenant = self.copy.tenant
            state.deleted_epochs[tenant] = max(deletion.epoch, state.deleted_epochs.get(tenant, 0))
            state.deletions[tenant] = (*state.deletions.get(tenant, ()), deletion)
        super().apply(state)

    def _build_deletion(self, state: LedgerState) -> DeletionEvidence | None:
        """Return None if the record deletes only a copy that was not live."""
        if self.remote_server:
            return DeletionEvidence(*self.remote_server, self.copy.epoch, self.tenant_id)
        if state.get_role(self.copy) is not CopyRole.ACTIVE:
            return None
        return DeletionEvidence("", 0, self.copy.epoch, state.copies[self.copy].tenant_id)


class DeletionFinished(BaseRecord, frozen=True):
    copy: CopyId

    def check(self, state: LedgerState) -> None:
        _require_role(state, self.copy, CopyRole.DELETING)

    def apply(self, state: LedgerState) -> None:
        state.remove_copy(self.copy)


class CopyRevived(BaseRecord, frozen=True):
    """The data of `copy` becomes the active copy `revived`, because its peer is lost."""

    copy: CopyId
    revived: CopyId

    def check(self, state: LedgerState) -> None:
        if self.revived in state.copies:
            raise AlreadyAppliedError(f"copy {self.revived} exists")
        _require_unfenced(state, self.revived)
        _require_role(state, self.copy, *REVIVABLE_ROLES)

    def apply(self, state: LedgerState) -> None:
        _replace_entry(state, self.copy, CopyEntry(self.revived, CopyRole.ACTIVE))
        state.remove_copy(self.copy)
        state.raise_epoch_floor(self.copy)
        state.handoffs.pop(self.copy.tenant, None)


class CopyKept(BaseRecord, frozen=True):
    copy: CopyId

    def apply(self, state: LedgerState) -> None:
        if state.get_role(self.copy) in COMPLETE_INACTIVE_ROLES:
            state.put_copy(replace(state.copies[self.copy], is_kept=True))


class FloorsPruned(BaseRecord, frozen=True):
    """Forgets tenants whose workflows on this server had all ended at `revision`."""

    floors: dict[str, int]
    revision: int

    def check(self, state: LedgerState) -> None:
        if not self.floors and self.revision <= state.pruned_revision:
            raise AlreadyAppliedError(f"pruned_revision={state.pruned_revision} covers the record")

    def apply(self, state: LedgerState) -> None:
        state.pruned_revision = max(state.pruned_revision, self.revision)
        for tenant, floor in self.floors.items():
            if state.epoch_floors.get(tenant) == floor:
                del state.epoch_floors[tenant]
                state.handoffs.pop(tenant, None)
                state.deleted_epochs.pop(tenant, None)
                state.pruned_epoch = max(state.pruned_epoch, floor)


def _check_seal_revision(state: LedgerState, revision: int) -> None:
    if revision < state.seal_revision:
        raise RefusedError(f"revision={revision} is older than seal_revision={state.seal_revision}")


class SealSet(BaseRecord, frozen=True):
    sealed: bool
    revision: int

    def check(self, state: LedgerState) -> None:
        _check_seal_revision(state, self.revision)
        copies = [copy for copy, entry in state.copies.items() if not entry.is_deferred]
        if self.sealed and copies:
            raise RefusedError(
                f"cannot seal a server that holds {len(copies)} tenant copies, such as {copies[0]}"
            )
        if self.sealed:  # The next incarnation's ledger would not know that `fsync` is off.
            _require_durable(state)
        if not self.sealed and state.conversion_started:
            raise RefusedError("cannot unseal a server whose conversion has started")

    def apply(self, state: LedgerState) -> None:
        state.sealed, state.seal_revision = self.sealed, self.revision
        if not self.sealed:
            state.end_deferrals()


class ConversionStarted(BaseRecord, frozen=True):
    revision: int
    is_restart: bool = False  # for another hook than the one that finished the conversion

    def check(self, state: LedgerState) -> None:
        if state.conversion_started and not self.is_restart:
            raise AlreadyAppliedError("the conversion has started")
        _check_seal_revision(state, self.revision)
        if not state.sealed:
            raise RefusedError("cannot convert a server that is not sealed")

    def apply(self, state: LedgerState) -> None:
        state.conversion_started, state.conversion_finished = True, False


class ConversionFinished(BaseRecord, frozen=True):
    hook: str | None = None  # as `LedgerState.conversion_hook`

    def apply(self, state: LedgerState) -> None:
        state.conversion_finished, state.conversion_hook = True, self.hook


class UnsyncedEntered(BaseRecord, frozen=True):
    """Allows `fsync = off`, once in an incarnation. Without a prepare, no copy becomes active."""

    keeps_fsync: bool = False  # until `FsyncDisabled`

    def check(self, state: LedgerState) -> None:
        if state.sync_state is not None:
            raise AlreadyAppliedError(f"the server has sync_state={state.sync_state}")
        for entry in state.copies.values():
            _require_role(state, entry.copy, CopyRole.IMPORTING)
        if state.sealed:
            raise RefusedError("the server is sealed")

    def apply(self, state: LedgerState) -> None:
        state.sync_state, state.keeps_fsync = SyncState.UNSYNCED, self.keeps_fsync


class FsyncDisabled(BaseRecord, frozen=True):
    """Precedes the first request to turn `fsync` off. The sync then needs every instance."""

    def check(self, state: LedgerState) -> None:
        if state.sync_state is not SyncState.UNSYNCED:
            raise RefusedError(f"the server has sync_state={state.sync_state}, expected unsynced")
        if not state.keeps_fsync:
            raise AlreadyAppliedError("fsync may be off")

    def apply(self, state: LedgerState) -> None:
        state.keeps_fsync = False


class SyncStarted(BaseRecord, frozen=True):
    """No instance turns `fsync` off from now on. This also fences a delayed `UnsyncedEntered`."""

    def check(self, state: LedgerState) -> None:
        if state.sync_state in (SyncState.SYNCING, SyncState.DURABLE):
            raise AlreadyAppliedError(f"the server has sync_state={state.sync_state}")

    def apply(self, state: LedgerState) -> None:
        state.sync_state = SyncState.SYNCING if state.is_unsynced else SyncState.DURABLE


class SyncFinished(BaseRecord, frozen=True):
    """Every instance that may have run without `fsync` has synced, and has closed its phase."""

    def check(self, state: LedgerState) -> None:
        if state.sync_state is SyncState.DURABLE:
            raise AlreadyAppliedError("the server is durable")
        if state.sync_state is not SyncState.SYNCING:
            raise RefusedError(f"the server has sync_state={state.sync_state}, expected syncing")

    def apply(self, state: LedgerState) -> None:
        state.sync_state = SyncState.DURABLE


Record = (
    KeyGenerated
    | CatalogAdopted
    | CatalogBootFenced
    | RosterMerged
    | LimitsSet
    | CreationStarted
    | CreationFinished
    | ImportStarted
    | ImportStaged
    | ImportResumed
    | ReservationExtended
    | ImportPrepared
    | PrepareRevoked
    | ImportActivated
    | ImportDiscarded
    | ExportStarted
    | ExportStaged
    | ExportPauseSet
    | HandoffCommitted
    | CopyFenced
    | ExportAborted
    | ExportClosed
    | RetiredCopyDropped
    | DeferralsEnded
    | TenantDeleted
    | DeletionFinished
    | CopyRevived
    | CopyKept
    | FloorsPruned
    | SealSet
    | ConversionStarted
    | ConversionFinished
    | UnsyncedEntered
    | SyncStarted
    | SyncFinished
    | FsyncDisabled
)
