"""Runs jobs in the current process."""

import asyncio
from typing import Protocol

from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.jobs.context import JobContext
from tenantshift.dbserver.jobs.delete import delete_directory
from tenantshift.dbserver.jobs.flush import flush_changes
from tenantshift.dbserver.jobs.messages import (
    DeleteJob,
    FlushJob,
    InspectJob,
    Job,
    PullJob,
    ReadTables,
    SeedJob,
)
from tenantshift.dbserver.jobs.pacer import Pace, Pacer
from tenantshift.dbserver.jobs.pull import pull_tables
from tenantshift.dbserver.jobs.read_limiter import ReadLimiter
from tenantshift.dbserver.jobs.seed import seed_tables
from tenantshift.dbserver.jobs.send import read_tables
from tenantshift.dbserver.jobs.traffic import TrafficMonitor
from tenantshift.dbserver.tables.manifest import CopySummary, get_copy_directory, read_manifest
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.network import Network
from tenantshift.protocol.types import CopyId

_SENT_BYTES_PER_CPU_SECOND = 200e6  # Encrypting and sending cost more than reading.


class JobExecutor(Protocol):
    traffic: TrafficMonitor

    async def run_job(self, job: Job) -> CopySummary:
        """Return the summary of the copy's durable manifest after `job`.

        However the call ends, even by cancellation, the job no longer touches the disk.
        """

    def prepare_reads(self) -> None:
        """Start a process for `ReadTables`, at the same time as the receiver starts its own."""

    async def get_read_address(self) -> str:
        """Return the address of a process that serves `ReadTables`."""

    def get_copied_bytes(self, copy: CopyId) -> int:
        """Return how many bytes the running pull of `copy` has stored, or 0."""


class JobRunner:
    """The `JobExecutor` of the process that serves RPC at `address`."""

    def __init__(self, disk: Disk, network: Network, address: str) -> None:
        self.traffic = TrafficMonitor()
        self._disk = disk
        self._network = network
        self._address = address
        self._contexts: dict[CopyId, JobContext] = {}
        self._limiter = ReadLimiter()
        self.read_pacer = Pacer()
        self._read_lock = asyncio.Lock()  # Bounds the reads in flight with a cold page cache.
        self._unpaced_read_lock = asyncio.Lock()

    async def run_job(self, job: Job, pace: Pace | None = None) -> CopySummary:
        context = JobContext(self._disk, self._network, Pacer(pace), self._limiter)
        self._contexts[job.copy] = context
        try:
            return await _dispatch_job(context, job)
        except OSError as error:
            raise UnavailableError(f"{type(job).__name__} of {job.copy} failed: {error}") from error
        finally:
            del self._contexts[job.copy]

    def set_pace(self, copy: CopyId, pace: Pace) -> None:
        if context := self._contexts.get(copy):
            context.pacer.set_pace(pace)

    async def read_tables(self, request: ReadTables) -> list[bytes]:
        if not request.is_paced:
            async with self._unpaced_read_lock:
                return await read_tables(self._disk, request)
        if not self._read_lock.locked():
            self.read_pacer.reset_busy_time()
        async with self._read_lock:
            chunks = await read_tables(self._disk, request)
            self.read_pacer.add_busy_time(sum(map(len, chunks)) / _SENT_BYTES_PER_CPU_SECOND)
            await self.read_pacer.finish_batch()
            return chunks

    def prepare_reads(self) -> None:
        """This process serves them."""

    async def get_read_address(self) -> str:
        return self._address

    def get_copied_bytes(self, copy: CopyId) -> int:
        return self._contexts[copy].copied_bytes if copy in self._contexts else 0


async def _dispatch_job(context: JobContext, job: Job) -> CopySummary:
    match job:
        case FlushJob():
            return await flush_changes(context, job)
        case PullJob():
            return await pull_tables(context, job)
        case SeedJob():
            return await seed_tables(context, job)
        case InspectJob():
            return await _inspect_files(context.disk, job.copy)
        case DeleteJob():
            await delete_directory(context.disk, context.pacer, get_copy_directory(job.copy))
            return CopySummary()


async def _inspect_files(disk: Disk, copy: CopyId) -> CopySummary:
    summary = read_manifest(disk, copy).summary
    if summary.lsn > 0:  # A crash may have come between the manifest's rename and its sync.
        await disk.sync_paths([get_copy_directory(copy)])
    return summary
