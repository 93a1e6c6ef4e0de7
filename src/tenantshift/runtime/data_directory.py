"""Exclusive ownership of a process's data directory."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

from tenantshift.protocol.errors import RefusedError

LOCK_RETRY_SECONDS = 0.01


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming and removal of the directory's entries durable."""
    descriptor = os.open(directory, os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def replace_file(path: Path, content: bytes) -> None:
    """Write `path` atomically and durably."""
    temporary_path = path.with_suffix(".new")
    with temporary_path.open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)
    sync_directory(path.parent)


@contextlib.contextmanager
def lock_data_directory(directory: Path, timeout_seconds: float = 0.0) -> Iterator[int]:
    """Create `directory` durably if it is missing, and keep other processes out of it.

    Yields the descriptor that holds the lock, which a child process can inherit.
    """
    missing = [path for path in (directory, *directory.absolute().parents) if not path.exists()]
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    for path in missing:
        sync_directory(path.parent)
    descriptor = os.open(directory, os.O_DIRECTORY)
    try:
        deadline = time.monotonic() + timeout_seconds
        while not _try_lock(descriptor):
            if time.monotonic() >= deadline:
                raise RefusedError(f"another process is using the data directory {directory}")
            time.sleep(LOCK_RETRY_SECONDS)
        yield descriptor
    finally:
        os.close(descriptor)


def _try_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
