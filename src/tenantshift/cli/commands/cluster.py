"""Commands that start and stop this host's processes."""

import asyncio
import signal
import time
from pathlib import Path
from typing import Annotated

import typer

from tenantshift.cli.formatting import format_count, format_names
from tenantshift.cli.parameters import FleetArgument, TimeoutOption
from tenantshift.cli.session import CommandSession
from tenantshift.launcher.cluster import Cluster
from tenantshift.launcher.deployment import (
    check_host,
    find_edited_fleet_file,
    install_fleet,
    read_deployment,
)
from tenantshift.launcher.fleet_file import read_fleet_file
from tenantshift.launcher.layout import Deployment
from tenantshift.launcher.processes import find_processes, stop_processes
from tenantshift.launcher.secret_files import create_local_secrets
from tenantshift.launcher.supervisor_restart import replace_supervisor
from tenantshift.launcher.version_check import check_running_version
from tenantshift.protocol.errors import InvalidRequestError, NotFoundError, TenantshiftError

START_TIMEOUT_SECONDS = 300
SUPERVISOR_INTERVAL_SECONDS = 1.0
SUPERVISOR_WAIT_SECONDS = 30  # Other commands cannot start processes during this wait.

HostOption = Annotated[
    str | None, typer.Option(metavar="NAME", help="This machine's name under [[hosts]].")
]
SecretsOption = Annotated[
    Path | None,
    typer.Option(metavar="DIR", help="With --host. Default: secrets/ beside the fleet file."),
]
ProcessesArgument = Annotated[
    list[str] | None,
    typer.Argument(metavar="NAME", help="Processes, servers or roles. Default: all on this host."),
]


def start_fleet(
    session: CommandSession,
    fleet_path: Annotated[
        Path | None, typer.Argument(metavar="FLEET.toml", help="Default: as at the last `up`.")
    ] = None,
    host: HostOption = None,
    secrets_dir: SecretsOption = None,
    wait: Annotated[
        bool, typer.Option(help="Register the servers and wait until they are healthy.")
    ] = True,
    timeout: TimeoutOption = START_TIMEOUT_SECONDS,
) -> None:
    """Start every process of a fleet file that is not running, and keep existing data.

    Returns when the fleet is healthy. A process that dies later is not restarted: run `up` again.
    """
    if fleet_path:
        fleet = read_fleet_file(fleet_path)
        check_host(fleet, fleet_path, host)
    elif host or secrets_dir:
        raise InvalidRequestError("--host and --secrets-dir need FLEET.toml")
    else:
        session.state.read_cluster_file()  # Fails before the lock would create the directory.
    with session.state.acquire_lock():
        if fleet_path:
            deployment = install_fleet(session.state, fleet, fleet_path, host, secrets_dir)
        else:
            deployment = read_deployment(session.state)
            _warn_of_edited_fleet_file(session, deployment)
            if deployment.host is None:
                create_local_secrets(session.state)  # An earlier version may have needed fewer.
        cluster = Cluster(session.state, deployment)
        started_names = cluster.start_processes()
        if wait:
            cluster.wait_until_healthy(timeout, session.print_note)
    if outdated_names := cluster.list_outdated_processes():
        session.print_warning(
            f"these processes run with earlier settings: {format_names(outdated_names)}. "
            "Run `tenantshift restart`, or `tenantshift down NAME` for one that was removed."
        )
    session.print_result(
        {"started": started_names, "cluster_file": str(session.state.cluster_file)},
        f"Started {len(started_names)} of {format_count(len(cluster.file.processes), 'process')}"
        f"{'; all are healthy' if wait else ''}. State and logs are in {session.state.path}.",
    )


def _warn_of_edited_fleet_file(session: CommandSession, deployment: Deployment) -> None:
    if path := find_edited_fleet_file(deployment):
        session.print_warning(
            f"{path} has changed, and this command uses its earlier settings. "
            "To apply the changes, run `tenantshift up` with that file."
        )


def supervise_fleet(
    session: CommandSession,
    fleet_path: FleetArgument,
    host: HostOption = None,
    secrets_dir: SecretsOption = None,
) -> None:
    """Run `up`, then stay in the foreground and restart each process that exits.

    For a service manager. SIGTERM or SIGINT stops the processes.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        start_fleet(session, fleet_path, host, secrets_dir, wait=False)
        is_healthy = False
        while True:
            if not is_healthy or _has_exited_process(session):
                is_healthy = _start_stopped_processes(session)
            time.sleep(SUPERVISOR_INTERVAL_SECONDS)
    except KeyboardInterrupt:
        stop_processes(find_processes(session.state).values())


def _start_stopped_processes(session: CommandSession) -> bool:
    """Use the settings of the last `up`: a half-edited fleet file must not prevent a restart."""
    try:
        try:
            with session.state.acquire_lock(blocking=False):
                cluster = _restart_exited_processes(session)
                cluster.wait_until_healthy(SUPERVISOR_WAIT_SECONDS, session.print_note)
                return True
        except BlockingIOError:  # The other command may be waiting for an exited process.
            with session.state.acquire_process_lock():
                _restart_exited_processes(session)
    except (TenantshiftError, OSError) as error:
        session.print_warning(str(error))
    return False


def _restart_exited_processes(session: CommandSession) -> Cluster:
    cluster = Cluster(session.state, read_deployment(session.state))
    for name in cluster.start_processes():
        session.print_warning(f"{name} had exited and was restarted")
    return cluster


def _has_exited_process(session: CommandSession) -> bool:
    running = find_processes(session.state)
    return any(record.name not in running for record in session.state.read_cluster_file().processes)


def stop_fleet(session: CommandSession, selection: ProcessesArgument = None) -> None:
    """Stop this host's processes, and keep their data."""
    running = find_processes(session.state)
    if selection:
        names = _select_processes(session, [name for name in selection if name not in running])
        running = {name: running[name] for name in (*selection, *names) if name in running}
    stop_processes(running.values())
    session.print_result(
        {"stopped": sorted(running)},
        f"Stopped {format_count(len(running), 'process')} of {session.state.path}.",
    )


def restart_fleet(
    session: CommandSession,
    selection: ProcessesArgument = None,
    timeout: TimeoutOption = START_TIMEOUT_SECONDS,
) -> None:
    """Restart this host's processes one at a time, with the settings of the last `up`.

    Each must be healthy and in sync again, within the timeout, before the next is stopped.
    Stopped processes go first. No healthy member is stopped while another of its group is down.
    """
    names = _select_processes(session, selection or None)
    asyncio.run(check_running_version(session.state))
    _warn_of_edited_fleet_file(session, read_deployment(session.state))
    running_names = find_processes(session.state).keys()
    # Together, because one stopped process may need another to become healthy.
    if stopped_names := [name for name in names if name not in running_names]:
        _restart_processes(session, stopped_names, timeout)
    for name in names:
        if name in running_names:
            _restart_processes(session, [name], timeout)
    session.print_result({"restarted": names}, f"Restarted {format_count(len(names), 'process')}.")


def _restart_processes(
    session: CommandSession, names: list[str], timeout_seconds: float | None
) -> None:
    with session.state.acquire_lock():
        cluster = Cluster(session.state, read_deployment(session.state))
        session.print_note(f"Restarting {format_names(names)}")
        for name, process in find_processes(session.state).items():
            if name in names:
                cluster.check_redundancy(name)
                if not replace_supervisor(process, cluster.file.processes, name):
                    stop_processes([process])
        cluster.start_processes(names)
        cluster.wait_until_healthy(timeout_seconds, session.print_note)


def _select_processes(session: CommandSession, selection: list[str] | None) -> list[str]:
    records = session.state.read_cluster_file().processes
    aliases = {record.name: {record.name, record.server, record.role} for record in records}
    if selection is None:
        return list(aliases)
    if unknown := set(selection).difference(*aliases.values()):
        raise NotFoundError(
            f"{session.state.cluster_file} has no process, server or role {min(unknown)!r}"
        )
    return [name for name in aliases if aliases[name].intersection(selection)]
