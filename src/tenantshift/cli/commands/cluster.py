"""Commands that start and stop this host's processes."""

import asyncio
import contextlib
import signal
import time
from pathlib import Path
from typing import Annotated

import psutil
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
    refresh_secrets,
)
from tenantshift.launcher.fleet_file import read_fleet_file
from tenantshift.launcher.instance_client import plan_instance_restart
from tenantshift.launcher.layout import Deployment
from tenantshift.launcher.peers import adopt_ports, fetch_host_states
from tenantshift.launcher.processes import find_processes, stop_named_processes
from tenantshift.launcher.supervision import (
    InstallationMonitor,
    find_outdated_supervisors,
    register_supervisor,
    renew_supervisor,
)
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
    _renew_outdated_supervisors(session)
    with session.state.acquire_lock():
        if fleet_path:
            deployment = install_fleet(session.state, fleet, fleet_path, host, secrets_dir)
        else:
            deployment = read_deployment(session.state)
            _warn_of_edited_fleet_file(session, deployment)
            refresh_secrets(session.state, deployment)
        adopt_ports(session.state, deployment, fetch_host_states(session.state, deployment))
        cluster = Cluster(session.state, deployment)
        cluster.is_changing_addresses = cluster.has_outdated_addresses()
        started_names = cluster.start_processes()
        if wait:
            cluster.wait_until_healthy(timeout, session.print_note)
            cluster.check_accepted_durability()
    _warn_of_tolerated_problem(session, cluster)
    if outdated_names := cluster.list_outdated_processes():
        session.print_warning(
            f"these processes run with earlier settings: {format_names(outdated_names)}. "
            "Run `tenantshift restart`, or `tenantshift down NAME` for one that was removed."
        )
    session.print_result(
        {"started": started_names, "cluster_file": str(session.state.cluster_file)},
        f"Started {len(started_names)} of {format_count(len(cluster.file.processes), 'process')}"
        f"{'; all are healthy' if wait and not cluster.tolerated_problem else ''}. "
        f"State and logs are in {session.state.path}.",
    )


def _renew_outdated_supervisors(session: CommandSession) -> None:
    """A service manager would kill the running processes together with their supervisor."""
    for process in find_outdated_supervisors(session.state):
        if find_processes(session.state):
            session.print_warning(
                f"`supervise` (pid={process.pid}) is of an earlier release: "
                "run `tenantshift down`, then `tenantshift up`"
            )
        elif pid := renew_supervisor(session.state, process):
            session.print_note(f"Replaced `supervise` of an earlier release: it now has {pid=}.")


def _warn_of_tolerated_problem(session: CommandSession, cluster: Cluster) -> None:
    if cluster.tolerated_problem:
        session.print_warning(
            f"{cluster.tolerated_problem}. Addresses have changed: "
            "run `tenantshift up FLEET.toml` and `tenantshift restart` on every host."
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
    installation = InstallationMonitor()
    try:
        register_supervisor(session.state)
        if not installation.was_reloaded:
            _start_supervised_fleet(session, fleet_path, host, secrets_dir)
        is_healthy = False
        while True:
            installation.reload_if_changed()
            is_healthy = _supervise_processes(session, is_healthy)
            time.sleep(SUPERVISOR_INTERVAL_SECONDS)
    except KeyboardInterrupt:
        stop_named_processes(session.state)


def _start_supervised_fleet(
    session: CommandSession, fleet_path: Path, host: str | None, secrets_directory: Path | None
) -> None:
    """After a reboot, neither a refused edit nor a full disk may keep the host down."""
    try:
        start_fleet(session, fleet_path, host, secrets_directory, wait=False)
    except (TenantshiftError, OSError) as error:
        if not session.state.cluster_file.exists() or read_deployment(session.state).host != host:
            raise
        _log_warning(session, f"{error}. Using the settings of the last `up`.")
        for name in session.state.list_stopped_names():
            session.state.unmark_stopped(name)


def _log_warning(session: CommandSession, message: str) -> None:
    with contextlib.suppress(OSError):  # Standard error may be a file on a full disk.
        session.print_warning(message)


def _supervise_processes(session: CommandSession, was_healthy: bool) -> bool:
    """Use the settings of the last `up`: a half-edited fleet file must not prevent a restart."""
    try:
        if was_healthy and not _has_exited_process(session):
            return True
        try:
            with session.state.acquire_lock(blocking=False):
                cluster = _restart_exited_processes(session)
                cluster.wait_until_healthy(SUPERVISOR_WAIT_SECONDS, session.print_note)
                return True
        except BlockingIOError:  # The other command may be waiting for an exited process.
            with session.state.acquire_process_lock():
                _restart_exited_processes(session)
    except (TenantshiftError, OSError) as error:
        _log_warning(session, str(error))
    return False


def _restart_exited_processes(session: CommandSession) -> Cluster:
    cluster = Cluster(session.state, read_deployment(session.state))
    names = {record.name for record in cluster.file.processes} - session.state.list_stopped_names()
    started_names = set(cluster.start_processes(names, clears_stop_marks=False))
    # A concurrent `down` marks its processes before it lists them, so one side stops these.
    if stopped_names := started_names & session.state.list_stopped_names():
        stop_named_processes(session.state, stopped_names)
    for name in sorted(started_names - stopped_names):
        _log_warning(session, f"{name} had exited and was restarted")
    return cluster


def _has_exited_process(session: CommandSession) -> bool:
    names = find_processes(session.state).keys() | session.state.list_stopped_names()
    return any(record.name not in names for record in session.state.read_cluster_file().processes)


def stop_fleet(session: CommandSession, selection: ProcessesArgument = None) -> None:
    """Stop this host's processes, and keep their data."""
    if selection:
        running = find_processes(session.state)
        names = _select_processes(session, [name for name in selection if name not in running])
        names += [name for name in selection if name in running]
        session.state.mark_stopped(names)
        # `supervise` may have restarted one meanwhile.
        running = find_processes(session.state, includes_replaced=True)
        running = {name: running[name] for name in names if name in running}
    else:
        for supervisor in find_outdated_supervisors(session.state):
            with contextlib.suppress(psutil.NoSuchProcess):
                supervisor.suspend()  # It would restart the processes. `up` replaces it.
        with contextlib.suppress(TenantshiftError, OSError):  # `down` works without cluster.json.
            session.state.mark_stopped(_select_processes(session, None))
        running = find_processes(session.state, includes_replaced=True)
    stop_named_processes(session.state, running)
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
    _renew_outdated_supervisors(session)
    deployment = read_deployment(session.state)
    _warn_of_edited_fleet_file(session, deployment)
    cluster = Cluster(session.state, deployment)
    running_names = set(find_processes(session.state))
    if is_changing_addresses := cluster.has_outdated_addresses():  # These count as stopped.
        running_names.difference_update(cluster.list_unhealthy_outdated_members())
    # Together, because one stopped process may need another to become healthy.
    if stopped_names := [name for name in names if name not in running_names]:
        _restart_processes(session, stopped_names, timeout, is_changing_addresses)
    for name in names:
        if name in running_names:
            _restart_processes(session, [name], timeout, is_changing_addresses)
    session.print_result({"restarted": names}, f"Restarted {format_count(len(names), 'process')}.")


def _restart_processes(
    session: CommandSession,
    names: list[str],
    timeout_seconds: float | None,
    is_changing_addresses: bool,
) -> None:
    with session.state.acquire_lock():
        cluster = Cluster(session.state, read_deployment(session.state))
        cluster.is_changing_addresses = is_changing_addresses
        session.print_note(f"Restarting {format_names(names)}")
        for name in find_processes(session.state):
            if name in names and not cluster.replace_gateway(name):
                cluster.check_redundancy(name)
                (record,) = (item for item in cluster.file.processes if item.name == name)
                shutdown_seconds = asyncio.run(plan_instance_restart(session.state, record))
                stop_named_processes(session.state, [name], shutdown_seconds)
        cluster.start_processes(names)
        cluster.wait_until_healthy(timeout_seconds, session.print_note)
    _warn_of_tolerated_problem(session, cluster)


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
