"""Makes a worker yield the CPU to the processes that serve tenants. See journal/write-pause.md."""

import asyncio
import os
from pathlib import Path

import structlog

WORKER_NICENESS = 10
"""A tenth of a busy process's share. With less, flushes could not keep up with the writes."""

_STARTING_NICENESS = 5
AUTOGROUP_PATH = Path("/proc/self/autogroup")
_RETRY_SECONDS = 0.1  # Linux allows one unprivileged change per machine in this time.


def lower_starting_priority(process_id: int) -> None:
    """Apply a part of the niceness to a worker's imports. All of it could time the start out."""
    os.setpriority(os.PRIO_PROCESS, process_id, os.nice(0) + _STARTING_NICENESS)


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
