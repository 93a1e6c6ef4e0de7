"""Routes for catalog backups, lost servers and unexpected copies."""

from tenantshift.orchestrator.api.context import AdminContext
from tenantshift.orchestrator.api.routes import HttpRouteTable
from tenantshift.orchestrator.recovery import backup, forced_start, lost_server, unexpected_copies
from tenantshift.orchestrator.recovery.accepted_rollback import accept_server_rollback
from tenantshift.protocol.admin import Name
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.recovery import (
    BackupPage,
    BackupQuery,
    CopyQuery,
    LossDeclaration,
    LossReport,
)
from tenantshift.protocol.types import CopyId

routes = HttpRouteTable()


@routes.add_route("GET", "/v1/catalog/backup")
async def get_catalog_backup(context: AdminContext, query: BackupQuery) -> BackupPage:
    """Get a page of a catalog backup."""
    return await backup.read_backup_page(context.get_services().core, query.after)


@routes.add_route("POST", "/v1/catalog/restore")
async def restore_catalog(context: AdminContext, body: BackupPage) -> None:
    """Merge a page of a backup into the catalog."""
    await backup.restore_backup_page(context.get_services().core, body)


@routes.add_route("GET", "/v1/servers/{name}/loss")
async def get_loss_report(context: AdminContext, name: Name) -> LossReport:
    """List the tenants whose data may be lost with a server."""
    return await lost_server.build_loss_report(context.get_services().core, name)


@routes.add_route("POST", "/v1/servers/{name}/loss", discards_data=True)
async def declare_server_lost(context: AdminContext, name: Name, body: LossDeclaration) -> None:
    """Remove a lost server, and delete the tenants that only it has."""
    await lost_server.declare_server_lost(context.get_services().core, name, body)


@routes.add_route("POST", "/v1/servers/{name}/force-start", discards_data=True, needs_witness=False)
async def force_server_start(context: AdminContext, name: Name) -> None:
    """Start a server without the absent member or the lost table that it is waiting for."""
    await forced_start.force_server_start(context.get_services().core, name)


@routes.add_route("DELETE", "/v1/servers/{name}/copies/{tenant}", discards_data=True)
async def delete_copy(context: AdminContext, name: Name, tenant: Name, query: CopyQuery) -> None:
    """Delete a copy that has no placement or open workflow."""
    copy = CopyId(tenant, query.epoch)
    await unexpected_copies.delete_unexpected_copy(context.get_services().core, name, copy)


@routes.add_route("POST", "/v1/servers/{name}/copies/{tenant}/revival", discards_data=True)
async def revive_copy(context: AdminContext, name: Name, tenant: Name, body: CopyQuery) -> None:
    """Make a kept copy the live one, for a tenant that has no other."""
    copy = CopyId(tenant, body.epoch)
    services = context.get_services()
    async with context.other_regions.reserve_names([tenant]) as regions:
        if regions:
            raise RefusedError(f"tenant {tenant} already exists in region {regions[tenant]}")
        await unexpected_copies.revive_unexpected_copy(services.core, name, copy)


@routes.add_route(
    "POST", "/v1/servers/{name}/accept-rollback", discards_data=True, needs_witness=False
)
async def accept_rollback(context: AdminContext, name: Name) -> None:
    """End a quarantine with the old disk that the server has now."""
    await accept_server_rollback(context.get_services().core, name)
