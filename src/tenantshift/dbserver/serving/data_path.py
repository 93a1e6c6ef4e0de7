"""Reads and writes rows on the primary."""

import asyncio
import functools
from collections.abc import Awaitable, Callable

from tenantshift.dbserver.serving.gates import CopyGate, Gates, UncommittedWrite
from tenantshift.dbserver.store.copy import TenantCopy
from tenantshift.dbserver.store.log_records import RowWritten, encode_log_record
from tenantshift.dbserver.store.state import Store
from tenantshift.dbserver.store.table_cache import LoadedTable, TableCache
from tenantshift.dbserver.tables.index import RowLocation
from tenantshift.dbserver.tables.records import Change, encode_record, get_record_checksum
from tenantshift.protocol.data import RowOperation, RowRequest, RowResult
from tenantshift.protocol.errors import (
    NotPrimaryError,
    OutcomeUnknownError,
    PreconditionFailedError,
    RefusedError,
    RowNotFoundError,
    StaleEpochError,
    UnavailableError,
)
from tenantshift.protocol.types import CopyId, CopyRole, Footprint, Redirect
from tenantshift.replication.interfaces import ReplicatedLog

_MAX_HOLD_SECONDS = 2.0
"""A request that is held for longer is refused, so that its router can retry it elsewhere."""


class DataPath:
    """Serves one generation.

    Nothing suspends between the last check of a copy's epoch, role and freeze and the read or the
    append that follows it.
    """

    def __init__(
        self,
        server: str,
        store: Store,
        cache: TableCache,
        log: ReplicatedLog,
        activate_copy: Callable[[CopyId, bytes], Awaitable[None]],
    ) -> None:
        self.gates = Gates()
        self._uncommitted_growth = Footprint()
        self._server = server
        self._store = store
        self._cache = cache
        self._log = log
        self._activate_copy = activate_copy
        self._is_closed = False

    def close(self) -> None:
        self._is_closed = True
        self.gates.remove_all_gates()

    def get_usage(self) -> Footprint:
        return self._store.total_usage + self._uncommitted_growth

    def require_open(self) -> None:
        if self._is_closed:
            raise NotPrimaryError(f"this member is no longer the primary of server {self._server}")

    def find_active_copy(self, copy_id: CopyId) -> TenantCopy | None:
        """The epoch check."""
        self.require_open()
        is_active = self._store.ledger.state.get_role(copy_id) is CopyRole.ACTIVE
        return self._store.copies[copy_id] if is_active else None

    async def execute(self, request: RowRequest) -> RowResult | Redirect:
        request.validate()
        copy_id = CopyId(request.tenant, request.epoch)
        attempt = self._try_read if request.operation is RowOperation.GET else self._try_write
        while True:
            if copy := self.find_active_copy(copy_id):
                if result := await attempt(copy, self.gates.get_gate(copy.id), request):
                    return result
            elif request.token and self._store.ledger.state.get_role(copy_id) is CopyRole.PREPARED:
                await _hold_request(self._activate_copy(copy_id, request.token), "an activation")
            elif redirect := self._store.ledger.find_redirect(request.tenant, request.epoch):
                return redirect
            else:
                raise StaleEpochError(f"server {self._server} has no active copy {copy_id}")

    async def _try_read(
        self, copy: TenantCopy, gate: CopyGate, request: RowRequest
    ) -> RowResult | None:
        """Return None if the request must start over."""
        await self._log.confirm_read()
        loaded = await self._load_unless_changed(copy, request)
        if gate.unfrozen and gate.holds_reads:
            await _hold_request(gate.unfrozen.wait(), "a cutover")
            return None
        if not self.find_active_copy(copy.id):
            return None
        gate.requests.count += 1
        row = _find_committed_row(copy, loaded, request)
        if row is None:
            raise _build_not_found_error(request)
        if isinstance(row, Change):
            value = row.value
        else:
            assert loaded is not None
            value = self._cache.read_value(copy, loaded, row)
        if value is None:
            return None
        return RowResult(self._server, copy.id.epoch, copy.summary.lsn, row.lsn, value)

    async def _try_write(
        self, copy: TenantCopy, gate: CopyGate, request: RowRequest
    ) -> RowResult | None:
        """Return None if the request must start over."""
        if gate.write_interval_seconds:
            await gate.throttle_write()
        if not self._store.memory_available.is_set():
            await _hold_request(self._store.memory_available.wait(), "a flush to the table files")
        loaded = await self._load_unless_changed(copy, request)
        if gate.unfrozen:
            await _hold_request(gate.unfrozen.wait(), "a cutover")
            return None
        if not self.find_active_copy(copy.id):
            return None
        gate.requests.count += 1
        pending = gate.uncommitted_writes.get((request.table, request.key))
        previous = pending or _get_version(_find_committed_row(copy, loaded, request))
        if refusal := _check_row_state(request, previous.lsn if previous.size else None):
            # A refusal reveals the row's state, which must therefore be committed and current.
            confirmed = asyncio.shield(pending.committed) if pending else self._log.confirm_read()
            await _hold_request(confirmed, "a commit")
            raise refusal
        table = request.table
        is_new = not (loaded or table in copy.latest_changes or table in gate.uncommitted_tables)
        write = self._append_write(copy, gate, request, previous, creates_table=is_new)
        await asyncio.shield(write.committed)
        return RowResult(self._server, copy.id.epoch, write.lsn, write.lsn if write.size else None)

    async def _load_unless_changed(
        self, copy: TenantCopy, request: RowRequest
    ) -> LoadedTable | None:
        if request.key in copy.latest_changes.get(request.table, ()):
            return None
        return await self._cache.load_table(copy, request.table)

    def _append_write(
        self,
        copy: TenantCopy,
        gate: CopyGate,
        request: RowRequest,
        previous: UncommittedWrite | RowLocation,
        *,
        creates_table: bool,
    ) -> UncommittedWrite:
        table, key = request.table, request.key
        lsn = (gate.last_write or copy.summary).lsn + 1
        value = request.value if request.operation is RowOperation.PUT else None
        size, checksum = _measure_row(table, key, value, lsn)
        hash_delta, size_delta = checksum ^ previous.checksum, size - previous.size
        change = Change(lsn, table, key, value, creates_table, hash_delta, size_delta)
        growth = Footprint(int(creates_table), max(0, size_delta))
        if size_delta > 0:
            self._store.ledger.check_capacity(self.get_usage() + growth)
        committed = self._log.append_record(encode_log_record(RowWritten(copy.id, change)))
        write = UncommittedWrite(lsn, size, checksum, committed)
        gate.last_write = gate.uncommitted_writes[table, key] = write
        if creates_table:
            gate.uncommitted_tables.add(table)
        gate.writes.count += 1
        self._uncommitted_growth += growth
        committed.add_done_callback(functools.partial(self._finish_write, gate, change, growth))
        return write

    def _finish_write(self, gate: CopyGate, change: Change, growth: Footprint, _: object) -> None:
        self._uncommitted_growth -= growth
        gate.uncommitted_tables.discard(change.table)
        if gate.uncommitted_writes[change.table, change.key].lsn == change.lsn:
            del gate.uncommitted_writes[change.table, change.key]
        if not gate.uncommitted_writes:
            gate.last_write = None


_ABSENT_ROW = RowLocation(offset=0, size=0, lsn=0, checksum=0)


def _find_committed_row(
    copy: TenantCopy, loaded: LoadedTable | None, request: RowRequest
) -> Change | RowLocation | None:
    table_changes = copy.latest_changes.get(request.table)
    if table_changes and (change := table_changes.get(request.key)):
        return None if change.value is None else change
    return loaded.table_index.rows.get(request.key) if loaded else None


def _get_version(row: Change | RowLocation | None) -> RowLocation:
    if isinstance(row, Change):
        size, checksum = _measure_row(row.table, row.key, row.value, row.lsn)
        return RowLocation(0, size, row.lsn, checksum)
    return row or _ABSENT_ROW


def _measure_row(table: str, key: bytes, value: bytes | None, lsn: int) -> tuple[int, int]:
    """Return what a row adds to its table's live size and content hash."""
    if value is None:
        return 0, 0
    record = encode_record(table, key, value, lsn)
    return len(record), get_record_checksum(record)


def _check_row_state(request: RowRequest, row_lsn: int | None) -> RefusedError | None:
    if request.precondition and not request.precondition.is_satisfied(row_lsn):
        state = "does not exist" if row_lsn is None else f'has ETag "{row_lsn}"'
        return PreconditionFailedError(f"the row {state}")
    if request.operation is RowOperation.DELETE and row_lsn is None:
        return _build_not_found_error(request)
    return None


def _build_not_found_error(request: RowRequest) -> RowNotFoundError:
    return RowNotFoundError(f"table {request.table} of tenant {request.tenant} has no such row")


async def _hold_request(awaitable: Awaitable[object], cause: str) -> None:
    """Wait on behalf of a request that is not in the log, and so has a known outcome."""
    try:
        async with asyncio.timeout(_MAX_HOLD_SECONDS):
            await awaitable
    except (TimeoutError, OutcomeUnknownError):
        raise UnavailableError(f"the request waited for {cause} that did not finish") from None
