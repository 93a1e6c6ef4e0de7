"""PgBouncer's admin console."""

import asyncio
import os
import socket
import zlib
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import psycopg
from psycopg.rows import dict_row

from tenantshift.pgbouncer.batches import Streams, send_batch
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.postgres import CONSOLE_DATABASE, POOLER_ADMIN_ROLE, format_connection_url
from tenantshift.runtime.libpq import Connection, abort_after_timeout, describe_error

COMMAND_TIMEOUT_SECONDS = 5.0


def format_socket_directory(address: str) -> str:
    """Return the `unix_socket_dir` of the PgBouncer at `address`, in the abstract namespace."""
    return f"@tenantshift-{zlib.crc32(address.encode())}"


class Console:
    """Concurrent commands use separate connections, because PAUSE blocks its connection."""

    def __init__(self, address: str, get_passwords: Callable[[], Mapping[str, str]]) -> None:
        self._url = format_connection_url(POOLER_ADMIN_ROLE, [address], CONSOLE_DATABASE)
        self._get_passwords = get_passwords
        self._idle: list[Connection] = []
        self._socket_directory = format_socket_directory(address)
        self._idle_streams: Streams | None = None

    async def run_command(
        self, command: str, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS
    ) -> list[dict[str, Any]]:
        connection = self._idle.pop() if self._idle else await self._connect()
        try:
            with abort_after_timeout(connection, timeout_seconds):
                cursor = await connection.execute(command)
            rows = await cursor.fetchall() if cursor.description else []
        except psycopg.Error as error:
            error_type = UnavailableError if connection.broken else RefusedError
            for unusable in (connection, *self._idle):  # PgBouncer may have restarted.
                unusable.pgconn.finish()
            self._idle.clear()
            raise error_type(f"PgBouncer failed {command}: {describe_error(error)}") from None
        self._idle.append(connection)
        return rows

    async def run_batch(self, commands: Sequence[str]) -> list[bool]:
        """Return whether each command succeeded. PgBouncer serves no client between them."""
        streams, self._idle_streams = self._idle_streams, None
        if streams and streams[0].at_eof():  # PgBouncer has restarted.
            streams[1].close()
            streams = None
        streams = streams or await self._open_streams()
        try:
            results = await asyncio.wait_for(send_batch(streams, commands), COMMAND_TIMEOUT_SECONDS)
        except (OSError, EOFError) as error:
            streams[1].close()
            raise UnavailableError(f"PgBouncer failed {commands[0]}: {error!r}") from None
        self._idle_streams = streams
        return results

    async def _open_streams(self) -> Streams:
        """libpq logs in and then gives up its socket. A Unix socket never has TLS."""
        pgconn = (await self._connect(host=self._socket_directory)).pgconn
        duplicate = socket.socket(fileno=os.dup(pgconn.socket))
        with open(os.devnull) as replacement:  # Otherwise `finish` would end the session.
            os.dup2(replacement.fileno(), pgconn.socket)
        pgconn.finish()
        return await asyncio.open_unix_connection(sock=duplicate)

    async def _connect(self, host: str | None = None) -> Connection:
        try:
            return await psycopg.AsyncConnection.connect(
                self._url,
                host=host,
                password=self._get_passwords()[POOLER_ADMIN_ROLE],
                connect_timeout=2,
                autocommit=True,
                prepare_threshold=None,
                row_factory=dict_row,
            )
        except psycopg.Error as error:
            raise UnavailableError(
                f"cannot connect to PgBouncer: {describe_error(error)}"
            ) from None
