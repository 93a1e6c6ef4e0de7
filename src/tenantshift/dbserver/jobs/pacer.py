"""Limits how much disk work one job has in flight."""

import asyncio

from tenantshift.concurrency.wakeup import Wakeup

MAX_SHARE = 4.0
_MIN_SLEEP_SECONDS = 0.002
_MAX_CHARGED_SECONDS = 0.05  # A longer batch has waited for something other than the disk.


class Pacer:
    """A `share` of 1 is one small batch in flight at all times.

    Above 1 a job's batches grow. Below 1 it works for that fraction of the time, so the limit
    scales with the speed of the disk. With `uses_large_batches`, a batch of writes delays commits
    for longer, and costs about half the CPU time per file.
    """

    def __init__(self, share: float, uses_large_batches: bool = False) -> None:
        self.share = share
        self.uses_large_batches = uses_large_batches
        self._share_changed = Wakeup()
        self._get_time = asyncio.get_running_loop().time
        self._resumed_at = self._get_time()

    def set_share(self, share: float) -> None:
        if self.share >= 1:
            self._resumed_at = self._get_time()
        self.share = share
        self._share_changed.notify()

    async def finish_batch(self) -> None:
        """Sleep in proportion to the time worked since the last sleep."""
        paused_at = self._get_time()
        busy_seconds = min(paused_at - self._resumed_at, _MAX_CHARGED_SECONDS)
        while True:
            resume_at = paused_at + busy_seconds * (1 / self.share - 1)
            if resume_at - self._get_time() < _MIN_SLEEP_SECONDS:
                return
            await self._share_changed.wait(resume_at - self._get_time())
            self._resumed_at = self._get_time()
