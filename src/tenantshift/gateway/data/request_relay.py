"""Relays a client's requests to its backend, and holds those that may not start yet."""

from typing import TYPE_CHECKING

from tenantshift.gateway.data.backend import BARRIER, Backend
from tenantshift.gateway.data.errors import FatalError, ProtocolError
from tenantshift.gateway.data.messages import (
    BIND,
    CLOSE,
    CLOSE_COMPLETE,
    COPY_DATA,
    COPY_DONE,
    COPY_FAIL,
    DESCRIBE,
    EXECUTE,
    FLUSH,
    FUNCTION_CALL,
    HEADER_BYTES,
    MAX_REQUEST_LENGTHS,
    PARSE,
    QUERY,
    SYNC,
    SYNC_MESSAGE,
    TERMINATE,
    build_message,
    unpack_header,
)
from tenantshift.gateway.data.primary_loss import (
    MAX_UNANSWERED_WRITE_COUNT,
)
from tenantshift.gateway.data.statements import MAX_STATEMENT_BYTES
from tenantshift.gateway.data.transfer import (
    end_prologue,
)
from tenantshift.gateway.interface import get_boot_time

if TYPE_CHECKING:
    from tenantshift.gateway.data.session import Session

PREFIX_BYTES = 16 << 10
"""A longer message is streamed once this much of it has arrived."""

BATCH_END_KINDS = frozenset((QUERY, SYNC, FUNCTION_CALL))
_SIMPLE_KINDS = frozenset((QUERY, FUNCTION_CALL))
_TEXT_KINDS = frozenset((QUERY, PARSE, FUNCTION_CALL))
_COPY_KINDS = frozenset((COPY_DATA, COPY_DONE, COPY_FAIL))
_EXECUTION = build_message(EXECUTE, bytes(5)) + SYNC_MESSAGE
_USUAL_ENDINGS = (build_message(DESCRIBE, b"P\0") + _EXECUTION, _EXECUTION)
"""Drivers end a batch with these. Only the Sync changes the gateway's state."""
_MAX_ENDING_BYTES = len(_USUAL_ENDINGS[0])


def relay_requests(session: "Session", data: bytes) -> None:
    backend, statements = session.backend, session.statements
    scanner = session.state and session.state.scanner
    size, start = len(data), 0
    parts: list[bytes] = []
    offset, failure, probe = 0, None, b""
    if backend:
        offset, backend.unsent_bytes = backend.unsent_bytes, 0
        if offset and scanner and scanner.stream_tail:
            scanner.scan_part(data[:offset], is_last=offset <= size)
    is_held = is_terminated = False
    try:
        while offset + HEADER_BYTES <= size:
            kind, length = unpack_header(data, offset)
            if not 4 <= length <= MAX_REQUEST_LENGTHS[kind]:
                raise ProtocolError(f"invalid message of type {kind} and length {length}")
            end = offset + length + 1
            if end > size:
                is_text = kind == PARSE or (kind == QUERY and scanner)
                is_recorded = is_text and length < MAX_STATEMENT_BYTES
                required_bytes = length + 1 if is_recorded else min(length + 1, PREFIX_BYTES)
                if size - offset < required_bytes:
                    session.required_bytes = required_bytes
                    break
            if is_terminated := kind == TERMINATE:
                break
            if backend is None or not backend.is_batch_open or backend.is_count_uncertain:
                is_report = session.tenant.reports is not None and _hold_report(
                    session, data, offset
                )
                if is_held := is_report or not _admit_request(session, kind):
                    break
                backend, scanner = session.backend, session.state and session.state.scanner
            assert backend
            if backend.is_copy_in or backend.is_count_uncertain:
                replacement = _follow_copy(backend, kind, data, offset, end)
                if replacement is not None:
                    parts += data[start:offset], replacement
                    start = end
                offset = end
                continue
            if backend.is_batch_open and kind in _SIMPLE_KINDS:
                if is_held := not backend.has_known_outcome():
                    probe = backend.start_probe()
                    break
                if backend.has_failed:  # The server skips it, and sends no ReadyForQuery.
                    offset = end
                    continue
            if scanner:
                if kind in _TEXT_KINDS:
                    body = data[offset + HEADER_BYTES : end]
                    scanner.scan_message(kind, body, end > size, backend.is_batch_open)
                elif kind == BIND and scanner.stateful_statements:
                    scanner.scan_bind(data[offset + HEADER_BYTES : end])
            if kind in statements.inspected_kinds:
                if session.relation_oids.former_oids and kind in (QUERY, PARSE):
                    session.relation_oids.inspect_statement(data[offset:end])
                prefix = statements.inspect_request(kind, data, offset, end, backend)
                if is_held := prefix is None:
                    probe, statements.suffix = statements.suffix + backend.start_probe(), b""
                    break
                if prefix:
                    parts += data[start:offset], prefix
                    start = offset
                if statements.suffix:
                    parts += data[start:end], statements.suffix
                    start, statements.suffix = end, b""
            if kind in BATCH_END_KINDS:
                backend.sent_batch_count += 1
                backend.sent_close_count = 0
                backend.is_batch_open, backend.last_request_kind = False, kind
            elif kind != FLUSH and kind not in _COPY_KINDS:
                backend.is_batch_open, backend.last_request_kind = True, kind
                if kind == CLOSE:
                    backend.sent_close_count += 1
                elif size - end <= _MAX_ENDING_BYTES and data[end:] in _USUAL_ENDINGS:
                    end = size - HEADER_BYTES
            elif backend.is_batch_open and kind in (COPY_DONE, COPY_FAIL):
                backend.ended_copy_counts[backend.sent_batch_count] += 1
            offset = end
    except FatalError as error:  # The earlier messages are sent, so the stream stays aligned.
        failure = error
    if offset < size:
        session.buffer += data[offset:]
        data = data[:offset]
        session.update_reading()
    session.stalled_since = None if is_held or offset == size else get_boot_time()
    if backend := session.backend:
        if offset > size:
            backend.unsent_bytes = offset - size
        if data and len(backend.unanswered_writes) < MAX_UNANSWERED_WRITE_COUNT:
            backend.unanswered_writes.append(data)
        if parts or data:
            backend.send_bytes(b"".join((*parts, data[start:])) if parts else data)
        if probe:
            backend.send_bytes(probe)
        if not session.is_pinned and backend.sent_batch_count == backend.finished_batch_count:
            session.release_idle_backend(backend)
    if failure:
        session.end_with_error(failure, is_backend_reusable=False)
    elif is_terminated:
        session.close()


def _hold_report(session: "Session", data: bytes, offset: int) -> bool:
    """Return whether the batch at `offset` begins a report that must wait for the cutover."""
    backend, reports = session.backend, session.tenant.reports
    if not reports or session.exchange or (backend and backend.is_copy_in):
        return False
    if (prologue := reports.inspect_batch(session, data, offset)) is None:
        return False
    session.held_since = session.held_since or get_boot_time()
    if backend and not backend.is_idle():
        session.prologue = prologue
        session.start_exchange(end_prologue)
    return True


def _admit_request(session: "Session", kind: int) -> bool:
    """Return whether a message outside a batch may be sent now, and attach a backend if so."""
    backend = session.backend
    if backend is None or backend.is_idle():
        return session.start_transaction(backend)
    if backend.awaited_barrier_kind:
        return False
    if backend.is_copy_in or backend.is_count_uncertain or backend.is_answered():
        return True
    # The unanswered batches decide whether a COPY or a transaction is in progress.
    reads = session.standby_reads
    is_outdated = reads and backend.target.is_standby and reads.is_misplaced(backend)
    return kind not in _COPY_KINDS and not (session.tenant.is_paused or is_outdated)


def _follow_copy(backend: Backend, kind: int, data: bytes, offset: int, end: int) -> bytes | None:
    """Apply a request during or after `COPY FROM STDIN`, and return its replacement, if any.

    The server ignores a Sync that it reads during the COPY. Whether it read the one that followed
    the statement depends on when an error occurred, so a barrier ends the doubt about the count.
    """
    if kind in _COPY_KINDS or kind == FLUSH:
        backend.is_copy_in = backend.is_copy_in and kind in (COPY_DATA, FLUSH)
        return None
    if kind != SYNC:
        raise ProtocolError(f"unexpected message type {kind} during COPY from stdin")
    if backend.is_copy_in:
        return b""
    backend.sent_batch_count += 2
    backend.awaited_barrier_kind = CLOSE_COMPLETE
    return data[offset:end] + BARRIER
