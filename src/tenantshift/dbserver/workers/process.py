"""One worker process, as its member sees it."""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys

import psutil

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.dbserver.workers.messages import WorkerSettings
from tenantshift.dbserver.workers.priority import lower_starting_priority
from tenantshift.protocol.errors import UnavailableError
from tenantshift.runtime.settings import build_flags

_START_TIMEOUT_SECONDS = 30.0
_POLL_INTERVAL_SECONDS = 0.5
_MAX_STOPPED_COUNT = 2  # After a pause of the whole member, a worker may resume slightly later.
_MALLOC_SETTINGS = {"MALLOC_MMAP_THRESHOLD_": str(4 << 20), "MALLOC_TRIM_THRESHOLD_": str(16 << 20)}
"""By default, glibc returns each batch's buffers to the kernel, and faults them in again."""


class WorkerProcess:
    def __init__(self, settings: WorkerSettings, lock_descriptor: int) -> None:
        self.load = 0
        self._address = ""
        self._pid: int | None = None
        self._start_error: Exception | None = None
        self._start_finished = asyncio.Event()
        self._task = asyncio.create_task(self._run(settings, lock_descriptor))

    async def _run(self, settings: WorkerSettings, lock_descriptor: int) -> None:
        """Return once the process has exited. Cancellation kills it."""
        try:
            # Not pipes: uvloop closes a pipe twice, which could close another thread's file.
            own_socket, worker_socket = socket.socketpair()
            output, writer = await asyncio.open_connection(sock=own_socket)
            with contextlib.closing(writer):
                # Starting a process takes milliseconds, for which live requests must not wait.
                process = await asyncio.to_thread(
                    _start_process, settings, worker_socket, lock_descriptor
                )
                with process:
                    self._pid = process.pid
                    try:
                        lower_starting_priority(process.pid)
                        await self._follow_output(output, settings.rpc_address.rpartition(":")[0])
                    finally:
                        process.kill()
        except (OSError, ValueError) as error:
            self._start_error = error
        finally:
            self._start_finished.set()

    async def _follow_output(self, output: asyncio.StreamReader, host: str) -> None:
        """Read the port that the worker prints, then wait for the end of its output."""
        async with asyncio.timeout(_START_TIMEOUT_SECONDS):
            self._address = f"{host}:{int(await output.readline())}"
        self._start_finished.set()
        await output.read()

    async def get_address(self) -> str:
        await self._start_finished.wait()
        if not self._address:
            raise UnavailableError(f"a worker process did not start: {self._start_error!r}")
        return self._address

    def has_exited(self) -> bool:
        return self._task.done()

    async def kill(self) -> None:
        await cancel_tasks(self._task)

    async def kill_when_stopped(self) -> None:
        """A paused worker would hold a job until a timeout, which must allow for a slow disk."""
        stopped_count = 0
        with contextlib.suppress(psutil.NoSuchProcess):
            while stopped_count < _MAX_STOPPED_COUNT:
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)
                is_stopped = (
                    self._pid and psutil.Process(self._pid).status() == psutil.STATUS_STOPPED
                )
                stopped_count = stopped_count + 1 if is_stopped else 0
            self._task.cancel()


def _start_process(
    settings: WorkerSettings, worker_socket: socket.socket, lock_descriptor: int
) -> subprocess.Popen[bytes]:
    with worker_socket:
        return subprocess.Popen(
            [sys.executable, "-P", "-m", "tenantshift.dbserver.workers", *build_flags(settings)],
            stdin=worker_socket.fileno(),
            stdout=worker_socket.fileno(),
            pass_fds=[lock_descriptor],
            env=_MALLOC_SETTINGS | os.environ,
        )
