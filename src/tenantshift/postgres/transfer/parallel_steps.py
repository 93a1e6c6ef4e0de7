"""Runs an import's parallel steps in the background, so that the next batch arrives meanwhile."""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable, Sequence

from tenantshift.concurrency.tasks import cancel_tasks, discard_future, gather_all
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.transfer.import_pacer import ImportPacer

LOAD_SESSION_COUNT = 3
"""Tasks leave this many sessions to the loads. That keeps up with one session on the source."""

Work = Callable[[SqlSession], Awaitable[object]]


class ParallelSteps:
    """Loads are short, and their queue is bounded. Tasks follow earlier loads."""

    def __init__(self, sessions: Sequence[SqlSession], pacer: ImportPacer | None) -> None:
        self._pacer = pacer
        self._idle_sessions: asyncio.Queue[SqlSession] = asyncio.Queue()
        for session in sessions:
            self._idle_sessions.put_nowait(session)
        self._reserved_count = min(LOAD_SESSION_COUNT, len(sessions) // 2)
        self._task_slots = asyncio.Semaphore(len(sessions) - self._reserved_count)
        self._loads: deque[asyncio.Task[object]] = deque()
        self._tasks: list[asyncio.Task[object]] = []

    async def add_loads(self, loads: Sequence[Work]) -> None:
        """Start `loads`, and return once the previous ones have finished."""
        self._loads.append(asyncio.create_task(gather_all(map(self._run_work, loads))))
        if len(self._loads) > 1:
            await asyncio.wait([self._loads[0]])
            self._loads.popleft().result()

    def add_task(self, work: Work) -> None:
        earlier_loads = list(self._loads)

        async def run_task() -> None:
            for loads in earlier_loads:
                await asyncio.shield(loads)
            async with self._task_slots:
                await self._run_work(work)

        self._tasks.append(asyncio.create_task(run_task()))

    async def finish(self) -> None:
        """Wait for everything, and raise the first error."""
        if not self._loads and not self._tasks:
            return
        if self._tasks:
            for _ in range(self._reserved_count):  # No more loads follow.
                self._task_slots.release()
            self._reserved_count = 0
        try:
            await gather_all([*self._loads, *self._tasks])
        finally:
            await self.close()

    async def close(self) -> None:
        tasks = [*self._loads, *self._tasks]
        self._loads.clear()
        self._tasks.clear()
        if tasks:
            await cancel_tasks(*tasks)
        for task in tasks:
            discard_future(task)

    async def _run_work(self, work: Work) -> None:
        pacer = self._pacer
        session = await self._idle_sessions.get()
        session.pace_copy = pacer.pace_copy if pacer and pacer.has_traffic() else None
        try:
            async with pacer.admit_statement() if pacer else contextlib.nullcontext():
                await work(session)
        finally:
            self._idle_sessions.put_nowait(session)
