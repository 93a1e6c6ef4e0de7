"""Commands that bring existing PostgreSQL databases into a fleet, and take them out again."""

import csv
import io
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from tenantshift.cli.database_progress import run_with_progress
from tenantshift.cli.formatting import format_bytes, format_table
from tenantshift.cli.parameters import (
    DryRunOption,
    TenantArgument,
    YesOption,
    parse_server_name,
    parse_tenant_name,
)
from tenantshift.cli.session import CommandSession
from tenantshift.protocol import admin, postgres_admin
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import (
    InvalidRequestError,
    NotFoundError,
    RefusedError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.types import DriverName
from tenantshift.runtime.admin_client import AdminClient

MAX_CONCURRENT_ROLE_UPDATES = 8


class ExportedRoute(msgspec.Struct):
    tenant: str
    region: str
    server: str
    epoch: int
    host: str | None = None
    port: int | None = None
    database: str | None = None


def adopt_tenants(
    session: CommandSession,
    server: Annotated[
        str, typer.Option(metavar="NAME", parser=parse_server_name, help="A PostgreSQL server.")
    ],
    databases: Annotated[
        list[str] | None,
        typer.Argument(metavar="DATABASE", help="Names, or patterns with * and ?. Default: all."),
    ] = None,
    exclude: Annotated[
        list[str] | None, typer.Option(metavar="DATABASE", help="A name or pattern to skip.")
    ] = None,
    dry_run: DryRunOption = False,
) -> None:
    """Make a server's existing databases tenants. Each keeps its name and its sessions."""
    client, _ = session.fleet.find_server(server)
    spec = postgres_admin.AdoptionSpec(
        include=databases or ["*"], exclude=exclude or [], dry_run=dry_run
    )
    path = f"/v1/servers/{server}/adopt"
    view_type = list[postgres_admin.AdoptionView]
    views = run_with_progress(
        [client], "databases", lambda: client.call("POST", path, view_type, spec)
    )
    rows = (
        {
            "DATABASE": view.database,
            "TENANT": view.tenant,
            "FILES": view.file_count,
            "SIZE": format_bytes(view.size_bytes),
            "RESULT": view.error or ("would be adopted" if dry_run else "adopted"),
        }
        for view in views
    )
    session.print_result(views, lambda: format_table(rows, "No database is left to adopt."))
    if not dry_run and any(view.error is None for view in views):
        session.print_warning(
            "a move, also one by the rebalancer, ends direct connections to a database. "
            "Switch each application to its tenant's connection URL, and use "
            "`tenantshift region pause` until then."
        )
    if failed_count := sum(view.error is not None for view in views):
        raise RefusedError(f"{failed_count} of {len(views)} databases cannot be adopted")


def release_tenant(session: CommandSession, name: TenantArgument, yes: YesOption = False) -> None:
    """Stop managing a PostgreSQL tenant, and give its database its original name.

    The data stays on the tenant's current server. A rename ends the database's sessions.
    """
    try:
        client, tenant = session.fleet.find_only_tenant(name)
    except NotFoundError:
        return session.print_result({"name": name}, f"Tenant {name} does not exist.")
    session.confirm_action(f"Release {name}? Its connection URL stops working.", assume_yes=yes)
    spec = postgres_admin.ReleaseSpec(epoch=tenant.epoch)
    view = client.call("POST", f"/v1/tenants/{name}/release", postgres_admin.ReleaseView, spec)
    return session.print_result(
        view, f'Released {name} as database "{view.database}" on {view.server}.'
    )


def update_tenant_roles(
    session: CommandSession,
    name: Annotated[str | None, typer.Argument(metavar="TENANT", parser=parse_tenant_name)] = None,
    add: Annotated[
        list[str] | None, typer.Option(metavar="ROLE", help="Carry this login role too.")
    ] = None,
    exclude: Annotated[
        list[str] | None,
        typer.Option(
            metavar="ROLE",
            help="Accept the access of this login, of this group's members, or of `public`, on "
            "any server. The role is carried only if the database names it.",
        ),
    ] = None,
    restrict: Annotated[
        bool,
        typer.Option(
            "--restrict",
            help="If PUBLIC or a group can use the data, give CONNECT only to the listed logins.",
        ),
    ] = False,
    all_tenants: Annotated[bool, typer.Option("--all", help="Every PostgreSQL tenant.")] = False,
) -> None:
    """List the roles that a move of a PostgreSQL tenant carries or requires.

    Add a role that has access only through PUBLIC, and whose sessions are too short to be seen.
    """
    if (name is None) != all_tenants:
        raise InvalidRequestError("name one tenant, or pass --all")
    update = postgres_admin.TenantRolesUpdate(
        add=add or [], exclude=exclude or [], restrict=restrict
    )
    if name:
        views = _update_roles(session.fleet.find_tenant(name)[0], name, update)
        rows = ({"ROLE": view.name, "KIND": view.kind} for view in views)
        return session.print_result(views, lambda: format_table(rows, "No roles."))
    return _update_all_roles(session, update)


def _update_roles(
    client: AdminClient, name: str, update: postgres_admin.TenantRolesUpdate
) -> list[postgres_admin.TenantRoleView]:
    path = f"/v1/tenants/{name}/roles"
    return client.call("POST", path, list[postgres_admin.TenantRoleView], update)


def _update_all_roles(session: CommandSession, update: postgres_admin.TenantRolesUpdate) -> None:
    """One tenant's failure does not stop the others, and repeating the command is harmless."""

    def list_tenants(client: AdminClient) -> list[tuple[AdminClient, str]]:
        servers = client.get("/v1/servers", list[admin.ServerView])
        names = {s.name for s in servers if DRIVERS[DriverName(s.driver)].has_named_databases}
        pages = client.iterate_pages("/v1/tenants", admin.TenantPage, limit=admin.MAX_PAGE_SIZE)
        return [(client, t.name) for page in pages for t in page.items if t.server in names]

    tenants, views = session.fleet.merge_lists(list_tenants), {}
    with ThreadPoolExecutor(MAX_CONCURRENT_ROLE_UPDATES) as executor:
        calls = {n: executor.submit(_update_roles, client, n, update) for client, n in tenants}
        for name, call in calls.items():
            try:
                views[name] = call.result()
            except TenantshiftError as error:
                session.print_warning(f"{name}: {error}")
    rows = ({"TENANT": n, "ROLE": v.name, "KIND": v.kind} for n in views for v in views[n])
    session.print_result(views, lambda: format_table(rows, "No roles."))
    session.fleet.require_all_regions()
    if failure_count := len(calls) - len(views):
        raise RefusedError(f"{failure_count:,} of {len(calls):,} tenants were not updated")


def export_routes(
    session: CommandSession,
    output_file: Annotated[
        Path | None, typer.Argument(metavar="ROUTES.csv", help="Default: standard output.")
    ] = None,
) -> None:
    """Write each tenant's server, and for PostgreSQL its host, port and database, as CSV."""
    routes = session.fleet.merge_lists(_list_routes)
    session.fleet.require_all_regions()
    text = io.StringIO()
    rows = [ExportedRoute.__struct_fields__, *map(msgspec.structs.astuple, routes)]
    csv.writer(text, lineterminator="\n").writerows(rows)
    if output_file is None:
        return session.print_result(routes, text.getvalue().removesuffix("\n"))
    output_file.write_text(text.getvalue(), encoding="utf-8")
    return session.print_result(routes, f"Wrote {len(routes):,} routes to {output_file}.")


def _list_routes(client: AdminClient) -> list[ExportedRoute]:
    pages = client.iterate_pages("/v1/tenants", admin.TenantPage, limit=admin.MAX_PAGE_SIZE)
    tenants = [tenant for page in pages for tenant in page.items]
    routes = {t.name: ExportedRoute(t.name, t.region, t.server, t.epoch) for t in tenants}
    servers = client.get("/v1/servers", list[admin.ServerView])
    postgres_servers = {
        server.name for server in servers if DRIVERS[DriverName(server.driver)].has_named_databases
    }
    for server in sorted(postgres_servers & {tenant.server for tenant in tenants}):
        for view in client.get(
            f"/v1/servers/{server}/databases", list[postgres_admin.DatabaseView]
        ):
            if view.tenant in routes and view.epoch >= routes[view.tenant].epoch:
                routes[view.tenant] = ExportedRoute(
                    region=client.region, server=server, **msgspec.structs.asdict(view)
                )
    for route in routes.values():
        if route.server in postgres_servers and route.database is None:
            raise UnavailableError(
                f"tenant {route.tenant} moved meanwhile: run `tenantshift region pause` first"
            )
    return list(routes.values())
