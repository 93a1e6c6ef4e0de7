"""Routes for the region and its servers."""

from tenantshift.orchestrator.api.context import AdminContext
from tenantshift.orchestrator.api.event_log import read_events
from tenantshift.orchestrator.api.routes import HttpRouteTable
from tenantshift.protocol import admin

routes = HttpRouteTable()


@routes.add_route("GET", "/v1/regions")
async def list_regions(context: AdminContext) -> admin.RegionDirectory:
    """List the orchestrator URLs of every region."""
    urls = {region: list(urls) for region, urls in context.region_urls.items()}
    return admin.RegionDirectory(region=context.region, urls=urls)


@routes.add_route("DELETE", "/v1/regions/{name}")
async def forget_region(context: AdminContext, name: admin.Name) -> None:
    """Stop asking a removed region for its tenant names."""
    await context.other_regions.forget_region(name)


@routes.add_route("GET", "/v1/region")
async def get_region(context: AdminContext) -> admin.RegionView:
    """Get the state of this region's control plane."""
    return await context.get_services().region_admin.get_region()


@routes.add_route("PATCH", "/v1/region")
async def update_region(context: AdminContext, body: admin.RegionUpdate) -> admin.RegionView:
    """Pause or resume all moves in this region."""
    return await context.get_services().region_admin.update_region(body)


@routes.add_route("PUT", "/v1/region/windows")
async def set_region_windows(context: AdminContext, body: admin.WindowsUpdate) -> admin.RegionView:
    """Replace this region's maintenance windows."""
    return await context.get_services().region_admin.set_windows(body)


@routes.add_route("GET", "/v1/audit")
async def run_audit(context: AdminContext) -> admin.AuditView:
    """Compare the catalog with every server's disk."""
    return await context.get_services().region_admin.run_audit()


@routes.add_route("GET", "/v1/events")
async def list_events(context: AdminContext, query: admin.EventQuery) -> list[admin.EventView]:
    """List who asked for which change, newest first."""
    return await read_events(context.store, query.limit)


@routes.add_route("GET", "/v1/servers")
async def list_servers(context: AdminContext) -> list[admin.ServerView]:
    """List the servers."""
    return await context.get_services().servers.list_servers()


@routes.add_route("POST", "/v1/servers")
async def add_server(context: AdminContext, body: admin.ServerSpec) -> admin.ServerView:
    """Register a server. An existing server is returned unchanged."""
    return await context.get_services().servers.add_server(body)


@routes.add_route("GET", "/v1/servers/{name}")
async def get_server(context: AdminContext, name: admin.Name) -> admin.ServerView:
    """Get a server."""
    return await context.get_services().servers.get_server(name)


@routes.add_route("PATCH", "/v1/servers/{name}")
async def update_server(
    context: AdminContext, name: admin.Name, body: admin.ServerUpdate
) -> admin.ServerView:
    """Change a server's limits or labels."""
    return await context.get_services().servers.update_server(name, body)


@routes.add_route("DELETE", "/v1/servers/{name}")
async def remove_server(context: AdminContext, name: admin.Name) -> None:
    """Remove a server that has no tenants."""
    await context.get_services().servers.remove_server(name)


@routes.add_route("POST", "/v1/cordon")
async def cordon_servers(
    context: AdminContext, body: admin.ServerSelection
) -> list[admin.ServerView]:
    """Stop placing tenants on servers."""
    return await context.get_services().servers.cordon_servers(body.servers)


@routes.add_route("POST", "/v1/uncordon")
async def uncordon_servers(
    context: AdminContext, body: admin.ServerSelection
) -> list[admin.ServerView]:
    """Allow new tenants on servers, and cancel their drains."""
    return await context.get_services().servers.uncordon_servers(body.servers)
