"""Lets background work yield to a write pause before each of its statements.

A deferral applies to a task and to the tasks that it starts. It precedes the borrowing of a pooled
session, and each connection to or statement in a tenant's database. So a deferred task keeps no
pooled session from the others.
"""

import contextlib
from collections.abc import Awaitable, Callable, Iterator
from contextvars import ContextVar

_deferral = ContextVar[Callable[[], Awaitable[None]] | None]("deferral", default=None)


@contextlib.contextmanager
def defer_statements(wait: Callable[[], Awaitable[None]]) -> Iterator[None]:
    """`wait` must return within a short time, because the task may hold a lock."""
    token = _deferral.set(wait)
    try:
        yield
    finally:
        _deferral.reset(token)


async def wait_for_deferral() -> None:
    if wait := _deferral.get():
        await wait()
