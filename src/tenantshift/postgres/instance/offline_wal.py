"""Reads the WAL position of a standby that has replayed its WAL, but accepts no connection.

A standby needs a complete list of running transactions. While one has more than 64 subtransactions,
the WAL has none, and only a primary can write another. After a rewind, a standby also needs the WAL
that its source wrote while pg_rewind ran. Without that it is inconsistent, and only a witness.
"""

import asyncio
import contextlib
import time
from pathlib import Path
from typing import NamedTuple

import psutil

from tenantshift.postgres.instance.control_file import run_program
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.settings import UncheckedWal, WalState
from tenantshift.postgres.instance.wal_files import WalFiles
from tenantshift.postgres.sql.wal_positions import parse_lsn, parse_upstream

MIN_UNCHANGED_SECONDS = 3.0


class InconsistentStandby(NamedTuple):
    """A running standby whose valid WAL ends before its minimum recovery point."""

    wal: UncheckedWal
    upstream_addresses: frozenset[str]


class OfflineWalReader:
    def __init__(self, files: DataFiles, programs: Path) -> None:
        self._files = files
        self._programs = programs
        self._signature: list[tuple[str, int]] | None = None
        self._signature_since = 0.0
        self._task: asyncio.Task[WalState | InconsistentStandby | None] | None = None

    def get_state(self) -> WalState | None:
        result = self._get_result()
        return result if isinstance(result, WalState) else None

    def get_inconsistent_standby(self) -> InconsistentStandby | None:
        result = self._get_result()
        return result if isinstance(result, InconsistentStandby) else None

    def _get_result(self) -> WalState | InconsistentStandby | None:
        """Return None until the files have been read, and once any of them changes."""
        signature = self._read_signature()
        if signature != self._signature:
            self._signature, self._signature_since, self._task = signature, time.monotonic(), None
        if self._task:
            return self._task.result() if self._task.done() else None
        is_unchanged = time.monotonic() - self._signature_since > MIN_UNCHANGED_SECONDS
        if signature and is_unchanged and self._is_replay_idle():
            self._task = asyncio.create_task(asyncio.to_thread(self._read_state))
        return None

    def _read_signature(self) -> list[tuple[str, int]] | None:
        pgdata = self._files.pgdata
        with contextlib.suppress(FileNotFoundError):
            pid_file = pgdata / "postmaster.pid"
            if pid_file.read_text().split()[-1:] == ["starting"]:
                paths = [
                    pid_file,
                    *pgdata.glob("postgresql*.conf"),
                    *self._files.list_wal_segments(),
                ]
                return [(path.name, path.stat().st_mtime_ns) for path in paths]
        return None

    def _is_replay_idle(self) -> bool:
        with contextlib.suppress(psutil.Error, FileNotFoundError):
            pid = int((self._files.pgdata / "postmaster.pid").read_text().split()[0])
            return pid > 0 and any(
                "startup" in " ".join(child.cmdline()) and child.status() == psutil.STATUS_SLEEPING
                for child in psutil.Process(pid).children()
            )
        return False

    def _read_state(self) -> WalState | InconsistentStandby | None:
        """Return a `WalState` only if the WAL makes the data files consistent."""
        files, programs = self._files, self._programs
        with contextlib.suppress(FileNotFoundError, KeyError):  # They have changed meanwhile.
            wal_files = WalFiles(files, programs)
            control, (timeline, lsn) = wal_files.control, wal_files.find_valid_end()
            has_checkpoint = lsn > parse_lsn(control["Latest checkpoint location"])
            is_copy = files.backup_label.exists() or parse_lsn(control["Backup start location"])
            is_complete = has_checkpoint and timeline == wal_files.newest_timeline and not is_copy
            conninfo = run_program(
                programs / "postgres", "-C", "primary_conninfo", "-D", files.pgdata
            )
            if conninfo.returncode:
                return None
            upstreams = frozenset(filter(None, [parse_upstream(conninfo.stdout.strip())]))
            if lsn < parse_lsn(control["Minimum recovery ending location"]):
                wal = wal_files.find_unchecked_wal() or wal_files.bound_unreadable_wal()
                return InconsistentStandby(wal, upstreams)
            if is_complete:
                return WalState(
                    is_primary=False,
                    timeline=timeline,
                    flush_lsn=lsn,
                    replay_lsn=lsn,
                    is_waiting_for_wal=True,
                    upstream_addresses=upstreams,
                )
        return None
