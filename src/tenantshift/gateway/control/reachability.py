"""Finds out whether this host can connect to a primary. An agent may renew its lease regardless."""

import asyncio
import math
from collections.abc import Iterator

from tenantshift.gateway.interface import get_boot_time
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.problems import Problem
from tenantshift.runtime.addresses import find_local_address

PROBE_INTERVAL_SECONDS = 5.0
RETRY_INTERVAL_SECONDS = 0.5
CONNECT_TIMEOUT_SECONDS = 2.0
MIN_FAILURE_COUNT = 3


def is_socket_directory(host: str) -> bool:
    return host.startswith(("/", "@"))


class ReachabilityProbe:
    def __init__(self, server: str, host: str, port: int) -> None:
        self._server = server
        self._host, self._port = host, port
        self._local_address: str | None = None
        self._failure_count = 0
        self._succeeded_at = -math.inf

    @property
    def is_unreachable(self) -> bool:
        return self._failure_count >= MIN_FAILURE_COUNT

    async def get_local_address(self) -> str | None:
        """Return the IP address that the primary sees, or None for a Unix socket.

        Raises `UnavailableError` if this host has never connected, and cannot now.
        """
        if self._local_address is None:
            try:
                await self.connect()
            except OSError as error:
                raise UnavailableError(
                    f"the gateway {self.describe_failure()}: {error!r}"
                ) from None
        return self._local_address

    async def connect(self) -> None:
        """Connect and disconnect. Raises `OSError`."""
        if not is_socket_directory(self._host):
            host, port = self._host, self._port
            try:
                self._local_address = await find_local_address(host, port, CONNECT_TIMEOUT_SECONDS)
            except ValueError as error:
                raise OSError(f"invalid {host=}: {error}") from None
        self._failure_count, self._succeeded_at = 0, get_boot_time()

    async def probe_if_due(self) -> None:
        """A refused connection means a stopped server, which `status` already reports."""
        while (seconds := self._succeeded_at + PROBE_INTERVAL_SECONDS - get_boot_time()) > 0:
            await asyncio.sleep(seconds)
        try:
            await self.connect()
        except ConnectionRefusedError:
            self._failure_count = 0
        except OSError:
            self._failure_count += 1

    def describe_failure(self) -> str:
        return f"cannot connect to {self._server} at {self._host}:{self._port}"

    def list_problems(self) -> Iterator[Problem]:
        if self.is_unreachable:
            yield Problem(
                kind="gateway_server_unreachable",
                message=f"{self.describe_failure()}, so it refuses the logins of its tenants",
                next_step="repair the network between them; clients meanwhile use another gateway",
                server=self._server,
                is_critical=True,
            )
