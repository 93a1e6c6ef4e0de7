"""Splits the script of pg_dump."""

import re
from collections.abc import Iterator
from typing import NamedTuple

Address = tuple[int, int]
"""The OIDs of a system catalog and of a row in it, on the source."""

OPAQUE_TOKEN = rb"""(?:--|\\)[^\n]*|'[^']*'|"[^"]*"|(\$\w*\$).*?\1"""
"""A comment, a psql command or quoted text. It needs `re.DOTALL`, and must be the first group."""
# A piece is a statement, or part of a rule or function body that has unquoted semicolons.
_PIECE = re.compile(rb"""(?:%s|[^;'"$\\-]+|[^;])*;?""" % OPAQUE_TOKEN, re.DOTALL)
STATEMENT_PREFIX = rb"(?:\s|(?:--|\\)[^\n]*\n)*+"
IDENTIFIER = rb'(?:"[^"]*")++'
QUALIFIED_NAME = re.compile(rb'(?:"[^"]*")++\.(?:"[^"]*")++')
_INDEX = re.compile(
    STATEMENT_PREFIX
    + rb"CREATE (?:UNIQUE )?INDEX (?P<index>%s) ON (?:ONLY )?(?P<schema>%s)" % ((IDENTIFIER,) * 2)
)
_CONSTRAINT = re.compile(
    STATEMENT_PREFIX
    + rb"ALTER TABLE ONLY (?P<schema>%s)\.%s\s+ADD CONSTRAINT (?P<index>%s)" % ((IDENTIFIER,) * 3)
)
_OPAQUE_TOKEN = re.compile(OPAQUE_TOKEN, re.DOTALL)
_BLOCK_TOKEN = re.compile(rb"[()]|\b(?:BEGIN ATOMIC|CASE|END)\b")
_SETTING = re.compile(STATEMENT_PREFIX + rb"(?:SET \w+ = |SELECT pg_catalog\.set_config)")
_RESTRICTION = re.compile(rb"\\(?:un)?restrict \w+")
_ENTRY_HEADER = re.compile(rb"(?:\s|--[^\n]*\n)*-- TOC entry \d+ \(class (\d+) OID (\d+)\)\n")
_STORAGE_SETTING = re.compile(rb"""\nSET default_table(?:space|_access_method) = (?!'';|"heap";)""")
_DEFAULT_STORAGE_SETTINGS = (
    b"\nSET default_tablespace = '';",
    b'\nSET default_table_access_method = "heap";',
)
# With `--quote-all-identifiers`, pg_dump does not recognize this comment as the default.
_DEFAULT_COMMENT = b"""\nCOMMENT ON SCHEMA "public" IS 'standard public schema';"""


class DumpEntry(NamedTuple):
    """The statements for one object. Comments and privileges have the address (0, 0)."""

    address: Address
    text: bytes
    position: int = 0  # among the entries of its table whose order matters


def has_storage_setting(script: bytes) -> bool:
    """Return whether `script` selects a tablespace or an access method for later statements."""
    return bool(_STORAGE_SETTING.search(script))


def is_setting(statement: bytes) -> bool:
    return bool(_SETTING.match(statement))


def find_entry_address(statement: bytes) -> Address | None:
    """Return None unless `statement` is the first of its entry."""
    match = _ENTRY_HEADER.match(statement)
    return (int(match[1]), int(match[2])) if match else None


def find_index_name(text: bytes) -> bytes | None:
    """Return the qualified name of the index or constraint that the first statement creates."""
    match = _INDEX.match(text) or _CONSTRAINT.match(text)
    return b"%s.%s" % (match["schema"], match["index"]) if match else None


def split_script(script: bytes) -> list[bytes]:
    return [match[0] for match in _PIECE.finditer(script)]


def split_statements(script: bytes) -> Iterator[bytes]:
    """Yield whole statements for a server, without the commands of psql's restricted mode."""
    statement, depth = b"", 0
    for piece in split_script(script):
        statement += _OPAQUE_TOKEN.sub(
            lambda m: b"" if _RESTRICTION.fullmatch(m[0]) else m[0], piece
        )
        for token in _BLOCK_TOKEN.findall(_OPAQUE_TOKEN.sub(b" ", piece)):
            depth += -1 if token in (b")", b"END") else 1
        if not depth or not piece:  # The last piece is empty.
            yield statement
            statement = b""


def split_entries(script: bytes) -> list[DumpEntry]:
    """`script` is the output of `pg_dump --verbose`."""
    groups: list[tuple[Address, list[bytes]]] = [((0, 0), [])]
    omitted = _DEFAULT_COMMENT, *(() if has_storage_setting(script) else _DEFAULT_STORAGE_SETTINGS)
    for piece in split_script(script):
        if address := find_entry_address(piece):
            groups.append((address, []))
        if not piece.endswith(omitted):
            groups[-1][1].append(piece)
    return [DumpEntry(address, b"".join(pieces)) for address, pieces in groups]
