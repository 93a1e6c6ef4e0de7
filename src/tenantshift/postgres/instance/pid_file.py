"""Lets PostgreSQL start although the PID in a crashed postmaster's lock file still exists.

That PID is a zombie until init reaps it, and after a reboot it can belong to any other process.
"""

import contextlib
from pathlib import Path

import psutil
import structlog

from tenantshift.runtime.child_process import write_service_file

_UNUSED_PID = 2**22
"""Linux's PID_MAX_LIMIT, which every PID is below."""

logger = structlog.get_logger()


def _may_run_in_directory(process: psutil.Process, pgdata: Path) -> bool:
    try:
        return pgdata.samefile(f"/proc/{process.pid}/cwd")
    except (FileNotFoundError, ProcessLookupError):
        return False
    except PermissionError:
        return process.status() != psutil.STATUS_ZOMBIE


def is_postmaster_running(pgdata: Path) -> bool:
    with contextlib.suppress(FileNotFoundError, ValueError, psutil.NoSuchProcess):
        first_line, _, _ = (pgdata / "postmaster.pid").read_bytes().partition(b"\n")
        return _may_run_in_directory(psutil.Process(abs(int(first_line))), pgdata)
    return False


def replace_stale_pid(pgdata: Path) -> None:
    """Keep the other lines, with which PostgreSQL finds backends that still use `pgdata`."""
    path = pgdata / "postmaster.pid"
    with contextlib.suppress(FileNotFoundError, psutil.NoSuchProcess):
        first_line, _, other_lines = path.read_text(errors="replace").partition("\n")
        pid = first_line.removeprefix("-")  # It is negative in single-user mode.
        if not pid.isdecimal():  # A crash interrupted the creation of the file.
            path.unlink()
        elif not _may_run_in_directory(psutil.Process(int(pid)), pgdata):
            logger.warning("postmaster_pid_is_stale", pid=int(pid))
            write_service_file(path, f"{_UNUSED_PID}\n{other_lines}")
