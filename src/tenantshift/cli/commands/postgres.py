"""Commands that check and prepare PostgreSQL servers."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated

import typer

from tenantshift.cli.database_progress import run_with_progress
from tenantshift.cli.formatting import format_names
from tenantshift.cli.parameters import parse_server_name, parse_tenant_name
from tenantshift.cli.session import CommandSession
from tenantshift.launcher.reinstallation import reinstall_instances
from tenantshift.postgres.instance.settings import Installation
from tenantshift.protocol.admin import MAX_PAGE_SIZE, TenantPage
from tenantshift.protocol.errors import (
    InvalidRequestError,
    RefusedError,
    TenantNotFoundError,
    TenantshiftError,
)
from tenantshift.protocol.gateways import PoolMode
from tenantshift.protocol.postgres_admin import (
    DifferenceSpec,
    DifferencesView,
    FindingView,
    PoolModeSpec,
    RoleSyncSpec,
    RoleSyncView,
)
from tenantshift.protocol.types import ServerState
from tenantshift.runtime.admin_client import AdminClient

MAX_CONCURRENT_ACCEPTANCES = 8


def run_doctor(
    session: CommandSession,
    server: Annotated[
        str | None,
        typer.Option(
            "--server", metavar="SERVER", parser=parse_server_name, help="Only its databases."
        ),
    ] = None,
) -> None:
    """Check the versions, settings, roles, extensions and databases of PostgreSQL.

    Exits with 1 if some move would fail.
    """
    fleet = session.fleet

    def fetch_findings() -> list[FindingView]:
        if server:
            client, _ = fleet.find_server(server)
            return client.call("GET", f"/v1/doctor?server={server}", list[FindingView])
        return fleet.merge_lists(lambda client: client.call("GET", "/v1/doctor", list[FindingView]))

    findings = run_with_progress(fleet.regions.values(), "database checks", fetch_findings)
    lines = [f"{f.severity}: {f.server}: {f.problem}\n  fix: {f.fix}" for f in findings]
    session.print_result(findings, "\n".join(lines) or "No problem was found.")
    session.fleet.require_all_regions()
    if error_count := sum(finding.severity == "error" for finding in findings):
        raise RefusedError(f"{error_count} of {len(findings)} findings are errors")


def synchronize_role(
    session: CommandSession,
    role: Annotated[str, typer.Argument(metavar="ROLE")],
    source: Annotated[
        str,
        typer.Option("--from", metavar="SERVER", parser=parse_server_name, help="Has the hash."),
    ],
) -> None:
    """Give a role the same password hash on every server of a region, so that its tenants can move.

    Where the role had another password, that password stops working.
    """
    client, _ = session.fleet.find_server(source)
    view = client.call(
        "POST", f"/v1/servers/{source}/sync-role", RoleSyncView, RoleSyncSpec(role=role)
    )
    session.print_result(view, f"{role} has one password hash on {len(view.servers)} servers.")


def set_pool_mode(
    session: CommandSession,
    names: Annotated[list[str], typer.Argument(metavar="NAME", parser=parse_tenant_name)],
    pool_mode: Annotated[PoolMode, typer.Argument(metavar="MODE")],
    end_lock_holders: Annotated[
        bool,
        typer.Option(
            "--end-lock-holders", help="Cut over even while a session holds an advisory lock."
        ),
    ] = False,
) -> None:
    """Choose how gateways pool tenants' connections: `session` (default) or `transaction`.

    With `session`, a client keeps its settings, locks and notifications, also through a
    move. `transaction` declares that clients keep no such state.
    """
    clients = {name: session.fleet.find_tenant(name)[0] for name in names}
    spec = PoolModeSpec(pool_mode=pool_mode, end_lock_holders=end_lock_holders)
    for name, client in clients.items():
        client.call("PUT", f"/v1/tenants/{name}/pool-mode", PoolModeSpec, spec)
    session.print_result(spec, f"Set {pool_mode} pooling for {format_names(list(clients))}.")


def accept_difference(
    session: CommandSession,
    arguments: Annotated[
        list[str],
        typer.Argument(
            metavar="[TENANT] OBJECT",
            help="The object as a refusal names it, or KIND:* for all of one kind.",
        ),
    ],
    is_all: Annotated[
        bool, typer.Option("--all", help="Every PostgreSQL tenant that can have the object.")
    ] = False,
    revoke: Annotated[bool, typer.Option("--revoke", help="Refuse its moves again.")] = False,
) -> None:
    """Let a tenant move although one object will not keep its meaning, such as an xid8 column.

    The decision is stored in the tenant's database, and applies to all of its later moves.
    """
    if len(arguments) != (1 if is_all else 2):
        raise InvalidRequestError("pass TENANT OBJECT, or --all OBJECT")
    spec = DifferenceSpec(object=arguments[-1], accepted=not revoke)
    if is_all:
        _accept_for_all_tenants(session, spec)
        return
    name = parse_tenant_name(arguments[0])
    view = _send_acceptance(session.fleet.find_tenant(name)[0], name, spec)
    session.print_result(view, f"Accepted for {name}: {', '.join(view.accepted) or 'nothing'}.")


def _send_acceptance(client: AdminClient, name: str, spec: DifferenceSpec) -> DifferencesView:
    return client.call("POST", f"/v1/tenants/{name}/accept-difference", DifferencesView, spec)


def _accept_for_all_tenants(session: CommandSession, spec: DifferenceSpec) -> None:
    """One tenant's error does not stop the others, and repeating the command is harmless."""
    names: list[str] = []
    errors: list[str] = []

    def accept_for_tenant(client: AdminClient, name: str) -> None:
        try:
            _send_acceptance(client, name, spec)
            names.append(name)
        except (InvalidRequestError, TenantNotFoundError):  # It has no such object or database.
            pass
        except TenantshiftError as error:
            errors.append(f"tenant {name}: {error}")

    def accept_in_region(client: AdminClient) -> None:
        with ThreadPoolExecutor(MAX_CONCURRENT_ACCEPTANCES) as executor:
            for page in client.iterate_pages("/v1/tenants", TenantPage, limit=MAX_PAGE_SIZE):
                list(executor.map(lambda item: accept_for_tenant(client, item.name), page.items))

    session.fleet.call_regions(accept_in_region)
    action = "Accepted" if spec.accepted else "Revoked"
    summary = f"{action} {spec.object} for {len(names)} tenants."
    session.print_result({"tenants": sorted(names)}, summary)
    session.fleet.require_all_regions()
    if errors:
        raise RefusedError(f"{len(errors)} tenants failed, so run this again; {min(errors)}")
    if not names:
        raise InvalidRequestError(f"no tenant has the difference {spec.object!r}")


def reinstall_server(
    session: CommandSession,
    name: Annotated[
        str, typer.Argument(metavar="SERVER", parser=parse_server_name, envvar="TENANTSHIFT_SERVER")
    ],
    postgres_version: Annotated[int, typer.Option(metavar="N", help="An installed major version.")],
    incarnation: Annotated[
        int,
        typer.Option(metavar="N", envvar="TENANTSHIFT_INCARNATION", help="The one being rebuilt."),
    ],
) -> None:
    """Replace a PostgreSQL server that `up` started with an empty one of another version.

    This is a conversion hook for `rebuild`. It refuses a server that is not being rebuilt.
    """
    _, server = session.fleet.find_server(name)
    if (server.state, server.incarnation) != (ServerState.REBUILDING, incarnation):
        raise RefusedError(
            f"server {name} is {server.state} in incarnation {server.incarnation}: "
            "run this command as the --hook of `tenantshift rebuild`"
        )
    asyncio.run(
        reinstall_instances(session.state, name, Installation(incarnation, postgres_version))
    )
    session.print_result({"name": name}, f"{name} now runs PostgreSQL {postgres_version}.")
