"""The supervisor's handle on its watchdog process, and so on PgBouncer."""

import asyncio
import contextlib
import os
import signal
import socket
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

import structlog

import tenantshift
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.pgbouncer.instance import watchdog
from tenantshift.pgbouncer.instance.cancel_trap import TrappedCancel
from tenantshift.protocol.errors import UnavailableError
from tenantshift.runtime.child_process import ServiceDirectory

MAX_MESSAGE_BYTES = 1 << 18
"""A cancel request has about 17 bytes for each connection to its server."""
CHANNEL_BUFFER_BYTES = 4 << 20
STOP_CHECK_INTERVAL_SECONDS = 0.25

logger = structlog.get_logger()


class WatchdogProcess:
    """PgBouncer inherits the channel, which therefore closes only when both have exited."""

    def __init__(self, pid: int, channel: socket.socket) -> None:
        self.pid = pid
        self.channel = channel
        self._replies = asyncio.Semaphore(0)
        self._status: int | None = None
        self.interception_failure = ""
        """Why cancel requests reach the servers directly. Empty if they do not."""
        channel.setblocking(False)

    @classmethod
    def spawn(
        cls, directory: ServiceDirectory, argv: Sequence[str], fails_cancel_sends: bool
    ) -> "WatchdogProcess":
        """`argv` starts with the first `set_deadline`, and dies with this process."""
        channel, peer = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with peer:
            peer.set_inheritable(True)
            peer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, CHANNEL_BUFFER_BYTES)
            command = [
                *("setpriv", "--pdeathsig=KILL", "env", f"--chdir={directory.path.absolute()}"),
                *(sys.executable, "-P", "-S", "-m", watchdog.__name__, str(peer.fileno())),
                str(int(fails_cancel_sends)),
                *directory.build_argv(argv, signal.SIGKILL),
            ]
            variables = {
                "PATH": os.environ.get("PATH", os.defpath),
                "PYTHONPATH": str(Path(tenantshift.__file__).parent.parent),
            }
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

    async def resume_after_stops(self) -> None:
        """Run until the exit. A stopped watchdog would block PgBouncer in its next trapped call."""
        while self._status is None:
            with contextlib.suppress(ChildProcessError):  # It is a zombie.
                if os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WNOHANG):
                    os.kill(self.pid, signal.SIGCONT)
                    logger.warning("watchdog_resumed", pid=self.pid)
            await asyncio.sleep(STOP_CHECK_INTERVAL_SECONDS)

    async def wait_for_exit(self, forward_cancel: Callable[[TrappedCancel], None]) -> bool:
        """Return whether the watchdog was killed. Otherwise PgBouncer exited by itself."""
        loop, readable = asyncio.get_running_loop(), Wakeup()
        loop.add_reader(descriptor := self.channel.fileno(), readable.notify)
        try:
            with contextlib.suppress(ConnectionResetError):
                while self._receive_messages(forward_cancel):
                    await readable.wait()
        finally:
            loop.remove_reader(descriptor)
        return os.WIFSIGNALED(self.kill())

    def _receive_messages(self, forward_cancel: Callable[[TrappedCancel], None]) -> bool:
        """Return False at the end of the channel."""
        while True:
            try:
                message, descriptors, flags, _ = socket.recv_fds(self.channel, MAX_MESSAGE_BYTES, 1)
            except BlockingIOError:
                return True
            if not message:
                return False
            if descriptors:
                connection = socket.socket(fileno=descriptors[0])
                connection.set_inheritable(False)
                connection.setblocking(False)
                forward_cancel(TrappedCancel.decode_message(message, connection))
            elif not flags & socket.MSG_CTRUNC:  # Otherwise this process has no free descriptor.
                self.interception_failure = message[1:].decode()
                self._replies.release()

    def kill(self) -> int:
        """Return the wait status."""
        if self._status is None:
            self._replies.release()
            os.kill(self.pid, signal.SIGKILL)
            self._status = os.waitpid(self.pid, 0)[1]
            self.channel.close()
        return self._status
