"""Reads the SQL that a PL/pgSQL `EXECUTE` runs, if only names and literals in it can vary."""

import re

from tenantshift.gateway.data.sql_text import unquote_string

STRING_PATTERN = rb"(?:'(?:[^']|'')*+'|\$(?P<tag>\w*)\$(?s:.){0,10000}?\$(?P=tag)\$)"
_FLAT_TEXT = rb"(?:[^'()\"$/-]|'[^'\\]*+'|\"[^\"]*+\"|\$\d|/(?!\*)|-(?!-))"
ARGUMENTS_PATTERN = rb"(?:%s|\((?:%s|\(%s*+\))*+\))" % (_FLAT_TEXT, _FLAT_TEXT, _FLAT_TEXT)

_match_static_execution = re.compile(
    rb"\s++(?:function|procedure)\s++[\w.\"]++\s*+\(|\s++on\s"  # in CREATE TRIGGER or GRANT
).match
_match_format = re.compile(
    rb"\s*+format\s*+\(\s*+(?P<string>%s)\s*+(?:,%s*+)?\)" % (STRING_PATTERN, ARGUMENTS_PATTERN)
).match
_match_operand = re.compile(
    rb"\s*+(?:(?P<string>%s)|(?P<name>[\w.]++)(?:\s*+\(%s*+\))?)(?:::\w++)?\s*+(?P<operator>\|\|)?"
    % (STRING_PATTERN, ARGUMENTS_PATTERN)
).match
_SUBSTITUTIONS = {b"quote_ident": b"%i", b"quote_literal": b"%l", b"quote_nullable": b"%l"}
_replace_unquoted_names = re.compile(
    rb"(?<=[\w.])%[\d$]*+s|%[\d$]*+s(?=[\w.])"
    rb"|\b(into|update|table|exists|truncate|sequence|schema|index|view)(\s++)%[\d$]*+s"
).sub
_match_execution_end = re.compile(rb"\s*+(?:;|(?:into|using|loop)\b)").match
_IDENTIFIER_VALUE = rb"%[\d$]*+i"
_remove_table_names = re.compile(
    rb"\b(?:into|on|table|exists|references|only|copy|view)\s++(?:[\w.\"]|%s)++" % _IDENTIFIER_VALUE
).sub
_find_computed_part = re.compile(
    rb"%%[\d$*-]*+s|%s[\w\"]*+\s*+\(" % _IDENTIFIER_VALUE  # Unquoted text, or a function's name
    + rb"|(?:^|;)\s*+(?:[%/-]|do\b|set\s++(?:session\s++)?[\w.\"]*+%)"
).search


def _read_template(code: bytes, offset: int) -> bytes | None:
    """Return the expression at `offset` as a template for `format`, if it is one.

    An unquoted value in the position of a name counts as a name.
    """
    if match := _match_format(code, offset):
        template, offset = unquote_string(match["string"]), match.end()
    else:
        parts = []
        while match := _match_operand(code, offset):
            string, offset = match["string"], match.end()
            value = unquote_string(string) if string else _SUBSTITUTIONS.get(match["name"], b"%s")
            parts.append(value)
            if not match["operator"]:
                break
        template = b"".join(parts)
    is_complete = _match_execution_end(code, offset)
    return _replace_unquoted_names(rb"\1\2%i", template) if is_complete else None


def read_executed_template(code: bytes, offset: int) -> bytes | None:
    """Return the SQL of the `EXECUTE` that ends at `offset` in lowercase `code`, or None."""
    if _match_static_execution(code, offset):
        return b""
    template = _read_template(code, offset)
    is_computed = not template or _find_computed_part(_remove_table_names(b"table", template))
    return None if is_computed else template
