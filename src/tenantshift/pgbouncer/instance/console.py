"""PgBouncer's admin console."""

import asyncio
import os
import socket
import zlib
from collections.abc import Callable, Mapping, Sequence

import psycopg

from tenantshift.pgbouncer.instance.batches import Rows, Streams, send_batch
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.postgres import CONSOLE_DATABASE, POOLER_ADMIN_ROLE, format_connection_url
from tenantshift.runtime.libpq import describe_error, open_connection

COMMAND_TIMEOUT_SECONDS = 5.0
MAX_COMMANDS_PER_WRITE = 48
"""PgBouncer disconnects a console client whose command crosses the end of its 4 KiB buffer."""


class ConsoleTimeoutError(UnavailableError):
    """PgBouncer may have run the commands, or may run them later."""


def format_socket_directory(address: str) -> str:
    """Return the `unix_socket_dir` of the PgBouncer at `address`, in the abstract namespace."""
    return f"@tenantshift-{zlib.crc32(address.encode())}"


class Console:
    """Concurrent commands use separate connections."""

    def __init__(self, address: str, get_passwords: Callable[[], Mapping[str, str]]) -> None:
        self._url = format_connection_url(POOLER_ADMIN_ROLE, [address], CONSOLE_DATABASE)
        self._get_passwords = get_passwords
        self._socket_directory = format_socket_directory(address)
        self._idle: list[Streams] = []

    async def run_command(self, command: str) -> Rows:
        (rows,) = await self.run_batch([command])
        if rows is None:
            raise RefusedError(f"PgBouncer refused {command}: see its log")
        return rows

    async def run_batch(
        self, commands: Sequence[str], timeout_seconds: float = COMMAND_TIMEOUT_SECONDS
    ) -> list[Rows | None]:
        """Return each command's rows, or None if it failed. Only the last may have many rows.

        PgBouncer serves no client between up to `MAX_COMMANDS_PER_WRITE` commands.
        """
        results = []
        for index in range(0, len(commands), MAX_COMMANDS_PER_WRITE):
            streams = await self._acquire_streams()
            sending = send_batch(streams, commands[index : index + MAX_COMMANDS_PER_WRITE])
            try:
                results += await asyncio.wait_for(sending, timeout_seconds)
            except (OSError, EOFError) as error:
                streams[1].close()
                is_timeout = isinstance(error, TimeoutError)
                error_type = ConsoleTimeoutError if is_timeout else UnavailableError
                raise error_type(f"PgBouncer failed {commands[index]}: {error!r}") from None
            self._idle.append(streams)
        return results

    async def _acquire_streams(self) -> Streams:
        while self._idle:
            reader, writer = self._idle.pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()  # PgBouncer has restarted.
        return await self._open_streams()

    async def _open_streams(self) -> Streams:
        """libpq logs in and then gives up its socket. A Unix socket never has TLS."""
        try:
            connection = await open_connection(
                conninfo=self._url,
                host=self._socket_directory,
                password=self._get_passwords()[POOLER_ADMIN_ROLE],
                connect_timeout=2,
            )
        except psycopg.Error as error:
            cause = describe_error(error)
            raise UnavailableError(f"cannot connect to PgBouncer: {cause}") from None
        pgconn = connection.pgconn
        duplicate = socket.socket(fileno=os.dup(pgconn.socket))
        with open(os.devnull) as replacement:  # Otherwise `finish` would end the session.
            os.dup2(replacement.fileno(), pgconn.socket, inheritable=False)
        pgconn.finish()
        return await asyncio.open_unix_connection(sock=duplicate)
