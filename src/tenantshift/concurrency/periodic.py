"""Background work that repeats at an interval, and the scheduler that runs it."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass

from tenantshift.concurrency.supervision import TaskSupervisor
from tenantshift.concurrency.wakeup import Wakeup


@dataclass(frozen=True)
class PeriodicTask:
    name: str
    """Starts the message of a problem if `run_once` keeps failing: "counting standbys"."""
    interval_seconds: float
    """The time from the end of one run to the start of the next."""
    run_once: Callable[[], Awaitable[object]]
    runs_at_start: bool = False
    """Whether the first run, and a retry after a failure, start without the interval."""
    wakeup: Wakeup | None = None
    """Ends the current interval early when it is notified."""


async def run_periodic_tasks(supervisor: TaskSupervisor, tasks: Iterable[PeriodicTask]) -> None:
    """Repeat each task until cancelled. A slow or failing task does not delay the others."""
    await asyncio.gather(*(_repeat_task(supervisor, task) for task in tasks))


async def _repeat_task(supervisor: TaskSupervisor, task: PeriodicTask) -> None:
    wait_for_interval = task.wakeup.wait if task.wakeup else asyncio.sleep
    is_due = task.runs_at_start

    async def run_when_due() -> None:
        nonlocal is_due
        if not is_due:
            await wait_for_interval(task.interval_seconds)
        is_due = task.runs_at_start
        await task.run_once()
        is_due = False

    await supervisor.repeat_action(task.name, run_when_due)
