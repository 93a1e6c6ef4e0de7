"""The effect of each committed record on the store. It is the same on every member."""

from collections.abc import Callable

from tenantshift.dbserver.store.copy import StoredCopy
from tenantshift.dbserver.store.files import FileManager
from tenantshift.dbserver.store.log_records import (
    ChangesImported,
    Decision,
    FilesInstalled,
    RowWritten,
)
from tenantshift.dbserver.store.state import MemberStore
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.handoff import records
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.types import CopyId, CopyRole, Footprint


class RecordApplier:
    """Applying a record reads no file, so a member follows the log even while it lacks files."""

    def __init__(
        self, store: MemberStore, files: FileManager, on_unseal: Callable[[], None]
    ) -> None:
        self._store = store
        self._files = files
        self._on_unseal = on_unseal

    def apply_write(self, record: RowWritten) -> bool:
        """Return False if the write has no effect: its copy is not active, or not at its LSN."""
        if self._store.ledger.state.get_role(record.copy) is not CopyRole.ACTIVE:
            return False
        is_next = self._store.copies[record.copy].summary.lsn == record.change.previous_lsn
        self._apply_change(record.copy, record.change)
        return is_next

    def apply_record(
        self, record: ChangesImported | FilesInstalled | Decision
    ) -> RefusedError | None:
        """Return the reason if the ledger refuses a decision."""
        get_role = self._store.ledger.state.get_role
        match record:
            case ChangesImported() if get_role(record.copy) in records.IMPORT_ROLES:
                for change in record.changes:
                    self._apply_change(record.copy, change)
            case FilesInstalled() if record.copy in self._store.copies:
                self._store.advance_base(self._store.copies[record.copy], record.summary)
            case Decision():
                try:
                    self._store.ledger.apply_record(record.record)
                except RefusedError as error:
                    return error
                self._follow_ledger(record.record)
        return None

    def _apply_change(self, copy_id: CopyId, change: RowChange) -> None:
        self._store.apply_change(self._store.copies[copy_id], change)
        if change.creates_table:
            self._files.create_placeholders(copy_id, [change.table])

    def _follow_ledger(self, record: records.Record) -> None:
        store = self._store
        match record:
            case records.CreationStarted():
                self._add_empty_copy(record.spec.copy)
            case records.ImportStarted():
                self._add_empty_copy(record.move.target_copy)
            case records.CreationFinished() | records.ImportActivated():
                store.count_usage(store.copies[record.copy])
            case records.DeletionStarted() if record.copy in store.copies:
                footprint = store.remove_copy(record.copy).summary.footprint
                # The summary of an unfinished import or creation does not count its files yet.
                reservation = store.ledger.state.copies[record.copy].reservation or Footprint()
                self._files.release_directory(record.copy, footprint | reservation)
            case records.DeletionFinished():
                store.release_usage(record.copy)
            case records.CopyRevived():
                self._revive_copy(record.copy, record.revived)
            case records.SealSet(sealed=False):
                self._on_unseal()

    def _add_empty_copy(self, copy_id: CopyId) -> None:
        self._store.add_copy(StoredCopy(copy_id))
        self._files.create_placeholders(copy_id)

    def _revive_copy(self, copy_id: CopyId, revived: CopyId) -> None:
        store = self._store
        copy = store.remove_copy(copy_id)
        store.release_usage(copy_id)
        store.add_copy(StoredCopy(revived, copy.summary, copy.changes, revived_from=copy_id))
        store.count_usage(store.copies[revived])
        self._files.release_directory(copy_id, successor=revived)
