"""The receiver's side of a transfer: fetch the tables in which two manifests differ.

The same code makes the first copy of a move, resumes one, catches up a standby and replaces a
corrupt file.
"""

import asyncio
import contextlib
import zlib
from collections import deque
from collections.abc import AsyncIterator, Iterator

from msgspec import Struct
from msgspec.structs import replace

from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import discard_future
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.dbserver.disk import open_descriptor
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.compaction import compact_tables, needs_compaction
from tenantshift.dbserver.jobs.context import JobContext
from tenantshift.dbserver.jobs.messages import (
    GetManifest,
    ListStandbys,
    PullJob,
    ReadTables,
    TableRange,
)
from tenantshift.dbserver.jobs.mirrors import add_mirrors
from tenantshift.dbserver.jobs.read_limiter import Mirrors
from tenantshift.dbserver.jobs.send import MAX_READ_BYTES
from tenantshift.dbserver.jobs.writer import TableWriter
from tenantshift.dbserver.tables.index import TableIndex
from tenantshift.dbserver.tables.manifest import (
    COPY_OVERHEAD_FILE_COUNT,
    MANIFEST_NAME,
    CopySummary,
    Manifest,
    TableEntry,
    decode_manifest,
    read_manifest,
)
from tenantshift.protocol.errors import TRANSIENT_ERRORS, UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.names import validate_name

RESUME_POINT_INTERVAL_SECONDS = 10.0
_CALL_TIMEOUT_SECONDS = 30.0
_STANDBY_TIMEOUT_SECONDS = 3.0
_READ_AHEAD_COUNT = 16  # batches that are requested, in flight, or received but not written
_READ_BATCH_BYTES = 256 * 1024  # Tenants' requests queue on the network behind each reply.
_MIN_RANGE_COST_BYTES = 2048  # Bounds the number of files in one read.
_MIN_MIRRORED_BYTES = 4 * _READ_BATCH_BYTES
MIN_RESUMED_BYTES = 8 * MAX_READ_BYTES
"""An interrupted table is resumed this far before the end of its file, which may not be synced."""


class _TableTransfer(Struct, gc=False):
    """A table that is being received. `size` and `crc` cover its local bytes from `offset`."""

    table: str
    remote: TableEntry
    offset: int
    size: int = 0
    crc: int = 0
    live_rows_only: bool = False


_Batch = list[tuple[_TableTransfer, TableRange]]


async def pull_tables(context: JobContext, job: PullJob) -> CopySummary:
    """Run `job`. After a failure, the next run skips the tables that this one committed."""
    if job.standby_index is not None:
        with contextlib.suppress(*TRANSIENT_ERRORS):
            timeout_seconds = _STANDBY_TIMEOUT_SECONDS
            standbys = await context.network.call(
                job.sender_address, ListStandbys(), timeout_seconds
            )
            if job.standby_index < len(standbys):
                standby_job = replace(job, sender_address=standbys[job.standby_index])
                return await _pull_from_sender(
                    context, standby_job, job.sender_address, timeout_seconds
                )
    return await _pull_from_sender(context, job, job.sender_address, _CALL_TIMEOUT_SECONDS)


async def _pull_from_sender(
    context: JobContext, job: PullJob, primary_address: str, timeout_seconds: float
) -> CopySummary:
    try:
        manifest = read_manifest(context.disk, job.copy)
    except CorruptDataError:
        manifest = Manifest()
    except OSError:
        if MANIFEST_NAME not in job.corrupt_tables:
            raise
        manifest = Manifest()
    context.copied_bytes = sum(entry.size for entry in manifest.tables.values())
    with TableWriter(context, job.copy) as writer:
        await _Pull(context, job, writer, manifest, timeout_seconds).run(primary_address)
    return manifest.summary


class _Pull:
    def __init__(
        self,
        context: JobContext,
        job: PullJob,
        writer: TableWriter,
        manifest: Manifest,
        timeout_seconds: float,
    ) -> None:
        self._context = context
        self._job = job
        self._timeout_seconds = timeout_seconds
        self._writer = writer
        self._manifest = manifest
        self._get_time = asyncio.get_running_loop().time
        self._committed_at = self._get_time()
        self._missing_tables: dict[str, None] = {}
        self._resumed_transfers: dict[str, _TableTransfer] = {}
        self._mirrors: Mirrors = {}
        self._read_queue, self._read_ended, self._read_count = asyncio.Lock(), Wakeup(), 0
        self._min_lsn = max(job.min_lsn, manifest.summary.lsn)

    async def run(self, primary_address: str) -> None:
        remote, read_address = await self._fetch_manifest()
        tables = self._find_outdated_tables(remote)
        self._missing_tables = dict.fromkeys(tables)
        for table in tables:
            if remote.tables[table].size > MIN_RESUMED_BYTES:
                await self._resume_transfer(self._plan_transfer(table, remote.tables[table], True))
        try:
            async with self._use_mirrors(primary_address, remote, tables):
                await self._receive_tables(remote, read_address, reuse_prefixes=True)
            await self._receive_mismatched_tables()
        except TRANSIENT_ERRORS:
            await self._writer.commit_manifest(self._manifest)
            raise
        self._manifest.advance_summary(remote.summary)
        reach_failpoint("storage.before_pulled_manifest")
        await self._writer.commit_manifest(self._manifest)
        compacted_tables = list(filter(self._should_compact, tables))
        await compact_tables(self._writer, self._manifest, compacted_tables)

    async def _resume_transfer(self, transfer: _TableTransfer) -> None:
        """Take over the bytes that an interrupted run left after the manifest's end of a table.

        Nothing vouches for them, so only the checksum of the whole table accepts them.
        """
        disk, path = self._context.disk, self._writer.get_path(transfer.table)
        with contextlib.suppress(OSError):
            with open_descriptor(disk, path) as descriptor:
                stored_bytes = disk.get_file_size(descriptor) - transfer.offset
            size = min(stored_bytes, transfer.remote.size) - MIN_RESUMED_BYTES
            for start in range(transfer.size, size, MAX_READ_BYTES):
                # The page cache may hold bytes whose writeback has failed.
                data = await disk.read_from_device(
                    path, transfer.offset + start, min(MAX_READ_BYTES, size - start)
                )
                self._add_received_bytes(transfer, data)
            self._resumed_transfers[transfer.table] = transfer

    def _add_received_bytes(self, transfer: _TableTransfer, data: bytes) -> None:
        self._context.copied_bytes += len(data) or 1  # An empty table is progress too.
        transfer.size += len(data)
        transfer.crc = zlib.crc32(data, transfer.crc)

    @contextlib.asynccontextmanager
    async def _use_mirrors(
        self, primary_address: str, remote: Manifest, tables: list[str]
    ) -> AsyncIterator[None]:
        """A repair uses none, because this member could be one of them."""
        job, context = self._job, self._context
        missing_bytes = remote.summary.size_bytes - self._manifest.summary.size_bytes
        if job.is_repair or missing_bytes < _MIN_MIRRORED_BYTES:
            yield
            return
        search = asyncio.create_task(
            add_mirrors(self._mirrors, context.network, job, primary_address, remote, tables)
        )
        try:
            yield
        finally:
            discard_future(search)
            self._mirrors = {}

    async def _receive_mismatched_tables(self) -> None:
        """Fetch whole tables again. The first mismatch normally means that a side compacted."""
        for suspects_sender in (False, True):
            if self._missing_tables:
                suspects = tuple(self._missing_tables) if suspects_sender else ()
                remote, read_address = await self._fetch_manifest(suspects)
                await self._receive_tables(remote, read_address, reuse_prefixes=False)
        if self._missing_tables:
            raise CorruptDataError(
                f"tables {list(self._missing_tables)[:3]} of {self._job.sender_copy} at "
                f"{self._job.sender_address} do not match their checksums"
            )

    async def _fetch_manifest(self, suspects: tuple[str, ...] = ()) -> tuple[Manifest, str]:
        job = self._job
        request = GetManifest(job.sender_copy, self._min_lsn, suspects)
        offer = await self._context.network.call(job.sender_address, request, self._timeout_seconds)
        description = f"the manifest of {job.sender_copy} from {job.sender_address}"
        remote = decode_manifest(offer.manifest, description)
        self._min_lsn = remote.summary.lsn  # The sender may restart with an older disk.
        return remote, offer.read_address

    def _find_outdated_tables(self, remote: Manifest) -> list[str]:
        job, local_tables = self._job, self._manifest.tables
        if len(remote.tables) + COPY_OVERHEAD_FILE_COUNT > job.footprint.file_count:
            raise UnavailableError(
                f"{job.sender_copy} has grown to {len(remote.tables)} tables, "
                f"beyond the reserved file_count={job.footprint.file_count}"
            )
        corrupt_tables = frozenset(job.corrupt_tables)
        return [
            validate_name("table", table)
            for table, entry in remote.tables.items()
            if table not in local_tables
            or local_tables[table].lsn < entry.lsn
            or table in corrupt_tables
        ]

    def _should_compact(self, table: str) -> bool:
        """A streamed import stays a prefix of its source, or each round would copy all of it."""
        job, entry = self._job, self._manifest.tables[table]
        if job.live_rows_only:
            return entry.end > entry.live_size
        return job.is_repair and needs_compaction(entry)

    def _plan_transfer(self, table: str, remote: TableEntry, reuse_prefix: bool) -> _TableTransfer:
        """Extend the local records if they may be a prefix. Otherwise write anew after them."""
        local = self._manifest.tables.get(table)
        if local and reuse_prefix and local.size < remote.size and not self._job.corrupt_tables:
            return _TableTransfer(table, remote, local.offset, local.size, local.crc)
        can_filter = self._job.live_rows_only and remote.live_size < remote.size <= MAX_READ_BYTES
        return _TableTransfer(table, remote, local.end if local else 0, live_rows_only=can_filter)

    def _plan_ranges(
        self, remote: Manifest, reuse_prefixes: bool
    ) -> Iterator[tuple[_TableTransfer, TableRange]]:
        for table in list(self._missing_tables):
            entry = remote.tables[table]
            resumed = self._resumed_transfers.pop(table, None)
            transfer = resumed or self._plan_transfer(table, entry, reuse_prefixes)
            start, end = entry.offset + transfer.size, entry.end
            for offset in range(start, end, MAX_READ_BYTES) or [start]:
                size = min(MAX_READ_BYTES, end - offset)
                yield transfer, TableRange(table, offset, size, transfer.live_rows_only)

    async def _receive_tables(
        self, remote: Manifest, read_address: str, *, reuse_prefixes: bool
    ) -> None:
        """Stream the missing tables: the sender's reads, the network and the writes overlap."""
        batches = split_batches(
            self._plan_ranges(remote, reuse_prefixes),
            _READ_BATCH_BYTES,
            lambda item: max(item[1].size, _MIN_RANGE_COST_BYTES),
        )
        reads: deque[tuple[_Batch, asyncio.Future[list[bytes]]]] = deque()
        try:
            for batch in batches:
                reads.append((batch, asyncio.create_task(self._read_batch(read_address, batch))))
                if len(reads) == _READ_AHEAD_COUNT:
                    await self._store_batch(*reads.popleft())
            while reads:
                await self._store_batch(*reads.popleft())
        finally:
            for _, reply in reads:
                discard_future(reply)

    async def _read_batch(self, read_address: str, batch: _Batch) -> list[bytes]:
        """With mirrors, a job has one read in flight up to a share of 2, and four at 4.

        A full window for each member would only lengthen the network's queues.
        """
        pacer = self._context.pacer
        async with self._read_queue:
            while self._mirrors and self._read_count >= (pacer.pace.share / 2) ** 2:
                await self._read_ended.wait()
        self._read_count += 1
        try:
            return await self._send_read(read_address, batch)
        finally:
            self._read_count -= 1
            self._read_ended.notify()

    async def _send_read(self, read_address: str, batch: _Batch) -> list[bytes]:
        context, pace = self._context, self._context.pacer.pace
        ranges = [item[1] for item in batch]
        request = ReadTables(self._job.sender_copy, ranges, is_paced=not self._job.is_repair)
        return await context.read_limiter.read_tables(
            context.network, read_address, request, pace, self._timeout_seconds, self._mirrors
        )

    async def _store_batch(self, batch: _Batch, reply: asyncio.Future[list[bytes]]) -> None:
        await asyncio.sleep(0)  # Even if `reply` is done, the next request must leave now.
        chunks = await reply
        for (transfer, table_range), data in zip(batch, chunks, strict=True):
            await self._writer.write_table(transfer.table, transfer.offset + transfer.size, data)
            self._add_received_bytes(transfer, data)
            is_last_range = table_range.offset + table_range.size == transfer.remote.end
            if is_last_range and _is_verified(transfer, data):
                self._manifest.tables[transfer.table] = replace(
                    transfer.remote, offset=transfer.offset, size=transfer.size, crc=transfer.crc
                )
                del self._missing_tables[transfer.table]
        reach_failpoint("storage.after_copy_batch")
        if self._get_time() - self._committed_at >= RESUME_POINT_INTERVAL_SECONDS:
            await self._writer.commit_manifest(self._manifest)
            self._committed_at = self._get_time()


def _is_verified(transfer: _TableTransfer, last_chunk: bytes) -> bool:
    """Compare a received table with checksums that were computed when its rows were written."""
    remote = transfer.remote
    if not transfer.live_rows_only:
        return transfer.size == remote.size and transfer.crc == remote.crc
    index = TableIndex(transfer.table)
    try:
        index.add_bytes(last_chunk)
        index.verify_contents(remote.live_size, remote.content_hash)
    except CorruptDataError:
        return False
    return True
