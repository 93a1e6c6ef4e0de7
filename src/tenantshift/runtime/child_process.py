"""Runs PostgreSQL's programs, which refuse to run as root."""

import asyncio
import contextlib
import os
import pwd
import signal
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from tenantshift.protocol.errors import RefusedError
from tenantshift.runtime.data_directory import lock_data_directory, replace_file
from tenantshift.runtime.parent_death import build_child_argv
from tenantshift.runtime.tls import CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME

SERVICE_USER = "postgres"
SHUTDOWN_TIMEOUT_SECONDS = 10.0


def write_service_file(path: Path, contents: str) -> None:
    """Replace `path` atomically and durably. Only the owner of its directory can read it."""
    replace_file(path, contents.encode(), owner_id=path.parent.stat().st_uid)


class ServiceDirectory:
    """The working directory of unprivileged children, which inherit its lock."""

    def __init__(self, path: Path, lock_descriptor: int) -> None:
        self.path = path
        self.child_path = Path(f"/proc/self/fd/{lock_descriptor}")
        """How a child names `path`. It works below a directory that only root may enter."""
        self._descriptor = lock_descriptor
        self.stops_immediately = False
        """Whether a cancellation begins with SIGQUIT, because the child's data is not needed."""
        self.shutdown_timeout_seconds = SHUTDOWN_TIMEOUT_SECONDS
        """How long a cancellation waits for the child after each signal."""
        self._user_flags: list[str] = []
        if os.geteuid() == 0:
            try:
                user = pwd.getpwnam(SERVICE_USER)
            except KeyError:
                raise RefusedError(
                    f"create the user {SERVICE_USER}, or do not run as root"
                ) from None
            os.chown(path, user.pw_uid, user.pw_gid)
            group_id = os.getegid() or user.pw_gid  # Packet filters can select by group.
            self._user_flags += [f"--reuid={user.pw_uid}", f"--regid={group_id}", "--clear-groups"]

    def copy_tls_files(self, tls_directory: Path) -> None:
        for name in (CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME):
            write_service_file(self.path / name, (tls_directory / name).read_text())

    def build_argv(self, argv: Sequence[object], death_signal: signal.Signals) -> list[str]:
        """Like a host that loses power, a killed parent takes the child with it."""
        return build_child_argv(argv, death_signal, self._user_flags)

    async def run_child(
        self,
        argv: Sequence[object],
        stop_signal: signal.Signals = signal.SIGTERM,
        variables: Mapping[str, str] | None = None,
        descriptors: Sequence[int] = (),
    ) -> None:
        """The child writes to this process's log, and a cancellation stops it."""
        process = await asyncio.create_subprocess_exec(
            *self.build_argv(argv, signal.SIGQUIT),
            cwd=self.path,
            env={"PATH": os.environ.get("PATH", os.defpath), **(variables or {})},
            pass_fds=[self._descriptor, *descriptors],
        )
        try:
            if status := await process.wait():
                raise RefusedError(f"{argv[0]} exited with status {status}: see the lines above")
        finally:
            first_signal = signal.SIGQUIT if self.stops_immediately else stop_signal
            for signal_number in (first_signal, signal.SIGQUIT, signal.SIGKILL):
                with contextlib.suppress(ProcessLookupError, TimeoutError):
                    if process.returncode is None:
                        process.send_signal(signal_number)
                        await asyncio.wait_for(process.wait(), self.shutdown_timeout_seconds)


@contextlib.contextmanager
def open_service_directory(path: str) -> Iterator[ServiceDirectory]:
    """Lock the directory, once the children of a killed supervisor have exited."""
    with lock_data_directory(Path(path), 3 * SHUTDOWN_TIMEOUT_SECONDS) as descriptor:
        yield ServiceDirectory(Path(path), descriptor)
