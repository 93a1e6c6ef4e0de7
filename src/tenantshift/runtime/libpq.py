"""What agents, routers and gateways need beyond psycopg's interface."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
from psycopg import pq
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


async def open_connection(**parameters: Any) -> Connection:
    """Connect in autocommit mode. libpq's SCRAM hash and TLS handshake would block the event loop.

    Each call has its own thread, so that an unreachable server delays no other connection.
    """
    executor = ThreadPoolExecutor(1)
    try:
        return await asyncio.get_running_loop().run_in_executor(
            executor,
            lambda: asyncio.run(psycopg.AsyncConnection.connect(autocommit=True, **parameters)),
        )
    finally:
        executor.shutdown(wait=False)


async def send_query(connection: Connection, query: bytes) -> None:
    connection.pgconn.send_query(query)
    await _flush_output(connection)


async def send_copy_data(connection: Connection, data: bytes) -> None:
    """Send all input of the current `COPY ... FROM STDIN`."""
    connection.pgconn.put_copy_data(data)
    connection.pgconn.put_copy_end()
    await _flush_output(connection)


async def _flush_output(connection: Connection) -> None:
    while connection.pgconn.flush():
        loop = asyncio.get_running_loop()
        await _wait_for_socket(connection, loop.add_writer, loop.remove_writer)


async def read_result(connection: Connection) -> pq.abc.PGresult | None:
    """Return the result of the next statement, or raise its error. None ends the query."""
    while connection.pgconn.is_busy():
        await receive_input(connection)
    result = connection.pgconn.get_result()
    if result is not None and result.status == pq.ExecStatus.FATAL_ERROR:
        raise psycopg.errors.error_from_result(result, connection.info.encoding)
    return result


async def receive_input(connection: Connection) -> None:
    loop = asyncio.get_running_loop()
    await _wait_for_socket(connection, loop.add_reader, loop.remove_reader)
    connection.pgconn.consume_input()


async def _wait_for_socket(
    connection: Connection,
    add_callback: Callable[..., object],
    remove_callback: Callable[[int], object],
) -> None:
    descriptor, is_ready = connection.pgconn.socket, asyncio.Event()
    add_callback(descriptor, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        remove_callback(descriptor)


def abort_connection(connection: Connection) -> None:
    """Fail the operation in progress. Cancelling it would wait for a server that may be paused.

    The descriptor stays open while the event loop watches it, or its number could be reused.
    """
    with (
        contextlib.suppress(OSError, psycopg.Error),
        socket.socket(fileno=os.dup(connection.pgconn.socket)) as duplicate,
    ):
        duplicate.shutdown(socket.SHUT_RDWR)


def abort_on_fatal_notice(connection: Connection) -> None:
    """Between queries, libpq reports the end of a session as a notice. The socket closes later."""

    def handle_notice(notice: psycopg.errors.Diagnostic) -> None:
        if notice.severity_nonlocalized == "FATAL":
            abort_connection(connection)

    connection.add_notice_handler(handle_notice)


async def execute_own_query(
    connection: Connection, query: str, prepare: bool | None = None
) -> psycopg.AsyncCursor[Any]:
    """Ignore the application's row factory, which can reject the columns of `query`."""
    cursor = connection.cursor(row_factory=psycopg.rows.tuple_row)
    return await cursor.execute(query, prepare=prepare)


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
