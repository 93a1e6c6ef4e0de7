"""Makes a worker yield the CPU to the processes that serve tenants.

See journal/design/pacing.md.
"""

import asyncio
import ctypes
import os
import struct
from pathlib import Path

import structlog

WORKER_NICENESS = 10
"""A tenth of a busy process's share. With less, flushes could not keep up with the writes."""

WORKER_SLICE_NANOSECONDS = 100_000_000
"""Since Linux 6.12, a task that wakes up preempts one with a longer time slice. Niceness alone
leaves it waiting for the end of the worker's slice, at each step of a commit."""

# The C library has no wrapper. The number -1 makes the call fail.
_SCHED_SETATTR = {"x86_64": 314, "aarch64": 274}.get(os.uname().machine, -1)
_SCHED_ATTR = struct.Struct("IIQiIQQQ")
_STARTING_NICENESS = 5
AUTOGROUP_PATH = Path("/proc/self/autogroup")
_RETRY_SECONDS = 0.1  # Linux allows one unprivileged change per machine in this time.


def lower_starting_priority(process_id: int) -> None:
    """Set the worker's time slice, and a part of its niceness. All could time the start out."""
    os.setpriority(os.PRIO_PROCESS, process_id, os.nice(0) + _STARTING_NICENESS)
    niceness = os.getpriority(os.PRIO_PROCESS, process_id)
    attributes = _SCHED_ATTR.pack(
        _SCHED_ATTR.size, os.SCHED_BATCH, 0, niceness, 0, WORKER_SLICE_NANOSECONDS, 0, 0
    )
    if ctypes.CDLL(None, use_errno=True).syscall(_SCHED_SETATTR, process_id, attributes, 0):
        structlog.get_logger().info("time_slice_not_set", error=os.strerror(ctypes.get_errno()))


async def lower_cpu_priority() -> None:
    """With autogroups, niceness counts only within a session, and each session has its own."""
    os.nice(WORKER_NICENESS - _STARTING_NICENESS)
    try:
        with AUTOGROUP_PATH.open("r+b", buffering=0) as autogroup:
            os.setsid()
            while autogroup.write(b"%d" % WORKER_NICENESS) is None:  # EAGAIN
                await asyncio.sleep(_RETRY_SECONDS)
    except OSError as error:
        structlog.get_logger().info("autogroup_niceness_not_set", error=str(error))
