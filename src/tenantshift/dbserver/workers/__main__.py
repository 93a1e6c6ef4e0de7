"""A worker process. It runs jobs for its member, and serves table files to other members."""

import asyncio
import os
import sys
from pathlib import Path

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.dbserver.jobs.messages import ReadTables
from tenantshift.dbserver.jobs.runner import JobRunner
from tenantshift.dbserver.os_disk import BlockingDisk
from tenantshift.dbserver.tables.manifest import CopySummary
from tenantshift.dbserver.workers.messages import (
    IDLE_TIMEOUT_SECONDS,
    CancelJob,
    RunJob,
    SetJobPace,
    SetReadPace,
    WorkerSettings,
)
from tenantshift.dbserver.workers.priority import lower_cpu_priority
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.types import CopyId
from tenantshift.runtime.process import ProcessContext, run_process


class Worker:
    def __init__(self, runner: JobRunner) -> None:
        self._runner = runner
        self._jobs: dict[CopyId, asyncio.Task[CopySummary]] = {}
        self._get_time = asyncio.get_running_loop().time
        self._active_at = self._read_at = self._get_time()

    def register_handlers(self, dispatcher: Dispatcher) -> None:
        dispatcher.register(RunJob, self._start_job)
        dispatcher.register(CancelJob, self._cancel_job)
        dispatcher.register(SetJobPace, self._set_job_pace)
        dispatcher.register(SetReadPace, self._set_read_pace)
        dispatcher.register(ReadTables, self._read_tables)

    async def wait_until_idle(self) -> None:
        while self._jobs or self._get_time() - self._active_at < IDLE_TIMEOUT_SECONDS:
            await asyncio.sleep(IDLE_TIMEOUT_SECONDS / 10)

    def _start_job(self, request: RunJob) -> asyncio.Task[CopySummary]:
        copy = request.job.copy
        task = self._jobs[copy] = asyncio.create_task(
            self._runner.run_job(request.job, request.pace)
        )
        task.add_done_callback(lambda _: self._finish_job(copy))
        return task

    def _finish_job(self, copy: CopyId) -> None:
        del self._jobs[copy]
        self._active_at = self._get_time()

    async def _cancel_job(self, request: CancelJob) -> None:
        if task := self._jobs.get(request.copy):
            await cancel_tasks(task)

    async def _set_job_pace(self, request: SetJobPace) -> int:
        self._runner.set_pace(request.copy, request.pace)
        return self._runner.get_copied_bytes(request.copy)

    async def _set_read_pace(self, request: SetReadPace) -> float:
        self._runner.read_pacer.set_pace(request.pace)
        return self._get_time() - self._read_at

    async def _read_tables(self, request: ReadTables) -> list[bytes]:
        self._active_at = self._read_at = self._get_time()
        return await self._runner.read_tables(request)


async def serve(settings: WorkerSettings, context: ProcessContext) -> None:
    # Standard input becomes readable when the member dies, however it dies.
    asyncio.get_running_loop().add_reader(sys.stdin.fileno(), os._exit, 0)
    disk = BlockingDisk(Path(settings.data_directory))
    worker = Worker(JobRunner(disk, context.environment.network, settings.rpc_address))
    dispatcher = Dispatcher()
    worker.register_handlers(dispatcher)
    print(await context.serve_rpc(dispatcher), flush=True)
    await lower_cpu_priority()
    await worker.wait_until_idle()


if __name__ == "__main__":
    run_process(WorkerSettings, serve)
