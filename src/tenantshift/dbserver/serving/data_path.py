"""Reads and writes rows on the primary."""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable
from random import Random
from typing import NoReturn

from msgspec import Struct
from msgspec.structs import replace

from tenantshift.concurrency.tasks import discard_future, fail_future, forward_outcome
from tenantshift.dbserver.serving.admission import PrimaryAdmission
from tenantshift.dbserver.serving.write_states import (
    CopyWriteState,
    CopyWriteStates,
    UncommittedWrite,
)
from tenantshift.dbserver.store.copy import TenantCopy
from tenantshift.dbserver.store.log_records import RowWritten, encode_log_record
from tenantshift.dbserver.store.state import MemberStore
from tenantshift.dbserver.store.table_cache import ABSENT_TABLE, LoadedTable, TableCache
from tenantshift.dbserver.tables.index import RowLocation
from tenantshift.dbserver.tables.manifest import check_table_count
from tenantshift.dbserver.tables.records import RowChange, hash_table_name, measure_row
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
from tenantshift.protocol.types import CopyId, CopyRole, Footprint, Redirect, ServerEndpoint
from tenantshift.replication.interfaces import ReplicatedLog

_MAX_HOLD_SECONDS = 2.0
"""A request that is held for longer is refused, so that its router can retry it elsewhere."""
_MAX_WAIT_FRACTION = 0.75
"""Of a write's timeout. A later append would turn a refusal into an unknown outcome."""


class _PendingReply(Struct, gc=False):
    committed: asyncio.Future[None]
    copy: CopyId
    write_state: CopyWriteState
    change: RowChange
    growth: Footprint | None
    result: RowResult
    reply: asyncio.Future[RowResult]


class _QueuedRead(Struct):
    copy: CopyId
    request: RowRequest
    reply: asyncio.Future[RowResult | Redirect]


class DataPath:
    """Serves one generation.

    Nothing suspends between the last check of a copy's epoch, role and freeze and the append, or
    the choice of the row version to read, that follows it.
    """

    def __init__(
        self,
        server: str,
        store: MemberStore,
        cache: TableCache,
        log: ReplicatedLog,
        random: Random,
        activate_copy: Callable[[CopyId, bytes], Awaitable[None]],
        incarnation: int,
    ) -> None:
        self.write_states = CopyWriteStates(random)
        self.activating_copies: set[CopyId] = set()  # their activation is in the log, uncommitted
        self._uncommitted_growth = Footprint()
        self._server = server
        self._store = store
        self._cache = cache
        self._log = log
        self._activate_copy = activate_copy
        self._incarnation = incarnation
        self._is_closed = False
        self._admission = PrimaryAdmission(server, self._execute_admitted)
        self._get_time = asyncio.get_running_loop().time
        self._create_future = asyncio.get_running_loop().create_future
        self._pending_replies: deque[_PendingReply] = deque()
        self._queued_reads: list[_QueuedRead] = []
        self._read_tasks: set[asyncio.Task[None]] = set()

    def close(self) -> None:
        self._is_closed = True
        self.write_states.remove_all_states()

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

    def execute(self, request: RowRequest) -> Awaitable[RowResult | Redirect]:
        request.validate()
        return self._admission.execute_request(request)

    def _execute_admitted(self, request: RowRequest) -> Awaitable[RowResult | Redirect]:
        """A request that need not wait gets no task, which would cost as much as the rest."""
        copy_id = CopyId(request.tenant, request.epoch)
        if copy := self.find_active_copy(copy_id):
            if request.operation is RowOperation.GET:
                return self._queue_read(copy_id, request)
            write_state = self.write_states.get_state(copy.id)
            must_wait = write_state.unfrozen or write_state.write_interval_seconds
            can_append = not must_wait and self._store.get_memory_event(copy).is_set()
            if can_append and (loaded := self._find_table(copy, request)):
                return self._write_row(copy, write_state, loaded, request)
        return self._execute_with_waits(copy_id, request)

    def _queue_read(self, copy_id: CopyId, request: RowRequest) -> Awaitable[RowResult | Redirect]:
        if not self._queued_reads:
            task = asyncio.create_task(self._serve_queued_reads())
            self._read_tasks.add(task)
            task.add_done_callback(self._read_tasks.discard)
        self._queued_reads.append(read := _QueuedRead(copy_id, request, self._create_future()))
        return read.reply

    async def _serve_queued_reads(self) -> None:
        """One confirmation serves the reads that arrived before it began."""
        reads, self._queued_reads = self._queued_reads, []
        refusal = None
        try:
            await self._log.confirm_read()
        except NotPrimaryError as error:
            refusal = str(error)
        for read in reads:
            if read.reply.done():
                continue
            try:
                if refusal is not None:
                    raise NotPrimaryError(refusal)
                result = self._read_without_waiting(read.copy, read.request)
            except Exception as error:
                fail_future(read.reply, error)
                continue
            if result:
                read.reply.set_result(result)
            else:
                slow_read = self._execute_with_waits(read.copy, read.request, is_confirmed=True)
                forward_outcome(slow_read, read.reply)

    def _read_without_waiting(self, copy_id: CopyId, request: RowRequest) -> RowResult | None:
        if not (copy := self.find_active_copy(copy_id)):
            return None
        write_state, loaded = self.write_states.get_state(copy.id), self._find_table(copy, request)
        if write_state.holds_reads or not loaded:
            return None
        row = _find_committed_row(copy, loaded, request)
        if row is None:
            write_state.requests.count += 1
            raise _build_not_found_error(request)
        value = (
            row.value if isinstance(row, RowChange) else self._cache.read_cached_value(loaded, row)
        )
        if value is None:
            return None
        write_state.requests.count += 1
        move_target = self._find_move_target(request.tenant)
        return RowResult(self._server, copy.id.epoch, copy.summary.lsn, row.lsn, value, move_target)

    async def _execute_with_waits(
        self, copy_id: CopyId, request: RowRequest, *, is_confirmed: bool = False
    ) -> RowResult | Redirect:
        deadline = self._get_time() + request.timeout_seconds * _MAX_WAIT_FRACTION
        while True:
            if copy := self.find_active_copy(copy_id):
                write_state = self.write_states.get_state(copy.id)
                if request.operation is not RowOperation.GET:
                    result = await self._try_write(copy, write_state, request, deadline)
                else:
                    if not is_confirmed:
                        await self._log.confirm_read()
                    result, is_confirmed = await self._try_read(copy, write_state, request), False
                if result:
                    return result
            elif request.token and self._store.ledger.state.get_role(copy_id) is CopyRole.PREPARED:
                if result := await self._activate_and_write(copy_id, request, deadline):
                    return result
            elif redirect := self._store.ledger.find_redirect(request.tenant, request.epoch):
                return redirect
            else:
                raise StaleEpochError(f"server {self._server} has no active copy {copy_id}")

    async def _activate_and_write(
        self, copy_id: CopyId, request: RowRequest, deadline: float
    ) -> RowResult | None:
        """Append a write behind the activation, so that one commit can serve both.

        A request whose answer depends on the row waits for the activation, and then starts over.
        """
        activation = asyncio.ensure_future(self._activate_copy(copy_id, request.token))
        activation.add_done_callback(discard_future)
        await asyncio.sleep(0)  # The activation appends its record.
        is_blind_write = request.operation is RowOperation.PUT and not request.precondition
        if is_blind_write and self._accepts_writes(copy_id):
            copy, write_state = self._store.copies[copy_id], self.write_states.get_state(copy_id)
            return await self._try_write(copy, write_state, request, deadline)
        await _hold_request(activation, "an activation", deadline)
        return None

    def _accepts_writes(self, copy_id: CopyId) -> bool:
        is_prepared = self._store.ledger.state.get_role(copy_id) is CopyRole.PREPARED
        is_activating = is_prepared and copy_id in self.activating_copies
        return self.find_active_copy(copy_id) is not None or is_activating

    def refuse_ignored_write(self, record: RowWritten) -> None:
        """Answer a write that committed without effect, as it does after a refused activation."""
        error = UnavailableError(f"copy {record.copy} was not active at lsn={record.change.lsn}")
        for pending in self._pending_replies:
            is_match = pending.copy == record.copy and pending.change.lsn == record.change.lsn
            if is_match and not pending.reply.done():
                pending.reply.set_exception(error)

    async def _try_read(
        self, copy: TenantCopy, write_state: CopyWriteState, request: RowRequest
    ) -> RowResult | None:
        """Return None if the request must start over."""
        loaded = self._find_table(copy, request) or await self._cache.load_table(
            copy, request.table
        )
        if write_state.unfrozen and write_state.holds_reads:
            await _hold_request(write_state.unfrozen.wait(), "a cutover")
            return None
        if not self.find_active_copy(copy.id):
            return None
        write_state.requests.count += 1
        row = _find_committed_row(copy, loaded, request)
        if row is None:
            raise _build_not_found_error(request)
        lsn = copy.summary.lsn
        if isinstance(row, RowChange):
            value = row.value
        else:
            value = await self._cache.read_value(copy, loaded, row)
        if value is None:
            return None
        move_target = self._find_move_target(request.tenant)
        return RowResult(self._server, copy.id.epoch, lsn, row.lsn, value, move_target)

    async def _try_write(
        self, copy: TenantCopy, write_state: CopyWriteState, request: RowRequest, deadline: float
    ) -> RowResult | None:
        """Return None if the request must start over."""
        if write_state.write_interval_seconds:
            await write_state.throttle_write()
        while not (memory_event := self._store.get_memory_event(copy)).is_set():
            await _hold_request(memory_event.wait(), "a flush to the table files", deadline)
            if memory_event is self._store.get_memory_event(copy):
                break
        loaded = self._find_table(copy, request) or await self._cache.load_table(
            copy, request.table
        )
        if write_state.unfrozen:
            await _hold_request(write_state.unfrozen.wait(), "a cutover", deadline)
            return None
        if not self._accepts_writes(copy.id):
            return None
        if self._get_time() > deadline:
            raise UnavailableError(f"the write waited for most of {request.timeout_seconds=:.2f}")
        return await self._write_row(copy, write_state, loaded, request)

    def _find_move_target(self, tenant: str) -> ServerEndpoint | None:
        export = self._store.ledger.state.exports.get(tenant)
        return export.move.target if export else None

    def _find_table(self, copy: TenantCopy, request: RowRequest) -> LoadedTable | None:
        """The file is not needed for a row that has a change in memory."""
        if request.key in copy.latest_changes.get(request.table, ()):
            return ABSENT_TABLE
        return self._cache.find_table(copy, request.table)

    def _write_row(
        self,
        copy: TenantCopy,
        write_state: CopyWriteState,
        loaded: LoadedTable,
        request: RowRequest,
    ) -> Awaitable[RowResult]:
        write_state.requests.count += 1
        table, key = request.table, request.key
        pending = write_state.uncommitted_writes.get((table, key))
        table_hash = hash_table_name(table)
        row = pending or _find_committed_row(copy, loaded, request)
        if isinstance(row, RowChange):
            old_size, old_checksum = measure_row(table_hash, key, row.value, row.lsn)
        else:
            old_size, old_checksum = (row.size, row.checksum) if row else (0, 0)
        value = request.value if request.operation is RowOperation.PUT else None
        is_conditional = request.precondition or value is None
        if is_conditional and (
            refusal := _check_row_state(request, row.lsn if row and old_size else None)
        ):
            return self._refuse_write(refusal, pending)
        creates_table = loaded is ABSENT_TABLE and not (
            table in copy.latest_changes or table in write_state.uncommitted_tables
        )
        if creates_table:
            table_count = copy.summary.table_count + len(write_state.uncommitted_tables) + 1
            check_table_count(request.tenant, table_count)
        lsn_step = write_state.lsn_step
        lsn = (write_state.last_write or copy.summary).lsn + lsn_step
        size, checksum = measure_row(table_hash, key, value, lsn)
        hash_delta, size_delta = checksum ^ old_checksum, size - old_size
        change = RowChange(lsn, table, key, value, creates_table, hash_delta, size_delta, lsn_step)
        growth = self._check_growth(change) if size_delta > 0 else None
        committed = self._log.append_record(encode_log_record(RowWritten(copy.id, change)))
        if request.token:  # It may have been held through a cutover.
            self._log.expedite_commit()
        move_target = self._find_move_target(request.tenant)
        result = RowResult(
            self._server, request.epoch, lsn, lsn if size else None, b"", move_target
        )
        reply: asyncio.Future[RowResult] = self._create_future()
        write_state.add_write(change, UncommittedWrite(lsn, size, checksum, committed))
        if growth:
            self._uncommitted_growth += growth
        if not self._pending_replies:
            committed.add_done_callback(self._finish_writes)
        self._pending_replies.append(
            _PendingReply(committed, copy.id, write_state, change, growth, result, reply)
        )
        return reply

    def _finish_writes(self, _: object) -> None:
        """Writes finish in log order, so one callback on the oldest serves a whole group commit."""
        pending_replies = self._pending_replies
        # Without a peer, only the routers can prove later that a disk lacks these writes.
        has_witness = self._is_closed or self._log.get_required_peers()
        while pending_replies and pending_replies[0].committed.done():
            pending = pending_replies.popleft()
            pending.write_state.remove_write(pending.change)
            if pending.growth:
                self._uncommitted_growth -= pending.growth
            error = pending.committed.exception()
            if pending.reply.done():
                continue
            if error:
                pending.reply.set_exception(error)
            elif has_witness:
                pending.reply.set_result(pending.result)
            else:
                position = self._incarnation, self._store.applied
                pending.reply.set_result(replace(pending.result, position=position))
        if pending_replies:
            pending_replies[0].committed.add_done_callback(self._finish_writes)

    def _check_growth(self, change: RowChange) -> Footprint:
        """Return what `change` adds to the usage, after checking the budgets."""
        growth = Footprint(int(change.creates_table), change.size_delta)
        if change.creates_table or self._store.ledger.may_limit_bytes():
            self._store.ledger.check_capacity(self.get_usage() + growth)
        return growth

    async def _refuse_write(
        self, error: RefusedError, pending: UncommittedWrite | None
    ) -> NoReturn:
        """A refusal reveals the row's state, which must therefore be committed and current."""

        async def confirm_row_state() -> None:
            if pending:
                await asyncio.shield(pending.committed)
            # Acknowledgements that were sent before this request arrived can commit `pending`.
            await self._log.confirm_read()

        await _hold_request(confirm_row_state(), "a commit")
        raise error


def _find_committed_row(
    copy: TenantCopy, loaded: LoadedTable, request: RowRequest
) -> RowChange | RowLocation | None:
    table_changes = copy.latest_changes.get(request.table)
    if table_changes and (change := table_changes.get(request.key)):
        return None if change.value is None else change
    return loaded.table_index.rows.get(request.key)


def _check_row_state(request: RowRequest, row_lsn: int | None) -> RefusedError | None:
    if request.precondition and not request.precondition.is_satisfied(row_lsn):
        state = "does not exist" if row_lsn is None else f'has ETag "{row_lsn}"'
        return PreconditionFailedError(f"the row {state}")
    if request.operation is RowOperation.DELETE and row_lsn is None:
        return _build_not_found_error(request)
    return None


def _build_not_found_error(request: RowRequest) -> RowNotFoundError:
    return RowNotFoundError(f"table {request.table} of tenant {request.tenant} has no such row")


async def _hold_request(
    awaitable: Awaitable[object], cause: str, deadline: float = math.inf
) -> None:
    """Wait on behalf of a request that is not in the log, and so has a known outcome."""
    deadline = min(deadline, asyncio.get_running_loop().time() + _MAX_HOLD_SECONDS)
    try:
        async with asyncio.timeout_at(deadline):
            await awaitable
    except (TimeoutError, OutcomeUnknownError):
        raise UnavailableError(f"the request waited for {cause} that did not finish") from None
