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
from tenantshift.dbserver.jobs.traffic import TrafficMonitor
from tenantshift.dbserver.os_disk import OsDisk
from tenantshift.dbserver.settings import MAX_WORKER_COUNT, DbServerSettings
from tenantshift.dbserver.tables.manifest import CopySummary
from tenantshift.dbserver.workers.activity_lock import ActivityLock
from tenantshift.dbserver.workers.messages import CancelJob, RunJob, SetShare, WorkerSettings
from tenantshift.dbserver.workers.pacing import (
    MAX_WINDOW,
    PacingController,
    assign_shares,
    is_member_busy,
)
from tenantshift.dbserver.workers.process import WorkerProcess
from tenantshift.protocol.errors import OutcomeUnknownError, TenantshiftError, UnreachableError
from tenantshift.protocol.network import Network
from tenantshift.protocol.types import CopyId

ACTIVITY_LOCK_DIRECTORY = "/"  # All members on a machine can open it, without configuration.
_FULL_LOAD = 16  # of a job that keeps a worker's interpreter busy
_READ_LOAD = 4
_FLUSH_LOAD = 4
_ASSUMED_READ_SECONDS = 1.0  # A member does not learn when another has finished reading.
_POLL_INTERVAL_SECONDS = 0.5
_SHARE_TOLERANCE = 0.1
_WINDOW_TOLERANCE = 0.05
_RESPONSE_TIMEOUT_SECONDS = 30.0
_JOB_TIMEOUT_SECONDS = 86_400.0  # Polling detects a worker that hangs.
_PROBE_INTERVAL_FACTOR = 6  # times the allowed delay, so that probes cost little on a slow machine
_LARGE_BATCH_DELAY_SECONDS = 0.004  # about what a large batch adds to a commit


@dataclass
class _RunningJob:
    job: Job
    share: float = 0.0
    copied_bytes: int = 0
    wakeup: Wakeup = field(default_factory=Wakeup)


class ProcessPool:
    """A `JobExecutor` with no process while the member has no bulk work."""

    def __init__(
        self, settings: DbServerSettings, network: Network, disk: OsDisk, lock_descriptor: int
    ) -> None:
        """Workers inherit `lock_descriptor`, so the data directory is locked until all are gone."""
        self.traffic = TrafficMonitor()
        self._network = network
        self._disk = disk
        self._lock_descriptor = lock_descriptor
        self._settings = settings
        worker_count = min(MAX_WORKER_COUNT, max(2, len(os.sched_getaffinity(0)) // 2))
        self._ports = settings.worker_ports[:worker_count] or (0,) * worker_count
        self._workers: dict[int, WorkerProcess] = {}  # by index in `_ports`
        self._jobs: dict[CopyId, _RunningJob] = {}
        self._controller = PacingController(settings.pacing_delay_ms / 1000, time.monotonic)
        self._activity_lock = ActivityLock(ACTIVITY_LOCK_DIRECTORY)
        self._assigned_window = 0.0
        self._probe: asyncio.Task[None] | None = None
        self._committed_at = -math.inf
        disk.observe_commit = self._observe_commit

    async def run_job(self, job: Job) -> CopySummary:
        load = _FLUSH_LOAD if isinstance(job, FlushJob) else _FULL_LOAD
        self._jobs[job.copy] = _RunningJob(job)
        self._assign_shares()
        if self._probe is None or self._probe.done():
            self._probe = asyncio.create_task(self._probe_disk())
        try:
            with self._occupy_worker(load) as worker:
                return await self._supervise_job(worker, self._jobs[job.copy])
        finally:
            del self._jobs[job.copy]
            self._assign_shares()

    def prepare_reads(self) -> None:
        with self._occupy_worker(0):
            pass

    async def get_read_address(self) -> str:
        occupation = contextlib.ExitStack()
        worker = occupation.enter_context(self._occupy_worker(_READ_LOAD))
        asyncio.get_running_loop().call_later(_ASSUMED_READ_SECONDS, occupation.close)
        return await worker.get_address()

    def get_copied_bytes(self, copy: CopyId) -> int:
        return self._jobs[copy].copied_bytes if copy in self._jobs else 0

    def get_window(self) -> float:
        if not self._settings.pacing:
            return math.inf
        return self._controller.window if self.traffic.has_traffic() else MAX_WINDOW

    def _compute_allowed_delay(self) -> float:
        return self._controller.compute_allowed_delay(self.traffic.base_write_seconds)

    def _is_paced(self) -> bool:
        return self._settings.pacing and self.traffic.has_traffic()

    def _allows_large_batches(self) -> bool:
        return not self._is_paced() or self._compute_allowed_delay() >= _LARGE_BATCH_DELAY_SECONDS

    def _assign_shares(self) -> None:
        self._assigned_window = self.get_window()
        self.traffic.has_bulk_work = bool(self._jobs)
        self._activity_lock.set_held(is_member_busy(self._assigned_window, len(self._jobs)))
        jobs = [running.job for running in self._jobs.values()]
        for copy, share in assign_shares(self._assigned_window, jobs).items():
            running = self._jobs[copy]
            if not math.isclose(share, running.share, rel_tol=_SHARE_TOLERANCE):
                running.share = share
                running.wakeup.notify()

    async def _supervise_job(self, worker: WorkerProcess, running: _RunningJob) -> CopySummary:
        address, call, job = await worker.get_address(), self._network.call, running.job
        run_request = RunJob(job, running.share, self._allows_large_batches())
        result = call(address, run_request, _JOB_TIMEOUT_SECONDS)
        result.add_done_callback(lambda _: running.wakeup.notify())
        try:
            while True:
                await running.wakeup.wait(_POLL_INTERVAL_SECONDS)
                if result.done():
                    return result.result()
                request = SetShare(job.copy, running.share, self._allows_large_batches())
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
        """Choose the least busy worker, or a new one if none has room and the limit allows it."""
        workers = {index: item for index, item in self._workers.items() if not item.has_exited()}
        free_indexes = [index for index in range(len(self._ports)) if index not in workers]
        if free_indexes and all(worker.load + load > _FULL_LOAD for worker in workers.values()):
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

    def _observe_commit(self, latency_seconds: float) -> None:
        self._committed_at = time.monotonic()
        traffic = self.traffic
        if not traffic.has_traffic():
            return
        traffic.has_busy_neighbour = self._activity_lock.has_other_holder()
        self._controller.observe_commit(
            latency_seconds, len(self._jobs), traffic.base_write_seconds, traffic.has_busy_neighbour
        )
        if not math.isclose(self.get_window(), self._assigned_window, rel_tol=_WINDOW_TOLERANCE):
            self._assign_shares()

    async def _probe_disk(self) -> None:
        """While jobs run, imitate commits whenever the WAL has too few to measure."""
        directory = self._settings.data_directory
        with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=directory) as file:
            while self._jobs:
                interval_seconds = _PROBE_INTERVAL_FACTOR * self._compute_allowed_delay()
                await asyncio.sleep(interval_seconds)
                is_quiet = time.monotonic() - self._committed_at > interval_seconds / 2
                if is_quiet and self._is_paced():
                    await self._disk.write_durably(file.fileno(), 0, b"\0")
