"""Repeating an idempotent action with exponential backoff."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

from tenantshift.protocol.errors import TRANSIENT_ERRORS, TenantshiftError

MIN_RETRY_DELAY_SECONDS = 0.05
MAX_RETRY_DELAY_SECONDS = 1.0

ResultT = TypeVar("ResultT")


def iterate_retry_delays(max_delay_seconds: float = MAX_RETRY_DELAY_SECONDS) -> Iterator[float]:
    delay = MIN_RETRY_DELAY_SECONDS
    while True:
        yield delay
        delay = min(2 * delay, max_delay_seconds)


async def retry_transient_errors(
    action: Callable[[], Awaitable[ResultT]],
    report_error: Callable[[TenantshiftError], None] = lambda error: None,
) -> ResultT:
    delays = iterate_retry_delays()
    while True:
        try:
            return await action()
        except TRANSIENT_ERRORS as error:
            report_error(error)
        await asyncio.sleep(next(delays))
