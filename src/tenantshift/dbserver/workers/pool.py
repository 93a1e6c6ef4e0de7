"""Starts a member's worker processes on demand, and gives them jobs."""

import asyncio
import contextlib
import os
import sys
import time

import msgspec

from tenantshift.dbserver.futures import discard_future
from tenantshift.dbserver.jobs.messages import Job
from tenantshift.dbserver.settings import DbServerSettings
from tenantshift.dbserver.tables.manifest import CopySummary
from tenantshift.dbserver.workers.messages import (
    IDLE_TIMEOUT_SECONDS,
    CancelJob,
    PollWorker,
    RunJob,
    WorkerSettings,
)
from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    TenantshiftError,
    UnavailableError,
    UnreachableError,
)
from tenantshift.protocol.network import Network
from tenantshift.protocol.types import CopyId
from tenantshift.runtime.settings import build_flags

_MAX_WORKER_COUNT = 8
_POLL_INTERVAL_SECONDS = 0.25
_RESPONSE_TIMEOUT_SECONDS = 30.0
_JOB_TIMEOUT_SECONDS = 86_400.0  # Polling detects a worker that hangs.


class _WorkerProcess:
    def __init__(self, process: asyncio.subprocess.Process, host: str) -> None:
        self.process = process
        self.job_count = 0
        self.selected_at = self.confirmed_at = time.monotonic()
        self._address = asyncio.create_task(self._read_address(host))

    async def _read_address(self, host: str) -> str | None:
        assert self.process.stdout is not None
        with contextlib.suppress(TimeoutError, ValueError):
            async with asyncio.timeout(_RESPONSE_TIMEOUT_SECONDS):
                return f"{host}:{int(await self.process.stdout.readline())}"
        await self.kill()
        return None

    async def get_address(self) -> str:
        address = await asyncio.shield(self._address)
        if address is None:
            raise UnavailableError(f"worker process {self.process.pid} did not start")
        return address

    def is_usable(self) -> bool:
        """A worker that may be about to exit for idleness gets no new work."""
        is_recent = time.monotonic() - self.confirmed_at < IDLE_TIMEOUT_SECONDS * 0.9
        return self.process.returncode is None and (is_recent or self.job_count > 0)

    async def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()
        await self.process.wait()


class ProcessPool:
    """A `JobExecutor` with no process while the member has no bulk work."""

    def __init__(self, settings: DbServerSettings, network: Network, lock_descriptor: int) -> None:
        """Workers inherit `lock_descriptor`, so the data directory is locked until all are gone."""
        self._network = network
        self._lock_descriptor = lock_descriptor
        self._host = settings.rpc_address.rpartition(":")[0]
        overrides = {"name": f"{settings.name}-worker", "rpc_address": f"{self._host}:0"}
        self._settings = msgspec.convert(msgspec.to_builtins(settings) | overrides, WorkerSettings)
        core_count = len(os.sched_getaffinity(0))
        self._max_worker_count = min(_MAX_WORKER_COUNT, max(1, core_count // 2))
        self._workers: list[_WorkerProcess] = []
        self._selection_lock = asyncio.Lock()
        self._copied_bytes: dict[CopyId, int] = {}

    async def run_job(self, job: Job) -> CopySummary:
        worker = await self._select_worker()
        worker.job_count += 1
        try:
            return await self._supervise_job(worker, await worker.get_address(), job)
        finally:
            worker.job_count -= 1
            worker.confirmed_at = time.monotonic()
            self._copied_bytes.pop(job.copy, None)

    async def get_read_address(self) -> str:
        return await (await self._select_worker()).get_address()

    def get_copied_bytes(self, copy: CopyId) -> int:
        return self._copied_bytes.get(copy, 0)

    async def _supervise_job(self, worker: _WorkerProcess, address: str, job: Job) -> CopySummary:
        call = self._network.call
        result = call(address, RunJob(job), _JOB_TIMEOUT_SECONDS)
        try:
            while not (await asyncio.wait([result], timeout=_POLL_INTERVAL_SECONDS))[0]:
                copied_bytes = await call(address, PollWorker(), _RESPONSE_TIMEOUT_SECONDS)
                self._copied_bytes[job.copy] = copied_bytes.get(job.copy, 0)
            return result.result()
        except (asyncio.CancelledError, OutcomeUnknownError, UnreachableError):
            discard_future(result)
            try:
                await call(address, CancelJob(job.copy), _RESPONSE_TIMEOUT_SECONDS)
            except TenantshiftError:
                await worker.kill()
            raise

    async def _select_worker(self) -> _WorkerProcess:
        """Return the least busy worker, or a new one if all are busy and the limit allows it."""
        async with self._selection_lock:
            self._workers = [w for w in self._workers if w.process.returncode is None]
            usable = [worker for worker in self._workers if worker.is_usable()]
            if len(usable) < self._max_worker_count and all(w.job_count for w in usable):
                return await self._start_worker()
            worker = min(usable, key=lambda worker: (worker.job_count, worker.selected_at))
            worker.selected_at = time.monotonic()
            return worker

    async def _start_worker(self) -> _WorkerProcess:
        try:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-m", "tenantshift.dbserver.workers"),
                *build_flags(self._settings),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                pass_fds=[self._lock_descriptor],
            )
        except OSError as error:
            raise UnavailableError(f"cannot start a worker process: {error}") from error
        self._workers.append(_WorkerProcess(process, self._host))
        return self._workers[-1]
