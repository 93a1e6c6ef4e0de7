"""Admits the row requests of all routers to the primary. No other request is ever queued here."""

import asyncio
import functools
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from tenantshift.concurrency.row_admission import RowAdmission, RowPermit, RowReply
from tenantshift.protocol.data import RowRequest

MAX_WINDOW_BYTES = 8 << 20
"""Two full log entries, so that a move's record waits for at most two commits."""


class PrimaryAdmission:
    def __init__(self, server: str, execute: Callable[[RowRequest], Awaitable[RowReply]]) -> None:
        self._admission = RowAdmission(server, MAX_WINDOW_BYTES)
        self._execute = execute

    def execute_request(self, request: RowRequest) -> Awaitable[RowReply]:
        """A request that need not wait starts at once, which saves the cost of a task."""
        permit = self._admission.try_acquire(request)
        if permit is None:
            self._admission.check_capacity(request.tenant, len(request.value))
            execute = functools.partial(self._execute_within, request)
            return self._admission.run_request(request, request.timeout_seconds, execute)
        try:
            reply = self._execute(request)
        except Exception as error:
            self._admission.release(permit, error)
            raise
        if not isinstance(reply, asyncio.Future):
            return self._admission.run_request(
                request, request.timeout_seconds, lambda _: reply, permit
            )
        reply.add_done_callback(functools.partial(self._release_permit, permit))
        return reply

    def _execute_within(self, request: RowRequest, timeout_seconds: float) -> Awaitable[RowReply]:
        return self._execute(replace(request, timeout_seconds=timeout_seconds))

    def _release_permit(self, permit: RowPermit, reply: asyncio.Future[RowReply]) -> None:
        error = asyncio.CancelledError() if reply.cancelled() else reply.exception()
        self._admission.release(permit, error or reply.result())
