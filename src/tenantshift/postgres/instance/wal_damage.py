"""Detects invalid records before the end of a crashed primary's WAL.

Recovery would take the first for the end, although data pages can have later changes. No rewind
would undo those, and they would take effect when a new timeline reuses their transaction IDs.
"""

import os
import re
import struct
import subprocess
import tempfile
from functools import partial
from pathlib import Path

from tenantshift.postgres.instance.control_file import run_program
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.sql.wal_positions import format_lsn, parse_history, parse_lsn

_CRASHED_STATES = {"in production", "shutting down", "in crash recovery"}
_PAGE_ADDRESS = struct.Struct("=8xQ")  # XLogPageHeaderData.xlp_pageaddr
_MAX_PAGE_HEADER_BYTES = 40
_INVALID_RECORD = re.compile(
    "incorrect resource manager data checksum|incorrect prev-link|invalid resource manager ID"
)
_STATISTICS_END = re.compile(r"WAL statistics between \S+ and (\w+/\w+)")


def run_waldump(files: DataFiles, programs: Path, *flags: str) -> subprocess.CompletedProcess[str]:
    """pg_waldump fails if the first file that it lists is preallocated, so hide those."""
    segments = files.list_wal_segments()
    written = list(filter(_has_header, segments))
    if written == segments:
        return run_program(programs / "pg_waldump", f"--path={files.wal_directory}", *flags)
    with tempfile.TemporaryDirectory(prefix="tenantshift-wal-") as directory:
        for path in written:
            Path(directory, path.name).symlink_to(path.absolute())
        return run_program(programs / "pg_waldump", f"--path={directory}", *flags)


def _has_header(segment: Path) -> bool:
    with segment.open("rb") as file:
        return any(file.read(_MAX_PAGE_HEADER_BYTES))


def find_wal_damage(files: DataFiles, programs: Path, control: dict[str, str]) -> str | None:
    """Return pg_waldump's error, if any. A standby has a minimum recovery point instead."""
    is_backup = (files.pgdata / "backup_label").exists()
    if is_backup or control.get("Database cluster state") not in _CRASHED_STATES:
        return None
    timeline, start_lsn, end_lsn = find_wal_range(files, control)
    segment_size = int(control["Bytes per WAL segment"])
    read_wal = partial(run_waldump, files, programs, "--quiet", f"-t{timeline}")
    # The last page normally ends with zeros, or with a record whose next page is missing.
    tail_lsn = max(start_lsn, end_lsn - end_lsn % segment_size)
    tail = read_wal(f"--start={format_lsn(tail_lsn)}")
    if _INVALID_RECORD.search(tail.stderr):
        return tail.stderr.strip()
    # Zeros look like WAL that was never written.
    end_lsn = max(end_lsn, _read_flushed_record_end(files, control, timeline))
    if end_lsn <= start_lsn:
        return None
    start_flag = f"--start={format_lsn(start_lsn)}"
    result = read_wal(start_flag, f"--end={format_lsn(end_lsn)}")
    if result.returncode and "could not find a valid record" in result.stderr:
        # That includes a valid first record which ends after `end_lsn`.
        result = read_wal(start_flag, "--limit=1")
    return result.stderr.strip() if result.returncode > 0 else None


def find_torn_wal_end(
    files: DataFiles, programs: Path, control: dict[str, str]
) -> tuple[int, int] | None:
    """Return the end of the valid WAL, if it reaches a recent stored flush position.

    A power loss keeps any subset of the sectors that were not flushed. The disk is then intact.
    A position before the checkpoint's start or the last segment is older than a later flush.
    """
    _, start_lsn, last_page_lsn = find_wal_range(files, control)
    segment_size = int(control["Bytes per WAL segment"])
    min_flush_lsn = max(start_lsn, last_page_lsn - last_page_lsn % segment_size)
    timeline, lsn = find_valid_wal_end(files, programs, control)
    has_checkpoint = lsn > parse_lsn(control["Latest checkpoint location"])
    flush_lsn = _read_flushed_record_end(files, control, timeline)
    is_torn = has_checkpoint and min_flush_lsn <= flush_lsn <= lsn
    return (timeline, lsn) if is_torn else None


def _read_flushed_record_end(files: DataFiles, control: dict[str, str], timeline: int) -> int:
    """Return 0 if it is unknown. A flush at a page's start can split a record."""
    flush_lsn = files.read_flush_lsn(timeline)
    return flush_lsn if flush_lsn % int(control["WAL block size"]) > _MAX_PAGE_HEADER_BYTES else 0


def find_valid_wal_end(
    files: DataFiles, programs: Path, control: dict[str, str]
) -> tuple[int, int]:
    """Return the newest timeline and the LSN at which recovery stops, or 0 without a record."""
    timeline, start_lsn, last_page_lsn = find_wal_range(files, control)
    output = run_waldump(
        files,
        programs,
        *("--stats", f"--timeline={timeline}", f"--start={format_lsn(start_lsn)}"),
        f"--end={format_lsn(last_page_lsn + int(control['WAL block size']))}",
    ).stdout
    match = _STATISTICS_END.search(output)
    return timeline, parse_lsn(match[1]) if match else 0


def find_wal_range(files: DataFiles, control: dict[str, str]) -> tuple[int, int, int]:
    """Return the newest timeline, the LSN from which recovery reads it, and its last page."""
    timeline = files.read_newest_timeline()
    start_lsn = parse_lsn(control["Latest checkpoint's REDO location"])
    if (history_file := files.get_history_file(timeline)).exists():
        start_lsn = max([start_lsn, *parse_history(history_file.read_text()).values()])
    sizes = int(control["Bytes per WAL segment"]), int(control["WAL block size"])
    return timeline, start_lsn, _find_last_page(files, timeline, *sizes)


def _find_last_page(files: DataFiles, timeline: int, segment_size: int, page_size: int) -> int:
    """Return the address of the last written page. A recycled page has an earlier address."""
    for path in reversed(files.list_wal_segments()):
        if int(path.name[:8], 16) != timeline:
            break
        address = (int(path.name[8:16], 16) << 32) + int(path.name[16:], 16) * segment_size
        with path.open("rb") as file:
            for offset in reversed(range(0, path.stat().st_size - page_size + 1, page_size)):
                header = os.pread(file.fileno(), _PAGE_ADDRESS.size, offset)
                if _PAGE_ADDRESS.unpack(header) == (address + offset,):
                    return address + offset
    return 0
