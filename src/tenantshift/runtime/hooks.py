"""Runs the operator's hook commands. Hooks come only from configuration, never from a request."""

import asyncio
import contextlib
import os
import signal
import sysconfig
import tempfile
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from tenantshift.protocol.errors import RefusedError

OUTPUT_TAIL_BYTES = 500
_WATCHDOG_SCRIPT = 'read -r group && ! read -r _ && kill -KILL "-$group"'


@contextlib.asynccontextmanager
async def _run_watchdog() -> AsyncIterator[Callable[[int], None]]:
    """Yield a function that names a process group to kill if this process dies in the block.

    An orphaned conversion hook could erase its server after that has been refilled.
    """
    watchdog = await asyncio.create_subprocess_shell(
        _WATCHDOG_SCRIPT, stdin=asyncio.subprocess.PIPE, start_new_session=True
    )
    pipe = watchdog.stdin
    assert pipe is not None
    try:
        yield lambda group_id: pipe.write(b"%d\n" % group_id)
    finally:
        with contextlib.suppress(ProcessLookupError):
            watchdog.kill()
        await watchdog.wait()


@dataclass(frozen=True)
class HookRunner:
    commands: Mapping[str, Sequence[str]]  # argv by hook name
    timeout_seconds: float
    variables: Mapping[str, str] = field(default_factory=dict)  # for each hook's environment

    async def run_hook(self, name: str, server: str, incarnation: int) -> None:
        """Raise `RefusedError`, with the end of the hook's output, unless it exits with 0."""
        await self._run_hook(name, server, {"TENANTSHIFT_INCARNATION": str(incarnation)})

    async def run_conversion_hook(self, name: str, server: str, incarnation: int) -> str:
        """Like `run_hook`, but return what the hook has written to its endpoint file."""
        with tempfile.NamedTemporaryFile(prefix="tenantshift-endpoint-") as file:
            variables = {
                "TENANTSHIFT_INCARNATION": str(incarnation),
                "TENANTSHIFT_ENDPOINT_FILE": file.name,
            }
            await self._run_hook(name, server, variables)
            return Path(file.name).read_text(errors="replace").strip()

    async def read_hook_result(self, name: str, server: str, variables: Mapping[str, str]) -> str:
        """Like `run_hook`, but return the first line of its standard output, which no error has."""
        with open(os.memfd_create("hook"), "rb") as result:
            await self._run_hook(name, server, variables, result.fileno())
            result.seek(0)
            return result.readline().decode(errors="replace").rstrip("\r\n")

    async def _run_hook(
        self,
        name: str,
        server: str,
        variables: Mapping[str, str],
        result_descriptor: int | None = None,
    ) -> None:
        if name not in self.commands:
            raise RefusedError(f"hook {name!r} is not configured for server {server}")
        variables = {"TENANTSHIFT_SERVER": server, **variables}
        # A file rather than a pipe: a daemon that the hook starts would keep a pipe open.
        with tempfile.TemporaryFile() as output:
            async with _run_watchdog() as watch_group:
                failure = await self._run_command(
                    self.commands[name],
                    variables,
                    result_descriptor or output.fileno(),
                    output.fileno(),
                    watch_group,
                )
            if failure is not None:
                output.seek(max(0, output.seek(0, os.SEEK_END) - OUTPUT_TAIL_BYTES))
                # One line, because the message appears in table cells and in lists of problems.
                tail = " ".join(output.read().decode(errors="replace").split())
                raise RefusedError(
                    f"hook {name!r} on server {server} {failure}" + (f": {tail}" if tail else "")
                )

    async def _run_command(
        self,
        argv: Sequence[str],
        variables: dict[str, str],
        output_descriptor: int,
        error_descriptor: int,
        watch_group: Callable[[int], None],
    ) -> str | None:
        """Return how the command failed, or None."""
        # A service's PATH lacks the virtual environment that has the `tenantshift` command.
        path = os.pathsep.join([*os.get_exec_path(), sysconfig.get_path("scripts")])
        try:
            process = await asyncio.create_subprocess_exec(
                *argv,
                env={**os.environ, "PATH": path, **self.variables, **variables},
                stdin=asyncio.subprocess.DEVNULL,
                stdout=output_descriptor,
                stderr=error_descriptor,
                start_new_session=True,
            )
        except OSError as error:
            return f"could not start {argv[0]!r} ({error.strerror})"
        watch_group(process.pid)
        try:
            status = await asyncio.wait_for(process.wait(), self.timeout_seconds)
        except TimeoutError:
            return f"timed out after {self.timeout_seconds:g} s"
        finally:
            if process.returncode != 0:  # A failed hook can leave background steps in its group.
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
        return f"exited with status {status}" if status else None
