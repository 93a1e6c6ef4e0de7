"""The supervisor's handle on its watchdog process, and so on PgBouncer."""

import asyncio
import contextlib
import os
import signal
import socket
import sys
from collections.abc import Sequence

from tenantshift.pgbouncer.instance import watchdog
from tenantshift.protocol.errors import UnavailableError
from tenantshift.runtime.child_process import ServiceDirectory


class WatchdogProcess:
    """PgBouncer inherits the channel, which therefore closes only when both have exited."""

    def __init__(self, pid: int, channel: socket.socket) -> None:
        self.pid = pid
        self.channel = channel
        self._replies = asyncio.Semaphore(0)
        self._status: int | None = None
        channel.setblocking(False)

    @classmethod
    def spawn(cls, directory: ServiceDirectory, argv: Sequence[str]) -> "WatchdogProcess":
        """`argv` starts with the first `set_deadline`, and dies with this process."""
        channel, peer = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with peer:
            peer.set_inheritable(True)
            command = [
                *("setpriv", "--pdeathsig=KILL", "env", f"--chdir={directory.path.absolute()}"),
                *(sys.executable, "-I", "-S", watchdog.__file__, str(peer.fileno())),
                *directory.build_argv(argv, signal.SIGKILL),
            ]
            variables = {"PATH": os.environ.get("PATH", os.defpath)}
            return cls(os.posix_spawnp(command[0], command, variables), channel)

    async def set_deadline(self, boot_time: float | None) -> None:
        """Return once the kernel will kill PgBouncer at `boot_time`. Needs `wait_for_exit`."""
        if self._status is None:
            nanoseconds = 0 if boot_time is None else max(1, int(boot_time * 10**9))
            with contextlib.suppress(OSError):
                self.channel.send(watchdog.DEADLINE.pack(nanoseconds))
            await self._replies.acquire()
        if self._status is not None:
            raise UnavailableError(f"PgBouncer's watchdog, pid={self.pid}, has exited")

    async def wait_for_exit(self) -> bool:
        """Return whether the watchdog was killed. Otherwise PgBouncer exited by itself."""
        with contextlib.suppress(ConnectionResetError):
            while await asyncio.get_running_loop().sock_recv(self.channel, 1):
                self._replies.release()
        return os.WIFSIGNALED(self.kill())

    def kill(self) -> int:
        """Return the wait status."""
        if self._status is None:
            self._replies.release()
            os.kill(self.pid, signal.SIGKILL)
            self._status = os.waitpid(self.pid, 0)[1]
            self.channel.close()
        return self._status
