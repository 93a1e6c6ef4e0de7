import asyncio

import pytest

from tenantshift.concurrency import supervision
from tenantshift.concurrency.supervision import TaskSupervisor


@pytest.fixture(autouse=True)
def shorten_delays(monkeypatch):
    monkeypatch.setattr(supervision, "MIN_REPORTED_SECONDS", 0.01)
    monkeypatch.setattr(supervision, "REPEAT_DELAY_SECONDS", 0.01)


@pytest.mark.parametrize("method", [TaskSupervisor.retry_action, TaskSupervisor.repeat_action])
async def test_unexpected_error_is_a_problem_until_the_next_success(method):
    supervisor, is_repaired = TaskSupervisor(), asyncio.Event()

    async def decode_name():
        await asyncio.sleep(0)
        if not is_repaired.is_set():
            b"\xe9".decode()

    task = asyncio.create_task(method(supervisor, "decoding a name", decode_name))
    async with asyncio.timeout(30):
        while not (problems := supervisor.list_problems()):
            await asyncio.sleep(0.01)
        assert problems[0].message.startswith("decoding a name has failed")
        assert "UnicodeDecodeError" in problems[0].message
        is_repaired.set()
        while supervisor.list_problems():
            await asyncio.sleep(0.01)
    task.cancel()


async def test_single_failure_is_no_problem():
    supervisor = TaskSupervisor()
    with pytest.raises(KeyError), supervisor.track_failures("reading"):
        raise KeyError
    await asyncio.sleep(0.02)
    assert supervisor.list_problems() == []
