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
    is_member_busy,
)
from tenantshift.protocol.types import CopyId
from tests.simulation.loop import VirtualLoop

COMMITS_PER_SECOND = 500


class SimulatedMember:
    """A `PacingController` whose clock advances with its commits."""

    def __init__(self):
        self.commit_count = 0
        self.controller = PacingController(0.002, lambda: self.commit_count / COMMITS_PER_SECOND)

    def run_commits(
        self,
        get_latency_seconds,
        commit_count,
        job_count=8,
        base_write_seconds=0,
        has_busy_neighbour=False,
    ):
        latencies = []
        for _ in range(commit_count):
            self.commit_count += 1
            latencies.append(get_latency_seconds(self.controller.window if job_count else 0))
            self.controller.observe_commit(
                latencies[-1], job_count, base_write_seconds, has_busy_neighbour
            )
        return latencies


@pytest.mark.parametrize("base_seconds", [0.003, 0.03])
def test_window_settles_where_most_commits_take_under_twice_the_base(base_seconds):
    random, member = Random(0), SimulatedMember()

    def get_latency_seconds(window):
        return base_seconds * (1 + random.random() * window / 3)

    member.run_commits(get_latency_seconds, 100, job_count=0)
    latencies = sorted(member.run_commits(get_latency_seconds, 50_000))
    assert latencies[len(latencies) * 94 // 100] <= 2 * base_seconds
    assert 1.5 < member.controller.window < 5


def test_window_recovers_after_a_lasting_slowdown_and_not_during_a_short_one():
    member = SimulatedMember()
    member.run_commits(lambda window: 0.001, 60 * COMMITS_PER_SECOND, job_count=0)
    member.run_commits(lambda window: 0.02, 10 * COMMITS_PER_SECOND)
    assert member.controller.window == MIN_WINDOW
    member.run_commits(lambda window: 0.02, 20 * COMMITS_PER_SECOND)
    assert member.controller.window > 4


def test_noise_that_exists_without_bulk_work_does_not_shrink_the_window():
    def measure_window(random):
        member = SimulatedMember()
        member.run_commits(lambda window: 0.002 * random.lognormvariate(0, 1), 10_000, job_count=0)
        member.run_commits(lambda window: 0.002 * random.lognormvariate(0, 1), 2000)
        return member.controller.window

    assert min(measure_window(Random(seed)) for seed in range(21)) > 4


@pytest.mark.parametrize(("base_write_seconds", "expected_window"), [(0.001, 1), (0.013, 6)])
def test_allowed_delay_follows_the_replicated_write_latency(base_write_seconds, expected_window):
    member = SimulatedMember()
    member.run_commits(lambda window: 0.001, 100, job_count=0)
    member.run_commits(lambda window: 0.001 + window * 0.002, 1000, 8, base_write_seconds)
    assert member.controller.window == pytest.approx(expected_window, rel=0.2)


def test_latency_does_not_escalate_when_members_use_a_disk_in_turn():
    members = [SimulatedMember(), SimulatedMember()]
    for member in members:
        member.run_commits(lambda window: 0.001, 1000, job_count=0)
    for busy, idle in [members, members[::-1]] * 2:
        for _ in range(30 * COMMITS_PER_SECOND):
            (latency_seconds,) = busy.run_commits(lambda window: 0.001 + window * 0.002, 1)
            is_busy = is_member_busy(busy.controller.window, job_count=8)
            idle.run_commits(
                lambda _, seconds=latency_seconds: seconds,
                1,
                job_count=0,
                has_busy_neighbour=is_busy,
            )
        assert latency_seconds < 0.0035


def measure_base_write_latency(phases):
    """Each phase is (write count, latency in seconds, attributes of the `TrafficMonitor`)."""

    async def time_writes():
        traffic = TrafficMonitor()
        for write_count, latency_seconds, attributes in phases:
            vars(traffic).update(attributes)
            for _ in range(write_count):
                reply = asyncio.ensure_future(asyncio.sleep(latency_seconds))
                traffic.time_write(reply)
                await reply
        return traffic.base_write_seconds

    return VirtualLoop().run_until_complete(time_writes())


@pytest.mark.parametrize("attribute", ["has_bulk_work", "has_busy_neighbour"])
def test_base_write_latency_excludes_writes_during_bulk_work(attribute):
    phases = [(50, 0.01, {}), (1000, 0.5, {attribute: True})]
    assert measure_base_write_latency(phases) == pytest.approx(0.01, 0.05)


def test_member_that_starts_with_bulk_work_ignores_one_slow_write():
    phases = [(1, 0.5, {"has_bulk_work": True}), (50, 0.01, {})]
    assert measure_base_write_latency(phases) == pytest.approx(0.01, 0.05)


def test_windows_of_members_that_share_a_disk_converge():
    members = [SimulatedMember(), SimulatedMember()]
    for member in members:
        member.run_commits(lambda window: 0, 100, job_count=0)
    small, large = (member.controller for member in members)
    small.window, large.window = 0.5, 4
    for _ in range(2000):
        latency_seconds = (small.window + large.window) * 0.0004
        for controller in (small, large):
            controller.observe_commit(latency_seconds, 8, 0, has_busy_neighbour=True)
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
