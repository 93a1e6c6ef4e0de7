"""Writes table files with bounded writeback, and commits them with a manifest."""

from typing import Self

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

_BATCH_COST_BYTES = 256 * 1024
_REQUEST_COST_BYTES = 24 * 1024  # A write request occupies the device as long as these bytes do.
_MAX_PREALLOCATED_BYTES = 64 * 1024


class TableWriter:
    """A context manager for one job's writes to the directory of `copy`, which it creates."""

    def __init__(self, context: JobContext, copy: CopyId) -> None:
        self.disk = context.disk
        self._pacer = context.pacer
        self._directory = get_copy_directory(copy)
        self._batch: dict[int, tuple[int, bytes | memoryview]] = {}  # descriptor: (offset, data)
        self._batch_cost = 0
        self._descriptors_in_flight: list[int] = []  # of the previous batch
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
        self._unsynced_paths[path] = None
        if len(data) <= _BATCH_COST_BYTES:
            if self._add_write(path, offset, data):
                await self._submit_batch()
            return
        for start in range(0, len(data), _BATCH_COST_BYTES):
            chunk = memoryview(data)[start : start + _BATCH_COST_BYTES]
            if self._add_write(path, offset + start, chunk):
                await self._submit_batch()

    def _add_write(self, path: str, offset: int, data: bytes | memoryview) -> bool:
        """Return whether the batch is full."""
        self._batch[self.disk.open_file(path, create=True)] = (offset, data)
        self._batch_cost += _REQUEST_COST_BYTES + len(data)
        return (
            self._batch_cost >= _BATCH_COST_BYTES
            and self._batch_cost >= _BATCH_COST_BYTES * self._pacer.share
        )

    async def _submit_batch(self) -> None:
        """The device writes a batch while the job prepares the next, unless the job must sleep."""
        self._write_batch()
        await self._wait_for_writeback()
        self._descriptors_in_flight, self._batch, self._batch_cost = list(self._batch), {}, 0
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
        self._write_batch()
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

    def _write_batch(self) -> None:
        """Small new files get adjacent blocks first, so that their discards can merge later.

        Otherwise another job's `syncfs` would interleave them with the files of other copies.
        """
        for descriptor, (offset, data) in self._batch.items():
            if offset == 0 and 0 < len(data) <= _MAX_PREALLOCATED_BYTES:
                self.disk.allocate_blocks(descriptor, len(data))
        for descriptor, (offset, data) in self._batch.items():
            self.disk.write_at(descriptor, offset, data)

    def _close_files(self) -> None:
        descriptors = [*self._descriptors_in_flight, *self._batch]
        self._descriptors_in_flight, self._batch, self._batch_cost = [], {}, 0
        for descriptor in descriptors:
            self.disk.close_file(descriptor)
