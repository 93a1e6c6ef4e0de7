"""The region's PgBouncer shards, as their sidecars announce them, and tenants' connection URLs."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Mapping
from functools import partial

from msgspec.structs import replace

from tenantshift.catalog.records import Placement, ServerRecord
from tenantshift.concurrency.tasks import gather_all, get_first_result, map_concurrently
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.leases import MOVE_SHARD
from tenantshift.orchestrator.core.pooler_registry import NO_SIDECAR
from tenantshift.orchestrator.postgres.password_rotation import complete_rotation
from tenantshift.protocol import postgres
from tenantshift.protocol.admin import TenantView
from tenantshift.protocol.errors import RefusedError, TenantshiftError
from tenantshift.protocol.network import Dispatcher, ReplyT, Request
from tenantshift.protocol.poolers import (
    AnnouncePoolers,
    GetLeaseDatabase,
    GetPoolers,
    GetPoolerVerifiers,
    LoginMethod,
    PoolMode,
    ProbeLogins,
    WaitForPoolMode,
    WaitForRoutes,
)
from tenantshift.protocol.postgres import PoolerShards
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import CopyId
from tenantshift.runtime.addresses import is_postgres_answering

REPLY_TIMEOUT_SECONDS = 2.0
ROUTE_TIMEOUT_SECONDS = 5.0
ANNOUNCEMENT_POLL_SECONDS = 0.05
PROBE_INTERVAL_SECONDS = 0.5
ROTATION_INTERVAL_SECONDS = 1.0
MAX_CONCURRENT_SERVER_CHECKS = 16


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
    if core.fleet.has_poolers(server):
        return core.fleet.heartbeats.poolers.get_hold_reason(tenant)
    return None


async def add_connection_urls(core: OrchestratorCore, views: list[TenantView]) -> list[TenantView]:
    """A URL stays None if the tenant's server does not answer, or no sidecar is running."""
    copies = defaultdict(list)
    for view in views:
        if core.fleet.has_poolers(view.server):
            copies[view.server].append(CopyId(view.name, view.epoch))
    if not copies or not (shards := await _wait_for_shards(core)):
        return views
    urls = {}
    default_pool_mode = core.fleet.heartbeats.poolers.default_pool_mode
    for replies in await gather_all(_fetch_details(core, *item) for item in copies.items()):
        for tenant, details in replies.items():
            instances = shards[postgres.get_shard_index(tenant, len(shards))]
            addresses = [instance.address for instance in instances]
            urls[tenant] = {
                "connection_url": postgres.format_connection_url(details.owner, addresses, tenant),
                "pool_mode": details.pool_mode or default_pool_mode,
                "single_host_urls": [
                    postgres.format_connection_url(details.owner, [address], tenant)
                    for address in addresses
                ],
            }
    return [replace(view, **urls.get(view.name, {})) for view in views]


async def fetch_owners(
    core: OrchestratorCore, placements: Mapping[str, Placement]
) -> dict[str, str]:
    """Return the owner of each tenant's database, unless its server does not report one."""
    copies = defaultdict(list)
    for tenant, placement in placements.items():
        if placement.server and core.fleet.has_poolers(placement.server):
            copies[placement.server].append(CopyId(tenant, placement.epoch))
    replies = await gather_all(_fetch_details(core, *item) for item in copies.items())
    return {tenant: details.owner for reply in replies for tenant, details in reply.items()}


async def wait_for_pooler_routes(
    core: OrchestratorCore, placements: Mapping[str, Placement]
) -> None:
    """Return once the URLs of these new tenants work. `status` reports a PgBouncer that fails."""
    epochs = {
        tenant: placement.epoch
        for tenant, placement in placements.items()
        if core.fleet.has_poolers(placement.server or "")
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


async def confirm_pool_mode(core: OrchestratorCore, tenant: str, pool_mode: PoolMode) -> None:
    """Raise `RefusedError` unless each of the tenant's serving PgBouncers loads `pool_mode`."""
    request = WaitForPoolMode(tenant, pool_mode, ROUTE_TIMEOUT_SECONDS)

    async def confirm_instance(instance: postgres.PoolerInstance) -> None:
        is_loaded = await _call_any_sidecar(core, instance, request)
        if not is_loaded and await is_postgres_answering(instance.address, REPLY_TIMEOUT_SECONDS):
            raise RefusedError(
                f"{pool_mode} pooling is stored for {tenant}, but PgBouncer at {instance.address} "
                "has not loaded it yet: see `tenantshift status`, then repeat this command"
            )

    if shards := await _wait_for_shards(core):
        instances = shards[postgres.get_shard_index(tenant, len(shards))]
        await gather_all(map(confirm_instance, instances))


async def fetch_pooler_verifiers(core: OrchestratorCore, roles: list[str]) -> list[dict[str, str]]:
    """Return the hashes of `roles` in each PgBouncer that answers."""
    request, shards = GetPoolerVerifiers(roles), await _wait_for_shards(core)
    calls = (_call_any_sidecar(core, instance, request) for shard in shards for instance in shard)
    return [reply for reply in await gather_all(calls) if reply]


async def _call_any_sidecar(
    core: OrchestratorCore, instance: postgres.PoolerInstance, request: Request[ReplyT]
) -> ReplyT | None:
    """Return None if both fail."""
    with contextlib.suppress(TenantshiftError):
        return await get_first_result(
            core.environment.network.call(address, request, ROUTE_TIMEOUT_SECONDS)
            for address in instance.sidecar_addresses
        )
    return None


async def list_pooler_problems(core: OrchestratorCore) -> list[Problem]:
    if not core.fleet.list_pooled_servers():
        return []
    if await _wait_for_shards(core):
        return core.fleet.heartbeats.poolers.list_problems()
    next_step = "run `tenantshift up` on the PgBouncers' hosts"
    return [Problem(kind="pgbouncer_unreachable", message=NO_SIDECAR, next_step=next_step)]


async def diagnose_poolers(core: OrchestratorCore) -> list[postgres.Finding]:
    problems = await list_pooler_problems(core)
    findings = [postgres.Finding("error", item.message, item.next_step) for item in problems]
    servers = core.fleet.list_pooled_servers()
    check = partial(_check_lease_logins, core)
    results = await map_concurrently(check, servers, MAX_CONCURRENT_SERVER_CHECKS)
    return findings + [finding for result in results for finding in result]


async def _check_lease_logins(
    core: OrchestratorCore, server: ServerRecord
) -> list[postgres.Finding]:
    """Other findings name the agents and sidecars that do not answer."""
    database, role = None, postgres.POOLER_ADMIN_ROLE
    with contextlib.suppress(TenantshiftError):
        query = GetLeaseDatabase(**get_recipient(server))
        database = await core.commands.send(query, REPLY_TIMEOUT_SECONDS)
    if database is None:
        return []
    request = ProbeLogins(core.fleet.get_endpoint(server), database, [role])
    instances = [item for shard in core.fleet.heartbeats.poolers.get_shards() for item in shard]
    replies = await gather_all(_call_any_sidecar(core, item, request) for item in instances)
    return [
        postgres.Finding(
            "warning",
            f'pg_hba.conf of {server.name} does not admit role "{role}" to database "{database}" '
            f"from PgBouncer at {instance.address}, so queries wait whenever no agent answers",
            "add a scram-sha-256 rule on each of its instances, and reload them",
        )
        for instance, methods in zip(instances, replies, strict=True)
        if methods and methods[role] is LoginMethod.REJECTED
    ]


async def _wait_for_shards(core: OrchestratorCore) -> PoolerShards:
    """An orchestrator that has just started has not received the announcements yet."""
    registry = core.fleet.heartbeats.poolers
    while registry.is_starting():
        await asyncio.sleep(ANNOUNCEMENT_POLL_SECONDS)
    return registry.get_shards()


async def _fetch_details(
    core: OrchestratorCore, server: str, copies: list[CopyId]
) -> dict[str, postgres.ConnectionDetails]:
    try:
        recipient = get_recipient(core.fleet.get_server(server))
        request = postgres.GetConnectionDetails(copies, **recipient)
        return await core.commands.send(request, REPLY_TIMEOUT_SECONDS)
    except TenantshiftError:
        return {}
