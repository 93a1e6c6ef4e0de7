import asyncio
from unittest.mock import Mock

from tenantshift.dbserver.jobs.read_limiter import MAX_READS_PER_SENDER, ReadLimiter
from tenantshift.protocol.errors import UnavailableError
from tests.simulation.loop import VirtualLoop

REPLY_SECONDS = {"healthy": 1, "paused": 1000}
TIMEOUT_SECONDS = 10


def measure_reads(addresses):
    """Return the whole seconds until each of the concurrent reads ended, and if it succeeded."""
    loop, limiter = VirtualLoop(), ReadLimiter()
    network = Mock(call=lambda address, *_: asyncio.sleep(REPLY_SECONDS[address]))
    started_at = loop.time()

    async def measure_read(address):
        try:
            await limiter.read_tables(network, address, Mock(), TIMEOUT_SECONDS)
        except UnavailableError:
            return round(loop.time() - started_at), False
        return round(loop.time() - started_at), True

    async def gather_reads():
        return await asyncio.gather(*map(measure_read, addresses))

    return loop.run_until_complete(gather_reads())


def test_reads_above_the_limit_wait():
    expected = [(1, True)] * MAX_READS_PER_SENDER + [(2, True)]
    assert measure_reads(["healthy"] * len(expected)) == expected


def test_paused_sender_costs_one_timeout_and_delays_no_other_sender():
    expected = [(TIMEOUT_SECONDS, False)] * 8 + [(1, True)]
    assert measure_reads(["paused"] * 8 + ["healthy"]) == expected
