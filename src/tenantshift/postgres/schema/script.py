"""Splits the script of pg_dump."""

import re

# A piece is a statement, or part of a rule or function body that has unquoted semicolons.
_PIECE = re.compile(
    rb"""(?:(?:--|\\)[^\n]*|'[^']*'|"[^"]*"|(\$\w*\$).*?\1|[^;'"$\\-]+|[^;])*;?""", re.DOTALL
)


def split_script(script: bytes) -> list[bytes]:
    return [match[0] for match in _PIECE.finditer(script)]
