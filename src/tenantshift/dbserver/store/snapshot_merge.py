"""Combines another member's snapshot with the data that this member already holds.

A snapshot omits the changes that its sender has flushed. The sender's files may be damaged, so a
member keeps its own copy of those changes instead of fetching them again.
"""

import contextlib
from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.messages import DeleteJob, FlushJob, Job
from tenantshift.dbserver.jobs.runner import JobExecutor
from tenantshift.dbserver.store.copy import StoredCopy, TenantCopy
from tenantshift.dbserver.store.log_records import ChangesImported, RowWritten, decode_log_record
from tenantshift.dbserver.store.state import MemberSnapshot, MemberStore
from tenantshift.dbserver.tables.manifest import list_copy_directories
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.protocol.types import CopyId
from tenantshift.replication.wal_format import LogEntry

_CONCURRENT_JOB_COUNT = 4


def merge_snapshot(
    remote: MemberSnapshot, store: MemberStore, unapplied: Sequence[LogEntry]
) -> tuple[MemberSnapshot, list[FlushJob]]:
    """Return the state of `remote` in terms of this member's files, and the jobs to run first.

    Local changes stay in memory. If a gap separates them from those of `remote`, a job stores them.
    """
    logged = _collect_committed_changes(remote, unapplied)
    copies, jobs = [], []
    for copy in remote.copies:
        own = store.copies.get(copy.id) or TenantCopy(StoredCopy(copy.id))
        changes = _chain_changes(own.base_lsn, [*logged[copy.id], *own.changes, *copy.changes])
        if own.summary.add_changes(changes) != copy.summary:
            # The directory of a revived copy may not have its new name yet.
            if changes and own.has_manifest() and copy.revived_from is None:
                jobs.append(FlushJob(copy.id, changes, may_compact=False))
            changes = copy.changes
        copies.append(replace(copy, changes=changes, file_summary=own.file_summary))
    return replace(remote, copies=copies), jobs


async def flush_before_snapshot(
    jobs: Sequence[FlushJob], snapshot: MemberSnapshot, disk: Disk, executor: JobExecutor
) -> None:
    """A flush can create files, so the obsolete copies are deleted first. No other job may run."""
    if not jobs:
        return
    kept = {copy_id for copy in snapshot.copies for copy_id in (copy.id, copy.revived_from)}
    deletions = [DeleteJob(copy) for copy in list_copy_directories(disk) if copy not in kept]

    async def run_job(job: Job) -> None:
        with contextlib.suppress(CorruptDataError):
            await executor.run_job(job)

    await map_concurrently(run_job, deletions, _CONCURRENT_JOB_COUNT)
    await map_concurrently(run_job, jobs, _CONCURRENT_JOB_COUNT)


def _chain_changes(base_lsn: int, changes: Sequence[RowChange]) -> list[RowChange]:
    """Return the changes that follow `base_lsn` without a gap, in order."""
    successors = {change.previous_lsn: change for change in changes}
    chain: list[RowChange] = []
    while change := successors.get(chain[-1].lsn if chain else base_lsn):
        chain.append(change)
    return chain


def _collect_committed_changes(
    remote: MemberSnapshot, entries: Sequence[LogEntry]
) -> defaultdict[CopyId, list[RowChange]]:
    changes: defaultdict[CopyId, list[RowChange]] = defaultdict(list)
    for entry in entries:
        if entry.position.index > remote.committed_indexes.get(entry.position.generation, 0):
            continue
        for record in map(decode_log_record, entry.records):
            if isinstance(record, RowWritten):
                changes[record.copy].append(record.change)
            elif isinstance(record, ChangesImported):
                changes[record.copy] += record.changes
    return changes
