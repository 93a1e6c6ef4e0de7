import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

import pytest

from tenantshift.postgres.transfer.import_pacer import MAX_WINDOW, ImportPacer
from tenantshift.postgres.transfer.parallel_steps import ParallelSteps
from tenantshift.protocol.errors import RefusedError


def create_pacer(has_traffic, window):
    session = AsyncMock()
    server = Mock(borrow_session=lambda: contextlib.nullcontext(session))
    pacer = ImportPacer(server, lambda: has_traffic)
    pacer.controller = Mock(level=window / MAX_WINDOW)
    return pacer


@pytest.mark.parametrize(
    ("has_traffic", "window", "expected_count"), [(False, 1, 6), (True, 2, 2), (True, 0.5, 1)]
)
async def test_window_limits_the_statements_of_all_imports(has_traffic, window, expected_count):
    pacer = create_pacer(has_traffic, window)
    running_sessions, counts = set(), []
    is_limit_reached = asyncio.Event()

    async def load_rows(session):
        running_sessions.add(session)
        counts.append(len(running_sessions))
        if len(running_sessions) == expected_count:
            is_limit_reached.set()
        await is_limit_reached.wait()
        await asyncio.sleep(0.01)
        running_sessions.remove(session)

    imports = [ParallelSteps([object() for _ in range(3)], pacer) for _ in range(2)]
    for steps in imports:
        await steps.add_loads([load_rows] * 4)
    for steps in imports:
        await steps.finish()

    assert (len(counts), max(counts)) == (8, expected_count)
    assert pacer.controller.observe_request.called == has_traffic


async def test_task_follows_earlier_loads_and_its_error_is_raised():
    steps, events = ParallelSteps([object(), object()], None), []

    async def load_rows(session):
        await asyncio.sleep(0.01)
        events.append("loaded")

    async def verify_table(session):
        events.append("verified")
        raise RefusedError("the table differs")

    await steps.add_loads([load_rows])
    steps.add_task(verify_table)

    with pytest.raises(RefusedError, match="the table differs"):
        await steps.finish()
    assert events == ["loaded", "verified"]
