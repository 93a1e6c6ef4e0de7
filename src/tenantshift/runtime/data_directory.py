"""Durable files and directories, and exclusive ownership of a process's data directory."""

import contextlib
import fcntl
import os
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

from tenantshift.protocol.errors import RefusedError

LOCK_RETRY_SECONDS = 0.01


def sync_directory(directory: Path) -> None:
    """Make the creation, renaming and removal of the directory's entries durable."""
    descriptor = os.open(directory, os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Create `directory` and its missing parents durably."""
    missing = [path for path in (directory, *directory.absolute().parents) if not path.exists()]
    directory.mkdir(mode, parents=True, exist_ok=True)
    for path in missing:
        sync_directory(path.parent)


@contextlib.contextmanager
def open_replacement(path: Path) -> Iterator[BinaryIO]:
    """Yield a file of mode 0600 that replaces `path` atomically and durably, unless this raises."""
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=".")
    try:
        with open(descriptor, "wb") as file:
            yield file
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_path, path)
    finally:
        Path(temporary_path).unlink(missing_ok=True)
    sync_directory(path.parent)


def replace_file(path: Path, contents: bytes, *, owner_id: int = -1) -> None:
    with open_replacement(path) as file:
        os.fchown(file.fileno(), owner_id, -1)
        file.write(contents)


@contextlib.contextmanager
def lock_data_directory(directory: Path, timeout_seconds: float = 0.0) -> Iterator[int]:
    """Create `directory` durably if it is missing, and keep other processes out of it.

    Yields the descriptor that holds the lock, which a child process can inherit.
    """
    create_directory(directory, mode=0o700)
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
