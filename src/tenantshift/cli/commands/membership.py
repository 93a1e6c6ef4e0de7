"""Commands that add and remove servers, and start or stop their members on a local cluster."""

from typing import Annotated, Any

import msgspec
import typer

from tenantshift.cli.commands import servers
from tenantshift.cli.commands.cluster import START_TIMEOUT_SECONDS
from tenantshift.cli.parameters import ServerArgument, YesOption, parse_labels
from tenantshift.cli.session import CommandSession
from tenantshift.launcher import deployment as deployments
from tenantshift.launcher.cluster import Cluster
from tenantshift.launcher.fleet import ServerConfig
from tenantshift.launcher.fleet_file import build_server
from tenantshift.launcher.registration import build_server_spec
from tenantshift.protocol.admin import ServerView
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import InvalidRequestError, NotFoundError, RefusedError
from tenantshift.protocol.types import DriverName


def add_server(
    session: CommandSession,
    name: ServerArgument,
    driver: Annotated[DriverName | None, typer.Option(help="The kind of database.")] = None,
    replica_count: Annotated[
        int | None, typer.Option(metavar="N", min=1, max=9, help="Number of members.")
    ] = None,
    file_budget: servers.FileBudgetOption = None,
    byte_budget: servers.ByteBudgetOption = None,
    max_tenants: servers.MaxTenantsOption = None,
    max_inbound_moves: servers.MoveLimitOption = None,
    max_outbound_moves: servers.MoveLimitOption = None,
    load_weight: servers.LoadWeightOption = None,
    labels: servers.LabelOption = None,
    durability: servers.DurabilityOption = None,
    postgres_version: Annotated[
        int | None, typer.Option(metavar="N", min=15, max=99, help="Of a new PostgreSQL server.")
    ] = None,
    connection_string: Annotated[
        str | None,
        typer.Option(
            metavar="LIBPQ",
            help="Manage this existing PostgreSQL server. Set PGPASSWORD.",
        ),
    ] = None,
) -> None:
    """Add a server to the running fleet.

    On a local cluster this starts its members, with [server_defaults] for omitted options, and a
    later `up` keeps it. With --api-url it only registers the server, and you start its members.
    """
    options = {
        "name": name,
        "driver": driver
        or (DriverName.POSTGRES if connection_string or postgres_version else None),
        "replica_count": replica_count,
        "file_budget": file_budget,
        "byte_budget": byte_budget or None,
        "load_weight": load_weight,
        "max_tenants": max_tenants,
        "max_inbound_moves": max_inbound_moves,
        "max_outbound_moves": max_outbound_moves,
        "postgres_version": postgres_version,
        "durability": durability,
        "labels": parse_labels(labels),
    }
    keys = msgspec.to_builtins({key: value for key, value in options.items() if value is not None})
    if session.api_url:
        if connection_string or postgres_version:
            raise InvalidRequestError(
                "--api-url starts no process: use --driver postgres, and give the connection "
                "string to the agents that you start"
            )
        spec = build_server_spec(msgspec.convert(keys, ServerConfig), {})
        session.fleet.get_default_region().call("POST", "/v1/servers", ServerView, spec)
    else:
        _start_local_server(session, keys, connection_string)
    _, server = session.fleet.find_server(name)
    _check_requested_values(server, keys)
    servers.print_server(session, server)


def _check_requested_values(server: ServerView, keys: dict[str, Any]) -> None:
    """Registration leaves an existing server unchanged, which must not pass for success."""
    actual = msgspec.structs.asdict(server) | {
        "labels": {key: server.labels.get(key) for key in keys["labels"]},
    }
    if DRIVERS[DriverName(server.driver)].agent_count is None:
        actual["replica_count"] = len(server.members)
    for key in sorted(keys.keys() & actual.keys()):
        if actual[key] != keys[key]:
            raise RefusedError(
                f"server {server.name} already exists with {key}={actual[key]}: "
                "`tenantshift server set` changes limits and labels"
            )


def _start_local_server(
    session: CommandSession, keys: dict[str, Any], connection_string: str | None
) -> None:
    regions = session.fleet.regions
    with session.state.acquire_lock():
        deployment = deployments.read_deployment(session.state)
        known_names = {process.name for process in session.state.read_cluster_file().processes}
        if deployment.fleet.server_defaults.region not in regions:
            keys["region"] = session.get_selected_region().region
        if connection_string is not None:
            # psycopg is slow to import.
            from tenantshift.launcher.existing_servers import accept_connection_string

            durability = build_server(deployment.fleet, keys).durability
            keys["connection_string"] = accept_connection_string(
                session.state, deployment.fleet, keys["name"], connection_string, durability
            )
        server = build_server(deployment.fleet, keys)
        deployments.add_server(deployment, server)
        cluster = Cluster(session.state, deployment)
        # The first PostgreSQL server also brings the region's gateways.
        cluster.start_processes(
            [
                p.name
                for p in cluster.file.processes
                if p.server == server.name or p.name not in known_names
            ]
        )
        cluster.wait_until_healthy(START_TIMEOUT_SECONDS, session.print_note)


def remove_server(session: CommandSession, name: ServerArgument, yes: YesOption = False) -> None:
    """Remove a server that has no tenants, and stop its members on this host."""
    session.confirm_action(f"Remove server {name} from the fleet?", assume_yes=yes)
    try:
        client, _ = session.fleet.find_server(name)
    except NotFoundError:
        _check_server_has_left(session, name)
        message = f"Server {name} is not in the fleet."
    else:
        client.delete(f"/v1/servers/{name}")
        message = f"Removed {name}. Delete it from the fleet file too, or `up` adds it again."
    if not session.api_url and any(
        server.name == name and server.connection_string
        for server in deployments.read_deployment(session.state).fleet.servers
    ):
        session.print_note(
            f"No agent opens {name} after its next start. Remove the gates from each pg_hba.conf, "
            'as "Closed starts" in docs/postgresql-standbys.md shows.'
        )
    stop_local_server(session, name)
    session.print_result({"name": name}, message)


def _check_server_has_left(session: CommandSession, name: str) -> None:
    """A server outside --region, or one that an old catalog lacks, must keep its members."""
    processes = () if session.api_url else session.state.read_cluster_file().processes
    for region in {process.region for process in processes if process.server == name}:
        if region not in session.fleet.regions:
            raise InvalidRequestError(f"server {name} is in region {region}")
        session.fleet.regions[region].delete(f"/v1/servers/{name}")


def stop_local_server(session: CommandSession, name: str) -> None:
    """Remove a server that has left the catalog from the state directory."""
    if not session.api_url:
        with session.state.acquire_lock():
            deployment = deployments.read_deployment(session.state)
            deployments.remove_server(session.state, deployment, name)
            Cluster(session.state, deployment).save_files()
