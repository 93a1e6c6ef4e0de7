"""Divides a client's connections to one PostgreSQL server among that server's copies.

Opening a connection costs as much CPU time as dozens of requests. So a copy with a backlog takes a
connection only from one that keeps more. See journal/design/postgres-interference.md and
overload.md.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from psycopg import pq

from tenantshift.concurrency.row_admission import REQUEST_USAGE_BYTES
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.protocol.types import CopyId, Redirect
from tenantshift.runtime.libpq import Connection

MAX_CONNECTIONS_PER_SERVER = 64
MAX_CONNECTIONS_PER_COPY = 8
MAX_ADDITIONAL_CONNECTIONS = 32
"""Of a server's connections, those beyond the first of each copy."""
POLL_INTERVAL_SECONDS = 0.02
GROWTH_DELAY_SECONDS = 0.1
"""A copy gets another connection once its queue's length times its longest wait exceeds this."""
GROWTH_INTERVAL_SECONDS = 0.05
"""Between a client's additional connections. If it is short of CPU time, all its copies wait."""
MIN_IDLE_SECONDS = 5.0
"""An additional connection that was idle this long may be replaced by that of another copy."""

_WEIGHT_SMOOTHING = 0.1

OpenConnection = Callable[[], Awaitable[Connection | Redirect]]


class _Waiter(NamedTuple):
    result: asyncio.Future[Connection | Redirect]
    queued_at: float
    open_connection: OpenConnection


@dataclass(eq=False)
class _CopySlots:
    copy: CopyId
    connection_count: int = 0  # idle, leased or being opened
    revoked_count: int = 0  # of those, how many must be closed instead of being leased again
    weight: float = REQUEST_USAGE_BYTES  # of a connection: the mean usage of requests that waited
    idle: list[Connection] = field(default_factory=list)  # the least recently used first
    waiters: deque[_Waiter] = field(default_factory=deque)
    opener: asyncio.Task[None] | None = None
    wakeup: Wakeup = field(default_factory=Wakeup)

    def find_first_waiter(self) -> _Waiter | None:
        while self.waiters and self.waiters[0].result.done():
            self.waiters.popleft()
        return self.waiters[0] if self.waiters else None


@dataclass
class GrowthSchedule:
    """Shared by the servers of one client."""

    next_time: float = 0.0


class ConnectionSlots:
    def __init__(self, growth: GrowthSchedule) -> None:
        self._growth = growth
        self._get_time = asyncio.get_running_loop().time
        self._copies: dict[CopyId, _CopySlots] = {}
        self._idle: dict[Connection, tuple[_CopySlots, float]] = {}  # by the time of release
        self._free_slots = asyncio.Semaphore(MAX_CONNECTIONS_PER_SERVER)
        self._blocked_copy_count = 0  # these wait for `_free_slots`
        self._is_closed = False

    def close(self) -> None:
        """A connection that is leased or being opened is closed once no request needs it."""
        self._is_closed = True
        for connection in list(self._idle):
            self._close_idle_connection(connection)

    def take_idle_connection(self, copy: CopyId) -> Connection | None:
        slots = self._copies.get(copy)
        if slots is None or not slots.idle:
            return None
        del self._idle[slots.idle[-1]]
        return slots.idle.pop()

    async def wait_for_connection(
        self, copy: CopyId, open_connection: OpenConnection, value_bytes: int
    ) -> Connection | Redirect:
        """Return the next connection that is released or opened. Use it only if none is idle."""
        slots = self._copies.get(copy) or self._copies.setdefault(copy, _CopySlots(copy))
        slots.weight += (REQUEST_USAGE_BYTES + value_bytes - slots.weight) * _WEIGHT_SMOOTHING
        result: asyncio.Future[Connection | Redirect] = asyncio.Future()
        slots.waiters.append(_Waiter(result, self._get_time(), open_connection))
        slots.opener = slots.opener or asyncio.create_task(self._open_connections(slots))
        try:
            return await result
        except asyncio.CancelledError:
            if not (result.cancelled() or result.exception()):
                connection = result.result()
                if not isinstance(connection, Redirect):
                    self.release_connection(copy, connection)
            raise

    def release_connection(self, copy: CopyId, connection: Connection) -> None:
        slots = self._copies[copy]
        if connection.pgconn.transaction_status != pq.TransactionStatus.IDLE:
            while slots.idle:  # A cutover or a crash has ended them too.
                self._close_idle_connection(slots.idle[-1])
            self._close_connection(slots, connection)
        elif self._blocked_copy_count or slots.revoked_count:
            self._close_connection(slots, connection)
        else:
            self._assign_connection(slots, connection)

    def _assign_connection(self, slots: _CopySlots, connection: Connection) -> None:
        if waiter := slots.find_first_waiter():
            waiter.result.set_result(connection)
        elif self._blocked_copy_count or self._is_closed:
            self._close_connection(slots, connection)
        else:
            slots.idle.append(connection)
            self._idle[connection] = slots, self._get_time()

    async def _open_connections(self, slots: _CopySlots) -> None:
        """A copy opens one connection at a time, so a frozen one holds a single slot."""
        try:
            while waiter := slots.find_first_waiter():
                if not slots.connection_count or self._admit_growth(slots, waiter):
                    await self._add_connection(slots, waiter.open_connection)
                if slots.connection_count:
                    await slots.wakeup.wait(POLL_INTERVAL_SECONDS)
        finally:
            slots.opener = None
            self._remove_unused_copy(slots)

    def _admit_growth(self, slots: _CopySlots, waiter: _Waiter) -> bool:
        now, delay_seconds = self._get_time(), GROWTH_DELAY_SECONDS / len(slots.waiters)
        is_due = now >= max(waiter.queued_at + delay_seconds, self._growth.next_time)
        if is_admitted := is_due and self._provide_additional_slot(slots):
            self._growth.next_time = now + GROWTH_INTERVAL_SECONDS
        return is_admitted

    def _provide_additional_slot(self, slots: _CopySlots) -> bool:
        is_server_full = self._free_slots.locked() and not self._idle
        if is_server_full or slots.connection_count >= MAX_CONNECTIONS_PER_COPY:
            return False
        counts = (other.connection_count for other in self._copies.values())
        # A copy that has just been given a revoked connection's slot does not count it yet.
        additional_count = sum(count - 1 for count in counts if count) + self._blocked_copy_count
        if additional_count < MAX_ADDITIONAL_CONNECTIONS:
            return True
        for connection, (other, released_at) in self._idle.items():
            if other.connection_count > 1 and self._get_time() - released_at > MIN_IDLE_SECONDS:
                self._close_idle_connection(connection)
                return True
        return self._revoke_connection(slots)

    def _revoke_connection(self, recipient: _CopySlots) -> bool:
        """Take one from a copy that keeps at least the weight that `recipient` then has."""

        def get_remaining_weight(slots: _CopySlots) -> float:
            return (slots.connection_count - slots.revoked_count - 1) * slots.weight

        donor = max(self._copies.values(), key=get_remaining_weight)
        if get_remaining_weight(donor) < (recipient.connection_count + 1) * recipient.weight:
            return False
        donor.revoked_count += 1
        if donor.idle:
            self._close_idle_connection(donor.idle[0])
        return True

    async def _add_connection(self, slots: _CopySlots, open_connection: OpenConnection) -> None:
        """A redirect or an error answers every waiter."""
        await self._acquire_slot(slots)
        slots.connection_count += 1
        try:
            result = await open_connection()
        except Exception as error:
            while waiter := slots.find_first_waiter():
                waiter.result.set_exception(error)
        else:
            if not isinstance(result, Redirect):
                self._assign_connection(slots, result)
                return
            while waiter := slots.find_first_waiter():
                waiter.result.set_result(result)
        self._release_slot(slots)

    async def _acquire_slot(self, slots: _CopySlots) -> None:
        """An additional connection waits for a revoked one, instead of replacing an idle one."""
        is_revoking = any(other.revoked_count for other in self._copies.values())
        # The semaphore also counts as locked while it has free slots and a waiter has yet to run.
        used_count = sum(other.connection_count for other in self._copies.values())
        is_full = used_count + self._blocked_copy_count >= MAX_CONNECTIONS_PER_SERVER
        if is_full and self._idle and not (slots.connection_count and is_revoking):
            self._close_idle_connection(next(iter(self._idle)))
        self._blocked_copy_count += 1
        try:
            await self._free_slots.acquire()
        finally:
            self._blocked_copy_count -= 1

    def _close_idle_connection(self, connection: Connection) -> None:
        slots, _ = self._idle.pop(connection)
        slots.idle.remove(connection)
        self._close_connection(slots, connection)

    def _close_connection(self, slots: _CopySlots, connection: Connection) -> None:
        connection.pgconn.finish()
        self._release_slot(slots)

    def _release_slot(self, slots: _CopySlots) -> None:
        self._free_slots.release()
        slots.connection_count -= 1
        slots.revoked_count = max(0, slots.revoked_count - 1)
        slots.wakeup.notify()
        self._remove_unused_copy(slots)

    def _remove_unused_copy(self, slots: _CopySlots) -> None:
        if not (slots.connection_count or slots.opener):
            del self._copies[slots.copy]
