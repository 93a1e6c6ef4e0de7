"""One tenant copy on one member: table files up to some LSN, and later changes in memory."""

import bisect
import operator
from collections.abc import Iterator

from msgspec import Struct

from tenantshift.dbserver.tables.manifest import MANIFEST_NAME, CopySummary
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.protocol.types import CopyId

_CHANGE_OVERHEAD_BYTES = 384  # of the Python objects that hold one change


def estimate_change_bytes(change: RowChange) -> int:
    return _CHANGE_OVERHEAD_BYTES + len(change.key) + len(change.value or b"")


class StoredCopy(Struct, frozen=True, array_like=True):
    """A copy in a checkpoint or snapshot."""

    id: CopyId
    summary: CopySummary = CopySummary()
    changes: list[RowChange] = []
    file_summary: CopySummary = CopySummary()
    revived_from: CopyId | None = None


class TenantCopy:
    """Committed data only. `summary` is replicated; how much of it is in files is up to a member.

    The files may overlap `changes`, because a reader prefers the changes.
    """

    __slots__ = (
        "change_bytes",
        "changes",
        "corrupt_files",
        "file_summary",
        "has_slow_job",
        "id",
        "is_delayed",
        "latest_changes",
        "revived_from",
        "summary",
        "unreadable_files",
    )

    def __init__(self, stored: StoredCopy) -> None:
        self.id = stored.id
        self.summary = stored.summary
        self.file_summary = stored.file_summary  # of a manifest known to be durable here
        self.revived_from = stored.revived_from  # whose directory this copy takes over
        self.corrupt_files: tuple[str, ...] = ()
        self.unreadable_files: tuple[str, ...] = ()  # had an I/O error, which may be temporary
        self.changes: list[RowChange] = []  # without a gap, ending at `summary.lsn`
        self.latest_changes: dict[str, dict[bytes, RowChange]] = {}  # by table and key
        self.change_bytes = 0
        self.has_slow_job = False
        self.is_delayed = False  # whether its changes count in `MemberStore.delayed_bytes`
        for change in stored.changes:
            self._retain_change(change)

    @property
    def base_lsn(self) -> int:
        """The LSN that the files must have reached."""
        return self.changes[0].previous_lsn if self.changes else self.summary.lsn

    def has_manifest(self) -> bool:
        return self.file_summary.lsn >= self.base_lsn and MANIFEST_NAME not in self.corrupt_files

    def is_complete(self) -> bool:
        return self.has_manifest() and not self.corrupt_files

    def build_stored_copy(self) -> StoredCopy:
        return StoredCopy(self.id, self.summary, self.changes, self.file_summary, self.revived_from)

    def count_changes_through(self, lsn: int) -> int:
        return bisect.bisect_right(self.changes, lsn, key=operator.attrgetter("lsn"))

    def iterate_changes(self, after_lsn: int) -> Iterator[RowChange]:
        """`after_lsn` is at least `base_lsn`. Consume the iterator without suspending."""
        indexes = range(self.count_changes_through(after_lsn), len(self.changes))
        return map(self.changes.__getitem__, indexes)

    def add_change(self, change: RowChange) -> int:
        """Return the increase of `change_bytes`."""
        self.summary = self.summary.add_change(change)
        return self._retain_change(change)

    def _retain_change(self, change: RowChange) -> int:
        self.changes.append(change)
        self.latest_changes.setdefault(change.table, {})[change.key] = change
        byte_count = estimate_change_bytes(change)
        self.change_bytes += byte_count
        return byte_count

    def release_changes(self, last_lsn: int) -> None:
        """Forget the changes up to `last_lsn`."""
        count = self.count_changes_through(last_lsn)
        for change in self.changes[:count]:
            self.change_bytes -= estimate_change_bytes(change)
            table_changes = self.latest_changes[change.table]
            if table_changes[change.key] is change:
                del table_changes[change.key]
                if not table_changes:
                    del self.latest_changes[change.table]
        del self.changes[:count]
