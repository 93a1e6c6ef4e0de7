"""PgBouncer's admin console."""

from collections.abc import Callable, Mapping
from typing import Any

import psycopg
from psycopg.rows import dict_row

from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.postgres import CONSOLE_DATABASE, POOLER_ADMIN_ROLE, format_connection_url
from tenantshift.runtime.libpq import Connection, abort_after_timeout, describe_error

COMMAND_TIMEOUT_SECONDS = 5.0


class Console:
    """Concurrent commands use separate connections, because PAUSE blocks its connection."""

    def __init__(self, address: str, get_passwords: Callable[[], Mapping[str, str]]) -> None:
        self._url = format_connection_url(POOLER_ADMIN_ROLE, [address], CONSOLE_DATABASE)
        self._get_passwords = get_passwords
        self._idle: list[Connection] = []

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

    async def _connect(self) -> Connection:
        try:
            return await psycopg.AsyncConnection.connect(
                self._url,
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
