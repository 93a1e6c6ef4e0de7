"""Admits the row requests of all routers to the primary. No other request is ever queued here."""

import asyncio
import functools
from collections.abc import Awaitable, Callable

from tenantshift.concurrency.row_admission import (
    SLOW_REPLY_SECONDS,
    RowAdmission,
    RowPermit,
    RowReply,
)
from tenantshift.protocol.data import RowRequest

MAX_WINDOW_BYTES = 8 << 20
"""Two full log entries, so that a move's record waits for at most two commits."""
QUEUE_DELAY_SECONDS = 1.5 * SLOW_REPLY_SECONDS
"""Routers see slow replies and refuse the excess before the primary has to receive it."""


class PrimaryAdmission:
    def __init__(self, server: str, execute: Callable[[RowRequest], Awaitable[RowReply]]) -> None:
        self._admission = RowAdmission(server, MAX_WINDOW_BYTES, QUEUE_DELAY_SECONDS)
        self._execute = execute

    def execute_request(self, request: RowRequest) -> Awaitable[RowReply]:
        """A request that need not wait starts at once, which saves the cost of a task."""
        permit = self._admission.try_acquire(request)
        if permit is None:
            self._admission.check_capacity(request.tenant, len(request.value))
            return self._admission.run_request(request, self._execute)
        try:
            reply = self._execute(request)
        except Exception as error:
            self._admission.release(permit, error)
            raise
        if not isinstance(reply, asyncio.Future):
            reply = asyncio.ensure_future(reply)
        reply.add_done_callback(functools.partial(self._release_permit, permit))
        return reply

    def _release_permit(self, permit: RowPermit, reply: asyncio.Future[RowReply]) -> None:
        error = asyncio.CancelledError() if reply.cancelled() else reply.exception()
        self._admission.release(permit, error or reply.result())
