import asyncio
import itertools
import time
from unittest.mock import AsyncMock, Mock

import pytest

from tenantshift.concurrency.pacing import (
    MIN_LEVEL,
    PAUSE_PERIOD_SECONDS,
    PAUSE_SECONDS,
)
from tenantshift.dbserver.jobs.messages import (
    DeleteJob,
    FlushJob,
    PullJob,
    ReadTables,
    SeedJob,
    TableRange,
)
from tenantshift.dbserver.jobs.pacer import MAX_SHARE, Pace, Pacer
from tenantshift.dbserver.jobs.read_limiter import WINDOW_BYTES_PER_SHARE, ReadLimiter
from tenantshift.dbserver.jobs.runner import JobRunner
from tenantshift.dbserver.jobs.traffic import INITIAL_LEVEL, PacingLevel, TrafficMonitor
from tenantshift.dbserver.workers.pacing import MAX_WINDOW, compute_job_pace, compute_read_pace
from tenantshift.protocol.data import RowOperation, RowRequest, RowResult
from tenantshift.protocol.errors import RowNotFoundError, UnavailableError
from tenantshift.protocol.types import CopyId, Footprint
from tests.simulation.loop import VirtualLoop

STATIONARY_RESULT = RowResult("db-0", 1, 1, 1)
MOVING_RESULT = RowResult("db-0", 1, 1, 1, move_target=Mock())


@pytest.fixture
def loop(monkeypatch):
    """A virtual event loop whose clock is also the Unix time, starting at 0."""
    loop = VirtualLoop()
    started_at = loop.time()
    monkeypatch.setattr(time, "time", lambda: loop.time() - started_at)
    return loop


async def serve_requests(
    traffic, seconds, operation=RowOperation.GET, result=STATIONARY_RESULT, busy_member=None
):
    """Bulk work runs on `busy_member` or the primary, and slows requests outside its pauses."""
    end = time.time() + seconds
    while time.time() < end:
        traffic.observe_request()
        (busy_member or traffic).observe_bulk_work()
        is_paused = time.time() % PAUSE_PERIOD_SECONDS < PAUSE_SECONDS
        reply = asyncio.sleep(0.005 if is_paused else 0.05, result)
        if operation is RowOperation.PUT:
            reply = asyncio.ensure_future(reply)
        request = RowRequest(operation, "acme", "table", b"key")
        assert await traffic.time_request(request, reply) is result


@pytest.mark.parametrize("operation", [RowOperation.GET, RowOperation.PUT])
@pytest.mark.parametrize(
    ("result", "expected_level"), [(STATIONARY_RESULT, MIN_LEVEL), (MOVING_RESULT, INITIAL_LEVEL)]
)
def test_level_follows_the_requests_of_stationary_tenants(loop, operation, result, expected_level):
    async def measure_level():
        traffic = TrafficMonitor()
        await serve_requests(traffic, 20, operation, result)
        return traffic.get_pacing().level

    assert loop.run_until_complete(measure_level()) == expected_level


def test_standby_follows_the_primary_level_while_its_jobs_outlast_the_primarys(loop):
    async def measure_levels():
        primary, standby = TrafficMonitor(), TrafficMonitor()
        network = Mock(call=lambda _, request, __: loop.create_task(standby.receive_level(request)))
        publisher = asyncio.create_task(primary.publish_levels(network, lambda: [Mock()]))
        primary.observe_bulk_work()
        await serve_requests(primary, 20, busy_member=standby)
        levels = [standby.get_pacing().level]
        assert standby.has_traffic() and not standby.needs_probe()
        await asyncio.sleep(6)
        publisher.cancel()
        assert standby.needs_probe()
        return [*levels, standby.get_pacing().level]

    assert loop.run_until_complete(measure_levels()) == [
        pytest.approx(MIN_LEVEL, rel=0.1),
        INITIAL_LEVEL,
    ]


@pytest.mark.parametrize(
    ("error_type", "is_sample"), [(RowNotFoundError, 1), (UnavailableError, 0)]
)
def test_read_of_a_missing_row_is_a_sample_and_a_failure_is_not(loop, error_type, is_sample):
    async def count_samples():
        traffic, request = TrafficMonitor(), RowRequest(RowOperation.GET, "acme", "table", b"key")
        traffic.controller = Mock()
        with pytest.raises(error_type):
            await traffic.time_request(request, AsyncMock(side_effect=error_type("injected"))())
        return traffic.controller.observe_request.call_count

    assert loop.run_until_complete(count_samples()) == is_sample


def test_allowed_delay_includes_two_of_the_shortest_round_trips_to_a_standby(loop):
    round_trips = itertools.cycle([0.1, 0.01, 0.3])

    async def measure_allowed_delay():
        traffic = TrafficMonitor()
        network = Mock(call=lambda *_: loop.create_task(asyncio.sleep(next(round_trips), False)))
        publisher = asyncio.create_task(traffic.publish_levels(network, lambda: [Mock()]))
        await serve_requests(traffic, 20)
        publisher.cancel()
        return traffic.get_pacing().allowed_delay_seconds

    assert loop.run_until_complete(measure_allowed_delay()) == pytest.approx(0.025, abs=0.003)


def list_shares(window, jobs):
    pacing = window and PacingLevel(window / MAX_WINDOW, 0.001)
    return [compute_job_pace(pacing, job, jobs).share for job in jobs]


def test_oldest_jobs_get_the_window_and_no_job_stops():
    jobs = [SeedJob(CopyId("seeded", epoch), 1, 1) for epoch in range(5)]
    assert list_shares(2.5, jobs) == [1, 1, 0.5, 0.01, 0.01]
    assert list_shares(3, jobs[:2]) == [1.5, 1.5]
    assert list_shares(None, jobs) == [MAX_SHARE] * 5


def test_flush_never_sleeps_and_deletions_have_a_smaller_window():
    flush = FlushJob(CopyId("flushed", 1), [], may_compact=False)
    deletions = [DeleteJob(CopyId("deleted", epoch)) for epoch in range(10)]
    assert list_shares(0.5, [flush, deletions[0]]) == [1, 0.5]
    assert not compute_job_pace(PacingLevel(MIN_LEVEL, 0.001), flush, [flush]).has_pauses
    assert list_shares(32, deletions) == [1] * 4 + [0.01] * 6


def test_reads_slow_down_at_low_levels():
    assert compute_read_pace(None) == Pace()
    assert compute_read_pace(PacingLevel(1, 0.001)) == Pace(1, has_pauses=True)
    assert compute_read_pace(PacingLevel(0.05, 0.001)).share == pytest.approx(0.1)


@pytest.mark.parametrize(("share", "expected_seconds"), [(1, 0), (0.1, 4.5)])
def test_sender_is_paced_by_its_bytes_even_if_reading_takes_no_time(loop, share, expected_seconds):
    request = ReadTables(CopyId("acme", 1), [TableRange("table", 0, 1_000_000)])
    disk = Mock(read_ranges=AsyncMock(return_value=[bytes(1_000_000)]))

    async def send_tables():
        runner = JobRunner(disk, Mock(), "")
        runner.read_pacer.set_pace(Pace(share))
        await asyncio.gather(*(runner.read_tables(request) for _ in range(100)))
        return time.time()

    assert loop.run_until_complete(send_tables()) == pytest.approx(expected_seconds, abs=0.2)


@pytest.mark.parametrize(("has_pauses", "expected_seconds"), [(False, 0), (True, PAUSE_SECONDS)])
def test_paced_job_waits_for_the_end_of_a_pause(loop, has_pauses, expected_seconds):
    async def finish_batch():
        await Pacer(Pace(has_pauses=has_pauses)).finish_batch()
        return time.time()

    assert loop.run_until_complete(finish_batch()) == pytest.approx(expected_seconds, abs=0.005)


@pytest.mark.parametrize(("share", "expected_seconds"), [(0.1, 10), (0.5, 2), (1, 1), (4, 1)])
def test_share_below_one_is_the_fraction_of_time_worked(share, expected_seconds):
    loop = VirtualLoop()

    async def work_for_one_second():
        pacer, started_at = Pacer(Pace(share)), loop.time()
        for _ in range(1000):
            await asyncio.sleep(0.001)
            await pacer.finish_batch()
        return loop.time() - started_at

    assert loop.run_until_complete(work_for_one_second()) == pytest.approx(expected_seconds, 0.05)


def test_larger_share_wakes_a_sleeping_job():
    loop = VirtualLoop()

    async def measure_sleep():
        pacer = Pacer(Pace(0.01))
        await asyncio.sleep(0.05)
        started_at = loop.time()
        loop.call_later(0.1, pacer.set_pace, Pace(1))
        await pacer.finish_batch()
        return loop.time() - started_at

    assert loop.run_until_complete(measure_sleep()) == pytest.approx(0.1, 0.05)


def test_no_reply_is_in_flight_during_a_pause(loop):
    send_times, limiter, pace = [], ReadLimiter(), Pace(1, has_pauses=True)
    request = ReadTables(CopyId("acme", 1), [TableRange("table", 0, WINDOW_BYTES_PER_SHARE)])

    async def call_sender(*_):
        send_times.append(time.time())
        await asyncio.sleep(0.3)

    async def read_all():
        network = Mock(call=call_sender)
        await asyncio.gather(
            *(limiter.read_tables(network, "", request, pace, 1) for _ in range(50))
        )

    loop.run_until_complete(read_all())
    offsets = [(sent_at + 0.01) % PAUSE_PERIOD_SECONDS for sent_at in send_times]
    assert min(offsets) >= PAUSE_SECONDS and max(offsets) + 0.3 <= PAUSE_PERIOD_SECONDS + 0.02


def test_repair_runs_at_full_speed_on_both_members(loop):
    copy, pacing = CopyId("acme", 2), PacingLevel(MIN_LEVEL, 0.001)
    repair = PullJob(copy, "sender", copy, 1, Footprint())
    move = PullJob(copy, "sender", CopyId("acme", 1), 1, Footprint())
    assert compute_job_pace(pacing, repair, [repair]) == compute_job_pace(None, move, [move])
    assert compute_job_pace(pacing, move, [move]).share < 1
    request = ReadTables(copy, [TableRange("table", 0, 1_000_000)], is_paced=False)
    runner_disk = Mock(read_ranges=AsyncMock(return_value=[bytes(1_000_000)]))

    async def send_tables():
        runner = JobRunner(runner_disk, Mock(), "")
        runner.read_pacer.set_pace(compute_read_pace(pacing))
        await asyncio.gather(*(runner.read_tables(request) for _ in range(100)))
        return time.time()

    assert loop.run_until_complete(send_tables()) < 0.01
