"""Staggers the first rounds of a source's exports, which take nearly all of a move's CPU time.

Sixteen at once delay the other tenants, and then reach their cutovers together.
See journal/postgres-interference.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Collection

from tenantshift.concurrency.wakeup import Wakeup

MAX_COPY_COUNT = 4
MAX_DELAY_SECONDS = 5.0
"""Between two starts, so that large or stalled copies do not block the other moves."""


class CopyPacer:
    """`has_traffic` takes the databases to exclude, whose copies are themselves load."""

    def __init__(self, has_traffic: Callable[[Collection[str]], bool]) -> None:
        self._has_traffic = has_traffic
        self._databases: list[str] = []
        self._queue = asyncio.Lock()
        self._copy_ended = Wakeup()

    @contextlib.asynccontextmanager
    async def admit_copy(self, database: str) -> AsyncIterator[None]:
        async with self._queue:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(MAX_DELAY_SECONDS):
                    while self._is_full():
                        await self._copy_ended.wait()
        self._databases.append(database)
        try:
            yield
        finally:
            self._databases.remove(database)
            self._copy_ended.notify()

    def _is_full(self) -> bool:
        return len(self._databases) >= MAX_COPY_COUNT and self._has_traffic(self._databases)
