"""Kills, pauses and restarts one process of a local cluster, and replaces its disk."""

import contextlib
import os
import shutil
import signal
import subprocess
from collections.abc import Iterator, Mapping
from pathlib import Path

import psutil

from tenantshift.runtime.process_table import (
    EXIT_ERRORS,
    exclude_forks,
    list_descendants,
    search_processes,
)
from tenantshift.verification.endpoints import ProcessEntry
from tenantshift.verification.polling import wait_until


def is_process_alive(process: psutil.Process) -> bool:
    """A zombie whose other threads are still exiting holds its ports and locks."""
    try:
        is_zombie = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
        return process.is_running() and not is_zombie
    except EXIT_ERRORS:
        return False


class ClusterProcess:
    """A process of `cluster.json`. The object stays valid across restarts."""

    def __init__(
        self, entry: ProcessEntry, working_directory: Path, environment: Mapping[str, str]
    ) -> None:
        self.name = entry.name
        self.role = entry.role
        self.server = entry.server
        self.url = entry.url
        self.data_directory = Path(entry.data_dir)
        self.log_file = Path(entry.log_file)
        self._argv = list(entry.argv)
        self._working_directory = working_directory
        self._environment = environment
        self._process: psutil.Process | None = None

    def __repr__(self) -> str:
        return self.name

    def find_process(self) -> psutil.Process | None:
        if self._process is None or not is_process_alive(self._process):
            matches = exclude_forks(search_processes(lambda argv: argv == self._argv))
            self._process = next(iter(matches), None)
        return self._process

    def is_running(self) -> bool:
        return self.find_process() is not None

    def list_process_tree(self) -> list[psutil.Process]:
        """Returns the process and its descendants, or nothing if it is not running."""
        process = self.find_process()
        return [process, *list_descendants(process)] if process else []

    def measure_cpu_seconds(self) -> float:
        """Of the process and its descendants, including those that they have reaped."""
        seconds = 0.0
        for process in self.list_process_tree():
            with contextlib.suppress(*EXIT_ERRORS):
                seconds += sum(process.cpu_times()[:4])
        return seconds

    def kill(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        """Signals only the main process, as the OOM killer does, and waits for its exit.

        Also waits for its PostgreSQL, which ends with it unless it is paused.
        """
        if tree := self.list_process_tree():
            processes = [tree[0], *filter(_is_running_postgres, tree[1:])]
            _send_signal(tree[:1], signal_number)
            wait_until(lambda: not any(map(is_process_alive, processes)), f"{self.name} has exited")

    def pause(self) -> None:
        _send_signal(self.list_process_tree(), signal.SIGSTOP)

    def resume(self) -> None:
        _send_signal(self.list_process_tree(), signal.SIGCONT)

    @contextlib.contextmanager
    def keep_paused(self) -> Iterator[None]:
        try:
            wait_until(self._pause_and_confirm, f"{self.name} has stopped")
            yield
        finally:
            self.resume()

    def start(self, group_id: int | None = None) -> None:
        """Runs `argv` again unless the process is running. Does not wait until it is healthy."""
        if self.is_running():
            return
        with self.log_file.open("ab") as log_file:
            self._process = psutil.Popen(
                self._argv,
                cwd=self._working_directory,
                env=self._environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
                group=group_id,
            )

    def restart(self) -> None:
        self.kill()
        self.start()

    def kill_process_tree(self) -> None:
        tree = self.list_process_tree()
        _send_signal(tree, signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_alive, tree)), f"{self.name} has exited")

    def wipe_disk(self) -> None:
        """Kills the process and empties its data directory."""
        self.kill_process_tree()
        for entry in os.scandir(self.data_directory):
            (shutil.rmtree if entry.is_dir(follow_symlinks=False) else os.unlink)(entry.path)

    def snapshot_disk(self) -> Path:
        """Copies the data directory while the process is paused. Replaces an earlier snapshot."""
        snapshot = self._working_directory / "snapshots" / self.name
        shutil.rmtree(snapshot, ignore_errors=True)
        snapshot.mkdir(parents=True)
        with self.keep_paused():
            _copy_directory_contents(self.data_directory, snapshot)
        return snapshot

    def restore_disk(self, snapshot: Path) -> None:
        """Kills the process and replaces its data with `snapshot`."""
        self.wipe_disk()
        _copy_directory_contents(snapshot, self.data_directory)

    def _pause_and_confirm(self) -> bool:
        self.pause()  # Repeated, because a child can be forked during the previous signal.
        inactive_statuses = (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)
        with contextlib.suppress(*EXIT_ERRORS):
            return all(item.status() in inactive_statuses for item in self.list_process_tree())
        return False


def _is_running_postgres(process: psutil.Process) -> bool:
    with contextlib.suppress(*EXIT_ERRORS):
        return process.name() == "postgres" and process.status() != psutil.STATUS_STOPPED
    return False


def _send_signal(processes: list[psutil.Process], signal_number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(*EXIT_ERRORS):
            process.send_signal(signal_number)


def _copy_directory_contents(source: Path, target: Path) -> None:
    """Unlike `shutil.copytree`, preserves owners, which PostgreSQL checks."""
    subprocess.run(["cp", "--archive", f"{source}/.", target], check=True)
