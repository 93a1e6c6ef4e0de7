"""Finds the transactions for which an agent's statements wait.

The error of `lock_timeout` names no holder, and afterwards the server no longer knows one.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import structlog

from tenantshift.postgres.sql.session import SqlSession
from tenantshift.protocol.errors import TenantshiftError

POLL_INTERVAL_SECONDS = 0.25
PREEMPTION_DELAY_SECONDS = 1.0
"""How long a transaction may block a statement in `SqlSession.preempt_blockers`."""

_BLOCKERS_QUERY = """
SELECT waiter, blocker, CASE WHEN blocker = 0 THEN 'a prepared transaction' ELSE
        format('the transaction of pid %%s (role %%s, database %%s%%s)', blocker, usename, datname,
               ', application ' || quote_literal(nullif(a.application_name, ''))) END,
    a.backend_type = 'client backend' AND NOT (usename = session_user AND starts_with(
        a.application_name, split_part(current_setting('application_name'), ' ', 1)))
FROM unnest(%s::int[]) waiter, pg_stat_get_activity(waiter) w,
    unnest(CASE w.wait_event_type WHEN 'Lock' THEN pg_blocking_pids(waiter) END) blocker
    LEFT JOIN pg_stat_activity a ON a.pid = blocker
"""

logger = structlog.get_logger()


class LockWaitMonitor:
    """Runs no query unless a statement has lasted `POLL_INTERVAL_SECONDS`."""

    def __init__(self, fetch_rows: Callable[..., Awaitable[list[tuple[Any, ...]]]]) -> None:
        self._fetch_rows = fetch_rows
        self._start_times: dict[SqlSession, float] = {}  # of the running statements
        self._task: asyncio.Task[None] | None = None

    @contextlib.contextmanager
    def watch_statement(self, session: SqlSession) -> Iterator[None]:
        """Keep `session.lock_holders` current during the block."""
        self._start_times[session] = asyncio.get_running_loop().time()
        session.lock_holders = ""
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._poll_statements())
        try:
            yield
        finally:
            self._start_times.pop(session, None)

    async def _poll_statements(self) -> None:
        while self._start_times:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            with contextlib.suppress(TenantshiftError):  # Each statement still has its timeout.
                await self._inspect_slow_statements()

    async def _inspect_slow_statements(self) -> None:
        now = asyncio.get_running_loop().time()
        slow = {s: t for s, t in self._start_times.items() if now - t >= POLL_INTERVAL_SECONDS}
        if not slow:
            return
        rows = await self._fetch_rows(_BLOCKERS_QUERY, [session.pid for session in slow])
        for session, start_time in slow.items():
            blockers = [row[1:] for row in rows if row[0] == session.pid]
            if not blockers or self._start_times.get(session) != start_time:
                continue
            session.lock_holders = " and ".join(dict.fromkeys(text for _, text, _ in blockers[:3]))
            if session.is_preemptive and now - start_time >= PREEMPTION_DELAY_SECONDS:
                for pid, description, is_other_client in blockers:
                    if is_other_client:
                        logger.warning("terminating_lock_holder", holder=description)
                        await self._fetch_rows("SELECT pg_terminate_backend(%s)", pid)
