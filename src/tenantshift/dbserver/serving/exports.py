"""The source's side of a move: rounds of files and changes, until the target has nearly all."""

import asyncio
import contextlib
import itertools
import operator
from typing import NamedTuple

from tenantshift.dbserver.jobs.messages import PullJob
from tenantshift.dbserver.serving.imports import (
    ImportChanges,
    ImportFiles,
    LoadTables,
    build_freeze_point,
    split_change_batches,
)
from tenantshift.dbserver.serving.members import POLL_TIMEOUT_SECONDS
from tenantshift.dbserver.serving.write_states import CopyWriteState
from tenantshift.dbserver.store.copy import TenantCopy, estimate_change_bytes
from tenantshift.dbserver.store.files import FileManager
from tenantshift.dbserver.store.table_cache import TableCache
from tenantshift.dbserver.tables.records import RowChange
from tenantshift.handoff.driver import ProgressCallback
from tenantshift.protocol.commands import FreezePoint
from tenantshift.protocol.errors import TRANSIENT_ERRORS, RefusedError, UnavailableError
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import MoveParameters, Strategy
from tenantshift.replication.interfaces import Peer

_CALL_TIMEOUT_SECONDS = POLL_TIMEOUT_SECONDS + 1.0
_UNTHROTTLED_ROUND_COUNT = 3
_MAX_ROUND_COUNT = 50  # The throttle has a floor, which a slow transfer may not exceed.
_MAX_UNDUMPED_BYTES = 128 * 1024
_MAX_STREAMED_BACKLOG_BYTES = 8 * 1024 * 1024  # More is flushed, and bypasses the target's WAL.
_MAX_LAG_RATIO = 0.5
_MAX_SLOWDOWN_PER_ROUND = 8
_MAX_WRITE_INTERVAL_SECONDS = 0.5
_MIN_WRITE_ALLOWANCE_BYTES = 64 * 1024 * 1024
_WRITE_ALLOWANCE_FRACTION = 0.25  # of the copy's size


def _build_divergence_error(lsn: int) -> RefusedError:
    return RefusedError(f"the import has lsn={lsn}, which the source never had or has lost")


class _WriteTotals(NamedTuple):
    seconds: float
    byte_count: int
    write_count: int


class _ExportThrottle:
    """Slows a tenant that writes more than `_MAX_LAG_RATIO` of what its export copies.

    The lag of each round is judged at its end. A long round needs a limit meanwhile too: no file is
    compacted during a move, so even a write that replaces a row takes space on both servers.
    """

    def __init__(self, write_state: CopyWriteState) -> None:
        self._write_state = write_state
        self._round_start = self._catch_up_start = self._read_totals()
        self._round_interval_seconds = 0.0
        self._allowance_bytes: float | None = None  # None while the export has caught up
        self._copied_bytes = 0

    def start_catch_up(self, lag_bytes: int) -> None:
        """A retry after an error gets no new allowance."""
        self._round_interval_seconds = 0.0
        if self._allowance_bytes is None:
            self._catch_up_start, self._copied_bytes = self._read_totals(), 0
            allowance_bytes = lag_bytes * _WRITE_ALLOWANCE_FRACTION
            self._allowance_bytes = max(_MIN_WRITE_ALLOWANCE_BYTES, allowance_bytes)

    def finish_catch_up(self) -> None:
        self._allowance_bytes = None

    def release_writes(self) -> None:
        self._write_state.write_interval_seconds = 0.0

    def start_round(self) -> None:
        self._round_start = self._read_totals()

    def finish_round(self, round_number: int, previous_lag_bytes: int) -> int:
        """Return the bytes that were written during the round."""
        seconds, lag_bytes, write_count = self._measure_writes(self._round_start)
        factor = lag_bytes / max(1, previous_lag_bytes) / _MAX_LAG_RATIO
        is_urgent = lag_bytes > _MAX_STREAMED_BACKLOG_BYTES
        if factor > 1 and (is_urgent or round_number >= _UNTHROTTLED_ROUND_COUNT):
            factor = min(factor, _MAX_SLOWDOWN_PER_ROUND)
            self._round_interval_seconds = factor * seconds / write_count
            self.observe_progress(0)
        return lag_bytes

    def observe_progress(self, copied_bytes: int) -> None:
        self._copied_bytes += copied_bytes
        seconds, written_bytes, write_count = self._measure_writes(self._catch_up_start)
        interval_seconds = self._round_interval_seconds
        earned_bytes = max(1, self._copied_bytes * _MAX_LAG_RATIO)
        if written_bytes > (self._allowance_bytes or 0) + earned_bytes:
            allowed_count = write_count * earned_bytes / written_bytes
            interval_seconds = max(interval_seconds, seconds / allowed_count)
        interval_seconds = min(interval_seconds, _MAX_WRITE_INTERVAL_SECONDS)
        self._write_state.write_interval_seconds = interval_seconds

    def _read_totals(self) -> _WriteTotals:
        state, now = self._write_state, asyncio.get_running_loop().time()
        return _WriteTotals(now, state.written_bytes, state.write_count)

    def _measure_writes(self, start: _WriteTotals) -> _WriteTotals:
        return _WriteTotals._make(map(operator.sub, self._read_totals(), start))


class CopyExport:
    """One copy's transfer. It holds no data of its own.

    Changes are sent from the copy's memory. If they have been flushed first, the target fetches
    the ends of the changed table files instead, so the source's memory stays bounded.
    """

    def __init__(
        self,
        copy: TenantCopy,
        write_state: CopyWriteState,
        files: FileManager,
        cache: TableCache,
        client: ServerClient,
        own_address: str,
    ) -> None:
        self._copy = copy
        self._write_state = write_state
        self._files = files
        self._cache = cache
        self._client = client
        self._own_address = own_address
        self._target_lsn = -1  # unknown
        self._reported_bytes = 0
        self._target_members: tuple[Peer, ...] = ()
        self._highest_bytes = 0  # that `_target_members` have all reached
        self._has_flush_failed = False
        self._throttle = _ExportThrottle(write_state)

    async def copy_until_caught_up(self, move: MoveParameters, report: ProgressCallback) -> None:
        """Each round sends what was committed when it began. The lag must halve in each round."""
        copy, throttle = self._copy, self._throttle
        lag_bytes = copy.summary.size_bytes + copy.change_bytes
        throttle.start_catch_up(lag_bytes)
        for round_number in range(1, _MAX_ROUND_COUNT + 1):
            throttle.start_round()
            try:
                await self._send_through(copy.summary.lsn, move, report)
            except TRANSIENT_ERRORS:
                throttle.release_writes()  # A failed target must not slow the tenant.
                raise
            if self._is_nearly_caught_up():
                throttle.finish_catch_up()
                return
            lag_bytes = throttle.finish_round(round_number, lag_bytes)
        raise RefusedError(
            f"the tenant writes faster than it can be copied, even throttled: "
            f"{lag_bytes=} after {_MAX_ROUND_COUNT} rounds"
        )

    def freeze(self) -> FreezePoint:
        """Return the state after the writes in the log, which commit while the target prepares.

        The handoff record follows them in the log, so it commits only if they do.
        """
        copy, write_state = self._copy, self._write_state
        write_state.freeze(holds_reads=False)
        if self._target_lsn < copy.base_lsn:
            raise UnavailableError(f"the changes after lsn={self._target_lsn} have been flushed")
        uncommitted = write_state.uncommitted_changes
        summary = copy.summary.add_changes(uncommitted)
        if self._target_lsn > summary.lsn:
            raise _build_divergence_error(self._target_lsn)
        changes = list(copy.iterate_changes(self._target_lsn))
        changes += (change for change in uncommitted if change.lsn > copy.summary.lsn)
        return build_freeze_point(summary, changes)

    async def _flush_backlog(self, strategy: Strategy) -> None:
        """Move changes into files if they are many, or if a dump should skip overwritten rows.

        If the source's disk is full, they are streamed instead.
        """
        copy = self._copy
        starts_dump = strategy is Strategy.DUMP and self._target_lsn < 0
        limit_bytes = _MAX_UNDUMPED_BYTES if starts_dump else _MAX_STREAMED_BACKLOG_BYTES
        if copy.change_bytes <= limit_bytes or self._has_flush_failed:
            return
        try:
            await self._files.flush_backlog(copy)
        except TRANSIENT_ERRORS:
            self._has_flush_failed = True

    def _is_nearly_caught_up(self) -> bool:
        lsn = self._target_lsn
        return lsn >= self._copy.base_lsn and len(self._peek_batches(lsn)) <= 1

    def _peek_batches(self, after_lsn: int) -> list[list[RowChange]]:
        batches = split_change_batches(self._copy.iterate_changes(after_lsn))
        return list(itertools.islice(batches, 2))

    async def _send_through(
        self, last_lsn: int, move: MoveParameters, report: ProgressCallback
    ) -> None:
        await self._flush_backlog(move.strategy)
        while self._target_lsn < last_lsn:
            if self._target_lsn < self._copy.base_lsn:
                await self._send_files(move, report)
                await self._load_hot_tables(move)
            else:
                await self._send_changes(move, report)

    async def _send_files(self, move: MoveParameters, report: ProgressCallback) -> None:
        target, min_lsn = move.target, self._copy.base_lsn
        # Later rounds must leave each file a prefix of the source's, so that only tails follow.
        is_dump = move.strategy is Strategy.DUMP and self._target_lsn <= 0
        while self._target_lsn < min_lsn:
            job = PullJob(
                move.target_copy,
                sender_address=self._own_address,
                sender_copy=move.source_copy,
                min_lsn=min_lsn,
                footprint=self._copy.summary.footprint,
                live_rows_only=is_dump,
            )
            request = ImportFiles(job, server=target.name, incarnation=target.incarnation)
            progress = await self._client.call(target, request, _CALL_TIMEOUT_SECONDS)
            new_bytes = max(0, progress.copied_bytes - self._reported_bytes)
            # A member that has joined may start from nothing. A pull that only repeats is stuck.
            is_rising = progress.copied_bytes > self._highest_bytes
            if is_rising or progress.members != self._target_members:
                self._target_members, self._highest_bytes = progress.members, progress.copied_bytes
            if is_rising or progress.lsn > self._target_lsn:
                report(new_bytes)
            self._throttle.observe_progress(new_bytes)
            self._reported_bytes += new_bytes
            self._target_lsn = progress.lsn

    async def _load_hot_tables(self, move: MoveParameters) -> None:
        target = move.target
        if tables := self._cache.list_hot_tables(self._copy):
            request = LoadTables(
                move.target_copy, tables, server=target.name, incarnation=target.incarnation
            )
            with contextlib.suppress(*TRANSIENT_ERRORS):  # The move does not depend on it.
                await self._client.call(target, request, _CALL_TIMEOUT_SECONDS)

    async def _send_changes(self, move: MoveParameters, report: ProgressCallback) -> None:
        target = move.target
        changes = next(split_change_batches(self._copy.iterate_changes(self._target_lsn)))
        if changes[0].previous_lsn != self._target_lsn:
            raise _build_divergence_error(self._target_lsn)
        request = ImportChanges(
            move.target_copy, changes, server=target.name, incarnation=target.incarnation
        )
        self._target_lsn = await self._client.call(target, request, _CALL_TIMEOUT_SECONDS)
        report(sum(len(change.value or b"") for change in changes))
        self._throttle.observe_progress(sum(map(estimate_change_bytes, changes)))
