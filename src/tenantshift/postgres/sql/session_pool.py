"""Shares an agent's sessions on the maintenance database.

Clients can leave a superuser as few as two connections. A pool of one session then serves all.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable

from tenantshift.postgres.sql.deferral import wait_for_deferral
from tenantshift.postgres.sql.session import ConnectionFailedError, SqlSession

MAX_IDLE_SESSIONS = 5
SURPLUS_SECONDS = 2.0
"""Further idle sessions stay for this long, so that a series of cutovers does not reconnect."""
WAIT_TIMEOUT_SECONDS = 10.0
"""For a session that is in use, while the server refuses new connections."""
RECONNECTION_INTERVAL_SECONDS = 0.25
POLL_INTERVAL_SECONDS = 0.002
SCARCITY_SECONDS = 30.0


class SessionPool:
    def __init__(self, connect: Callable[[], Awaitable[SqlSession]]) -> None:
        self._connect = connect
        self._idle_sessions: dict[SqlSession, float] = {}  # with the times of their release
        self._surplus_timer: asyncio.TimerHandle | None = None
        self._used_count = 0  # including those that are connecting
        self._queue = asyncio.Lock()
        self._refusal = "no connection is free"
        self._refused_at = -SCARCITY_SECONDS
        self.optional_session: SqlSession | None = None
        """A session outside the pool, which is closed if its connection is needed."""

    def _get_seconds_since_refusal(self) -> float:
        return asyncio.get_running_loop().time() - self._refused_at

    def has_recent_refusal(self) -> bool:
        return self._get_seconds_since_refusal() < SCARCITY_SECONDS

    def clear_sessions(self) -> None:
        self._idle_sessions.clear()

    @contextlib.asynccontextmanager
    async def borrow_session(self, may_wait: bool) -> AsyncIterator[SqlSession]:
        await wait_for_deferral()
        session = None if self._queue.locked() else await self._try_acquire()
        if session is None:
            if not may_wait:
                raise ConnectionFailedError(self._refusal)
            session = await self._wait_for_session()
        try:
            yield session
        except BaseException:
            session.close()
            raise
        finally:
            self._used_count -= 1
        if session.is_idle:
            self._idle_sessions[session] = asyncio.get_running_loop().time()
            self._close_surplus_sessions()
        else:
            session.close()

    def _close_surplus_sessions(self) -> None:
        loop = asyncio.get_running_loop()
        if self._surplus_timer:
            self._surplus_timer.cancel()
        for session, released_at in list(self._idle_sessions.items())[:-MAX_IDLE_SESSIONS]:
            expires_at = released_at + SURPLUS_SECONDS
            if expires_at > loop.time() and not self.has_recent_refusal():
                self._surplus_timer = loop.call_at(expires_at, self._close_surplus_sessions)
                return
            del self._idle_sessions[session]
            session.close()

    async def _wait_for_session(self) -> SqlSession:
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + WAIT_TIMEOUT_SECONDS
        async with self._queue:
            while get_time() < deadline:
                if session := await self._try_acquire():
                    return session
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        raise ConnectionFailedError(self._refusal)

    async def _try_acquire(self) -> SqlSession | None:
        """Return None if the server refuses a connection, but one of this agent's may get free."""
        if self._idle_sessions:
            self._used_count += 1
            return self._idle_sessions.popitem()[0]
        if self._get_seconds_since_refusal() < RECONNECTION_INTERVAL_SECONDS:
            return None
        self._used_count += 1
        try:
            return await self._connect()
        except BaseException as error:
            self._used_count -= 1
            if not isinstance(error, ConnectionFailedError):
                raise
            self._refusal = str(error)
            optional, self.optional_session = self.optional_session, None
            if optional:
                optional.close()
            elif not (self._used_count or self._idle_sessions):
                raise
            self._refused_at = asyncio.get_running_loop().time()
            return None
