"""Delivers a cancel request, and lets no reply pass until a quorum has what it reports.

PostgreSQL answers a cancelled wait for the synchronous standbys with success, and shows the commit
to other sessions. So a request is delivered only after an agent has committed on the same primary.
The replies are held until an agent has seen the statement end, and has committed again. Without
those confirmations the session ends. See journal/design/cancelled-commits.md.
"""

import asyncio
import contextlib

import structlog

from tenantshift.gateway.data.backend import (
    ABANDONED_STATEMENT_SECONDS,
    UNCONFIRMED_OUTCOME,
    Backend,
)
from tenantshift.gateway.data.backend_login import connect_socket
from tenantshift.gateway.data.connection import Connection
from tenantshift.gateway.data.context import Context
from tenantshift.gateway.data.errors import FatalError
from tenantshift.gateway.data.messages import CANCEL_REQUEST_CODE, build_packet
from tenantshift.gateway.data.session import Session
from tenantshift.protocol.cancellation import CANCELLATION_TIMEOUT_SECONDS
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.failpoints import reach_task_failpoint

_EXPECTED_ERRORS = (TenantshiftError, FatalError, OSError)

logger = structlog.get_logger()


def cancel_statement(session: Session) -> None:
    """Start to cancel what `session` runs now. No later statement is affected."""
    session.context.totals.cancel_request_count += 1
    backend = session.backend
    if session.held_since is not None:
        session.cancel_held_batch()
    elif backend and not (backend.is_answered() or backend.is_cancelling):
        backend.is_cancelling = True
        session.tenant.cancellation_count += 1
        session.context.start_task(_forward_request(session, backend))


async def _forward_request(session: Session, backend: Backend) -> None:
    context, is_signalled = session.context, False
    try:
        await context.control.confirm_cancellation(backend.target, backend.pid, False)
        await reach_task_failpoint("gateway.before_cancel")
        is_signalled = True
        await _deliver_request(context, backend)
        await context.control.confirm_cancellation(backend.target, backend.pid, True)
    except _EXPECTED_ERRORS as error:
        logger.warning("cancel_not_confirmed", pid=backend.pid, error=repr(error))
        session.end_with_error(UNCONFIRMED_OUTCOME)
        if not is_signalled:  # The statement still runs.
            with contextlib.suppress(*_EXPECTED_ERRORS):
                async with asyncio.timeout(ABANDONED_STATEMENT_SECONDS):
                    await context.control.wait_for_quorum(backend.target)
                await _deliver_request(context, backend)
    else:
        backend.is_cancelling = False
        backend.flush_replies()
    finally:
        session.tenant.cancellation_count -= 1


async def _deliver_request(context: Context, backend: Backend) -> None:
    """Return once the server has signalled the backend, which it shows by disconnecting."""
    connection = Connection()
    try:
        async with asyncio.timeout(CANCELLATION_TIMEOUT_SECONDS):
            await connect_socket(connection, backend.target.location, context.tls)
            connection.send_bytes(build_packet(CANCEL_REQUEST_CODE, backend.cancel_key))
            with contextlib.suppress(ConnectionResetError):
                await connection.read_bytes(1)
                raise ConnectionError("the server has refused the cancel request")
    finally:
        if connection.is_connected():
            connection.transport.abort()
