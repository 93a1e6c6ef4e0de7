"""SQL clients of PostgreSQL tenants: one through a gateway and one with a stale direct address.

They use the data API's tables, so the row check and the final check cover their operations.
"""

import asyncio
import random
import time
from typing import Any

import psycopg
from psycopg import sql

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.checks.termination import MAX_WRITE_OUTAGE_SECONDS
from tenantshift.verification.data_client import decode_value, encode_value
from tenantshift.verification.history import Method, Operation, Origin, Outcome
from tenantshift.verification.polling import wait_until
from tenantshift.verification.session import TrafficSession

_MEAN_INTERVAL_SECONDS = 0.1
_READ_FRACTION = 0.5
_CONNECTION_PARAMETERS: dict[str, Any] = {
    "autocommit": True,
    "prepare_threshold": None,
    "connect_timeout": 2,
    "keepalives_idle": 2,
    "keepalives_interval": 1,
    "tcp_user_timeout": 10_000,
}
_SELECT_ADDRESS = "SELECT host(inet_server_addr()), inet_server_port(), current_database()"


class _SqlClient:
    """Connects again after an error. `address` overrides parts of `url`."""

    def __init__(self, session: TrafficSession, url: str, **address: Any) -> None:
        self._session = session
        self._url = url
        password = session.settings.endpoints.postgres_password
        self._parameters: dict[str, Any] = _CONNECTION_PARAMETERS | address | {"password": password}
        self._connection: psycopg.AsyncConnection | None = None

    async def execute_operation(self, operation: Operation) -> None:
        operation.outcome, operation.sent_at = Outcome.REFUSED, time.monotonic()
        try:
            connection = await self._open_connection()
            operation.outcome = Outcome.UNKNOWN
            await _send_operation(connection, operation)
            operation.outcome = Outcome.SUCCEEDED
        except psycopg.Error as error:
            if not isinstance(error, psycopg.OperationalError):
                operation.outcome = Outcome.INVALID
            operation.error = str(error)
            await self.close()
        operation.completed_at = time.monotonic()
        self._session.writer.append(operation)

    async def create_direct_client(self) -> "_SqlClient | None":
        """Returns a client of the copy that answers now, or None after an error."""
        try:
            cursor = await (await self._open_connection()).execute(_SELECT_ADDRESS)
            ((host, port, database),) = await cursor.fetchall()
        except psycopg.Error:
            await self.close()
            return None
        return _SqlClient(
            self._session,
            self._url,
            host=host,
            port=port,
            dbname=database,
            target_session_attrs="primary",
        )

    async def close(self) -> None:
        if self._connection is not None:
            await self._connection.close()
            self._connection = None

    async def _open_connection(self) -> psycopg.AsyncConnection:
        if self._connection is None:
            self._connection = await psycopg.AsyncConnection.connect(self._url, **self._parameters)
        return self._connection


async def _send_operation(connection: psycopg.AsyncConnection, operation: Operation) -> None:
    table, key = sql.Identifier(operation.table), operation.key.encode()
    if operation.method is Method.PUT:
        operation.value = operation.key
        statement = sql.SQL("INSERT INTO {} (key, value, lsn) VALUES (%s, %s, 0)")
        await connection.execute(statement.format(table), [key, encode_value(operation.value, 0)])
    else:
        statement = sql.SQL("SELECT value FROM {} WHERE key = %s")
        row = await (await connection.execute(statement.format(table), [key])).fetchone()
        operation.value = decode_value(row[0]) if row else None


class SqlProbe:
    """Closed-loop, because it measures no latency."""

    def __init__(self, session: TrafficSession) -> None:
        self._session = session
        self._random = random.Random(session.settings.workload.seed)
        self._admin = CheckerAdminClient(session.settings.endpoints)
        self._urls = {name: self._fetch_url(name) for name in session.settings.workload.sql_tenants}

    async def run(self) -> None:
        for tenant, url in self._urls.items():
            self._session.tasks.create_task(self._run_pooled_client(tenant, url))
            self._session.tasks.create_task(self._run_direct_client(tenant, url))

    def _fetch_url(self, tenant: str) -> str:
        url: str = wait_until(
            lambda: self._admin.send_request("GET", f"/v1/tenants/{tenant}")["connection_url"],
            f"{tenant=} has a connection_url",
        )
        return url

    async def _run_pooled_client(self, tenant: str, url: str) -> None:
        """Continues after the recording stops, until a write succeeds or its bound has passed."""
        session, client = self._session, _SqlClient(self._session, url)
        write = None
        while not session.is_stopping or _is_outage_undecided(write):
            await self._sleep_randomly()
            # The write is due before the read, so that a blocked read counts as an outage.
            due_at = write.due_at if write and write.is_error else time.monotonic()
            if write and self._random.random() < _READ_FRACTION:
                row = (tenant, write.table, write.key)
                await client.execute_operation(
                    Operation(Origin.POOLED_SQL, Method.GET, *row, due_at)
                )
            write = session.create_insert(Origin.POOLED_SQL, tenant, due_at)
            await client.execute_operation(write)
        await client.close()

    async def _run_direct_client(self, tenant: str, url: str) -> None:
        """Writes to each copy until it refuses a new connection, so a leaky fence loses a write."""
        session, pooled_client = self._session, _SqlClient(self._session, url)
        client = None
        while not session.is_stopping:
            await self._sleep_randomly()
            if client := client or await pooled_client.create_direct_client():
                write = session.create_insert(Origin.DIRECT_SQL, tenant, time.monotonic())
                await client.execute_operation(write)
                if write.outcome is Outcome.REFUSED:
                    client = None
        for open_client in filter(None, (client, pooled_client)):
            await open_client.close()

    async def _sleep_randomly(self) -> None:
        await asyncio.sleep(self._random.expovariate(1 / _MEAN_INTERVAL_SECONDS))


def _is_outage_undecided(last_write: Operation | None) -> bool:
    if last_write is None:
        return True
    outage_seconds = last_write.sent_at - last_write.due_at
    return last_write.is_error and outage_seconds <= MAX_WRITE_OUTAGE_SECONDS
