"""Writes table files with bounded writeback, and commits them with a manifest."""

import asyncio
from typing import Self

from tenantshift.concurrency.tasks import discard_future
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

# Sizes are those at a share of 1. Each file occupies the device as long as its file cost does.
_SMALL_BATCH_BYTES = 256 * 1024  # one device request for each file
_SMALL_BATCH_FILE_COST_BYTES = 24 * 1024
_LARGE_BATCH_BYTES = 8192 * 1024  # one `syncfs`, which merges adjacent files
_LARGE_BATCH_FILE_COST_BYTES = 3 * 1024
_MIN_LARGE_BATCH_SHARE = 0.25
_MAX_LARGE_BATCH_SHARE = 2.0
_STEP_BYTES = 512 * 1024  # of a large batch, between two calls of the pacer


class TableWriter:
    """A context manager for one job's writes to the directory of `copy`, which it creates.

    The device writes one batch while the job prepares the next.
    """

    def __init__(self, context: JobContext, copy: CopyId) -> None:
        self.disk = context.disk
        self._pacer = context.pacer
        self.copy = copy
        self._directory = get_copy_directory(copy)
        self._unsynced_paths: dict[str, None] = {}
        self._step_cost = 0  # since the last call of the pacer
        self._pending_writes: dict[int, tuple[int, bytes]] = {}  # offset and data, by descriptor
        self._descriptors_in_flight: list[int] = []  # of the previous small batch
        self._large_batch_cost = 0
        self._sync: asyncio.Task[None] | None = None  # of the previous large batch
        self._sync_seconds = 0.0

    def __enter__(self) -> Self:
        self.disk.create_directory(self._directory)
        return self

    def __exit__(self, *_: object) -> None:
        self._close_files()
        if self._sync:
            discard_future(self._sync)

    def get_path(self, name: str) -> str:
        return f"{self._directory}/{name}"

    async def write_table(self, table: str, offset: int, data: bytes) -> None:
        """Write to a range that the durable manifest does not cover. Creates a missing file."""
        path = self.get_path(table)
        for start in range(0, len(data) or 1, _MAX_CHUNK_BYTES):
            chunk, pace = data[start : start + _MAX_CHUNK_BYTES], self._pacer.pace
            self._unsynced_paths[path] = None
            self._pending_writes[self.disk.open_file(path, create=True)] = (offset + start, chunk)
            if pace.uses_large_batches:
                self._step_cost += _LARGE_BATCH_FILE_COST_BYTES + len(chunk)
                if self._step_cost >= _STEP_BYTES:
                    await self._finish_step_of_large_batch()
            else:
                self._step_cost += _SMALL_BATCH_FILE_COST_BYTES + len(chunk)
                if self._step_cost >= _SMALL_BATCH_BYTES * max(1.0, pace.share):
                    await self._finish_small_batch()

    async def _finish_step_of_large_batch(self) -> None:
        self._write_pending_data()
        self._close_files()
        self._large_batch_cost += self._step_cost
        self._step_cost = 0
        share = min(max(self._pacer.pace.share, _MIN_LARGE_BATCH_SHARE), _MAX_LARGE_BATCH_SHARE)
        if self._large_batch_cost < _LARGE_BATCH_BYTES * share:
            await self._pacer.finish_batch()
            return
        await self._wait_for_sync()
        await self._pacer.finish_batch(self._sync_seconds)
        self._sync = asyncio.create_task(self._sync_large_batch(list(self._unsynced_paths)))
        self._unsynced_paths.clear()
        self._large_batch_cost = 0

    async def _sync_large_batch(self, paths: list[str]) -> None:
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        await self.disk.sync_paths(paths)
        self._sync_seconds = get_time() - started_at

    async def _wait_for_sync(self) -> None:
        """A failed sync stays in `_sync`, so that no later manifest can cover its files."""
        if self._sync:
            await self._sync

    async def _finish_small_batch(self) -> None:
        self._write_pending_data()
        self._step_cost = 0
        await self._wait_for_writeback()
        self._descriptors_in_flight, self._pending_writes = list(self._pending_writes), {}
        self.disk.start_writeback(self._descriptors_in_flight)
        if self._pacer.pace.share < 1:  # The pacer's sleep follows the time that the device took.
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
        data = encode_manifest(manifest)
        await self._wait_for_sync()
        await self._pacer.avoid_pause(self._sync_seconds)
        reach_failpoint("storage.before_manifest")
        await replace_file(
            self.disk,
            self.get_path(MANIFEST_NAME),
            data,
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
