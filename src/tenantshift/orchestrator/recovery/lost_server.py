"""`server declare-lost`: reports what a server would take with it, and gives the server up."""

import asyncio
import contextlib

from tenantshift.catalog import server_lifecycle
from tenantshift.catalog.keys import CAPACITIES, REMOVED_SERVERS, TENANT_INDEX
from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.servers import get_server_keys
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.consistency.attempts import check_request_is_current
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.recovery.server_fence import fence_server
from tenantshift.protocol.commands import GetCatalogVersion, GetInventory
from tenantshift.protocol.errors import RefusedError, TenantshiftError, UnavailableError
from tenantshift.protocol.recovery import AffectedTenant, LossDeclaration, LossReport
from tenantshift.protocol.types import CopyRole, MovePhase

SERVING_POLL_SECONDS = 0.2
INVENTORY_TIMEOUT_SECONDS = 2.0


async def build_loss_report(core: OrchestratorCore, name: str) -> LossReport:
    await core.catalog.synchronize_mirror()
    server = core.fleet.get_server(name)
    peers: dict[str, str | None] = {
        move.tenant: move.source if name == move.target else move.target
        for move in core.fleet.open_moves.values()
        if (name == move.target and move.phase is not MovePhase.ABORTED)
        or (name == move.source and not move.is_decided)
    }
    indexed = set(await core.catalog.read_table(TENANT_INDEX, f"{name}/"))
    is_provisional = core.fleet.region.recovery_reason is not None
    if is_provisional and indexed:  # The index is from a backup or an old disk.
        indexed -= await _fetch_active_tenants(core, excluded_server=name)
    peers = dict.fromkeys(indexed) | peers
    tenants = [AffectedTenant(name=tenant, other_server=peers[tenant]) for tenant in sorted(peers)]
    return LossReport(
        server=name, incarnation=server.incarnation, tenants=tenants, is_provisional=is_provisional
    )


async def _fetch_active_tenants(core: OrchestratorCore, excluded_server: str) -> set[str]:
    """Return the tenants that have an active copy on another server that answers."""
    tenants: set[str] = set()

    async def add_tenants(server: ServerRecord) -> None:
        with contextlib.suppress(TenantshiftError):
            request = GetInventory(**get_recipient(server))
            inventory = await core.commands.send(request, INVENTORY_TIMEOUT_SECONDS)
            tenants.update(e.copy.tenant for e in inventory.copies if e.role is CopyRole.ACTIVE)

    servers = core.fleet.servers.values()
    await gather_all(add_tenants(s) for s in servers if s.name != excluded_server and not s.is_lost)
    return tenants


async def declare_server_lost(
    core: OrchestratorCore, name: str, declaration: LossDeclaration
) -> None:
    """Fence and mark the server. Its workflow then resolves its moves and removes it."""
    if await core.catalog.read_record(REMOVED_SERVERS[name]):
        return
    await core.catalog.synchronize_mirror()
    server = core.fleet.get_server(name)
    if not server.is_lost and await _is_serving(core, server):
        raise RefusedError(
            f"server {name} is serving; run `tenantshift drain {name}`, or stop it for good first"
        )
    listed_version = core.fleet.get_capacity(name).version
    report = await build_loss_report(core, name)
    unconfirmed = {tenant.name for tenant in report.tenants}.difference(declaration.tenants)
    if unconfirmed or report.incarnation != declaration.incarnation:
        raise RefusedError(f"server {name} has changed since its tenants were listed; start again")

    def declare(transaction: RecordTransaction) -> None:
        capacity = transaction.get(CAPACITIES[name])
        if capacity and capacity.version != listed_version:
            raise UnavailableError(f"server {name} changed while its tenants were checked")
        server_lifecycle.declare_server_lost(transaction, name, report.incarnation)

    if not core.fleet.is_lost(name):
        await check_request_is_current(core)
        await fence_server(core, server, declaration)
        await core.catalog.transact(get_server_keys(name), declare)


async def _is_serving(core: OrchestratorCore, server: ServerRecord) -> bool:
    """A failed call proves nothing while the server's heartbeats say that it serves."""
    await core.wait_for_first_heartbeats([server.name])
    get_time = asyncio.get_running_loop().time
    deadline = get_time() + 2 * core.fleet.heartbeat_timeout_seconds
    while get_time() < deadline:
        with contextlib.suppress(TenantshiftError):
            await core.commands.send(GetCatalogVersion(**get_recipient(server)))
            break
        if not core.fleet.is_available(core.fleet.get_server(server.name)):
            return False
        await asyncio.sleep(SERVING_POLL_SECONDS)
    return True
