"""A file system in which a power loss drops or tears any change that was not synced."""

import asyncio
import contextlib
import copy
import errno
import itertools
import os

CACHE_MISS_PERIOD = 3


def _build_error(error_number, path):
    return OSError(error_number, os.strerror(error_number), path)


class _Inode:
    """`contents` equals `durable_contents` with `pending_changes` applied."""

    def __init__(self, empty_contents):
        self.contents = empty_contents
        self.durable_contents = empty_contents.copy()
        self.pending_changes = []
        self.synced_count = 0

    def change(self, change):
        self.apply_change(self.contents, change)
        self.pending_changes.append(change)

    def get_change_count(self):
        return self.synced_count + len(self.pending_changes)

    def sync(self, change_count):
        while self.synced_count < change_count and self.pending_changes:
            self.apply_change(self.durable_contents, self.pending_changes.pop(0))
            self.synced_count += 1

    def lose_power(self, random, survival_probability):
        for change in self.pending_changes:
            if random.random() < survival_probability:
                self.apply_change(self.durable_contents, self.tear_change(change, random))
        self.pending_changes.clear()
        self.contents = self.durable_contents.copy()


class _File(_Inode):
    """A change is `(offset, data)`, or `(size, None)` for a truncation."""

    def __init__(self):
        super().__init__(bytearray())

    @staticmethod
    def apply_change(contents, change):
        offset, data = change
        contents += bytes(max(0, offset - len(contents)))
        if data is None:
            del contents[offset:]
        else:
            contents[offset : offset + len(data)] = data

    @staticmethod
    def tear_change(change, random):
        offset, data = change
        if data and random.random() < 0.3:
            return offset, data[: random.randrange(len(data))]
        return change


class _Directory(_Inode):
    """A change maps names to inodes, or to None for a removal, and is atomic."""

    def __init__(self):
        super().__init__({})

    @staticmethod
    def apply_change(contents, change):
        for name, inode in change.items():
            contents.pop(name, None)
            if inode is not None:
                contents[name] = inode

    @staticmethod
    def tear_change(change, random):
        return change


class Volume:
    """The state that outlives a process."""

    def __init__(self):
        self.root = _Directory()
        self.is_full = False  # Overwriting still works, but nothing can grow.

    def iterate_inodes(self, directory=None):
        for inode in (directory or self.root).contents.values():
            yield inode
            if isinstance(inode, _Directory):
                yield from self.iterate_inodes(inode)

    def count_inodes(self):
        return sum(1 for _ in self.iterate_inodes())

    def find_inode(self, path):
        inode = self.root
        for name in path.split("/"):
            if name not in ("", "."):
                inode = inode.contents.get(name)
                if inode is None:
                    raise _build_error(errno.ENOENT, path)
        return inode

    def lose_power(self, random):
        survival_probability = random.choice([0.0, 0.5, 0.9])
        self.root.lose_power(random, survival_probability)
        for inode in self.iterate_inodes():
            inode.lose_power(random, survival_probability)

    def corrupt_file(self, random, directory="."):
        """Invert one byte of one file, outside its trailing zeros."""
        inodes = self.iterate_inodes(self.find_inode(directory))
        files = [i for i in inodes if isinstance(i, _File) and any(i.contents)]
        if files:
            file = random.choice(files)
            offset = random.randrange(len(file.contents.rstrip(b"\0")))
            file.change((offset, bytes([file.contents[offset] ^ 0xFF])))
            file.sync(file.get_change_count())

    def take_snapshot(self, random):
        snapshot = copy.deepcopy(self)
        snapshot.lose_power(random)
        snapshot.is_full = False
        return snapshot


class VirtualDisk:
    """Implements `dbserver.disk.Disk` for one process."""

    def __init__(self, volume, process, get_sync_seconds, observe_creation):
        self._volume = volume
        self._process = process
        self._get_sync_seconds = get_sync_seconds
        self._observe_creation = observe_creation
        self._descriptors = itertools.count(3)
        self._read_numbers = itertools.count()
        self._open_files = {}
        self._durable_write_lock = asyncio.Lock()

    def _find_parent(self, path):
        self._process.check_alive()
        parent_path, _, name = path.rpartition("/")
        return self._volume.find_inode(parent_path), name

    def _create_inode(self, path, inode_type):
        parent, name = self._find_parent(path)
        if name not in parent.contents:
            self._check_space()
            parent.change({name: inode_type()})
            self._observe_creation()

    def _check_space(self):
        if self._volume.is_full:
            raise _build_error(errno.ENOSPC, ".")

    def open_file(self, path, *, create=False):
        if create:
            self._create_inode(path, _File)
        descriptor = next(self._descriptors)
        self._open_files[descriptor] = self._volume.find_inode(path)
        return descriptor

    def close_file(self, descriptor):
        del self._open_files[descriptor]

    def read_at(self, descriptor, offset, size):
        return bytes(self._open_files[descriptor].contents[offset : offset + size])

    async def read_ranges(self, ranges):
        if next(self._read_numbers) % CACHE_MISS_PERIOD == 0:
            await asyncio.sleep(self._get_sync_seconds())
        return [self._read_range(*item) for item in ranges]

    def read_cached_range(self, path, offset, size):
        is_cached = next(self._read_numbers) % CACHE_MISS_PERIOD != 0
        return self._read_range(path, offset, size) if is_cached else None

    async def read_from_device(self, path, offset, size):
        await asyncio.sleep(self._get_sync_seconds())
        return self._read_range(path, offset, size)

    def _read_range(self, path, offset, size):
        try:
            return bytes(self._volume.find_inode(path).contents[offset : offset + size])
        except FileNotFoundError:
            return b""

    def write_at(self, descriptor, offset, data):
        self._process.check_alive()
        if offset + len(data) > self.get_file_size(descriptor):
            self._check_space()
        self._open_files[descriptor].change((offset, bytes(data)))

    def allocate_blocks(self, descriptor, size):
        """This file system has no blocks."""

    def get_file_size(self, descriptor):
        return len(self._open_files[descriptor].contents)

    def get_free_bytes(self):
        return 0 if self._volume.is_full else 1 << 40

    def truncate_file(self, descriptor, size):
        self._process.check_alive()
        self._open_files[descriptor].change((size, None))

    def rename_file(self, path, new_path):
        inode = self._volume.find_inode(path)
        (parent, name), (new_parent, new_name) = map(self._find_parent, (path, new_path))
        if parent is new_parent:
            parent.change({name: None, new_name: inode})
        else:
            new_parent.change({new_name: inode})
            parent.change({name: None})

    async def remove_files(self, paths, *, thread_count=1, is_idle=False):
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                self._remove_entry(path)
            await asyncio.sleep(0)

    def _remove_entry(self, path):
        parent, name = self._find_parent(path)
        parent.change({name: None})

    def create_directory(self, path):
        self._create_inode(path, _Directory)

    def remove_directory(self, path):
        if self._volume.find_inode(path).contents:
            raise _build_error(errno.ENOTEMPTY, path)
        self._remove_entry(path)

    def list_directory(self, path):
        return list(self._volume.find_inode(path).contents)

    async def write_durably(self, descriptor, offset, data):
        async def write_and_sync(file):
            async with self._durable_write_lock:
                file.change((offset, bytes(data)))
                await self._sync_inodes([file])

        # As with a real thread, cancelling the caller does not stop the write.
        await asyncio.shield(write_and_sync(self._open_files[descriptor]))

    async def sync_paths(self, paths):
        await self._sync_inodes([self._volume.find_inode(path) for path in paths])

    def start_writeback(self, descriptors):
        """Writeback makes nothing durable."""

    async def write_back(self, descriptors):
        await asyncio.sleep(self._get_sync_seconds())

    async def _sync_inodes(self, inodes):
        change_counts = [inode.get_change_count() for inode in inodes]
        await asyncio.sleep(self._get_sync_seconds())
        for inode, change_count in zip(inodes, change_counts, strict=True):
            inode.sync(change_count)
