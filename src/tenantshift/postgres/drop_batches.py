"""Schedules DROP DATABASE so that a drain copies tenants while it deletes others.

The statement holds a transaction ID until its last file is deleted, and no logical replication slot
can be created meanwhile. It also waits for every DROP DATABASE that is already deleting files.
Unscheduled, all moves therefore end up copying together and then deleting together.
See journal/postgres-drain-speed.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator

MAX_BATCH_SIZE = 4
JOIN_SECONDS = 0.05
"""For about this long, a batch waits for its checkpoint and has not started deleting files."""
GAP_SECONDS = 0.15
"""Between batches, for the slots of the moves that replace the finished ones."""


class DropBatches:
    def __init__(self) -> None:
        self._get_time = asyncio.get_running_loop().time
        self._queue = asyncio.Lock()
        self._is_idle = asyncio.Event()
        self._is_idle.set()
        self._started_at = self._finished_at = 0.0
        self._batch_size = self._running_count = 0

    @contextlib.asynccontextmanager
    async def join_batch(self) -> AsyncIterator[None]:
        async with self._queue:
            is_late = self._get_time() > self._started_at + JOIN_SECONDS
            if is_late or self._batch_size == MAX_BATCH_SIZE:
                await self._is_idle.wait()
                # A short batch delays a slot only briefly, so it needs no full gap.
                gap_seconds = min(GAP_SECONDS, (self._finished_at - self._started_at) / 4)
                await asyncio.sleep(self._finished_at + gap_seconds - self._get_time())
                self._started_at, self._batch_size = self._get_time(), 0
            self._batch_size += 1
            self._running_count += 1
            self._is_idle.clear()
        try:
            yield
        finally:
            self._running_count -= 1
            if not self._running_count:
                self._finished_at = self._get_time()
                self._is_idle.set()
