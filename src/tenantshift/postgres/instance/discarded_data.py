"""The record in a data directory whose last WAL a forced promotion has discarded."""

from pathlib import Path

from msgspec import Struct

from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

DISCARDED_PREFIX = "discarded-"
DISCARDED_WAL_FILE_NAME = "tenantshift-discarded-wal.json"


class DiscardedWal(Struct, frozen=True):
    timeline: int
    start_lsn: str
    end_lsn: str
    commit_count: int  # Clients may have been told that these succeeded.
    format_version: int = FORMAT_VERSION


def read_discarded_wal(pgdata: Path) -> DiscardedWal:
    path = pgdata / DISCARDED_WAL_FILE_NAME
    return decode_stored_json(path.read_bytes(), DiscardedWal, path)


def describe_discarded_data(instance_name: str, directory: Path) -> list[str]:
    """Return one problem for each such data directory that the instance's `directory` keeps."""
    paths = sorted(directory.glob(f"{DISCARDED_PREFIX}*/{DISCARDED_WAL_FILE_NAME}"))
    return [
        f"a forced promotion discarded the WAL of {instance_name} from {wal.start_lsn} to "
        f"{wal.end_lsn} on timeline {wal.timeline}, with commit_count={wal.commit_count}. "
        f"Next: copy the rows that you need from {path.parent}, and remove that directory"
        for path in paths
        for wal in [read_discarded_wal(path.parent)]
    ]
