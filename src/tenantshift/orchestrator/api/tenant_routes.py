"""Routes for tenants."""

from tenantshift.orchestrator.api.context import AdminContext
from tenantshift.orchestrator.api.routes import HttpRouteTable
from tenantshift.protocol import admin

routes = HttpRouteTable()


@routes.add_route("GET", "/v1/tenants")
async def list_tenants(context: AdminContext, query: admin.TenantQuery) -> admin.TenantPage:
    """List a page of tenants, in name order."""
    return await context.get_services().tenants.list_tenants(query)


@routes.add_route("POST", "/v1/tenants")
async def create_tenants(context: AdminContext, body: admin.TenantBatch) -> admin.TenantBatchResult:
    """Create tenants, and wait until each accepts writes or has failed."""
    return await context.get_services().tenants.create_tenants(body.tenants)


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


@routes.add_route("DELETE", "/v1/tenants/{name}")
async def delete_tenant(
    context: AdminContext, name: admin.Name, query: admin.TenantDeletion
) -> None:
    """Delete a tenant and its data."""
    await context.get_services().tenants.delete_tenant(name, epoch=query.epoch)
