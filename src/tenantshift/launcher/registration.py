"""Registers a fleet file's servers in the catalog, and judges whether they are ready."""

from collections.abc import Mapping

import msgspec

from tenantshift.launcher.fleet import ServerConfig
from tenantshift.protocol.admin import ServerSpec, ServerUpdate, ServerView
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import NotFoundError
from tenantshift.protocol.server_problems import find_health_problem
from tenantshift.runtime.admin_client import AdminClient


def build_server_spec(server: ServerConfig, host_zones: Mapping[str, str]) -> ServerSpec:
    """The `hosts` of an existing server run only its agents, so its zones are unknown."""
    spec = msgspec.convert(server, ServerSpec, from_attributes=True)
    member_count = DRIVERS[server.driver].agent_count or spec.replica_count
    hosts = server.hosts if host_zones and not server.connection_string else ()
    zones = tuple(host_zones[host] for host in hosts)
    return msgspec.structs.replace(spec, replica_count=member_count, zones=zones)


def build_server_update(previous: ServerSpec, current: ServerSpec) -> ServerUpdate:
    """Return only what was edited in the fleet file, so that `up` does not undo `server set`."""
    limits = {
        name: getattr(current, name)
        for name in ServerUpdate.__struct_fields__
        if getattr(current, name, None) != getattr(previous, name, None)
    }
    if "byte_budget" in limits:
        limits["byte_budget"] = current.byte_budget or 0  # An update removes it with 0.
    return ServerUpdate(
        **limits,
        set_labels=dict(current.labels.items() - previous.labels.items()),
        remove_labels=sorted(previous.labels.keys() - current.labels.keys()),
        declared=current,
    )


def register_server(
    client: AdminClient, spec: ServerSpec, previous: ServerSpec | None, *, may_create: bool
) -> None:
    path = f"/v1/servers/{spec.name}"
    try:
        client.get(path, ServerView)
    except NotFoundError:
        if not may_create:
            raise
        client.call("POST", "/v1/servers", ServerView, spec)
    if previous and previous != spec:
        client.call("PATCH", path, ServerView, build_server_update(previous, spec))


def describe_server_problem(server: ServerView) -> str | None:
    """Return None if every member is running and in sync."""
    problem = find_health_problem(server)
    return problem.message if problem else None
