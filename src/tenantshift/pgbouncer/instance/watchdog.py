"""PgBouncer's parent process, which the kernel kills at the deadline that the supervisor sets.

PgBouncer then gets its parent-death signal. So a lease ends on time whichever processes are paused.
It also passes PgBouncer's cancel requests to the supervisor.
Its arguments are CHANNEL_DESCRIPTOR FAILS_SENDS PROGRAM [ARGUMENT...], where FAILS_SENDS is 0 or 1
as in `CancelTrap`. It runs without site-packages.
"""

import ctypes
import os
import signal
import socket
import struct
import sys
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial

from tenantshift.pgbouncer.instance.cancel_trap import CancelTrap
from tenantshift.pgbouncer.instance.descriptors import check_process_access
from tenantshift.runtime.parent_death import WATCHDOG_PID_VARIABLE

PROTOCOL_VERSION = 2
"""Of the channel. A supervisor takes over no watchdog that has another one."""
DEADLINE = struct.Struct("q")
"""A request: nanoseconds of CLOCK_BOOTTIME, or 0 for no deadline. The reply is a zero byte, and
then the reason why cancel requests cannot be intercepted, if any."""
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


def exit_with_thread(failure: threading.ExceptHookArgs) -> None:
    """PgBouncer would otherwise wait forever in its next filtered call."""
    traceback.print_exception(failure.exc_value)
    os.kill(os.getpid(), signal.SIGKILL)


def intercept_cancel_requests(channel: socket.socket, fails_sends: bool) -> None:
    threading.excepthook = exit_with_thread
    threading.Thread(target=CancelTrap(channel, fails_sends).relay_requests, daemon=True).start()


def describe_failure(function: Callable[[], None]) -> bytes:
    try:
        function()
    except OSError as error:
        return str(error).encode()
    return b""


def run_watchdog(channel: socket.socket, fails_sends: bool, argv: list[str]) -> None:
    """Start `argv` after the first request. Return when the supervisor closes `channel`."""
    set_deadline, pid = create_kill_timer(), 0
    filter_failure = describe_failure(partial(intercept_cancel_requests, channel, fails_sends))
    signal.signal(signal.SIGCHLD, exit_with_child)
    os.environ[WATCHDOG_PID_VARIABLE] = str(os.getpid())
    try:
        while request := channel.recv(DEADLINE.size):
            set_deadline(*DEADLINE.unpack(request))
            pid = pid or os.posix_spawnp(argv[0], argv, os.environ)
            failure = filter_failure or describe_failure(partial(check_process_access, pid))
            channel.sendmsg([b"\0", failure])
    finally:
        if pid:  # A child that has just started has no parent-death signal yet.
            os.kill(pid, signal.SIGKILL)


if __name__ == "__main__":
    run_watchdog(socket.socket(fileno=int(sys.argv[1])), sys.argv[2] == "1", sys.argv[3:])
