"""Registers a fleet file's servers in the catalog, and judges whether they are ready."""

from collections.abc import Iterable

import msgspec

from tenantshift.launcher.fleet import ServerConfig
from tenantshift.protocol.admin import ServerSpec, ServerUpdate, ServerView
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import NotFoundError
from tenantshift.protocol.server_problems import find_health_problem
from tenantshift.runtime.admin_client import AdminClient
from tenantshift.runtime.host_state import HostState


def build_server_spec(server: ServerConfig) -> ServerSpec:
    spec = msgspec.convert(server, ServerSpec, from_attributes=True)
    member_count = DRIVERS[server.driver].agent_count or spec.replica_count
    return msgspec.structs.replace(spec, replica_count=member_count)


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
    )


def find_latest_edit(name: str, hosts: Iterable[HostState]) -> tuple[int, ServerSpec | None]:
    """Return the server's highest edit count on `hosts`, and what that edit registered."""
    latest = max(hosts, key=lambda host: host.edit_counts.get(name, 0), default=HostState())
    if count := latest.edit_counts.get(name, 0):
        return count, msgspec.convert(latest.registered_servers.get(name), ServerSpec | None)
    return 0, None


def include_applied_edits(previous: ServerSpec, latest: ServerSpec, spec: ServerSpec) -> ServerSpec:
    """Return `previous` with those values of `spec` that another host has already registered."""
    values = {
        name: value
        for name, value in msgspec.structs.asdict(spec).items()
        if value == getattr(latest, name)
    }
    labels = {
        key: value
        for key in previous.labels.keys() | spec.labels.keys()
        for source in [spec if spec.labels.get(key) == latest.labels.get(key) else previous]
        if (value := source.labels.get(key)) is not None
    }
    return msgspec.structs.replace(previous, **values | {"labels": labels})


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
