import asyncio
from random import Random

import pytest

from tenantshift.dbserver.jobs.messages import DeleteJob, FlushJob
from tenantshift.dbserver.jobs.pacer import MAX_SHARE, Pacer
from tenantshift.dbserver.jobs.traffic import TrafficMonitor
from tenantshift.dbserver.workers.pacing import (
    MIN_WINDOW,
    PacingController,
    assign_shares,
    divide_window,
)
from tenantshift.protocol.types import CopyId
from tests.simulation.loop import VirtualLoop


def run_controller(
    controller, get_latency_seconds, sample_count, job_count=8, base_write_seconds=0
):
    latencies = []
    for _ in range(sample_count):
        latencies.append(get_latency_seconds(controller.window if job_count else 0))
        controller.observe_commit(latencies[-1], job_count, base_write_seconds)
    return latencies


@pytest.mark.parametrize("base_seconds", [0.003, 0.03])
def test_window_settles_where_most_commits_take_under_twice_the_base(base_seconds):
    random, controller = Random(0), PacingController(0.002)

    def get_latency_seconds(window):
        return base_seconds * (1 + random.random() * window / 3)

    run_controller(controller, get_latency_seconds, 100, job_count=0)
    latencies = sorted(run_controller(controller, get_latency_seconds, 50_000))
    assert latencies[len(latencies) * 90 // 100] <= 2 * base_seconds
    assert 1.5 < controller.window < 5


def test_window_recovers_when_commits_are_slow_for_another_reason():
    controller = PacingController(0.002)
    run_controller(controller, lambda window: 0.001, 10_000, job_count=0)
    run_controller(controller, lambda window: 0.02, 100)
    assert controller.window == MIN_WINDOW
    run_controller(controller, lambda window: 0.02, 1200)
    assert controller.window > 4


def test_noise_that_exists_without_bulk_work_does_not_shrink_the_window():
    random, controller = Random(0), PacingController(0.002)

    def get_latency_seconds(window):
        return 0.002 * random.lognormvariate(0, 1)

    run_controller(controller, get_latency_seconds, 10_000, job_count=0)
    run_controller(controller, get_latency_seconds, 2000)
    assert controller.window > 4


@pytest.mark.parametrize(("base_write_seconds", "expected_window"), [(0.001, 1), (0.013, 6)])
def test_allowed_delay_follows_the_replicated_write_latency(base_write_seconds, expected_window):
    controller = PacingController(0.002)
    run_controller(controller, lambda window: 0.001, 100, job_count=0)
    run_controller(controller, lambda window: 0.001 + window * 0.002, 1000, 8, base_write_seconds)
    assert controller.window == pytest.approx(expected_window, rel=0.2)


def test_base_write_latency_excludes_writes_during_bulk_work():
    loop = VirtualLoop()

    async def measure_base():
        traffic = TrafficMonitor()
        for latency_seconds in [0.01] * 50 + [0.5] * 1000:
            traffic.has_bulk_work = latency_seconds > 0.01
            reply = asyncio.ensure_future(asyncio.sleep(latency_seconds))
            traffic.time_write(reply)
            await reply
        return traffic.base_write_seconds

    assert loop.run_until_complete(measure_base()) == pytest.approx(0.01, 0.05)


async def test_first_write_is_timed_even_during_bulk_work():
    traffic = TrafficMonitor()
    traffic.has_bulk_work = True
    reply = asyncio.ensure_future(asyncio.sleep(0.01))
    traffic.time_write(reply)
    await reply
    assert traffic.base_write_seconds > 0.005


def test_windows_of_members_that_share_a_disk_converge():
    small, large = PacingController(0.002), PacingController(0.002)
    small.window, large.window = 0.5, 4
    for _ in range(2000):
        latency_seconds = (small.window + large.window) * 0.0004
        for controller in (small, large):
            controller.observe_commit(latency_seconds, 8, 0)
    assert small.window == pytest.approx(large.window, rel=0.1)


def test_oldest_jobs_get_the_window_and_no_job_stops():
    assert divide_window(2.5, 5) == [1, 1, 0.5, 0.01, 0.01]
    assert divide_window(3, 2) == [1.5, 1.5]
    assert divide_window(float("inf"), 1) == [MAX_SHARE]


def test_flush_goes_first_and_deletions_have_a_smaller_window():
    flush = FlushJob(CopyId("flushed", 1), [], may_compact=False)
    deletions = [DeleteJob(CopyId("deleted", epoch)) for epoch in range(10)]
    assert assign_shares(1, [*deletions, flush])[flush.copy] == 1
    assert list(assign_shares(32, deletions).values()) == [1] * 4 + [0.01] * 6


@pytest.mark.parametrize(("share", "expected_seconds"), [(0.1, 10), (0.5, 2), (1, 1), (4, 1)])
def test_share_below_one_is_the_fraction_of_time_worked(share, expected_seconds):
    loop = VirtualLoop()

    async def work_for_one_second():
        pacer, started_at = Pacer(share), loop.time()
        for _ in range(1000):
            await asyncio.sleep(0.001)
            await pacer.finish_batch()
        return loop.time() - started_at

    assert loop.run_until_complete(work_for_one_second()) == pytest.approx(expected_seconds, 0.05)


def test_larger_share_wakes_a_sleeping_job():
    loop = VirtualLoop()

    async def measure_sleep():
        pacer = Pacer(0.01)
        await asyncio.sleep(0.05)
        started_at = loop.time()
        loop.call_later(0.1, pacer.set_share, 1)
        await pacer.finish_batch()
        return loop.time() - started_at

    assert loop.run_until_complete(measure_sleep()) == pytest.approx(0.1, 0.05)
