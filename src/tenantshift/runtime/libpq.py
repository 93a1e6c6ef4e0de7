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


def split_password(connection_string: str) -> tuple[str, str | None]:
    """Return the string without its password, and the password."""
    try:
        parameters: dict[str, Any] = conninfo_to_dict(connection_string)
    except psycopg.Error:  # libpq's message can quote the password.
        raise InvalidRequestError(
            "invalid connection string: expected postgresql://USER@HOST:PORT/postgres, "
            "or host=HOST port=PORT user=USER"
        ) from None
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
def abort_after_timeout(connection: Connection, timeout_seconds: float) -> Iterator[None]:
    timer = asyncio.get_running_loop().call_later(timeout_seconds, abort_connection, connection)
    try:
        yield
    finally:
        timer.cancel()
