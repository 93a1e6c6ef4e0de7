"""Slows one tenant's writers, by holding the last reply of each transaction that has written.

The transaction has ended by then, so a held client blocks nobody. See
journal/design/gateway-throttle.md.
"""

import asyncio
from typing import TYPE_CHECKING

from tenantshift.gateway.data.messages import (
    COMMAND_COMPLETE,
    HEADER_BYTES,
    READY_FOR_QUERY,
    STATUS_IDLE,
)
from tenantshift.gateway.interface import Statistics, get_boot_time
from tenantshift.protocol.gateways import ThrottleWrites

if TYPE_CHECKING:
    from tenantshift.gateway.data.backend import Backend
    from tenantshift.gateway.data.session import Session

MAX_DELAY_SECONDS = 10.0
MIN_DELAY_SECONDS = 0.002
"""A timer cannot wait less, so a session's shorter delays accumulate."""

_WRITE_TAGS = (b"INSERT", b"UPDATE", b"DELETE", b"MERGE", b"COPY", b"TRUNCATE", b"CALL", b"DO\0")


class WriteThrottle:
    """The owner ends it after `expiry`, with `release_replies`."""

    def __init__(self, request: ThrottleWrites, totals: Statistics) -> None:
        self._totals = totals
        self._loop = asyncio.get_running_loop()
        self._writers: set[Session] = set()  # whose open transaction has written
        self._debts: dict[Session, float] = {}  # in seconds
        self._holds: dict[Backend, asyncio.TimerHandle] = {}
        self._released_at: dict[Session, float] = {}
        self.renew(request)

    def renew(self, request: ThrottleWrites) -> None:
        self.request, self.expiry = request, get_boot_time() + request.duration_seconds

    def forget_session(self, session: "Session") -> None:
        self._writers.discard(session)
        self._debts.pop(session, None)
        self._released_at.pop(session, None)

    def release_replies(self) -> None:
        for backend in list(self._holds):
            self._release_reply(backend)

    def should_hold_reply(self, backend: "Backend", kind: int, data: bytes, offset: int) -> bool:
        """Apply the complete reply at `offset`. A held reply is applied again at each flush."""
        session, start = backend.session, offset + HEADER_BYTES
        assert session
        if kind == COMMAND_COMPLETE:
            if self.request.includes_reads or data.startswith(_WRITE_TAGS, start):
                self._writers.add(session)
        elif kind == READY_FOR_QUERY and data[start : start + 1] == bytes((STATUS_IDLE,)):
            if session in self._writers:
                self._writers.remove(session)
                self._delay_reply(backend, session)
            return backend in self._holds
        return False

    def _delay_reply(self, backend: "Backend", session: "Session") -> None:
        now = get_boot_time()
        if session.tenant.is_paused or backend.target.location.epoch != self.request.copy.epoch:
            return
        # In a pipeline, a transaction starts at the end of the previous one's delay.
        start_time = max(session.transaction_started_at, self._released_at.get(session, 0.0))
        debt = self._debts.pop(session, 0.0) + (self.request.slowdown - 1) * (now - start_time)
        if debt < MIN_DELAY_SECONDS:
            self._debts[session], self._released_at[session] = debt, now
            return
        delay_seconds = min(debt, MAX_DELAY_SECONDS)
        self._totals.throttled_transaction_count += 1
        self._totals.throttle_delay_seconds += delay_seconds
        self._holds[backend] = self._loop.call_later(delay_seconds, self._release_reply, backend)

    def _release_reply(self, backend: "Backend") -> None:
        self._holds.pop(backend).cancel()
        if backend.session:
            self._released_at[backend.session] = get_boot_time()
        backend.flush_replies()
