"""Finds damage in files that no request reads, while another member still has them intact."""

import asyncio
import contextlib
import itertools
import zlib
from collections.abc import Iterator
from dataclasses import dataclass
from random import Random

import structlog

from tenantshift.dbserver.disk import Disk
from tenantshift.dbserver.envelope import CorruptDataError
from tenantshift.dbserver.jobs.traffic import TrafficMonitor
from tenantshift.dbserver.store.copy import TenantCopy
from tenantshift.dbserver.store.files import FileManager
from tenantshift.dbserver.store.state import MemberStore
from tenantshift.dbserver.store.table_cache import TableCache
from tenantshift.dbserver.tables.manifest import (
    MANIFEST_NAME,
    TableEntry,
    get_copy_directory,
    read_manifest_block,
)
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import CopyRole

_CHUNK_BYTES = 128 * 1024
_BULK_WORK_SLOWDOWN = 10

logger = structlog.get_logger()


@dataclass
class Scrubber:
    """Reads one chunk at a time, and marks what it finds for the `Repairer`."""

    store: MemberStore
    disk: Disk
    files: FileManager
    cache: TableCache
    traffic: TrafficMonitor
    random: Random

    async def run(self) -> None:
        while self.store.limits.scrub_reads_per_second:
            await asyncio.sleep(self.store.limits.scrub_interval_seconds)
            await self.scrub_copies()

    async def scrub_copies(self) -> None:
        """The order is random, so that frequent restarts do not always skip the same copies."""
        copy_ids = self.random.sample(list(self.store.copies), len(self.store.copies))
        for copy_id in copy_ids:
            with contextlib.suppress(UnavailableError):
                await self._scrub_copy(self.store.get_copy(copy_id))
        logger.info("scrub_finished", incomplete_copy_count=len(self.store.incomplete_copies))

    async def _scrub_copy(self, copy: TenantCopy) -> None:
        with self._report_damage(copy, MANIFEST_NAME):
            for offset in itertools.count(step=_CHUNK_BYTES):  # Replaces its cached pages.
                if len(await self._read_chunk(copy, MANIFEST_NAME, offset)) < _CHUNK_BYTES:
                    break
            for index in itertools.count():
                await self._pace_read(copy)
                entries = read_manifest_block(self.disk, copy.id, copy.file_summary.lsn, index)
                if not entries:
                    return
                for table, entry in entries.items():
                    with self._report_damage(copy, table):
                        await self._scrub_table(copy, table, entry)

    async def _scrub_table(self, copy: TenantCopy, table: str, entry: TableEntry) -> None:
        crc = 0
        for offset in range(entry.offset, entry.end, _CHUNK_BYTES):
            chunk = await self._read_chunk(copy, table, offset)
            crc = zlib.crc32(chunk[: entry.end - offset], crc)
        if crc != entry.crc:
            await self._pace_read(copy)
            # A compaction also causes a mismatch. The cache tells that from damage, and reports it.
            with contextlib.suppress(UnavailableError):
                await self.cache.verify_table(copy, table)

    async def _read_chunk(self, copy: TenantCopy, name: str, offset: int) -> bytes:
        await self._pace_read(copy)
        path = f"{get_copy_directory(copy.id)}/{name}"
        return await self.disk.read_from_device(path, offset, _CHUNK_BYTES)

    async def _pace_read(self, copy: TenantCopy) -> None:
        """Delay the next read, and refuse it if the files of `copy` may rightly be missing."""
        store = self.store
        slowdown = _BULK_WORK_SLOWDOWN if self.traffic.has_bulk_work() else 1
        await asyncio.sleep(slowdown / store.limits.scrub_reads_per_second)
        is_active = store.ledger.state.get_role(copy.id) is CopyRole.ACTIVE
        is_current = self.files.is_resumed and store.copies.get(copy.id) is copy
        if not (is_active and is_current and copy.has_manifest()):
            raise UnavailableError(f"copy {copy.id} is not active, or lacks its manifest")

    @contextlib.contextmanager
    def _report_damage(self, copy: TenantCopy, name: str) -> Iterator[None]:
        try:
            yield
        except (CorruptDataError, OSError) as error:
            self.cache.report_failure(copy, name, error)
