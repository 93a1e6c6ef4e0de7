"""Delivers clients' cancel requests, and lets no reply pass until a quorum has what it reports.

PostgreSQL answers a cancelled wait for the synchronous standbys with success, and shows the commit
to other sessions. So a request is delivered only after an agent has committed on the same primary.
Its connection is held until an agent has seen the statement end, and has committed again. Without
those confirmations the connection is closed. See journal/design/cancelled-commits.md.
"""

import asyncio
import contextlib
import ipaddress
import socket
from collections.abc import Iterator
from pathlib import Path

import structlog

from tenantshift.concurrency.tasks import cancel_tasks, gather_all, get_first_result
from tenantshift.pgbouncer.instance.batches import Rows
from tenantshift.pgbouncer.instance.cancel_trap import REQUEST_FILE_PREFIX, TrappedCancel
from tenantshift.pgbouncer.instance.console import Console
from tenantshift.pgbouncer.instance.descriptors import end_connection
from tenantshift.pgbouncer.instance.leases import PrimaryKey, PrimaryLeases
from tenantshift.pgbouncer.instance.pooler import Pooler
from tenantshift.pgbouncer.instance.server_connections import SendPosition, count_written_bytes
from tenantshift.pgbouncer.instance.sockets import SocketAddresses, find_sockets, hold_packets
from tenantshift.protocol.cancellation import CANCELLATION_TIMEOUT_SECONDS, ConfirmCancellation
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import DatabaseLocation

MIN_REPETITION_SECONDS = 1.0
"""A statement is not held again for this long plus twice its last hold, so TCP can retransmit."""
LISTING_RETRY_SECONDS = 0.1
_TERMINATE_MESSAGE_BYTES = 5

logger = structlog.get_logger()


async def _deliver_packet(cancel: TrappedCancel) -> None:
    """Return once the server has signalled the backend, which it shows by disconnecting.

    `cancel.connection` could not show that, because other processes end it too.
    """
    loop = asyncio.get_running_loop()
    with socket.socket(cancel.connection.family) as connection:
        connection.setblocking(False)
        async with asyncio.timeout(CANCELLATION_TIMEOUT_SECONDS):
            await loop.sock_connect(connection, cancel.peer)
            await loop.sock_sendall(connection, cancel.packet)
            await loop.sock_recv(connection, 1)


def _remove_request_file(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()


def _may_have_address(location: DatabaseLocation, host: str, port: int) -> bool:
    try:
        return (ipaddress.ip_address(location.host), location.port) == (
            ipaddress.ip_address(host),
            port,
        )
    except ValueError:  # Only PgBouncer knows what the host name has resolved to.
        return location.port == port


class CancelForwarder:
    def __init__(
        self,
        directory: Path,
        network: Network,
        console: Console,
        pooler: Pooler,
        leases: PrimaryLeases,
    ) -> None:
        self._directory = directory
        self._inherited_paths = list(directory.glob(f"{REQUEST_FILE_PREFIX}*"))
        self._network = network
        self._console = console
        self._pooler = pooler
        self._leases = leases
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_stopping = False
        self._held_connections: set[SocketAddresses] = set()
        self._signalled_positions: set[SendPosition] = set()
        self._listing_lock = asyncio.Lock()
        self._listing_count = 0  # of those that have started
        self._listing: tuple[int, Rows] = 0, []  # the latest complete one, with its count

    def start_forwarding(self, cancel: TrappedCancel) -> None:
        self._start_task(cancel, self._directory / cancel.file_name)

    def resume_requests(self) -> None:
        """Forward those that the previous supervisor has left. Their clients wait no longer."""
        for path in self._inherited_paths:
            try:
                with socket.socket() as placeholder:
                    cancel = TrappedCancel.decode_message(path.read_bytes(), placeholder)
                family = socket.AF_INET6 if ":" in cancel.peer[0] else socket.AF_INET
                self._start_task(cancel._replace(connection=socket.socket(family)), path)
            except (OSError, EOFError, ValueError, TypeError, LookupError):  # It is never synced.
                _remove_request_file(path)

    def _start_task(self, cancel: TrappedCancel, path: Path) -> None:
        task = asyncio.create_task(self._forward_cancel(cancel, path))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def wait_for_requests(self) -> None:
        """A request that waits for PgBouncer or for a quorum gets no further attempt."""
        self._is_stopping = True
        if self._tasks:
            await asyncio.wait(self._tasks)

    async def abort_requests(self) -> None:
        await cancel_tasks(*self._tasks)

    async def _forward_cancel(self, cancel: TrappedCancel, path: Path) -> None:
        with cancel.connection as connection:
            try:
                if connection.family == socket.AF_UNIX:
                    await self._forward_over_unix_socket(cancel)
                else:
                    await self._forward_over_tcp(cancel)
            except (TenantshiftError, OSError) as error:
                logger.warning("cancel_not_confirmed", pid=cancel.backend_pid, error=repr(error))
                if self._is_stopping:
                    return
            finally:
                end_connection(connection)
        _remove_request_file(path)

    def _has_standbys(self, tenant: str) -> bool:
        location = self._pooler.loaded.locations.get(tenant)
        return location is None or location.timeline != 0

    async def _list_servers(self) -> Rows:
        """Return a listing that started after this call. A burst of requests shares one.

        Wait while PgBouncer is stalled or restarting.
        """
        earlier_count = self._listing_count
        async with self._listing_lock:
            while self._listing[0] <= earlier_count:
                self._listing_count += 1
                try:
                    rows = await self._console.run_command("SHOW SERVERS")
                    self._listing = self._listing_count, rows
                except UnavailableError:
                    if self._is_stopping:
                        raise
                    await asyncio.sleep(LISTING_RETRY_SECONDS)
            return self._listing[1]

    async def _find_backend_row(self, cancel: TrappedCancel) -> dict[str, str] | None:
        """Return None if PgBouncer has disconnected the backend, which then gets no statement."""
        backend = (cancel.peer[0], str(cancel.peer[1]), str(cancel.backend_pid))
        rows = await self._list_servers()
        return next((r for r in rows if (r["addr"], r["port"], r["remote_pid"]) == backend), None)

    async def _deliver_after_renewal(
        self, cancel: TrappedCancel, locations: list[DatabaseLocation]
    ) -> None:
        """Wait until a lease renewal shows a quorum. Drop the request if the lease is released."""
        keys = {PrimaryKey.from_location(location) for location in locations if location.timeline}
        while not all(await gather_all(map(self._leases.wait_for_commit, keys))):
            if self._is_stopping or not all(map(self._leases.get_expiry, keys)):
                raise UnavailableError(f"no lease renewal has confirmed the quorum of {keys}")
        if locations:
            await _deliver_packet(cancel)

    async def _forward_over_unix_socket(self, cancel: TrappedCancel) -> None:
        """Such a connection can neither be identified nor held, so its tenant is disconnected."""
        rows = await self._list_servers()
        tenants = {
            r["database"] for r in rows if (r["state"], r["addr"]) == ("active_cancel", "unix")
        }
        if replicated := set(filter(self._has_standbys, tenants)):
            end_connection(cancel.connection)
            loaded = self._pooler.loaded.locations
            locations = [loaded[tenant] for tenant in replicated if tenant in loaded]
            await self._pooler.apply_changes(disconnected=replicated)
            await self._deliver_after_renewal(cancel, locations)
        elif tenants:
            await _deliver_packet(cancel)

    async def _forward_over_tcp(self, cancel: TrappedCancel) -> None:
        host, port = cancel.peer[:2]
        if row := await self._find_backend_row(cancel):
            key = SocketAddresses.from_row(row)
            positions = {item for item in cancel.positions if item.local_port == key.local_port}
            is_repeated = key in self._held_connections or positions & self._signalled_positions
            if row["state"] != "active" or is_repeated:
                return
            descriptors = [position.descriptor for position in positions]
            if connection := find_sockets(cancel.pgbouncer_pid, [key], descriptors).get(key):
                with connection, self._exclude_repetitions(key, positions):
                    await self._cancel_held_statement(cancel, row["database"], connection)
                return
            if await self._find_backend_row(cancel):
                raise UnavailableError(f"cannot hold the connection {key}")
        # The client has disconnected after its request, but its statement still runs.
        end_connection(cancel.connection)
        locations = self._pooler.loaded.locations.values()
        await self._deliver_after_renewal(
            cancel, [location for location in locations if _may_have_address(location, host, port)]
        )

    @contextlib.contextmanager
    def _exclude_repetitions(
        self, key: SocketAddresses, positions: set[SendPosition]
    ) -> Iterator[None]:
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        self._held_connections.add(key)
        try:
            yield
        finally:
            self._held_connections.remove(key)
            self._signalled_positions |= positions
            delay_seconds = MIN_REPETITION_SECONDS + 2 * (loop.time() - start_time)
            loop.call_later(delay_seconds, self._signalled_positions.difference_update, positions)

    async def _is_same_statement(self, cancel: TrappedCancel, connection: socket.socket) -> bool:
        """Whether the backend has received no later statement. `connection` is held."""
        port, byte_count = connection.getsockname()[1], count_written_bytes(connection)
        added_counts = {byte_count - p.byte_count for p in cancel.positions if p.local_port == port}
        if 0 in added_counts:
            return True
        # Sync and CopyDone have the same length, but PgBouncer keeps the connection after them.
        if _TERMINATE_MESSAGE_BYTES in added_counts and not await self._find_backend_row(cancel):
            return True
        own = SocketAddresses(cancel.connection.getsockname()[1], *cancel.peer[:2])
        return any(  # The client is still sending its statement, and waiting for its request.
            row["state"] == "active_cancel" and SocketAddresses.from_row(row) == own
            for row in await self._list_servers()
        )

    async def _cancel_held_statement(
        self, cancel: TrappedCancel, tenant: str, connection: socket.socket
    ) -> None:
        table, location = self._pooler.table, self._pooler.loaded.locations.get(tenant)
        endpoint = table.endpoints.get(table.servers.get(tenant, ""))
        if location is None or endpoint is None:
            raise UnavailableError(f"{tenant=} has no route")

        async def confirm_quorum(is_signalled: bool) -> None:
            if not location.timeline:
                return
            request = ConfirmCancellation(
                cancel.backend_pid,
                *PrimaryKey.from_location(location),
                is_signalled,
                server=endpoint.name,
                incarnation=endpoint.incarnation,
            )
            await get_first_result(
                self._network.call(address, request, CANCELLATION_TIMEOUT_SECONDS)
                for address in endpoint.addresses
            )

        reach_failpoint("sidecar.before_hold")
        is_signalled = False
        try:
            with hold_packets(connection):
                if not await self._is_same_statement(cancel, connection):
                    return
                end_connection(cancel.connection)  # The hold keeps other statements out now.
                await confirm_quorum(is_signalled=False)
                reach_failpoint("sidecar.before_cancel")
                is_signalled = True
                await _deliver_packet(cancel)
                await confirm_quorum(is_signalled=True)
        except (TenantshiftError, OSError):
            if not is_signalled:  # `connection` has been closed, but its statement still runs.
                end_connection(cancel.connection)
                await self._deliver_after_renewal(cancel, [location])
            raise
