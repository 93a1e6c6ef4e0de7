"""Searches this host's processes while others start, execute a new program and exit.

A database host has thousands of processes, and a `psutil.Process` for each costs 0.1 ms. The
searches therefore read /proc directly, and create those objects only for their results.
"""

import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Callable

import psutil

# psutil raises the second if a missing /proc/PID/stat exists again when it checks.
EXIT_ERRORS = (psutil.NoSuchProcess, FileNotFoundError)
_READ_ERRORS = (*EXIT_ERRORS, ProcessLookupError, PermissionError, psutil.AccessDenied)
EXEC_TIMEOUT_SECONDS = 5.0
_EXEC_POLL_SECONDS = 0.005


def search_processes(is_match: Callable[[list[str]], bool]) -> list[psutil.Process]:
    """Return the processes whose argv matches, oldest first, with `info["cmdline"]` and "ppid"."""
    matches = []
    for pid in psutil.pids():
        with contextlib.suppress(*_READ_ERRORS):
            if is_match(argv := _read_argv(pid)):
                process = psutil.Process(pid)
                process.info = {"cmdline": argv, "ppid": process.ppid()}
                matches.append((process.create_time(), process))
    return [process for _, process in sorted(matches, key=lambda match: match[0])]


def exclude_forks(matches: list[psutil.Process]) -> list[psutil.Process]:
    """Omit each result of `search_processes` that has the argv of its parent, as a worker does."""
    pids = {process.pid for process in matches}
    return [process for process in matches if process.info["ppid"] not in pids]


def list_descendants(*ancestors: psutil.Process) -> list[psutil.Process]:
    """Return the descendants of those `ancestors` that still run, from one search.

    The exit of a descendant hides no other.
    """
    child_pids = defaultdict(list)
    for pid in psutil.pids():
        with contextlib.suppress(*_READ_ERRORS):
            _state, parent_pid, _ = (
                _read_process_file(pid, "stat").rpartition(b")")[2].split(None, 2)
            )
            child_pids[int(parent_pid)].append(pid)
    pending_pids = []
    for ancestor in ancestors:
        with contextlib.suppress(*EXIT_ERRORS):
            if ancestor.is_running():  # This is false if another process has reused its PID.
                pending_pids += child_pids.pop(ancestor.pid, [])
    descendants = []
    for pid in pending_pids:
        pending_pids += child_pids.pop(pid, [])
        with contextlib.suppress(*EXIT_ERRORS):
            descendants.append(psutil.Process(pid))
    return descendants


def _read_argv(pid: int) -> list[str]:
    """argv is empty during `exec`, even after `Popen` has returned.

    It also is for a kernel thread and an exiting process, but those have no executable.
    """
    deadline = time.monotonic() + EXEC_TIMEOUT_SECONDS
    while not (content := _read_process_file(pid, "cmdline")):
        if not os.path.exists(f"/proc/{pid}/exe") or time.monotonic() > deadline:
            break
        time.sleep(_EXEC_POLL_SECONDS)
    return os.fsdecode(content).removesuffix("\0").split("\0")


def _read_process_file(pid: int, name: str) -> bytes:
    with open(f"/proc/{pid}/{name}", "rb", buffering=0) as file:
        return file.read()
