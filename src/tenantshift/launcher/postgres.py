"""The processes of PostgreSQL servers."""

import itertools

from msgspec.structs import replace

from tenantshift.catalog.etcd.settings import MEMBER_COUNT
from tenantshift.launcher.etcd import build_etcd_member
from tenantshift.launcher.fleet import Parameters, ServerConfig
from tenantshift.launcher.layout import Layout, ProcessIdentity, ProcessSpec
from tenantshift.launcher.state import ProcessRole
from tenantshift.postgres.instance.settings import (
    InstanceAddress,
    InstanceSettings,
    PatroniSettings,
)
from tenantshift.postgres.state.settings import AgentSettings
from tenantshift.protocol.postgres import (
    AGENT_COUNT,
    SUPERUSER_ROLE,
    format_connection_url,
)
from tenantshift.protocol.types import DriverName


def build_postgres_server(layout: Layout, server: ServerConfig) -> list[ProcessSpec]:
    """Return the two agents, then the instances and etcd unless the server exists elsewhere."""
    members, instances = layout.list_members(server), list_instances(layout, server)
    addresses = tuple(
        InstanceAddress(item.name, layout.get_address(item, "rpc"), layout.get_address(item, "sql"))
        for item in instances
    )
    url = format_connection_url(
        SUPERUSER_ROLE, [item.sql_address for item in addresses], "postgres"
    )
    agents = [
        replace(members[index % len(members)], name=f"{server.name}-{index}")
        for index in range(AGENT_COUNT)
    ]
    etcd_members = _list_etcd_members(layout, server)
    return [
        *(_build_agent(layout, server, identity, url) for identity in agents),
        *(_build_instance(layout, server, identity, addresses) for identity in instances),
        *(build_etcd_member(layout, identity, etcd_members) for identity in etcd_members),
    ]


def _list_etcd_members(layout: Layout, server: ServerConfig) -> list[ProcessIdentity]:
    """Each server has its own etcd on its own hosts, so no other host's failure affects it."""
    instances = list_instances(layout, server)
    if len(instances) < 2:
        return []
    return [
        replace(instance, name=f"{server.name}-etcd-{index}", role=ProcessRole.PATRONI_ETCD)
        for index, instance in zip(range(MEMBER_COUNT), itertools.cycle(instances))
    ]


def _build_patroni_settings(
    layout: Layout, server: ServerConfig, identity: ProcessIdentity
) -> PatroniSettings | None:
    if not (members := _list_etcd_members(layout, server)):
        return None
    return PatroniSettings(
        scope=server.name,
        # Not in the range of the instance's role, whose later ports are in use since 0.1.0.
        api_address=layout.get_address(replace(identity, role=ProcessRole.PATRONI_ETCD), "patroni"),
        etcd_addresses=tuple(layout.get_address(member, "etcd-client") for member in members),
        tls_directory=str(layout.state.tls_directory),
    )


def list_instances(layout: Layout, server: ServerConfig) -> list[ProcessIdentity]:
    if server.driver is not DriverName.POSTGRES or server.connection_string:
        return []
    return [
        replace(member, name=f"{server.name}-postgres-{index}")
        for index, member in enumerate(layout.list_members(server))
    ]


def _format_parameters(parameters: Parameters) -> dict[str, str]:
    return {name: str(value) for name, value in parameters.items()}


def _build_agent(
    layout: Layout, server: ServerConfig, identity: ProcessIdentity, instance_url: str
) -> ProcessSpec:
    fleet = layout.fleet
    settings = AgentSettings(
        **layout.get_common_settings(identity),
        server=server.name,
        connection_string=server.connection_string or instance_url,
        password_key=None if server.connection_string else SUPERUSER_ROLE,
        orchestrator_addresses=layout.get_orchestrator_addresses(server.region),
        etcd_addresses={
            member.name: layout.get_address(member, "rpc")
            for member in _list_etcd_members(layout, server)
        },
        instance_addresses={
            item.name: layout.get_address(item, "rpc") for item in list_instances(layout, server)
        },
        max_retained_wal_bytes=fleet.postgres.max_retained_wal_bytes,
        default_pool_mode=fleet.gateway.default_pool_mode,
        hooks={name: tuple(argv) for name, argv in fleet.hooks.items()},
        # A hook may call `tenantshift server reinstall`.
        hook_variables={"TENANTSHIFT_STATE_DIR": str(layout.state.path)},
        hook_timeout_seconds=fleet.hook_timeout_s,
    )
    return ProcessSpec(identity, "tenantshift.postgres", settings)


def _build_instance(
    layout: Layout,
    server: ServerConfig,
    identity: ProcessIdentity,
    addresses: tuple[InstanceAddress, ...],
) -> ProcessSpec:
    index = layout.first_primaries.get(server.name)
    settings = InstanceSettings(
        **layout.get_common_settings(identity),
        data_directory=str(layout.get_data_directory(identity)),
        instances=addresses,
        initializer=addresses[index].name if index else None,
        major_version=server.postgres_version,
        parameters=_format_parameters(layout.fleet.postgres.parameters),
        patroni=_build_patroni_settings(layout, server, identity),
        removed_directory=str(layout.state.removed_directory),
    )
    return ProcessSpec(identity, "tenantshift.postgres.instance", settings)
