"""Exclusive ownership of a process's data directory."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path

from tenantshift.protocol.errors import RefusedError


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming and removal of the directory's entries durable."""
    descriptor = os.open(directory, os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def lock_data_directory(directory: Path) -> Iterator[None]:
    """Create `directory` durably if it is missing, and keep other processes out of it."""
    missing = [path for path in (directory, *directory.absolute().parents) if not path.exists()]
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    for path in missing:
        sync_directory(path.parent)
    descriptor = os.open(directory, os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise RefusedError(f"another process is using the data directory {directory}") from None
        yield
    finally:
        os.close(descriptor)
