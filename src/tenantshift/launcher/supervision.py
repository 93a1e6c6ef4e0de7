"""Keeps `supervise` on the installed release. Otherwise it starts new code with old flags."""

import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

import psutil

import tenantshift
from tenantshift.launcher.processes import POLL_INTERVAL_SECONDS, is_process_running
from tenantshift.launcher.state import StateDirectory, resolve_state_directory
from tenantshift.runtime.data_directory import create_directory
from tenantshift.runtime.process_table import search_processes

START_TIMEOUT_SECONDS = 15.0
"""A supervisor without the supervisor file at this age is of a release that does not open it."""
SERVICE_RESTART_SECONDS = 5.0
_RELOAD_VARIABLE = "TENANTSHIFT_SUPERVISOR_RELOADED"


class InstallationMonitor:
    """Executes the command again, under the same PID, once its source files have changed."""

    def __init__(self) -> None:
        self.was_reloaded = os.environ.pop(_RELOAD_VARIABLE, None) is not None
        self._loaded_times = self._previous_times = _read_modification_times()

    def reload_if_changed(self) -> None:
        """An installation that is still changing, or cannot be imported, is not loaded."""
        times, previous_times = _read_modification_times(), self._previous_times
        self._previous_times = times
        if times == self._loaded_times or times != previous_times:
            return
        argv = [sys.executable, "-P", sys.argv[0], "supervise", "--help"]
        if subprocess.run(argv, capture_output=True).returncode == 0:
            os.execve(sys.executable, sys.orig_argv, os.environ | {_RELOAD_VARIABLE: "1"})


def _read_modification_times() -> dict[Path, int]:
    with contextlib.suppress(FileNotFoundError):  # An installation is in progress.
        paths = Path(tenantshift.__file__).parent.rglob("*.py")
        return {path: path.stat().st_mtime_ns for path in paths}
    return {}


def register_supervisor(state: StateDirectory) -> None:
    """The descriptor is inheritable, so that it stays open during a reload."""
    create_directory(state.path)
    with contextlib.suppress(OSError):  # The disk has no free inode.
        os.set_inheritable(os.open(state.supervisor_file, os.O_RDONLY | os.O_CREAT, 0o644), True)


def _find_supervisors(state: StateDirectory) -> list[psutil.Process]:
    def is_supervisor(argv: list[str]) -> bool:
        return "supervise" in argv and any(Path(word).name == "tenantshift" for word in argv[:3])

    supervisors = []
    for process in search_processes(is_supervisor):
        with contextlib.suppress(psutil.Error, FileNotFoundError):
            is_python = Path(process.exe()).name.startswith("python")
            if is_python and _get_state_path(process, process.info["cmdline"]) == state.path:
                supervisors.append(process)
    return [process for process in supervisors if process.pid != os.getpid()]


def _get_state_path(process: psutil.Process, argv: list[str]) -> Path:
    words = [part for word in argv for part in word.split("=", 1)]
    values = [words[index + 1] for index, word in enumerate(words[:-1]) if word == "--state-dir"]
    path = resolve_state_directory(Path(values[-1]) if values else None, process.environ())
    return (process.cwd() / path).resolve()


def find_outdated_supervisors(state: StateDirectory) -> list[psutil.Process]:
    """Return those of releases without `InstallationMonitor`."""
    return [process for process in _find_supervisors(state) if _is_outdated(state, process)]


def _is_outdated(state: StateDirectory, process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.Error, FileNotFoundError):
        while is_process_running(process):
            if any(file.path == str(state.supervisor_file) for file in process.open_files()):
                return False
            if time.time() > process.create_time() + START_TIMEOUT_SECONDS:
                return True
            time.sleep(POLL_INTERVAL_SECONDS)
    return False


def renew_supervisor(state: StateDirectory, process: psutil.Process) -> int | None:
    """Kill `process`. Unless a service manager restarts it, do that, and return the new PID."""
    argv, directory, environment = process.cmdline(), process.cwd(), process.environ()
    process.kill()
    deadline = time.monotonic() + SERVICE_RESTART_SECONDS
    while time.monotonic() < deadline:
        if any(other != process for other in _find_supervisors(state)):
            return None
        time.sleep(POLL_INTERVAL_SECONDS)
    with (state.log_directory / "supervise.log").open("ab") as log_file:
        return subprocess.Popen(
            argv,
            cwd=directory,
            env=environment | {_RELOAD_VARIABLE: "1"},
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            start_new_session=True,
        ).pid
