import asyncio

import pytest

from tenantshift.postgres.transfer.pacing import CopyPacer
from tests.simulation.loop import VirtualLoop


@pytest.mark.parametrize(
    ("has_traffic", "copy_seconds", "expected_start_times"),
    [
        (True, 1, [0, 0, 0, 0, 1, 1]),
        (True, 3600, [0, 0, 0, 0, 5, 10]),
        (False, 3600, [0, 0, 0, 0, 0, 0]),
    ],
    ids=["busy server", "long copies", "idle server"],
)
def test_start_times_of_copies(has_traffic, copy_seconds, expected_start_times):
    loop = VirtualLoop()
    initial_time = loop.time()

    async def run_copy(pacer, database):
        async with pacer.admit_copy(database):
            start_time = round(loop.time() - initial_time, 2)
            await asyncio.sleep(copy_seconds)
        return start_time

    async def run_copies():
        pacer = CopyPacer(lambda excluded_names: has_traffic)
        return await asyncio.gather(*(run_copy(pacer, f"db{index}") for index in range(6)))

    assert loop.run_until_complete(run_copies()) == expected_start_times
