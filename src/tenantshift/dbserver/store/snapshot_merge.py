"""Combines another member's snapshot with the data that this member already holds.

A snapshot omits the changes that its sender has flushed. The sender's files may be damaged, so a
member keeps its own copy of those changes instead of fetching them again.
"""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from tenantshift.dbserver.store.copy import StoredCopy, TenantCopy
from tenantshift.dbserver.store.log_records import ChangesImported, RowWritten, decode_log_record
from tenantshift.dbserver.store.state import Snapshot, Store
from tenantshift.dbserver.tables.manifest import CopySummary
from tenantshift.dbserver.tables.records import Change
from tenantshift.protocol.types import CopyId
from tenantshift.replication.wal_format import LogEntry


def merge_snapshot(remote: Snapshot, store: Store, unapplied: Sequence[LogEntry]) -> Snapshot:
    """Return the state of `remote`, in terms of this member's files."""
    logged = _collect_committed_changes(remote, unapplied)
    copies = [
        _merge_copy(copy, store.copies.get(copy.id), logged[copy.id]) for copy in remote.copies
    ]
    return replace(remote, copies=copies)


def _collect_committed_changes(
    remote: Snapshot, entries: Sequence[LogEntry]
) -> defaultdict[CopyId, list[Change]]:
    changes: defaultdict[CopyId, list[Change]] = defaultdict(list)
    for entry in entries:
        if entry.position.index > remote.committed_indexes.get(entry.position.generation, 0):
            continue
        for record in map(decode_log_record, entry.records):
            if isinstance(record, RowWritten):
                changes[record.copy].append(record.change)
            elif isinstance(record, ChangesImported):
                changes[record.copy] += record.changes
    return changes


def _merge_copy(remote: StoredCopy, own: TenantCopy | None, logged: list[Change]) -> StoredCopy:
    """Keep the local changes unless a gap separates them from those of `remote`."""
    if own is None:
        return replace(remote, file_summary=CopySummary())
    by_lsn = {change.lsn: change for change in (*logged, *own.changes, *remote.changes)}
    changes = [by_lsn[lsn] for lsn in sorted(by_lsn) if lsn > own.base_lsn]
    if own.summary.add_changes(changes) != remote.summary:
        changes = remote.changes
    return replace(remote, changes=changes, file_summary=own.file_summary)
