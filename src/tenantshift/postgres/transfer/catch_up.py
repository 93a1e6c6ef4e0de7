"""Repeats rounds until one fits into a write pause. See journal/design/postgres-catch-up.md."""

from collections.abc import Awaitable, Callable

from tenantshift.postgres.transfer.change_stream import ChangeStream
from tenantshift.postgres.transfer.rounds import RoundCopier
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


class CatchUp:
    """`start_stream` opens a stream for a transfer that began without one. It takes a timeout."""

    def __init__(
        self,
        move: MoveParameters,
        rounds: RoundCopier,
        start_stream: Callable[[float], Awaitable[ChangeStream]],
    ) -> None:
        self._move = move
        self._rounds = rounds
        self._start_stream = start_stream
        self._max_seconds = move.max_write_pause_ms / 1000
        self._needs_stream = False

    async def shorten_rounds(self) -> None:
        """Return once a round fits into `max_write_pause_ms`, or raise the reason why none does."""
        rounds, stream = self._rounds, self._rounds.stream
        if stream and self._needs_stream and not stream.is_started:
            await stream.try_start(MIN_SLOT_WAIT_SECONDS)
            if stream.is_started:
                await rounds.copy_changes()  # The stream covers the rounds after this one.
            elif rounds.get_idle_seconds() < UNSTREAMED_RETRY_SECONDS:
                raise MoveWaitingError(stream.obstacle)
        seconds = await self._repeat_rounds()
        is_slow = seconds > min(MAX_SCANNED_ROUND_SECONDS, self._max_seconds)
        if is_slow and not stream and self._move.strategy is Strategy.STREAM:
            stream = rounds.stream = await self._start_stream(MIN_SLOT_WAIT_SECONDS)
            await rounds.copy_changes()
            seconds = await self._repeat_rounds()
        if stream and not stream.is_started:
            self._needs_stream = seconds > min(MAX_UNSTREAMED_ROUND_SECONDS, self._max_seconds)
            if self._needs_stream:
                raise MoveWaitingError(stream.obstacle)
        elif seconds > self._max_seconds:
            raise self._build_pause_error(seconds)

    async def _repeat_rounds(self) -> float:
        """Return the duration of a round, once it no longer decreases."""
        while True:
            previous_seconds = self._rounds.last_round_seconds
            await self._rounds.copy_changes()
            seconds = self._rounds.last_round_seconds
            if seconds < SHORT_ROUND_SECONDS or seconds * MIN_ROUND_SPEEDUP > previous_seconds:
                return min(seconds, previous_seconds)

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
