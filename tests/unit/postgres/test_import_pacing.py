import asyncio
import contextlib
import itertools
from unittest.mock import AsyncMock, Mock

import pytest

from tenantshift.postgres.transfer import import_pacer
from tenantshift.postgres.transfer.import_pacer import (
    MAX_STATEMENT_COUNT,
    MAX_WAL_BYTES_PER_SECOND,
    ImportPacer,
)
from tenantshift.postgres.transfer.parallel_steps import ParallelSteps
from tenantshift.protocol.errors import RefusedError
from tests.simulation.loop import VirtualLoop


def create_pacer(has_traffic, level, get_lsn=lambda: 1):
    session = Mock(fetch_rows=AsyncMock(side_effect=lambda query: [("on", get_lsn())]))
    server = Mock(borrow_session=lambda: contextlib.nullcontext(session))
    pacer = ImportPacer(server, lambda: has_traffic, AsyncMock(return_value=0))
    pacer.controller = Mock(level=level)
    return pacer


@pytest.mark.parametrize(
    ("has_traffic", "window", "expected_count"), [(False, 1, 6), (True, 3, 3), (True, 0.5, 2)]
)
async def test_window_limits_the_statements_of_all_imports(has_traffic, window, expected_count):
    pacer = create_pacer(has_traffic, window / MAX_STATEMENT_COUNT)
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

    imports = [ParallelSteps([Mock() for _ in range(3)], pacer) for _ in range(2)]
    for steps in imports:
        await steps.add_loads([load_rows] * 4)
    for steps in imports:
        await steps.finish()

    assert (len(counts), max(counts)) == (8, expected_count)
    assert pacer.controller.observe_request.called == has_traffic


@pytest.mark.parametrize(
    ("has_traffic", "tenant_bytes_per_second", "min_seconds", "max_seconds"),
    [(False, 0, 1, 1.1), (True, 0, 9.5, 10.5), (True, 20e6, 9.5, 10.5)],
    ids=["idle server", "busy server", "tenants exceed the rate"],
)
def test_wal_rate_is_limited(
    monkeypatch, has_traffic, tenant_bytes_per_second, min_seconds, max_seconds
):
    """Statements write 100 MB in 1 s of their own time, and 10 MB/s is allowed."""
    monkeypatch.setattr(import_pacer, "get_remaining_pause_seconds", lambda time: 0)
    loop, written_bytes = VirtualLoop(), 1
    initial_time = loop.time()

    def get_lsn():
        return written_bytes + (loop.time() - initial_time) * tenant_bytes_per_second

    async def run_statements():
        nonlocal written_bytes
        pacer = create_pacer(has_traffic, 10e6 / MAX_WAL_BYTES_PER_SECOND, get_lsn)
        for _ in range(100):
            async with pacer.admit_statement():
                await asyncio.sleep(0.01)
                written_bytes += 1e6
        seconds = loop.time() - initial_time
        await asyncio.sleep(2 * import_pacer.PROBE_IDLE_TIMEOUT_SECONDS)
        return round(seconds, 3)

    assert min_seconds <= loop.run_until_complete(run_statements()) <= max_seconds


def test_copy_data_is_spread_evenly_and_charged_once(monkeypatch):
    monkeypatch.setattr(import_pacer, "get_remaining_pause_seconds", lambda time: 0)
    loop, write_times = VirtualLoop(), []

    async def copy_pieces():
        level = 1e6 / MAX_WAL_BYTES_PER_SECOND
        pacer = create_pacer(True, level, lambda: 1 + 10_000 * len(write_times))
        async with pacer.admit_statement():
            for _ in range(100):
                await pacer.pace_copy(10_000)
                write_times.append(loop.time())
        await asyncio.sleep(2 * import_pacer.PROBE_IDLE_TIMEOUT_SECONDS)

    loop.run_until_complete(copy_pieces())
    gaps = [later - earlier for earlier, later in itertools.pairwise(write_times)]
    assert gaps == pytest.approx([0.01] * 99, abs=0.001)


async def test_task_follows_earlier_loads_and_its_error_is_raised():
    steps, events = ParallelSteps([Mock(), Mock()], None), []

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
