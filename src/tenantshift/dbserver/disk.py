"""The file system interface of a database server, so that a simulation can replace the disk."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Protocol


class Disk(Protocol):
    """The files under one data directory.

    A path is relative to that directory and uses `/`; `.` is the directory itself. Failures are
    `OSError`s, as in `os`. A power loss may drop any change that was not synced: syncing a file
    covers its contents and size, and syncing a directory covers its entries.
    """

    def open_file(self, path: str, *, create: bool = False) -> int:
        """Return a read-write descriptor. `create` creates a missing file and never truncates."""

    def close_file(self, descriptor: int) -> None: ...

    def read_at(self, descriptor: int, offset: int, size: int) -> bytes:
        """Return `size` bytes, or fewer at the end of the file."""

    async def read_ranges(self, ranges: Sequence[tuple[str, int, int]]) -> list[bytes]:
        """Read each `(path, offset, size)` without waiting for the device on the event loop.

        A missing file reads as an empty one. The call does not suspend if all is cached.
        """

    def read_cached_range(self, path: str, offset: int, size: int) -> bytes | None:
        """Return None if the read would wait for the device."""

    async def read_from_device(self, path: str, offset: int, size: int) -> bytes:
        """Like `read_ranges`, after evicting the range's clean pages, which could hide damage."""

    def write_at(self, descriptor: int, offset: int, data: bytes | memoryview) -> None:
        """Write all of `data`. A gap before `offset` reads as zeros."""

    def allocate_blocks(self, descriptor: int, size: int) -> None:
        """Ask for the blocks of the first `size` bytes to be allocated now. This is only a hint."""

    def get_file_size(self, descriptor: int) -> int: ...

    def get_free_bytes(self) -> int: ...

    def truncate_file(self, descriptor: int, size: int) -> None: ...

    def rename_file(self, path: str, new_path: str) -> None:
        """Rename a file or a directory. A file replaces `new_path` atomically."""

    async def remove_files(
        self, paths: Sequence[str], *, thread_count: int = 1, is_idle: bool = False
    ) -> None:
        """Unlink files, which can wait for the device. A missing file is not an error.

        With `is_idle`, the device serves other requests first.
        """

    def create_directory(self, path: str) -> None:
        """Create the directory unless it exists. Its parent must exist."""

    def remove_directory(self, path: str) -> None:
        """Remove an empty directory."""

    def list_directory(self, path: str) -> list[str]:
        """Return the names of the directory's entries, in inode order."""

    async def write_durably(self, descriptor: int, offset: int, data: bytes) -> None:
        """Write, and sync the whole file. Calls run in order, never behind other syncs."""

    async def sync_paths(self, paths: Sequence[str]) -> None:
        """Make any number of files and directories durable."""

    def start_writeback(self, descriptors: Sequence[int]) -> None:
        """Start sending the files' dirty pages to the device."""

    async def write_back(self, descriptors: Sequence[int]) -> None:
        """Wait until the device has the files' dirty pages. This is not a sync.

        Call `start_writeback` first for several files, or they are written one at a time.
        """


@contextmanager
def open_descriptor(disk: Disk, path: str, *, create: bool = False) -> Iterator[int]:
    descriptor = disk.open_file(path, create=create)
    try:
        yield descriptor
    finally:
        disk.close_file(descriptor)


def read_file(disk: Disk, path: str) -> bytes:
    with open_descriptor(disk, path) as descriptor:
        return disk.read_at(descriptor, 0, disk.get_file_size(descriptor))


def get_replacement_path(path: str) -> str:
    return f"{path}.next"


def write_replacement(disk: Disk, path: str, data: bytes) -> None:
    """Write the temporary file of `replace_file`."""
    with open_descriptor(disk, get_replacement_path(path), create=True) as descriptor:
        disk.write_at(descriptor, 0, data)
        disk.truncate_file(descriptor, len(data))


async def replace_file(
    disk: Disk, path: str, data: bytes, *, prerequisite_paths: Sequence[str] = ()
) -> None:
    """Replace `path` atomically and durably, after `prerequisite_paths` have become durable.

    Uses one more inode, `path + ".next"`, so calls for one path must not overlap.
    """
    write_replacement(disk, path, data)
    await commit_replacement(disk, path, prerequisite_paths)


async def commit_replacement(disk: Disk, path: str, prerequisite_paths: Sequence[str] = ()) -> None:
    """Finish `replace_file` after the temporary file has been written."""
    temporary_path = get_replacement_path(path)
    await disk.sync_paths([temporary_path, *prerequisite_paths])
    disk.rename_file(temporary_path, path)
    await disk.sync_paths([path.rpartition("/")[0] or "."])
