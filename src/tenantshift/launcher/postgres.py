"""The processes of PostgreSQL servers and of a region's PgBouncers."""

import itertools
import math

from msgspec.structs import replace

from tenantshift.catalog.etcd.settings import MEMBER_COUNT
from tenantshift.launcher.etcd import build_etcd_member
from tenantshift.launcher.fleet import FleetConfig, Parameters, ServerConfig
from tenantshift.launcher.layout import Layout, ProcessIdentity, ProcessSpec
from tenantshift.launcher.state import ProcessRole
from tenantshift.pgbouncer.instance.settings import PoolerSettings
from tenantshift.pgbouncer.settings import SidecarSettings
from tenantshift.postgres.instance.settings import (
    InstanceAddress,
    InstanceSettings,
    PatroniSettings,
)
from tenantshift.postgres.state.settings import AgentSettings
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.postgres import (
    AGENT_COUNT,
    SIDECAR_COUNT,
    SUPERUSER_ROLE,
    PoolerInstance,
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
        max_retained_wal_bytes=fleet.postgres.max_retained_wal_bytes,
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
    settings = InstanceSettings(
        **layout.get_common_settings(identity),
        data_directory=str(layout.get_data_directory(identity)),
        instances=addresses,
        major_version=server.postgres_version,
        parameters=_format_parameters(layout.fleet.postgres.parameters),
        patroni=_build_patroni_settings(layout, server, identity),
        removed_directory=str(layout.state.removed_directory),
    )
    return ProcessSpec(identity, "tenantshift.postgres.instance", settings)


def build_poolers(layout: Layout, region: str) -> list[ProcessSpec]:
    """Return each PgBouncer with its sidecars, if the region has a PostgreSQL server."""
    fleet = layout.fleet
    if not _has_poolers(fleet, region):
        return []
    if "unix_socket_dir" in fleet.pgbouncer.parameters:
        raise InvalidRequestError(
            "remove pgbouncer.parameters.unix_socket_dir: the sidecars need their own value"
        )
    identities = _list_pooler_shards(layout, region)
    shards = tuple(tuple(_describe_pooler(layout, item) for item in shard) for shard in identities)
    specs = []
    poolers = [(index, pooler) for index, shard in enumerate(identities) for pooler in shard]
    for shard_index, pooler in poolers:
        directory = str(layout.get_data_directory(pooler))
        settings = PoolerSettings(
            **layout.get_common_settings(pooler),
            data_directory=directory,
            sql_address=layout.get_address(pooler, "sql"),
            parameters=_format_parameters(fleet.pgbouncer.parameters),
            orchestrator_addresses=layout.get_orchestrator_addresses(region),
            shard_index=shard_index,
            shard_count=len(shards),
        )
        specs.append(ProcessSpec(pooler, "tenantshift.pgbouncer.instance", settings))
        for sidecar in _list_sidecars(pooler):
            sidecar_settings = SidecarSettings(
                **layout.get_common_settings(sidecar),
                configuration_directory=directory,
                shards=shards,
                orchestrator_addresses=layout.get_orchestrator_addresses(region),
            )
            specs.append(ProcessSpec(sidecar, "tenantshift.pgbouncer", sidecar_settings))
    return specs


def _list_pooler_hosts(fleet: FleetConfig, region: str) -> list[str]:
    """The instances take turns on these hosts."""
    hosts = (host for host in fleet.hosts if host.region == region)
    return [host.name for host in hosts if host.orchestrator_count and host.pgbouncer]


def _has_poolers(fleet: FleetConfig, region: str) -> bool:
    return any(s.region == region and s.driver is DriverName.POSTGRES for s in fleet.servers)


def check_poolers_stay(previous: FleetConfig, fleet: FleetConfig) -> None:
    """Refuse an additional host that would change connection URLs as a side effect."""
    counts = [(f.pgbouncer.shard_count, f.pgbouncer.instance_count) for f in (previous, fleet)]
    for region in previous.list_regions():
        old, new = (_list_pooler_hosts(item, region) for item in (previous, fleet))
        if counts[0] != counts[1] or not (_has_poolers(previous, region) and {*old} < {*new}):
            continue
        assignments = zip(range(math.prod(counts[0])), itertools.cycle(old), itertools.cycle(new))
        if any(old_host != new_host for _, old_host, new_host in assignments):
            added = ", ".join(name for name in new if name not in old)
            raise InvalidRequestError(
                f"the PgBouncers of region {region} would move, which changes connection URLs: "
                f"set pgbouncer = false in the [[hosts]] table of {added}"
            )


def _list_pooler_shards(layout: Layout, region: str) -> list[list[ProcessIdentity]]:
    fleet = layout.fleet
    names = _list_pooler_hosts(fleet, region)
    if fleet.hosts and not names:
        raise InvalidRequestError(
            f"region {region} needs a host with an orchestrator and pgbouncer = true"
        )
    hosts = itertools.cycle(names)
    return [
        [
            ProcessIdentity(
                name=f"pgbouncer-{region}-{shard_index}-{index}",
                role=ProcessRole.PGBOUNCER,
                region=region,
                host=next(hosts, None),
            )
            for index in range(fleet.pgbouncer.instance_count)
        ]
        for shard_index in range(fleet.pgbouncer.shard_count)
    ]


def _list_sidecars(pooler: ProcessIdentity) -> list[ProcessIdentity]:
    return [
        replace(pooler, name=f"{pooler.name}-sidecar-{index}") for index in range(SIDECAR_COUNT)
    ]


def _describe_pooler(layout: Layout, pooler: ProcessIdentity) -> PoolerInstance:
    sidecar_addresses = tuple(layout.get_address(item, "rpc") for item in _list_sidecars(pooler))
    return PoolerInstance(layout.get_address(pooler, "sql"), sidecar_addresses)
