"""Decodes the text of shared catalogs, which keep the encoding of the database that wrote it."""

import codecs
import re
from collections.abc import Iterable

from psycopg.abc import Buffer
from psycopg.adapt import Loader

from tenantshift.postgres.sql.quoting import quote_bytes, quote_literal
from tenantshift.protocol.errors import FailureCause, RefusedError
from tenantshift.runtime.libpq import Connection

_ERROR_HANDLER = "tenantshift_escape"
_MARKER = "\ufdd0"
"""A noncharacter. With two hexadecimal digits, it stands for a byte that is not valid UTF-8."""
_ESCAPE = re.compile(f"{_MARKER}([0-9a-f]{{2}})")
# Each built-in conversion from `bytea` to `text` rejects invalid bytes.
_RESTORE_TEXT = """
CREATE FUNCTION pg_temp.cast_to_text(bytea) RETURNS text STRICT LANGUAGE internal AS 'byteasend';
UPDATE pg_shdescription SET description = {original} WHERE description = {escaped};
UPDATE pg_shseclabel SET label = {original} WHERE label = {escaped};
UPDATE pg_db_role_setting SET setconfig = array_replace(setconfig, {escaped}, {original})
WHERE {escaped} = ANY(setconfig);
DROP FUNCTION pg_temp.cast_to_text
"""


def _escape_bytes(error: UnicodeError) -> tuple[str, int]:
    assert isinstance(error, UnicodeDecodeError)
    invalid_bytes = error.object[error.start : error.end]
    return "".join(f"{_MARKER}{byte:02x}" for byte in invalid_bytes), error.end


codecs.register_error(_ERROR_HANDLER, _escape_bytes)


class _EscapingLoader(Loader):
    def load(self, data: Buffer) -> str:
        return str(data, "utf-8", _ERROR_HANDLER)


def escape_invalid_text(connection: Connection) -> None:
    """Unlike a lone surrogate, the escape is valid in logs, replies and query parameters."""
    for type_name in ("name", "text"):
        connection.adapters.register_loader(type_name, _EscapingLoader)


def has_invalid_bytes(text: str) -> bool:
    return _ESCAPE.search(text) is not None


def restore_bytes(text: str) -> bytes:
    """Return the bytes that the catalog has for `text`."""
    escaped = _ESCAPE.sub(lambda match: chr(0xDC00 + int(match[1], 16)), text)
    return escaped.encode("utf-8", "surrogateescape")


def build_restoring_statements(texts: Iterable[str]) -> list[str]:
    """Return statements for a transaction that has stored comments, labels or settings `texts`.

    They replace the escapes with the original bytes.
    """
    return [
        _RESTORE_TEXT.format(
            escaped=quote_literal(text),
            original=f"pg_temp.cast_to_text({quote_bytes(restore_bytes(text))})",
        )
        for text in filter(has_invalid_bytes, texts)
    ]


def refuse_invalid_text(text: str, description: str) -> None:
    """Call this before `text` is copied to another server, which would store the escapes."""
    if has_invalid_bytes(text):
        raise RefusedError(
            f"{description} is not valid UTF-8: set it again from a UTF8 database",
            cause=FailureCause.TENANT,
        )
