"""The region's PgBouncer shards, as their sidecars announce them, and tenants' connection URLs."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Mapping
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.records import Placement
from tenantshift.concurrency.tasks import discard_future, gather_all
from tenantshift.orchestrator.command_sender import get_recipient
from tenantshift.orchestrator.core import OrchestratorCore
from tenantshift.orchestrator.leases import MOVE_SHARD
from tenantshift.orchestrator.password_rotation import complete_rotation
from tenantshift.orchestrator.pooler_registry import NO_SIDECAR
from tenantshift.protocol import postgres
from tenantshift.protocol.admin import TenantView
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.poolers import AnnouncePoolers, GetPoolers, WaitForRoutes
from tenantshift.protocol.postgres import PoolerShards
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import CopyId, DriverName

REPLY_TIMEOUT_SECONDS = 2.0
ROUTE_TIMEOUT_SECONDS = 5.0
ANNOUNCEMENT_POLL_SECONDS = 0.05
PROBE_INTERVAL_SECONDS = 0.5
ROTATION_INTERVAL_SECONDS = 1.0


class PoolerMonitor:
    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core
        self._registry = core.fleet.heartbeats.poolers
        core.problems.register_reporter(partial(list_pooler_problems, core))

    def register_handlers(self, dispatcher: Dispatcher) -> None:
        dispatcher.register(AnnouncePoolers, self._store_announcement)
        dispatcher.register(GetPoolers, self._get_shards)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._complete_rotations())
            while True:
                await self._registry.probe_poolers()
                await asyncio.sleep(PROBE_INTERVAL_SECONDS)

    async def _complete_rotations(self) -> None:
        while True:
            await asyncio.sleep(ROTATION_INTERVAL_SECONDS)
            if self._core.leases.is_owner(MOVE_SHARD):
                for role in self._registry.list_conflicting_roles():
                    await complete_rotation(self._core, role)

    async def _store_announcement(self, request: AnnouncePoolers) -> None:
        self._registry.add_announcement(request)

    async def _get_shards(self, request: GetPoolers) -> PoolerShards:
        return self._registry.get_shards()


def find_pooler_hold(core: OrchestratorCore, server: str, tenant: str) -> str | None:
    """Return why a PgBouncer keeps the tenant from leaving `server` now."""
    record = core.fleet.servers.get(server)
    if record and record.driver is DriverName.POSTGRES:
        return core.fleet.heartbeats.poolers.get_hold_reason(tenant)
    return None


async def add_connection_urls(core: OrchestratorCore, views: list[TenantView]) -> list[TenantView]:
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
            urls[tenant] = {
                "connection_url": postgres.format_connection_url(owner, addresses, tenant),
                "single_host_urls": [
                    postgres.format_connection_url(owner, [address], tenant)
                    for address in addresses
                ],
            }
    return [replace(view, **urls.get(view.name, {})) for view in views]


async def wait_for_pooler_routes(
    core: OrchestratorCore, placements: Mapping[str, Placement]
) -> None:
    """Return once the URLs of these new tenants work. `status` reports a PgBouncer that fails."""
    epochs = {
        tenant: placement.epoch
        for tenant, placement in placements.items()
        if (server := core.fleet.servers.get(placement.server or ""))
        and server.driver is DriverName.POSTGRES
    }
    if not epochs or not (shards := await _wait_for_shards(core)):
        return
    requests = defaultdict[int, WaitForRoutes](lambda: WaitForRoutes({}, ROUTE_TIMEOUT_SECONDS))
    for tenant, epoch in epochs.items():
        requests[postgres.get_shard_index(tenant, len(shards))].epochs[tenant] = epoch
    await gather_all(
        _call_any_sidecar(core, instance, request)
        for shard_index, request in requests.items()
        for instance in shards[shard_index]
    )


async def _call_any_sidecar(
    core: OrchestratorCore, instance: postgres.PoolerInstance, request: WaitForRoutes
) -> None:
    calls = [
        asyncio.ensure_future(
            core.environment.network.call(address, request, ROUTE_TIMEOUT_SECONDS)
        )
        for address in instance.sidecar_addresses
    ]
    try:
        for call in asyncio.as_completed(calls):
            with contextlib.suppress(TenantshiftError):
                return await call
    finally:
        for pending_call in calls:
            discard_future(pending_call)


async def list_pooler_problems(core: OrchestratorCore) -> list[Problem]:
    if not any(server.driver is DriverName.POSTGRES for server in core.fleet.servers.values()):
        return []
    if await _wait_for_shards(core):
        return core.fleet.heartbeats.poolers.list_problems()
    next_step = "run `tenantshift up` on the PgBouncers' hosts"
    return [Problem(kind="pgbouncer_unreachable", message=NO_SIDECAR, next_step=next_step)]


async def diagnose_poolers(core: OrchestratorCore) -> list[postgres.Finding]:
    problems = await list_pooler_problems(core)
    return [postgres.Finding("error", item.message, item.next_step) for item in problems]


async def _wait_for_shards(core: OrchestratorCore) -> PoolerShards:
    """An orchestrator that has just started has not received the announcements yet."""
    registry = core.fleet.heartbeats.poolers
    while registry.is_starting():
        await asyncio.sleep(ANNOUNCEMENT_POLL_SECONDS)
    return registry.get_shards()


async def _fetch_owners(
    core: OrchestratorCore, server: str, copies: list[CopyId]
) -> dict[str, str]:
    try:
        request = postgres.GetDatabaseOwners(copies, **get_recipient(core.fleet.get_server(server)))
        return await core.commands.send(request, REPLY_TIMEOUT_SECONDS)
    except TenantshiftError:
        return {}
