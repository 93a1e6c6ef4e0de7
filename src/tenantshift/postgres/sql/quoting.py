"""SQL quoting for statements that one agent builds and another agent's session runs.

Every agent session sets `standard_conforming_strings`, so a backslash needs no escape.
"""


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def quote_literal(value: str | None) -> str:
    return "NULL" if value is None else "'" + value.replace("'", "''") + "'"


def quote_bytes(value: bytes) -> str:
    return f"'\\x{value.hex()}'"
