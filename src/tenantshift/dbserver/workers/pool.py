"""Starts a member's worker processes on demand, gives them jobs and paces them."""

import asyncio
import contextlib
import math
import os
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

import msgspec

from tenantshift.concurrency.tasks import discard_future
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.dbserver.jobs.messages import FlushJob, Job
from tenantshift.dbserver.jobs.pacer import Pace
from tenantshift.dbserver.jobs.traffic import (
    LEVEL_TOLERANCE,
    UPDATE_INTERVAL_SECONDS,
    PacingLevel,
    TrafficMonitor,
)
from tenantshift.dbserver.os_disk import OsDisk
from tenantshift.dbserver.settings import MAX_WORKER_COUNT, DbServerSettings
from tenantshift.dbserver.tables.manifest import CopySummary
from tenantshift.dbserver.workers.messages import (
    CancelJob,
    RunJob,
    SetJobPace,
    SetReadPace,
    WorkerSettings,
)
from tenantshift.dbserver.workers.pacing import MAX_WINDOW, compute_job_pace, compute_read_pace
from tenantshift.dbserver.workers.process import WorkerProcess
from tenantshift.protocol.errors import OutcomeUnknownError, TenantshiftError, UnreachableError
from tenantshift.protocol.network import Network
from tenantshift.protocol.types import CopyId

_MIN_WORKER_LIMIT = 2
_FULL_LOAD = 16  # of a job that keeps a worker's interpreter busy
_READ_LOAD = 4
_FLUSH_LOAD = 4
_ASSUMED_READ_SECONDS = 1.0  # for which one transfer counts in its worker's load
_READ_IDLE_SECONDS = 10.0  # without a read, after which a worker's reads are no longer paced
_POLL_INTERVAL_SECONDS = 0.5
_RESPONSE_TIMEOUT_SECONDS = 30.0
_JOB_TIMEOUT_SECONDS = 86_400.0  # Polling detects a worker that hangs.
_PROBE_INTERVAL_SECONDS = 0.02
_PROBE_WEIGHT = 2


@dataclass
class _WorkerJob:
    job: Job
    pace: Pace
    copied_bytes: int = 0
    wakeup: Wakeup = field(default_factory=Wakeup)


class ProcessPool:
    """A `JobExecutor` with no process while the member has no bulk work."""

    def __init__(
        self, settings: DbServerSettings, network: Network, disk: OsDisk, lock_descriptor: int
    ) -> None:
        """Workers inherit `lock_descriptor`, so the data directory is locked until all are gone."""
        self.traffic = TrafficMonitor(settings.pacing_delay_ms / 1000)
        self._network = network
        self._disk = disk
        self._lock_descriptor = lock_descriptor
        self._settings = settings
        worker_count = min(MAX_WORKER_COUNT, max(_MIN_WORKER_LIMIT, len(os.sched_getaffinity(0))))
        self._ports = settings.worker_ports[:worker_count] or (0,) * worker_count
        self._workers: dict[int, WorkerProcess] = {}  # by index in `_ports`
        self._jobs: dict[CopyId, _WorkerJob] = {}
        self._read_pacers: dict[WorkerProcess, asyncio.Task[None]] = {}
        self._pacing_task: asyncio.Task[None] | None = None
        self._probe: asyncio.Task[None] | None = None

    async def run_job(self, job: Job) -> CopySummary:
        load = _FLUSH_LOAD if isinstance(job, FlushJob) else _FULL_LOAD
        self._jobs[job.copy] = _WorkerJob(job, Pace())
        self._assign_paces()
        if self._pacing_task is None or self._pacing_task.done():
            self._pacing_task = asyncio.create_task(self._pace_jobs())
        try:
            with self._occupy_worker(load) as worker, contextlib.ExitStack() as cleanup:
                if isinstance(job, FlushJob):  # Writes wait for it.
                    cleanup.callback(asyncio.create_task(worker.kill_when_stopped()).cancel)
                return await self._supervise_job(worker, self._jobs[job.copy])
        finally:
            del self._jobs[job.copy]
            self._assign_paces()

    def prepare_reads(self) -> None:
        with self._occupy_worker(0):
            pass

    async def get_read_address(self) -> str:
        occupation = contextlib.ExitStack()
        worker = occupation.enter_context(self._occupy_worker(_READ_LOAD))
        asyncio.get_running_loop().call_later(_ASSUMED_READ_SECONDS, occupation.close)
        if pacer := self._read_pacers.get(worker):
            pacer.cancel()
        self._read_pacers = {
            key: task for key, task in self._read_pacers.items() if not task.done()
        }
        self._read_pacers[worker] = asyncio.create_task(self._pace_reads(worker))
        return await worker.get_address()

    def get_copied_bytes(self, copy: CopyId) -> int:
        return self._jobs[copy].copied_bytes if copy in self._jobs else 0

    def get_window(self) -> float:
        if not self._settings.pacing:
            return math.inf
        return MAX_WINDOW * (pacing.level if (pacing := self._get_pacing()) else 1)

    def _get_pacing(self) -> PacingLevel | None:
        is_paced = self._settings.pacing and self.traffic.has_traffic()
        return self.traffic.get_pacing() if is_paced else None

    def _assign_paces(self) -> None:
        pacing, jobs = self._get_pacing(), [running.job for running in self._jobs.values()]
        for running in self._jobs.values():
            pace = compute_job_pace(pacing, running.job, jobs)
            if not _are_paces_close(pace, running.pace):
                running.pace = pace
                running.wakeup.notify()

    async def _pace_jobs(self) -> None:
        while self._jobs:
            self._observe_bulk_work()
            self._assign_paces()
            await asyncio.sleep(UPDATE_INTERVAL_SECONDS)

    async def _pace_reads(self, worker: WorkerProcess) -> None:
        """Pass on the pace for as long as `worker` serves reads, which also count as bulk work."""
        get_time = asyncio.get_running_loop().time
        read_at, sent_at, sent_pace = get_time(), -math.inf, Pace()
        try:
            address = await worker.get_address()
            while get_time() - read_at < _READ_IDLE_SECONDS:
                pace = compute_read_pace(self._get_pacing())
                is_due = get_time() - sent_at > _POLL_INTERVAL_SECONDS
                if is_due or not _are_paces_close(pace, sent_pace):
                    sent_at, sent_pace = get_time(), pace
                    idle_seconds = await self._network.call(
                        address, SetReadPace(pace), _RESPONSE_TIMEOUT_SECONDS
                    )
                    read_at = max(read_at, sent_at - idle_seconds)
                    if sent_at - read_at < _POLL_INTERVAL_SECONDS:
                        self._observe_bulk_work()
                await asyncio.sleep(UPDATE_INTERVAL_SECONDS)
            await self._network.call(address, SetReadPace(Pace()), _RESPONSE_TIMEOUT_SECONDS)
        except TenantshiftError:
            await worker.kill()  # It would stay the least busy one, and get every read.

    async def _supervise_job(self, worker: WorkerProcess, running: _WorkerJob) -> CopySummary:
        address, call, job = await worker.get_address(), self._network.call, running.job
        result = call(address, RunJob(job, running.pace), _JOB_TIMEOUT_SECONDS)
        result.add_done_callback(lambda _: running.wakeup.notify())
        try:
            while True:
                await running.wakeup.wait(_POLL_INTERVAL_SECONDS)
                if result.done():
                    return result.result()
                request = SetJobPace(job.copy, running.pace)
                running.copied_bytes = await call(address, request, _RESPONSE_TIMEOUT_SECONDS)
        except (asyncio.CancelledError, OutcomeUnknownError, UnreachableError):
            discard_future(result)
            try:
                await call(address, CancelJob(job.copy), _RESPONSE_TIMEOUT_SECONDS)
            except TenantshiftError:
                await worker.kill()
            raise

    @contextlib.contextmanager
    def _occupy_worker(self, load: int) -> Iterator[WorkerProcess]:
        """Choose the least busy worker, or a new one if none has room and the limits allow it.

        Pacing cannot slow a process's start, so none starts beyond what the window can keep busy.
        """
        workers = {index: item for index, item in self._workers.items() if not item.has_exited()}
        free_indexes = [index for index in range(len(self._ports)) if index not in workers]
        may_start = free_indexes and len(workers) < max(_MIN_WORKER_LIMIT, self.get_window())
        if may_start and all(worker.load + load > _FULL_LOAD for worker in workers.values()):
            workers[free_indexes[0]] = self._start_worker(self._ports[free_indexes[0]])
        self._workers = workers
        worker = min(workers.values(), key=lambda worker: worker.load)
        worker.load += load
        try:
            yield worker
        finally:
            worker.load -= load

    def _start_worker(self, port: int) -> WorkerProcess:
        settings = self._settings
        host = settings.rpc_address.rpartition(":")[0]
        overrides = {"name": f"{settings.name}-worker", "rpc_address": f"{host}:{port}"}
        fields = msgspec.to_builtins(settings) | overrides | {"max_log_bytes": None}
        return WorkerProcess(msgspec.convert(fields, WorkerSettings), self._lock_descriptor)

    def _observe_bulk_work(self) -> None:
        self.traffic.observe_bulk_work()
        if self._probe is None or self._probe.done():
            self._probe = asyncio.create_task(self._probe_disk())

    async def _probe_disk(self) -> None:
        """Imitate commits while there are no requests to time: others may share the disk."""
        directory, traffic = self._settings.data_directory, self.traffic
        with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=directory) as file:
            while traffic.has_bulk_work():
                await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
                if self._get_pacing() and traffic.needs_probe():
                    started_at = time.time()
                    await self._disk.write_durably(file.fileno(), 0, b"\0")
                    latency_seconds = time.time() - started_at
                    traffic.controller.observe_probe(started_at, latency_seconds, _PROBE_WEIGHT)


def _are_paces_close(first: Pace, second: Pace) -> bool:
    is_share_close = math.isclose(first.share, second.share, rel_tol=LEVEL_TOLERANCE)
    return is_share_close and msgspec.structs.replace(first, share=second.share) == second
