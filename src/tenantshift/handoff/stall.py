"""Tracks whether an export advances, and why it does not."""

import asyncio

from tenantshift.protocol.errors import FailureCause, MoveWaitingError, TenantshiftError
from tenantshift.protocol.problems import MOVE_STALLED, Problem
from tenantshift.protocol.types import MoveSpec

REPORTED_WAIT_SECONDS = 2.0
"""A declared wait is reported after this long."""
REPORTED_STALL_SECONDS = 10.0
"""A lack of progress without a declared wait is reported after this long."""
WAIT_EXPIRY_SECONDS = 3.0
"""Progress ends a wait that was last declared this long ago. Streaming continues during one."""


class StallTracker:
    def __init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._wait: MoveWaitingError | None = None
        self._wait_started_at = self._wait_declared_at = 0.0
        self.progressed_at = self._get_time()
        """The time of the last progress or declared wait."""
        self.last_error = ""
        self.last_cause: FailureCause | None = None

    def record_progress(self) -> None:
        self.progressed_at = self._get_time()
        if self.progressed_at - self._wait_declared_at > WAIT_EXPIRY_SECONDS:
            self._wait = None

    def record_error(self, error: TenantshiftError) -> None:
        self.last_error, self.last_cause = str(error), error.cause
        if isinstance(error, MoveWaitingError):
            self.progressed_at = self._wait_declared_at = self._get_time()
            if self._wait is None:
                self._wait_started_at = self._wait_declared_at
            self._wait = error

    def find_problem(self, move: MoveSpec) -> Problem | None:
        now = self._get_time()
        cancellation = f"run `tenantshift cancel {move.move_id}`"
        if self._wait and now - self._wait_started_at >= REPORTED_WAIT_SECONDS:
            state = f"has waited {now - self._wait_started_at:.0f} s: {self._wait}"
            next_step = f"end that condition, or {cancellation}"
        elif now - self.progressed_at >= REPORTED_STALL_SECONDS:
            state = f"has made no progress for {now - self.progressed_at:.0f} s"
            state += f": {self.last_error}" if self.last_error else ""
            next_step = f"check {move.source.name} and {move.target.name}, or {cancellation}"
        else:
            return None
        message = f"{move.move_id} of tenant {move.tenant} to {move.target.name} {state}"
        return Problem(
            kind=MOVE_STALLED, message=message, next_step=next_step, subject=move.move_id
        )
