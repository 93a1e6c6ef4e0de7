"""Disconnects the clients of session pooling, each between two of its transactions.

`server_fast_close` ends a session only if it is idle at one of three maintenance passes a second.
So a busy client is stopped when an agent finds it idle. A wrong guess only causes a delay.
"""

import asyncio
import contextlib
import socket
from collections.abc import Mapping

from tenantshift.pgbouncer.instance.console import Console
from tenantshift.pgbouncer.instance.sockets import SocketAddresses, find_sockets, set_readability
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.poolers import ListIdleBackends, PauseTenant
from tenantshift.protocol.server_client import ServerClient

STEP_INTERVAL_SECONDS = 0.003
AGENT_TIMEOUT_SECONDS = 0.25


class SessionCloser:
    def __init__(self, client: ServerClient, console: Console) -> None:
        self._client = client
        self._console = console

    async def end_sessions(self, request: PauseTenant, deadline: float) -> bool:
        """Return whether all sessions of the paused tenant ended before `deadline`."""
        tenant = request.copy.tenant
        await self._console.run_command(f'RECONNECT "{tenant}"')
        clients = await self._find_clients(tenant)
        try:
            while backends := await self._list_backends(tenant):
                if asyncio.get_running_loop().time() > deadline:
                    return False
                for pid in clients.keys() - backends.values():
                    _release_client(clients.pop(pid))
                await self._stop_idle_clients(request, clients)
                await asyncio.sleep(STEP_INTERVAL_SECONDS)
            return True
        finally:
            for client in clients.values():
                _release_client(client)

    async def _list_backends(self, tenant: str) -> dict[str, int]:
        """Return the process ID of each session's backend, by its client's `ptr`."""
        return {
            row["link"]: int(row["remote_pid"])
            for row in await self._console.run_command("SHOW SERVERS")
            if (row["database"], row["state"]) == (tenant, "active")
        }

    async def _find_clients(self, tenant: str) -> dict[int, socket.socket]:
        """Return the sockets that can be found, by the process ID of their backend."""
        if not (backends := await self._list_backends(tenant)):
            return {}
        pids = {
            SocketAddresses.from_row(row): backends[row["ptr"]]
            for row in await self._console.run_command("SHOW CLIENTS")
            if row["ptr"] in backends
        }
        sockets = await asyncio.to_thread(find_sockets, self._console.pgbouncer_pid, pids)
        return {pids[addresses]: client for addresses, client in sockets.items()}

    async def _stop_idle_clients(
        self, request: PauseTenant, clients: Mapping[int, socket.socket]
    ) -> None:
        """Stop all clients, and let those continue whose backend is then in a transaction."""
        source, idle_pids = request.source, []
        for client in clients.values():
            set_readability(client, False)
        query = ListIdleBackends(list(clients), server=source.name, incarnation=source.incarnation)
        with contextlib.suppress(TenantshiftError):
            idle_pids = await self._client.call(source, query, AGENT_TIMEOUT_SECONDS)
        for pid in clients.keys() - idle_pids:
            set_readability(clients[pid], True)


def _release_client(client: socket.socket) -> None:
    with client:
        set_readability(client, True)
