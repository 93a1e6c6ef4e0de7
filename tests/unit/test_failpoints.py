import asyncio

import pytest

from tenantshift.protocol import failpoints
from tests.support.failpoints import Failpoint


@pytest.fixture
def failpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(failpoints, "_directory", tmp_path)
    return Failpoint(tmp_path, "step", "suspend")


async def test_suspension_holds_only_the_first_task_until_its_release(failpoint):
    first = asyncio.create_task(failpoints.reach_task_failpoint("step"))
    await asyncio.sleep(0)
    with failpoint.keep_suspended():
        await failpoints.reach_task_failpoint("step")
        await asyncio.sleep(0.05)
        assert not first.done()
    await first


def test_synchronous_failpoint_refuses_a_suspension(failpoint):
    with pytest.raises(ValueError, match="step does not support the action suspend"):
        failpoints.reach_failpoint("step")
