"""Splitting a sequence into batches of bounded size."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

ItemT = TypeVar("ItemT")


def split_batches(
    items: Iterable[ItemT], max_size: int, get_size: Callable[[ItemT], int] = lambda item: 1
) -> Iterator[list[ItemT]]:
    """Yield consecutive, non-empty batches. Only a batch of one item can exceed `max_size`."""
    batch: list[ItemT] = []
    batch_size = 0
    for item in items:
        size = get_size(item)
        if batch and batch_size + size > max_size:
            yield batch
            batch, batch_size = [], 0
        batch.append(item)
        batch_size += size
    if batch:
        yield batch
