"""What agents, routers and sidecars need beyond psycopg's interface."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Iterator
from typing import Any

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from tenantshift.protocol.errors import InvalidRequestError

Connection = psycopg.AsyncConnection[Any]

NETWORK_TIMEOUTS = {"connect_timeout": "3", "keepalives_idle": "5", "keepalives_interval": "2"}
"""Omits `tcp_user_timeout`, which also ends a connection whose healthy peer is not reading."""
_UNSUPPORTED_PARAMETERS = {
    "options": "the agents set their own",
    "sslpassword": "it would be visible in the agents' arguments",
}


def split_password(connection_string: str) -> tuple[str, str | None]:
    """Return the string without its password, and the password."""
    try:
        parameters: dict[str, Any] = conninfo_to_dict(connection_string)
    except psycopg.Error:  # libpq's message can quote the password.
        raise InvalidRequestError(
            "invalid connection string: expected postgresql://USER@HOST:PORT/postgres, "
            "or host=HOST port=PORT user=USER"
        ) from None
    for name, reason in _UNSUPPORTED_PARAMETERS.items():
        if name in parameters:
            raise InvalidRequestError(f"remove {name} from the connection string: {reason}")
    password = parameters.pop("password", None)
    return make_conninfo(**parameters), password


def describe_error(error: psycopg.Error) -> str:
    """Return the main message on one line. The other fields can quote a tenant's rows."""
    return error.diag.message_primary or " ".join(str(error).partition("\nMultiple")[0].split())


def abort_connection(connection: Connection) -> None:
    """Fail the operation in progress. Cancelling it would wait for a server that may be paused.

    The descriptor stays open while the event loop watches it, or its number could be reused.
    """
    with (
        contextlib.suppress(OSError, psycopg.Error),
        socket.socket(fileno=os.dup(connection.pgconn.socket)) as duplicate,
    ):
        duplicate.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def require_replication(connection: Connection) -> Iterator[None]:
    """Fail if a commit in the block stopped waiting for its synchronous standbys.

    PostgreSQL answers a cancellation of that wait with success, and a warning without a code.
    """
    warnings: list[str] = []

    def record_warning(notice: psycopg.errors.Diagnostic) -> None:
        if notice.source_function == "SyncRepWaitForLSN":
            warnings.append(str(notice.message_primary))

    connection.add_notice_handler(record_warning)
    try:
        yield
    finally:
        connection.remove_notice_handler(record_warning)
    if warnings:
        raise psycopg.OperationalError(warnings[0])


@contextlib.contextmanager
def abort_after_timeout(connection: Connection, timeout_seconds: float) -> Iterator[None]:
    timer = asyncio.get_running_loop().call_later(timeout_seconds, abort_connection, connection)
    try:
        yield
    finally:
        timer.cancel()
