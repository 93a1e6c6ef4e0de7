"""Keeps a client from using a PostgreSQL primary that a promoted standby has superseded.

`confirm_primary` prevents a stale read, by waiting. `PrimaryTracker` ends that wait early, and is
the only protection on a server without synchronous standbys.
"""

import asyncio
import contextlib
import math
import weakref
from collections.abc import Iterator

from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import CONFIRM_PRIMARY, GetPrimaryAddress, PrimaryAddress
from tenantshift.protocol.types import ServerEndpoint
from tenantshift.runtime.libpq import (
    Connection,
    abort_connection,
    execute_own_query,
    require_replication,
)

CHECK_INTERVAL_SECONDS = 0.5
CHECK_TIMEOUT_SECONDS = 0.5
MAX_CHECK_AGE_SECONDS = 2.0
WATCH_INTERVAL_SECONDS = 1.0


async def confirm_primary(connection: Connection) -> None:
    """Return only if no other primary had committed when the call began. Needs autocommit."""
    with require_replication(connection):
        await execute_own_query(connection, CONFIRM_PRIMARY)


class PrimaryTracker:
    """For one server. Connections stay usable while no agent answers."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self._get_time = asyncio.get_running_loop().time
        self._primary: PrimaryAddress | None = None
        self._connections: weakref.WeakSet[Connection] = weakref.WeakSet()
        self._checked_at = -math.inf
        self._check: asyncio.Task[None] | None = None

    def add_connection(self, connection: Connection, address: PrimaryAddress) -> None:
        if self._apply_address(address):
            self._connections.add(connection)
        else:
            abort_connection(connection)

    async def check_primary(self, endpoint: ServerEndpoint) -> None:
        """Call this before using a connection. It waits only if the server has been idle."""
        self._start_check(endpoint)
        if self._check and self._get_time() - self._checked_at > MAX_CHECK_AGE_SECONDS:
            await asyncio.shield(self._check)

    @contextlib.contextmanager
    def watch_primary(self, endpoint: ServerEndpoint) -> Iterator[None]:
        """Repeat the check during a use without a timeout, which a lost primary would not end."""
        timer: asyncio.TimerHandle

        def repeat_check() -> None:
            nonlocal timer
            timer = call_later(WATCH_INTERVAL_SECONDS, repeat_check)
            self._start_check(endpoint)

        call_later = asyncio.get_running_loop().call_later
        timer = call_later(WATCH_INTERVAL_SECONDS, repeat_check)
        try:
            yield
        finally:
            timer.cancel()

    def _start_check(self, endpoint: ServerEndpoint) -> None:
        if self._get_time() - self._checked_at > CHECK_INTERVAL_SECONDS:
            self._check = self._check or asyncio.create_task(self._ask_agents(endpoint))

    async def _ask_agents(self, endpoint: ServerEndpoint) -> None:
        """During a partition, each agent may be serving a different primary."""
        request = GetPrimaryAddress(server=endpoint.name, incarnation=endpoint.incarnation)

        async def ask_agent(agent: str) -> None:
            with contextlib.suppress(TenantshiftError):
                self._apply_address(await self._network.call(agent, request, CHECK_TIMEOUT_SECONDS))

        await asyncio.gather(*map(ask_agent, endpoint.addresses))
        self._check, self._checked_at = None, self._get_time()

    def _apply_address(self, address: PrimaryAddress) -> bool:
        """Return whether `address` has the host and port of the latest known primary."""
        known = self._primary or address
        is_known_host = (address.host, address.port) == (known.host, known.port)
        if address.generation < known.generation:
            return is_known_host
        self._primary = address
        while self._connections and not is_known_host:
            abort_connection(self._connections.pop())
        return True
