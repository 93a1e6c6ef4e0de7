"""Commands that list and change servers."""

from typing import Annotated

import typer

from tenantshift.cli.formatting import (
    format_bytes,
    format_fields,
    format_labels,
    format_state,
    format_table,
    get_natural_sort_key,
)
from tenantshift.cli.parameters import (
    SelectorOption,
    ServerArgument,
    ServersArgument,
    WatchOption,
    parse_labels,
    parse_load_weight,
)
from tenantshift.cli.session import CommandSession
from tenantshift.launcher.registration import describe_server_problem
from tenantshift.protocol.admin import ServerSelection, ServerUpdate, ServerView
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.types import Durability, ServerState

FileBudgetOption = Annotated[int | None, typer.Option(metavar="N", min=1, help="Maximum inodes.")]
ByteBudgetOption = Annotated[
    int | None, typer.Option(metavar="N", min=0, help="Maximum bytes. 0: unlimited.")
]
MaxTenantsOption = Annotated[int | None, typer.Option(metavar="N", min=0, help="Maximum tenants.")]
LoadWeightOption = Annotated[
    float | None,
    typer.Option(
        metavar="WEIGHT", parser=parse_load_weight, help="Relative share of the request load."
    ),
]
MoveLimitOption = Annotated[
    int | None, typer.Option(metavar="N", min=0, help="Maximum concurrent moves.")
]
DurabilityOption = Annotated[
    Durability | None,
    typer.Option(
        help="`asynchronous` accepts an existing server whose promotions can lose commits."
    ),
]
LabelOption = Annotated[
    list[str] | None, typer.Option("--label", metavar="KEY=VALUE", help="Set a label.")
]


def list_servers(
    session: CommandSession,
    selector: SelectorOption = None,
    state: Annotated[ServerState | None, typer.Option(help="Only servers in this state.")] = None,
    unhealthy: Annotated[
        bool, typer.Option("--unhealthy", help="Only servers with a problem.")
    ] = False,
    watch: WatchOption = False,
) -> None:
    """List servers with their usage, move slots and health."""
    labels = parse_labels(selector)

    def print_servers() -> None:
        servers = [
            server
            for server in session.fleet.list_servers()
            if labels.items() <= server.labels.items()
            and state in (None, server.state)
            and (not unhealthy or describe_server_problem(server))
        ]
        _print_servers(session, servers)

    session.run_view(print_servers, watch=watch)


def _print_servers(session: CommandSession, servers: list[ServerView]) -> None:
    servers.sort(key=lambda server: (server.region, get_natural_sort_key(server.name)))
    rows = (_build_row(server, session.get_region_cell(server.region)) for server in servers)
    session.print_result(servers, lambda: format_table(rows, "No servers."))


def _build_row(server: ServerView, region: str | None) -> dict[str, object]:
    return {
        "NAME": server.name,
        "REGION": region,
        "STATE": format_state(server.state),
        "SPARE": "yes" if server.is_spare else None,
        "HEALTH": _format_health(server),
        "TENANTS": server.tenant_count,
        "FILES": f"{server.file_count:,} ({server.file_count / server.file_budget:.0%})",
        "RESERVED": server.reserved_file_count or None,
        "SIZE": format_bytes(server.size_bytes),
        "LOAD": f"{server.load:,.0f}/s",
        "IN": f"{server.inbound_move_count}/{server.max_inbound_moves}",
        "OUT": f"{server.outbound_move_count}/{server.max_outbound_moves}",
        "LABELS": format_labels(server.labels),
    }


def _format_health(server: ServerView) -> str:
    if not server.healthy:
        return format_state("unhealthy")
    return format_state("degraded" if describe_server_problem(server) else "healthy")


def show_server(session: CommandSession, name: ServerArgument) -> None:
    """Show a server's limits, usage and members."""
    _, server = session.fleet.find_server(name)
    print_server(session, server)


def print_server(session: CommandSession, server: ServerView) -> None:
    byte_budget = f" of {format_bytes(server.byte_budget)}" if server.byte_budget else ""
    fields = {
        "Server": f"{server.name} ({server.driver}, region {server.region})",
        "State": format_state(server.state),
        "Health": _format_health(server),
        "Problem": describe_server_problem(server) or server.state_reason,
        "Labels": format_labels(server.labels),
        "Zones": ", ".join(server.zones) or None,
        "Tenants": f"{server.tenant_count:,} of {server.max_tenants:,}",
        "Files": f"{server.file_count:,} used and {server.reserved_file_count:,} reserved "
        f"of {server.file_budget:,}",
        "Size": format_bytes(server.size_bytes) + byte_budget,
        "Load": f"{server.load:,.0f} requests/s, with weight {server.load_weight:g}",
        "Inbound moves": f"{server.inbound_move_count} of {server.max_inbound_moves}",
        "Outbound moves": f"{server.outbound_move_count} of {server.max_outbound_moves}",
        "Staged copies": server.staged_inbound_move_count or None,
        "Staged elsewhere": server.staged_outbound_move_count or None,
        "Standby count": server.standby_count,
        "Degraded evacuation": "allowed" if server.allow_degraded_evacuation else None,
        "Durability": server.durability if server.durability == Durability.ASYNCHRONOUS else None,
        "Incarnation": server.incarnation,
        "Generation": server.generation,
    }
    members = [
        {
            "AGENT" if server.driver == "postgres" else "MEMBER": member.name,
            "ROLE": "primary" if member.name == server.primary else "standby",
            "IN SYNC": "yes" if member.name in server.in_sync else "no",
            "HEALTH": format_state("healthy" if member.healthy else "unhealthy"),
            "URL": member.url,
        }
        for member in server.members
    ]
    session.print_result(server, f"{format_fields(fields)}\n\n{format_table(members, '')}")


def update_server(
    session: CommandSession,
    name: ServerArgument,
    file_budget: FileBudgetOption = None,
    byte_budget: ByteBudgetOption = None,
    max_tenants: MaxTenantsOption = None,
    max_inbound_moves: MoveLimitOption = None,
    max_outbound_moves: MoveLimitOption = None,
    load_weight: LoadWeightOption = None,
    standby_count: Annotated[
        int | None,
        typer.Option(metavar="N", min=0, help="PostgreSQL standbys that a cutover needs."),
    ] = None,
    allow_degraded_evacuation: Annotated[
        bool | None,
        typer.Option(
            "--allow-degraded-evacuation/--no-allow-degraded-evacuation",
            help="Move tenants off although a PostgreSQL standby is absent.",
        ),
    ] = None,
    durability: DurabilityOption = None,
    is_spare: Annotated[
        bool | None,
        typer.Option("--spare/--no-spare", help="Keep an empty server for a drain or a campaign."),
    ] = None,
    labels: LabelOption = None,
    remove_label: Annotated[
        list[str] | None, typer.Option(metavar="KEY", help="Remove a label.")
    ] = None,
) -> None:
    """Change a server's limits or labels. Running operations follow the new values."""
    update = ServerUpdate(
        file_budget=file_budget,
        byte_budget=byte_budget,
        max_tenants=max_tenants,
        max_inbound_moves=max_inbound_moves,
        max_outbound_moves=max_outbound_moves,
        load_weight=load_weight,
        standby_count=standby_count,
        allow_degraded_evacuation=allow_degraded_evacuation,
        durability=durability,
        is_spare=is_spare,
        set_labels=parse_labels(labels),
        remove_labels=remove_label or [],
    )
    if update == ServerUpdate():
        raise InvalidRequestError(
            "nothing to change: `tenantshift server set --help` lists options"
        )
    client, _ = session.fleet.find_server(name)
    print_server(session, client.call("PATCH", f"/v1/servers/{name}", ServerView, update))


def cordon_servers(session: CommandSession, names: ServersArgument) -> None:
    """Stop placing tenants on servers. Their tenants stay and keep working."""
    _change_servers(session, "/v1/cordon", names)


def uncordon_servers(session: CommandSession, names: ServersArgument) -> None:
    """Allow new tenants on servers, and cancel their drains."""
    _change_servers(session, "/v1/uncordon", names)


def _change_servers(session: CommandSession, path: str, names: list[str]) -> None:
    servers = []
    for client, group in session.fleet.group_servers(names).items():
        servers += client.call("POST", path, list[ServerView], ServerSelection(servers=group))
    _print_servers(session, servers)
