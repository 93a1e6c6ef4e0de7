import asyncio

import pytest

from tenantshift.concurrency.periodic import PeriodicTask, run_periodic_tasks
from tenantshift.concurrency.supervision import TaskSupervisor
from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.errors import UnavailableError
from tests.simulation.loop import VirtualLoop


def list_start_seconds(action, other_tasks=(), **options):
    """Runs a task with an interval of 10 s for 35 s of virtual time."""
    loop, start_seconds = VirtualLoop(), []
    first_time = loop.time()

    async def run_once():
        start_seconds.append(round(loop.time() - first_time))
        await action()

    async def run_scheduler():
        tasks = [*other_tasks, PeriodicTask("measuring", 10, run_once, **options)]
        scheduler = asyncio.create_task(run_periodic_tasks(TaskSupervisor(), tasks))
        await asyncio.sleep(35.5)
        await cancel_tasks(scheduler)
        await asyncio.sleep(100)

    loop.run_until_complete(run_scheduler())
    return start_seconds


async def work_for_two_seconds():
    await asyncio.sleep(2)


async def fail_after_two_seconds():
    await asyncio.sleep(2)
    raise UnavailableError("the server is down")


@pytest.mark.parametrize(
    ("runs_at_start", "expected"), [(False, [10, 22, 34]), (True, [0, 12, 24])]
)
def test_interval_starts_when_a_run_ends(runs_at_start, expected):
    assert list_start_seconds(work_for_two_seconds, runs_at_start=runs_at_start) == expected


@pytest.mark.parametrize(
    ("runs_at_start", "expected"), [(False, [10, 23]), (True, list(range(0, 35, 3)))]
)
def test_failing_task_is_repeated(runs_at_start, expected):
    assert list_start_seconds(fail_after_two_seconds, runs_at_start=runs_at_start) == expected


def test_blocked_or_failing_task_delays_no_other():
    others = [
        PeriodicTask("blocking", 1, asyncio.Event().wait),
        PeriodicTask("failing", 1, fail_after_two_seconds),
    ]
    assert list_start_seconds(work_for_two_seconds, others) == [10, 22, 34]


def test_wakeup_ends_the_interval():
    wakeup = Wakeup()

    async def notify():
        wakeup.notify()

    others = [PeriodicTask("notifying", 15, notify)]
    assert list_start_seconds(work_for_two_seconds, others, wakeup=wakeup) == [10, 15, 27, 30]
