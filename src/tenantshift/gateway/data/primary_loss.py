"""What becomes of a session whose backend ends. See journal/design/sessions-across-failovers.md."""

import math
from collections.abc import Iterator
from typing import TYPE_CHECKING

from tenantshift.gateway.data.errors import FatalError, SqlState
from tenantshift.gateway.data.messages import (
    BIND,
    EXECUTE,
    FUNCTION_CALL,
    HEADER_BYTES,
    PARSE,
    QUERY,
    STATUS_IDLE,
    unpack_header,
)
from tenantshift.gateway.data.statement_effects import begins_transaction, can_end_transaction

if TYPE_CHECKING:
    from tenantshift.gateway.data.backend import Backend
    from tenantshift.gateway.data.session import Session

MAX_UNANSWERED_WRITE_COUNT = 8
"""The outcome of a longer pipeline or `COPY` counts as unknown."""


def can_fail_over(backend: "Backend") -> bool:
    """Return whether `backend` is on a primary that has standbys."""
    return backend.target.lease.expiry < math.inf and not backend.target.is_standby


def can_outlast_backend(session: "Session", backend: "Backend") -> bool:
    """Return whether `session` is between transactions, and the gateway has all of its state."""
    is_quiet = backend.is_idle() and not (backend.unreceived_bytes or backend.is_cancelling)
    is_saved = session.state and session.statements.is_complete and session.state.is_saved(backend)
    return is_quiet and bool(is_saved)


def build_loss_error(session: "Session", backend: "Backend", cause: str) -> FatalError:
    """Return an error that invites a retry only if nothing of the transaction can be committed."""
    if can_fail_over(backend) and not backend.is_cancelling:
        if backend.is_idle():
            reason = session.obstacle or "state that may have changed since it was last read"
            message = f"{cause}, and the session cannot follow because of {reason}; reconnect"
            return FatalError(SqlState.ADMIN_SHUTDOWN, message)
        if not may_have_committed(session, backend):
            message = f"{cause}, so the transaction is rolled back; reconnect and retry it"
            return FatalError(SqlState.SERIALIZATION_FAILURE, message)
        cause += ", and the outcome of the last statement is unknown"
    return FatalError(SqlState.CONNECTION_FAILURE, cause)


def may_have_committed(session: "Session", backend: "Backend") -> bool:
    """Return whether a request that `backend` has not answered can commit."""
    if len(backend.unanswered_writes) >= MAX_UNANSWERED_WRITE_COUNT or backend.unsent_bytes:
        return True
    is_in_block = backend.status != STATUS_IDLE
    for text in _list_executed_texts(session, b"".join(backend.unanswered_writes)):
        if not text or can_end_transaction(text := text.lower()):
            return True
        if not (is_in_block := is_in_block or begins_transaction(text)):
            return True
    return False


def _list_executed_texts(session: "Session", requests: bytes) -> Iterator[bytes]:
    """Yield the SQL that `requests` can run, or an empty text for any that is unknown."""
    parsed_texts: dict[bytes, bytes] = {}
    portal_names, recorded_names, offset = set(), set(), 0
    while offset + HEADER_BYTES <= len(requests):
        kind, length = unpack_header(requests, offset)
        body = requests[offset + HEADER_BYTES : offset + 1 + length]
        first, second, *_ = *body.split(b"\0", 2), b""
        offset += 1 + length
        if kind == QUERY:
            yield first
        elif kind == PARSE and first not in recorded_names:
            parsed_texts[first] = second
        elif kind == BIND:
            portal_names.add(first)
            recorded_text = session.statements.get_text(second)
            if second in parsed_texts:  # A Parse that fails leaves the recorded statement.
                yield parsed_texts[second]
                yield recorded_text or parsed_texts[second]
            else:
                recorded_names.add(second)
                yield recorded_text
        elif kind in (FUNCTION_CALL, PARSE) or (kind == EXECUTE and first not in portal_names):
            yield b""
