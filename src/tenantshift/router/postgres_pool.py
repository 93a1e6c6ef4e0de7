"""Connections to the copies of PostgreSQL tenants, bounded per server."""

import asyncio
import contextlib
import weakref
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import psycopg

from tenantshift.protocol.errors import OutcomeUnknownError, UnavailableError
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import LocateDatabase, OwnedLocation, PrimaryAddress
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CopyId, Redirect
from tenantshift.router.postgres_primary import PrimaryTracker
from tenantshift.router.route_cache import Destination
from tenantshift.runtime.libpq import NETWORK_TIMEOUTS, Connection, describe_error

MAX_CONNECTIONS_PER_SERVER = 64
MAX_CONNECTIONS_PER_COPY = 8
GROWTH_DELAY_SECONDS = 0.02
"""About the cost of a connection: a new server process, and a SCRAM hash on both sides."""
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


class _Queue:
    """The requests that wait for a connection to one copy. Only the first one acts."""

    def __init__(self) -> None:
        self.lock = asyncio.Lock()
        self.redirect: Redirect | None = None


class _ServerPool:
    def __init__(self) -> None:
        self._idle: list[tuple[CopyId, Connection]] = []  # the least recently used first
        self._lease_counts: Counter[CopyId] = Counter()
        self._connecting: set[CopyId] = set()
        self._released = asyncio.Event()

    async def acquire_slot(self, copy: CopyId, growth_time: float) -> Connection | None:
        """Return an idle connection, or None if the caller may open one.

        Until `growth_time`, the caller waits for a connection of `copy` that is in use.
        """
        loop, counts = asyncio.get_running_loop(), self._lease_counts
        while not (connection := self._pop_idle_connection(copy)):
            is_early = counts[copy] > 0 and loop.time() < growth_time
            is_full = (
                counts[copy] >= MAX_CONNECTIONS_PER_COPY
                or counts.total() >= MAX_CONNECTIONS_PER_SERVER
            )
            if not (is_early or is_full or copy in self._connecting):
                break
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(growth_time if is_early else None):
                    await self._released.wait()
        counts[copy] += 1
        if len(self._idle) + counts.total() > MAX_CONNECTIONS_PER_SERVER:
            self._idle.pop(0)[1].pgconn.finish()
        return connection

    def _pop_idle_connection(self, copy: CopyId) -> Connection | None:
        for index in reversed(range(len(self._idle))):
            if self._idle[index][0] == copy:
                return self._idle.pop(index)[1]
        return None

    def release_slot(self, copy: CopyId, connection: Connection | None) -> None:
        self._lease_counts -= Counter([copy])
        if connection and connection.info.transaction_status == psycopg.pq.TransactionStatus.IDLE:
            self._idle.append((copy, connection))
        elif connection:
            connection.pgconn.finish()
            self.close_idle_connections(copy)  # A cutover or a crash has ended them too.
        self._wake_waiters()

    @contextlib.contextmanager
    def mark_connecting(self, copy: CopyId) -> Iterator[None]:
        """A copy opens one connection at a time, so a frozen one holds a single slot."""
        self._connecting.add(copy)
        try:
            yield
        finally:
            self._connecting.remove(copy)
            self._wake_waiters()

    def _wake_waiters(self) -> None:
        self._released.set()
        self._released.clear()

    def close_idle_connections(self, copy: CopyId | None = None) -> None:
        for item in [item for item in self._idle if copy in (None, item[0])]:
            self._idle.remove(item)
            item[1].pgconn.finish()


class Lease(contextlib.AbstractContextManager[Connection]):
    """Returns its connection to the pool when the block ends."""

    def __init__(self, pool: _ServerPool, copy: CopyId, connection: Connection) -> None:
        self._pool = pool
        self._copy = copy
        self._connection = connection

    def __enter__(self) -> Connection:
        return self._connection

    def __exit__(self, *_: object) -> None:
        self._pool.release_slot(self._copy, self._connection)


class ConnectionPool:
    """Connections are in autocommit mode. Every failure here is an `UnavailableError`."""

    def __init__(self, network: Network, get_parameters: GetParameters) -> None:
        self.client = ServerClient(network)
        self._get_parameters = get_parameters
        self._pools: dict[str, _ServerPool] = defaultdict(_ServerPool)
        self._trackers: dict[str, PrimaryTracker] = defaultdict(lambda: PrimaryTracker(network))
        self._queues: weakref.WeakValueDictionary[CopyId, _Queue] = weakref.WeakValueDictionary()

    def close(self) -> None:
        for pool in self._pools.values():
            pool.close_idle_connections()

    async def lease_connection(
        self, tenant: str, destination: Destination, timeout_seconds: float
    ) -> Lease | Redirect:
        copy, pool = CopyId(tenant, destination.epoch), self._pools[destination.endpoint.name]
        self._trackers[destination.endpoint.name].schedule_check(destination.endpoint)
        queue = self._queues.setdefault(copy, _Queue())
        growth_time = asyncio.get_running_loop().time() + GROWTH_DELAY_SECONDS
        try:
            async with asyncio.timeout(timeout_seconds), contextlib.AsyncExitStack() as cleanup:
                async with queue.lock:
                    idle = await pool.acquire_slot(copy, growth_time)
                cleanup.callback(pool.release_slot, copy, None)
                result = idle or queue.redirect
                if result is None:
                    with pool.mark_connecting(copy):
                        result = await self._open_connection(tenant, destination)
                if isinstance(result, Redirect):
                    queue.redirect = result
                    return result
                cleanup.pop_all()
                return Lease(pool, copy, result)
        except TimeoutError:
            raise UnavailableError(f"no connection to copy {copy} was available in time") from None

    async def _open_connection(
        self, tenant: str, destination: Destination
    ) -> Connection | Redirect:
        reply = await locate_database(self.client, tenant, destination)
        if isinstance(reply, Redirect):
            return reply
        location = reply.location
        parameters: dict[str, Any] = {**NETWORK_TIMEOUTS, **self._get_parameters(reply.owner)}
        try:
            connection = await psycopg.AsyncConnection.connect(
                host=location.host,
                port=location.port,
                dbname=location.database,
                target_session_attrs="primary",  # A demoted server would give stale reads.
                autocommit=True,
                **parameters,
            )
        except psycopg.OperationalError as error:
            raise UnavailableError(describe_error(error)) from None
        address = PrimaryAddress(location.host, location.port, location.generation)
        self._trackers[destination.endpoint.name].add_connection(connection, address)
        return connection
