"""Repeating an idempotent action with exponential backoff."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from tenantshift.protocol.errors import TRANSIENT_ERRORS, TenantshiftError

MIN_RETRY_DELAY_SECONDS = 0.05
MAX_RETRY_DELAY_SECONDS = 1.0

ResultT = TypeVar("ResultT")


async def retry_transient_errors(
    action: Callable[[], Awaitable[ResultT]],
    report_error: Callable[[TenantshiftError], None] = lambda error: None,
) -> ResultT:
    delay = MIN_RETRY_DELAY_SECONDS
    while True:
        try:
            return await action()
        except TRANSIENT_ERRORS as error:
            report_error(error)
        await asyncio.sleep(delay)
        delay = min(2 * delay, MAX_RETRY_DELAY_SECONDS)
