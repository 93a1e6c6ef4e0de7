"""Combines another member's snapshot with the data that this member already holds.

A snapshot omits the changes that its sender has flushed. The sender's files may be damaged, so a
member keeps its own copy of those changes instead of fetching them again.
"""

import contextlib
import itertools
from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.messages import FlushJob
from tenantshift.dbserver.jobs.runner import JobExecutor
from tenantshift.dbserver.store.copy import StoredCopy, TenantCopy
from tenantshift.dbserver.store.log_records import ChangesImported, RowWritten, decode_log_record
from tenantshift.dbserver.store.state import Snapshot, Store
from tenantshift.dbserver.tables.manifest import CopySummary
from tenantshift.dbserver.tables.records import Change
from tenantshift.protocol.types import CopyId
from tenantshift.replication.wal_format import LogEntry

_CONCURRENT_FLUSH_COUNT = 8


async def merge_snapshot(
    remote: Snapshot, store: Store, unapplied: Sequence[LogEntry], executor: JobExecutor
) -> Snapshot:
    """Return the state of `remote`, in terms of this member's files. No other job may run."""
    logged = _collect_committed_changes(remote, unapplied)
    copies = await map_concurrently(
        lambda copy: _merge_copy(copy, store.copies.get(copy.id), logged[copy.id], executor),
        remote.copies,
        _CONCURRENT_FLUSH_COUNT,
    )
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


async def _merge_copy(
    remote: StoredCopy, own: TenantCopy | None, logged: list[Change], executor: JobExecutor
) -> StoredCopy:
    """Keep the local changes in memory, or in the files if a gap separates them from `remote`."""
    if own is None:
        return replace(remote, file_summary=CopySummary())
    by_lsn = {change.lsn: change for change in (*logged, *own.changes, *remote.changes)}
    lsns = itertools.takewhile(by_lsn.__contains__, itertools.count(own.base_lsn + 1))
    changes = [by_lsn[lsn] for lsn in lsns]
    if own.summary.add_changes(changes) == remote.summary:
        return replace(remote, changes=changes, file_summary=own.file_summary)
    # The directory of a revived copy may not have its new name yet.
    if changes and own.has_manifest() and own.revived_from is None:
        with contextlib.suppress(CorruptDataError):
            await executor.run_job(FlushJob(own.id, changes, may_compact=False))
    return replace(remote, file_summary=own.file_summary)
