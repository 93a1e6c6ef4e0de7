"""Restores array constants for which `delay_array_constants` finds no order.

A type such as `regclass` accepts any number as input. So each name is restored as a placeholder,
whose bytes are replaced in the stored expressions once every object exists. The inventory then
compares the definitions.
"""

import re
import secrets
from collections import defaultdict

from tenantshift.postgres.schema.constant_order import ARRAY_CONSTANT
from tenantshift.postgres.schema.node_trees import CREATE_TREE_FUNCTION, TREE_FUNCTION
from tenantshift.postgres.schema.script import OPAQUE_TOKEN, DumpEntry
from tenantshift.postgres.schema.type_oids import EXPRESSION_COLUMNS

_CONSTANT = ARRAY_CONSTANT.pattern
_TOKEN = re.compile(rb"(?!')(?:%s)|%s|'[^']*'" % (OPAQUE_TOKEN, _CONSTANT), re.DOTALL)
_ELEMENT = re.compile(rb'"(?:[^"\\]|\\.)*"', re.DOTALL)
_TREE_COLUMNS = [
    (catalog, column)
    for catalog, columns in (EXPRESSION_COLUMNS | {"pg_type": "typdefaultbin"}).items()
    for column in columns.split(", ")
]
# The server is taken to be little-endian. On another, the placeholders remain and fail the check.
_OID_BYTES = """(
    SELECT string_agg(concat(' ', ({}::int8 >> bit_count) & 255), '' ORDER BY bit_count)
    FROM generate_series(0, 24, 8) bit_count)"""
# A match must not consume the space after it, with which the next element's match starts.
_REPLACEMENT = f"""
UPDATE {{0}} SET {{1}} = {TREE_FUNCTION}(convert_to(
    regexp_replace({{1}}::text, old_bytes || '(?= )', new_bytes, 'g'), getdatabaseencoding()))
FROM {_OID_BYTES.format("%(placeholder)d")} placeholder(old_bytes),
    {_OID_BYTES.format("('{{%(element)s}}'::%(type)s)[1]::oid")} actual(new_bytes)
WHERE strpos({{1}}::text, old_bytes) > 0
    AND strpos({{1}}::text, format(':consttype %%s ', '%(type)s'::regtype::oid)) > 0;
"""
_REPLACEMENTS = "".join(_REPLACEMENT.format(*column) for column in _TREE_COLUMNS).encode()
_ENDING = f"""DROP FUNCTION {TREE_FUNCTION};
UPDATE pg_type SET typdefault = pg_get_expr(typdefaultbin, 0)
WHERE oid >= 16384 AND typdefaultbin IS NOT NULL;
"""


def _generate_placeholder() -> int:
    """Each byte is from 1 to 127, because a tree's text has signed bytes on some architectures.

    It is random, so that a tenant cannot put the same bytes elsewhere in an expression.
    """
    return int.from_bytes(bytes(secrets.randbelow(127) + 1 for _ in range(4)))


def replace_array_constants(entries: list[DumpEntry]) -> tuple[list[DumpEntry], bytes]:
    """Return `entries` with placeholders, and the script that must follow them."""
    placeholders = defaultdict[tuple[bytes, bytes], int](_generate_placeholder)

    def replace_token(token: re.Match[bytes]) -> bytes:
        _, value, type_name = token.groups()
        if not type_name:
            return token[0]
        value = _ELEMENT.sub(lambda element: b"%d" % placeholders[element[0], type_name], value)
        return b"'%s'::%s" % (value, type_name)

    entries = [entry._replace(text=_TOKEN.sub(replace_token, entry.text)) for entry in entries]
    statements = [
        _REPLACEMENTS % {b"placeholder": placeholder, b"element": element, b"type": type_name}
        for (element, type_name), placeholder in placeholders.items()
    ]
    beginning = f"{CREATE_TREE_FUNCTION};".encode()
    return entries, b"".join([beginning, *statements, _ENDING.encode()])
