"""Finds, starts and stops the operating-system processes of a cluster."""

import collections
import contextlib
import errno
import os
import signal
import subprocess
import time
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import BinaryIO

import psutil

from tenantshift.gateway.draining import list_draining_processes
from tenantshift.launcher.state import ProcessRecord, ProcessRole, StateDirectory
from tenantshift.protocol.errors import RefusedError
from tenantshift.runtime.data_directory import create_directory
from tenantshift.runtime.process_table import (
    EXIT_ERRORS,
    exclude_forks,
    list_descendants,
    search_processes,
)

POLL_INTERVAL_SECONDS = 0.02
TERMINATE_TIMEOUT_SECONDS = 15
KILL_TIMEOUT_SECONDS = 60
_NAME_FLAG = "--name="


def find_processes(
    state: StateDirectory, includes_replaced: bool = False
) -> dict[str, psutil.Process]:
    """Return the cluster's running processes by name.

    A process is recognized by its flags, not by a stored PID: somebody else may have restarted
    it, and a PID can be reused. Of two with one name, the newer only waits for the other's lock.
    A gateway that has been replaced, and only keeps its clients, needs `includes_replaced`.
    """
    processes: dict[str, psutil.Process] = {}
    for name, process in _list_named_processes(state):
        is_gateway = name.startswith(ProcessRole.GATEWAY)
        if includes_replaced or not (is_gateway and is_replaced(state, name, process)):
            processes.setdefault(name, process)
    return processes


def is_replaced(state: StateDirectory, name: str, gateway: psutil.Process) -> bool:
    return gateway.pid in list_draining_processes(state.data_directory / name)


def stop_named_processes(
    state: StateDirectory, names: Collection[str] | None = None, extra_seconds: float = 0.0
) -> None:
    """Stop `names` (default: all) with their duplicates, which would otherwise take over."""
    named = _list_named_processes(state)
    processes = (process for name, process in named if names is None or name in names)
    stop_processes(processes, extra_seconds)


def _list_named_processes(state: StateDirectory) -> list[tuple[str, psutil.Process]]:
    cluster_flag = f"--credentials-file={state.credentials_file}"
    return [
        (argument.removeprefix(_NAME_FLAG), process)
        for process in exclude_forks(search_processes(lambda argv: cluster_flag in argv))
        for argument in process.info["cmdline"]
        if argument.startswith(_NAME_FLAG)
    ]


def start_process(record: ProcessRecord, working_directory: Path) -> psutil.Process:
    """Start a detached process that inherits the environment and appends to its log file."""
    create_directory(Path(record.data_dir))
    with _open_log_file(Path(record.log_file)) as log_file:
        return psutil.Popen(
            record.argv,
            cwd=working_directory,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        )


def _open_log_file(path: Path) -> BinaryIO:
    """Open `path` for appending, or the null device if its disk has no room for a new file."""
    try:
        path.parent.mkdir(exist_ok=True)
        return path.open("ab")
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        return open(os.devnull, "ab")


def describe_exit(record: ProcessRecord) -> str:
    if not Path(record.log_file).exists():
        return f"{record.name} exited, and {record.log_file} could not be created: its disk is full"
    with open(record.log_file, errors="replace") as log_file:
        last_line = "".join(collections.deque(log_file, maxlen=1)).strip()
    return f"{record.name} exited. The last line of {record.log_file} is: {last_line[-1000:]}"


def is_process_running(process: psutil.Process) -> bool:
    """A zombie leader whose other threads are still exiting holds its ports and locks."""
    try:
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    except EXIT_ERRORS:
        return False


def stop_processes(processes: Iterable[psutil.Process], extra_seconds: float = 0.0) -> None:
    """Terminate `processes`, paused ones included, then kill whatever remains of their trees.

    `extra_seconds` extends the time that they have to exit.
    """
    parents = list(processes)
    tree = [*parents, *list_descendants(*parents)]
    _send_signal(parents, signal.SIGTERM)
    _send_signal(tree, signal.SIGCONT)
    _wait_for_exit(parents, TERMINATE_TIMEOUT_SECONDS + extra_seconds)
    _send_signal(tree, signal.SIGKILL)
    if running := _wait_for_exit(tree, KILL_TIMEOUT_SECONDS):
        pids = ", ".join(str(process.pid) for process in running)
        raise RefusedError(f"processes {pids} did not exit after SIGKILL: check their disks")


def _send_signal(processes: list[psutil.Process], signal_number: signal.Signals) -> None:
    # Once psutil has seen a process exit, `send_signal` no longer checks for a reused PID.
    for process in processes:
        with contextlib.suppress(*EXIT_ERRORS):
            if process.is_running():
                process.send_signal(signal_number)


def _wait_for_exit(processes: list[psutil.Process], timeout_seconds: float) -> list[psutil.Process]:
    """Return the processes that still run after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while (processes := list(filter(is_process_running, processes))) and (
        time.monotonic() < deadline
    ):
        time.sleep(POLL_INTERVAL_SECONDS)
    return processes
