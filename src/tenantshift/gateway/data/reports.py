"""Holds the next reports of a tenant that is about to move, until the running ones have ended.

A report is a long transaction that writes nothing. The gateway recognizes the next one by its
first statement, so a connection that serves both reports and writes is held only for reports. A
wrong guess costs only time. See journal/design/long-reports.md.
"""

import math
import re
from collections import Counter
from collections.abc import Collection, Hashable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from tenantshift.gateway.data.messages import (
    BIND,
    FUNCTION_CALL,
    HEADER_BYTES,
    PARSE,
    QUERY,
    STATUS_FAILED,
    SYNC,
    unpack_header,
)
from tenantshift.gateway.interface import get_boot_time
from tenantshift.protocol.gateways import MAX_REPORT_SECONDS

if TYPE_CHECKING:
    from tenantshift.gateway.data.session import Session

NEXT_REPORT_SECONDS = 1.0
"""After a report whose start was not seen, the cutover waits this long to see the next one."""
MAX_QUEUE_FRACTION = 0.75
"""A held report starts after this part of `queue_timeout_s` at the latest."""
MIN_VARIED_REPORT_COUNT = 2
"""A client whose reports have had this many new signatures has each unknown query held."""
MAX_TEXT_BYTES = 4096
MAX_MESSAGE_COUNT = 32
MAX_SIGNATURE_COUNT = 10_000

_replace_values = re.compile(
    rb"--[^\n]*+|/\*(?:[^*]|\*(?!/))*+(?:\*/)?|(?:(?:'[^']*+'?|\$?\b\d[\d.]*+)[\s,]*+)++"
).sub
_match_prologue = re.compile(
    rb"begin\b|start transaction|set (?!transaction snapshot)"
    rb"|select (?:pg_catalog\.)?set_config ?\( ?(?:true|false)\)$"
).match
_match_read = re.compile(
    rb"[( ]*+(?:select|with|table|values|explain|declare|fetch|move|close|show|execute|commit|end"
    rb"|rollback|abort|savepoint|release|deallocate|prepare(?! transaction)|lock .* access share"
    rb"|copy .* to stdout)\b"
).match
_match_plain = re.compile(rb"(?:[^$\\/-]|/(?!\*)|-(?!-))++").fullmatch
"""Text without parameters, comments and escapes, whose statements its signatures show exactly."""
_find_lock_function = re.compile(rb"\bpg_(?:try_)?advisory_lock").search
_find_write = re.compile(rb"\b(?:insert|update|delete|merge|nextval)\b").search


def _read_texts(session: "Session", data: bytes, offset: int) -> Iterator[tuple[int, bytes]]:
    """Yield the type and the SQL of each Query, Parse and Bind in the batch at `offset`."""
    parsed_texts: dict[bytes, bytes] = {}
    for _ in range(MAX_MESSAGE_COUNT):
        if offset + HEADER_BYTES > len(data):
            break
        kind, length = unpack_header(data, offset)
        body = data[offset + HEADER_BYTES : offset + 1 + min(length, MAX_TEXT_BYTES)]
        first, second, *_ = *body.split(b"\0", 2), b""
        if kind == QUERY:
            yield kind, first
        elif kind == PARSE:
            parsed_texts[first] = second
            yield kind, second
        elif kind == BIND:
            text = parsed_texts.get(second) or session.statements.get_text(second)
            yield kind, text[:MAX_TEXT_BYTES]
        offset += max(length, 4) + 1
        if kind in (QUERY, SYNC, FUNCTION_CALL) and offset <= len(data):
            yield kind, b""
            return


def _list_signatures(text: bytes) -> list[bytes]:
    """Return each statement of `text` without its values, comments and layout."""
    statements = _replace_values(b" ", text.lower()).split(b";")
    return [b" ".join(words) for statement in statements if (words := statement.split())]


def _get_application(session: "Session") -> Hashable:
    startup = session.login.startup
    return startup.role, startup.client_address, startup.application_name


@dataclass
class _Transaction:
    prologue: list[bytes] | None = field(default_factory=list)
    """The `BEGIN` and `SET` statements that it has run, or None unless they can be repeated."""
    is_read_only: bool = True  # A first statement that reads cannot be followed by a write.
    signature: int | None = None  # of its first other statement, once that has been sent
    has_written: bool = False
    is_report: bool = False

    def extend_prologue(self, texts: list[tuple[int, bytes]]) -> None:
        """Record a batch without other statements. It is repeatable only if it was read whole."""
        is_whole = texts[-1:] in ([(QUERY, b"")], [(SYNC, b"")])
        executed = [text for kind, text in texts[:-1] if kind in (QUERY, BIND)]
        is_plain = all(len(text) < MAX_TEXT_BYTES // 2 and _match_plain(text) for text in executed)
        if is_whole and is_plain and self.prologue is not None:
            self.prologue = self.prologue + executed
        else:
            self.prologue = None


class ReportHold:
    """What one gateway has learned about a tenant's transactions since a move found a report."""

    def __init__(self) -> None:
        self._lock_holder_pids: Collection[int] | None = None
        self._holders_received_at = self._holders_read_after = 0.0
        self._transactions: dict[Session, _Transaction] = {}
        self._signatures: set[int] = set()  # of all transactions
        self._report_signatures: set[int] = set()
        self._write_signatures: set[int] = set()
        self._varied_report_counts = Counter[Hashable]()  # by session and by application
        self._unseen_report_at = 0.0

    @property
    def lock_holder_pids(self) -> Collection[int] | None:
        """Unless None, the other sessions are also held before they take an advisory lock."""
        return self._lock_holder_pids

    @lock_holder_pids.setter
    def lock_holder_pids(self, pids: Collection[int] | None) -> None:
        self._holders_read_after = self._holders_received_at  # The agent reads between requests.
        self._lock_holder_pids, self._holders_received_at = pids, get_boot_time()

    def mark_reports(self, sessions: Collection["Session"], queries: Mapping[int, str]) -> bool:
        """Learn from `PrepareSessions.reports`. Return whether the cutover should wait."""
        self._transactions = {s: item for s, item in self._transactions.items() if s in sessions}
        reporters = [s for s in sessions if s.backend and s.backend.pid in queries and s.is_busy()]
        for session in reporters:
            transaction = self._transactions.get(session)
            if transaction is None:
                self._unseen_report_at = get_boot_time()
                query = queries[session.backend.pid] if session.backend else ""
                signatures = _list_signatures(query.encode())
                self._report_signatures.update(hash(item) for item in signatures)
            elif transaction.signature is not None and not transaction.is_report:
                transaction.is_report = True
                if transaction.signature not in self._report_signatures:
                    self._report_signatures.add(transaction.signature)
                    self._varied_report_counts.update((session, _get_application(session)))
        return bool(reporters) or get_boot_time() - self._unseen_report_at < NEXT_REPORT_SECONDS

    def inspect_batch(self, session: "Session", data: bytes, offset: int) -> list[bytes] | None:
        """Return None if the batch at `offset` may run, or else its transaction's prologue."""
        backend = session.backend
        if (backend is None or backend.is_idle()) and not session.prologue:
            self._transactions[session] = _Transaction()
        if (transaction := self._transactions.get(session)) is None:
            return None
        texts, statements = list(_read_texts(session, data, offset)), []
        for _, text in texts:
            signatures = _list_signatures(text)
            statements += [item for item in signatures if not _match_prologue(item)]
            if any(item.startswith((b"begin", b"start")) for item in signatures):
                transaction.is_read_only = False
            transaction.is_read_only |= any(b"read only" in item for item in signatures)
        transaction.has_written |= any(_find_write(s) or not _match_read(s) for s in statements)
        if transaction.signature is None and statements:
            is_intact = backend is None or (
                backend.is_answered() and backend.status != STATUS_FAILED
            )
            if is_intact and self._should_hold(session, transaction, statements):
                return transaction.prologue
            transaction.signature = hash(statements[0])
        elif transaction.signature is None:
            transaction.extend_prologue(texts)
        if transaction.signature is not None and len(self._signatures) < MAX_SIGNATURE_COUNT:
            self._signatures.add(transaction.signature)
            if transaction.has_written:
                self._write_signatures.add(transaction.signature)
        return None

    def _should_hold(
        self, session: "Session", transaction: _Transaction, statements: list[bytes]
    ) -> bool:
        max_seconds = session.context.settings.queue_timeout_s * MAX_QUEUE_FRACTION
        held_seconds = get_boot_time() - (session.held_since or get_boot_time())
        if transaction.prologue is None or held_seconds > min(max_seconds, MAX_REPORT_SECONDS):
            return False
        if self.lock_holder_pids is not None and _find_lock_function(statements[0]):
            # An older list has the worker that has just released its lock, and would renew it.
            is_current = (session.held_since or math.inf) < self._holders_read_after
            pid = session.backend and session.backend.pid
            return not (is_current and pid in self.lock_holder_pids)
        if transaction.has_written or (signature := hash(statements[0])) in self._write_signatures:
            return False
        client = _get_application(session) if transaction.is_read_only else session
        is_varied = self._varied_report_counts[client] >= MIN_VARIED_REPORT_COUNT
        is_unknown = signature not in self._signatures
        return signature in self._report_signatures or (is_varied and is_unknown)
