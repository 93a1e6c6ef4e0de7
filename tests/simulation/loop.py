"""A deterministic asyncio event loop with virtual time, and processes that can pause or die."""

import asyncio
import collections
import contextlib
import contextvars
import gc
import heapq
import itertools
from unittest import mock

CALLBACK_DURATION_SECONDS = 1e-6
"""Time also advances while callbacks run, so a busy loop cannot stop the clock."""

current_process = contextvars.ContextVar("current_process", default=None)


class ProcessKilled(BaseException):
    """Ends the callback in which a process was killed."""


class Process:
    """One run of a program. Its callbacks are identified by their context."""

    def __init__(self, loop, name):
        self.loop = loop
        self.name = name
        self.is_alive = True
        self.deferred_handles = None  # a list while paused
        self.context = contextvars.Context()
        self.context.run(current_process.set, self)

    def create_task(self, coroutine):
        return self.loop.create_task(coroutine, context=self.context.copy())

    def pause(self):
        if self.deferred_handles is None:
            self.deferred_handles = []

    def resume(self):
        handles, self.deferred_handles = self.deferred_handles or [], None
        self.loop.ready_handles.extend(handles)

    def kill(self):
        """No callback runs again, and no `finally` block has any effect."""
        self.is_alive = False

    def check_alive(self):
        if not self.is_alive:
            raise ProcessKilled


class _Future(asyncio.Future):
    """Hashes by creation order, so that the sets inside asyncio iterate reproducibly."""

    def __init__(self, loop):
        self._number = next(loop.sequence)
        super().__init__(loop=loop)

    def __hash__(self):
        return self._number


class _Task(asyncio.Task):
    def __init__(self, coroutine, loop, **options):
        self._number = next(loop.sequence)
        super().__init__(coroutine, loop=loop, **options)
        self._log_destroy_pending = False

    def __hash__(self):
        return self._number


class _Handle:
    __slots__ = ("arguments", "callback", "context", "due_time")

    def __init__(self, callback, arguments, context, due_time=0.0):
        self.callback = callback
        self.arguments = arguments
        self.context = contextvars.copy_context() if context is None else context
        self.due_time = due_time

    def cancel(self):
        self.callback = self.arguments = None

    def cancelled(self):
        return self.callback is None

    def when(self):
        return self.due_time


class VirtualLoop(asyncio.AbstractEventLoop):
    """Run it with the garbage collector off, which would finalize tasks at arbitrary times."""

    def __init__(self):
        self.now = 1000.0
        self.sequence = itertools.count()
        self.ready_handles = collections.deque()
        self.failures = []
        self._timers = []
        self._tasks = []  # Keeps the tasks of killed processes from being finalized.

    def time(self):
        return self.now

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def create_future(self):
        return _Future(self)

    def create_task(self, coro, **options):
        self._tasks.append(task := _Task(coro, self, **options))
        return task

    def close(self):
        """Unwind the unfinished tasks now, so that their finalizers cannot disturb another run."""
        asyncio._set_running_loop(self)
        with mock.patch("sys.unraisablehook"):
            for task in self._tasks:
                while not task.done() and task.get_coro().cr_frame is not None:
                    with contextlib.suppress(BaseException):
                        task.get_coro().close()
            self._tasks.clear()
            gc.collect(0)
        asyncio._set_running_loop(None)

    def call_soon(self, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context)
        self.ready_handles.append(handle)
        return handle

    def call_later(self, delay, callback, *arguments, context=None):
        return self.call_at(self.now + delay, callback, *arguments, context=context)

    def call_at(self, when, callback, *arguments, context=None):
        handle = _Handle(callback, arguments, context, when)
        heapq.heappush(self._timers, (when, next(self.sequence), handle))
        return handle

    def call_exception_handler(self, context):
        """An unobserved product error is routine after a timeout. Any other exception is a bug."""
        error = context.get("exception")
        if isinstance(error, Exception) and not hasattr(error, "http_status"):
            self.failures.append(error)

    def run_until_complete(self, future):
        """Return the coroutine's result, or raise the first entry of `failures`."""
        asyncio._set_running_loop(self)
        try:
            task = self.create_task(future)
            while not task.done():
                self._run_iteration()
                if self.failures:
                    raise self.failures[0]
            return task.result()
        finally:
            asyncio._set_running_loop(None)

    def _run_iteration(self):
        ready, timers = self.ready_handles, self._timers
        if not ready:
            self.now = max(self.now, timers[0][0])
        while timers and timers[0][0] <= self.now:
            ready.append(heapq.heappop(timers)[2])
        for _ in range(len(ready)):
            handle = ready.popleft()
            if handle.callback is None:
                continue
            process = handle.context.get(current_process)
            if process is None or (process.is_alive and process.deferred_handles is None):
                self.now += CALLBACK_DURATION_SECONDS
                try:  # noqa: SIM105 (contextlib.suppress is slower)
                    handle.context.run(handle.callback, *handle.arguments)
                except ProcessKilled:
                    pass
            elif process.is_alive:
                process.deferred_handles.append(handle)
