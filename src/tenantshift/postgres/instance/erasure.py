"""Deletes a reinstalled instance's old data directory while the new one is initialized."""

import asyncio
import secrets
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import structlog

from tenantshift.runtime.data_directory import sync_directory

THREAD_COUNT = 4
_PREFIX = "erased-"

logger = structlog.get_logger()


def _delete_directories(paths: list[Path]) -> None:
    """Each unlink takes about 0.2 ms of CPU time, so the databases are deleted in parallel."""
    delete_tree = partial(shutil.rmtree, ignore_errors=True)
    for path in paths:
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            executor.map(delete_tree, [path / "pg_wal", *path.glob("base/*")])
        delete_tree(path)
        if path.exists():  # The next start tries again.
            logger.warning("erasure_incomplete", path=str(path))


class DataEraser:
    """`directory` contains the data directory."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._deletions: list[asyncio.Task[None]] = []

    @property
    def is_finished(self) -> bool:
        return all(deletion.done() for deletion in self._deletions)

    def start_erasure(self, data_directory: Path) -> None:
        """`data_directory` is durably gone when this returns."""
        if data_directory.exists():
            data_directory.rename(self._directory / f"{_PREFIX}{secrets.token_hex(4)}")
            sync_directory(self._directory)
        self.resume_erasures()

    def resume_erasures(self) -> None:
        paths = list(self._directory.glob(f"{_PREFIX}*"))
        self._deletions.append(asyncio.create_task(asyncio.to_thread(_delete_directories, paths)))
