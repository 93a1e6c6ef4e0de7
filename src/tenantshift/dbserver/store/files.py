"""Runs the jobs that change a member's tenant directories, one at a time for each copy."""

import asyncio
import contextlib
import functools
from collections.abc import Iterable
from typing import NamedTuple

import structlog

from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.retry import retry_transient_errors
from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.messages import (
    DeleteJob,
    FlushJob,
    InspectJob,
    Job,
    PullJob,
    SeedJob,
)
from tenantshift.dbserver.jobs.runner import JobExecutor
from tenantshift.dbserver.store.copy import TenantCopy, estimate_change_bytes
from tenantshift.dbserver.store.state import MemberStore
from tenantshift.dbserver.store.table_cache import TableCache
from tenantshift.dbserver.tables.manifest import (
    MANIFEST_NAME,
    get_copy_directory,
    list_copy_directories,
)
from tenantshift.handoff.records import IMPORT_ROLES
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.types import CopyId, Footprint

# A job of at most this size costs less than starting a worker process.
_MAX_INLINE_FOOTPRINT = Footprint(file_count=32, size_bytes=256 * 1024)
_MAX_FLUSH_BYTES = 4 * 1024 * 1024
SLOW_JOB_SECONDS = 1.0
"""After this, other copies' writes and flushes no longer wait for a job, such as a compaction."""

logger = structlog.get_logger()


class _RunningJob(NamedTuple):
    job: Job
    task: asyncio.Task[None]


class FileManager:
    """Does nothing before `resume`, because the disk may be ahead of a log that is being replayed.

    The ledger bounds the files of the primary. A standby that has lagged may still hold files
    that the ledger has released, so it finishes its deletions before it creates a file.
    """

    def __init__(
        self,
        store: MemberStore,
        disk: Disk,
        cache: TableCache,
        inline: JobExecutor,
        workers: JobExecutor,
    ) -> None:
        self._store = store
        self._disk = disk
        self._cache = cache
        self._inline = inline
        self._workers = workers
        self._jobs: dict[CopyId, _RunningJob] = {}
        self._releases: dict[CopyId, asyncio.Task[None]] = {}
        self._blocking_releases: dict[CopyId, asyncio.Task[None]] = {}
        self._obsolete_copies: list[CopyId] = []
        self._postponed_copies: dict[CopyId, None] = {}  # that lack placeholders
        self.is_resumed = False
        self.is_primary = False

    def resume(self) -> None:
        """Start working, and release the directories that belong to no copy."""
        if self.is_resumed:
            return
        self.is_resumed = True
        found = dict.fromkeys(list_copy_directories(self._disk))
        self._obsolete_copies = [copy for copy in found if copy not in self._store.copies]
        successors = {copy.revived_from: copy.id for copy in self._store.copies.values()}
        for copy in self._obsolete_copies:
            self.release_directory(copy, successor=successors.get(copy))
        self._postponed_copies.clear()
        for stored in self._store.copies.values():
            is_missing, files = stored.id not in found, stored.file_summary
            if is_missing and files.lsn > 0:
                self._store.mark_corrupt(stored, MANIFEST_NAME)
            elif is_missing or stored.summary.table_count > files.table_count:
                self._postponed_copies[stored.id] = None
        self.create_postponed_placeholders()
        self._store.repair_needed.set()

    async def suspend(self) -> None:
        """Stop all work on the disk."""
        self.is_resumed = False
        await cancel_tasks(*(job.task for job in self._jobs.values()), *self._releases.values())

    def end_primary_role(self) -> None:
        """The next primary may finish the running deletions first, and reuse their budget."""
        self.is_primary = False
        self._blocking_releases |= self._releases

    def has_obsolete_copies(self) -> bool:
        self._obsolete_copies = [copy for copy in self._obsolete_copies if copy in self._releases]
        return bool(self._obsolete_copies)

    def select_executor(self, footprint: Footprint | None) -> JobExecutor:
        """`footprint` is the size of the work, or None if that is unknown."""
        is_small = footprint and footprint | _MAX_INLINE_FOOTPRINT == _MAX_INLINE_FOOTPRINT
        return self._inline if is_small else self._workers

    def get_copied_bytes(self, copy: CopyId) -> int:
        return self._inline.get_copied_bytes(copy) or self._workers.get_copied_bytes(copy)

    def get_running_job(self, copy: CopyId) -> Job | None:
        return self._jobs[copy].job if copy in self._jobs else None

    async def cancel_job(self, copy: CopyId) -> None:
        if copy in self._jobs:
            await cancel_tasks(self._jobs[copy].task)

    async def join_job(self, job: Job, wait_seconds: float | None = None) -> None:
        """Start `job` unless its copy has a running job, then wait for whichever runs.

        The job outlives the call. Check the copy afterwards, and call again if necessary.
        """
        self._require_resumed()
        if job.copy not in self._jobs:
            task = asyncio.create_task(self._run_job(job))
            task.add_done_callback(functools.partial(self._finish_job, job))
            self._jobs[job.copy] = _RunningJob(job, task)
        task = self._jobs[job.copy].task
        await asyncio.wait([task], timeout=wait_seconds)
        if task.done() and not task.cancelled():
            task.result()

    async def flush_changes(self, copy: TenantCopy, max_count: int | None = None) -> None:
        """Write the oldest changes of `copy`, which has some, to its files. See `join_job`."""
        changes = next(split_batches(copy.changes, _MAX_FLUSH_BYTES, estimate_change_bytes))[
            :max_count
        ]
        state = self._store.ledger.state
        is_moving = state.has_export(copy.id.tenant) or state.get_role(copy.id) in IMPORT_ROLES
        await self.join_job(FlushJob(copy.id, changes, may_compact=not is_moving))

    async def flush_backlog(self, copy: TenantCopy) -> None:
        """Flush all changes of `copy`, unless memory may hold the only intact copy of one."""
        if self._store.has_replicated_changes():
            await self.flush_through(copy.id, copy.summary.lsn)

    async def flush_through(self, copy_id: CopyId, lsn: int) -> None:
        """Return once the copy's durable manifest has reached `lsn`."""
        while (copy := self._store.get_copy(copy_id)).has_manifest():
            if copy.file_summary.lsn >= lsn:
                return
            if copy.summary.lsn < lsn:
                break
            requested_count = max(1, copy.count_changes_through(lsn))
            is_replicated = self._store.has_replicated_changes()
            await self.flush_changes(copy, None if is_replicated else requested_count)
        raise UnavailableError(f"this member lacks copy {copy_id} at lsn={lsn}")

    async def _run_job(self, job: Job) -> None:
        copy = self._store.get_copy(job.copy)
        record_slow_job = functools.partial(self._store.record_slow_job, copy)
        timer = asyncio.get_running_loop().call_later(
            SLOW_JOB_SECONDS, lambda: record_slow_job(is_running=True)
        )
        try:
            await self._execute_job(job)
        finally:
            timer.cancel()
            record_slow_job(is_running=False)

    async def _execute_job(self, job: Job) -> None:
        if self._blocking_releases and not _only_appends(job):
            await asyncio.wait(list(self._blocking_releases.values()))
        copy = self._store.get_copy(job.copy)
        try:
            summary = await self.select_executor(_estimate_work(job, copy)).run_job(job)
        except CorruptDataError:
            if not isinstance(job, PullJob):  # There the sender is at fault.
                self._store.mark_corrupt(copy, MANIFEST_NAME)
            raise
        except TenantshiftError as error:
            if isinstance(job, FlushJob):
                self._store.record_flush_failure(copy, error)
            raise
        if isinstance(job, FlushJob):
            await self._cache.index_flushed_changes(copy, job.changes)
        if job.copy in self._store.copies:
            repaired_files = (
                (MANIFEST_NAME, *job.corrupt_tables) if isinstance(job, PullJob) else ()
            )
            self._store.record_files(copy, summary, repaired_files)

    def _finish_job(self, job: Job, task: asyncio.Task[None]) -> None:
        del self._jobs[job.copy]
        if not task.cancelled() and (error := task.exception()):
            _log_failure(job, error)

    def create_placeholders(self, copy: CopyId, tables: Iterable[str] = ()) -> None:
        """Create the copy's directory and empty table files, as soon as that is safe.

        No data depends on them: the first flush creates what is missing, and syncs it.
        """
        if not self.is_resumed or self._blocking_releases:
            self._postponed_copies[copy] = None
            return
        directory = get_copy_directory(copy)
        try:
            self._disk.create_directory(directory)
            for table in tables:
                self._disk.close_file(self._disk.open_file(f"{directory}/{table}", create=True))
        except OSError:
            self._postponed_copies[copy] = None
            self._store.repair_needed.set()

    def create_postponed_placeholders(self) -> bool:
        """Return whether none is left."""
        postponed, self._postponed_copies = self._postponed_copies, {}
        for copy in filter(None, map(self._store.copies.get, postponed)):
            self.create_placeholders(copy.id, copy.latest_changes)
        return not self._postponed_copies

    def release_directory(
        self, copy: CopyId, footprint: Footprint | None = None, successor: CopyId | None = None
    ) -> None:
        """Delete the directory of a copy that has left the store, or rename it to `successor`."""
        self._cache.discard_large_indexes(copy)
        if not self.is_resumed or copy in self._releases:
            return
        task = asyncio.create_task(self._release_directory(copy, footprint, successor))
        task.add_done_callback(lambda _: self._finish_release(copy))
        self._releases[copy] = task
        if successor or not self.is_primary:
            self._blocking_releases[copy] = task

    async def _release_directory(
        self, copy: CopyId, footprint: Footprint | None, successor: CopyId | None
    ) -> None:
        await self.cancel_job(copy)
        if successor:
            with contextlib.suppress(FileNotFoundError):
                self._disk.rename_file(get_copy_directory(copy), get_copy_directory(successor))
        job = DeleteJob(copy)  # After a rename it only syncs the parent directory.
        await retry_transient_errors(
            lambda: self.select_executor(footprint).run_job(job),
            functools.partial(_log_failure, job),
        )

    def _finish_release(self, copy: CopyId) -> None:
        del self._releases[copy]
        if self._blocking_releases.pop(copy, None) and not self._blocking_releases:
            self.create_postponed_placeholders()

    async def wait_for_deletion(self, copy: CopyId, wait_seconds: float) -> bool:
        """Return whether the directory of `copy` is durably gone."""
        if copy in self._releases:
            await asyncio.wait([self._releases[copy]], timeout=wait_seconds)
        self._require_resumed()
        if copy in self._store.copies:
            raise UnavailableError(f"this member has not applied the deletion of {copy}")
        return copy not in self._releases

    def _require_resumed(self) -> None:
        if not self.is_resumed:
            raise UnavailableError("this member has not caught up with the log")


def _only_appends(job: Job) -> bool:
    return isinstance(job, FlushJob) and not any(change.creates_table for change in job.changes)


def _estimate_work(job: Job, copy: TenantCopy) -> Footprint:
    match job:
        case PullJob():
            return job.footprint
        case SeedJob():
            return Footprint(job.table_count, job.size_bytes)
        case InspectJob():
            return Footprint()
    return copy.summary.footprint + Footprint(size_bytes=copy.change_bytes)


def _log_failure(job: Job, error: BaseException) -> None:
    logger.warning("file_job_failed", job=type(job).__name__, copy=str(job.copy), error=repr(error))
