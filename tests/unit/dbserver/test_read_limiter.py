import asyncio
import statistics
from unittest.mock import Mock

import pytest

from tenantshift.dbserver.jobs.messages import ReadTables, TableRange
from tenantshift.dbserver.jobs.pacer import Pace
from tenantshift.dbserver.jobs.read_limiter import (
    MIRROR_TIMEOUT_SECONDS,
    WINDOW_BYTES_PER_SHARE,
    ReadLimiter,
)
from tenantshift.protocol.errors import TRANSIENT_ERRORS, OutcomeUnknownError
from tenantshift.protocol.types import CopyId
from tests.simulation.loop import VirtualLoop

REPLY_SECONDS = {"healthy": 1, "fast": 0.25, "paused": 1000}
TIMEOUT_SECONDS = 10
WINDOW_BYTES = 1000


async def call_sender(address, request, timeout_seconds):
    await asyncio.sleep(min(REPLY_SECONDS[address], timeout_seconds))
    if REPLY_SECONDS[address] > timeout_seconds:
        raise OutcomeUnknownError("timed out")


def measure_reads(addresses, read_bytes=WINDOW_BYTES // 2, mirrors=None):
    """Return the whole seconds until each of the concurrent reads ended, and if it succeeded."""
    loop, limiter = VirtualLoop(), ReadLimiter()
    request = ReadTables(CopyId("acme", 1), [TableRange("table", 0, read_bytes)])
    pace, started_at = Pace(WINDOW_BYTES / WINDOW_BYTES_PER_SHARE), loop.time()

    async def measure_read(address):
        try:
            await limiter.read_tables(
                Mock(call=call_sender), address, request, pace, TIMEOUT_SECONDS, mirrors
            )
        except TRANSIENT_ERRORS:
            return round(loop.time() - started_at), False
        return round(loop.time() - started_at), True

    async def gather_reads():
        return await asyncio.gather(*map(measure_read, addresses))

    return loop.run_until_complete(gather_reads())


@pytest.mark.parametrize(("read_bytes", "concurrent_count"), [(250, 4), (500, 2), (5000, 1)])
def test_reads_beyond_the_window_wait(read_bytes, concurrent_count):
    expected = [(1, True)] * concurrent_count + [(2, True)]
    assert measure_reads(["healthy"] * len(expected), read_bytes) == expected


def test_paused_sender_costs_one_timeout_and_delays_no_other_sender():
    expected = [(TIMEOUT_SECONDS, False)] * 8 + [(1, True)]
    assert measure_reads(["paused"] * 8 + ["healthy"]) == expected


def test_wait_for_a_sender_that_replies_does_not_time_out():
    assert measure_reads(["healthy"] * 60)[-1] == (30, True)


@pytest.mark.parametrize(("differing_table", "expected_seconds"), [("other", 11), ("table", 25)])
def test_faster_mirror_takes_more_of_the_reads_that_it_can_serve(differing_table, expected_seconds):
    results = measure_reads(["healthy"] * 50, mirrors={"fast": {differing_table}})
    assert max(results) == (expected_seconds, True)


def test_paused_mirror_fails_no_read_and_is_removed():
    mirrors = {"paused": set()}
    results = measure_reads(["healthy"] * 3, mirrors=mirrors)
    assert results == [(1, True), (MIRROR_TIMEOUT_SECONDS + 1, True), (2, True)]
    assert mirrors == {}


@pytest.mark.parametrize("process_count", [1, 8, 24])
def test_queue_on_a_slow_path_stays_short_however_many_processes_use_it(process_count):
    loop, queue_seconds, idle_at = VirtualLoop(), [], 0
    request = ReadTables(CopyId("acme", 1), [TableRange("table", 0, WINDOW_BYTES_PER_SHARE)])
    transfer_seconds = 0.008

    async def call_over_path(address, *_):
        nonlocal idle_at
        if address == "slow":
            queue_seconds.append(max(0, idle_at - loop.time()))
            idle_at = loop.time() + queue_seconds[-1] + transfer_seconds
            await asyncio.sleep(idle_at - loop.time())
        await asyncio.sleep(0.005)

    async def read_all():
        network, mirrors = Mock(call=call_over_path), {"fast": set()}
        await asyncio.gather(
            *(
                limiter.read_tables(network, "slow", request, Pace(2), TIMEOUT_SECONDS, mirrors)
                for limiter in [ReadLimiter() for _ in range(process_count)] * 600
            )
        )

    loop.run_until_complete(read_all())
    assert len(queue_seconds) > 20
    assert statistics.median(queue_seconds) < 2 * transfer_seconds
