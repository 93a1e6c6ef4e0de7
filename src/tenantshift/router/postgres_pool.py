"""Connections to the copies of PostgreSQL tenants, bounded per server."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import Any

import psycopg

from tenantshift.protocol.errors import OutcomeUnknownError, UnavailableError
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import (
    ROUTER_LOCK_KEY,
    LocateDatabase,
    OwnedLocation,
    PrimaryAddress,
)
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CopyId, Redirect, ServerEndpoint
from tenantshift.router.postgres_primary import PrimaryTracker
from tenantshift.router.postgres_slots import ConnectionSlots, GrowthSchedule
from tenantshift.router.route_cache import Destination
from tenantshift.runtime.libpq import (
    NETWORK_TIMEOUTS,
    Connection,
    abort_after_timeout,
    abort_on_fatal_notice,
    describe_error,
    open_connection,
    read_result,
    send_query,
)

LOCATE_TIMEOUT_SECONDS = 1.5

GetParameters = Callable[[str], Mapping[str, Any]]
"""Takes the database's owner, and returns arguments for `psycopg.AsyncConnection.connect`."""


async def locate_database(
    client: ServerClient, tenant: str, destination: Destination
) -> OwnedLocation | Redirect:
    endpoint = destination.endpoint
    request = LocateDatabase(
        CopyId(tenant, destination.epoch),
        destination.token,
        server=endpoint.name,
        incarnation=endpoint.incarnation,
    )
    try:
        return await client.call(endpoint, request, LOCATE_TIMEOUT_SECONDS)
    except OutcomeUnknownError as error:
        raise UnavailableError(str(error)) from None


async def _identify_session(connection: Connection) -> None:
    """Let `tenant release` end this session, and spare those of direct clients."""
    try:
        with abort_after_timeout(connection, int(NETWORK_TIMEOUTS["connect_timeout"])):
            query = f"SELECT pg_catalog.pg_advisory_lock_shared({ROUTER_LOCK_KEY})"
            await send_query(connection, query.encode())
            while await read_result(connection) is not None:
                pass
    except psycopg.Error as error:
        raise UnavailableError(describe_error(error)) from None


class Lease(contextlib.AbstractContextManager[Connection]):
    """Returns its connection to the pool when the block ends."""

    def __init__(self, pool: ConnectionSlots, copy: CopyId, connection: Connection) -> None:
        self._pool = pool
        self._copy = copy
        self._connection = connection

    def __enter__(self) -> Connection:
        return self._connection

    def __exit__(self, *_: object) -> None:
        self._pool.release_connection(self._copy, self._connection)


class ConnectionPool:
    """Connections are in autocommit mode. Every failure here is an `UnavailableError`."""

    def __init__(self, network: Network, get_parameters: GetParameters) -> None:
        self.client = ServerClient(network)
        self._get_parameters = get_parameters
        growth = GrowthSchedule()
        self._pools: dict[str, ConnectionSlots] = defaultdict(lambda: ConnectionSlots(growth))
        self._trackers: dict[str, PrimaryTracker] = defaultdict(lambda: PrimaryTracker(network))

    def close(self) -> None:
        for pool in self._pools.values():
            pool.close()

    def watch_primary(self, endpoint: ServerEndpoint) -> contextlib.AbstractContextManager[None]:
        return self._trackers[endpoint.name].watch_primary(endpoint)

    async def lease_connection(
        self, tenant: str, destination: Destination, timeout_seconds: float, value_bytes: int = 0
    ) -> Lease | Redirect:
        copy, pool = CopyId(tenant, destination.epoch), self._pools[destination.endpoint.name]
        await self._trackers[destination.endpoint.name].check_primary(destination.endpoint)
        if idle := pool.take_idle_connection(copy):
            return Lease(pool, copy, idle)
        try:
            async with asyncio.timeout(timeout_seconds):
                result = await pool.wait_for_connection(
                    copy, lambda: self._open_connection(tenant, destination), value_bytes
                )
        except TimeoutError:
            raise UnavailableError(f"no connection to copy {copy} was available in time") from None
        return result if isinstance(result, Redirect) else Lease(pool, copy, result)

    async def _open_connection(
        self, tenant: str, destination: Destination
    ) -> Connection | Redirect:
        reply = await locate_database(self.client, tenant, destination)
        if isinstance(reply, Redirect):
            return reply
        location = reply.location
        parameters: dict[str, Any] = {**NETWORK_TIMEOUTS, **self._get_parameters(reply.owner)}
        try:
            connection = await open_connection(
                host=location.host,
                port=location.port,
                dbname=location.database,
                target_session_attrs="primary",  # A demoted server would give stale reads.
                **parameters,
            )
        except psycopg.OperationalError as error:
            raise UnavailableError(describe_error(error)) from None
        abort_on_fatal_notice(connection)
        with contextlib.ExitStack() as cleanup:
            # Every epoch has the same name. Only a copy that is still active has had it all along.
            cleanup.callback(connection.pgconn.finish)
            await _identify_session(connection)
            if isinstance(
                reply := await locate_database(self.client, tenant, destination), Redirect
            ):
                return reply
            cleanup.pop_all()
        address = PrimaryAddress(location.host, location.port, location.generation)
        self._trackers[destination.endpoint.name].add_connection(connection, address)
        return connection
