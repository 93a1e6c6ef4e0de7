"""Delivers clients' cancel requests, and lets no reply pass until a quorum has what it reports.

PostgreSQL answers a cancelled wait for the synchronous standbys with success, and shows the commit
to other sessions. So a request is delivered only after an agent has committed on the same primary.
Its connection is held until an agent has seen the statement end, and has committed again. Without
those confirmations the connection is closed. See journal/cancelled-commits.md.
"""

import asyncio
import contextlib
import socket
from typing import Any

import structlog

from tenantshift.concurrency.tasks import cancel_tasks, gather_all, get_first_result
from tenantshift.pgbouncer.instance.cancel_trap import TrappedCancel, end_connection
from tenantshift.pgbouncer.instance.console import Console
from tenantshift.pgbouncer.instance.leases import PrimaryKey, PrimaryLeases
from tenantshift.pgbouncer.instance.pooler import Pooler
from tenantshift.pgbouncer.instance.sockets import SocketAddresses, find_sockets, hold_packets
from tenantshift.protocol.cancellation import CANCELLATION_TIMEOUT_SECONDS, ConfirmCancellation
from tenantshift.protocol.errors import TenantshiftError, UnavailableError
from tenantshift.protocol.failpoints import reach_failpoint
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import DatabaseLocation

logger = structlog.get_logger()


async def _deliver_packet(cancel: TrappedCancel, peer: Any) -> None:
    """Return once the server has signalled the backend, which it shows by disconnecting.

    `cancel.connection` could not show that, because other processes end it too.
    """
    loop = asyncio.get_running_loop()
    with socket.socket(cancel.connection.family) as connection:
        connection.setblocking(False)
        async with asyncio.timeout(CANCELLATION_TIMEOUT_SECONDS):
            await loop.sock_connect(connection, peer)
            await loop.sock_sendall(connection, cancel.packet)
            await loop.sock_recv(connection, 1)


class CancelForwarder:
    def __init__(
        self, network: Network, console: Console, pooler: Pooler, leases: PrimaryLeases
    ) -> None:
        self._network = network
        self._console = console
        self._pooler = pooler
        self._leases = leases
        self._tasks: set[asyncio.Task[None]] = set()
        self._held_connections: set[SocketAddresses] = set()

    def start_forwarding(self, cancel: TrappedCancel) -> None:
        task = asyncio.create_task(self._forward_cancel(cancel))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def wait_for_requests(self) -> None:
        if self._tasks:
            await asyncio.wait(self._tasks)

    async def abort_requests(self) -> None:
        await cancel_tasks(*self._tasks)

    async def _forward_cancel(self, cancel: TrappedCancel) -> None:
        with cancel.connection as connection:
            try:
                if connection.family == socket.AF_UNIX:
                    await self._forward_over_unix_socket(cancel)
                else:
                    await self._forward_over_tcp(cancel)
            except (TenantshiftError, OSError) as error:
                logger.warning("cancel_not_confirmed", pid=cancel.backend_pid, error=repr(error))
            finally:
                end_connection(connection)

    def _has_standbys(self, tenant: str) -> bool:
        location = self._pooler.loaded.locations.get(tenant)
        return location is None or location.timeline != 0

    async def _deliver_after_renewal(
        self, cancel: TrappedCancel, peer: Any, locations: list[DatabaseLocation]
    ) -> None:
        """Drop the request unless a lease renewal shows that the primary still has its quorum."""
        keys = set(map(PrimaryKey.from_location, locations))
        if keys and all(await gather_all(map(self._leases.wait_for_commit, keys))):
            await _deliver_packet(cancel, peer)

    async def _forward_over_unix_socket(self, cancel: TrappedCancel) -> None:
        """Such a connection can neither be identified nor held, so its tenant is disconnected."""
        peer = cancel.connection.getpeername()
        rows = await self._console.run_command("SHOW SERVERS")
        tenants = {
            r["database"] for r in rows if (r["state"], r["addr"]) == ("active_cancel", "unix")
        }
        if replicated := set(filter(self._has_standbys, tenants)):
            end_connection(cancel.connection)
            loaded = self._pooler.loaded.locations
            locations = [loaded[tenant] for tenant in replicated if tenant in loaded]
            await self._pooler.apply_changes(disconnected=replicated)
            await self._deliver_after_renewal(cancel, peer, locations)
        elif tenants:
            await _deliver_packet(cancel, peer)

    async def _forward_over_tcp(self, cancel: TrappedCancel) -> None:
        row = await self._find_active_server(cancel)
        if row is None or (key := SocketAddresses.from_row(row)) in self._held_connections:
            return
        if not self._has_standbys(row["database"]):
            await _deliver_packet(cancel, cancel.connection.getpeername())
            return
        with contextlib.ExitStack() as cleanup:
            self._held_connections.add(key)
            cleanup.callback(self._held_connections.remove, key)
            sockets = await asyncio.to_thread(find_sockets, cancel.pgbouncer_pid, [key])
            if connection := sockets.get(key):
                cleanup.enter_context(connection)
                await self._cancel_held_statement(cancel, row["database"], connection)

    async def _find_active_server(self, cancel: TrappedCancel) -> dict[str, str] | None:
        """Return the backend's row of SHOW SERVERS, unless its transaction has ended."""
        rows = await self._console.run_command("SHOW SERVERS")
        own = SocketAddresses.from_socket(cancel.connection)
        pools = {
            (row["database"], row["user"])
            for row in rows
            if row["state"] == "active_cancel" and SocketAddresses.from_row(row) == own
        }
        for row in rows:
            is_backend = (row["state"], row["remote_pid"]) == ("active", str(cancel.backend_pid))
            is_same_server = (row["addr"], int(row["port"])) == (own.peer_host, own.peer_port)
            if is_backend and is_same_server and (row["database"], row["user"]) in pools:
                return row
        return None

    async def _cancel_held_statement(
        self, cancel: TrappedCancel, tenant: str, connection: socket.socket
    ) -> None:
        table, location = self._pooler.table, self._pooler.loaded.locations.get(tenant)
        endpoint = table.endpoints.get(table.servers.get(tenant, ""))
        if location is None or endpoint is None:
            raise UnavailableError(f"{tenant=} has no route")

        async def confirm_quorum(is_signalled: bool) -> None:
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

        peer, is_signalled = connection.getpeername(), False
        try:
            with hold_packets(connection):
                end_connection(cancel.connection)  # The hold keeps other statements out now.
                await confirm_quorum(is_signalled=False)
                reach_failpoint("sidecar.before_cancel")
                is_signalled = True
                await _deliver_packet(cancel, peer)
                await confirm_quorum(is_signalled=True)
        except (TenantshiftError, OSError):
            if not is_signalled:  # `connection` has been closed, but its statement still runs.
                end_connection(cancel.connection)
                await self._deliver_after_renewal(cancel, peer, [location])
            raise
