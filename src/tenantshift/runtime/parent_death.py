"""Gives a child a parent-death signal. The watchdog imports this module without site-packages.

The kernel sends none if the parent has already died, so the child then checks its parent's PID.
"""

import ctypes
import os
import signal
from collections.abc import Callable, Sequence

WATCHDOG_PID_VARIABLE = "TENANTSHIFT_WATCHDOG_PID"
"""Has the expected parent of a child that a watchdog starts for the process that built its argv."""
_CHECK_PARENT = f'[ "$PPID" = "${{{WATCHDOG_PID_VARIABLE}:-$1}}" ] && shift && exec "$@"'
_PR_SET_PDEATHSIG = 1


def build_child_argv(
    argv: Sequence[object], death_signal: signal.Signals, setpriv_flags: Sequence[str] = ()
) -> list[str]:
    """Return a command that executes `argv` with `death_signal`, unless its parent has died."""
    return [
        *("setpriv", f"--pdeathsig={death_signal.name}", *setpriv_flags),
        *("/bin/sh", "-c", _CHECK_PARENT, "sh", str(os.getpid()), *map(str, argv)),
    ]


def create_parent_death_hook() -> Callable[[], None]:
    """Return a `preexec_fn` that sets SIGKILL, for hosts that need no `setpriv`."""
    prctl, parent_pid = ctypes.CDLL(None).prctl, os.getpid()

    def set_death_signal() -> None:
        prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent_pid:
            os._exit(1)

    return set_death_signal
