"""Asks a server how it would authenticate a role, by starting a login and sending no password.

The reply comes from the rules that the server has loaded, for this host's address.
"""

import asyncio
import contextlib
import re
import secrets
import ssl
import struct
from collections.abc import AsyncIterator

from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.gateways import LoginMethod
from tenantshift.runtime.postgres_probe import SSL_REQUEST

_PROTOCOL_VERSION = 3 << 16
_METHODS = {0: LoginMethod.NONE, 3: LoginMethod.CLEARTEXT, 5: LoginMethod.MD5, 10: LoginMethod.SASL}
_AUTHORIZATION_ERROR_CLASS = b"28"
_CHALLENGE = re.compile(",s=([A-Za-z0-9+/=]+),i=([0-9]+)")


@contextlib.asynccontextmanager
async def _start_login(
    host: str, port: int, tls_context: ssl.SSLContext | None, database: str, role: str
) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
    reader, writer = await asyncio.open_connection(host, port)
    with contextlib.closing(writer):
        if tls_context:
            writer.write(SSL_REQUEST)
            if await reader.readexactly(1) == b"S":
                await writer.start_tls(tls_context)
        fields = f"user\0{role}\0database\0{database}\0\0".encode()
        writer.write(struct.pack("!ii", 8 + len(fields), _PROTOCOL_VERSION) + fields)
        yield reader, writer


async def _read_message(reader: asyncio.StreamReader) -> tuple[bytes, bytes]:
    kind, length = struct.unpack("!cI", await reader.readexactly(5))
    return kind, await reader.readexactly(length - 4)


async def probe_login(
    host: str, port: int, tls_context: ssl.SSLContext | None, database: str, role: str
) -> LoginMethod:
    """Raises `OSError` or `EOFError` if the connection fails."""
    async with _start_login(host, port, tls_context, database, role) as (reader, _):
        return _parse_method(*await _read_message(reader))


async def probe_hash_parameters(
    host: str, port: int, tls_context: ssl.SSLContext | None, database: str, role: str
) -> str | None:
    """Return the role's `ITERATIONS:SALT`, or None unless the server asks for SCRAM.

    A server invents a salt for a role without a valid password. Raises like `probe_login`.
    """
    async with _start_login(host, port, tls_context, database, role) as (reader, writer):
        if _parse_method(*await _read_message(reader)) is not LoginMethod.SASL:
            return None
        first = f"n,,n=,r={secrets.token_hex(12)}".encode()
        body = b"SCRAM-SHA-256\0" + struct.pack("!i", len(first)) + first
        writer.write(b"p" + struct.pack("!i", len(body) + 4) + body)
        _, challenge = await _read_message(reader)
    if match := _CHALLENGE.search(challenge.decode(errors="replace")):
        return f"{match[2]}:{match[1]}"
    raise UnavailableError(f"the server sent no SCRAM challenge for {role=}")


def _parse_method(kind: bytes, body: bytes) -> LoginMethod:
    if kind == b"R":
        method = _METHODS.get(int.from_bytes(body[:4]), LoginMethod.REJECTED)
        is_supported = method is not LoginMethod.SASL or b"SCRAM-SHA-256\0" in body
        return method if is_supported else LoginMethod.REJECTED
    error = {field[:1]: field[1:] for field in body.split(b"\0")}
    if error.get(b"C", b"").startswith(_AUTHORIZATION_ERROR_CLASS):
        return LoginMethod.REJECTED
    raise UnavailableError(error.get(b"M", body).decode(errors="replace"))
