"""Finds, in SQL text, the session state that no query of the server can list.

`pg_settings` omits a custom setting such as `app.user_id`, but `current_setting` reads it by name.
So this collects a superset of the names that a text can set. It also matches inside strings and
comments, because that covers function bodies, and a spurious name is harmless. Text that can
compute a name is an obstacle to a transfer. See journal/design/session-transfer.md.
"""

import functools
import re
import struct
from collections.abc import Callable

from tenantshift.gateway.data.dynamic_sql import (
    ARGUMENTS_PATTERN,
    STRING_PATTERN,
    read_executed_template,
)
from tenantshift.gateway.data.messages import FUNCTION_CALL, MAX_NAME_BYTES, PARSE
from tenantshift.gateway.data.sql_text import (
    find_keyword_ends,
    list_block_bodies,
    remove_comments,
)
from tenantshift.gateway.data.statement_effects import can_change_session, can_code_change_session

MAX_NAME_COUNT = 1000
MAX_CACHED_PARSE_BYTES = 4096
STREAM_OVERLAP_BYTES = 4096
"""The end of each part of a streamed message is scanned again with the next part."""

# All patterns apply to lowercase text. A nested or long comment ends a gap.
_GAP = rb"(?:\s|--[^\n\r]{0,1000}+(?![^\n\r])|/\*(?:[^*/]|\*(?!/)|/(?!\*)){0,1000}+\*/)*+"
_WORD = rb"[\w$\x80-\xff]"
_NAME_PART = rb'(?:"[^"]{1,200}+"|%s{1,200}+)' % _WORD
_CAST = rb"(?:\s*+::\s*+(?:text|varchar|character varying))*+"

_OPAQUE_KEYWORDS = ('u&"', "dblink_", "_to_xml", "ts_stat", "ts_rewrite", "crosstab")
_KEYWORDS = ("execute", "language", "currval", "lastval", "pg_prepared_s", *_OPAQUE_KEYWORDS)
KEYWORD_PATTERN = "|".join(("set", *_KEYWORDS)).encode() + rb"|[\s/]e'"
"""Text without a match needs no scan."""

# Patterns start with a literal, or follow a test for one, because others search 30 times slower.
_find_setting_hint = re.compile(
    rb"set(?:_config|seed|ting\"?\s*+\("
    rb"|(?<!\wset)(?!\w|\s++(?!\"?seed)(?:\w++|\"\w++\")\s*+=))"  # It skips a plain `UPDATE`.
).search
_find_escape_string = re.compile(rb"e'(?<=[\s/]e')").search
_find_assignments = re.compile(
    rb"set(?<!%(word)sset)(?!%(word)s)%(gap)s(?:(?:session|local)\b%(gap)s(?!\.))?"
    rb"(?:(?P<comment>--|/\*)|(?P<name>%(part)s(?:%(gap)s\.%(gap)s%(part)s)*+)%(gap)s"
    rb"(?:(?P<late_comment>(?:\.%(gap)s)?(?:--|/\*))|=|to\b|from\b))"
    % {b"word": _WORD, b"gap": _GAP, b"part": _NAME_PART}
).finditer
_remove_punctuation = re.compile(rb'"|(?=\s|--|/\*)%s' % _GAP).sub
_find_calls = re.compile(
    rb"set_config(?<!as set_config)\b\"?%(gap)s(?:\(%(gap)s(?:"
    rb"e?'+(?P<name>[\w$.]*+)'+%(cast)s\s*+,"
    rb"|(?P<local>%(arguments)s{1,2000}?,\s*+true\s*+\))"
    rb"|(?P<parameter>\$\d+%(cast)s\s*+,)))?"
    % {b"gap": _GAP, b"cast": _CAST, b"arguments": ARGUMENTS_PATTERN}
).finditer
_find_read_names = re.compile(rb"current_setting\"?\s*+\(\s*+e?'+([\w$.]++)'").findall
_find_opaque_call = re.compile(
    rb"\b(?:setseed|dblink_connect\w*|ts_rewrite)\b|u&\""
    rb"|\b(?:query_to_xml\w*|ts_stat|crosstab\d?)\"?\s*+\((?!\s*+%s\s*+[,)])" % STRING_PATTERN
).search
_find_block_hint = re.compile(
    rb"do(?<!\wdo)(?!%s)%s(?:language|[$']|e'|/\*|--)" % (_WORD, _GAP)
).search
_find_function_hint = re.compile(rb"\b(?:function|procedure)\b").search
_find_execution_hints = re.compile(rb"\bexecute\b").finditer
find_sequence_read = re.compile(rb"val(?:(?<=currval)|(?<=lastval))\b").search
_find_statement_use = re.compile(
    rb"(?:^|[;)]|\*/|\n|\b(?:as|analyze|explain|verbose))\s*+execute\b"
).search
_match_query = re.compile(rb"%s(?:select|with)\b" % _GAP).match
_match_name = re.compile(rb"(?!\d)%s++(?:\.(?!\d)%s++)++|seed" % (_WORD, _WORD)).fullmatch
_STATEFUL_FUNCTION_OIDS = (struct.pack("!I", 2078), struct.pack("!I", 1599))  # set_config, setseed
_unpack_count = struct.Struct("!H").unpack_from
_unpack_length = struct.Struct("!i").unpack_from

_COMPUTED_NAME = "SQL that can compute the name of a setting"


def _has_keyword(text: bytes) -> bool:
    """Return whether `text` needs a scan. A search for `KEYWORD_PATTERN` is much slower."""
    characters = text.decode("latin-1")
    for keyword in _KEYWORDS:
        if keyword in characters:
            return True
    has_escapes = "e'" in characters and _find_escape_string(text)
    return bool(has_escapes or ("set" in characters and _find_setting_hint(text)))


@functools.lru_cache(maxsize=4096)
def _is_plain_parse(body: bytes) -> bool:
    """Applications repeat their parameterized statements."""
    text = body.lower()
    return not (_has_keyword(text) or can_change_session(_get_query(PARSE, text)))


def _get_query(kind: int, body: bytes) -> bytes:
    return body.split(b"\0", 2)[kind == PARSE and b"\0" in body]


class TextFindings:
    """What the scanned texts can have done to a session."""

    def __init__(self) -> None:
        self.names: set[bytes] = set()  # of custom settings
        self.obstacle = ""
        """Describes the first text that can create state which cannot be carried."""
        self.reads_sequences = False  # with `currval` or `lastval`
        self.can_change_session = False
        """Whether the texts can change any state of a session, even one that can be carried."""

    def scan_text(self, text: bytes, allows_parameters: bool = False) -> bool:
        """Return whether lowercase `text` passes a parameter as the name to `set_config`."""
        uses_parameter = False
        for match in _find_assignments(text):
            if match.lastgroup != "name":
                self.add_obstacle("a SET with a nested or long comment")
            else:
                self._add_name(_remove_punctuation(b"", match["name"]))
        for match in _find_calls(text):
            if match["name"] is not None:
                self._add_name(match["name"])
            elif match["parameter"] and allows_parameters:
                uses_parameter = True
            elif not match["local"]:
                self.add_obstacle(_COMPUTED_NAME)
        for name in _find_read_names(text):  # A function that has set it may no longer exist.
            self._add_name(name)
        characters = text.decode("latin-1")
        has_hint = "setseed" in characters or any(word in characters for word in _OPAQUE_KEYWORDS)
        if has_hint and (call := _find_opaque_call(text)):
            self.add_obstacle(f"a use of {call[0].rstrip(b' (').decode()}")
        self.reads_sequences = self.reads_sequences or bool(find_sequence_read(text))
        return uses_parameter

    def scan_code(self, code: bytes, includes_executions: bool) -> None:
        """Scan a lowercase function body."""
        self.can_change_session = self.can_change_session or can_code_change_session(code)
        # The end of such a string depends on `standard_conforming_strings`.
        if b"\\'" in code:
            offsets = [match.end() for match in _find_execution_hints(code)]
        else:
            code = remove_comments(code)
            offsets = find_keyword_ends(code, b"execute") if b"execute" in code else []
        self.scan_text(code)
        for offset in offsets if includes_executions else ():
            if (template := read_executed_template(code, offset)) is None:
                self.add_obstacle("an EXECUTE of computed SQL")
                return
            self.scan_text(template)

    def add_obstacle(self, obstacle: str) -> None:
        self.obstacle = self.obstacle or obstacle

    def _add_name(self, name: bytes) -> None:
        if name == b"seed":
            self.add_obstacle("a seed for random()")
        elif b"." not in name:
            pass  # `pg_settings` lists it.
        elif len(self.names) >= MAX_NAME_COUNT or not name.isascii():
            self.add_obstacle(f"over {MAX_NAME_COUNT} custom settings, or a non-ASCII name of one")
        else:
            self.names.add(name)


class RequestScanner(TextFindings):
    """Scans the messages of one client."""

    def __init__(self, on_definition: Callable[[TextFindings], None] = lambda _: None) -> None:
        """`on_definition` gets the findings of each function that other sessions can call."""
        super().__init__()
        self._on_definition = on_definition
        self.executes_statements = False
        """Whether the client's SQL has named a prepared statement or their view."""
        self.setting_statements: set[bytes] = set()
        """The prepared statements whose parameters can be the names of settings."""
        self.stateful_statements: set[bytes] = set()
        """The prepared statements that can change the session. They include those above."""
        self.can_change_session = True  # since the state was last read
        self.stream_tail = b""
        """The end of the latest part of a streamed text, if it continues."""

    def may_execute_statements(self, held_requests: bytearray) -> bool:
        text = held_requests.lower()
        return self.executes_statements or b"execute" in text or b"pg_prepared_s" in text

    def scan_message(self, kind: int, body: bytes, is_streamed: bool, may_be_skipped: bool) -> None:
        """Apply a Query, Parse or FunctionCall. With `is_streamed`, `body` is its first part."""
        if self.stateful_statements and body.startswith(b"\0") and not may_be_skipped:
            self.setting_statements.discard(b"")
            self.stateful_statements.discard(b"")
        if kind == FUNCTION_CALL:
            self.can_change_session = True
            if body.startswith(_STATEFUL_FUNCTION_OIDS):
                self.add_obstacle(_COMPUTED_NAME)
        elif is_streamed:
            self._record_stateful_text(kind, body)
            self.scan_part(body, is_last=False)
        elif not (kind == PARSE and len(body) <= MAX_CACHED_PARSE_BYTES and _is_plain_parse(body)):
            self._scan_whole_text(kind, body, body.lower())

    def _scan_whole_text(self, kind: int, body: bytes, text: bytes) -> None:
        is_known = self.can_change_session and kind != PARSE
        if not is_known and can_change_session(_get_query(kind, text)):
            self._record_stateful_text(kind, body)
        if _has_keyword(text):
            query = _get_query(kind, text)
            if self._scan_query(query, kind == PARSE and bool(_match_query(query))):
                self.setting_statements.add(body.partition(b"\0")[0])
                self._record_stateful_text(kind, body)
            count = len(self.setting_statements)
            if count > MAX_NAME_COUNT or (count and self.executes_statements):
                self.add_obstacle(_COMPUTED_NAME)
                self.setting_statements.clear()

    def _record_stateful_text(self, kind: int, body: bytes) -> None:
        self.can_change_session = True
        if kind == PARSE and len(self.stateful_statements) <= MAX_NAME_COUNT:
            self.stateful_statements.add(body.partition(b"\0")[0][:MAX_NAME_BYTES])

    def scan_part(self, part: bytes, is_last: bool) -> None:
        text = self.stream_tail + part.lower()
        self.stream_tail = b"" if is_last else text[-STREAM_OVERLAP_BYTES:]
        if _find_block_hint(text):
            self.add_obstacle("a DO block in a very large query")
        elif _has_keyword(text):
            self.scan_text(text)

    def scan_bind(self, body: bytes) -> None:
        """Record the parameters that have the form of a custom setting's name."""
        try:
            _, statement, rest = body.split(b"\0", 2)
            statements = self.stateful_statements
            if statement[:MAX_NAME_BYTES] in statements or len(statements) >= MAX_NAME_COUNT:
                self.can_change_session = True
            if statement not in self.setting_statements:
                return
            offset = 2 + 2 * _unpack_count(rest)[0]
            (count,), offset = _unpack_count(rest, offset), offset + 2
            for _ in range(count):
                length = max(0, _unpack_length(rest, offset)[0])
                offset += 4 + length
                if offset > len(rest):
                    raise ValueError("the message is streamed")
                value = rest[offset - length : offset].lower()
                if _match_name(value):
                    self._add_name(value)
        except (ValueError, struct.error):
            self.add_obstacle(_COMPUTED_NAME)

    def _scan_query(self, query: bytes, allows_parameters: bool) -> bool:
        if _find_block_hint(query) or (b"create" in query and _find_function_hint(query)):
            for body, is_shared in list_block_bodies(query):
                findings = TextFindings()
                if body is None:
                    findings.add_obstacle("a block of code in another language, or with escapes")
                else:
                    findings.scan_code(body, includes_executions=True)
                if is_shared:
                    self._on_definition(findings)
                self.add_obstacle(findings.obstacle)
                for name in findings.names:
                    self._add_name(name)
        if b"pg_prepared_statements" in query or (
            b"execute" in query and _find_statement_use(query)
        ):
            self.executes_statements = True
        return self.scan_text(query, allows_parameters)
