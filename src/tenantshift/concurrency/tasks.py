"""Running and cancelling tasks without leaving any behind."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

from tenantshift.protocol.errors import TenantshiftError, clear_tracebacks

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


async def gather_all(awaitables: Iterable[Awaitable[ResultT]]) -> list[ResultT]:
    """Let every awaitable finish, even if another fails, and then raise the first error."""
    tasks = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    await asyncio.gather(*tasks, return_exceptions=True)
    return [task.result() for task in tasks]


async def gather_pair(first: Awaitable[ItemT], second: Awaitable[ResultT]) -> tuple[ItemT, ResultT]:
    """Like `gather_all`, for results of different types."""
    first_result, second_result = await gather_all(list[Awaitable[Any]]((first, second)))
    return first_result, second_result


async def map_concurrently(
    function: Callable[[ItemT], Awaitable[ResultT]], items: Iterable[ItemT], max_concurrency: int
) -> list[ResultT]:
    """Like `gather_all`, with at most `max_concurrency` calls running."""
    semaphore = asyncio.Semaphore(max_concurrency)

    async def call_function(item: ItemT) -> ResultT:
        async with semaphore:
            return await function(item)

    return await gather_all(map(call_function, items))


async def get_first_result(awaitables: Iterable[Awaitable[ResultT]]) -> ResultT:
    """Return the first result, and cancel the others. If all fail, raise the last error."""
    futures = [asyncio.ensure_future(awaitable) for awaitable in awaitables]
    last_error: Exception = ValueError("awaitables is empty")
    try:
        for future in asyncio.as_completed(futures):
            try:
                return await future
            except Exception as error:
                last_error = error
        raise last_error
    finally:
        for pending in futures:
            discard_future(pending)


def discard_future(future: asyncio.Future[Any]) -> None:
    """Cancel `future`, or mark its failure as handled if it has finished."""
    if not future.cancel() and not future.cancelled():
        future.exception()


def fail_future(future: asyncio.Future[Any], error: BaseException) -> None:
    """An expected error loses its traceback, whose frames would form a cycle with `future`."""
    if isinstance(error, TenantshiftError):
        clear_tracebacks(error)
    future.set_exception(error)


def forward_outcome(awaitable: Awaitable[ResultT], target: asyncio.Future[ResultT]) -> None:
    """Run `awaitable`, and end `target` in the same way."""

    def copy_outcome(_: object) -> None:
        if target.done() or source.cancelled():
            target.cancel()
            discard_future(source)
        elif error := source.exception():
            fail_future(target, error)
        else:
            target.set_result(source.result())

    source = asyncio.ensure_future(awaitable)
    source.add_done_callback(copy_outcome)
    if isinstance(source, asyncio.Task):  # The event loop keeps no reference to a waiting task.
        target.add_done_callback(lambda _: source.cancel())


async def cancel_tasks(*tasks: asyncio.Task[Any]) -> None:
    """Return once `tasks` have ended. A second cancellation would interrupt their clean-up."""
    for task in tasks:
        if not task.cancelling():
            task.cancel()
    if tasks:
        await asyncio.wait(tasks)
