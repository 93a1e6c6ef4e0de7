"""The data API's rows on PostgreSQL: one SQL table for each table, and a sequence for the LSN."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from typing import Any

import psycopg
from psycopg import sql

from tenantshift.protocol.data import RowOperation, RowRequest, RowResult
from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    PreconditionFailedError,
    RefusedError,
    RowNotFoundError,
    StaleEpochError,
    UnavailableError,
)
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import (
    CONFIRM_PRIMARY,
    CUTOVER_LOCK_KEY,
    LSN_SEQUENCE,
    CreateRowTable,
)
from tenantshift.protocol.types import CopyId, Redirect
from tenantshift.router.postgres_pool import ConnectionPool
from tenantshift.router.postgres_primary import confirm_primary
from tenantshift.router.route_cache import Destination
from tenantshift.runtime.libpq import (
    Connection,
    abort_after_timeout,
    describe_error,
    require_replication,
)

_NEXT_LSN = f"nextval('{LSN_SEQUENCE}')"
# The row's lock precedes its LSN, so that the LSNs of one row are in commit order.
# The timeouts release the locks of an app server that is paused or partitioned before its COMMIT.
_BEGIN_WRITE = f"""BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL lock_timeout = '1s';
SELECT pg_advisory_xact_lock_shared({CUTOVER_LOCK_KEY}),
    set_config('synchronous_commit', 'on', true),
    set_config('idle_in_transaction_session_timeout', '2s', true),
    set_config('client_min_messages', 'warning', true),
    pg_advisory_xact_lock(hashtext({{name}}), hashtext({{key}}::text));
"""
_PREVIOUS_LSN = "(SELECT lsn FROM {table} WHERE key = {key})"
_STATEMENTS = {
    RowOperation.GET: sql.SQL(
        f"{CONFIRM_PRIMARY}; SELECT lsn, value FROM {{table}} WHERE key = {{key}}"
    ),
    RowOperation.PUT: sql.SQL(
        f"""{_BEGIN_WRITE} INSERT INTO {{table}} (key, value, lsn)
        VALUES ({{key}}, {{value}}, {_NEXT_LSN})
        ON CONFLICT (key) DO UPDATE SET value = excluded.value, lsn = excluded.lsn
        RETURNING lsn, {_PREVIOUS_LSN}"""
    ),
    RowOperation.DELETE: sql.SQL(
        f"{_BEGIN_WRITE} DELETE FROM {{table}} WHERE key = {{key}} RETURNING {_NEXT_LSN}, lsn"
    ),
}


class PostgresRowBackend:
    """Implements `RowBackend`, as the owner of each tenant's database."""

    def __init__(self, network: Network, get_passwords: Callable[[], Mapping[str, str]]) -> None:
        self._pool = ConnectionPool(
            network,
            lambda owner: {
                "user": owner,
                "password": get_passwords().get(owner),
                "prepare_threshold": None,
            },
        )

    async def __call__(
        self, request: RowRequest, destination: Destination, timeout_seconds: float
    ) -> RowResult | Redirect:
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + timeout_seconds
        lease = await self._pool.lease_connection(request.tenant, destination, timeout_seconds)
        if isinstance(lease, Redirect):
            return lease
        try:
            with lease as connection, abort_after_timeout(connection, deadline - get_time()):
                return await _execute_request(connection, request, destination.endpoint.name)
        except psycopg.errors.UndefinedTable:
            await self._create_table(request, destination, deadline - get_time())
            raise UnavailableError(f"table {request.table} is being created") from None
        except (psycopg.OperationalError, psycopg.errors.IdleInTransactionSessionTimeout) as error:
            raise UnavailableError(describe_error(error)) from None
        except psycopg.Error as error:
            raise RefusedError(f"table {request.table}: {describe_error(error)}") from None

    async def _create_table(
        self, request: RowRequest, destination: Destination, timeout_seconds: float
    ) -> None:
        endpoint, copy = destination.endpoint, CopyId(request.tenant, request.epoch)
        creation = CreateRowTable(
            copy, request.table, server=endpoint.name, incarnation=endpoint.incarnation
        )
        with contextlib.suppress(OutcomeUnknownError, StaleEpochError):  # The retry finds out.
            await self._pool.client.call(endpoint, creation, timeout_seconds)


async def _execute_request(connection: Connection, request: RowRequest, server: str) -> RowResult:
    row = await _run_statement(connection, request)
    if request.operation is RowOperation.GET:
        if row is None:
            raise _build_missing_row_error(request)
        return RowResult(server, request.epoch, row[0], row[0], row[1])
    lsn, previous_lsn = row or (None, None)
    if request.precondition and not request.precondition.is_satisfied(previous_lsn):
        await _roll_back_request(connection)
        raise PreconditionFailedError(
            f"the row does not meet the precondition: row_lsn={previous_lsn}"
        )
    if lsn is None:
        await _roll_back_request(connection)
        raise _build_missing_row_error(request)
    try:
        with require_replication(connection):
            await connection.commit()
    except psycopg.OperationalError as error:
        raise OutcomeUnknownError(describe_error(error)) from None
    return RowResult(
        server, request.epoch, lsn, lsn if request.operation is RowOperation.PUT else None
    )


async def _run_statement(connection: Connection, request: RowRequest) -> Any:
    """Return the row of the last statement. Only a PUT needs its table to exist."""
    statement = _STATEMENTS[request.operation].format(
        table=sql.Identifier("public", request.table),
        name=request.table,
        key=request.key,
        value=request.value,
    )
    try:
        with require_replication(connection):
            cursor = await connection.execute(statement)
    except psycopg.errors.UndefinedTable:
        await _roll_back_request(connection)
        if request.operation is RowOperation.PUT:
            raise
        return None
    while cursor.nextset():
        pass
    return await cursor.fetchone()


async def _roll_back_request(connection: Connection) -> None:
    """A refusal also tells the client the state of the row."""
    await connection.rollback()
    await confirm_primary(connection)


def _build_missing_row_error(request: RowRequest) -> RowNotFoundError:
    return RowNotFoundError(f"table {request.table} of tenant {request.tenant} has no such row")
