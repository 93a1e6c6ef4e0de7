"""Repeats rounds until one fits into a write pause. See journal/design/postgres-catch-up.md."""

import asyncio
from collections.abc import Awaitable, Callable

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.postgres.transfer.change_stream import ChangeStream
from tenantshift.postgres.transfer.rounds import RoundCopier
from tenantshift.postgres.transfer.write_throttle import TenantThrottle
from tenantshift.protocol.errors import (
    CutoverBlockedError,
    FailureCause,
    MoveWaitingError,
    RefusedError,
    TenantshiftError,
)
from tenantshift.protocol.types import MoveParameters, Strategy

SHORT_ROUND_SECONDS = 0.05
MIN_ROUND_SPEEDUP = 1.25
"""Catching up ends when a round is short, or is not this much faster than the one before it."""
MIN_SLOT_WAIT_SECONDS = 1.0
MAX_SCANNED_ROUND_SECONDS = 0.1
"""A small tenant whose copy was staged gets a slot only if its rounds take longer."""
MAX_UNSTREAMED_ROUND_SECONDS = 1.0
"""A `stream` move without a slot cuts over nevertheless if its rounds are this short."""
UNSTREAMED_RETRY_SECONDS = 30.0
THROTTLED_PAUSE_FRACTION = 0.5
"""A tenant is throttled until a round takes this part of `max_write_pause_ms`."""
MIN_THROTTLED_CHANGE_RATE = 500
"""In rows per second. A round that copies fewer is long for another reason."""
MIN_DIVERGING_CHANGE_RATE = 5000
"""The same for a round that has not ended, which can also be waiting for its target."""
MONITOR_INTERVAL_SECONDS = 0.25


class CatchUp:
    """`start_stream` opens a stream for a transfer that began without one. It takes a timeout.

    While `may_cut_over` returns False, a tenant that writes too fast is not throttled.
    """

    def __init__(
        self,
        move: MoveParameters,
        rounds: RoundCopier,
        throttle: TenantThrottle,
        start_stream: Callable[[float], Awaitable[ChangeStream]],
        may_cut_over: Callable[[], bool],
    ) -> None:
        self._move = move
        self._rounds = rounds
        self._throttle = throttle
        self._start_stream = start_stream
        self._max_seconds = move.max_write_pause_ms / 1000
        self._may_cut_over = may_cut_over
        self._needs_stream = False
        self._change_counts = (0, 0)  # the stream's, at the start of the last two rounds
        self._growth = 1.0  # the last round's duration, divided by that of the one before it

    async def copy_changes(self) -> None:
        """Run one round. If it outlasts the previous one, do not wait for its end to throttle."""
        previous_seconds, stream = self._rounds.last_round_seconds, self._rounds.stream
        self._change_counts = self._change_counts[1], stream.change_count if stream else 0
        monitor = asyncio.create_task(self._monitor_round(max(previous_seconds, self._max_seconds)))
        try:
            await self._rounds.copy_changes()
        finally:
            await cancel_tasks(monitor)
        self._growth = self._rounds.last_round_seconds / previous_seconds

    async def _monitor_round(self, expected_seconds: float) -> None:
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        while True:
            await self._throttle.renew()
            await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
            seconds = get_time() - started_at
            if not self._may_cut_over():
                await self._throttle.release(has_failed=False)
            elif seconds > expected_seconds and self._has_changes(
                MIN_DIVERGING_CHANGE_RATE * seconds
            ):
                expected_seconds = 2 * seconds
                await self._throttle.increase_slowdown(growth=1)

    async def shorten_rounds(self) -> None:
        """Return once a round fits into `max_write_pause_ms`, or raise the reason why none does."""
        rounds, stream = self._rounds, self._rounds.stream
        if stream and self._needs_stream and not stream.is_started:
            await stream.try_start(MIN_SLOT_WAIT_SECONDS)
            if stream.is_started:
                await self.copy_changes()  # The stream covers the rounds after this one.
            elif rounds.get_idle_seconds() < UNSTREAMED_RETRY_SECONDS:
                raise MoveWaitingError(stream.obstacle)
        seconds = await self._repeat_rounds()
        is_slow = seconds > min(MAX_SCANNED_ROUND_SECONDS, self._max_seconds)
        if is_slow and not stream and self._move.strategy is Strategy.STREAM:
            stream = rounds.stream = await self._start_stream(MIN_SLOT_WAIT_SECONDS)
            await self.copy_changes()
            seconds = await self._repeat_rounds()
        if stream and not stream.is_started:
            self._needs_stream = seconds > min(MAX_UNSTREAMED_ROUND_SECONDS, self._max_seconds)
            if self._needs_stream:
                raise MoveWaitingError(stream.obstacle)
        elif self._may_cut_over() or not self._is_limited_by_writes(seconds):
            await self._throttle_writes(seconds)

    def _has_changes(self, min_count: float) -> bool:
        """Return whether the latest round copies that many changes, row by row."""
        stream = self._rounds.stream
        if not stream or self._rounds.recopied_keyless_tables:
            return False
        return stream.change_count - self._change_counts[0] >= min_count

    def _is_limited_by_writes(self, round_seconds: float) -> bool:
        return self._has_changes(MIN_THROTTLED_CHANGE_RATE * round_seconds)

    async def _throttle_writes(self, seconds: float) -> None:
        """`seconds` is the duration of a round. The throttle then lasts until the freeze."""
        while (
            seconds > self._max_seconds * THROTTLED_PAUSE_FRACTION
            and self._is_limited_by_writes(seconds)
            and await self._throttle.increase_slowdown(self._growth)
        ):
            await self.copy_changes()  # These were written before the increase.
            seconds = await self._repeat_rounds()
        if seconds > self._max_seconds:
            await self._throttle.release(has_failed=True)
            raise self._build_pause_error(seconds)

    async def _repeat_rounds(self) -> float:
        """Return the duration of a round, once it no longer decreases."""
        while True:
            await self.copy_changes()
            seconds = self._rounds.last_round_seconds
            if seconds < SHORT_ROUND_SECONDS or self._growth * MIN_ROUND_SPEEDUP > 1:
                return seconds / max(self._growth, 1)

    def _build_pause_error(self, seconds: float) -> TenantshiftError:
        template = (
            f"the write pause would last {seconds:.1f} s, because {{}}, or raise max_write_pause_ms"
        )
        if tables := ", ".join(self._rounds.recopied_keyless_tables[:3]):
            reason = f"each change to {tables} needs a full copy: give the table a primary key"
        elif self._rounds.stream:
            reason = "rows change faster than they are copied: move the tenant when it is less busy"
        else:
            reason = "each round of a dump scans every table: use the stream strategy"
            return RefusedError(template.format(reason), cause=FailureCause.STRATEGY)
        return CutoverBlockedError(template.format(reason), cause=FailureCause.TENANT)
