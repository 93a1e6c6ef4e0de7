"""The region's gateways, as they announce themselves, and tenants' connection URLs."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Mapping
from functools import partial

import msgspec
import xxhash
from msgspec.structs import replace

from tenantshift.catalog.keys import parse_id_time
from tenantshift.catalog.records import Placement, ServerRecord
from tenantshift.concurrency.tasks import gather_all, map_concurrently
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.gateway_registry import choose_url_gateways
from tenantshift.protocol import postgres
from tenantshift.protocol.admin import TenantView
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.gateways import (
    READ_ONLY_SUFFIX,
    AnnounceGateway,
    GatewayAddress,
    GetLeaseDatabase,
    IsGatewayRemoved,
    ListGateways,
    ListPostgresServers,
    LoginMethod,
    ProbeLogins,
    ServerList,
)
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.resources import ConnectionUsage
from tenantshift.protocol.types import CopyId

REPLY_TIMEOUT_SECONDS = 2.0
PROBE_TIMEOUT_SECONDS = 5.0
ANNOUNCEMENT_POLL_SECONDS = 0.05
SERVER_LIST_MAX_AGE_SECONDS = 0.5
MAX_CONCURRENT_SERVER_CHECKS = 16


class GatewayMonitor:
    def __init__(self, core: OrchestratorCore) -> None:
        self._core = core
        self._registry = core.fleet.heartbeats.gateways
        self._zones = dict(core.settings.list_zones("gateway"))
        self._servers, self._listed_at = ServerList(b"", []), -math.inf
        core.problems.register_reporter(partial(list_gateway_problems, core))

    def register_handlers(self, dispatcher: Dispatcher) -> None:
        dispatcher.register(AnnounceGateway, self._store_announcement)
        dispatcher.register(ListGateways, self._list_gateways)
        dispatcher.register(IsGatewayRemoved, self._check_removal)
        dispatcher.register(ListPostgresServers, self._list_servers)

    async def _store_announcement(self, request: AnnounceGateway) -> bool:
        return self._registry.add_announcement(request)

    async def _list_gateways(self, request: ListGateways) -> list[GatewayAddress]:
        registry, tenant = self._registry, request.tenant
        if tenant is None:
            return registry.list_gateways()
        candidates = registry.list_url_candidates().values()
        chosen = (
            g for group in candidates for g in choose_url_gateways(group, tenant, self._zones)
        )
        return list(filter(registry.is_running, dict.fromkeys(chosen)))

    async def _check_removal(self, request: IsGatewayRemoved) -> bool:
        return self._registry.is_removed(request.gateway)

    async def _list_servers(self, request: ListPostgresServers) -> ServerList | None:
        """An empty list is not sent, so a lost catalog does not erase the gateways' copies."""
        fleet, now = self._core.fleet, asyncio.get_running_loop().time()
        if now - self._listed_at > SERVER_LIST_MAX_AGE_SECONDS:
            endpoints = list(map(fleet.get_endpoint, fleet.list_gateway_servers()))
            agents = sorted((e.name, e.incarnation, sorted(e.addresses)) for e in endpoints)
            digest = xxhash.xxh3_128_digest(msgspec.msgpack.encode(agents))
            self._servers, self._listed_at = ServerList(digest, endpoints), now
        is_news = self._servers.endpoints and self._servers.digest != request.known_digest
        return self._servers if is_news else None


async def add_connection_urls(core: OrchestratorCore, views: list[TenantView]) -> list[TenantView]:
    """A URL stays None if the tenant's server does not answer, or no gateway has reported."""
    copies = defaultdict(list)
    for view in views:
        if core.fleet.has_gateways(view.server):
            copies[view.server].append(CopyId(view.name, view.epoch))
    if not copies or not await _wait_for_gateways(core):
        return views
    urls, candidates = {}, core.fleet.heartbeats.gateways.list_url_candidates()
    zones = dict(core.settings.list_zones("gateway"))
    for replies in await gather_all(_fetch_details(core, *item) for item in copies.items()):
        for tenant, details in replies.items():
            created_at = parse_id_time(details.tenant_id)
            gateways = candidates[max(time for time in candidates if time <= created_at)]
            addresses = [gateway.sql for gateway in choose_url_gateways(gateways, tenant, zones)]
            url = postgres.format_connection_url(details.owner, addresses, tenant)
            urls[tenant] = {
                "connection_url": url,
                "replication_url": f"{url}?replication=database",
                "read_only_url": url + READ_ONLY_SUFFIX,
                "pool_mode": details.pool_mode,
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
        if placement.server and core.fleet.has_gateways(placement.server):
            copies[placement.server].append(CopyId(tenant, placement.epoch))
    replies = await gather_all(_fetch_details(core, *item) for item in copies.items())
    return {tenant: details.owner for reply in replies for tenant, details in reply.items()}


def list_connection_usage(core: OrchestratorCore) -> dict[str, ConnectionUsage]:
    return {
        server.name: heartbeat.report.connections
        for server in core.fleet.list_gateway_servers()
        if (heartbeat := core.fleet.heartbeats.get_primary_heartbeat(server))
        and heartbeat.report.connections
    }


async def list_gateway_problems(core: OrchestratorCore) -> list[Problem]:
    if not core.fleet.list_gateway_servers():
        return []
    if await _wait_for_gateways(core):
        return core.fleet.heartbeats.gateways.list_problems()
    problem = Problem(
        kind="gateway_down",
        message="no gateway of the region answers",
        next_step="run `tenantshift up` on the gateways' hosts",
        is_critical=True,
    )
    return [problem]


async def diagnose_gateways(core: OrchestratorCore) -> list[postgres.Finding]:
    problems = await list_gateway_problems(core)
    findings = [postgres.Finding("error", item.message, item.next_step) for item in problems]
    servers = core.fleet.list_gateway_servers()
    check = partial(_check_lease_logins, core)
    results = await map_concurrently(check, servers, MAX_CONCURRENT_SERVER_CHECKS)
    return findings + [finding for result in results for finding in result]


async def _check_lease_logins(
    core: OrchestratorCore, server: ServerRecord
) -> list[postgres.Finding]:
    """Other findings name the agents and gateways that do not answer."""
    database, role = None, postgres.LEASE_ROLE
    with contextlib.suppress(TenantshiftError):
        query = GetLeaseDatabase(**get_recipient(server))
        database = await core.commands.send(query, REPLY_TIMEOUT_SECONDS)
    if database is None:
        return []
    request = ProbeLogins(core.fleet.get_endpoint(server), database, [role])

    async def probe_gateway(gateway: GatewayAddress) -> dict[str, LoginMethod] | None:
        with contextlib.suppress(TenantshiftError):
            return await core.environment.network.call(gateway.rpc, request, PROBE_TIMEOUT_SECONDS)
        return None

    registry = core.fleet.heartbeats.gateways
    gateways = list(filter(registry.is_running, registry.list_gateways()))
    replies = await gather_all(map(probe_gateway, gateways))
    return [
        postgres.Finding(
            "warning",
            f'pg_hba.conf of {server.name} does not admit role "{role}" to database "{database}" '
            f"from the gateway at {gateway.sql}, so queries wait whenever no agent answers",
            "add a scram-sha-256 rule on each of its instances, and reload them",
        )
        for gateway, methods in zip(gateways, replies, strict=True)
        if methods and methods[role] is LoginMethod.REJECTED
    ]


async def _wait_for_gateways(core: OrchestratorCore) -> list[GatewayAddress]:
    """An orchestrator that has just started has not received the announcements yet."""
    registry = core.fleet.heartbeats.gateways
    while registry.is_starting():
        await asyncio.sleep(ANNOUNCEMENT_POLL_SECONDS)
    return registry.list_gateways()


async def _fetch_details(
    core: OrchestratorCore, server: str, copies: list[CopyId]
) -> dict[str, postgres.ConnectionDetails]:
    try:
        recipient = get_recipient(core.fleet.get_server(server))
        request = postgres.GetConnectionDetails(copies, **recipient)
        return await core.commands.send(request, REPLY_TIMEOUT_SECONDS)
    except TenantshiftError:
        return {}
