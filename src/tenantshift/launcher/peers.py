"""Reads the other hosts' state, and adopts their ports.

A port depends on the edits that a host has seen, so a new or replaced host cannot compute it.
"""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from tenantshift.launcher.fleet import HostConfig
from tenantshift.launcher.layout import Deployment, Layout, ProcessSpec, format_host_state_address
from tenantshift.launcher.process_specs import build_process_specs
from tenantshift.launcher.state import StateDirectory
from tenantshift.launcher.zones import get_host_zones
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.credentials import read_credentials
from tenantshift.runtime.host_state import HostState, ReadHostState
from tenantshift.runtime.rpc import TcpNetwork
from tenantshift.runtime.tls import create_client_context

REPLY_TIMEOUT_SECONDS = 5.0
MAX_PEER_COUNT = 64
"""In a larger fleet, only hosts that this host's processes connect to are certain to be asked."""


def _list_peers(deployment: Deployment) -> list[HostConfig]:
    fleet = deployment.fleet
    related_names = {
        *(name for s in fleet.servers if deployment.host in s.hosts for name in s.hosts),
        *(host.name for host in fleet.hosts if host.catalog or host.orchestrator_count),
    }
    hosts = sorted(fleet.hosts, key=lambda host: host.name not in related_names)
    return hosts[: max(MAX_PEER_COUNT, len(related_names))]


def fetch_host_states(state: StateDirectory, deployment: Deployment) -> dict[str, HostState]:
    """Return the state of each other host that answers, by name."""
    fleet, hosts = deployment.fleet, _list_peers(deployment)
    request = ReadHostState(
        [h.address or h.name for h in fleet.hosts if h in hosts or h.name == deployment.host],
    )
    addresses = {
        host.name: format_host_state_address(fleet, host.address or host.name)
        for host in hosts
        if host.name != deployment.host
    }

    async def call_hosts() -> dict[str, HostState]:
        token = read_credentials(state.credentials_file).cluster_tokens[0]
        tls = create_client_context(state.tls_directory) if fleet.uses_tls else None
        with contextlib.closing(TcpNetwork(lambda: token, tls)) as network:
            calls = [network.call(a, request, REPLY_TIMEOUT_SECONDS) for a in addresses.values()]
            replies = zip(
                addresses, await asyncio.gather(*calls, return_exceptions=True), strict=True
            )
        return {name: reply for name, reply in replies if isinstance(reply, HostState)}

    return asyncio.run(call_hosts()) if addresses else {}


def _check_unique_members(
    deployment: Deployment, specs: Sequence[ProcessSpec], peers: Mapping[str, HostState]
) -> None:
    """A new host has no earlier fleet with which `check_members_stay` could compare."""
    addresses = {host.name: host.address or host.name for host in deployment.fleet.hosts}
    for identity in (spec.identity for spec in specs):
        if identity.host == deployment.host and identity.host and identity.server:
            key, own_address = f"{identity.name}/rpc", addresses[identity.host]
            for name, peer in peers.items():
                is_known = key in peer.ports.get(own_address, ())
                if key in peer.ports.get(addresses[name], ()) and not is_known:
                    raise InvalidRequestError(
                        f"{identity.name} would start on host {identity.host}, but host {name} has "
                        f"it: run `tenantshift up FLEET.toml` on {name} first"
                    )


def adopt_ports(
    state: StateDirectory, deployment: Deployment, peers: Mapping[str, HostState]
) -> None:
    """Each host decides its own ports. For one that it lacks, the other hosts' value is used.

    `Layout` allocates the rest in file order, as that host will.
    """
    if not peers or deployment.host is None:
        return
    expected = replace(deployment, ports={})
    specs = build_process_specs(Layout(expected, state))
    if get_host_zones(deployment.fleet):
        _check_unique_members(deployment, specs, peers)
    hosts_by_server = {server.name: server.hosts for server in deployment.fleet.servers}
    user_hosts = {s.identity.name: hosts_by_server.get(s.identity.server or "", ()) for s in specs}
    tables = {deployment.host: dict(deployment.ports)} | {n: p.ports for n, p in peers.items()}
    for host in deployment.fleet.hosts:
        address = host.address or host.name
        decided = tables.get(host.name, tables[deployment.host]).get(address, {})
        ports = deployment.ports[address] = dict(decided)
        for key in [key for key in expected.ports.get(address, ()) if key not in ports]:
            # A host without a process of the server may have skipped the `up` that added it.
            for name in (*user_hosts[key.rpartition("/")[0]], *tables):
                port = tables.get(name, {}).get(address, {}).get(key)
                if port and port not in ports.values():
                    ports[key] = port
                    break
