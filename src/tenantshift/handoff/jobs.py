"""Background work that commands start and wait for."""

import asyncio
import functools
from collections.abc import Callable, Coroutine, Hashable
from typing import Any

import structlog

from tenantshift.protocol.errors import TenantshiftError

logger = structlog.get_logger()


class Jobs:
    """At most one task per key. A failed task is kept until a waiter has received its error."""

    def __init__(self) -> None:
        self._tasks: dict[Hashable, asyncio.Task[None]] = {}
        self._closed = False

    def start(self, key: Hashable, run: Callable[[], Coroutine[Any, Any, None]]) -> None:
        if key not in self._tasks and not self._closed:
            self._tasks[key] = asyncio.create_task(run())
            self._tasks[key].add_done_callback(functools.partial(self._handle_completion, key))

    def _handle_completion(self, key: Hashable, task: asyncio.Task[None]) -> None:
        if task.cancelled() or task.exception() is None:
            del self._tasks[key]
        elif not isinstance(task.exception(), TenantshiftError):
            logger.error("job_failed", job=str(key), exc_info=task.exception())

    async def wait(self, timeout_seconds: float, *keys: Hashable) -> None:
        """Wait for each existing job in turn, within one timeout, and raise the first error."""
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + timeout_seconds
        for key in keys:
            task = self._tasks.get(key)
            if task is None:
                continue
            await asyncio.wait([task], timeout=max(0.0, deadline - get_time()))
            if task.done() and not task.cancelled() and (error := task.exception()):
                if self._tasks.get(key) is task:
                    del self._tasks[key]
                raise error

    async def cancel(self, key: Hashable) -> None:
        """Return once the job has stopped."""
        if task := self._tasks.get(key):
            task.cancel()
            await asyncio.wait([task])

    def close(self) -> None:
        self._closed = True
        for task in self._tasks.values():
            task.cancel()
