"""Waits for a paused tenant's transactions, and ends each of its sessions between two of them.

`server_fast_close` ends a session only if it is idle at one of three maintenance passes a second.
So a busy client is stopped when an agent finds it idle. A wrong guess only causes a delay.
"""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Mapping

from tenantshift.pgbouncer.instance.batches import Rows
from tenantshift.pgbouncer.instance.console import Console
from tenantshift.pgbouncer.instance.sockets import (
    SocketAddresses,
    find_sockets,
    has_unread_data,
    set_readability,
)
from tenantshift.protocol.commands import ServerRequest
from tenantshift.protocol.errors import TenantshiftError, UnsupportedVersionError
from tenantshift.protocol.network import ReplyT
from tenantshift.protocol.poolers import (
    BusyBackend,
    EndIdleBackends,
    GetBusyBackends,
    ListIdleBackends,
    PauseTenant,
)
from tenantshift.protocol.server_client import ServerClient

POLL_INTERVAL_SECONDS = 0.001
STEP_INTERVAL_SECONDS = 0.003
AGENT_TIMEOUT_SECONDS = 0.25
MIN_IDLE_SECONDS = 0.1
"""After this long with its client stopped, no statement is on its way to an idle backend."""


class SessionCloser:
    def __init__(self, client: ServerClient, console: Console) -> None:
        self._client = client
        self._console = console
        self._idle_connections: set[tuple[str, str, str]] = set()  # as from `_identify_activity`

    async def wait_for_transactions(self, request: PauseTenant, deadline: float) -> bool:
        """Return whether all transactions of the paused tenant ended before `deadline`."""
        while await self._list_backends(request.copy.tenant):
            if asyncio.get_running_loop().time() > deadline:
                await self._record_idle_connections(request)
                return False
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return True

    async def end_sessions(self, request: PauseTenant, deadline: float) -> bool:
        """Return whether all sessions of the paused tenant ended before `deadline`."""
        tenant = request.copy.tenant
        clients = await self._find_clients(tenant)
        try:
            if not await self._stop_all_clients(request, clients, deadline):
                return False
            await self._console.run_command(f'RECONNECT "{tenant}"')
            while backends := await self._list_backends(tenant):
                if asyncio.get_running_loop().time() > deadline:
                    await self._record_idle_connections(request)
                    return False
                _release_ended_sessions(clients, backends)
                await self._stop_idle_clients(request, clients)
                await asyncio.sleep(STEP_INTERVAL_SECONDS)
            return True
        finally:
            for client in clients.values():
                _release_client(client)

    async def _list_active_rows(self, tenant: str) -> Rows:
        rows = await self._console.run_command("SHOW SERVERS")
        if self._idle_connections:
            self._idle_connections &= set(map(_identify_activity, rows))
        return [
            row
            for row in rows
            if (row["database"], row["state"]) == (tenant, "active")
            and _identify_activity(row) not in self._idle_connections
        ]

    async def _list_backends(self, tenant: str) -> dict[str, int]:
        """Return the process ID of each session's backend, by its client's `ptr`."""
        return {row["link"]: int(row["remote_pid"]) for row in await self._list_active_rows(tenant)}

    async def _call_source(
        self,
        request: PauseTenant,
        query_type: Callable[..., ServerRequest[ReplyT]],
        *fields: object,
    ) -> ReplyT:
        source = request.source
        query = query_type(*fields, server=source.name, incarnation=source.incarnation)
        return await self._client.call(source, query, AGENT_TIMEOUT_SECONDS)

    async def _record_idle_connections(self, request: PauseTenant) -> None:
        """PgBouncer leaves a connection with an idle client, as after a failed `COPY FROM STDIN`.

        The next attempt leaves it to the source's fence, which ends it outside a transaction.
        """
        rows = await self._list_active_rows(request.copy.tenant)
        activities = {int(row["remote_pid"]): _identify_activity(row) for row in rows}
        with contextlib.suppress(TenantshiftError):
            idle_pids = await self._call_source(request, ListIdleBackends, list(activities))
            self._idle_connections.update(activities[pid] for pid in idle_pids)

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

    async def _stop_all_clients(
        self, request: PauseTenant, clients: dict[int, socket.socket], deadline: float
    ) -> bool:
        """Return whether no backend was left in a transaction before `deadline`.

        After the reply to one pipelined batch, RECONNECT would end a session during the next. Two
        samples must agree, because a backend is briefly idle between its batches.
        """
        get_time = asyncio.get_running_loop().time
        first_starts: dict[int, str] = {}  # of each backend's transactions
        idle_since: dict[int, float] = {}  # by process ID; a wait for an advisory lock counts
        idle_sample_count = 0
        while clients and idle_sample_count < 2:
            if get_time() > deadline:
                return False
            for client in clients.values():
                set_readability(client, False)
            try:
                busy = await self._call_source(request, GetBusyBackends, list(clients))
            except UnsupportedVersionError:  # The agent has not been upgraded yet.
                break
            except TenantshiftError:
                busy = dict.fromkeys(clients, BusyBackend(True, ""))
            # These stay stopped, so that none needs `MIN_IDLE_SECONDS` more once it has its lock.
            waiters = {pid for pid, backend in busy.items() if backend.is_waiting_for_advisory_lock}
            for pid, backend in busy.items():
                start = backend.transaction_start
                is_first = first_starts.setdefault(pid, start) == start
                # Otherwise the client stays stopped, so that its pipeline drains.
                if (is_first and pid not in waiters) or backend.is_waiting_for_client:
                    set_readability(clients[pid], True)
            now = get_time()
            idle_pids = clients.keys() - busy
            idle_since = {pid: idle_since.get(pid, now) for pid in idle_pids | waiters}
            pids = [pid for pid in idle_pids if now - idle_since[pid] > MIN_IDLE_SECONDS]
            if busy and pids:
                await self._end_blocking_sessions(request, clients, pids)
            idle_sample_count = 0 if busy else idle_sample_count + 1
            await asyncio.sleep(STEP_INTERVAL_SECONDS)
        return True

    async def _end_blocking_sessions(
        self, request: PauseTenant, clients: dict[int, socket.socket], idle_pids: list[int]
    ) -> None:
        """A transaction can wait for a stopped client's statement, or for its advisory lock."""
        queued_pids = [pid for pid in idle_pids if has_unread_data(clients[pid])]
        other_pids = list(clients.keys() - idle_pids)
        with contextlib.suppress(TenantshiftError):
            await self._call_source(
                request, EndIdleBackends, request.copy, idle_pids, queued_pids, other_pids
            )
        _release_ended_sessions(clients, await self._list_backends(request.copy.tenant))

    async def _stop_idle_clients(
        self, request: PauseTenant, clients: Mapping[int, socket.socket]
    ) -> None:
        """Stop all clients, and let those continue whose backend is then in a transaction."""
        idle_pids = []
        for client in clients.values():
            set_readability(client, False)
        with contextlib.suppress(TenantshiftError):
            idle_pids = await self._call_source(request, ListIdleBackends, list(clients))
        for pid in clients.keys() - idle_pids:
            set_readability(clients[pid], True)


def _identify_activity(row: Mapping[str, str]) -> tuple[str, str, str]:
    """`row` is from SHOW SERVERS. Its `request_time` is that of the backend's latest message."""
    return row["link"], row["remote_pid"], row["request_time"]


def _release_ended_sessions(clients: dict[int, socket.socket], backends: Mapping[str, int]) -> None:
    """A client sees the end of its connection only after the duplicate socket is closed."""
    for pid in clients.keys() - backends.values():
        _release_client(clients.pop(pid))


def _release_client(client: socket.socket) -> None:
    with client:
        set_readability(client, True)
