"""Adapts the statements of an older version that PostgreSQL 18 rejects without need."""

import re

from tenantshift.postgres.schema.script import (
    IDENTIFIER,
    OPAQUE_TOKEN,
    QUALIFIED_NAME,
    STATEMENT_PREFIX,
    split_script,
)

FIRST_ADAPTED_VERSION = 18

_UNLOGGED_TABLE = re.compile(STATEMENT_PREFIX + rb"CREATE (UNLOGGED )TABLE ")
_OPAQUE_TOKEN = re.compile(OPAQUE_TOKEN, re.DOTALL)
_CONSTRAINT = re.compile(
    STATEMENT_PREFIX
    + rb"ALTER (?:FOREIGN )?TABLE (?:ONLY )?(%s)\s+ADD CONSTRAINT " % QUALIFIED_NAME.pattern
    + rb'(?="(?:[^"]|"")*_not_null\d*" )(%s)' % IDENTIFIER
)
# Each NOT NULL is now a constraint, and has got its name before a later statement asks for that.
_RENAME_NOT_NULL = rb"""
DECLARE old_name name; BEGIN
    SELECT conname INTO old_name FROM pg_constraint
    WHERE (conrelid, contype) = (%(table)s::regclass, 'n') AND conname = (parse_ident(%(name)s))[1];
    IF FOUND THEN
        EXECUTE format('ALTER TABLE %%s RENAME CONSTRAINT %%I TO %%I', %(table)s, old_name,
            concat(left(old_name, 12), '_', left(md5(old_name), 4), '_not_null'));
    END IF;
END"""


def _quote_literal(value: bytes) -> bytes:
    return b"'%s'" % value.replace(b"'", b"''")


def _adapt_statement(statement: bytes) -> bytes:
    if match := _CONSTRAINT.match(statement):
        names = {b"table": _quote_literal(match[1]), b"name": _quote_literal(match[2])}
        return b"\nDO %s;\n%s" % (_quote_literal(_RENAME_NOT_NULL % names), statement)
    match = _UNLOGGED_TABLE.match(statement)
    if match and b"\nPARTITION BY " in _OPAQUE_TOKEN.sub(b"", statement):
        return statement[: match.start(1)] + statement[match.end(1) :]  # It stores no rows.
    return statement


def adapt_to_version_18(script: bytes) -> bytes:
    if b"_not_null" not in script and b"UNLOGGED" not in script:
        return script
    return b"".join(map(_adapt_statement, split_script(script)))
