"""Limits the bulk work of a server's moves, and suspends it for their cutovers.

A cutover takes dozens of steps on each agent, and each would wait behind that work.
See journal/design/postgres-rebuild.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.types import CopyId

MAX_COUNTED_SECONDS = 3.0
"""Longer work no longer counts, so that a large or stalled copy does not block the other moves."""
MAX_CUTOVER_SECONDS = 1.0
"""A longer cutover waits for something else than this server."""
RECONNECTION_SECONDS = 0.1
"""After a cutover's end on this server, its clients still wait for their new connections."""


class WorkGate:
    """`get_limit` returns how many blocks of `admit_work` may run at once.

    Cutovers run one at a time, and take precedence over work that has not started.
    """

    def __init__(self, get_limit: Callable[[], float]) -> None:
        self._get_limit = get_limit
        self._get_time = asyncio.get_running_loop().time
        self._work_queue, self._cutover_queue = asyncio.Lock(), asyncio.Lock()
        self._work_wakeup, self._cutover_wakeup = Wakeup(), Wakeup()
        self._expiry_times: dict[object, float] = {}  # of the running work
        self._cutover: CopyId | None = None
        self._cutover_ends_at = self._work_resumes_at = 0.0
        self._waiting_cutover_count = 0
        self._favored_copy: CopyId | None = None
        self._is_cutover_ended = asyncio.Event()  # replaced after each cutover

    @property
    def running_count(self) -> int:
        return len(self._expiry_times)

    def _list_remaining_seconds(self) -> list[float]:
        """Return how much longer each counted block counts."""
        now = self._get_time()
        return [time - now for time in self._expiry_times.values() if time > now]

    def _notify_waiters(self) -> None:
        self._work_wakeup.notify()
        self._cutover_wakeup.notify()

    @contextlib.asynccontextmanager
    async def admit_work(self) -> AsyncIterator[None]:
        async with self._work_queue:
            while True:
                remaining = self._list_remaining_seconds()
                if self._waiting_cutover_count:
                    await self._work_wakeup.wait()
                elif (seconds := self._work_resumes_at - self._get_time()) > 0:
                    await self._work_wakeup.wait(seconds)
                elif len(remaining) >= self._get_limit():
                    await self._work_wakeup.wait(min(remaining))
                else:
                    break
        key = object()
        self._expiry_times[key] = self._get_time() + MAX_COUNTED_SECONDS
        try:
            yield
        finally:
            del self._expiry_times[key]
            self._notify_waiters()

    async def begin_cutover(self, copy: CopyId) -> None:
        """Return once no work and no other cutover runs. None starts until `end_cutover`."""
        self.end_cutover(copy)
        self._waiting_cutover_count += 1
        try:
            async with self._cutover_queue:
                while True:
                    other_seconds = self._cutover_ends_at - self._get_time()
                    if (seconds := max([other_seconds, *self._list_remaining_seconds()])) <= 0:
                        break
                    await self._cutover_wakeup.wait(seconds)
                self.renew_cutover(copy)
        finally:
            self._waiting_cutover_count -= 1
            self._notify_waiters()

    async def yield_to_cutovers(self, copy: CopyId | None = None) -> None:
        """Wait while a cutover runs, for at most `MAX_CUTOVER_SECONDS`.

        A `copy` does not wait during its own cutover. Neither does the first other one, which uses
        a core that the cutover leaves idle.
        """
        deadline = self._get_time() + MAX_CUTOVER_SECONDS
        while copy != self._cutover:
            if (seconds := min(self._cutover_ends_at, deadline) - self._get_time()) <= 0:
                return
            self._favored_copy = self._favored_copy or copy
            if copy and copy == self._favored_copy:
                return
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._is_cutover_ended.wait(), seconds)

    def renew_cutover(self, copy: CopyId) -> None:
        """Start the `MAX_CUTOVER_SECONDS` of `copy` again, without waiting."""
        if copy != self._cutover:
            self._cutover, self._favored_copy = copy, None
        self._cutover_ends_at = self._work_resumes_at = self._get_time() + MAX_CUTOVER_SECONDS

    def end_cutover(self, copy: CopyId) -> None:
        if copy == self._cutover:
            self._cutover, self._cutover_ends_at = None, 0.0
            self._work_resumes_at = self._get_time() + RECONNECTION_SECONDS
            self._is_cutover_ended.set()
            self._is_cutover_ended = asyncio.Event()
            self._notify_waiters()
