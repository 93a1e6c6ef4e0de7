"""Visits every tenant or client of a gateway without stalling the queries."""

import asyncio
from collections.abc import Callable, Iterable
from typing import TypeVar

from tenantshift.concurrency.batching import split_batches

ItemT = TypeVar("ItemT")

ITEMS_PER_ITERATION = 64
"""About 0.2 ms of the event loop's time."""


async def visit_gradually(
    items: Iterable[ItemT], visit: Callable[[ItemT, float], None], get_time: Callable[[], float]
) -> None:
    """Call `visit` with each of `items` and the time. An item may have been removed by then."""
    for batch in split_batches(list(items), ITEMS_PER_ITERATION):
        now = get_time()
        for item in batch:
            visit(item, now)
        await asyncio.sleep(0)
