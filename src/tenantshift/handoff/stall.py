"""Tracks whether an export advances, and why it does not."""

import asyncio

from tenantshift.protocol.errors import FailureCause, MoveWaitingError, TenantshiftError
from tenantshift.protocol.problems import MOVE_STALLED, Problem
from tenantshift.protocol.types import MoveParameters

REPORTED_WAIT_SECONDS = 2.0
"""A declared wait is reported after this long."""
REPORTED_STALL_SECONDS = 10.0
"""A lack of progress without a declared wait is reported after this long."""
WAIT_EXPIRY_SECONDS = 3.0
"""Progress ends a wait that was last declared this long ago. Streaming continues during one."""
MIN_LOOP_ERROR_COUNT = 3
MAX_LOOP_BYTES = 1 << 20
"""Errors with fewer bytes copied between them are a retry loop, whose progress does not count."""


class StallTracker:
    def __init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._wait: MoveWaitingError | None = None
        self._wait_started_at = self._wait_declared_at = 0.0
        self.progressed_at = self._get_time()
        """The time of the last progress or declared wait."""
        self._loop_error_times: list[float] = []  # the first, and the latest ones
        self._bytes_since_error = 0
        self.last_error = ""
        self.last_cause: FailureCause | None = None

    def start_attempt(self) -> None:
        self._loop_error_times.clear()
        self.record_progress(0)

    def record_progress(self, byte_count: int) -> None:
        self._bytes_since_error += byte_count
        self.progressed_at = self._get_time()
        if self.progressed_at - self._wait_declared_at > WAIT_EXPIRY_SECONDS:
            self._wait = None

    def record_error(self, error: TenantshiftError) -> None:
        self.last_error, self.last_cause = str(error), error.cause
        times = self._loop_error_times
        if isinstance(error, MoveWaitingError) or self._bytes_since_error >= MAX_LOOP_BYTES:
            times.clear()
        times.append(self._get_time())
        del times[1:-MIN_LOOP_ERROR_COUNT]
        self._bytes_since_error = 0
        if isinstance(error, MoveWaitingError):
            self.progressed_at = self._wait_declared_at = self._get_time()
            if self._wait is None:
                self._wait_started_at = self._wait_declared_at
            self._wait = error

    def get_stalled_seconds(self) -> float:
        """Return the time without progress, or the duration of a retry loop that still runs."""
        now, times = self._get_time(), self._loop_error_times
        is_looping = len(times) >= MIN_LOOP_ERROR_COUNT and now - times[-1] < REPORTED_STALL_SECONDS
        return max(now - self.progressed_at, times[-1] - times[0] if is_looping else 0.0)

    def find_problem(self, move: MoveParameters) -> Problem | None:
        now = self._get_time()
        cancellation = f"run `tenantshift cancel {move.move_id}`"
        if self._wait and now - self._wait_started_at >= REPORTED_WAIT_SECONDS:
            state = f"has waited {now - self._wait_started_at:.0f} s: {self._wait}"
            next_step = f"end that condition, or {cancellation}"
        elif (seconds := self.get_stalled_seconds()) >= REPORTED_STALL_SECONDS:
            state = f"has made no progress for {seconds:.0f} s"
            next_step = f"check {move.source.name} and {move.target.name}, or {cancellation}"
            if self.last_error:
                state += f": {self.last_error}"
                next_step = f"remove that cause, or {cancellation}"
        else:
            return None
        message = f"{move.move_id} of tenant {move.tenant} to {move.target.name} {state}"
        return Problem(
            kind=MOVE_STALLED, message=message, next_step=next_step, subject=move.move_id
        )
