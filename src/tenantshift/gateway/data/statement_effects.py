"""Decides from lowercase SQL text what a statement cannot have done. A doubt counts as an effect.

A lost primary can no longer be asked. See journal/design/sessions-across-failovers.md.
"""

import re

from tenantshift.gateway.data.dynamic_sql import ARGUMENTS_PATTERN

CODE_PATTERN = rb"advisory_lock|\y(pg_)?temp|\y(listen|unlisten|discard|load|prepare|deallocate)\y"
"""With `hidden_state.KEYWORD_PATTERN`, this PostgreSQL pattern finds all code that needs a scan."""

# A nested or unterminated comment ends the gap, so that nothing after it matches.
_GAP = rb"(?:[\s(]|--[^\n\r]*+[\n\r]|/\*(?:[^*/]|\*(?!/)|/(?!\*))*+\*/)*+"
_LOCAL_SET = rb"set\s++(?:local|transaction|constraints)\s++(?!to\b)[\w\"]"
_DATA_STATEMENTS = (
    rb"$|%s|(?:select|insert|update|delete|with|merge|values|table|begin|start|savepoint|release"
    rb"|show|fetch|move|close|copy|lock|notify|call|truncate)\b" % _LOCAL_SET
)
_match_stateless = re.compile(
    rb"%s(?:%s|(?:commit|end|rollback|abort)\b)" % (_GAP, _DATA_STATEMENTS)
).match
_match_continuation = re.compile(
    rb"%s(?:%s|(?:set|reset|create|alter|drop|declare|do|grant|revoke|comment|analyze)\b"
    rb"|rollback\s++to\b)" % (_GAP, _DATA_STATEMENTS)
).match
_match_begin = re.compile(rb"%s(?:begin|start)\b" % _GAP).match
# An extension's `set_limit` or `set_user` changes a setting, as `set_config` does.
_find_stateful_name = re.compile(
    rb"advisory_lock|\bpg_settings\b|\b(?:pg_temp\w*|temp|temporary)\b"
    rb"|\bset_(?!config\"?\s*+\(%s{1,2000}?,\s*+true\s*+\))\w++\"?\s*+[(/-]" % ARGUMENTS_PATTERN
).search
_find_stateful_statement = re.compile(
    rb"(?:^|[;'$]|\*/|--.*+|\b(?:begin|then|else|loop|atomic))\s*+(?!%s)"
    rb"(?:set|reset|listen|unlisten|discard|load|prepare|deallocate)\b|\bwith\s++hold\b"
    % _LOCAL_SET
).search


def can_change_session(text: bytes) -> bool:
    """Return whether a client's `text` can change its session, other than by a function's code."""
    has_hint = b"set" in text or b"temp" in text or b"advisory" in text
    if has_hint and _find_stateful_name(text):
        return True
    return not all(map(_match_stateless, text.split(b";")))


def can_code_change_session(code: bytes) -> bool:
    """`code` is a function's body or an expression. Its strings count, because of `EXECUTE`."""
    return bool(_find_stateful_name(code) or _find_stateful_statement(code))


def can_end_transaction(text: bytes) -> bool:
    """Return whether `text` can commit, prepare or leave an open transaction block."""
    return not all(map(_match_continuation, text.split(b";")))


def begins_transaction(text: bytes) -> bool:
    return bool(_match_begin(text))
