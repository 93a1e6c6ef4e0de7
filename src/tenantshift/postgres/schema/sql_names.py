"""Lists the names in code that PostgreSQL does not parse until it runs."""

import re
from typing import NamedTuple

OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?"

_COMMENT_OR_QUOTED_TEXT = re.compile(
    r"""(\b[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|(\$(?:[^\W\d]\w*)?\$).*?\2)|--[^\n]*|/\*.*?\*/""",
    re.DOTALL,
)
_NAME = re.compile(
    r"""(?P<dot>\.\s*)?(?:"(?P<quoted>[^"'\n]{1,63})"|(?P<word>[^\W\d][\w$]*)"""
    rf"|(?P<operator>[{re.escape(OPERATOR_CHARACTERS)}]+))(?=(?P<call>\s*\()?)"
)
_IMPLICIT_OPERATORS = {
    **dict.fromkeys(("in", "case", "nullif", "distinct", "using"), ("=", "<>")),
    "between": ("<", "<=", ">", ">="),
    "like": ("~~", "!~~"),
    "ilike": ("~~*", "!~~*"),
    "similar": ("~", "!~"),
    "!=": ("<>",),
}


class SqlName(NamedTuple):
    text: str
    qualifier: str | None  # the name before the dot
    is_call: bool


def remove_comments(code: str) -> str:
    return _COMMENT_OR_QUOTED_TEXT.sub(lambda match: match[1] or " ", code)


def remove_literals(code: str) -> str:
    """Also remove the comments."""
    return _COMMENT_OR_QUOTED_TEXT.sub(lambda match: match[0] if match[0][0] == '"' else " ", code)


def find_names(code: str) -> set[SqlName]:
    """Return the identifiers and operators of `code`, including those in its string literals.

    A literal can be a dynamic statement, or the name of a relation or a dictionary.
    """
    names, previous = set(), ""
    for match in _NAME.finditer(remove_comments(code)):
        text = match["quoted"] or match["operator"] or match["word"].lower()
        names.add(SqlName(text, previous if match["dot"] else None, bool(match["call"])))
        names.update(SqlName(item, None, False) for item in _IMPLICIT_OPERATORS.get(text, ()))
        previous = text
    return names
