"""An agent keeps a burst's maintenance sessions briefly, and a few for good."""

import asyncio
import contextlib

from tenantshift.postgres.sql import session_pool
from tenantshift.postgres.sql.session_pool import MAX_IDLE_SESSIONS, SessionPool

BURST_SIZE = MAX_IDLE_SESSIONS + 3


class MockSession:
    is_idle, is_closed = True, False

    def close(self):
        self.is_closed = True


def test_sessions_of_a_burst_serve_the_next_and_then_close(monkeypatch):
    sessions = []

    async def connect():
        sessions.append(MockSession())
        return sessions[-1]

    async def run_bursts():
        loop, pool, now = asyncio.get_running_loop(), SessionPool(connect), 0.0
        monkeypatch.setattr(loop, "time", lambda: now)
        for _ in range(2):
            async with contextlib.AsyncExitStack() as stack:
                for _ in range(BURST_SIZE):
                    await stack.enter_async_context(pool.borrow_session(may_wait=False))
        assert [session.is_closed for session in sessions] == [False] * BURST_SIZE
        now += session_pool.SURPLUS_SECONDS
        for _ in range(2):
            await asyncio.sleep(0)
        assert sum(not session.is_closed for session in sessions) == MAX_IDLE_SESSIONS

    asyncio.run(run_bursts())
