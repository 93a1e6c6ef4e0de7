"""Ending asyncio futures whose results are no longer needed."""

import asyncio
from typing import Any


def discard_future(future: asyncio.Future[Any]) -> None:
    """Cancel `future`, or mark its failure as handled if it has finished."""
    if not future.cancel() and not future.cancelled():
        future.exception()


async def cancel_tasks(*tasks: asyncio.Task[Any]) -> None:
    """Return once `tasks` have ended. A second cancellation would interrupt their clean-up."""
    for task in tasks:
        if not task.cancelling():
            task.cancel()
    if tasks:
        await asyncio.wait(tasks)
