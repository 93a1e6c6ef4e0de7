"""Fills an empty route table before PgBouncer listens.

libpq tries the next host of a URL after a refused connection, but not after a rejected login.
"""

import asyncio
import contextlib

import structlog
from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_all
from tenantshift.pgbouncer.instance.route_table import RouteTable
from tenantshift.pgbouncer.instance.settings import PoolerSettings
from tenantshift.pgbouncer.routes import DIRECTORY_TIMEOUT_SECONDS, OUTAGE_INTERVAL_SECONDS
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.postgres import DatabaseDirectory, GetDatabaseDirectory
from tenantshift.protocol.routing import RouteSet
from tenantshift.protocol.types import DriverName, ServerEndpoint
from tenantshift.router.feed import list_routes
from tenantshift.router.orchestrators import OrchestratorClient

logger = structlog.get_logger()


async def load_initial_routes(
    environment: Environment, settings: PoolerSettings, table: RouteTable
) -> None:
    """Wait for the catalog, but ask each agent once: one server's outage must not stop the others.

    `table` changes in one step, so a cancellation leaves no partial table to be stored.
    """
    if table.locations or not settings.orchestrator_addresses:
        return
    pages = await _wait_for_routes(OrchestratorClient(environment, settings.orchestrator_addresses))
    tenants = {route.tenant for page in pages for route in page.routes if route.server}
    endpoints = {e.name: e for p in pages for e in p.endpoints if e.driver is DriverName.POSTGRES}
    replies: list[tuple[ServerEndpoint, DatabaseDirectory]] = []

    async def fetch_directory(endpoint: ServerEndpoint, address: str) -> None:
        request = GetDatabaseDirectory(
            settings.shard_index,
            settings.shard_count,
            server=endpoint.name,
            incarnation=endpoint.incarnation,
        )
        with contextlib.suppress(TenantshiftError):
            if reply := await environment.network.call(address, request, DIRECTORY_TIMEOUT_SECONDS):
                locations = {t: item for t, item in reply.locations.items() if t in tenants}
                replies.append((endpoint, replace(reply, locations=locations)))

    await gather_all(fetch_directory(e, item) for e in endpoints.values() for item in e.addresses)
    for endpoint, directory in replies:
        table.add_directory(endpoint, directory)


async def _wait_for_routes(orchestrators: OrchestratorClient) -> list[RouteSet]:
    last_error = None
    while True:
        try:
            return [page async for page in list_routes(orchestrators, allows_incomplete=True)]
        except TenantshiftError as error:
            if last_error != (last_error := str(error)):
                logger.warning("initial_routes_unavailable", error=last_error)
        await asyncio.sleep(OUTAGE_INTERVAL_SECONDS)
