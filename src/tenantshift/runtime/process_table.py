"""Searches this host's processes while others start, execute a new program and exit."""

import contextlib
import os
import time
from collections.abc import Callable

import psutil

# psutil raises the second if a missing /proc/PID/stat exists again when it checks.
EXIT_ERRORS = (psutil.NoSuchProcess, FileNotFoundError)
EXEC_TIMEOUT_SECONDS = 5.0
_EXEC_POLL_SECONDS = 0.005
_MAX_LISTING_ATTEMPTS = 3


def search_processes(is_match: Callable[[list[str]], bool]) -> list[psutil.Process]:
    """Return the processes whose argv matches, oldest first, with `info["cmdline"]` and "ppid"."""
    matches = []
    for pid in psutil.pids():
        with contextlib.suppress(*EXIT_ERRORS, psutil.AccessDenied):
            process = psutil.Process(pid)
            if is_match(argv := _read_argv(process)):
                process.info = {"cmdline": argv, "ppid": process.ppid()}
                matches.append((process.create_time(), process))
    return [process for _, process in sorted(matches, key=lambda match: match[0])]


def exclude_forks(matches: list[psutil.Process]) -> list[psutil.Process]:
    """Omit each result of `search_processes` that has the argv of its parent, as a worker does."""
    pids = {process.pid for process in matches}
    return [process for process in matches if process.info["ppid"] not in pids]


def list_descendants(process: psutil.Process) -> list[psutil.Process]:
    """Return nothing if `process` has exited. The exit of a descendant hides no other."""
    for _ in range(_MAX_LISTING_ATTEMPTS):
        with contextlib.suppress(*EXIT_ERRORS):
            return process.children(recursive=True)
    return []


def _read_argv(process: psutil.Process) -> list[str]:
    """argv is empty during `exec`, even after `Popen` has returned.

    It also is for a kernel thread and an exiting process, but those have no executable.
    """
    deadline = time.monotonic() + EXEC_TIMEOUT_SECONDS
    while not (argv := process.cmdline()):
        if not os.path.exists(f"/proc/{process.pid}/exe") or time.monotonic() > deadline:
            break
        time.sleep(_EXEC_POLL_SECONDS)
    return argv
