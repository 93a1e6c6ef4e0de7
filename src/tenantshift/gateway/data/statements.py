"""Follows a client's prepared statements, so that they can be prepared again on another backend.

A backend serves one client between two resets, so a statement keeps its name. A new backend gets
an empty placeholder for each name. So the server itself applies each deallocation and refuses each
duplicate, and the gateway reads no SQL for that. The definition replaces its placeholder at the
first use, with its first parameter types, and only if its result columns are still the same.
"""

import re
from collections import deque
from collections.abc import Collection, Mapping
from typing import NamedTuple

from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.errors import FatalError, SqlState
from tenantshift.gateway.data.messages import (
    BIND,
    CLOSE,
    DESCRIBE,
    HEADER_BYTES,
    MAX_NAME_BYTES,
    OWN_STATEMENT,
    PARSE,
    QUERY,
    SYNC_MESSAGE,
    build_close,
    build_describe,
    build_parse,
    pack_type_oids,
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
_INTERNAL_TYPE_OID = 2281
_PLACEHOLDER_TYPES = pack_type_oids([_INTERNAL_TYPE_OID] * 7)
"""No real statement has these parameters, so an SQL `EXECUTE` of a placeholder fails."""
_SYNTAX_PARAMETERS = {
    b"client_encoding": re.compile(rb"[\x80-\xff]").search,
    b"standard_conforming_strings": re.compile(rb"\\").search,
}
_find_names_and_types = re.compile(rb"([^\0]*)\0.{6}(.{10}).{2}", re.DOTALL).findall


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
    is_check: bool = False  # of the name's placeholder, or of `OWN_STATEMENT` with its definition


def _read_name(data: bytes, start: int, end: int) -> bytes:
    """Return the statement name at `start`, truncated as by PostgreSQL."""
    return read_string(data, start, end)[:MAX_NAME_BYTES]


def _get_cost(definition: bytes) -> int:
    return len(definition) + _ENTRY_OVERHEAD_BYTES if definition else 0


def _split_definition(definition: bytes) -> tuple[bytes, bytes]:
    """Return the text and the parameter types of a Parse message."""
    _, text, types = definition[HEADER_BYTES:].split(b"\0", 2)
    return text, types


def _hash_result(fields: bytes) -> int:
    return hash(tuple(_find_names_and_types(fields)))


def _build_placeholder(name: bytes) -> bytes:
    """Return the Parse of an empty query, which cannot fail unless `name` is in use."""
    return build_parse(name, b"", _PLACEHOLDER_TYPES)


class StatementRegistry:
    def __init__(self) -> None:
        self.requests: deque[_Request] = deque()
        self.descriptions: deque[_Description] = deque()
        self.described: _Description | None = None
        """The Describe whose RowDescription or NoData is the next reply."""
        self.inspected_kinds = _DEFINING_KINDS
        """The types of the requests that `inspect_request` must see."""
        self.suffix = b""
        """The messages to send after the inspected one, or instead if it waits.

        The sender clears this.
        """
        self.is_complete = True
        """False once a named statement has not been recorded."""
        self.is_outdated = False
        """Whether SQL may have prepared or deallocated a statement since `apply_listing`."""
        self.has_syntax_changed = False
        self.is_refusing = False
        """Whether the next error stands for a statement whose result type has changed."""
        self._definitions: dict[bytes, bytes] = {}  # Parse messages, by name
        self._result_hashes: dict[bytes, int] = {}  # of each statement's first result columns
        self._sql_names: set[bytes] = set()  # that `PREPARE` has defined
        self._missing_names: set[bytes] = set()  # whose definitions the current backend lacks
        self._checked_hash: int | None = None  # of the result columns in an answered check
        self._unnamed_batch_index = -1  # of the latest Parse or Close of the unnamed statement
        self._byte_count = 0

    def get_text(self, name: bytes) -> bytes:
        definition = self._definitions.get(name)
        return _split_definition(definition)[0] if definition else b""

    def apply_parameter_change(self, parameter: bytes) -> None:
        """Forget the definitions whose text would now have another meaning."""
        if find_character := _SYNTAX_PARAMETERS.get(parameter):
            self.has_syntax_changed = True
            for name in [name for name in self._definitions if find_character(self.get_text(name))]:
                self._forget_statement(name)
                self.is_complete = self.is_complete and not name

    def build_placeholders(self) -> bytes:
        """Note a change of backend, and return the messages that the new one needs first."""
        self._missing_names, self._unnamed_batch_index = set(self._definitions), -1
        if self._missing_names:
            self.inspected_kinds = _DEFINING_KINDS | {BIND}
        return b"".join(_build_placeholder(name) for name in self._definitions if name)

    async def replay_executable_statements(self, backend: Backend, includes_all: bool) -> None:
        """Replace the placeholders that an SQL `EXECUTE` may name, which the gateway does not see.

        A definition that fails, or has another result now, keeps its placeholder.
        """
        names = list((self._missing_names if includes_all else self._sql_names) - {b""})
        if not names:
            return
        batches = (
            build_close(name) + self._definitions[name] + build_describe(name) + SYNC_MESSAGE
            for name in names
        )
        replies, repairs = await backend.exchange_batches(b"".join(batches), len(names)), b""
        for name, reply in zip(names, replies, strict=True):
            result_hash = _hash_result(reply.result_fields)
            if reply.error or self._result_hashes.get(name, result_hash) != result_hash:
                repairs += build_close(name) + _build_placeholder(name)
            else:
                self._missing_names.remove(name)
        if repairs:
            await backend.run_batches(repairs + SYNC_MESSAGE, 1)

    def apply_listing(self, names: Collection[bytes], definitions: Mapping[bytes, bytes]) -> None:
        """Adopt the backend's list of its named statements.

        `definitions` has a Parse message for each that `PREPARE` has defined, or nothing if its
        text is unknown.
        """
        for name in (self._definitions.keys() - names - {b""}) | definitions.keys():
            self._forget_statement(name)
        for name, definition in definitions.items():
            if definition and self._byte_count + _get_cost(definition) <= MAX_TOTAL_BYTES:
                self._definitions[name] = definition
                self._byte_count += _get_cost(definition)
                self._sql_names.add(name)
        self.is_complete = all(name in self._definitions for name in names)
        self.is_outdated = bool(self._sql_names)  # A function changes them without a command tag.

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
            prefix = b"" if name else self._drop_unnamed(backend)
            self._add_parse(name, data[offset:end] if end <= len(data) else b"", batch_index)
            return prefix
        elif kind == QUERY:
            if b"" in self._definitions:  # A Query destroys the unnamed statement.
                self._forget_statement(b"")
            if self.requests:  # An unanswered Parse may still define it.
                self._add_request((batch_index, b"", b"", False))
        elif kind in (DESCRIBE, CLOSE):
            is_statement = start < end and data[start] == _STATEMENT_TYPE
            subject = _read_name(data, start + 1, end) if is_statement else None
            if kind == DESCRIBE:
                return b"" if subject is None else self._add_describe(subject, backend)
            prefix = self._drop_unnamed(backend) if subject == b"" else b""
            self._add_request((batch_index, subject, b"", False))
            return prefix
        return b""

    def complete_request(self) -> bool:
        """Apply a ParseComplete or CloseComplete. Return whether the client must not see it."""
        if not self.requests:
            return False
        _, name, definition, is_injected = self.requests.popleft()
        if name is not None:
            self._forget_statement(name)
            if definition:
                self._definitions[name] = definition
        return is_injected

    def record_parameter_types(self, body: bytes) -> bool:
        """Apply a ParameterDescription. Return whether the client must not see it."""
        if not self.descriptions:
            return False
        self.described = _, name, is_injected, is_check = self.descriptions.popleft()
        if is_check:
            if name != OWN_STATEMENT and body != _PLACEHOLDER_TYPES:  # SQL has redefined it.
                self._forget_statement(name)
        elif definition := self._definitions.get(name):
            self._definitions[name] = build_parse(name, _split_definition(definition)[0], body)
            self._byte_count += len(self._definitions[name]) - len(definition)
        return is_injected

    def record_result_types(self, fields: bytes) -> bool:
        """Apply the reply that ends `described`. Return whether the client must not see it."""
        assert self.described
        (_, name, is_injected, is_check), self.described = self.described, None
        if not is_check:
            if name in self._definitions:
                self._result_hashes[name] = _hash_result(fields)
        elif name == OWN_STATEMENT:
            self._checked_hash = _hash_result(fields)
        return is_injected

    def discard_requests(self, finished_batch_count: int) -> None:
        """Drop the requests that finished batches have not answered, because of an error."""
        self.described = None
        while self.descriptions and self.descriptions[0].batch_index < finished_batch_count:
            self.descriptions.popleft()
        is_skipped = False  # Only the first unanswered request can have reached the server.
        while self.requests and self.requests[0][0] < finished_batch_count:
            _, name, definition, _ = self.requests.popleft()
            self._byte_count -= _get_cost(definition)
            # A Query or a failed Parse destroys the unnamed statement.
            if name == b"" and not is_skipped:
                self._forget_statement(name)
            is_skipped = True

    def _forget_statement(self, name: bytes) -> None:
        if definition := self._definitions.pop(name, None):
            self._byte_count -= _get_cost(definition)
            self._result_hashes.pop(name, None)
            self._missing_names.discard(name)
            self._sql_names.discard(name)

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

    def _drop_unnamed(self, backend: Backend) -> bytes:
        """Return the messages to send before a Parse or Close of the unnamed statement.

        Within a batch, a placeholder's reply shows that no earlier error has skipped the message.
        """
        self._unnamed_batch_index = backend.sent_batch_count
        if not backend.is_batch_open:
            self._forget_statement(b"")
        elif self.requests or b"" in self._definitions:
            return self._inject_parse(_build_placeholder(b""), backend)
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
            self.suffix = self._inject_describe(name, batch_index, is_check=False)

    def _replay_statement(self, name: bytes, backend: Backend) -> bytes | None:
        """Return the messages that define a missing `name`, or None while a check is unanswered."""
        checked_hash = self._checked_hash
        is_replaced = not name and self._unnamed_batch_index == backend.sent_batch_count
        if name not in self._missing_names or is_replaced:
            self._checked_hash = None
            return b""
        if not backend.has_known_outcome():
            return None
        self._checked_hash = None
        if backend.has_failed:  # The server skips the client's message.
            return b""
        if checked_hash is None:
            self.suffix = self._inject_check(name, backend)
            return None
        if self._result_hashes.get(name, checked_hash) != checked_hash:
            self.is_refusing = True
            return build_describe(OWN_STATEMENT)  # It fails, and so aborts the transaction.
        self._missing_names.remove(name)
        definition = self._definitions[name]
        return self._inject_close(name, backend) + self._inject_parse(definition, backend)

    def _inject_check(self, name: bytes, backend: Backend) -> bytes:
        """Return messages that fail as a use of `name` would, and that describe its definition."""
        batch_index, (text, types) = (
            backend.sent_batch_count,
            _split_definition(self._definitions[name]),
        )
        backend.is_batch_open, backend.last_request_kind = True, CLOSE
        return b"".join(
            (
                self._inject_describe(name, batch_index, is_check=True) if name else b"",
                self._inject_close(OWN_STATEMENT, backend),
                self._inject_parse(build_parse(OWN_STATEMENT, text, types), backend),
                self._inject_describe(OWN_STATEMENT, batch_index, is_check=True),
                self._inject_close(OWN_STATEMENT, backend),
            )
        )

    def _inject_describe(self, name: bytes, batch_index: int, is_check: bool) -> bytes:
        self.descriptions.append(_Description(batch_index, name, True, is_check))
        return build_describe(name)

    def _inject_parse(self, message: bytes, backend: Backend) -> bytes:
        self._add_request((backend.sent_batch_count, None, b"", True))
        return message

    def _inject_close(self, name: bytes, backend: Backend) -> bytes:
        self._add_request((backend.sent_batch_count, None, b"", True))
        backend.sent_close_count += 1
        return build_close(name)
