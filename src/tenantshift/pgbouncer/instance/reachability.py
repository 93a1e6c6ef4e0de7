"""Finds the primaries to which this host cannot connect. An agent may still renew their leases."""

import asyncio
from collections.abc import Iterator

from tenantshift.concurrency.tasks import gather_all
from tenantshift.pgbouncer.instance.route_table import RouteTable
from tenantshift.protocol.problems import Problem
from tenantshift.runtime.addresses import find_local_address

PROBE_INTERVAL_SECONDS = 5.0
RETRY_INTERVAL_SECONDS = 0.5
CONNECT_TIMEOUT_SECONDS = 2.0
MIN_FAILURE_COUNT = 3


async def _is_unreachable(host: str, port: int) -> bool:
    """A refused connection means a stopped server, which `status` already reports."""
    try:
        await find_local_address(host, port, CONNECT_TIMEOUT_SECONDS)
    except (OSError, ValueError) as error:  # The latter is for an invalid host name.
        return not isinstance(error, ConnectionRefusedError)
    return False


class ReachabilityMonitor:
    def __init__(self, table: RouteTable) -> None:
        self._table = table
        self._failure_counts: dict[tuple[str, str, int], int] = {}  # by server, host and port

    async def monitor_primaries(self) -> None:
        while True:
            counts = self._failure_counts
            await asyncio.sleep(RETRY_INTERVAL_SECONDS if counts else PROBE_INTERVAL_SECONDS)
            primaries = {
                (self._table.servers[tenant], location.host, location.port)
                for tenant, location in self._table.locations.items()
                if self._table.servers.get(tenant) and not location.host.startswith(("/", "@"))
            }
            results = await gather_all(_is_unreachable(host, port) for _, host, port in primaries)
            self._failure_counts = {
                primary: counts.get(primary, 0) + 1
                for primary, is_unreachable in zip(primaries, results, strict=True)
                if is_unreachable
            }

    def list_problems(self) -> Iterator[Problem]:
        for (server, host, port), failure_count in self._failure_counts.items():
            if failure_count >= MIN_FAILURE_COUNT:
                yield Problem(
                    kind="pgbouncer_server_unreachable",
                    message=f"cannot connect to {server} at {host}:{port}, "
                    "so the queries of its tenants wait or fail",
                    next_step="repair the network between them, or stop this PgBouncer so that "
                    "clients use another",
                    server=server,
                    is_critical=True,
                )
