"""Keeps background work running after any error, and reports the work that keeps failing."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import NamedTuple, NoReturn

import structlog

from tenantshift.concurrency.retry import MAX_RETRY_DELAY_SECONDS, ResultT, iterate_retry_delays
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.problems import Problem

TASK_FAILING = "task_failing"
MIN_REPORTED_SECONDS = 5.0
"""Failures are a problem once the first and the latest one are this far apart."""
EXPIRY_SECONDS = 60.0
"""A failure without a later one is forgotten, because its work may have been abandoned."""
REPEAT_DELAY_SECONDS = 1.0
MAX_REPORTED_COUNT = 20

logger = structlog.get_logger()


class _FailureSeries(NamedTuple):
    first_time: float
    latest_time: float
    cause: str


class TaskSupervisor:
    """`description` identifies the work, and starts its problem's message: "deleting copy a.1"."""

    def __init__(self) -> None:
        self._failures: dict[str, _FailureSeries] = {}

    def list_problems(self) -> list[Problem]:
        if not self._failures:
            return []
        oldest_time = asyncio.get_running_loop().time() - EXPIRY_SECONDS
        self._failures = {k: f for k, f in self._failures.items() if f.latest_time > oldest_time}
        return [
            Problem(
                kind=TASK_FAILING,
                message=f"{description} has failed for {seconds:.0f} s: {series.cause}",
                next_step="remove that cause; the step is retried",
            )
            for description, series in self._failures.items()
            if (seconds := series.latest_time - series.first_time) >= MIN_REPORTED_SECONDS
        ][:MAX_REPORTED_COUNT]

    def clear_problems(self) -> None:
        self._failures.clear()

    @contextlib.contextmanager
    def track_failures(self, description: str) -> Iterator[None]:
        """Record how one attempt ends. Its error propagates."""
        try:
            yield
        except Exception as error:
            self._record_failure(description, error)
            raise
        except asyncio.CancelledError:
            self._failures.pop(description, None)
            raise
        self._failures.pop(description, None)

    def _record_failure(self, description: str, error: Exception) -> None:
        is_expected = isinstance(error, TenantshiftError)
        now, cause = asyncio.get_running_loop().time(), str(error) if is_expected else repr(error)
        previous = self._failures.get(description)
        if previous is None or previous.cause != cause:
            if is_expected:
                logger.warning("task_failed", task=description, error=cause)
            else:
                logger.error("task_failed", task=description, exc_info=error)
        self._failures[description] = _FailureSeries(
            previous.first_time if previous else now, now, cause
        )

    async def retry_action(
        self,
        description: str,
        action: Callable[[], Awaitable[ResultT]],
        max_delay_seconds: float = MAX_RETRY_DELAY_SECONDS,
    ) -> ResultT:
        """Return the result of the first call of the idempotent `action` that succeeds."""
        delays = iterate_retry_delays(max_delay_seconds)
        try:
            while True:
                with contextlib.suppress(Exception), self.track_failures(description):
                    return await action()
                await asyncio.sleep(next(delays))
        finally:
            self._failures.pop(description, None)

    async def repeat_action(
        self, description: str, action: Callable[[], Awaitable[object]]
    ) -> NoReturn:
        """Call `action` until cancelled. It sets its own pace while it succeeds."""
        try:
            while True:
                try:
                    with self.track_failures(description):
                        await action()
                except Exception:
                    await asyncio.sleep(REPEAT_DELAY_SECONDS)
        finally:
            self._failures.pop(description, None)
