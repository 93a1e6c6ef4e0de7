"""A client's startup packet, and the identity with which the gateway opens its backends."""

import ssl
from collections.abc import Hashable
from dataclasses import dataclass

from tenantshift.gateway.data.authentication import Secret
from tenantshift.gateway.data.connection import Connection
from tenantshift.gateway.data.errors import FatalError, ProtocolError, SqlState
from tenantshift.gateway.data.messages import (
    CANCEL_REQUEST_CODE,
    GSS_REQUEST_CODE,
    MAX_NAME_BYTES,
    MAX_SMALL_MESSAGE_BYTES,
    NEGOTIATE_VERSION,
    PROTOCOL_VERSION,
    SSL_REQUEST_CODE,
    build_message,
    pack_integer,
    parse_startup_parameters,
)
from tenantshift.gateway.interface import ALPN_PROTOCOL, Admission
from tenantshift.protocol.gateways import READ_ONLY_SUFFIX

_TLS_HANDSHAKE_TYPE = 22
_FALSE_VALUES = (b"false", b"off", b"no", b"0")


@dataclass(frozen=True)
class Startup:
    tenant: str
    role: str
    client_address: str
    uses_tls: bool
    application_name: bytes | None
    """Set by SQL on a shared backend, because it often differs between its clients."""
    parameters: dict[bytes, bytes]
    """The other settings, for the startup packet of each backend."""
    is_replication: bool = False
    is_read_only: bool = False


@dataclass
class Login:
    """An authenticated client."""

    startup: Startup
    secret: Secret
    admission: Admission
    admitted_generation: int | None
    """The tenant's `generation` to which `admission` applies. None requires a new one."""

    def build_pool_key(self) -> Hashable:
        admission, parameters = self.admission, frozenset(self.startup.parameters.items())
        return admission.role_oid, admission.verifier, admission.settings_digest, parameters


@dataclass(frozen=True)
class CancelRequest:
    key: bytes


async def read_startup(
    client: Connection, tls_context: ssl.SSLContext | None
) -> Startup | CancelRequest:
    uses_tls, allowed_requests = False, {SSL_REQUEST_CODE, GSS_REQUEST_CODE}
    if is_direct := tls_context is not None and await _start_direct_tls(client, tls_context):
        uses_tls, allowed_requests = True, set()
    while True:
        length = int.from_bytes(await client.read_bytes(4))
        packet = await client.read_body(length, MAX_SMALL_MESSAGE_BYTES)
        code, body = int.from_bytes(packet[:4]), packet[4:]
        if code not in allowed_requests:
            break
        allowed_requests.remove(code)
        if code == SSL_REQUEST_CODE and tls_context:
            client.send_bytes(b"S")
            client.start_tls(tls_context, None)
            uses_tls, allowed_requests = True, set()
        else:
            client.send_bytes(b"N")
    if is_direct and _get_alpn_protocol(client) != ALPN_PROTOCOL:  # Another protocol's client.
        raise ProtocolError(f'a direct TLS connection requires the ALPN protocol "{ALPN_PROTOCOL}"')
    if code == CANCEL_REQUEST_CODE:  # libpq before version 17 sends it without TLS.
        return CancelRequest(body)
    if code >> 16 != PROTOCOL_VERSION >> 16:
        message = f"unsupported frontend protocol {code >> 16}.{code & 0xFFFF}"
        raise FatalError(SqlState.FEATURE_NOT_SUPPORTED, message)
    if tls_context and not uses_tls:
        raise FatalError(SqlState.INVALID_AUTHORIZATION, "SSL required")
    parameters = parse_startup_parameters(body)
    _negotiate_version(client, code, parameters)
    replication = parameters.pop(b"replication", b"off").lower()
    if replication not in (b"database", *_FALSE_VALUES):
        message = "the gateway does not accept physical replication connections"
        raise FatalError(SqlState.FEATURE_NOT_SUPPORTED, message)
    role = _decode_name(parameters.pop(b"user", b""), "user")
    tenant = _decode_name(parameters.pop(b"database", b"") or role.encode(), "database")
    if is_read_only := tenant.endswith(READ_ONLY_SUFFIX) and replication != b"database":
        tenant = tenant.removesuffix(READ_ONLY_SUFFIX)
        parameters[b"default_transaction_read_only"] = b"on"
    if (peer := client.transport.get_extra_info("peername")) is None:
        raise ConnectionResetError("the client has closed the connection")
    application_name = parameters.pop(b"application_name", None)
    return Startup(
        tenant,
        role,
        peer[0],
        uses_tls,
        application_name,
        parameters,
        replication == b"database",
        is_read_only,
    )


async def _start_direct_tls(client: Connection, context: ssl.SSLContext) -> bool:
    """Return whether the client has begun with a handshake, as with `sslnegotiation=direct`."""
    while not client.buffer:
        await client.wait_for_input()
    if client.buffer[0] != _TLS_HANDSHAKE_TYPE:
        return False
    client.start_tls(context, None, handshake=client.take_buffer())
    return True


def _get_alpn_protocol(client: Connection) -> str | None:
    session: ssl.SSLObject = client.transport.get_extra_info("ssl_object")
    return session.selected_alpn_protocol()


def _negotiate_version(client: Connection, version: int, parameters: dict[bytes, bytes]) -> None:
    """Decline a later minor version, and remove the protocol extensions from `parameters`."""
    extensions = [name for name in parameters if name.startswith(b"_pq_.")]
    if extensions or version != PROTOCOL_VERSION:
        names = b"".join(name + b"\0" for name in extensions)
        body = pack_integer(PROTOCOL_VERSION) + pack_integer(len(extensions)) + names
        client.send_bytes(build_message(NEGOTIATE_VERSION, body))
    for name in extensions:
        del parameters[name]


def _decode_name(name: bytes, parameter: str) -> str:
    """Truncate `name` as PostgreSQL does."""
    if not name:
        raise ProtocolError(f'the startup packet has no "{parameter}"')
    try:
        return name[:MAX_NAME_BYTES].decode()
    except UnicodeDecodeError:
        raise ProtocolError(f'"{parameter}" in the startup packet is not UTF-8') from None
