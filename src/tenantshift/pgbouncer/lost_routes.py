"""Finds stored routes from a history that the catalog and the servers have both lost."""

from collections.abc import Awaitable, Callable, Mapping

from tenantshift.concurrency.batching import split_batches
from tenantshift.pgbouncer.messages import StoredRoute
from tenantshift.protocol.postgres import DatabaseDirectory, DatabaseLocation
from tenantshift.protocol.routing import MAX_LOOKUP_TENANTS, LookupRoutes
from tenantshift.router.orchestrators import OrchestratorClient

LOOKUP_TIMEOUT_SECONDS = 1.0


def get_location_order(location: DatabaseLocation) -> tuple[int, int, int]:
    return location.epoch, location.generation, location.timeline


async def find_lost_routes(
    orchestrators: OrchestratorClient,
    fetch_directories: Callable[[str], Awaitable[list[DatabaseDirectory]]],
    server: str,
    agent_address: str,
    directory: DatabaseDirectory,
    later_routes: Mapping[str, StoredRoute],
) -> dict[str, StoredRoute]:
    """Return the `later_routes` that no agent has, if the catalog confirms `directory`.

    They must have been stored before `directory` was requested from `agent_address`. Unless that
    is the catalog's primary agent of `server`, it may serve a superseded primary.
    """
    lost = {}
    for batch in split_batches(list(later_routes), MAX_LOOKUP_TENANTS):
        reply = await orchestrators.call(LookupRoutes(list(batch)), LOOKUP_TIMEOUT_SECONDS)
        if (server, agent_address) not in {(e.name, *e.addresses[:1]) for e in reply.endpoints}:
            continue
        for route in reply.routes:
            if (route.server, route.epoch) == (server, directory.locations[route.tenant].epoch):
                lost[route.tenant] = later_routes[route.tenant]
    for stored_server in {stored.server for stored in lost.values() if stored.server}:
        for current in await fetch_directories(stored_server):
            for tenant in lost.keys() & current.locations.keys():
                stored_order = get_location_order(lost[tenant].location)
                if get_location_order(current.locations[tenant]) >= stored_order:
                    del lost[tenant]
    return lost
