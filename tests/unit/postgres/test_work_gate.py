import asyncio
import math

import pytest

from tenantshift.postgres.transfer.work_gate import WorkGate
from tenantshift.protocol.types import CopyId
from tests.simulation.loop import VirtualLoop


def measure_start_times(limit, requests):
    """Each request has a kind, the time at which it is made, and its duration."""
    loop = VirtualLoop()
    initial_time = loop.time()

    async def run_request(gate, index, kind, requested_at, seconds):
        await asyncio.sleep(requested_at)
        copy = CopyId("tenant", index)
        if kind == "work":
            async with gate.admit_work():
                start_time = loop.time()
                await asyncio.sleep(seconds)
        elif kind in ("catch-up", "measurement"):
            await gate.yield_to_cutovers(copy if kind == "catch-up" else None)
            start_time = loop.time()
        elif kind == "cutover":
            await gate.begin_cutover(copy)
            await gate.yield_to_cutovers(copy)
            start_time = loop.time()
            await asyncio.sleep(seconds)
            gate.end_cutover(copy)
        else:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(gate.begin_cutover(copy), seconds)
            return None
        return round(start_time - initial_time, 2)

    async def run_requests():
        gate = WorkGate(lambda: limit)
        return await asyncio.gather(*(run_request(gate, i, *r) for i, r in enumerate(requests)))

    return loop.run_until_complete(run_requests())


@pytest.mark.parametrize(
    ("limit", "work_seconds", "expected_start_times"),
    [
        (2, 1, [0, 0, 1, 1, 2, 2]),
        (2, 3600, [0, 0, 3, 3, 6, 6]),
        (math.inf, 3600, [0, 0, 0, 0, 0, 0]),
    ],
    ids=["busy server", "long copies", "idle server"],
)
def test_start_times_of_work(limit, work_seconds, expected_start_times):
    assert measure_start_times(limit, [("work", 0, work_seconds)] * 6) == expected_start_times


@pytest.mark.parametrize(
    ("requests", "expected_start_times"),
    [
        ([("work", 0, 2), ("cutover", 0.5, 0.2), ("work", 1, 1)], [0, 2, 2.3]),
        ([("cutover", 0, 0.2), ("work", 0.05, 1), ("cutover", 0.1, 0.2)], [0, 0.5, 0.2]),
        ([("work", 0, 3600), ("cutover", 1, 0.2)], [0, 3]),
        ([("cutover", 0, 3600), ("cutover", 0.1, 3600), ("work", 0.2, 1)], [0, 1, 2]),
        ([("work", 0, 2), ("cancelled cutover", 0.5, 1), ("work", 1, 1)], [0, None, 1.5]),
    ],
    ids=["waits for work", "one at a time", "stalled work", "stalled cutovers", "cancellation"],
)
def test_cutover_excludes_other_work(requests, expected_start_times):
    assert measure_start_times(math.inf, requests) == expected_start_times


@pytest.mark.parametrize(
    ("requests", "expected_start_times"),
    [
        ([("catch-up", 0, 0), ("catch-up", 0, 0), ("measurement", 0, 0)], [0, 0, 0]),
        (
            [("cutover", 0, 0.3), ("measurement", 0.05, 0), *[("catch-up", 0.1, 0)] * 2],
            [0, 0.3, 0.1, 0.3],
        ),
        ([("cutover", 0, 3600), ("cutover", 0.5, 3600), ("measurement", 0.1, 0)], [0, 1, 1.1]),
    ],
    ids=["no cutover", "one catch-up continues", "stalled cutovers"],
)
def test_statements_yield_to_cutovers(requests, expected_start_times):
    assert measure_start_times(math.inf, requests) == expected_start_times
