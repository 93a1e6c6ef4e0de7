"""Translates the PgBouncer keys of earlier releases into gateways on the same hosts and ports.

The functions take a fleet as a TOML or JSON document, because `FleetConfig` has no such keys.
"""

import itertools
import json
from collections import Counter
from collections.abc import Iterator
from typing import Annotated, Any, NamedTuple

import msgspec

from tenantshift.gateway.settings import TlsSettings
from tenantshift.launcher.fleet import DEFAULT_REGION, GatewayConfig, Parameters
from tenantshift.protocol.errors import InvalidRequestError

_Document = dict[str, Any]

_GATEWAY_KEYS = {
    "pool_mode": "default_pool_mode",
    "max_client_conn": "max_client_connections",
    "default_pool_size": "pool_size",
    "query_wait_timeout": "queue_timeout_s",
    "server_idle_timeout": "idle_backend_timeout_s",
    "client_login_timeout": "stall_timeout_s",
    **{name: name for name in TlsSettings.__struct_fields__},
}
_Count = msgspec.Meta(ge=1, le=1000)


class _PgBouncerTable(msgspec.Struct):
    shard_count: Annotated[int, _Count] = 1
    instance_count: Annotated[int, _Count] = 1
    parameters: Parameters = {}


class _PgBouncerHost(msgspec.Struct):
    name: str
    region: str = DEFAULT_REGION
    orchestrator_count: int = 0
    pgbouncer: bool = True


class _PgBouncerFleet(msgspec.Struct):
    pgbouncer: _PgBouncerTable = msgspec.field(default_factory=_PgBouncerTable)
    hosts: list[_PgBouncerHost] = []


class _Replacement(NamedTuple):
    gateway: _Document  # the table `[gateway]`
    gateway_counts: dict[str, int]  # by host
    dropped_parameters: list[str]


def _has_pgbouncer_keys(fleet: _Document) -> bool:
    hosts = fleet.get("hosts")
    tables = [fleet, *(hosts if isinstance(hosts, list) else ())]
    return any(isinstance(table, dict) and "pgbouncer" in table for table in tables)


def _place_pgbouncers(fleet: _PgBouncerFleet, region: str) -> Iterator[tuple[str, str]]:
    """Yield each PgBouncer's process name and host. Without hosts, `region` stands for the host."""
    hosts = [
        h.name for h in fleet.hosts if h.region == region and h.orchestrator_count and h.pgbouncer
    ]
    table = fleet.pgbouncer
    indexes = itertools.product(range(table.shard_count), range(table.instance_count))
    for (shard, index), host in zip(indexes, itertools.cycle(hosts if fleet.hosts else [region])):
        yield f"pgbouncer-{region}-{shard}-{index}", host


def _build_replacement(fleet: _PgBouncerFleet) -> _Replacement:
    table = fleet.pgbouncer
    gateway: _Document = {} if fleet.hosts else {"count": table.shard_count * table.instance_count}
    dropped_parameters = []
    for name, value in table.parameters.items():
        try:
            key = _GATEWAY_KEYS[name]
            gateway[key] = getattr(msgspec.convert({key: value}, GatewayConfig, strict=False), key)
        except (KeyError, msgspec.ValidationError):
            dropped_parameters.append(name)
    regions = {host.region for host in fleet.hosts}
    counts = Counter(host for region in regions for _, host in _place_pgbouncers(fleet, region))
    gateway_counts = {h.name: counts[h.name] for h in fleet.hosts if h.orchestrator_count}
    return _Replacement(gateway, gateway_counts, dropped_parameters)


def refuse_pgbouncer_keys(fleet: _Document) -> None:
    """Raise `InvalidRequestError` with the keys that replace those of a fleet file."""
    if not _has_pgbouncer_keys(fleet):
        return
    try:
        replacement = _build_replacement(msgspec.convert(fleet, _PgBouncerFleet))
    except msgspec.ValidationError as error:
        raise InvalidRequestError(
            f"replace the keys named pgbouncer by [gateway]: {error}"
        ) from None
    lines = [
        "gateways have replaced PgBouncer. Remove every key and table named pgbouncer, and add "
        "these, which keep the connection URLs working:",
        "[gateway]",
        *(f"{key} = {json.dumps(value)}" for key, value in replacement.gateway.items()),
        *(
            f'gateway_count = {count}  # in the [[hosts]] table with name = "{host}"'
            for host, count in replacement.gateway_counts.items()
        ),
        *(f"# The parameter {name} has no replacement." for name in replacement.dropped_parameters),
    ]
    raise InvalidRequestError("\n".join(lines))


def upgrade_deployment(deployment: _Document) -> list[str]:
    """Convert a stored `Deployment` in place, and return the parameters that it drops."""
    document = deployment.get("fleet")
    if not isinstance(document, dict) or not _has_pgbouncer_keys(document):
        return []
    fleet = msgspec.convert(document, _PgBouncerFleet)
    replacement = _build_replacement(fleet)
    document.pop("pgbouncer", None)
    document["gateway"] = replacement.gateway
    for host in document.get("hosts", ()):
        host.pop("pgbouncer", None)
        host["gateway_count"] = replacement.gateway_counts.get(host["name"])
    names: dict[str, str] = {}
    regions = {server.get("region", DEFAULT_REGION) for server in document.get("servers", ())}
    for region in regions:
        counts = Counter[str]()
        for name, host in _place_pgbouncers(fleet, region):
            names[name] = f"gateway-{host}-{counts[host]}"
            counts[host] += 1
    for ports in deployment.get("ports", {}).values():
        for key in [key for key in ports if key.partition("/")[0] in names]:
            name, _, port_name = key.partition("/")
            ports[f"{names[name]}/{port_name}"] = ports.pop(key)
    return replacement.dropped_parameters
