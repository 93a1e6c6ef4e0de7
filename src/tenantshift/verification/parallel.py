"""Runs many requests with bounded concurrency, in several processes."""

import asyncio
import multiprocessing
import os
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar

import uvloop

Item = TypeVar("Item")
Result = TypeVar("Result")
ShardFunction = Callable[[int, Sequence[Item]], Coroutine[Any, Any, Result]]

_CONCURRENCY = 32
_ITEMS_PER_PROCESS = 20_000
_MAX_PROCESS_COUNT = 8


async def apply_concurrently(
    function: Callable[[Item], Awaitable[object]], items: Iterable[Item]
) -> None:
    iterator = iter(items)

    async def consume_items() -> None:
        for item in iterator:
            await function(item)

    await asyncio.gather(*(consume_items() for _ in range(_CONCURRENCY)))


def map_shards(function: ShardFunction[Item, Result], items: Sequence[Item]) -> list[Result]:
    """Calls `function(shard_index, shard)` for each shard of `items` in a new process."""
    shard_count = min(len(items) // _ITEMS_PER_PROCESS + 1, _MAX_PROCESS_COUNT, os.cpu_count() or 1)
    with ProcessPoolExecutor(shard_count, multiprocessing.get_context("spawn")) as executor:
        futures = [
            executor.submit(_run_shard, function, index, items[index::shard_count])
            for index in range(shard_count)
        ]
        return [future.result() for future in futures]


def _run_shard(function: ShardFunction[Item, Result], index: int, shard: Sequence[Item]) -> Result:
    return uvloop.run(function(index, shard))
