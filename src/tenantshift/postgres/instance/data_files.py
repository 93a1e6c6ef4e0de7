"""The files of an instance's data directory, which can be read while PostgreSQL is stopped."""

import fcntl
import sys
from collections.abc import Callable
from pathlib import Path

import msgspec

from tenantshift.postgres.instance.erasure import DataEraser
from tenantshift.postgres.instance.settings import CloneSource, UncheckedWal
from tenantshift.postgres.instance.tablespaces import TablespaceDirectories
from tenantshift.postgres.instance.unlogged_files import UnloggedFiles
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.data_directory import sync_directory
from tenantshift.runtime.stored_json import decode_stored_json

_CHECKPOINT_FIELD = slice(32, 40)  # ControlFileData.checkPoint


def _store_record(path: Path, record: msgspec.Struct | None) -> None:
    """Replace `path` durably, or remove it if `record` is None."""
    if record:
        write_service_file(path, msgspec.json.encode(record).decode())
    elif path.exists():
        path.unlink()
        sync_directory(path.parent)


class DataFiles:
    """`directory` contains the data directory, and the marker and lock of run_copy.sh."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.pgdata = directory / "pgdata"
        self.previous_pgdata = directory / "previous-pgdata"
        self.wal_directory = self.pgdata / "pg_wal"
        self.backup_label = self.pgdata / "backup_label"
        self.tablespaces = TablespaceDirectories(directory)
        self.previous_tablespaces = TablespaceDirectories(directory, self.previous_pgdata.name)
        self.eraser = DataEraser(directory)
        self.unlogged = UnloggedFiles(directory)
        self.has_invalid_control_file = False
        self.is_initialized_by_quorum = False
        """This process has initialized the data directory, without an answer from every peer."""
        self._marker = directory / "incomplete-copy"
        self._lock_file = directory / "copy.lock"
        self._source_file = directory / "copy-source.json"
        self._rewind_marker = self.pgdata / "tenantshift-needs-rewind.json"
        self.only_copy_marker = directory / "only-copy"

    @property
    def is_empty(self) -> bool:
        return not any(self.pgdata.glob("*"))

    @property
    def is_incomplete(self) -> bool:
        return self._marker.exists()

    def mark_incomplete(self) -> None:
        write_service_file(self._marker, "")

    def remove_marker(self) -> None:
        self._marker.unlink(missing_ok=True)

    def read_copy_source(self) -> CloneSource | None:
        path = self._source_file
        return decode_stored_json(path.read_bytes(), CloneSource, path) if path.exists() else None

    def store_copy_source(self, source: CloneSource | None) -> None:
        _store_record(self._source_file, source)

    def read_rewind_marker(self) -> UncheckedWal | None:
        """Return the WAL with which a primary crashed, from its crash recovery until its rewind.

        pg_rewind removes the file, because its source has none.
        """
        path = self._rewind_marker
        return decode_stored_json(path.read_bytes(), UncheckedWal, path) if path.exists() else None

    def store_rewind_marker(self, wal: UncheckedWal | None) -> None:
        _store_record(self._rewind_marker, wal)

    def has_interrupted_copy(self) -> bool:
        """Return whether a clone or rewind has left files, and no longer runs."""
        return self._check_without_copy(lambda: self.is_incomplete and not self.is_empty)

    def awaits_clone_beside_data(self) -> bool:
        """Return whether the data is set aside for a clone that neither runs nor is complete."""
        return self.previous_pgdata.exists() and self._check_without_copy(lambda: self.is_empty)

    def _check_without_copy(self, condition: Callable[[], bool]) -> bool:
        """Return False while pg_basebackup or pg_rewind runs, and otherwise `condition()`."""
        try:
            with self._lock_file.open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                return condition()
        except BlockingIOError:
            return False
        except FileNotFoundError:  # None has run yet. The second check excludes one that began.
            return condition() and not self._lock_file.exists()

    def read_major_version(self) -> int:
        return int((self.pgdata / "PG_VERSION").read_text())

    def read_checkpoint_lsn(self) -> int:
        """Return the location of the last complete checkpoint or restartpoint."""
        contents = (self.pgdata / "global/pg_control").read_bytes()
        return int.from_bytes(contents[_CHECKPOINT_FIELD], sys.byteorder)

    def read_system_identifier(self) -> int | None:
        """Return None without a complete data directory."""
        try:
            with (self.pgdata / "global/pg_control").open("rb") as file:
                identifier = int.from_bytes(file.read(8), sys.byteorder)
        except FileNotFoundError:
            return None
        return None if self.is_incomplete or self.has_invalid_control_file else identifier or None

    def list_wal_segments(self) -> list[Path]:
        return sorted(self.wal_directory.glob("[0-9A-F]" * 24))

    def read_newest_timeline(self) -> int:
        """Return the newest timeline that has a WAL segment, or 0."""
        return max((int(path.name[:8], 16) for path in self.list_wal_segments()), default=0)

    def get_history_file(self, timeline: int) -> Path:
        return self.wal_directory / f"{timeline:08X}.history"

    def read_history(self, timeline: int) -> str:
        """Return the contents of the history file of `timeline`. The first timeline has none."""
        path = self.get_history_file(timeline)
        return path.read_text() if path.exists() else ""

    def list_history_timelines(self) -> list[int]:
        return [int(p.stem, 16) for p in self.wal_directory.glob("[0-9A-F]" * 8 + ".history")]

    def remove_unused_histories(self) -> None:
        """A standby cannot start with the history of a timeline from which it has diverged."""
        newest_timeline = self.read_newest_timeline()
        for timeline in self.list_history_timelines():
            if 0 < newest_timeline < timeline:
                self.get_history_file(timeline).unlink()

    def skip_timelines(self, timelines: range) -> None:
        """A promotion takes the first number without a history file. Nobody follows these."""
        for path in map(self.get_history_file, timelines):
            if not path.exists():
                write_service_file(path, "# reserved by another promotion\n")
