"""Commands for the lifecycle of tenants."""

import itertools
import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from typing import Annotated

import typer

from tenantshift.cli.formatting import (
    format_bytes,
    format_fields,
    format_labels,
    format_table,
    format_time,
    join_sections,
)
from tenantshift.cli.parameters import (
    SelectorOption,
    TenantArgument,
    YesOption,
    match_duration,
    parse_labels,
    parse_server_name,
    parse_tenant_name,
)
from tenantshift.cli.session import CommandSession
from tenantshift.protocol import admin
from tenantshift.protocol.errors import NotFoundError, RefusedError, UnavailableError, build_error
from tenantshift.runtime.admin_client import AdminClient


def create_tenant(
    session: CommandSession,
    name: TenantArgument,
    server: Annotated[
        str | None,
        typer.Option(
            metavar="NAME", parser=parse_server_name, help="Default: the planner chooses."
        ),
    ] = None,
    owner: Annotated[
        str | None,
        typer.Option(
            metavar="ROLE",
            help="PostgreSQL: the only role that can connect. It must exist on the server, "
            "or have a stored `role password`.",
        ),
    ] = None,
    template: Annotated[
        str | None,
        typer.Option(metavar="DATABASE", help="PostgreSQL: copy this idle database of the server."),
    ] = None,
) -> None:
    """Create an empty tenant. With several regions, it needs --server or --region."""
    fleet = session.fleet
    client = fleet.find_server(server)[0] if server else session.get_selected_region()
    try:
        existing_client, existing = fleet.find_tenant(
            name, time.monotonic() + client.read_retry_seconds
        )
    except (NotFoundError, UnavailableError):
        pass  # The orchestrator asks the other regions too.
    else:
        if server not in (None, existing.server):
            raise RefusedError(f"tenant {name} already exists on {existing.server}")
        client = existing_client
    spec = admin.TenantSpec(name=name, server=server, owner=owner, template=template)
    batch = admin.TenantBatch(tenants=[spec])
    result = client.call("POST", "/v1/tenants", admin.TenantBatchResult, batch)
    if failure := result.errors.get(name):
        raise build_error(failure.code, failure.message)
    _print_tenant(session, result.tenants[0])


def show_tenant(session: CommandSession, name: TenantArgument) -> None:
    """Show a tenant's server, epoch and size, and the servers that have held it."""
    _, tenant = session.fleet.find_tenant(name)
    _print_tenant(session, tenant)


def _print_tenant(session: CommandSession, tenant: admin.TenantView) -> None:
    fields = {
        "Tenant": tenant.name,
        "Server": f"{tenant.server} (region {tenant.region})",
        "Epoch": tenant.epoch,
        "Files": tenant.file_count,
        "Size": format_bytes(tenant.size_bytes),
        "Load": f"{tenant.load:,.1f} requests/s",
        "Pinned to": _format_pin(tenant),
        "Pin expires": tenant.pin_expires_at and format_time(tenant.pin_expires_at),
        "Open move": tenant.move_id,
        "Pool mode": tenant.pool_mode,
        "Connection URL": tenant.connection_url,
        "Replication URL": tenant.replication_url,
        "Read-only URL": tenant.read_only_url,
        "Single-host URLs": " ".join(urls) if len(urls := tenant.single_host_urls) > 1 else None,
    }
    copies = (
        {
            "SERVER": copy.server,
            "EPOCH": copy.epoch,
            "LIVE FROM": format_time(copy.live_from) if copy.live_from else "earlier",
            "UNTIL": format_time(copy.live_until) if copy.live_until else "now",
            "MOVE": copy.move_id,
        }
        for copy in tenant.copies
    )
    history = format_table(copies, "") if len(tenant.copies) > 1 else ""
    session.print_result(tenant, join_sections(format_fields(fields), history))


def _format_pin(tenant: admin.TenantView) -> str | None:
    return format_labels(tenant.selector) or (tenant.server if tenant.pinned else None)


def list_tenants(
    session: CommandSession,
    server: Annotated[
        str | None,
        typer.Option(metavar="NAME", parser=parse_server_name, help="Only tenants on this server."),
    ] = None,
    prefix: Annotated[
        str | None,
        typer.Option(metavar="TEXT", parser=parse_tenant_name, help="Only names with this prefix."),
    ] = None,
    limit: Annotated[
        int | None, typer.Option(metavar="N", min=1, help="At most N tenants per region.")
    ] = None,
) -> None:
    """List tenants, by region and name."""
    page_size = min(limit or admin.MAX_PAGE_SIZE, admin.MAX_PAGE_SIZE)

    def iterate_tenants(client: AdminClient) -> Iterator[admin.TenantView]:
        pages = client.iterate_pages(
            "/v1/tenants", admin.TenantPage, server=server, prefix=prefix, limit=page_size
        )
        return itertools.islice((tenant for page in pages for tenant in page.items), limit)

    if server:
        tenants = list(iterate_tenants(session.fleet.find_server(server)[0]))
    else:
        tenants = session.fleet.merge_lists(iterate_tenants)
    rows = (
        {
            "NAME": tenant.name,
            "REGION": session.get_region_cell(tenant.region),
            "SERVER": tenant.server,
            "EPOCH": tenant.epoch,
            "FILES": tenant.file_count,
            "SIZE": format_bytes(tenant.size_bytes),
            "LOAD": f"{tenant.load:,.1f}/s",
            "PINNED TO": _format_pin(tenant),
            "MOVE": tenant.move_id,
        }
        for tenant in tenants
    )
    session.print_result(tenants, lambda: format_table(rows, "No tenants."))


def _parse_expiry(text: str) -> datetime:
    """A time without an offset is local."""
    now = datetime.now(UTC)
    try:
        if (seconds := match_duration(text)) is not None:
            return now + timedelta(seconds=seconds)
        expiry = datetime.fromisoformat(text).astimezone(UTC)
    except (ValueError, OverflowError):
        raise typer.BadParameter(f"{text!r} is not a time like 2030-01-31T18:00 or 12h") from None
    if expiry < now:
        raise typer.BadParameter(f"{text!r} is in the past")
    return expiry


def pin_tenant(
    session: CommandSession,
    name: TenantArgument,
    selector: SelectorOption = None,
    until: Annotated[
        datetime | None,
        typer.Option(
            metavar="TIME",
            parser=_parse_expiry,
            help="Unpin then: an ISO 8601 time, or a duration such as 90m, 12h or 7d.",
        ),
    ] = None,
) -> None:
    """Keep a tenant on its server, or with --selector on servers that have those labels."""
    labels = parse_labels(selector)
    update = admin.TenantUpdate(pinned=not labels, selector=labels, pin_expires_at=until)
    _update_tenant(session, name, update)


def unpin_tenant(session: CommandSession, name: TenantArgument) -> None:
    """Let the planner place a tenant on any server."""
    _update_tenant(session, name, admin.TenantUpdate(pinned=False, selector={}))


def _update_tenant(session: CommandSession, name: str, update: admin.TenantUpdate) -> None:
    client, _ = session.fleet.find_tenant(name)
    _print_tenant(session, client.call("PATCH", f"/v1/tenants/{name}", admin.TenantView, update))


def delete_tenant(session: CommandSession, name: TenantArgument, yes: YesOption = False) -> None:
    """Delete a tenant and all of its data, permanently."""
    try:
        client, tenant = session.fleet.find_only_tenant(name)
    except NotFoundError:
        return session.print_result({"name": name}, f"Tenant {name} does not exist.")
    question = f"Permanently delete {name} ({format_bytes(tenant.size_bytes)} on {tenant.server})?"
    session.confirm_current_state(question, assume_yes=yes)
    client.delete(f"/v1/tenants/{name}?epoch={tenant.epoch}")
    return session.print_result({"name": name}, f"Deleted tenant {name}.")
