"""Routes for tenants."""

from msgspec.structs import replace

from tenantshift.orchestrator.api.context import AdminContext
from tenantshift.orchestrator.api.routes import HttpRouteTable
from tenantshift.protocol import admin
from tenantshift.protocol.errors import RefusedError

routes = HttpRouteTable()


@routes.add_route("GET", "/v1/tenants")
async def list_tenants(context: AdminContext, query: admin.TenantQuery) -> admin.TenantPage:
    """List a page of tenants, in name order."""
    return await context.get_services().tenants.list_tenants(query)


@routes.add_route("POST", "/v1/tenants")
async def create_tenants(context: AdminContext, body: admin.TenantBatch) -> admin.TenantBatchResult:
    """Create tenants, and wait until each accepts writes or has failed."""
    tenants = context.get_services().tenants
    async with context.other_regions.reserve_names([spec.name for spec in body.tenants]) as regions:
        conflicts = {
            name: admin.ErrorView(
                code=RefusedError.code,
                message=f"tenant {name} already exists in region {region}",
                retryable=False,
            )
            for name, region in regions.items()
        }
        result = await tenants.create_tenants([s for s in body.tenants if s.name not in conflicts])
    return replace(result, errors=result.errors | conflicts)


@routes.add_route("POST", "/v1/used-tenant-names", is_read_only=True)
async def list_used_tenant_names(context: AdminContext, body: admin.TenantSelection) -> list[str]:
    """List those of the given names that tenants of this region have.

    It is refused while a request for one of the other names is undecided, and unavailable
    while the catalog may lack tenants.
    """
    return await context.other_regions.list_used_names(body.tenants)


@routes.add_route("GET", "/v1/tenants/{name}")
async def get_tenant(context: AdminContext, name: admin.Name) -> admin.TenantView:
    """Get a tenant."""
    return await context.get_services().tenants.get_tenant(name)


@routes.add_route("PATCH", "/v1/tenants/{name}")
async def update_tenant(
    context: AdminContext, name: admin.Name, body: admin.TenantUpdate
) -> admin.TenantView:
    """Change where a tenant may be placed."""
    return await context.get_services().tenants.update_tenant(name, body)


@routes.add_route("DELETE", "/v1/tenants/{name}", discards_data=True)
async def delete_tenant(
    context: AdminContext, name: admin.Name, query: admin.TenantDeletion
) -> None:
    """Delete a tenant and its data."""
    await context.get_services().tenants.delete_tenant(name, epoch=query.epoch)
