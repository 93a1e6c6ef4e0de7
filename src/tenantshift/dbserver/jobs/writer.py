"""Writes table files with bounded writeback, and commits them with a manifest."""

from typing import NamedTuple, Self

from tenantshift.dbserver.disk import replace_file
from tenantshift.dbserver.jobs.context import JobContext
from tenantshift.dbserver.tables.manifest import (
    MANIFEST_NAME,
    TENANTS_DIRECTORY,
    Manifest,
    encode_manifest,
    get_copy_directory,
)
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.types import CopyId

_MAX_CHUNK_BYTES = 256 * 1024
_MAX_PREALLOCATED_BYTES = 64 * 1024
_MAX_OPEN_FILE_COUNT = 64


class _BatchLimit(NamedTuple):
    cost_bytes: int  # of a batch at a share of 1
    file_cost_bytes: int  # Each file occupies the device as long as this many further bytes do.


_SMALL_BATCH = _BatchLimit(256 * 1024, 24 * 1024)  # one request for each file
_LARGE_BATCH = _BatchLimit(2048 * 1024, 3 * 1024)  # one `syncfs`, which merges adjacent files


class TableWriter:
    """A context manager for one job's writes to the directory of `copy`, which it creates."""

    def __init__(self, context: JobContext, copy: CopyId) -> None:
        self.disk = context.disk
        self._pacer = context.pacer
        self._directory = get_copy_directory(copy)
        self._pending_writes: dict[int, tuple[int, bytes]] = {}  # offset and data, by descriptor
        self._batch_cost = 0
        self._descriptors_in_flight: list[int] = []  # of the previous small batch
        self._unsynced_paths: dict[str, None] = {}

    def __enter__(self) -> Self:
        self.disk.create_directory(self._directory)
        return self

    def __exit__(self, *_: object) -> None:
        self._close_files()

    def get_path(self, name: str) -> str:
        return f"{self._directory}/{name}"

    async def write_table(self, table: str, offset: int, data: bytes) -> None:
        """Write to a range that the durable manifest does not cover. Creates a missing file."""
        path = self.get_path(table)
        for start in range(0, len(data) or 1, _MAX_CHUNK_BYTES):
            chunk = data[start : start + _MAX_CHUNK_BYTES]
            self._unsynced_paths[path] = None
            self._pending_writes[self.disk.open_file(path, create=True)] = (offset + start, chunk)
            limit = _LARGE_BATCH if self._pacer.uses_large_batches else _SMALL_BATCH
            self._batch_cost += limit.file_cost_bytes + len(chunk)
            if self._batch_cost >= limit.cost_bytes * max(1.0, self._pacer.share):
                await self._finish_batch()
            elif len(self._pending_writes) == _MAX_OPEN_FILE_COUNT:
                self._write_pending_data()
                self._close_files()

    async def _finish_batch(self) -> None:
        """The device writes a small batch while the job prepares the next, unless it must sleep."""
        self._write_pending_data()
        self._batch_cost = 0
        if self._pacer.uses_large_batches:
            self._close_files()
            await self.disk.sync_paths(list(self._unsynced_paths))
            self._unsynced_paths.clear()
        else:
            await self._wait_for_writeback()
            self._descriptors_in_flight, self._pending_writes = list(self._pending_writes), {}
            self.disk.start_writeback(self._descriptors_in_flight)
            if self._pacer.share < 1:
                await self._wait_for_writeback()
        await self._pacer.finish_batch()

    async def _wait_for_writeback(self) -> None:
        if self._descriptors_in_flight:
            await self.disk.write_back(self._descriptors_in_flight)
        while self._descriptors_in_flight:
            self.disk.close_file(self._descriptors_in_flight.pop())

    async def commit_manifest(self, manifest: Manifest) -> None:
        """Make the writes so far durable, and then `manifest`."""
        self._write_pending_data()
        self._close_files()
        reach_failpoint("storage.before_manifest")
        await replace_file(
            self.disk,
            self.get_path(MANIFEST_NAME),
            encode_manifest(manifest),
            prerequisite_paths=[*self._unsynced_paths, self._directory, TENANTS_DIRECTORY],
        )
        reach_failpoint("storage.after_manifest")
        self._unsynced_paths.clear()

    def _write_pending_data(self) -> None:
        """Small new files get adjacent blocks first, so that their discards can merge later.

        Otherwise another job's `syncfs` would interleave them with the files of other copies.
        """
        for descriptor, (offset, data) in self._pending_writes.items():
            if offset == 0 and 0 < len(data) <= _MAX_PREALLOCATED_BYTES:
                self.disk.allocate_blocks(descriptor, len(data))
        for descriptor, (offset, data) in self._pending_writes.items():
            self.disk.write_at(descriptor, offset, data)

    def _close_files(self) -> None:
        descriptors = [*self._descriptors_in_flight, *self._pending_writes]
        self._descriptors_in_flight, self._pending_writes = [], {}
        for descriptor in descriptors:
            self.disk.close_file(descriptor)
