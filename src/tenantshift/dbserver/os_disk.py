"""The `Disk` of a real Linux file system."""

import asyncio
import contextlib
import ctypes
import errno
import functools
import mmap
import os
import re
import sys
import threading
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, NoReturn, cast

from tenantshift.dbserver.disk import open_descriptor
from tenantshift.dbserver.file_remover import FileRemover, discards_on_unlink

# Above this number of paths, one syncfs is cheaper than one fsync each.
_MAX_FSYNC_COUNT = 16
_SYNC_FILE_RANGE_WRITE = 2
_SYNC_FILE_RANGE_WRITE_AND_WAIT = 7
_FALLOC_FL_KEEP_SIZE = 1
_RWF_NOWAIT = 8
_MAX_CACHED_READ_BYTES = 2 << 20
_WHOLE_FILE = ctypes.c_int64(0)

_libc = ctypes.CDLL(None, use_errno=True)


class OsDisk:
    """Implements `Disk` with system calls relative to `data_directory`, which must exist.

    A failed sync ends the process: the kernel may have marked the unwritten pages clean, so
    a second sync could succeed without writing them.
    """

    def __init__(self, data_directory: Path) -> None:
        self._root = os.open(data_directory, os.O_RDONLY | os.O_DIRECTORY)
        self._read_cached = _CacheReader().read_cached
        self._remover = FileRemover(self._root)
        self._discards_on_unlink = discards_on_unlink(os.fstat(self._root).st_dev)
        self._syncfs_lock = threading.Lock()  # Of two concurrent calls, only one gets an error.

    def open_file(self, path: str, *, create: bool = False) -> int:
        flags = os.O_RDWR | os.O_NOATIME | (os.O_CREAT if create else 0)
        return os.open(path, flags, 0o600, dir_fd=self._root)

    def close_file(self, descriptor: int) -> None:
        os.close(descriptor)

    def read_at(self, descriptor: int, offset: int, size: int) -> bytes:
        return os.pread(descriptor, size, offset)

    async def read_ranges(self, ranges: Sequence[tuple[str, int, int]]) -> list[bytes]:
        chunks = [self._read_range(*item, may_block=False) for item in ranges]
        if None in chunks:  # Each miss has started its readahead, so the misses overlap.
            chunks = await asyncio.to_thread(
                lambda: [self._read_range(*item, may_block=True) for item in ranges]
            )
        return cast(list[bytes], chunks)

    def read_cached_range(self, path: str, offset: int, size: int) -> bytes | None:
        return self._read_range(path, offset, size, may_block=False)

    def _read_range(self, path: str, offset: int, size: int, *, may_block: bool) -> bytes | None:
        try:
            descriptor = self.open_file(path)
        except FileNotFoundError:
            return b""
        try:
            return (os.pread if may_block else self._read_cached)(descriptor, size, offset)
        finally:
            os.close(descriptor)

    async def read_from_device(self, path: str, offset: int, size: int) -> bytes:
        def evict_and_read() -> bytes:
            with contextlib.suppress(FileNotFoundError), open_descriptor(self, path) as descriptor:
                os.posix_fadvise(descriptor, offset, size, os.POSIX_FADV_DONTNEED)
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)  # no unpaced readahead
                return os.pread(descriptor, size, offset)
            return b""

        return await asyncio.to_thread(evict_and_read)

    def write_at(self, descriptor: int, offset: int, data: bytes | memoryview) -> None:
        written_size = os.pwrite(descriptor, data, offset)
        while written_size < len(data):
            written_size += os.pwrite(descriptor, data[written_size:], offset + written_size)

    def allocate_blocks(self, descriptor: int, size: int) -> None:
        if self._discards_on_unlink:  # Elsewhere adjacent blocks are not worth the CPU time.
            _libc.fallocate(
                descriptor, _FALLOC_FL_KEEP_SIZE, ctypes.c_int64(0), ctypes.c_int64(size)
            )

    def get_file_size(self, descriptor: int) -> int:
        return os.fstat(descriptor).st_size

    def get_free_bytes(self) -> int:
        status = os.fstatvfs(self._root)
        return status.f_bavail * status.f_frsize if status.f_blocks else sys.maxsize

    def truncate_file(self, descriptor: int, size: int) -> None:
        os.ftruncate(descriptor, size)

    def rename_file(self, path: str, new_path: str) -> None:
        os.rename(path, new_path, src_dir_fd=self._root, dst_dir_fd=self._root)

    async def remove_files(
        self, paths: Sequence[str], *, thread_count: int = 1, is_idle: bool = False
    ) -> None:
        await self._remover.remove_files(paths, thread_count, is_idle)

    def create_directory(self, path: str) -> None:
        if not os.access(path, os.F_OK, dir_fd=self._root):
            os.mkdir(path, 0o700, dir_fd=self._root)

    def remove_directory(self, path: str) -> None:
        os.rmdir(path, dir_fd=self._root)

    def list_directory(self, path: str) -> list[str]:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY, dir_fd=self._root)
        try:
            with os.scandir(descriptor) as entries:
                return [entry.name for entry in sorted(entries, key=os.DirEntry.inode)]
        finally:
            os.close(descriptor)

    async def write_durably(self, descriptor: int, offset: int, data: bytes) -> None:
        """The kernel runs the sync. A thread would starve for the GIL while the loop is busy."""
        sync_context = self._sync_context
        self.write_at(descriptor, offset, data)
        try:
            await sync_context.fdsync(descriptor)
        except (OSError, SystemError, ValueError) as error:
            _exit_after_failed_sync(error)

    @functools.cached_property
    def _sync_context(self) -> Any:
        from caio.linux_aio_asyncio import AsyncioContext  # Workers start faster without it.

        return AsyncioContext(max_requests=4)  # type: ignore[no-untyped-call]

    def drop_cached_pages(self, path: str) -> None:
        """Make reads of `path` see the device. Pages whose sync failed stay cached as clean."""
        with contextlib.suppress(FileNotFoundError), open_descriptor(self, path) as descriptor:
            os.fsync(descriptor)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    async def sync_paths(self, paths: Sequence[str]) -> None:
        await asyncio.to_thread(self._sync_paths, paths)

    def start_writeback(self, descriptors: Sequence[int]) -> None:
        _sync_file_ranges(descriptors, _SYNC_FILE_RANGE_WRITE)

    async def write_back(self, descriptors: Sequence[int]) -> None:
        """A wait consumes an I/O error, which a later fsync on a new descriptor would miss."""
        await self._wait_for_last_file(descriptors[-1])
        _sync_file_ranges(reversed(descriptors), _SYNC_FILE_RANGE_WRITE_AND_WAIT)

    async def _wait_for_last_file(self, descriptor: int) -> None:
        """A thread waits only for this one: a call for each file would contend for the GIL."""
        work = asyncio.get_running_loop().run_in_executor(
            None, _sync_file_ranges, [descriptor], _SYNC_FILE_RANGE_WRITE_AND_WAIT
        )
        try:
            await asyncio.shield(work)
        finally:
            while not work.done():  # A cancelled caller would close the descriptor under it.
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.shield(work)

    def _sync_paths(self, paths: Sequence[str]) -> None:
        if len(paths) > _MAX_FSYNC_COUNT and _reports_syncfs_errors():
            with self._syncfs_lock:
                _sync_and_close(_sync_file_system, os.dup(self._root))
            return
        for path in paths:
            _sync_and_close(os.fsync, os.open(path, os.O_RDONLY, dir_fd=self._root))


class BlockingDisk(OsDisk):
    """Blocks the event loop for short waits, which costs a worker less CPU time than a thread."""

    async def read_ranges(self, ranges: Sequence[tuple[str, int, int]]) -> list[bytes]:
        descriptors: dict[int, int] = {}  # by index in `ranges`
        try:
            for index, (path, offset, size) in enumerate(ranges):
                try:
                    descriptors[index] = self.open_file(path)
                except FileNotFoundError:
                    continue
                if size:  # To `posix_fadvise`, 0 means the rest of the file.
                    os.posix_fadvise(descriptors[index], offset, size, os.POSIX_FADV_WILLNEED)
            await asyncio.sleep(0)  # Other jobs run while the device reads.
            return [
                os.pread(descriptors[index], size, offset) if index in descriptors else b""
                for index, (_, offset, size) in enumerate(ranges)
            ]
        finally:
            for descriptor in descriptors.values():
                os.close(descriptor)

    async def remove_files(
        self, paths: Sequence[str], *, thread_count: int = 1, is_idle: bool = False
    ) -> None:
        if remaining_paths := paths[await self._remover.remove_until_blocked(paths) :]:
            await super().remove_files(remaining_paths, thread_count=thread_count, is_idle=is_idle)

    async def _wait_for_last_file(self, descriptor: int) -> None:
        await asyncio.sleep(0)  # Other jobs run while the device writes.


class _CacheReader:
    """Calls `preadv2` directly, because a Python built against an old glibc lacks its flags."""

    def __init__(self) -> None:
        self._buffer = mmap.mmap(-1, _MAX_CACHED_READ_BYTES, mmap.MAP_PRIVATE)
        address = ctypes.addressof(ctypes.c_char.from_buffer(self._buffer))
        self._iovec = (ctypes.c_size_t * 2)(address, 0)

    def read_cached(self, descriptor: int, size: int, offset: int) -> bytes | None:
        """Return None unless all `size` bytes are in the page cache."""
        self._iovec[1] = min(size, _MAX_CACHED_READ_BYTES)
        read_size = _libc.preadv2(descriptor, self._iovec, 1, ctypes.c_int64(offset), _RWF_NOWAIT)
        if read_size < 0 and ctypes.get_errno() == errno.EOPNOTSUPP:
            return os.pread(descriptor, size, offset)  # tmpfs does not support the flag.
        return self._buffer[:size] if read_size == size else None


def _sync_and_close(sync: Callable[[int], None], descriptor: int) -> None:
    try:
        sync(descriptor)
    except OSError as error:
        _exit_after_failed_sync(error)
    os.close(descriptor)


def _exit_after_failed_sync(error: Exception) -> NoReturn:
    with contextlib.suppress(OSError):
        print(f"fatal: disk sync failed: {error}", file=sys.stderr, flush=True)
    os._exit(os.EX_IOERR)


def _reports_syncfs_errors() -> bool:
    """Before Linux 5.8, `syncfs` succeeds after a failed writeback."""
    return tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) >= (5, 8)


def _sync_file_system(descriptor: int) -> None:
    _check_sync_result(_libc.syncfs(descriptor))
    os.fsync(descriptor)  # Before Linux 5.17, syncfs ignores a failed journal commit or flush.


def _sync_file_ranges(descriptors: Iterable[int], flags: int) -> None:
    for descriptor in descriptors:
        _check_sync_result(_libc.sync_file_range(descriptor, _WHOLE_FILE, _WHOLE_FILE, flags))


def _check_sync_result(return_value: int) -> None:
    if return_value != 0:
        error_number = ctypes.get_errno()
        _exit_after_failed_sync(OSError(error_number, os.strerror(error_number)))
