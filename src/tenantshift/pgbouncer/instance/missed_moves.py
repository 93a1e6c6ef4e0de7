"""Updates the stored routes of tenants that moved while the supervisor was down."""

import asyncio
import contextlib
from collections import defaultdict

from tenantshift.concurrency.tasks import gather_all, map_concurrently
from tenantshift.pgbouncer.instance.cutovers import follow_redirects
from tenantshift.pgbouncer.instance.route_table import RouteTable
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import GetDatabaseDirectory
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CopyId, ServerEndpoint

MISSED_MOVES_TIMEOUT_SECONDS = 1.0
MAX_CONCURRENT_LOOKUPS = 16  # for each server


async def follow_missed_moves(network: Network, table: RouteTable) -> None:
    """Call this before PgBouncer starts. The sidecars later update any route that this omits."""
    client = ServerClient(network)
    copies: defaultdict[str | None, list[CopyId]] = defaultdict(list)  # by server
    for tenant, location in table.locations.items():
        copies[table.servers.get(tenant)].append(CopyId(tenant, location.epoch))
    sources = [endpoint for name, endpoint in table.endpoints.items() if name in copies]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(MISSED_MOVES_TIMEOUT_SECONDS):
            await gather_all(_update_routes(client, table, s, copies[s.name]) for s in sources)


async def _update_routes(
    client: ServerClient, table: RouteTable, source: ServerEndpoint, copies: list[CopyId]
) -> None:
    async def update_route(copy: CopyId) -> None:
        with contextlib.suppress(TenantshiftError):
            if route := await follow_redirects(client, table, copy, source):
                table.add_location(copy.tenant, *route)

    request = GetDatabaseDirectory(server=source.name, incarnation=source.incarnation)
    with contextlib.suppress(TenantshiftError):
        if directory := await client.call(source, request, MISSED_MOVES_TIMEOUT_SECONDS):
            active = {CopyId(tenant, item.epoch) for tenant, item in directory.locations.items()}
            await map_concurrently(update_route, set(copies) - active, MAX_CONCURRENT_LOOKUPS)
