"""Routes that apply only to PostgreSQL servers."""

from tenantshift.orchestrator.admin import adoption, doctor
from tenantshift.orchestrator.api.context import AdminContext
from tenantshift.orchestrator.api.routes import HttpRouteTable
from tenantshift.orchestrator.consistency.attempts import send_change
from tenantshift.protocol import admin, postgres_admin
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.gateways import SetPoolMode
from tenantshift.protocol.postgres import GetReleaseName, UpdateTenantRoles
from tenantshift.protocol.preflight import SetDifferenceAcceptance
from tenantshift.protocol.role_lookup import StoreRolePassword
from tenantshift.protocol.types import CopyId

routes = HttpRouteTable()


@routes.add_route("POST", "/v1/servers/{name}/adopt")
async def adopt_databases(
    context: AdminContext, name: admin.Name, body: postgres_admin.AdoptionSpec
) -> list[postgres_admin.AdoptionView]:
    """Make existing databases tenants, without copying, renaming or disconnecting them."""
    return await adoption.adopt_databases(
        context.get_services().core, name, body, context.other_regions.reserve_names
    )


@routes.add_route("GET", "/v1/servers/{name}/databases")
async def list_databases(
    context: AdminContext, name: admin.Name
) -> list[postgres_admin.DatabaseView]:
    """List the physical databases of a server's tenants."""
    directory = await adoption.fetch_directory(context.get_services().core, name)
    return [
        postgres_admin.DatabaseView(
            tenant=tenant,
            epoch=location.epoch,
            host=location.host,
            port=location.port,
            database=location.database,
        )
        for tenant, location in sorted(directory.locations.items())
    ]


@routes.add_route("POST", "/v1/tenants/{name}/release")
async def release_tenant(
    context: AdminContext, name: admin.Name, body: postgres_admin.ReleaseSpec
) -> postgres_admin.ReleaseView:
    """Stop managing a tenant, and give its database its original name."""
    services = context.get_services()
    tenant = await services.tenants.get_tenant(name)
    recipient = adoption.get_postgres_recipient(services.core, tenant.server)
    if tenant.move_id and not await services.tenants.cancel_staged_move(tenant.move_id):
        raise RefusedError(f"tenant {name} is moving: wait for {tenant.move_id}, or cancel it")
    database = await services.core.commands.send(
        GetReleaseName(CopyId(name, tenant.epoch), **recipient)
    )
    await services.tenants.release_tenant(CopyId(name, tenant.epoch), body.epoch)
    return postgres_admin.ReleaseView(server=tenant.server, database=database)


@routes.add_route("PUT", "/v1/tenants/{name}/pool-mode")
async def set_pool_mode(
    context: AdminContext, name: admin.Name, body: postgres_admin.PoolModeSpec
) -> postgres_admin.PoolModeSpec:
    """Choose how the gateways pool a tenant's connections."""
    services = context.get_services()
    tenant = await services.tenants.get_tenant(name)
    recipient = adoption.get_postgres_recipient(services.core, tenant.server)
    if tenant.move_id in services.core.fleet.running_moves:
        raise RefusedError(f"tenant {name} is moving: wait for {tenant.move_id}, or cancel it")
    request = SetPoolMode(
        CopyId(name, tenant.epoch), body.pool_mode, body.end_lock_holders, **recipient
    )
    await send_change(services.core, request, name)
    return body


@routes.add_route("POST", "/v1/tenants/{name}/roles")
async def update_tenant_roles(
    context: AdminContext, name: admin.Name, body: postgres_admin.TenantRolesUpdate
) -> list[postgres_admin.TenantRoleView]:
    """Add or exclude login roles, and list the roles that a move of the tenant requires."""
    services = context.get_services()
    tenant = await services.tenants.get_tenant(name)
    recipient = adoption.get_postgres_recipient(services.core, tenant.server)
    logins = dict.fromkeys(body.add, True) | dict.fromkeys(body.exclude, False)
    request = UpdateTenantRoles(CopyId(name, tenant.epoch), logins, body.restrict, **recipient)
    kinds = await send_change(services.core, request, name)
    return [postgres_admin.TenantRoleView(name=role, kind=kind) for role, kind in kinds.items()]


@routes.add_route("POST", "/v1/servers/{name}/sync-role")
async def synchronize_role(
    context: AdminContext, name: admin.Name, body: postgres_admin.RoleSyncSpec
) -> postgres_admin.RoleSyncView:
    """Copy a role's password hash from a server to the other PostgreSQL servers."""
    servers = await doctor.copy_role_verifier(context.get_services().core, name, body.role)
    return postgres_admin.RoleSyncView(servers=servers)


@routes.add_route("POST", "/v1/servers/{name}/role-password")
async def store_role_password(
    context: AdminContext, name: admin.Name, body: postgres_admin.RolePasswordSpec
) -> postgres_admin.RoleSyncView:
    """Have a server without a superuser check a role's password, and store its verifier."""
    core = context.get_services().core
    recipient = adoption.get_postgres_recipient(core, name)
    await core.commands.send(StoreRolePassword(body.role, body.password, **recipient))
    return postgres_admin.RoleSyncView(servers=[name])


@routes.add_route("POST", "/v1/tenants/{name}/accept-difference")
async def accept_difference(
    context: AdminContext, name: admin.Name, body: postgres_admin.DifferenceSpec
) -> postgres_admin.DifferencesView:
    """Let a tenant move although one object will not keep its meaning, or revoke that."""
    services = context.get_services()
    tenant = await services.tenants.get_tenant(name)
    recipient = adoption.get_postgres_recipient(services.core, tenant.server)
    copy = CopyId(name, tenant.epoch)
    request = SetDifferenceAcceptance(copy, body.object, body.accepted, **recipient)
    return postgres_admin.DifferencesView(accepted=await send_change(services.core, request, name))


@routes.add_route("GET", "/v1/progress")
async def get_progress(context: AdminContext) -> postgres_admin.ProgressView:
    """Count the databases that this orchestrator is adopting or checking."""
    return context.get_services().core.progress.build_view()


@routes.add_route("GET", "/v1/doctor")
async def run_doctor(
    context: AdminContext, query: postgres_admin.DoctorQuery
) -> list[postgres_admin.FindingView]:
    """Check the settings, roles, extensions and databases of the PostgreSQL servers."""
    return await doctor.diagnose_region(context.get_services().core, query.server)
