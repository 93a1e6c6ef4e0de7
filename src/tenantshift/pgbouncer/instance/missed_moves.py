"""Updates the stored routes of tenants that moved while the supervisor was down."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Sequence
from functools import partial

from tenantshift.concurrency.batching import split_batches
from tenantshift.concurrency.tasks import gather_all, get_first_result, map_concurrently
from tenantshift.pgbouncer.instance.cutovers import follow_redirects
from tenantshift.pgbouncer.instance.route_table import RouteTable
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.network import Network
from tenantshift.protocol.postgres import GetDatabaseDirectory
from tenantshift.protocol.routing import MAX_LOOKUP_TENANTS, LookupRoutes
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
            updates = [_update_routes(client, table, s, copies[s.name]) for s in sources]
            await gather_all([*updates, _update_from_catalog(network, table)])


async def _follow_copy(
    client: ServerClient, table: RouteTable, copy: CopyId, server: ServerEndpoint
) -> None:
    with contextlib.suppress(TenantshiftError):
        if route := await follow_redirects(client, table, copy, server):
            table.add_location(copy.tenant, *route)


async def _update_routes(
    client: ServerClient, table: RouteTable, source: ServerEndpoint, copies: list[CopyId]
) -> None:
    request = GetDatabaseDirectory(server=source.name, incarnation=source.incarnation)
    with contextlib.suppress(TenantshiftError):
        if directory := await client.call(source, request, MISSED_MOVES_TIMEOUT_SECONDS):
            active = {CopyId(tenant, item.epoch) for tenant, item in directory.locations.items()}
            follow_copy = partial(_follow_copy, client, table, server=source)
            await map_concurrently(follow_copy, set(copies) - active, MAX_CONCURRENT_LOOKUPS)


async def _update_from_catalog(network: Network, table: RouteTable) -> None:
    """A source that is down, or has been rebuilt, gives no redirect."""
    client = ServerClient(network)

    async def update_batch(tenants: Sequence[str]) -> None:
        with contextlib.suppress(TenantshiftError):
            reply = await get_first_result(
                network.call(address, LookupRoutes(list(tenants)), MISSED_MOVES_TIMEOUT_SECONDS)
                for address in table.orchestrator_addresses
            )
            endpoints = {endpoint.name: endpoint for endpoint in reply.endpoints}
            moves = [
                (CopyId(route.tenant, route.epoch), endpoints[route.server])
                for route in reply.routes
                if route.server in endpoints and route.epoch > table.locations[route.tenant].epoch
            ]
            await map_concurrently(
                lambda move: _follow_copy(client, table, *move), moves, MAX_CONCURRENT_LOOKUPS
            )

    if table.orchestrator_addresses:
        batches = split_batches(list(table.locations), MAX_LOOKUP_TENANTS)
        await map_concurrently(update_batch, batches, MAX_CONCURRENT_LOOKUPS)
