"""One worker process, as its member sees it."""

import asyncio
import contextlib
import subprocess
import sys

from tenantshift.dbserver.workers.messages import WorkerSettings
from tenantshift.protocol.errors import UnavailableError
from tenantshift.runtime.settings import build_flags

_START_TIMEOUT_SECONDS = 30.0


class WorkerProcess:
    def __init__(self, settings: WorkerSettings, lock_descriptor: int) -> None:
        # Popen uses vfork. The event loop's own fork would stall live requests for milliseconds.
        try:
            self._process = subprocess.Popen(
                [sys.executable, "-m", "tenantshift.dbserver.workers", *build_flags(settings)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                pass_fds=[lock_descriptor],
            )
        except OSError as error:
            raise UnavailableError(f"cannot start a worker process: {error}") from error
        self.load = 0
        self._address: str | None = None
        self._has_started = asyncio.Event()
        self._exited = asyncio.create_task(self._follow_output(settings.rpc_address))

    async def _follow_output(self, requested_address: str) -> None:
        """Read the port that the worker prints, then wait for the end of its output."""
        output = asyncio.StreamReader()
        transport, _ = await asyncio.get_running_loop().connect_read_pipe(
            lambda: asyncio.StreamReaderProtocol(output), self._process.stdout
        )
        with self._process, contextlib.closing(transport):
            try:
                async with asyncio.timeout(_START_TIMEOUT_SECONDS):
                    port = int(await output.readline())
                self._address = f"{requested_address.rpartition(':')[0]}:{port}"
            except (TimeoutError, ValueError):
                self._process.kill()
            self._has_started.set()
            try:
                await output.read()
            finally:
                self._process.kill()

    async def get_address(self) -> str:
        await self._has_started.wait()
        if self._address is None:
            raise UnavailableError(f"worker process {self._process.pid} did not start")
        return self._address

    def has_exited(self) -> bool:
        return self._exited.done()

    async def kill(self) -> None:
        self._process.kill()
        await asyncio.wait([self._exited])
