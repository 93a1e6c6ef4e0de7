"""Asks a server how it would authenticate a role, by starting a login and sending no password.

The reply comes from the rules that the server has loaded, for this host's address.
"""

import asyncio
import contextlib
import ssl
import struct

from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.gateways import LoginMethod
from tenantshift.runtime.postgres_probe import SSL_REQUEST

_PROTOCOL_VERSION = 3 << 16
_METHODS = {0: LoginMethod.NONE, 3: LoginMethod.CLEARTEXT, 5: LoginMethod.MD5, 10: LoginMethod.SASL}
_AUTHORIZATION_ERROR_CLASS = b"28"


async def probe_login(
    host: str, port: int, tls_context: ssl.SSLContext | None, database: str, role: str
) -> LoginMethod:
    """Raises `OSError` or `EOFError` if the connection fails."""
    reader, writer = await asyncio.open_connection(host, port)
    with contextlib.closing(writer):
        if tls_context:
            writer.write(SSL_REQUEST)
            if await reader.readexactly(1) == b"S":
                await writer.start_tls(tls_context)
        fields = f"user\0{role}\0database\0{database}\0\0".encode()
        writer.write(struct.pack("!ii", 8 + len(fields), _PROTOCOL_VERSION) + fields)
        kind, length = struct.unpack("!cI", await reader.readexactly(5))
        body = await reader.readexactly(length - 4)
    if kind == b"R":
        method = _METHODS.get(int.from_bytes(body[:4]), LoginMethod.REJECTED)
        is_supported = method is not LoginMethod.SASL or b"SCRAM-SHA-256\0" in body
        return method if is_supported else LoginMethod.REJECTED
    error = {field[:1]: field[1:] for field in body.split(b"\0")}
    if error.get(b"C", b"").startswith(_AUTHORIZATION_ERROR_CLASS):
        return LoginMethod.REJECTED
    raise UnavailableError(error.get(b"M", body).decode(errors="replace"))
