"""The target's side of a move: first the files, around the log, then changes, through it."""

import asyncio
from collections.abc import Iterable, Iterator

import msgspec
from msgspec import Struct

from tenantshift.concurrency.batching import split_batches
from tenantshift.dbserver.jobs.messages import PullJob
from tenantshift.dbserver.serving.members import InSyncMembers
from tenantshift.dbserver.store.copy import TenantCopy, estimate_change_bytes
from tenantshift.dbserver.store.log_records import ChangesImported, encode_log_record
from tenantshift.dbserver.store.state import MemberStore
from tenantshift.dbserver.store.table_cache import TableCache
from tenantshift.dbserver.tables.manifest import CopySummary
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.handoff.records import IMPORT_ROLES
from tenantshift.handoff.service import ServerService
from tenantshift.protocol.commands import FreezePoint, ServerRequest
from tenantshift.protocol.errors import StaleEpochError, UnavailableError
from tenantshift.protocol.types import CopyId, Footprint
from tenantshift.replication.interfaces import Peer, ReplicatedLog

_CHANGE_BATCH_BYTES = 128 * 1024
_TABLE_CREATION_COST_BYTES = 4096  # Applying such a change creates a file on the event loop.


class ImportProgress(Struct, frozen=True):
    lsn: int  # committed on the target
    copied_bytes: int  # by the slowest member
    members: tuple[
        Peer, ...
    ] = ()  # the standbys among those, which have a new boot ID after a restart


class ImportFiles(ServerRequest[ImportProgress], frozen=True):
    """Source to target: run `job` unless the import has reached its `min_lsn`. Repeat until so."""

    job: PullJob


class ImportChanges(ServerRequest[int], frozen=True):
    """Source to target. The reply is the import's committed LSN."""

    copy: CopyId
    changes: list[RowChange]


class LoadTables(ServerRequest[None], frozen=True):
    """Source to target: index `tables` now, so that the first requests need not wait for it."""

    copy: CopyId
    tables: list[str]


def split_change_batches(changes: Iterable[RowChange]) -> Iterator[list[RowChange]]:
    """Yield batches that a target applies in about a millisecond."""

    def estimate_cost(change: RowChange) -> int:
        return estimate_change_bytes(change) + change.creates_table * _TABLE_CREATION_COST_BYTES

    return split_batches(changes, _CHANGE_BATCH_BYTES, estimate_cost)


def build_freeze_point(summary: CopySummary, changes: list[RowChange]) -> FreezePoint:
    return FreezePoint(summary.lsn, _encode_digest(summary), msgspec.msgpack.encode(changes))


def _encode_digest(summary: CopySummary) -> bytes:
    return summary.digest.to_bytes(8, "big")


def check_freeze_point(summary: CopySummary, point: FreezePoint) -> None:
    if (summary.lsn, _encode_digest(summary)) != (point.lsn, point.digest):
        raise UnavailableError(
            f"the import has lsn={summary.lsn} digest={summary.digest:016x}, but the source has "
            f"lsn={point.lsn} digest={point.digest.hex()}"
        )


class Importer:
    def __init__(
        self,
        store: MemberStore,
        cache: TableCache,
        log: ReplicatedLog,
        members: InSyncMembers,
        service: ServerService,
    ) -> None:
        self._store = store
        self._cache = cache
        self._log = log
        self._members = members
        self._service = service

    async def import_files(self, request: ImportFiles) -> ImportProgress:
        self._service.check_request(request)
        job = request.job
        copy = await self._get_import(job.copy)
        copied_bytes = copy.summary.size_bytes
        if copy.summary.lsn < job.min_lsn:
            await self._reserve(copy, job.footprint)
            copied_bytes = await self._members.store_files(job)
        return ImportProgress(copy.summary.lsn, copied_bytes, tuple(self._log.get_required_peers()))

    async def import_changes(self, request: ImportChanges) -> int:
        self._service.check_request(request)
        copy = await self._get_import(request.copy)
        if not self._store.has_memory_for_import(copy):
            raise UnavailableError(
                f"import {request.copy} waits for a flush: the target has "
                f"change_bytes={self._store.change_bytes} in memory"
            )
        await self._reserve(copy, copy.summary.add_changes(request.changes).footprint)
        await self._append_changes(copy, request.changes)
        return copy.summary.lsn

    async def load_tables(self, request: LoadTables) -> None:
        self._service.check_request(request)
        copy = await self._get_import(request.copy)
        for table in request.tables:
            await self._cache.load_table(copy, table)

    async def verify_import(self, copy_id: CopyId, point: FreezePoint) -> None:
        """See `Driver.verify_import`. The changes share a group commit with the prepare record."""
        copy = await self._get_import(copy_id)
        changes = msgspec.msgpack.decode(point.changes, type=list[RowChange])
        summary = copy.summary.add_changes(changes)
        check_freeze_point(summary, point)
        if not copy.is_complete():
            raise UnavailableError(f"the files of import {copy_id} are being repaired")
        await self._reserve(copy, summary.footprint)
        for batch in split_change_batches(changes):
            self._append_changes(copy, batch).cancel()  # A later record commits only if this does.

    async def check_revival(self, copy_id: CopyId) -> None:
        """Refuse an import whose files have part of a later round, and so match no single LSN.

        Its source resumed writing after the prepare, so that handoff never committed.
        """
        if self._store.ledger.state.get_role(copy_id) in IMPORT_ROLES:
            copy = self._store.copies[copy_id]
            if await self._members.stop_import(copy_id) > copy.summary.lsn:
                raise StaleEpochError(f"import {copy_id} was interrupted during a transfer")

    async def _get_import(self, copy_id: CopyId) -> TenantCopy:
        if self._store.ledger.state.get_role(copy_id) not in IMPORT_ROLES:
            await self._log.confirm_read()  # A deposed primary must not abort the move.
            raise StaleEpochError(f"the target has no open import {copy_id}")
        return self._store.copies[copy_id]

    async def _reserve(self, copy: TenantCopy, required: Footprint) -> None:
        """Without a byte budget, growth in bytes alone is not worth a commit."""
        limits = self._store.ledger.state.limits
        if limits is None or limits.byte_budget is None:
            required = Footprint(required.file_count)
        await self._service.extend_reservation(copy.id, required)

    def _append_changes(self, copy: TenantCopy, changes: list[RowChange]) -> asyncio.Future[None]:
        return self._log.append_record(encode_log_record(ChangesImported(copy.id, changes)))
