"""Sends the data API's requests to PostgreSQL tenants."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

import psycopg

from tenantshift.protocol.data import RowRequest, RowResult
from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    RefusedError,
    StaleEpochError,
    UnavailableError,
)
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import (
    CreateRowTable,
)
from tenantshift.protocol.types import CopyId, Redirect
from tenantshift.router.postgres_pool import ConnectionPool
from tenantshift.router.postgres_statements import SESSION_OPTIONS, execute_request
from tenantshift.router.route_cache import Destination
from tenantshift.router.router import RETRY_WINDOW_FRACTION
from tenantshift.runtime.libpq import (
    abort_after_timeout,
    describe_error,
)


class PostgresRowBackend:
    """Implements `RowBackend`, as the owner of each tenant's database."""

    def __init__(self, network: Network, get_passwords: Callable[[], Mapping[str, str]]) -> None:
        self._pool = ConnectionPool(
            network,
            lambda owner: {
                "user": owner,
                "password": get_passwords().get(owner),
                "options": SESSION_OPTIONS,
            },
        )

    async def __call__(self, destination: Destination, request: RowRequest) -> RowResult | Redirect:
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + request.timeout_seconds
        wait_seconds = request.timeout_seconds * RETRY_WINDOW_FRACTION
        lease = await self._pool.lease_connection(
            request.tenant, destination, wait_seconds, len(request.value)
        )
        if isinstance(lease, Redirect):
            return lease
        try:
            with lease as connection, abort_after_timeout(connection, deadline - get_time()):
                return await execute_request(connection, request, destination.endpoint.name)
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
