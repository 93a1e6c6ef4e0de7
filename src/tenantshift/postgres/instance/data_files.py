"""The files of an instance's data directory, which can be read while PostgreSQL is stopped."""

import contextlib
import fcntl
import os
import sys
from pathlib import Path

import msgspec

from tenantshift.postgres.instance.settings import CopySource
from tenantshift.postgres.instance.tablespaces import TablespaceDirectories
from tenantshift.postgres.instance.unlogged_files import UnloggedFiles
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.data_directory import sync_directory
from tenantshift.runtime.stored_json import decode_stored_json


class DataFiles:
    """`directory` contains the data directory, and the marker and lock of run_copy.sh."""

    def __init__(self, directory: Path) -> None:
        self.pgdata = directory / "pgdata"
        self.wal_directory = self.pgdata / "pg_wal"
        self.tablespaces = TablespaceDirectories(directory)
        self.unlogged = UnloggedFiles(directory)
        self.has_invalid_control_file = False
        self._marker = directory / "incomplete-copy"
        self._lock_file = directory / "copy.lock"
        self._source_file = directory / "copy-source.json"
        self._flush_file = directory / "flushed-wal"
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

    def read_copy_source(self) -> CopySource | None:
        path = self._source_file
        return decode_stored_json(path.read_bytes(), CopySource, path) if path.exists() else None

    def store_copy_source(self, source: CopySource | None) -> None:
        if source:
            write_service_file(self._source_file, msgspec.json.encode(source).decode())
        elif self._source_file.exists():
            self._source_file.unlink()
            sync_directory(self._source_file.parent)

    def store_flush_position(self, timeline: int, lsn: int) -> None:
        """Does not wait for the disk. An older or missing position is also a lower bound."""
        text = f"{self.read_system_identifier()} {timeline} {lsn}".ljust(63) + "\n"
        flags = os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW
        with (
            contextlib.suppress(OSError),
            open(os.open(self._flush_file, flags, 0o600), "w") as file,
        ):
            file.write(text)

    def sync_flush_position(self) -> None:
        """Otherwise damage after an old position passes for a torn write after a power loss."""
        with contextlib.suppress(OSError), self._flush_file.open("rb") as file:
            os.fdatasync(file)

    def read_flush_lsn(self, timeline: int) -> int:
        """Return an LSN that this instance has flushed as the primary of `timeline`, or 0."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            *key, lsn = map(int, self._flush_file.read_bytes().split())
            if key == [self.read_system_identifier(), timeline]:
                return lsn
        return 0

    def has_interrupted_copy(self) -> bool:
        """Return whether a clone or rewind has left files, and no longer runs."""
        try:
            with self._lock_file.open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                return self.is_incomplete and not self.is_empty
        except (BlockingIOError, FileNotFoundError):
            return False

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
