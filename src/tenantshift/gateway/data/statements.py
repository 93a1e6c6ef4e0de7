"""Follows a client's prepared statements, so that they can be prepared again on another backend.

A backend serves one client between two resets, so a statement keeps its name. It is prepared on a
new backend just before the first message that names it.
"""

import re
from collections import deque
from typing import NamedTuple

from tenantshift.gateway.data.errors import FatalError, SqlState
from tenantshift.gateway.data.messages import (
    BIND,
    CLOSE,
    DESCRIBE,
    HEADER_BYTES,
    PARSE,
    QUERY,
    build_message,
    read_string,
)

MAX_STATEMENT_BYTES = 1 << 20
MAX_TOTAL_BYTES = 4 << 20
"""A client keeps its backend once a named statement exceeds this limit or the previous one."""
MAX_UNANSWERED_COUNT = 100_000
"""Maximum number of Parse and Close messages whose replies are outstanding."""

_ENTRY_OVERHEAD_BYTES = 200
_STATEMENT_TYPE = ord("S")
_match_deallocation = re.compile(
    rb'\s*(?:/\*[^*]*\*/\s*)?DEALLOCATE\s+(?:PREPARE\s+)?(?:"([^"\0]+)"|(\w+))', re.IGNORECASE
).match


class _Request(NamedTuple):
    """A Parse or Close message whose reply is outstanding."""

    batch_index: int
    name: bytes | None  # None if the message changes no statement
    definition: bytes  # the Parse message to record; empty if the name is to be forgotten
    is_injected: bool


def _get_cost(definition: bytes) -> int:
    return len(definition) + _ENTRY_OVERHEAD_BYTES if definition else 0


class StatementRegistry:
    def __init__(self) -> None:
        self.requests: deque[_Request] = deque()
        self.is_complete = True
        """False once a named statement has not been recorded."""
        self._definitions: dict[bytes, bytes] = {}  # Parse messages, by name
        self._missing_names: set[bytes] = set()  # that the current backend lacks
        self._changes: dict[bytes, int] = {}
        """By missing name: the batch of an unanswered replay or Close, which an error can skip."""
        self._byte_count = 0

    def mark_backend_changed(self) -> None:
        self._missing_names = set(self._definitions)

    def forget_statements(self) -> None:
        """Apply `DEALLOCATE ALL` or `DISCARD ALL`."""
        for name in list(self._definitions):
            self._forget_statement(name)

    def inspect_request(
        self, kind: int, data: bytes, offset: int, end: int, batch_index: int
    ) -> bytes | None:
        """Return the messages to send before `data[offset:end]`, or None if it must wait.

        `end` exceeds the length of `data` if the message is streamed.
        """
        start = offset + HEADER_BYTES
        if kind == BIND:
            if self._missing_names:
                start += len(read_string(data, start, end)) + 1
                return self._replay_statement(read_string(data, start, end), batch_index)
        elif kind == PARSE:
            name = read_string(data, start, end)
            # The server must refuse a duplicate name.
            if (prefix := self._replay_statement(name, batch_index) if name else b"") is None:
                return None
            prefix += self._inspect_text(data, start + len(name) + 1, end, batch_index)
            self._add_parse(name, data[offset:end] if end <= len(data) else b"", batch_index)
            return prefix
        elif kind == QUERY:
            return self._inspect_text(data, start, end, batch_index)
        elif kind in (DESCRIBE, CLOSE):
            is_statement = start < end and data[start] == _STATEMENT_TYPE
            subject = read_string(data, start + 1, end) if is_statement else None
            if kind == DESCRIBE:
                return b"" if subject is None else self._replay_statement(subject, batch_index)
            is_missing = subject is not None and subject in self._missing_names
            if is_missing and self._changes.setdefault(subject or b"", batch_index) != batch_index:
                return None
            self._add_request(_Request(batch_index, subject, b"", False))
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

    def discard_requests(self, finished_batch_count: int) -> None:
        """Drop the requests that finished batches have not answered, because of an error."""
        while self.requests and self.requests[0].batch_index < finished_batch_count:
            _, name, definition, is_injected = self._pop_request()
            self._byte_count -= _get_cost(definition)
            if name == b"" and not is_injected:  # A failed Parse destroys the unnamed statement.
                self._forget_statement(name)

    def _pop_request(self) -> _Request:
        request = self.requests.popleft()
        if request.name is not None and self._changes.get(request.name) == request.batch_index:
            del self._changes[request.name]
        return request

    def _forget_statement(self, name: bytes) -> None:
        self._byte_count -= _get_cost(self._definitions.pop(name, b""))
        self._missing_names.discard(name)

    def _add_request(self, request: _Request) -> None:
        if len(self.requests) >= MAX_UNANSWERED_COUNT:
            message = f"more than {MAX_UNANSWERED_COUNT} Parse and Close messages are unanswered"
            raise FatalError(SqlState.LIMIT_EXCEEDED, message)
        self.requests.append(request)

    def _add_parse(self, name: bytes, definition: bytes, batch_index: int) -> None:
        if not name:
            self._forget_statement(name)
        cost = _get_cost(definition)
        if cost and self._byte_count + cost <= MAX_TOTAL_BYTES:
            self._byte_count += cost
        else:
            definition, self.is_complete = b"", self.is_complete and not name
        self._add_request(_Request(batch_index, name, definition, False))

    def _replay_statement(self, name: bytes, batch_index: int) -> bytes | None:
        if name not in self._missing_names:
            return b""
        if name in self._changes:
            return b"" if self._changes[name] == batch_index else None
        self._changes[name] = batch_index
        self._add_request(_Request(batch_index, name, b"", True))
        return self._definitions[name]

    def _inspect_text(self, data: bytes, start: int, end: int, batch_index: int) -> bytes:
        """Give a `DEALLOCATE` something to remove. The Parse of an empty query cannot fail."""
        if not (match := _match_deallocation(data, start, end)):
            return b""
        name = match[1] or match[2].lower()
        needs_placeholder = name in self._missing_names and name not in self._changes
        self._forget_statement(name)
        if not needs_placeholder:
            return b""
        self._add_request(_Request(batch_index, None, b"", True))
        return build_message(PARSE, name + b"\0\0\0\0")
