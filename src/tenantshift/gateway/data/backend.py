"""A connection to a server: the state of its protocol, and the relay of its replies."""

import asyncio
from collections import Counter
from collections.abc import Callable, Hashable
from typing import TYPE_CHECKING

from tenantshift.concurrency.tasks import discard_future
from tenantshift.gateway.data.connection import MAX_BUFFER_BYTES, MAX_SLICE_BYTES
from tenantshift.gateway.data.errors import FatalError, ProtocolError, SqlState, TerminationError
from tenantshift.gateway.data.messages import (
    BIND_COMPLETE,
    CLOSE,
    CLOSE_COMPLETE,
    COMMAND_COMPLETE,
    COPY_DATA,
    COPY_IN_RESPONSE,
    DATA_ROW,
    ERROR_RESPONSE,
    FLUSH,
    HEADER_BYTES,
    MAX_SMALL_MESSAGE_BYTES,
    NO_DATA,
    NOTICE_RESPONSE,
    NOTIFICATION,
    PARAMETER_DESCRIPTION,
    PARAMETER_STATUS,
    PARSE_COMPLETE,
    READY_FOR_QUERY,
    ROW_DESCRIPTION,
    STATUS_IDLE,
    SYNC,
    SYNC_MESSAGE,
    TERMINATE,
    build_error,
    build_message,
    parse_error,
    parse_parameter_status,
    unpack_header,
)
from tenantshift.gateway.data.own_statements import MAX_INSPECTED_MESSAGE_BYTES, ServerConnection
from tenantshift.gateway.data.primary_loss import (
    build_loss_error,
    can_fail_over,
    may_have_committed,
)
from tenantshift.gateway.interface import TenantTarget, get_boot_time
from tenantshift.protocol.errors import TenantshiftError

if TYPE_CHECKING:
    from tenantshift.gateway.data.session import Session

EXIT_TIMEOUT_SECONDS = 5.0
"""Maximum time for which a closed backend counts toward the limits while its process exits."""
ABANDONED_STATEMENT_SECONDS = 60.0
"""Time for which a statement may continue after its client has left."""
UNCONFIRMED_OUTCOME = FatalError(
    SqlState.CONNECTION_FAILURE, "the outcome of the cancelled statement could not be confirmed"
)
_CLOSE_OF_NO_PORTAL = build_message(CLOSE, b"Ptenantshift barrier\0")
BARRIER = _CLOSE_OF_NO_PORTAL + SYNC_MESSAGE
"""Messages that change nothing, and whose replies show that all earlier ones have arrived."""

_INSPECTED_KINDS = frozenset(
    (READY_FOR_QUERY, COMMAND_COMPLETE, ROW_DESCRIPTION, PARAMETER_DESCRIPTION, PARAMETER_STATUS)
)
_OPAQUE_KINDS = frozenset((DATA_ROW, COPY_DATA, BIND_COMPLETE))
_RESULT_DESCRIPTION_KINDS = frozenset((ROW_DESCRIPTION, NO_DATA))
_COMPLETION_KINDS = frozenset((PARSE_COMPLETE, CLOSE_COMPLETE))
_ABANDONED_WAIT_FIELD = b"\0RSyncRepWaitForLSN\0"  # The routine's name is never translated.
_TERMINATION_FIELDS = b"\0VFATAL\0C57P01\0"
_DEALLOCATION_TAGS = (b"DEALLOCATE ALL\0", b"DISCARD ALL\0")
_STATEMENT_TAGS = (b"PREPARE\0", b"DEALLOCATE\0", b"DO\0")
_PREPARATION_TAG = b"PREPARE TRANSACTION\0"
_LOAD_TAG = b"LOAD\0"
_INSPECTED_TAG_INITIALS = frozenset(b"DPL")
_MESSAGE_KINDS = frozenset((NOTICE_RESPONSE, ERROR_RESPONSE, NOTIFICATION))
_CHANGED_RESULT_ERROR = build_error(  # Drivers prepare again after an error of this routine.
    "ERROR",
    SqlState.FEATURE_NOT_SUPPORTED,
    "cached plan must not change result type",
    routine="RevalidateCachedQuery",
)


def _is_short_message(kind: int, length: int) -> bool:
    """Return whether a notice, an error or a notification is inspected. Others are streamed."""
    return kind in _MESSAGE_KINDS and length <= MAX_SMALL_MESSAGE_BYTES


class Backend(ServerConnection):
    """`key` is equal for backends whose logins are interchangeable."""

    __slots__ = (
        "_completed_close_count", "_discarded_bytes", "_is_commit_confirmed", "_lease_wait",
        "_notifications", "_probe_close_counts", "awaited_barrier_kind", "cancel_key",
        "ended_copy_counts", "exit", "finished_batch_count", "granted_at", "has_failed",
        "is_batch_open", "is_cancelling", "is_clean", "is_copy_in", "is_count_uncertain",
        "is_pooled", "is_retired", "key", "last_request_kind", "on_retired", "owner", "parameters",
        "released_at", "sent_batch_count", "sent_close_count", "session", "started_at", "status",
        "target", "unanswered_writes", "unreceived_bytes", "unsent_bytes",
    )  # fmt: skip

    def __init__(self, target: TenantTarget, key: Hashable) -> None:
        super().__init__()
        self.target = target
        self.key = key
        self.started_at = self.granted_at = self.released_at = get_boot_time()
        self.session: Session | None = None
        self.owner: Session | None = None
        """The client that may use the backend again without a reset."""
        self.is_clean = True
        """Whether no client has used the backend since its start or its last reset."""
        self.is_pooled = False
        self.is_retired = False
        self.on_retired: Callable[[Backend], None] = lambda _: None
        self.exit: asyncio.Future[None] = asyncio.get_running_loop().create_future()

        # A batch ends with a Query, FunctionCall or Sync, and gets one ReadyForQuery.
        self.sent_batch_count = self.finished_batch_count = 0
        self.is_batch_open = False
        self.last_request_kind = 0
        self.sent_close_count = 0  # in the open batch
        self._completed_close_count = 0  # since the last ReadyForQuery
        self._probe_close_counts: set[int] = set()  # `sent_close_count` at each unanswered probe
        self.unsent_bytes = 0  # of a request that is being streamed
        self.unanswered_writes: list[bytes] = []
        """The client's first requests since `is_answered` was last true."""
        self.is_copy_in = False
        self.ended_copy_counts = Counter[int]()
        """By batch index: the copies that the client has ended before their CopyInResponse."""
        self.is_count_uncertain = False
        """Whether a Sync is unanswered that the server may have ignored during a COPY."""
        self.awaited_barrier_kind = 0  # the type of the next reply to `BARRIER`, if it was sent
        self.is_cancelling = False
        self.has_failed = False  # since the last ReadyForQuery
        self.unreceived_bytes = 0  # of a reply that is being streamed
        self._lease_wait: asyncio.Task[None] | None = None
        self._is_commit_confirmed = False
        self._discarded_bytes = 0

    @property
    def pid(self) -> int:
        return int.from_bytes(self.cancel_key[:4])

    def is_answered(self) -> bool:
        """Return whether the client has received every reply to what it has sent."""
        return self.sent_batch_count == self.finished_batch_count and not self.is_batch_open

    def is_idle(self) -> bool:
        """Return whether the backend is between transactions, and no request is under way."""
        return (
            self.sent_batch_count == self.finished_batch_count
            and self.status == STATUS_IDLE
            and not (self.is_batch_open or self.unsent_bytes)
        )

    def is_reusable(self) -> bool:
        return self.is_idle() and not (self.buffer or self.unreceived_bytes or self.is_cancelling)

    def has_known_outcome(self) -> bool:
        """Return whether the replies show that each request so far has succeeded or failed."""
        if self.sent_batch_count != self.finished_batch_count:
            return False
        is_probe_answered = self.last_request_kind == FLUSH and not self._probe_close_counts
        return not self.is_batch_open or self.has_failed or is_probe_answered

    def start_probe(self) -> bytes:
        """Return the messages, if any, that the server needs for `has_known_outcome` to be true.

        The probe is a Close and a Flush, because a Sync would commit the open batch.
        """
        if self.sent_batch_count != self.finished_batch_count or self.last_request_kind == FLUSH:
            return b""
        self.sent_close_count += 1
        self._probe_close_counts.add(self.sent_close_count)
        self.last_request_kind = FLUSH
        return _CLOSE_OF_NO_PORTAL + build_message(FLUSH)

    def retire(self, timeout_seconds: float = EXIT_TIMEOUT_SECONDS) -> None:
        """End the connection. The server rolls back an open transaction or batch.

        A statement that still runs after `timeout_seconds` is ended by the server's own check of
        the connection.
        """
        was_retired = self.is_retired
        self._mark_retired()
        # The server would take a Terminate for the rest of an incomplete request.
        if self.unsent_bytes or not self.is_connected():
            self.abort()
            return
        timer = asyncio.get_running_loop().call_later(timeout_seconds, self.abort)
        self.exit.add_done_callback(lambda _: timer.cancel())
        if not was_retired:
            self.buffer.clear()
            self.send_bytes(build_message(TERMINATE))
            self.update_reading()

    def abort(self) -> None:
        self._mark_retired()
        if self.is_connected():
            self.transport.abort()
        # uvloop closes the transport of a cancelled connection attempt without `connection_lost`.
        if not self.exit.done():
            self.exit.set_result(None)

    def _mark_retired(self) -> None:
        if not self.is_retired:
            self.is_retired, self.owner = True, None
            if session := self.session:
                cause = "the connection to the server has ended"
                session.handle_backend_loss(self, build_loss_error(session, self, cause))
            if self._lease_wait:
                discard_future(self._lease_wait)
            self.on_retired(self)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if self.is_retired:
            self.transport.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.abort()

    def data_received(self, data: bytes) -> None:
        session = self.session
        if len(data) > MAX_SLICE_BYTES:
            self.receive_in_slices(data)
        elif session is None:
            self._receive_detached(data)
        # The lease is checked after the reply has arrived, so it covers the statement's snapshot.
        elif self.buffer or self.is_cancelling or self.target.lease.expiry < get_boot_time():
            self.buffer += data
            self.flush_replies()
        else:
            self._relay_replies(session, data)

    def _receive_detached(self, data: bytes) -> None:
        if self.is_retired:
            self._discarded_bytes += len(data)
            if self._discarded_bytes > MAX_BUFFER_BYTES:
                self.abort()
        elif self.is_pooled:  # The server is ending it, or its former client used LISTEN.
            self.retire()
        else:
            self.store_input(data)

    def flush_replies(self) -> None:
        """Relay the buffered replies, unless a cancellation or an expired lease holds them."""
        if self.session and self.buffer and not self.is_cancelling:
            if self.target.lease.expiry < get_boot_time():
                if self._lease_wait is None or self._lease_wait.done():
                    self._lease_wait = asyncio.create_task(self._wait_for_lease())
                    self._lease_wait.add_done_callback(discard_future)
            elif len(self.buffer) >= self.required_bytes:
                self._relay_replies(self.session, self.take_buffer())
        self.update_reading()

    async def _wait_for_lease(self) -> None:
        await self.target.lease.wait_until_valid()
        self._lease_wait = None
        self.flush_replies()

    def _relay_replies(self, session: "Session", data: bytes) -> None:
        size, start, offset = len(data), 0, self.unreceived_bytes
        last_header_offset, throttle = size - HEADER_BYTES, session.tenant.throttle
        parts: list[bytes] = []
        try:
            while offset <= last_header_offset:
                kind, length = unpack_header(data, offset)
                if kind in _OPAQUE_KINDS:
                    offset += length + 1
                    continue
                end = offset + length + 1
                if end > size and (kind in _INSPECTED_KINDS or _is_short_message(kind, length)):
                    if length > MAX_INSPECTED_MESSAGE_BYTES:
                        raise ProtocolError(f"the server sent a message of {kind=} and {length=}")
                    self.required_bytes = length + 1
                    break
                if throttle and throttle.should_hold_reply(self, kind, data, offset):
                    break
                if kind == COMMAND_COMPLETE:
                    if length > 4 and data[offset + HEADER_BYTES] in _INSPECTED_TAG_INITIALS:
                        self._inspect_tag(session, data[offset + HEADER_BYTES : end])
                elif kind not in _MESSAGE_KINDS:
                    if self._inspect_reply(session, kind, data, offset, end):
                        parts.append(data[start:offset])
                        start = end
                elif kind == NOTICE_RESPONSE and _is_short_message(kind, length):
                    if _ABANDONED_WAIT_FIELD in data[offset:end] and self._hold_commit(session):
                        break
                elif kind == NOTIFICATION and _is_short_message(kind, length):
                    body = data[offset + HEADER_BYTES : end]
                    parts += data[start:offset], self._build_notification(session, body)
                    start = end
                elif kind == ERROR_RESPONSE and (
                    replacement := self._inspect_error(session, data[offset:end])
                ):
                    parts += data[start:offset], replacement
                    start = end
                offset = end
        except FatalError as error:
            session.send_bytes(b"".join((*parts, data[start:offset])))
            self.unreceived_bytes = 0
            if isinstance(error, TerminationError):
                session.handle_backend_loss(self, error)
            else:
                session.end_with_error(error, is_backend_reusable=False)
            return
        if offset < size:
            self.buffer += data[offset:]
            data, self.unreceived_bytes = data[:offset], 0
        else:
            self.unreceived_bytes = offset - size
        session.send_bytes(b"".join((*parts, data[start:])) if parts else data)
        if session.buffer or not session.is_pinned:
            session.continue_after_replies(self)

    def _inspect_reply(
        self, session: "Session", kind: int, data: bytes, offset: int, end: int
    ) -> bool:
        """Update the state. Return whether the reply answers one of the gateway's own messages."""
        statements = session.statements
        if kind == READY_FOR_QUERY:
            if end != offset + HEADER_BYTES + 1:
                raise ProtocolError("the server sent a malformed ReadyForQuery")
            is_barrier = self.awaited_barrier_kind == READY_FOR_QUERY
            self.status, self.has_failed = data[end - 1], False
            if self.ended_copy_counts:
                self.ended_copy_counts.pop(self.finished_batch_count, None)
            self.finished_batch_count += 1
            self._completed_close_count = 0
            if self._probe_close_counts:
                self._probe_close_counts.clear()
            if is_barrier:
                self.finished_batch_count, self.awaited_barrier_kind = self.sent_batch_count, 0
            if self.finished_batch_count == self.sent_batch_count:
                self.is_count_uncertain = self.is_copy_in = False
                if not (self.is_batch_open or self.unsent_bytes):
                    self.unanswered_writes.clear()
            if statements.requests or statements.descriptions or statements.described:
                statements.discard_requests(self.finished_batch_count)
            return is_barrier
        if kind == self.awaited_barrier_kind:
            self.awaited_barrier_kind = READY_FOR_QUERY
            return True
        if kind == CLOSE_COMPLETE:
            self._completed_close_count += 1
            if self._completed_close_count in self._probe_close_counts:
                self._probe_close_counts.remove(self._completed_close_count)
                return True
        if kind in _RESULT_DESCRIPTION_KINDS:
            fields = data[offset + HEADER_BYTES + 2 : end]
            if statements.described and statements.record_result_types(fields):
                return True
            session.relation_oids.inspect_description(fields)
        elif kind in _COMPLETION_KINDS:
            return statements.complete_request()
        elif kind == PARAMETER_DESCRIPTION:
            return statements.record_parameter_types(data[offset + HEADER_BYTES : end])
        elif kind == PARAMETER_STATUS:
            name, value = parse_parameter_status(data[offset + HEADER_BYTES : end])
            self.parameters[name] = value
            statements.apply_parameter_change(name)
            session.parameters.record_change(name, value)
        elif kind == COPY_IN_RESPONSE and self.ended_copy_counts[self.finished_batch_count]:
            self.ended_copy_counts[self.finished_batch_count] -= 1
        elif kind == COPY_IN_RESPONSE:
            self.is_copy_in, self.is_count_uncertain = True, self.last_request_kind == SYNC
        return False

    def _build_notification(self, session: "Session", body: bytes) -> bytes:
        """A client recognizes its own notifications by the PID that it got at its login."""
        is_own = session.state and body[:4] == self.cancel_key[:4]
        return build_message(NOTIFICATION, session.cancel_key[:4] + body[4:] if is_own else body)

    def flush_notifications(self, session: "Session") -> None:
        notifications, self._notifications = self._notifications, []
        for body in notifications:
            session.send_bytes(self._build_notification(session, body))

    def _inspect_error(self, session: "Session", message: bytes) -> bytes:
        """Update the state, and return what the client gets instead of `message`, if anything."""
        if session.obstacle and session.tenant.is_paused and self.is_idle():
            raise session.build_departure_error()  # The fence has terminated the backend.
        if _TERMINATION_FIELDS in message and can_fail_over(self):
            error = parse_error(message[HEADER_BYTES:])
            if self.is_idle():
                raise TerminationError(error.sqlstate, str(error))
            if may_have_committed(session, self):  # Its SQLSTATE would invite a retry.
                raise build_loss_error(session, self, str(error))
        self.is_copy_in, self.has_failed = False, True
        is_refusing, session.statements.is_refusing = session.statements.is_refusing, False
        return _CHANGED_RESULT_ERROR if is_refusing and b"\0C26000\0" in message else b""

    def _hold_commit(self, session: "Session") -> bool:
        """Return whether the warning of a cancelled wait for the standbys must be held.

        Any signal, such as `pg_cancel_backend`, can end that wait, and a success then follows.
        """
        is_confirmed, self._is_commit_confirmed = self._is_commit_confirmed, False
        if not is_confirmed:
            self.is_cancelling = True
            session.context.start_task(self._confirm_commit(session))
        return not is_confirmed

    async def _confirm_commit(self, session: "Session") -> None:
        try:
            await session.context.control.confirm_cancellation(self.target, self.pid, False)
        except TenantshiftError:
            session.end_with_error(UNCONFIRMED_OUTCOME)
        else:
            self.is_cancelling, self._is_commit_confirmed = False, True
            self.flush_replies()

    def _inspect_tag(self, session: "Session", tag: bytes) -> None:
        if tag == _PREPARATION_TAG:
            session.prepared_at = get_boot_time()
        elif tag in _DEALLOCATION_TAGS:
            session.statements.forget_statements()
        elif tag in _STATEMENT_TAGS:
            session.statements.is_outdated = True
        elif tag == _LOAD_TAG and session.state:
            session.state.scanner.add_obstacle("a library from LOAD")
