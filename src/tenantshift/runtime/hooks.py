"""Runs the operator's hook commands. Hooks come only from configuration, never from a request."""

import asyncio
import contextlib
import os
import signal
import tempfile
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from tenantshift.protocol.errors import RefusedError

OUTPUT_TAIL_BYTES = 500


@dataclass(frozen=True)
class HookRunner:
    commands: Mapping[str, Sequence[str]]  # argv by hook name
    timeout_seconds: float

    async def run_hook(self, name: str, server: str, incarnation: int) -> None:
        """Raise `RefusedError`, with the end of the hook's output, unless it exits with 0."""
        if name not in self.commands:
            raise RefusedError(f"hook {name!r} is not configured for server {server}")
        variables = {"TENANTSHIFT_SERVER": server, "TENANTSHIFT_INCARNATION": str(incarnation)}
        # A file rather than a pipe: a daemon that the hook starts would keep a pipe open.
        with tempfile.TemporaryFile() as output:
            failure = await self._run_command(self.commands[name], variables, output.fileno())
            if failure is not None:
                output.seek(max(0, output.seek(0, os.SEEK_END) - OUTPUT_TAIL_BYTES))
                tail = output.read().decode(errors="replace").strip()
                raise RefusedError(
                    f"hook {name!r} on server {server} {failure}" + (f": {tail}" if tail else "")
                )

    async def _run_command(
        self, argv: Sequence[str], variables: dict[str, str], output_descriptor: int
    ) -> str | None:
        """Return how the command failed, or None."""
        try:
            process = await asyncio.create_subprocess_exec(
                *argv,
                env=os.environ | variables,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=output_descriptor,
                stderr=output_descriptor,
                start_new_session=True,
            )
        except OSError as error:
            return f"could not start {argv[0]!r} ({error.strerror})"
        try:
            status = await asyncio.wait_for(process.wait(), self.timeout_seconds)
        except TimeoutError:
            return f"timed out after {self.timeout_seconds:g} s"
        finally:
            if process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
        return f"exited with status {status}" if status else None
