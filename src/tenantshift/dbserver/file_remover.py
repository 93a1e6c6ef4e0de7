"""Unlinks many files with few device requests. See journal/design/bulk-io.md.

On ext4 with `discard` and no journal, each unlink waits for a discard of its own. Here threads
unlink neighbouring files in the idle I/O class, so that their discards queue up and merge.
"""

import asyncio
import ctypes
import functools
import os
import resource
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tenantshift.dbserver.io_priority import set_io_class

_MAX_THREAD_COUNT = 64
_BEST_EFFORT_PERIOD = 5
_SHRINK_STEP_BYTES = 512 * 1024
_SAMPLE_FILE_COUNT = 8
_FILES_PER_YIELD = 32

_libc = ctypes.CDLL(None)


def discards_on_unlink(device: int) -> bool:
    """Return whether the file system on `device` is ext4 with `discard` and without a journal."""
    name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
    try:
        has_discard = "discard" in Path(f"/proc/fs/ext4/{name}/options").read_text().split()
        return has_discard and "none" in Path(f"/sys/fs/ext4/{name}/journal_task").read_text()
    except OSError:
        return False


class FileRemover:
    """Paths are relative to the directory `root_descriptor`."""

    def __init__(self, root_descriptor: int) -> None:
        self._root = root_descriptor
        self._threads = ThreadPoolExecutor(_MAX_THREAD_COUNT)

    async def remove_until_blocked(self, paths: Sequence[str]) -> int:
        """Unlink a prefix of `paths` on the event loop, and return its length.

        Threads only add CPU time unless unlinks wait for the device, so the prefix ends after a
        sample in which most did, or before a large file.
        """
        wait_count = _get_wait_count()
        for count, path in enumerate(paths, 1):
            if self._list_shrink_sizes(path):
                return count - 1
            self._unlink_file(path)
            if count % _SAMPLE_FILE_COUNT == 0:
                previous_count, wait_count = wait_count, _get_wait_count()
                if wait_count - previous_count > _SAMPLE_FILE_COUNT // 2:
                    return count
            if count % _FILES_PER_YIELD == 0:
                await asyncio.sleep(0)
        return len(paths)

    async def remove_files(self, paths: Sequence[str], thread_count: int, is_idle: bool) -> None:
        if thread_count == 1:
            await asyncio.to_thread(self._remove_serially, paths)
            return
        await asyncio.to_thread(self._shrink_large_files, paths)
        unlinks = assign_io_classes(paths) if is_idle else [(path, False) for path in paths]
        unlink_files = functools.partial(self._unlink_files, iter(unlinks), _libc.sched_getcpu())
        futures = [self._threads.submit(unlink_files) for _ in range(thread_count)]
        try:
            await asyncio.gather(*map(asyncio.wrap_future, futures))
        finally:
            unlinks.clear()  # Stops the threads after an error or a cancellation.

    def _unlink_files(self, unlinks: Iterator[tuple[str, bool]], cpu: int) -> None:
        os.sched_setaffinity(0, [cpu])  # On one CPU, the threads do not contend for the GIL.
        for path, is_idle in unlinks:
            set_io_class(is_idle=is_idle)
            self._unlink_file(path)

    def _remove_serially(self, paths: Sequence[str]) -> None:
        self._shrink_large_files(paths)
        for path in paths:
            self._unlink_file(path)

    def _unlink_file(self, path: str) -> None:
        try:
            os.unlink(path, dir_fd=self._root)
        except FileNotFoundError:
            return

    def _shrink_large_files(self, paths: Sequence[str]) -> None:
        """Free a large file's blocks in steps, because commits wait behind one large discard."""
        for path in paths:
            if sizes := self._list_shrink_sizes(path):
                with open(os.open(path, os.O_WRONLY, dir_fd=self._root), "wb") as file:
                    for size in sizes:
                        file.truncate(size)

    def _list_shrink_sizes(self, path: str) -> Sequence[int]:
        try:
            status = os.lstat(path, dir_fd=self._root)
        except FileNotFoundError:
            return ()
        is_large = status.st_size > _SHRINK_STEP_BYTES and status.st_nlink == 1
        return range(0, status.st_size, _SHRINK_STEP_BYTES)[::-1] if is_large else ()


def _get_wait_count() -> int:
    """Return the number of voluntary context switches of the calling thread."""
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


def assign_io_classes(paths: Sequence[str]) -> list[tuple[str, bool]]:
    """Return each path with whether its unlink is in the idle class.

    Idle requests queue up only behind a best-effort one. Those come from the end of `paths`, so
    that they leave no gaps between the others.
    """
    remaining = deque(paths)
    return [
        (remaining.popleft(), True) if index % _BEST_EFFORT_PERIOD else (remaining.pop(), False)
        for index in range(len(paths))
    ]
