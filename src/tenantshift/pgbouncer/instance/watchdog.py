"""PgBouncer's parent process, which the kernel kills at the deadline that the supervisor sets.

PgBouncer then gets its parent-death signal. So a lease ends on time whichever processes are paused.
Usage: python watchdog.py CHANNEL_DESCRIPTOR PROGRAM [ARGUMENT...]. It uses no other package.
"""

import ctypes
import os
import signal
import socket
import struct
import sys
import time
from collections.abc import Callable

DEADLINE = struct.Struct("q")
"""A request: nanoseconds of CLOCK_BOOTTIME, or 0 for no deadline. The reply is one byte."""
_SIGNAL_EVENT = struct.Struct("Pii48x")  # struct sigevent
_TIMER_VALUE = struct.Struct("4l")  # struct itimerspec
_SIGEV_SIGNAL, _TIMER_ABSTIME = 0, 1


def create_kill_timer() -> Callable[[int], None]:
    """Return a function that sets when this process gets SIGKILL."""
    library, timer = ctypes.CDLL("librt.so.1", use_errno=True), ctypes.c_void_p()
    event = _SIGNAL_EVENT.pack(0, signal.SIGKILL, _SIGEV_SIGNAL)
    if library.timer_create(time.CLOCK_BOOTTIME, event, ctypes.byref(timer)):
        raise OSError(ctypes.get_errno(), "timer_create failed")

    def set_deadline(nanoseconds: int) -> None:
        value = _TIMER_VALUE.pack(0, 0, *divmod(nanoseconds, 10**9))
        if library.timer_settime(timer, _TIMER_ABSTIME, value, None):
            raise OSError(ctypes.get_errno(), f"timer_settime failed for {nanoseconds=}")

    return set_deadline


def exit_with_child(*_: object) -> None:
    if os.waitpid(-1, os.WNOHANG)[0]:
        os._exit(1)


def run_watchdog(channel: socket.socket, argv: list[str]) -> None:
    """Start `argv` after the first request. Return when the supervisor closes `channel`."""
    set_deadline, is_started = create_kill_timer(), False
    signal.signal(signal.SIGCHLD, exit_with_child)
    while request := channel.recv(DEADLINE.size):
        set_deadline(*DEADLINE.unpack(request))
        if not is_started:
            os.posix_spawnp(argv[0], argv, os.environ)
            is_started = True
        channel.send(b"\0")


if __name__ == "__main__":
    run_watchdog(socket.socket(fileno=int(sys.argv[1])), sys.argv[2:])
