"""PgBouncer's admin console."""

import asyncio
import contextlib
import os
import socket
import zlib
from collections.abc import AsyncIterator, Callable, Iterable, Mapping, Sequence

import psycopg

from tenantshift.pgbouncer.instance.batches import Rows, Streams, send_batch, send_without_replies
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.postgres import CONSOLE_DATABASE, POOLER_ADMIN_ROLE, format_connection_url
from tenantshift.runtime.libpq import describe_error, open_connection

COMMAND_TIMEOUT_SECONDS = 5.0
MAX_COMMANDS_PER_WRITE = 48
"""PgBouncer disconnects a console client whose command crosses the end of its 4 KiB buffer."""


def split_commands(commands: Sequence[str]) -> list[Sequence[str]]:
    starts = range(0, len(commands), MAX_COMMANDS_PER_WRITE)
    return [commands[start : start + MAX_COMMANDS_PER_WRITE] for start in starts]


def format_socket_directory(address: str) -> str:
    """Return the `unix_socket_dir` of the PgBouncer at `address`, in the abstract namespace."""
    return f"@tenantshift-{zlib.crc32(address.encode())}"


class Console:
    """Concurrent commands use separate connections."""

    def __init__(self, address: str, get_passwords: Callable[[], Mapping[str, str]]) -> None:
        self._url = format_connection_url(POOLER_ADMIN_ROLE, [address], CONSOLE_DATABASE)
        self._get_passwords = get_passwords
        self._socket_directory = format_socket_directory(address)
        self.pgbouncer_pid = 0
        """As of the latest login."""
        self._idle: list[Streams] = []
        self._idle_after_pause: list[Streams] = []  # These can receive a late reply.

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
        for batch in split_commands(commands):
            async with self._borrow_streams(self._idle, batch[0], timeout_seconds) as streams:
                results += await send_batch(streams, batch)
        return results

    async def pause_databases(self, names: Iterable[str]) -> None:
        """Return without waiting for their open transactions."""
        idle = self._idle_after_pause
        for batch in split_commands([f'PAUSE "{name}"' for name in names]):
            async with self._borrow_streams(idle, batch[0], COMMAND_TIMEOUT_SECONDS) as streams:
                await send_without_replies(streams, batch)

    @contextlib.asynccontextmanager
    async def _borrow_streams(
        self, idle: list[Streams], command: str, timeout_seconds: float
    ) -> AsyncIterator[Streams]:
        while idle and (idle[-1][0].at_eof() or idle[-1][1].is_closing()):
            idle.pop()[1].close()  # PgBouncer has restarted.
        streams = idle.pop() if idle else await self._open_streams()
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(streams[1].close)
            try:
                async with asyncio.timeout(timeout_seconds):
                    yield streams
            except (OSError, EOFError) as error:
                raise UnavailableError(f"PgBouncer failed {command}: {error!r}") from None
            cleanup.pop_all()
        idle.append(streams)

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
        self.pgbouncer_pid = duplicate.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED)
        return await asyncio.open_unix_connection(sock=duplicate)
