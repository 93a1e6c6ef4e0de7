"""PostgreSQL prints the mark values of a CYCLE clause with casts, which its grammar rejects."""

import re

from tenantshift.postgres.schema.script import IDENTIFIER, OPAQUE_TOKEN

_VALUE = rb"""((?:'[^']*'|"[^"]*"|[^'"\n])+?)"""
_CLAUSE = re.compile(
    OPAQUE_TOKEN
    + rb"|( CYCLE %s(?:, %s)* SET %s)" % ((IDENTIFIER,) * 3)
    + rb" TO %s DEFAULT %s USING " % (_VALUE, _VALUE),
    re.DOTALL,
)
_CAST = re.compile(rb"((?:'[^']*')++)::(.+)", re.DOTALL)


def _remove_cast(value: bytes) -> bytes:
    if match := _CAST.fullmatch(value):
        return b"%s %s" % (match[2], match[1])
    return b"NULL" if value.startswith(b"NULL::") else value


def _correct_clause(match: re.Match[bytes]) -> bytes:
    start, *values = match.groups()[-3:]
    return (
        b"%s TO %s DEFAULT %s USING " % (start, *map(_remove_cast, values)) if start else match[0]
    )


def correct_cycle_marks(script: bytes) -> bytes:
    return _CLAUSE.sub(_correct_clause, script) if b" CYCLE " in script else script
