"""Repeats rounds until one fits into a write pause. See journal/design/postgres-catch-up.md."""

import asyncio
from collections.abc import Awaitable, Callable

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.postgres.transfer.change_stream import ChangeStream
from tenantshift.postgres.transfer.round_context import RoundContext
from tenantshift.postgres.transfer.rounds import RoundCopier
from tenantshift.postgres.transfer.write_throttle import TenantThrottle
from tenantshift.protocol.errors import (
    CutoverBlockedError,
    FailureCause,
    RefusedError,
    TenantshiftError,
)
from tenantshift.protocol.types import MoveParameters, Strategy

SHORT_ROUND_SECONDS = 0.05
MIN_ROUND_SPEEDUP = 1.25
"""Catching up ends when a round is short, or is not this much faster than the one before it."""
MAX_NEGLIGIBLE_ROW_COUNT = 1000
"""Catching up also ends after a round with at most this many rows, which has only fixed costs."""
MAX_IDLE_SECONDS = 5.0
"""The freeze directly follows a second round this recent, if as few rows are expected by then."""
MIN_SLOT_WAIT_SECONDS = 1.0
UNSTREAMED_PAUSE_FRACTION = 0.2
"""A `stream` move without a slot cuts over nevertheless if a round takes this part of the limit."""
UNSTREAMED_RETRY_SECONDS = 30.0
ROUND_PAUSE_FRACTION = 0.5
"""A slot, and then throttling, shorten a round that exceeds this part of `max_write_pause_ms`."""
BULK_PAUSE_FRACTION = 0.1
MIN_BULK_ROW_COUNT = 20_000
"""A round that sends or deletes this many rows is certain to shrink, so its limit is lower."""
THROTTLED_ROUND_SPEEDUP = 1.4
"""The throttle aims at rounds that are each this much shorter than the one before."""
MIN_THROTTLED_CHANGE_RATE = 500
"""In rows per second. A round that copies fewer is long for another reason."""
MIN_GUARANTEED_CHANGE_RATE = 5000
"""A round that has not ended can be waiting for its target, so it leaves the tenant this rate."""
MONITOR_INTERVAL_SECONDS = 0.25


class CatchUp:
    """`start_stream` opens a stream for a transfer that began without one. It takes a timeout.

    While `may_cut_over` returns False, a tenant that writes too fast is not throttled.
    """

    def __init__(
        self,
        move: MoveParameters,
        rounds: RoundContext,
        copier: RoundCopier,
        throttle: TenantThrottle,
        start_stream: Callable[[float], Awaitable[ChangeStream]],
        may_cut_over: Callable[[], bool],
    ) -> None:
        self._move = move
        self._rounds = rounds
        self._copier = copier
        self._throttle = throttle
        self._start_stream = start_stream
        self._max_seconds = move.max_write_pause_ms / 1000
        self._may_cut_over = may_cut_over
        self._goal_seconds = self._max_seconds * ROUND_PAUSE_FRACTION
        self._needs_stream = self._may_skip_rounds = False
        self._row_count, self._written_seconds = 0, 1.0  # of the last round
        self._change_counts = (0, 0)  # the stream's, at the start of the last two rounds
        self._is_shrinking = self._is_throttling = False  # as of the last round
        self._started_at: float | None = None  # of the last round, in the throttle's tenant time

    async def copy_changes(self) -> None:
        """Run one round, and adjust the throttle to its duration."""
        rounds, throttle = self._rounds, self._throttle
        previous_seconds, initial_row_count = rounds.last_round_seconds, rounds.rows.row_count
        change_count = rounds.stream.change_count if rounds.stream else 0
        self._change_counts = self._change_counts[1], change_count
        now, is_first = throttle.get_tenant_time(), self._started_at is None
        written_seconds = previous_seconds if self._started_at is None else now - self._started_at
        self._started_at = now
        monitor = asyncio.create_task(self._monitor_round(written_seconds))
        try:
            await self._copier.copy_changes()
        finally:
            await cancel_tasks(monitor)
        seconds = rounds.last_round_seconds
        self._is_shrinking = seconds * MIN_ROUND_SPEEDUP <= previous_seconds
        row_count = rounds.rows.row_count - initial_row_count
        self._row_count, self._written_seconds = row_count, written_seconds
        fraction = BULK_PAUSE_FRACTION if row_count >= MIN_BULK_ROW_COUNT else ROUND_PAUSE_FRACTION
        self._may_skip_rounds = is_first
        self._is_throttling = (
            self._may_cut_over()
            and seconds > self._max_seconds * fraction
            and (throttle.slowdown > 1 or not (self._is_shrinking or is_first))
            and self._is_limited_by_writes(seconds)
            and await throttle.request_slowdown(THROTTLED_ROUND_SPEEDUP * seconds / written_seconds)
        )

    async def _monitor_round(self, written_seconds: float) -> None:
        """Throttle if the round takes longer than the tenant took to write its changes."""
        get_time, throttle = asyncio.get_running_loop().time, self._throttle
        started_at, initial_tenant_time = get_time(), throttle.get_tenant_time()
        while True:
            await throttle.renew()
            await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
            seconds = get_time() - started_at
            tenant_seconds = written_seconds + throttle.get_tenant_time() - initial_tenant_time
            rate = self._count_changes() / tenant_seconds
            slowdown = min(seconds / written_seconds, rate / MIN_GUARANTEED_CHANGE_RATE)
            if not self._may_cut_over():
                await throttle.release(has_failed=False)
            elif seconds > self._max_seconds and slowdown > MIN_ROUND_SPEEDUP * throttle.slowdown:
                await throttle.request_slowdown(slowdown)

    async def shorten_rounds(self) -> None:
        """Return once a round fits into `max_write_pause_ms`, or raise the reason why none does."""
        rounds, stream = self._rounds, self._rounds.stream
        may_skip_rounds, self._may_skip_rounds = self._may_skip_rounds, False
        if may_skip_rounds and self._is_minimal() and self._is_backlog_negligible():
            return
        if stream and self._needs_stream and not stream.is_started:
            await stream.try_start(MIN_SLOT_WAIT_SECONDS)
            if stream.is_started:
                await self.copy_changes()  # The stream covers the rounds after this one.
            elif rounds.get_idle_seconds() < UNSTREAMED_RETRY_SECONDS:
                raise CutoverBlockedError(stream.obstacle)
        seconds = await self._repeat_rounds()
        if seconds > self._goal_seconds and not stream and self._move.strategy is Strategy.STREAM:
            stream = rounds.stream = await self._start_stream(MIN_SLOT_WAIT_SECONDS)
            await self.copy_changes()
            seconds = await self._repeat_rounds()
        if stream and not stream.is_started:
            self._needs_stream = seconds > self._max_seconds * UNSTREAMED_PAUSE_FRACTION
            if self._needs_stream:
                await self._throttle.release(has_failed=True)
                raise CutoverBlockedError(stream.obstacle)
        elif seconds > self._max_seconds and (
            self._may_cut_over() or not self._is_limited_by_writes(seconds)
        ):
            await self._throttle.release(has_failed=True)
            raise self._build_pause_error(seconds)

    def _is_backlog_negligible(self) -> bool:
        idle_seconds = self._rounds.get_idle_seconds()
        expected_count = self._row_count * idle_seconds / self._written_seconds
        return idle_seconds < MAX_IDLE_SECONDS and expected_count <= MAX_NEGLIGIBLE_ROW_COUNT

    def _is_minimal(self) -> bool:
        """Return whether the last round fits into a pause, and no further one would be shorter."""
        seconds = self._rounds.last_round_seconds
        is_short = seconds < SHORT_ROUND_SECONDS or self._row_count <= MAX_NEGLIGIBLE_ROW_COUNT
        return is_short and seconds <= self._goal_seconds

    def _count_changes(self) -> int:
        """Return the number since the start of the previous round, if they travel row by row."""
        stream = self._rounds.stream
        if not stream or self._copier.recopied_keyless_tables:
            return 0
        if not stream.is_started:  # A scan has deleted and sent each updated row.
            return self._row_count // 2
        return stream.change_count - self._change_counts[0]

    def _is_limited_by_writes(self, round_seconds: float) -> bool:
        return self._count_changes() >= MIN_THROTTLED_CHANGE_RATE * round_seconds

    async def _repeat_rounds(self) -> float:
        """Return the duration of a round, once it no longer decreases."""
        while True:
            previous_seconds = self._rounds.last_round_seconds
            await self.copy_changes()
            if self._is_minimal() or not (self._is_shrinking or self._is_throttling):
                return min(self._rounds.last_round_seconds, previous_seconds)

    def _build_pause_error(self, seconds: float) -> TenantshiftError:
        template = (
            f"the write pause would last {seconds:.1f} s, because {{}}, or raise max_write_pause_ms"
        )
        if tables := ", ".join(self._copier.recopied_keyless_tables[:3]):
            reason = f"each change to {tables} needs a full copy: give the table a primary key"
        elif self._rounds.stream:
            reason = "rows change faster than they are copied: move the tenant when it is less busy"
        else:
            reason = "each round of a dump scans every table: use the stream strategy"
            return RefusedError(template.format(reason), cause=FailureCause.STRATEGY)
        return CutoverBlockedError(template.format(reason), cause=FailureCause.TENANT)
