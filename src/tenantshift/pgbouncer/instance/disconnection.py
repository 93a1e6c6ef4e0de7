"""Ends all client connections of some tenants."""

import asyncio
import contextlib
from collections.abc import Collection

from tenantshift.pgbouncer.instance.batches import Rows
from tenantshift.pgbouncer.instance.console import Console, split_commands
from tenantshift.pgbouncer.instance.descriptors import end_connection
from tenantshift.pgbouncer.instance.sockets import SocketAddresses, find_sockets
from tenantshift.protocol.errors import TenantshiftError

POLL_INTERVAL_SECONDS = 0.005
LOGIN_TIMEOUT_SECONDS = 0.5
"""A login that keeps its tenant disabled for this long is ended. It would be rejected anyway."""

SocketId = tuple[str, str, str]


def identify_socket(row: dict[str, str]) -> SocketId:
    return row["ptr"], row["addr"], row["port"]


def _list_logins(rows: Rows) -> dict[SocketId, str]:
    return {identify_socket(row): row["database"] for row in rows if row["state"] == "cl_login"}


class ClientDisconnector:
    """Keeps each tenant disabled until the logins that were in progress during its KILL have ended.

    Before PgBouncer 1.26.2, such a client still points to the freed pool, which may then become
    another tenant's. A disabled database rejects the login before it uses the pool.
    """

    def __init__(self, console: Console) -> None:
        self._console = console
        self._lock = asyncio.Lock()
        self._logins: dict[str, set[SocketId] | None] = {}  # by disabled tenant; None: not known
        self._enabling: asyncio.Task[None] | None = None

    @property
    def is_idle(self) -> bool:
        return not self._logins

    async def disconnect_clients(self, tenants: Collection[str]) -> None:
        """Also discards the tenants' cached server parameters, and leaves them paused."""
        if not tenants:
            return
        async with self._lock:
            await self._end_cancel_requests(tenants)
            earlier = {tenant: self._logins.get(tenant, set()) for tenant in tenants}
            self._logins |= dict.fromkeys(tenants)
            if self._enabling is None or self._enabling.done():
                self._enabling = asyncio.create_task(self._enable_after_logins())
            commands = [f'{verb} "{tenant}"' for verb in ("DISABLE", "KILL") for tenant in tenants]
            *_, rows = await self._console.run_batch([*commands, "SHOW SOCKETS"])
            # Otherwise other logins ran after a KILL, and a freed pool may have another name.
            if rows is not None and len(split_commands([*commands, ""])) == 1:
                logins = _list_logins(rows)
                for tenant, known in earlier.items():
                    if known is not None:
                        self._logins[tenant] = known | {s for s in logins if logins[s] == tenant}
                await self._enable_tenants(logins)

    async def _end_cancel_requests(self, tenants: Collection[str]) -> None:
        """PgBouncer 1.18 exits if KILL finds a cancel request whose connection is open."""
        if addresses := {
            SocketAddresses.from_row(row)
            for row in await self._console.run_command("SHOW SERVERS")
            if row["state"] == "active_cancel" and row["database"] in tenants
        }:
            await self._end_connections(addresses)
            await self._console.run_command("SHOW VERSION")  # PgBouncer has then noticed.

    async def _end_connections(self, addresses: Collection[SocketAddresses]) -> None:
        sockets = await asyncio.to_thread(find_sockets, self._console.pgbouncer_pid, addresses)
        for connection in sockets.values():
            with connection:
                end_connection(connection)

    async def _enable_after_logins(self) -> None:
        get_time = asyncio.get_running_loop().time
        deadline = get_time() + LOGIN_TIMEOUT_SECONDS
        while self._logins:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            async with self._lock:
                with contextlib.suppress(TenantshiftError):
                    if self._logins:
                        rows = await self._console.run_command("SHOW SOCKETS")
                        await self._enable_tenants(_list_logins(rows))
                        if get_time() > deadline:
                            await self._end_stalled_logins(rows)
                            deadline = get_time() + LOGIN_TIMEOUT_SECONDS

    async def _end_stalled_logins(self, rows: Rows) -> None:
        awaited = {login for logins in self._logins.values() for login in logins or ()}
        if stalled := [row for row in rows if identify_socket(row) in awaited]:
            await self._end_connections(set(map(SocketAddresses.from_row, stalled)))

    async def _enable_tenants(self, current_logins: Collection[SocketId]) -> None:
        self._logins = {
            tenant: set(current_logins) if known is None else known.intersection(current_logins)
            for tenant, known in self._logins.items()
        }
        tenants = [tenant for tenant, logins in self._logins.items() if not logins]
        await self._console.run_batch([f'ENABLE "{tenant}"' for tenant in tenants])
        for tenant in tenants:
            del self._logins[tenant]
