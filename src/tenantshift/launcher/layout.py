"""Gives each process of a fleet its name, host, ports and directories."""

import itertools
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

import msgspec

from tenantshift.launcher.fleet import FleetConfig, HostConfig, ServerConfig
from tenantshift.launcher.fleet_file import CATALOG_MEMBER_COUNTS
from tenantshift.launcher.ports import LOOPBACK_ADDRESS, allocate_loopback_port
from tenantshift.launcher.state import ProcessRole, StateDirectory
from tenantshift.launcher.zones import choose_first_primaries, get_host_zones
from tenantshift.protocol.admin import ServerSpec
from tenantshift.runtime.settings import ProcessSettings, build_flags
from tenantshift.runtime.stored_json import FORMAT_VERSION

# Each role has its own ports above `base_port`, so adding a process of one role to a host does
# not change the ports that other hosts compute for another role.
PORT_OFFSETS = {
    ProcessRole.CATALOG: 0,
    ProcessRole.ORCHESTRATOR: 10,
    ProcessRole.APP_SERVER: 30,
    ProcessRole.GATEWAY: 70,
    ProcessRole.DB_SERVER: 100,
    ProcessRole.PATRONI_ETCD: 600,
}
WORKER_PORT_OFFSET = 1000
HOST_STATE_PORT_OFFSET = 9


class Deployment(msgspec.Struct, kw_only=True):
    """What `up` stores, so that later commands compute the same processes."""

    format_version: int = FORMAT_VERSION
    fleet: FleetConfig
    host: str | None  # None: the fleet has no hosts
    working_directory: str
    fleet_file: tuple[str, str] | None = None  # its path and SHA-256 at the last `up FLEET.toml`
    secrets_directory: str | None = None  # at that command, if it had `--host`
    secrets_digest: str | None = None  # of the files that were last installed from it
    registered_servers: dict[str, ServerSpec] = {}  # as last sent to the catalog
    ports: dict[str, dict[str, int]] = {}  # by host address, then by PROCESS/PORT_NAME


class ProcessIdentity(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    role: ProcessRole
    region: str
    host: str | None
    server: str | None = None


class ProcessSpec(msgspec.Struct, frozen=True):
    """A process that runs as `python -m MODULE` with the flags of `settings`."""

    identity: ProcessIdentity
    module: str
    settings: ProcessSettings

    def build_argv(self) -> list[str]:
        # -P keeps the fleet file's directory, which is the working directory, out of sys.path.
        return [sys.executable, "-P", "-m", self.module, *build_flags(self.settings)]


class Layout:
    """Records each port that it allocates in `deployment.ports`."""

    def __init__(self, deployment: Deployment, state: StateDirectory) -> None:
        self.fleet = deployment.fleet
        self.state = state
        self._ports = deployment.ports
        self._host_addresses = {host.name: host.address or host.name for host in self.fleet.hosts}
        self.host_zones = get_host_zones(self.fleet)
        self.first_primaries = choose_first_primaries(self.fleet)
        self._hosts_by_region: dict[str, list[HostConfig]] = defaultdict(list)
        for host in self.fleet.hosts:
            self._hosts_by_region[host.region].append(host)
        self._orchestrators = {
            region: self.list_processes(ProcessRole.ORCHESTRATOR, region)
            for region in self.fleet.list_regions()
        }
        self.region_urls = {
            region: tuple(map(self.get_url, orchestrators))
            for region, orchestrators in self._orchestrators.items()
        }

    def list_processes(self, role: ProcessRole, region: str) -> list[ProcessIdentity]:
        """Return a region's catalog members, orchestrators, app servers or gateways."""
        if role == ProcessRole.CATALOG and region in self.fleet.etcd.clusters:
            return []
        prefix = role.removesuffix("_server")
        groups: list[tuple[str, str | None, int]]
        if self.fleet.hosts:
            groups = [
                (f"{prefix}-{host.name}", host.name, _get_process_count(host, role))
                for host in self._hosts_by_region[region]
            ]
        else:
            groups = [(f"{prefix}-{region}", None, _get_process_count(self.fleet, role))]
        return [
            ProcessIdentity(name=f"{group}-{index}", role=role, region=region, host=host)
            for group, host, count in groups
            for index in range(count)
        ]

    def list_members(self, server: ServerConfig) -> list[ProcessIdentity]:
        return [
            ProcessIdentity(
                name=f"{server.name}-{index}",
                role=ProcessRole.DB_SERVER,
                region=server.region,
                host=server.hosts[index] if server.hosts else None,
                server=server.name,
            )
            for index in range(server.replica_count)
        ]

    def get_address(self, process: ProcessIdentity, port_name: str) -> str:
        """Return `HOST:PORT` for one of the process's ports, allocating the port on first use."""
        port = self._get_port(process, port_name, PORT_OFFSETS[process.role], step=1)
        # Patroni reports hosts in lower case, and a promotion compares them with these.
        return f"{self.get_host_address(process).lower()}:{port}"

    def get_worker_ports(self, process: ProcessIdentity, count: int) -> tuple[int, ...]:
        """Return fixed ports that a firewall can allow, or none on loopback."""
        if process.host is None:
            return ()
        first_port = self._get_port(process, "workers", WORKER_PORT_OFFSET, step=count)
        return tuple(range(first_port, first_port + count))

    def get_host_address(self, process: ProcessIdentity) -> str:
        return self._host_addresses[process.host] if process.host else LOOPBACK_ADDRESS

    def _get_port(self, process: ProcessIdentity, port_name: str, offset: int, step: int) -> int:
        ports = self._ports.setdefault(self.get_host_address(process), {})
        key = f"{process.name}/{port_name}"
        if key not in ports:
            used_ports = {*ports.values(), self.fleet.network.base_port + HOST_STATE_PORT_OFFSET}
            candidates = itertools.count(self.fleet.network.base_port + offset, step)
            unused_ports = (port for port in candidates if port not in used_ports)
            ports[key] = next(unused_ports) if process.host else allocate_loopback_port()
        return ports[key]

    def get_url(self, process: ProcessIdentity) -> str:
        scheme = "https" if self.fleet.uses_tls else "http"
        return f"{scheme}://{self.get_address(process, 'http')}"

    def get_orchestrator_addresses(self, region: str) -> tuple[str, ...]:
        """Return the RPC addresses of the region's orchestrators."""
        return tuple(self.get_address(process, "rpc") for process in self._orchestrators[region])

    def get_data_directory(self, process: ProcessIdentity) -> Path:
        return self.state.data_directory / process.name

    def get_common_settings(self, process: ProcessIdentity) -> dict[str, Any]:
        """Return the keyword arguments for the fields of `ProcessSettings`."""
        return {
            "name": process.name,
            "region": process.region,
            "rpc_address": self.get_address(process, "rpc"),
            "http_address": self.get_address(process, "http"),
            "listen_host": self.fleet.network.listen_host if process.host else None,
            "credentials_file": str(self.state.credentials_file),
            "tls_directory": str(self.state.tls_directory) if self.fleet.uses_tls else None,
            "allow_plaintext": not self.fleet.network.tls,
            "failpoint_directory": self.fleet.failpoint_directory,
            "max_log_bytes": self.fleet.max_log_bytes,
            **self._get_host_state_settings(process),
        }

    def _get_host_state_settings(self, process: ProcessIdentity) -> dict[str, str]:
        address = self.get_host_address(process)
        port = self.fleet.network.base_port + HOST_STATE_PORT_OFFSET
        if process.host is None or port in self._ports[address].values():
            return {}
        return {
            "host_state_address": format_host_state_address(self.fleet, address),
            "deployment_file": str(self.state.deployment_file),
        }


def format_host_state_address(fleet: FleetConfig, host_address: str) -> str:
    return f"{host_address}:{fleet.network.base_port + HOST_STATE_PORT_OFFSET}"


def _get_process_count(scope: FleetConfig | HostConfig, role: ProcessRole) -> int:
    if role == ProcessRole.CATALOG:
        return (
            CATALOG_MEMBER_COUNTS[scope.catalog]
            if isinstance(scope, FleetConfig)
            else scope.catalog
        )
    if role == ProcessRole.GATEWAY:
        if isinstance(scope, FleetConfig):
            return scope.gateway.count
        default_count = min(scope.orchestrator_count, 1)
        return default_count if scope.gateway_count is None else scope.gateway_count
    return scope.orchestrator_count if role == ProcessRole.ORCHESTRATOR else scope.app_server_count
