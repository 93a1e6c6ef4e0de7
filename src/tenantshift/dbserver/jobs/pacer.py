"""Limits how much disk work one job has in flight."""

import asyncio
import time

from msgspec import Struct

from tenantshift.concurrency.pacing import get_remaining_pause_seconds
from tenantshift.concurrency.wakeup import Wakeup

MAX_SHARE = 4.0
_MIN_SLEEP_SECONDS = 0.002
_MAX_CHARGED_SECONDS = 0.05  # A longer batch has waited for something other than the disk.


class Pace(Struct, frozen=True):
    """A `share` of 1 is one batch in flight at all times. The default is full speed.

    Above 1 a job's batches grow. Below 1 it works for that fraction of the time, so the limit
    scales with the speed of the disk. With `uses_large_batches`, a batch of writes delays commits
    for longer, and costs about half the CPU time per file.
    """

    share: float = MAX_SHARE
    uses_large_batches: bool = False
    has_pauses: bool = False  # in which `PacingController` measures the base latency


class Pacer:
    def __init__(self, pace: Pace | None = None) -> None:
        self.pace = pace or Pace()
        self._pace_changed = Wakeup()
        self._get_time = asyncio.get_running_loop().time
        self._resumed_at = self._batch_started_at = self._get_time()

    def set_pace(self, pace: Pace) -> None:
        if self.pace.share >= 1:
            self._resumed_at = self._get_time()
        self.pace = pace
        self._pace_changed.notify()

    def reset_busy_time(self) -> None:
        self._resumed_at = self._batch_started_at = self._get_time()

    def add_busy_time(self, seconds: float) -> None:
        """Charge for work that follows the batch, outside the caller."""
        self._resumed_at -= seconds

    async def avoid_pause(self, batch_seconds: float) -> None:
        """Sleep if work of `batch_seconds` would otherwise overlap a pause."""
        if self.pace.has_pauses:
            await asyncio.sleep(get_remaining_pause_seconds(time.time(), batch_seconds))

    async def finish_batch(self, background_seconds: float = 0.0) -> None:
        """Sleep in proportion to the time worked since the last sleep, and during a pause.

        The next batch is assumed to last as long as this one, or for `background_seconds`.
        """
        paused_at = self._get_time()
        busy_seconds = min(paused_at - self._resumed_at, _MAX_CHARGED_SECONDS)
        batch_seconds = max(paused_at - self._batch_started_at, background_seconds)
        while True:
            sleep_seconds = paused_at + busy_seconds * (1 / self.pace.share - 1) - self._get_time()
            if self.pace.has_pauses:
                pause_seconds = get_remaining_pause_seconds(time.time(), batch_seconds)
                sleep_seconds = max(sleep_seconds, pause_seconds)
            if sleep_seconds < _MIN_SLEEP_SECONDS:
                self._batch_started_at = self._get_time()
                return
            await self._pace_changed.wait(sleep_seconds)
            self._resumed_at = self._get_time()
