import asyncio
from unittest.mock import Mock

import pytest

from tenantshift.dbserver.jobs.messages import ReadTables, TableRange
from tenantshift.dbserver.jobs.pacer import Pace
from tenantshift.dbserver.jobs.read_limiter import WINDOW_BYTES_PER_SHARE, ReadLimiter
from tenantshift.protocol.errors import TRANSIENT_ERRORS, OutcomeUnknownError
from tenantshift.protocol.types import CopyId
from tests.simulation.loop import VirtualLoop

REPLY_SECONDS = {"healthy": 1, "paused": 1000}
TIMEOUT_SECONDS = 10
WINDOW_BYTES = 1000


async def call_sender(address, request, timeout_seconds):
    await asyncio.sleep(min(REPLY_SECONDS[address], timeout_seconds))
    if REPLY_SECONDS[address] > timeout_seconds:
        raise OutcomeUnknownError("timed out")


def measure_reads(addresses, read_bytes=WINDOW_BYTES // 2):
    """Return the whole seconds until each of the concurrent reads ended, and if it succeeded."""
    loop, limiter = VirtualLoop(), ReadLimiter()
    request = ReadTables(CopyId("acme", 1), [TableRange("table", 0, read_bytes)])
    pace, started_at = Pace(WINDOW_BYTES / WINDOW_BYTES_PER_SHARE), loop.time()

    async def measure_read(address):
        try:
            await limiter.read_tables(
                Mock(call=call_sender), address, request, pace, TIMEOUT_SECONDS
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
