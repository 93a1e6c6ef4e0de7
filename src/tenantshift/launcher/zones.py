"""Spreads a fleet over its hosts' zones. See journal/design/zones.md.

Every host computes the same result from the fleet file. Each choice depends only on earlier
servers, so appending a server changes none.
"""

import json
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from tenantshift.launcher.fleet import FleetConfig, HostConfig, ServerConfig
from tenantshift.protocol.errors import InvalidRequestError

MAX_DEFAULT_ORCHESTRATOR_COUNT = 3


def get_host_zones(fleet: FleetConfig) -> dict[str, str]:
    """Return the zones by host name. The result is empty for a fleet without zones."""
    return {host.name: host.zone for host in fleet.hosts if host.zone}


def place_processes(fleet: FleetConfig, catalog_member_count: int) -> FleetConfig:
    """Return `fleet` with the placements that its file omits, if it has zones."""
    if not (zones := get_host_zones(fleet)):
        return fleet
    for index, host in enumerate(fleet.hosts):
        if host.zone is None:
            name, zone = next(iter(zones.items()))
            raise InvalidRequestError(
                f"hosts[{index}].zone of host {host.name} is missing, but host {name} has zone = "
                f'"{zone}": give every host a zone, or none'
            )
    hosts = {host.name: host for host in fleet.hosts}
    for region in fleet.list_regions():
        count = 0 if region in fleet.etcd.clusters else catalog_member_count
        own_hosts = [host for host in fleet.hosts if host.region == region]
        hosts |= {host.name: host for host in _place_control_plane(own_hosts, count)}
    placed_hosts = tuple(hosts[host.name] for host in fleet.hosts)
    return replace(fleet, hosts=placed_hosts, servers=_place_members(fleet))


def _place_control_plane(hosts: Sequence[HostConfig], catalog_count: int) -> list[HostConfig]:
    """Return the first host of each zone. An orchestrator brings a gateway by default."""
    first_hosts: dict[str | None, HostConfig] = {}
    for host in hosts:
        first_hosts.setdefault(host.zone, host)
    placed = list(first_hosts.values())
    if not any(host.catalog for host in hosts) and len(placed) >= catalog_count:
        placed[:catalog_count] = [replace(host, catalog=True) for host in placed[:catalog_count]]
    if not any(host.orchestrator_count for host in hosts):
        count = MAX_DEFAULT_ORCHESTRATOR_COUNT
        placed[:count] = [replace(host, orchestrator_count=1) for host in placed[:count]]
    return placed


def _place_members(fleet: FleetConfig) -> tuple[ServerConfig, ...]:
    member_counts, servers = Counter[str](), []
    for server in fleet.servers:
        if not server.hosts:
            candidates = [host for host in fleet.hosts if host.region == server.region]
            candidates.sort(key=lambda host: member_counts[host.name])
            server = replace(server, hosts=_choose_hosts(server, candidates))
        member_counts.update(server.hosts)
        servers.append(server)
    return tuple(servers)


def _choose_hosts(server: ServerConfig, candidates: list[HostConfig]) -> tuple[str, ...]:
    """Take the first candidate of a zone that has the fewest of the server's members."""
    if len(candidates) < server.replica_count:
        raise InvalidRequestError(
            f"server {server.name} has replica_count = {server.replica_count}, but region "
            f"{server.region} has {len(candidates)} hosts"
        )
    zone_counts, names = Counter[str | None](), []
    for _ in range(server.replica_count):
        host = next((host for host in candidates if host.zone not in zone_counts), None)
        host = host or min(candidates, key=lambda host: zone_counts[host.zone])
        candidates.remove(host)
        zone_counts[host.zone] += 1
        names.append(host.name)
    return tuple(names)


def choose_first_primaries(fleet: FleetConfig) -> dict[str, int]:
    """Return the index of the member that initializes each server, by the server's name."""
    zones, primary_counts, indexes = get_host_zones(fleet), Counter[tuple[str, str]](), {}
    for server in fleet.servers:
        keys = [(server.region, zones[host]) for host in server.hosts if zones]
        if keys and not server.connection_string:
            indexes[server.name] = keys.index(key := min(keys, key=primary_counts.__getitem__))
            primary_counts[key] += 1
    return indexes


def check_members_stay(previous: FleetConfig, fleet: FleetConfig, fleet_path: Path) -> None:
    """Raise if a member would leave a host that is still in the fleet, as after a new zone."""
    zones, old_hosts = get_host_zones(fleet), {s.name: s.hosts for s in previous.servers}
    fixes = []
    for server in fleet.servers:
        pairs = list(zip(old_hosts.get(server.name, ()), server.hosts, strict=False))
        if any(old != new and old in zones for old, new in pairs):
            hosts = [old if old in zones else new for old, new in pairs]
            fixes.append(f"hosts = {json.dumps(hosts)} for server {server.name}")
    if fixes:
        raise InvalidRequestError(
            f"{fleet_path}: members would leave hosts that are still in the fleet, and start "
            f"with empty directories: write {', and '.join(fixes)}"
        )
