"""The region's PgBouncer shards, as their sidecars announce them, and tenants' connection URLs."""

import asyncio
import contextlib
from collections import defaultdict

from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.command_sender import get_recipient
from tenantshift.orchestrator.core import Core
from tenantshift.protocol import postgres
from tenantshift.protocol.admin import TenantView
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.types import CopyId, DriverName

REPLY_TIMEOUT_SECONDS = 2.0
ANNOUNCEMENT_POLL_SECONDS = 0.05


def register_pooler_handlers(core: Core, dispatcher: Dispatcher) -> None:
    heartbeats = core.fleet.heartbeats

    async def store_shards(request: postgres.AnnouncePoolers) -> None:
        heartbeats.pooler_shards = request.shards

    async def get_shards(request: postgres.GetPoolers) -> postgres.PoolerShards:
        return heartbeats.pooler_shards

    dispatcher.register(postgres.AnnouncePoolers, store_shards)
    dispatcher.register(postgres.GetPoolers, get_shards)


async def add_connection_urls(core: Core, views: list[TenantView]) -> list[TenantView]:
    """A URL stays None if the tenant's server does not answer, or no sidecar is running."""
    copies = defaultdict(list)
    for view in views:
        server = core.fleet.servers.get(view.server)
        if server and server.driver is DriverName.POSTGRES:
            copies[view.server].append(CopyId(view.name, view.epoch))
    if not copies or not (shards := await _wait_for_shards(core)):
        return views
    urls = {}
    for owners in await gather_all(_fetch_owners(core, *item) for item in copies.items()):
        for tenant, owner in owners.items():
            instances = shards[postgres.get_shard_index(tenant, len(shards))]
            addresses = [instance.address for instance in instances]
            urls[tenant] = postgres.format_connection_url(owner, addresses, tenant)
    return [replace(view, connection_url=urls.get(view.name)) for view in views]


async def list_unavailable_poolers(core: Core) -> list[str]:
    """Return the address of each announced PgBouncer that no answering sidecar reaches."""
    instances = [instance for shard in core.fleet.heartbeats.pooler_shards for instance in shard]
    network = core.environment.network
    sidecars = await gather_all(postgres.find_sidecar(network, item) for item in instances)
    return [item.address for item, sidecar in zip(instances, sidecars, strict=True) if not sidecar]


async def diagnose_poolers(core: Core) -> list[postgres.Finding]:
    shards = await _wait_for_shards(core)
    problems = [
        f"{address} or both of its sidecars do not answer"
        for address in await list_unavailable_poolers(core)
    ]
    if not shards:
        problems.append("no sidecar is running, so routes do not follow moves")
    fix = "run `tenantshift up` on the PgBouncer's host, and read its log if that fails"
    return [postgres.Finding("error", problem, fix) for problem in problems]


async def _wait_for_shards(core: Core) -> postgres.PoolerShards:
    """An orchestrator that has just started has not received an announcement yet."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(REPLY_TIMEOUT_SECONDS):
            while not core.fleet.heartbeats.pooler_shards:
                await asyncio.sleep(ANNOUNCEMENT_POLL_SECONDS)
    return core.fleet.heartbeats.pooler_shards


async def _fetch_owners(core: Core, server: str, copies: list[CopyId]) -> dict[str, str]:
    try:
        request = postgres.GetDatabaseOwners(copies, **get_recipient(core.fleet.get_server(server)))
        return await core.commands.send(request, REPLY_TIMEOUT_SECONDS)
    except TenantshiftError:
        return {}
