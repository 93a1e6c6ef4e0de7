"""Reads and extends the WAL in an instance's files, without a connection to PostgreSQL."""

import re
import tempfile
from pathlib import Path

from tenantshift.postgres.instance.control_file import read_control_fields, run_program
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.settings import UncheckedWal
from tenantshift.postgres.sql.wal_positions import format_lsn, parse_history, parse_lsn
from tenantshift.protocol.errors import UnavailableError
from tenantshift.runtime.data_directory import replace_file

_PAGE_HEADER_BYTES = 40
_BACKUP_START = re.compile(r"START WAL LOCATION: (\w+/\w+)")
_STATISTICS_END = re.compile(r"WAL statistics between \S+ and (\w+/\w+)")
_COMMIT_COUNT = re.compile(r"^Transaction/COMMIT\w* +(\d+)", re.MULTILINE)


class WalFiles:
    """The WAL that recovery would read from `files` now. The methods block on the disk."""

    def __init__(self, files: DataFiles, programs: Path) -> None:
        self.control = read_control_fields(files.pgdata, programs)
        self.newest_timeline = files.read_newest_timeline()
        self._files = files
        self._programs = programs
        self._segment_size = int(self.control["Bytes per WAL segment"])
        self._history = files.read_history(self.newest_timeline)
        self._fork_lsns = parse_history(self._history)

    def find_valid_end(self) -> tuple[int, int]:
        """Return the timeline and the LSN at which recovery finds no further record."""
        lsn = self._find_end(self._read_redo_lsn())
        ancestors = (timeline for timeline, fork_lsn in self._fork_lsns.items() if lsn <= fork_lsn)
        return min(ancestors, default=self.newest_timeline), lsn

    def find_unchecked_wal(self) -> UncheckedWal | None:
        """Return the valid WAL up to the newest timeline, or None if it lacks the last checkpoint.

        An invalid record ends it, whether a power loss has torn that record or the disk is damaged.
        """
        redo_lsn, fork_lsn = self._read_redo_lsn(), max(self._fork_lsns.values(), default=0)
        oldest_number = redo_lsn // self._segment_size
        while self._find_segment(oldest_number - 1):
            oldest_number -= 1
        oldest_lsn = oldest_number * self._segment_size
        for start_lsn in sorted({oldest_lsn, min(redo_lsn, max(fork_lsn, oldest_lsn)), redo_lsn}):
            end_lsn = self._find_end(start_lsn)
            if end_lsn > max(fork_lsn, parse_lsn(self.control["Latest checkpoint location"])):
                return UncheckedWal(self.newest_timeline, start_lsn, end_lsn, history=self._history)
        return None

    def bound_unreadable_wal(self) -> UncheckedWal:
        """Return an empty range that is after every commit which this standby has confirmed.

        A rewind has removed its own WAL after the fork, and it confirms WAL only without a gap.
        """
        _, end_lsn = self.find_valid_end()
        lsn = max([end_lsn, *self._fork_lsns.values()])
        return UncheckedWal(self.newest_timeline, lsn, lsn)

    def count_commits(self, start_lsn: int) -> int:
        """Return how many commit records follow `start_lsn`, or 0 if its segment is gone."""
        return sum(map(int, _COMMIT_COUNT.findall(self._read_statistics(start_lsn))))

    def read_bytes(self, wal: UncheckedWal, lsn: int) -> bytes:
        """Return the part of `wal` from `lsn` to the end of that segment."""
        number, offset = divmod(lsn, self._segment_size)
        with self._locate_segment(wal.timeline, parse_history(wal.history), number).open(
            "rb"
        ) as file:
            file.seek(offset)
            return file.read(wal.end_lsn - lsn)

    def append_bytes(self, wal: UncheckedWal, own_timeline: int, lsn: int, data: bytes) -> None:
        """Store `data`, a part of one segment of `wal`, at the end of a detached standby's WAL.

        The segment is replaced atomically, so the standby replays nothing that is not durable.
        """
        number, offset = divmod(lsn, self._segment_size)
        own_path = self._get_segment_path(own_timeline, number)
        contents = (own_path.read_bytes()[:offset] if offset else b"") + data
        owner_id = own_path.parent.stat().st_uid
        if own_timeline != wal.timeline:
            history_file = self._files.get_history_file(wal.timeline)
            replace_file(history_file, wal.history.encode(), owner_id=owner_id)
        path = self._locate_segment(wal.timeline, parse_history(wal.history), number)
        replace_file(path, contents.ljust(self._segment_size, b"\0"), owner_id=owner_id)

    def _read_redo_lsn(self) -> int:
        label = self._files.backup_label
        match = _BACKUP_START.search(label.read_text()) if label.exists() else None
        return parse_lsn(match[1] if match else self.control["Latest checkpoint's REDO location"])

    def _get_segment_path(self, timeline: int, number: int) -> Path:
        high, low = divmod(number, (1 << 32) // self._segment_size)
        return self._files.wal_directory / f"{timeline:08X}{high:08X}{low:08X}"

    def _locate_segment(self, timeline: int, fork_lsns: dict[int, int], number: int) -> Path:
        """Return the segment's path in the history of `timeline`. A fork's has the later one."""
        ancestors = (key for key, lsn in fork_lsns.items() if number < lsn // self._segment_size)
        return self._get_segment_path(min(ancestors, default=timeline), number)

    def _find_segment(self, number: int) -> Path | None:
        """Return the file of that segment in this history, unless it is absent or preallocated."""
        path = self._locate_segment(self.newest_timeline, self._fork_lsns, number)
        try:
            with path.open("rb") as file:
                is_written = any(file.read(_PAGE_HEADER_BYTES))
                return path if is_written and path.stat().st_size == self._segment_size else None
        except FileNotFoundError:
            return None

    def _find_end(self, start_lsn: int) -> int:
        match = _STATISTICS_END.search(self._read_statistics(start_lsn))
        return parse_lsn(match[1]) if match else start_lsn

    def _read_statistics(self, start_lsn: int) -> str:
        """Run pg_waldump on links to the segments, because it reads only one timeline.

        It also prints nothing once it opens a missing or preallocated segment.
        """
        number = start_lsn // self._segment_size
        with tempfile.TemporaryDirectory(prefix="tenantshift-wal-") as directory:
            while path := self._find_segment(number):
                name = self._get_segment_path(self.newest_timeline, number).name
                Path(directory, name).symlink_to(path.absolute())
                number += 1
            if (end_lsn := number * self._segment_size) <= start_lsn:
                return ""
            result = run_program(
                self._programs / "pg_waldump",
                *(f"--path={directory}", "--stats=record", f"--timeline={self.newest_timeline}"),
                *(f"--start={format_lsn(start_lsn)}", f"--end={format_lsn(end_lsn)}"),
            )
        if result.returncode < 0:
            raise UnavailableError(f"pg_waldump was ended by signal {-result.returncode}")
        return result.stdout
