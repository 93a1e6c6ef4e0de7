"""Reduces the printed definition of an object to what a restore and an upgrade leave unchanged.

A restore moves the cast of an ARRAY to its elements, flattens AND and OR, and gives a column of a
subquery an alias. Major versions also differ in qualifiers, quotes and indentation. What remains is
the sequence of keywords, names, operators and constants.
"""

from tenantshift.postgres.sql.quoting import quote_literal

_LITERAL = r"'(?:[^']|'')*'"
_QUOTED_NAME = r'"(?:[^"]|"")*"'
_NAME = rf"(?:{_QUOTED_NAME}|\m[a-z_][a-z_0-9]*\M)"
_TYPE_WORDS = "varying|precision|with|without|time|zone|year|month|day|hour|minute|second|to"
_CAST = rf"::{_NAME}(?:\.{_NAME}| (?:{_TYPE_WORDS})\M|\([-0-9,]+\)|\[\])*"
_COLUMN_ALIASES = rf"{_NAME}\({_NAME}(?:, {_NAME})*\)"

# The longest alternative matches. The first group of each pattern is kept.
_KEPT = rf"({_LITERAL}|{_QUOTED_NAME})"
_CASTS = rf"{_KEPT}|{_CAST}|\mpg_catalog\.|\mNO INDENT\M"
_CASTS_AND_QUALIFIERS = rf"{_KEPT}|{_CAST}|{_NAME}\."
# A relation whose name is not unique in a query gets an alias that ends with a number. The alias of
# a function lists the columns that its type had at that time. Version 16 adds NO INDENT.
_ALIASES = (
    rf"{_KEPT}|\mAS {_NAME}|\mNO INDENT\M"
    rf"""|(?<=[a-z_0-9")]|ORDINALITY) (?:[a-z_0-9]*_[0-9]+\M|"[^"]*_[0-9]+"|{_COLUMN_ALIASES})"""
)
_PUNCTUATION = rf'({_LITERAL})|[()\s"]'


def _remove_matches(text: str, pattern: str) -> str:
    return rf"regexp_replace({text}, {quote_literal(pattern)}, '\1', 'g')"


def build_normalized_text(definition: str, is_query: bool) -> str:
    """`definition` is an SQL expression. With `is_query`, its text can contain a SELECT."""
    text = f'({definition}) COLLATE "C"'
    for pattern in (_CASTS_AND_QUALIFIERS, _ALIASES) if is_query else (_CASTS,):
        text = _remove_matches(text, pattern)
    return _remove_matches(text, _PUNCTUATION)
