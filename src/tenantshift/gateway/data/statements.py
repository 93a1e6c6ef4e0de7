"""Follows a client's prepared statements, so that they can be prepared again on another backend.

A backend serves one client between two resets, so a statement keeps its name. It is prepared on a
new backend just before the first message that names it. The schema may have changed meanwhile, so
it gets its first parameter types, and its result columns are compared with the first ones.
"""

import re
from collections import deque
from typing import NamedTuple

from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.errors import FatalError, SqlState
from tenantshift.gateway.data.messages import (
    BIND,
    CLOSE,
    DESCRIBE,
    HEADER_BYTES,
    MAX_NAME_BYTES,
    PARSE,
    QUERY,
    build_message,
    read_string,
)

MAX_STATEMENT_BYTES = 1 << 20
MAX_TOTAL_BYTES = 4 << 20
"""A client keeps its backend once a named statement exceeds this limit or the previous one."""
MAX_UNANSWERED_COUNT = 200_000
"""Maximum number of Parse, Describe and Close messages whose replies are outstanding.

The gateway's own count too, and it adds one to most of a pipeline's Parse messages.
"""

_ENTRY_OVERHEAD_BYTES = 200
_DEFINING_KINDS = frozenset((QUERY, PARSE, DESCRIBE, CLOSE))
_STATEMENT_TYPE = ord("S")
_find_names_and_types = re.compile(rb"([^\0]*)\0.{6}(.{10}).{2}", re.DOTALL).findall
_match_deallocation = re.compile(
    rb"\s*(?:/\*[^*]*\*/\s*)?"
    rb'(?:DEALLOCATE\s+(?:PREPARE\s+)?|DISCARD\s+(?=ALL\b))(?:ALL\b|"([^"\0]+)"|(\w+))',
    re.IGNORECASE,
).match


_Request = tuple[int, bytes | None, bytes, bool]
"""A Parse or Close message whose reply is outstanding. A named tuple would cost 0.4 µs more.

Its fields are the batch index; the name, or None if no statement changes; the Parse message to
record, or nothing if the name is to be forgotten; and whether the gateway has injected it.
"""


class _Description(NamedTuple):
    """A Describe message for a statement, whose replies are outstanding."""

    batch_index: int
    name: bytes
    is_injected: bool
    is_replay: bool = False


def _read_name(data: bytes, start: int, end: int) -> bytes:
    """Return the statement name at `start`, truncated as by PostgreSQL."""
    return read_string(data, start, end)[:MAX_NAME_BYTES]


def _get_cost(definition: bytes) -> int:
    return len(definition) + _ENTRY_OVERHEAD_BYTES if definition else 0


class StatementRegistry:
    def __init__(self) -> None:
        self.requests: deque[_Request] = deque()
        self.descriptions: deque[_Description] = deque()
        self.described: _Description | None = None
        """The Describe whose RowDescription or NoData is the next reply."""
        self.inspected_kinds = _DEFINING_KINDS
        """The types of the requests that `inspect_request` must see."""
        self.suffix = b""
        """The messages to send after the inspected one. The sender clears this."""
        self.is_complete = True
        """False once a named statement has not been recorded."""
        self._definitions: dict[bytes, bytes] = {}  # Parse messages, by name
        self._result_hashes: dict[bytes, int] = {}  # of each statement's first result columns
        self._missing_names: set[bytes] = set()  # that the current backend lacks
        self._changes: dict[bytes, int] = {}
        """By missing name: the batch of an unanswered replay or Close, which an error can skip."""
        self._is_deallocating = False
        """Whether a `DEALLOCATE ALL` or `DISCARD ALL` may precede the next replay unanswered."""
        self._byte_count = 0

    def mark_backend_changed(self) -> None:
        self._missing_names = set(self._definitions)
        if self._missing_names:
            self.inspected_kinds = _DEFINING_KINDS | {BIND}

    def forget_statements(self) -> None:
        """Apply `DEALLOCATE ALL` or `DISCARD ALL`, which keep the unnamed statement."""
        for name in self._definitions.keys() - {b""}:
            self._forget_statement(name)

    def inspect_request(
        self, kind: int, data: bytes, offset: int, end: int, backend: Backend
    ) -> bytes | None:
        """Return the messages to send before `data[offset:end]`, or None if it must wait.

        `end` exceeds the length of `data` if the message is streamed.
        """
        start, batch_index = offset + HEADER_BYTES, backend.sent_batch_count
        if kind == BIND:
            if self._missing_names:
                start += len(read_string(data, start, end)) + 1
                return self._replay_statement(_read_name(data, start, end), backend)
            self.inspected_kinds = _DEFINING_KINDS
        elif kind == PARSE:
            name = _read_name(data, start, end)
            # The server must refuse a duplicate name.
            prefix = self._replay_statement(name, backend) if name else self._drop_unnamed(backend)
            if prefix is None:
                return None
            prefix += self._inspect_text(data, data.index(0, start) + 1, end, batch_index)
            self._add_parse(name, data[offset:end] if end <= len(data) else b"", batch_index)
            return prefix
        elif kind == QUERY:
            if b"" in self._definitions:  # A Query destroys the unnamed statement.
                self._forget_statement(b"")
            prefix = self._inspect_text(data, start, end, batch_index)
            if self.requests:  # An unanswered Parse may still define it.
                self._add_request((batch_index, b"", b"", False))
            return prefix
        elif kind in (DESCRIBE, CLOSE):
            is_statement = start < end and data[start] == _STATEMENT_TYPE
            subject = _read_name(data, start + 1, end) if is_statement else None
            if kind == DESCRIBE:
                return b"" if subject is None else self._add_describe(subject, backend)
            if subject is not None and not self._reserve_change(subject, batch_index):
                return None
            prefix = self._drop_unnamed(backend) if subject == b"" else b""
            self._add_request((batch_index, subject, b"", False))
            return prefix
        return b""

    def complete_request(self) -> bool:
        """Apply a ParseComplete or CloseComplete. Return whether the client must not see it."""
        if not self.requests:
            return False
        _, name, definition, is_injected = self._pop_request()
        if name is None:
            return is_injected
        if is_injected:
            self._missing_names.discard(name)
        else:
            self._forget_statement(name)
            if definition:
                self._definitions[name] = definition
        return is_injected

    def record_parameter_types(self, body: bytes) -> bool:
        """Apply a ParameterDescription. Return whether the client must not see it."""
        if not self.descriptions:
            return False
        self.described = _, name, is_injected, is_replay = self.descriptions.popleft()
        if (definition := self._definitions.get(name)) and not is_replay:
            query_end = definition.index(0, definition.index(0, HEADER_BYTES) + 1) + 1
            self._definitions[name] = build_message(
                PARSE, definition[HEADER_BYTES:query_end] + body
            )
            self._byte_count += len(self._definitions[name]) - len(definition)
        return is_injected

    def check_result_types(self, fields: bytes) -> bool:
        """Apply the reply that ends `described`. Return whether the client must not see it."""
        assert self.described
        (_, name, is_injected, is_replay), self.described = self.described, None
        if name in self._definitions:
            result_hash = hash(tuple(_find_names_and_types(fields)))
            if is_replay and self._result_hashes.get(name, result_hash) != result_hash:
                message = "the result type of a prepared statement has changed; reconnect"
                raise FatalError(SqlState.CONNECTION_FAILURE, message)
            self._result_hashes[name] = result_hash
        return is_injected

    def discard_requests(self, finished_batch_count: int) -> None:
        """Drop the requests that finished batches have not answered, because of an error."""
        self.described = None
        while self.descriptions and self.descriptions[0].batch_index < finished_batch_count:
            self.descriptions.popleft()
        is_skipped = False  # Only the first unanswered request can have reached the server.
        while self.requests and self.requests[0][0] < finished_batch_count:
            _, name, definition, is_injected = self._pop_request()
            self._byte_count -= _get_cost(definition)
            # A Query or a failed Parse destroys the unnamed statement.
            if name == b"" and not (is_injected or is_skipped):
                self._forget_statement(name)
            is_skipped = True

    def _pop_request(self) -> _Request:
        batch_index, name, _, _ = request = self.requests.popleft()
        if self._changes and name is not None and self._changes.get(name) == batch_index:
            del self._changes[name]
        return request

    def _forget_statement(self, name: bytes) -> None:
        if definition := self._definitions.pop(name, None):
            self._byte_count -= _get_cost(definition)
            self._result_hashes.pop(name, None)
            self._missing_names.discard(name)

    def _check_unanswered_count(self) -> None:
        if len(self.requests) + len(self.descriptions) >= MAX_UNANSWERED_COUNT:
            message = f"more than {MAX_UNANSWERED_COUNT} messages about statements are unanswered"
            raise FatalError(SqlState.LIMIT_EXCEEDED, message)

    def _add_request(self, request: _Request) -> None:
        self._check_unanswered_count()
        self.requests.append(request)

    def _add_describe(self, name: bytes, backend: Backend) -> bytes | None:
        self._check_unanswered_count()
        if (prefix := self._replay_statement(name, backend)) is not None:
            self.descriptions.append(_Description(backend.sent_batch_count, name, False))
        return prefix

    def _reserve_change(self, name: bytes, batch_index: int) -> bool:
        """Return False if `name` is missing, and an earlier batch's change of it is unanswered."""
        is_missing = name in self._missing_names
        return not is_missing or self._changes.setdefault(name, batch_index) == batch_index

    def _drop_unnamed(self, backend: Backend) -> bytes | None:
        """Return the messages to send before a Parse or Close of the unnamed statement, or None.

        Within a batch, a placeholder's reply shows that no earlier error has skipped the message.
        """
        if not backend.is_batch_open:
            self._forget_statement(b"")
        elif not self._reserve_change(b"", backend.sent_batch_count):
            return None
        elif self.requests or b"" in self._definitions:
            return self._inject_placeholder(b"", backend.sent_batch_count)
        return b""

    def _add_parse(self, name: bytes, definition: bytes, batch_index: int) -> None:
        """`definition` is empty if the message is streamed."""
        cost = _get_cost(definition)
        if cost and self._byte_count + cost <= MAX_TOTAL_BYTES:
            self._byte_count += cost
        else:
            definition, self.is_complete = b"", self.is_complete and not name
        self._add_request((batch_index, name, definition, False))
        if name and definition:  # pgjdbc describes only a portal, and relies on that later.
            self.suffix = self._inject_describe(name, batch_index, is_replay=False)

    def _replay_statement(self, name: bytes, backend: Backend) -> bytes | None:
        if name not in self._missing_names:
            return b""
        if name and self._is_deallocating:
            if not backend.has_known_outcome():
                return None
            self._is_deallocating = False
        batch_index = backend.sent_batch_count
        if name in self._changes:
            return b"" if self._changes[name] == batch_index else None
        self._changes[name] = batch_index
        self._add_request((batch_index, name, b"", True))
        if name not in self._result_hashes:
            return self._definitions[name]
        return self._definitions[name] + self._inject_describe(name, batch_index, is_replay=True)

    def _inject_describe(self, name: bytes, batch_index: int, is_replay: bool) -> bytes:
        self.descriptions.append(_Description(batch_index, name, True, is_replay))
        return build_message(DESCRIBE, b"S%s\0" % name)

    def _inspect_text(self, data: bytes, start: int, end: int, batch_index: int) -> bytes:
        """Give a `DEALLOCATE` something to remove, and note a deallocation of all statements."""
        if not (match := _match_deallocation(data, start, end)):
            return b""
        if match.lastindex is None:
            self._is_deallocating = True
            return b""
        name = match[1] or match[2].lower()
        needs_placeholder = name in self._missing_names and name not in self._changes
        self._forget_statement(name)
        return self._inject_placeholder(name, batch_index) if needs_placeholder else b""

    def _inject_placeholder(self, name: bytes, batch_index: int) -> bytes:
        """Return the Parse of an empty query, which cannot fail."""
        self._add_request((batch_index, None, b"", True))
        return build_message(PARSE, name + b"\0\0\0\0")
