"""Runs a function in a thread for the duration of a block."""

import contextlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from threading import Event


@contextlib.contextmanager
def run_in_background(function: Callable[[Event], object]) -> Iterator[None]:
    """At the end of the block, set the argument of `function`, wait for it, and raise its error."""
    is_stopped = Event()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(function, is_stopped)
        try:
            yield
        finally:
            is_stopped.set()
    future.result()
