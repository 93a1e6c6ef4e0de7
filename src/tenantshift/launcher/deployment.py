"""Derives a state directory's next `Deployment` from a fleet file or a changed server list."""

import contextlib
import hashlib
import tempfile
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from tenantshift.launcher import secret_files
from tenantshift.launcher.fleet import FleetConfig, ServerConfig
from tenantshift.launcher.fleet_file import check_topology
from tenantshift.launcher.layout import Deployment
from tenantshift.launcher.pgbouncer_upgrade import upgrade_deployment
from tenantshift.launcher.processes import stop_named_processes
from tenantshift.launcher.state import StateDirectory, read_json_file
from tenantshift.launcher.zones import check_members_stay
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.credentials import wait_for_reload
from tenantshift.runtime.tls import CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME

_IMMUTABLE_SERVER_KEYS = ("driver", "region", "replica_count")


def read_deployment(state: StateDirectory) -> Deployment:
    state.read_cluster_file()  # Explains a wrong --state-dir.
    deployment, dropped_parameters = _read_deployment_file(state)
    if dropped_parameters:
        raise InvalidRequestError(
            f"the gateway has no replacement for the PgBouncer parameters {dropped_parameters} in "
            f"{state.deployment_file}: run `tenantshift up FLEET.toml`"
        )
    return deployment


def _read_deployment_file(state: StateDirectory) -> tuple[Deployment, list[str]]:
    """Also return the PgBouncer parameters of an earlier release that have no replacement."""
    document = read_json_file(state.deployment_file, dict[str, Any])
    try:
        dropped_parameters = upgrade_deployment(document)
        return msgspec.convert(document, Deployment), dropped_parameters
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"{state.deployment_file} is corrupt: {error}") from None


def install_fleet(
    state: StateDirectory,
    fleet: FleetConfig,
    fleet_path: Path,
    host: str | None,
    secrets_directory: Path | None,
) -> Deployment:
    """Return the deployment of `fleet`, with its secrets stored in `state`."""
    deployment = apply_fleet(state, fleet, fleet_path, host)
    deployment.fleet_file = str(fleet_path.absolute()), _compute_digest(fleet_path)
    if host is None:
        secret_files.create_local_secrets(state)
    else:
        directory = secrets_directory or secret_files.get_default_secrets_directory(fleet_path)
        _install_secrets(state, deployment, directory, host)
    secret_files.store_webhook_url(fleet, state)
    return deployment


def refresh_secrets(state: StateDirectory, deployment: Deployment) -> None:
    """Install this host's secrets if their directory has new ones."""
    if deployment.host is None:
        secret_files.create_local_secrets(state)  # An earlier version may have needed fewer.
    elif deployment.secrets_directory:
        directory = Path(deployment.secrets_directory)
        digest = _compute_secrets_digest(directory, deployment.host)
        if digest not in (None, deployment.secrets_digest):
            _install_secrets(state, deployment, directory, deployment.host)
            secret_files.store_webhook_url(deployment.fleet, state)


def _install_secrets(
    state: StateDirectory, deployment: Deployment, directory: Path, host: str
) -> None:
    digest = _compute_secrets_digest(directory, host)
    secret_files.install_host_secrets(directory, host, state)
    if deployment.secrets_digest not in (None, digest):
        wait_for_reload()  # The next step of a rotation sends the token that this one adds.
    deployment.secrets_directory, deployment.secrets_digest = str(directory.absolute()), digest


def _compute_secrets_digest(directory: Path, host: str) -> str | None:
    """Return None if the files are unreadable. They may be removed once they are installed."""
    host_directory = directory / secret_files.HOSTS_DIRECTORY_NAME / host
    with contextlib.suppress(OSError):
        names = (
            secret_files.CREDENTIALS_FILE_NAME,
            CA_FILE_NAME,
            CERTIFICATE_FILE_NAME,
            KEY_FILE_NAME,
        )
        return "".join(_compute_digest(host_directory / name) for name in names)
    return None


def find_edited_fleet_file(deployment: Deployment) -> str | None:
    """Return the path of the installed fleet file if it is readable and has changed since."""
    if deployment.fleet_file:
        path, digest = deployment.fleet_file
        with contextlib.suppress(OSError):
            if _compute_digest(Path(path)) != digest:
                return path
    return None


def _compute_digest(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def check_host(fleet: FleetConfig, fleet_path: Path, host: str | None) -> None:
    if fleet.hosts and host is None:
        raise InvalidRequestError(f"{fleet_path} has [[hosts]]: name this machine with --host")
    if host is not None and all(known.name != host for known in fleet.hosts):
        raise InvalidRequestError(f'{fleet_path} has no [[hosts]] table with name = "{host}"')


def apply_fleet(
    state: StateDirectory, fleet: FleetConfig, fleet_path: Path, host: str | None
) -> Deployment:
    """Return the deployment of `fleet`, which keeps the ports of the previous one."""
    working_directory = str(fleet_path.absolute().parent)
    if not state.deployment_file.exists():
        return Deployment(fleet=fleet, host=host, working_directory=working_directory)
    previous, _ = _read_deployment_file(state)
    _check_unchanged(state, "--host", previous.host, host)
    _check_unchanged(state, f"{fleet_path}: catalog", previous.fleet.catalog, fleet.catalog)
    if fleet.hosts:
        base_ports = (item.network.base_port for item in (previous.fleet, fleet))
        _check_unchanged(state, f"{fleet_path}: network.base_port", *base_ports)
    for region in set(previous.fleet.list_regions()) & set(fleet.list_regions()):
        is_listed = [region in item.etcd.clusters for item in (previous.fleet, fleet)]
        _check_unchanged(state, f"{fleet_path}: region {region} in etcd.clusters", *is_listed)
    check_members_stay(previous.fleet, fleet, fleet_path)
    servers = {server.name: server for server in fleet.servers}
    for old in previous.fleet.servers:
        # Without hosts, only `server remove` drops a server: it may be from `server add`.
        new = servers.get(old.name, old) if fleet.hosts else servers.setdefault(old.name, old)
        for key in _IMMUTABLE_SERVER_KEYS:
            subject = f"{fleet_path}: server {old.name}: {key}"
            _check_unchanged(state, subject, getattr(old, key), getattr(new, key))
        if _has_renumbered_members(old.hosts, new.hosts, host):
            raise InvalidRequestError(
                f"{fleet_path}: server {old.name}: hosts = {list(new.hosts)}, but its members were "
                f"created on {list(old.hosts)}, and would start with empty directories: "
                "keep each remaining host at its index"
            )
    fleet = replace(fleet, servers=tuple(servers.values()))
    return replace(previous, fleet=fleet, working_directory=working_directory)


def _has_renumbered_members(old: tuple[str, ...], new: tuple[str, ...], host: str | None) -> bool:
    """Another host can have a new index after two edits, of which this host has missed one."""
    is_reordered = old != new and set(old) == set(new)
    return is_reordered or (host in old and host in new and old.index(host) != new.index(host))


def _check_unchanged(
    state: StateDirectory, subject: str, previous: object, current: object
) -> None:
    if previous != current:
        raise InvalidRequestError(
            f"{subject} = {current}, but the data in {state.path} was created with {previous}: "
            "restore that value, or use another --state-dir"
        )


def add_server(deployment: Deployment, server: ServerConfig) -> None:
    fleet = deployment.fleet
    if fleet.hosts:
        raise InvalidRequestError(
            f"this fleet has [[hosts]]: add {server.name} to the fleet file, "
            "then run `tenantshift up` on its hosts"
        )
    if all(known.name != server.name for known in fleet.servers):
        deployment.fleet = replace(fleet, servers=(*fleet.servers, server))
        check_topology(deployment.fleet)


def stop_whole_server(state: StateDirectory, name: str) -> bool:
    """Stop every process of server `name`, or return False if this host does not run them all."""
    with state.acquire_lock():
        config = next((s for s in read_deployment(state).fleet.servers if s.name == name), None)
        cluster_file = state.read_cluster_file()
        has_remote_process = any(item.server == name for item in cluster_file.remote_processes)
        if config is None or config.connection_string or has_remote_process:
            return False
        names = [record.name for record in cluster_file.processes if record.server == name]
        state.mark_stopped(names)
        stop_named_processes(state, names)
        return True


def remove_server(state: StateDirectory, deployment: Deployment, name: str) -> None:
    """Stop the server's local members, and move their data directories aside."""
    members = [record for record in state.read_cluster_file().processes if record.server == name]
    stop_named_processes(state, [member.name for member in members])
    for directory in filter(Path.exists, (Path(member.data_dir) for member in members)):
        state.removed_directory.mkdir(exist_ok=True)
        directory.replace(
            tempfile.mkdtemp(prefix=f"{directory.name}.", dir=state.removed_directory)
        )
    servers = tuple(server for server in deployment.fleet.servers if server.name != name)
    deployment.fleet = replace(deployment.fleet, servers=servers)
    deployment.registered_servers.pop(name, None)
