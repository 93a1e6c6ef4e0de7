"""Keeps an instance's data directory until the clone that replaces it is complete.

A directory with WAL that a forced promotion has discarded is kept until an operator removes it.
"""

import os
import shutil
from collections.abc import Collection
from pathlib import Path

import msgspec
import structlog

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.discarded_data import (
    DISCARDED_PREFIX,
    DISCARDED_WAL_FILE_NAME,
    DiscardedWal,
    read_discarded_wal,
)
from tenantshift.postgres.instance.tablespaces import identify_directory
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.data_directory import sync_directory

logger = structlog.get_logger()


def measure_missing_bytes(files: DataFiles) -> int:
    """Return how much more free space a second data directory needs, or 0."""
    used_bytes = sum(
        os.lstat(f"{parent}/{name}").st_blocks * 512
        for parent, _, names in os.walk(files.pgdata)
        for name in names
    )
    return max(0, used_bytes - shutil.disk_usage(files.directory).free)


def keep_previous_data(files: DataFiles, discarded: DiscardedWal | None) -> None:
    """Empty the data directory for a clone. Its tablespaces stay beside the clone's staged ones."""
    files.pgdata.rename(files.previous_pgdata)
    sync_directory(files.directory)
    if discarded:
        contents = msgspec.json.encode(discarded).decode()
        write_service_file(files.previous_pgdata / DISCARDED_WAL_FILE_NAME, contents)


def restore_previous_data(files: DataFiles) -> None:
    """Give up an unfinished clone for the data that it was to replace, if there is any."""
    if files.previous_pgdata.exists():
        files.eraser.start_erasure(files.pgdata)
        files.has_invalid_control_file = False
        files.remove_marker()
        sync_directory(files.directory)
        (files.previous_pgdata / DISCARDED_WAL_FILE_NAME).unlink(missing_ok=True)
        files.previous_pgdata.rename(files.pgdata)
        sync_directory(files.directory)
        logger.warning("previous_data_restored")


def release_previous_data(files: DataFiles, used_identities: Collection[str]) -> None:
    """Call this once the clone is complete. `used_identities` are the peers' tablespaces."""
    if not (files.previous_pgdata / DISCARDED_WAL_FILE_NAME).exists():
        files.tablespaces.mark_erasable(files.previous_tablespaces.list_directories())
        files.eraser.start_erasure(files.previous_pgdata)
        return
    discarded = read_discarded_wal(files.previous_pgdata)
    name = f"{DISCARDED_PREFIX}{discarded.timeline}-{discarded.end_lsn.replace('/', '-')}"
    while (files.directory / name).exists():  # The same old disk has returned again.
        name += "+"
    for link in files.previous_tablespaces.list_links():
        directories = files.previous_tablespaces.list_directories([link])
        if all(identify_directory(path) not in used_identities for path in directories):
            _move_tablespace(link, directories, f"tenantshift-{name}")
    files.previous_pgdata.rename(files.directory / name)
    sync_directory(files.directory)
    logger.warning("discarded_data_kept", path=str(files.directory / name), wal=str(discarded))


def _move_tablespace(link: Path, directories: list[Path], name: str) -> None:
    """Move `directories` into the subdirectory `name` of their location. This can be repeated."""
    location = link.resolve()
    if location.name == name or not location.exists():
        return
    (location / name).mkdir(exist_ok=True)
    for path in directories:
        path.rename(location / name / path.name)
    sync_directory(location)
    new_link = link.parent.with_name("tablespace-link")
    new_link.unlink(missing_ok=True)
    new_link.symlink_to(location / name)
    new_link.replace(link)
    sync_directory(link.parent)
