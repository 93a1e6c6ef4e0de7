"""Running and cancelling tasks without leaving any behind."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


async def gather_all(awaitables: Iterable[Awaitable[ResultT]]) -> list[ResultT]:
    """Let every awaitable finish, even if another fails, and then raise the first error."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    await asyncio.gather(*tasks, return_exceptions=True)
    return [task.result() for task in tasks]


async def map_concurrently(
    function: Callable[[ItemT], Awaitable[ResultT]], items: Iterable[ItemT], max_concurrency: int
) -> list[ResultT]:
    """Like `gather_all`, with at most `max_concurrency` calls running."""
    semaphore = asyncio.Semaphore(max_concurrency)

    async def call_function(item: ItemT) -> ResultT:
        async with semaphore:
            return await function(item)

    return await gather_all(map(call_function, items))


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
