"""`server declare-lost`: reports what a server would take with it, and gives the server up."""

from functools import partial

from tenantshift.catalog import server_lifecycle
from tenantshift.catalog.keys import REMOVED_SERVERS, TENANT_INDEX
from tenantshift.catalog.records import ServerRecord
from tenantshift.catalog.servers import get_server_keys
from tenantshift.orchestrator.command_sender import get_recipient
from tenantshift.orchestrator.core import OrchestratorCore
from tenantshift.protocol.commands import GetCatalogVersion
from tenantshift.protocol.errors import RefusedError, TenantshiftError
from tenantshift.protocol.recovery import AffectedTenant, LossDeclaration, LossReport
from tenantshift.protocol.types import MovePhase


async def build_loss_report(core: OrchestratorCore, name: str) -> LossReport:
    await core.catalog.synchronize_mirror()
    server = core.fleet.get_server(name)
    peers: dict[str, str | None] = {
        move.tenant: move.source if name == move.target else move.target
        for move in core.fleet.open_moves.values()
        if (name == move.target and move.phase is not MovePhase.ABORTED)
        or (name == move.source and not move.is_decided)
    }
    peers = dict.fromkeys(await core.catalog.read_table(TENANT_INDEX, f"{name}/")) | peers
    tenants = [AffectedTenant(name=tenant, other_server=peers[tenant]) for tenant in sorted(peers)]
    return LossReport(server=name, incarnation=server.incarnation, tenants=tenants)


async def declare_server_lost(
    core: OrchestratorCore, name: str, declaration: LossDeclaration
) -> None:
    """Mark the server. Its workflow then resolves its moves, deletes its tenants and removes it."""
    if await core.catalog.read_record(REMOVED_SERVERS[name]):
        return
    report = await build_loss_report(core, name)
    unconfirmed = {tenant.name for tenant in report.tenants}.difference(declaration.tenants)
    if unconfirmed or report.incarnation != declaration.incarnation:
        raise RefusedError(f"server {name} has changed since its tenants were listed; start again")
    server = core.fleet.get_server(name)
    if server.is_lost:
        return
    if await _is_serving(core, server):
        raise RefusedError(
            f"server {name} is serving; run `tenantshift drain {name}`, or stop it for good first"
        )
    declare = partial(
        server_lifecycle.declare_server_lost, name=name, incarnation=report.incarnation
    )
    await core.catalog.transact(get_server_keys(name), declare)


async def _is_serving(core: OrchestratorCore, server: ServerRecord) -> bool:
    try:
        await core.commands.send(GetCatalogVersion(**get_recipient(server)))
    except TenantshiftError:
        return False
    return True
