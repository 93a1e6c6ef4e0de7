"""Commands for a lost catalog or a lost server, and for the copies that they leave."""

import time
from collections.abc import Iterator
from pathlib import Path
from types import NoneType
from typing import Annotated

import typer
from msgspec.structs import replace

from tenantshift.cli.backup_file import read_backup, write_backup
from tenantshift.cli.commands.membership import stop_local_server
from tenantshift.cli.formatting import format_count
from tenantshift.cli.parameters import ServerArgument, ServersArgument, YesOption, parse_copy_name
from tenantshift.cli.session import CommandSession
from tenantshift.launcher.deployment import stop_whole_server
from tenantshift.protocol.admin import ServerView, TenantView
from tenantshift.protocol.errors import (
    InvalidRequestError,
    NotFoundError,
    RefusedError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.protocol.recovery import (
    BackupPage,
    CopyQuery,
    LossDeclaration,
    LossReport,
    NotFencedError,
)
from tenantshift.protocol.types import CopyId, DriverName, ServerState
from tenantshift.runtime.admin_client import AdminClient

REMOVAL_TIMEOUT_SECONDS = 60.0
POLL_INTERVAL_SECONDS = 0.2

FileArgument = Annotated[Path, typer.Argument(metavar="FILE", dir_okay=False)]
CopyArgument = Annotated[CopyId, typer.Argument(metavar="TENANT.EPOCH", parser=parse_copy_name)]


def back_up_catalog(session: CommandSession, path: FileArgument) -> None:
    """Write the servers, cordons, placements and pins of every region to FILE, as JSON lines.

    FILE is replaced only by a complete backup. It holds no tenant data and no secret.
    """
    counts = {"server_count": 0, "tenant_count": 0}

    def fetch_all_pages() -> Iterator[BackupPage]:
        for client in session.fleet.regions.values():
            for page in client.iterate_pages("/v1/catalog/backup", BackupPage):
                counts["server_count"] += len(page.servers)
                counts["tenant_count"] += sum(tenant.server is not None for tenant in page.tenants)
                yield page

    write_backup(path, fetch_all_pages())
    session.print_result(
        {"path": str(path), **counts},
        f"Wrote {format_count(counts['server_count'], 'server')} and "
        f"{format_count(counts['tenant_count'], 'tenant')} to {path}.",
    )


def restore_catalog(session: CommandSession, path: FileArgument, yes: YesOption = False) -> None:
    """Add the cordons, pins, servers and tenants of a backup that the catalog lacks.

    An old backup is safe: where each tenant is comes from the servers, never from FILE.
    """
    # The whole file is validated before anything changes.
    regions = sorted({page.region for page in read_backup(path)} & session.fleet.regions.keys())
    if not regions:
        raise InvalidRequestError(f"{path} has none of the regions {list(session.fleet.regions)}")
    session.confirm_action(f"Merge {path} into {', '.join(regions)}?", assume_yes=yes)
    for page in read_backup(path):
        if page.region in regions:
            session.fleet.regions[page.region].call("POST", "/v1/catalog/restore", NoneType, page)
    session.print_result(
        {"regions": regions}, "Restored. `tenantshift status` shows whether a recovery is running."
    )


def force_start(session: CommandSession, names: ServersArgument, yes: YesOption = False) -> None:
    """Start servers that wait for an absent member, or for a table that no member has intact.

    It is refused unless two in-sync members are running. It can lose acknowledged writes only if
    both the catalog and one of them came back with an old disk. The absent member then sets its
    data aside when it returns, and `status` names the discarded log positions. A script must pass
    --yes.
    """
    groups = session.fleet.group_servers(names)
    session.confirm_data_loss(
        f"Start {', '.join(names)} without the absent members or tables? That can lose writes if "
        "the catalog and another member both have an old or empty disk.",
        assume_yes=yes,
    )
    failures = []
    for client, group in groups.items():
        for name in group:
            try:
                client.call("POST", f"/v1/servers/{name}/force-start", NoneType)
            except TenantshiftError as error:
                failures.append(f"{name}: {error}")
    if failures:
        summary = f"{len(failures)} of {len(names)} servers did not confirm the start"
        raise RefusedError("\n".join([summary, *failures]))
    session.print_result({"servers": names}, f"Started {', '.join(names)}.")


def declare_server_lost(
    session: CommandSession,
    name: ServerArgument,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only list the tenants.")] = False,
    powered_off: Annotated[
        bool,
        typer.Option("--powered-off", help="You have powered off its hosts that do not answer."),
    ] = False,
    yes: YesOption = False,
) -> None:
    """Remove a permanently lost server, and delete the tenants that only it had.

    A tenant that was moving continues from its copy on the other server, if that is complete.
    Each member must acknowledge a fence first. Otherwise the hook `fence` runs, or this command
    stops a server whose processes are all on this host. A script must pass --yes.
    """
    client, server = session.fleet.find_server(name)
    report = client.get(f"/v1/servers/{name}/loss", LossReport)
    if dry_run:
        session.print_result(report, _format_report(report))
        return
    session.print_note(_format_report(report))
    session.confirm_data_loss(f"Declare server {name} lost?", assume_yes=yes)
    is_checked = _refuse_running_postgres(session, server)
    names = [tenant.name for tenant in report.tenants]
    declaration = LossDeclaration(
        incarnation=report.incarnation,
        tenants=names,
        is_postgres_checked=is_checked,
        is_powered_off=powered_off,
    )
    try:
        client.call("POST", f"/v1/servers/{name}/loss", NoneType, declaration)
    except NotFencedError:
        if session.api_url or not stop_whole_server(session.state, name):
            raise
        declaration = replace(declaration, is_powered_off=True)
        client.call("POST", f"/v1/servers/{name}/loss", NoneType, declaration)
    stop_local_server(session, name)
    _wait_for_removal(client, name)
    surviving = [
        tenant.name
        for tenant in report.tenants
        if tenant.other_server and _has_resource(client, f"/v1/tenants/{tenant.name}", TenantView)
    ]
    lost = sorted(set(names).difference(surviving))
    outcome = f"{len(lost)} tenants were deleted, and {len(surviving)} continue on other servers"
    if report.is_provisional:
        outcome = "its tenants were unknown, so compare `tenantshift tenant list` with your records"
    session.print_result(
        {
            "name": name,
            "lost_tenants": lost,
            "surviving_tenants": surviving,
            "is_provisional": report.is_provisional,
        },
        f"Removed {name}: {outcome}. Delete it from the fleet file too, or `up` adds it again.",
    )


def _refuse_running_postgres(session: CommandSession, server: ServerView) -> bool:
    """Return the result of `refuse_running_server`, or False if that does not apply."""
    if session.api_url or server.driver != DriverName.POSTGRES:
        return False
    if server.state == ServerState.QUARANTINED:  # It has closed its databases.
        return False
    # psycopg is slow to import.
    from tenantshift.launcher.running_primary import refuse_running_server

    return refuse_running_server(session.state, server)


def accept_rollback(session: CommandSession, name: ServerArgument, yes: YesOption = False) -> None:
    """End a quarantine with the old disk or restored backup that the server has now.

    Its tenants continue without their later writes. Copies of tenants that have left are fenced,
    and `status` lists the tenants that arrived later. A script must pass --yes.
    """
    client, _ = session.fleet.find_server(name)
    session.confirm_data_loss(f"Give up the writes that the disk of {name} lacks?", assume_yes=yes)
    client.call("POST", f"/v1/servers/{name}/accept-rollback", NoneType)
    session.print_result(
        {"server": name}, f"{name} continues from its disk. Check `tenantshift status`."
    )


def revive_copy(
    session: CommandSession, name: ServerArgument, copy: CopyArgument, yes: YesOption = False
) -> None:
    """Make a fenced, retired or prepared copy live, for a tenant that has no live copy.

    The tenant continues without the writes that this copy lacks. A script must pass --yes.
    """
    client, _ = session.fleet.find_server(name)
    session.confirm_data_loss(f"Continue from copy {copy} on {name}?", assume_yes=yes)
    path = f"/v1/servers/{name}/copies/{copy.tenant}/revival"
    client.call("POST", path, NoneType, CopyQuery(epoch=copy.epoch))
    session.print_result(
        {"server": name, "tenant": copy.tenant}, f"{copy.tenant} is live on {name}."
    )


def delete_copy(
    session: CommandSession, name: ServerArgument, copy: CopyArgument, yes: YesOption = False
) -> None:
    """Permanently delete a copy that `audit` reports as an unexpected_copy.

    It may hold the tenant's only data, so save it first. It is refused if it is in use, or if
    the tenant's live copy is not confirmed. A script must pass --yes.
    """
    client, _ = session.fleet.find_server(name)
    session.confirm_data_loss(f"Permanently delete copy {copy} on {name}?", assume_yes=yes)
    client.delete(f"/v1/servers/{name}/copies/{copy.tenant}?epoch={copy.epoch}")
    session.print_result({"server": name, "copy": str(copy)}, f"{name} now has no copy {copy}.")


def _format_report(report: LossReport) -> str:
    lines = [f"Server {report.server} affects {format_count(len(report.tenants), 'tenant')}."]
    if report.is_provisional:
        lines = [
            f"The catalog is being rebuilt, so the tenants of {report.server} are unknown. "
            "Each one that no other server has is lost, even if it is not listed."
        ]
    loss = "may be lost" if report.is_provisional else "is lost"
    for tenant in report.tenants:
        outcome = f"may continue on {tenant.other_server}" if tenant.other_server else loss
        lines.append(f"  {tenant.name} {outcome}")
    return "\n".join(lines)


def _wait_for_removal(client: AdminClient, name: str) -> None:
    deadline = time.monotonic() + REMOVAL_TIMEOUT_SECONDS
    while _has_resource(client, f"/v1/servers/{name}", ServerView):
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"server {name} is declared lost, and is removed once its moves are resolved; "
                "see `tenantshift status`"
            )
        time.sleep(POLL_INTERVAL_SECONDS)


def _has_resource(client: AdminClient, path: str, view_type: type) -> bool:
    try:
        client.get(path, view_type)
    except NotFoundError:
        return False
    return True
