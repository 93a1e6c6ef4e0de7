"""Connects a new backend, and proves that it is in the tenant's current database."""

import asyncio
from collections.abc import Mapping

from tenantshift.gateway.data.authentication import Secret, authenticate_to_server
from tenantshift.gateway.data.backend import Backend
from tenantshift.gateway.data.connection import Connection
from tenantshift.gateway.data.errors import BackendError, SqlState
from tenantshift.gateway.data.messages import SSL_REQUEST_CODE, build_packet, build_startup_packet
from tenantshift.gateway.interface import TenantTarget, TlsContexts
from tenantshift.protocol.gateways import format_release_setting
from tenantshift.protocol.postgres import START_TIME_EXPRESSION, DatabaseLocation

CONNECT_TIMEOUT_SECONDS = 15.0
STANDBY_TIMEOUT_SECONDS = 3.0
"""A read-only client then uses the primary."""
SERVER_USER_TIMEOUT_SECONDS = 30
"""Keepalives do not cover unacknowledged data, which Linux would retransmit for 15 minutes."""

_DEFAULT_PARAMETERS = {
    b"client_connection_check_interval": b"2s",
    b"tcp_keepalives_idle": b"3",
    b"tcp_keepalives_interval": b"1",
    b"tcp_keepalives_count": b"5",
}
"""The server then ends a lost gateway's backends within 8 s, but no wait for the standbys."""
_TRUE_ROW = b"\0\1\0\0\0\1t"
# This needs no privilege on pg_database.
_DATABASE_OID = "(pg_get_object_address('database', ARRAY[current_database()], '{}')).objid"


async def connect_socket(
    connection: Connection, location: DatabaseLocation, tls: TlsContexts
) -> None:
    loop, host, port = asyncio.get_running_loop(), location.host, location.port
    if host.startswith("/"):
        await loop.create_unix_connection(lambda: connection, f"{host}/.s.PGSQL.{port}")
        return
    await loop.create_connection(lambda: connection, host, port)
    connection.enable_keepalive(SERVER_USER_TIMEOUT_SECONDS)
    if tls.for_servers:
        connection.send_bytes(build_packet(SSL_REQUEST_CODE))
        answer = await connection.read_bytes(1)
        if answer == b"S":
            connection.start_tls(tls.for_servers, host)
        elif answer != b"N" or tls.is_required_for_servers:
            raise ConnectionError(f"{host}:{port} has refused TLS")


def _format_login_check(target: TenantTarget, role_oid: int) -> bytes:
    """Return SQL that selects true only on the expected primary, database and role.

    It detects a released database, another database or role of the same name, and a primary that
    has restarted: as a standby before its lease has expired, or as a primary that no agent has
    compared with its standbys yet. The search path excludes the tenant's operators.
    """
    location = target.location
    conditions = [
        f"current_setting('{format_release_setting(target.tenant)}', true) IS NULL",
        f"pg_get_userbyid('{role_oid:d}') = session_user",
    ]
    if location.start_time:
        conditions.append(f"{START_TIME_EXPRESSION} = {location.start_time:d}")
    if location.database_oid:
        conditions.append(f"{_DATABASE_OID} = '{location.database_oid:d}'")
    if target.is_standby:
        conditions.append("pg_is_in_recovery()")
    return (
        f"BEGIN READ {'ONLY' if target.is_standby else 'WRITE'}; "
        "SET LOCAL search_path = pg_catalog, pg_temp; "
        f"SELECT {' AND '.join(conditions)}; COMMIT"
    ).encode()


async def connect_backend(
    backend: Backend,
    tls: TlsContexts,
    secret: Secret,
    role_oid: int,
    parameters: Mapping[bytes, bytes],
) -> None:
    target = backend.target
    names = {b"user": secret.role.encode(), b"database": target.location.database.encode()}
    timeout_seconds = STANDBY_TIMEOUT_SECONDS if target.is_standby else CONNECT_TIMEOUT_SECONDS
    async with asyncio.timeout(timeout_seconds):
        await connect_socket(backend, target.location, tls)
        backend.send_bytes(build_startup_packet({**_DEFAULT_PARAMETERS, **parameters, **names}))
        await authenticate_to_server(backend, secret)
        await backend.read_results()
        if backend.parameters.get(b"is_superuser") != b"off":
            message = f'user "{secret.role}" is a superuser, which the gateway does not admit'
            raise BackendError(SqlState.INVALID_AUTHORIZATION, message)
        try:
            rows = await backend.run_queries(_format_login_check(target, role_oid))
        except BackendError as error:
            raise BackendError(SqlState.CANNOT_CONNECT_NOW, str(error)) from error
    if rows != [_TRUE_ROW]:
        message = f"the database, the role or the primary on server {target.server} has changed"
        raise BackendError(SqlState.INVALID_AUTHORIZATION, message)
