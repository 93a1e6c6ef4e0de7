"""Translates a fleet into the settings of each of its processes."""

from collections.abc import Callable

from tenantshift.appserver.settings import AppServerSettings
from tenantshift.catalog.settings import CatalogSettings
from tenantshift.dbserver.settings import MAX_WORKER_COUNT, DbServerSettings
from tenantshift.launcher.etcd import build_etcd_member
from tenantshift.launcher.fleet import ServerConfig
from tenantshift.launcher.fleet_file import check_unique_names
from tenantshift.launcher.gateways import build_gateways, has_gateways
from tenantshift.launcher.layout import Layout, ProcessIdentity, ProcessSpec
from tenantshift.launcher.postgres import build_postgres_server
from tenantshift.launcher.state import ProcessRole
from tenantshift.orchestrator.core.settings import OrchestratorSettings, ProcessZones
from tenantshift.protocol.types import DriverName


def build_process_specs(layout: Layout) -> list[ProcessSpec]:
    """Return the processes of all hosts. The order fixes their ports, so it is deterministic."""
    specs = [
        build_spec(layout, identity)
        for role, build_spec in _REGION_BUILDERS.items()
        for region in layout.fleet.list_regions()
        for identity in layout.list_processes(role, region)
    ]
    for server in layout.fleet.servers:
        specs += _SERVER_BUILDERS[server.driver](layout, server)
    for region in layout.fleet.list_regions():
        specs += build_gateways(layout, region)
    check_unique_names("processes", (spec.identity.name for spec in specs))
    return specs


def _build_catalog(layout: Layout, identity: ProcessIdentity) -> ProcessSpec:
    if layout.fleet.catalog == "etcd":
        members = layout.list_processes(ProcessRole.CATALOG, identity.region)
        return build_etcd_member(layout, identity, members)
    settings = CatalogSettings(
        **layout.get_common_settings(identity),
        data_directory=str(layout.get_data_directory(identity)),
    )
    return ProcessSpec(identity, "tenantshift.catalog", settings)


def _build_orchestrator(layout: Layout, identity: ProcessIdentity) -> ProcessSpec:
    fleet = layout.fleet
    catalog_members = layout.list_processes(ProcessRole.CATALOG, identity.region)
    uses_etcd = fleet.catalog == "etcd"
    port_name = "etcd-client" if uses_etcd else "rpc"
    existing_addresses = fleet.etcd.clusters.get(identity.region)
    own_tls_directory = str(layout.state.tls_directory) if uses_etcd else None
    settings = OrchestratorSettings(
        **layout.get_common_settings(identity),
        catalog="existing-etcd" if existing_addresses else fleet.catalog,
        catalog_addresses=existing_addresses
        or tuple(layout.get_address(member, port_name) for member in catalog_members),
        etcd_tls_directory=fleet.etcd.tls_directory if existing_addresses else own_tls_directory,
        max_write_pause_ms=fleet.moves.max_write_pause_ms,
        blocked_cutover_deadline_seconds=fleet.moves.blocked_cutover_deadline_s,
        blocked_write_pause_ms=fleet.moves.blocked_write_pause_ms,
        max_concurrent_cutovers=fleet.moves.max_concurrent_cutovers,
        max_moves_per_host=fleet.moves.max_moves_per_host,
        rebalancer_enabled=fleet.rebalancer.enabled,
        rebalancer_dead_band=fleet.rebalancer.dead_band,
        rebalancer_sustain_seconds=fleet.rebalancer.sustain_s,
        rebalancer_cooldown_seconds=fleet.rebalancer.cooldown_s,
        daily_move_allowance=fleet.rebalancer.daily_move_allowance,
        hooks=fleet.hooks,
        erasing_hooks=fleet.erasing_hooks,
        hook_timeout_seconds=fleet.hook_timeout_s,
        region_urls=layout.region_urls,
        process_zones=_get_process_zones(layout, identity.region),
    )
    return ProcessSpec(identity, "tenantshift.orchestrator", settings)


def _get_process_zones(layout: Layout, region: str) -> ProcessZones | None:
    if not layout.host_zones:
        return None
    roles = [ProcessRole.CATALOG, ProcessRole.ORCHESTRATOR]
    roles += [ProcessRole.GATEWAY] * has_gateways(layout, region)
    return {
        role.value: [
            (layout.get_host_address(process).lower(), layout.host_zones[process.host or ""])
            for process in layout.list_processes(role, region)
        ]
        for role in roles
    }


def _build_app_server(layout: Layout, identity: ProcessIdentity) -> ProcessSpec:
    settings = AppServerSettings(
        **layout.get_common_settings(identity),
        orchestrator_addresses=list(layout.get_orchestrator_addresses(identity.region)),
        feed=layout.fleet.routing.feed,
        refresh_interval_seconds=layout.fleet.routing.refresh_interval_s,
    )
    return ProcessSpec(identity, "tenantshift.appserver", settings)


def _shares_control_plane_host(layout: Layout, server: ServerConfig) -> bool:
    """Return whether a member's host has the only catalog process, or all orchestrators."""
    host_sets = (
        {process.host for process in layout.list_processes(role, server.region)}
        for role in (ProcessRole.CATALOG, ProcessRole.ORCHESTRATOR)
    )
    return any(len(hosts) == 1 and hosts <= set(server.hosts) for hosts in host_sets)


def _build_standin_members(layout: Layout, server: ServerConfig) -> list[ProcessSpec]:
    return [
        ProcessSpec(
            identity,
            "tenantshift.dbserver",
            DbServerSettings(
                **layout.get_common_settings(identity),
                server=server.name,
                data_directory=str(layout.get_data_directory(identity)),
                orchestrator_addresses=layout.get_orchestrator_addresses(server.region),
                worker_ports=layout.get_worker_ports(identity, MAX_WORKER_COUNT),
                hooks=layout.fleet.hooks,
                hook_timeout_seconds=layout.fleet.hook_timeout_s,
                always_autonomous=_shares_control_plane_host(layout, server),
                pacing=layout.fleet.moves.pacing,
                pacing_delay_ms=layout.fleet.moves.pacing_delay_ms,
            ),
        )
        for identity in layout.list_members(server)
    ]


_REGION_BUILDERS: dict[ProcessRole, Callable[[Layout, ProcessIdentity], ProcessSpec]] = {
    ProcessRole.CATALOG: _build_catalog,
    ProcessRole.ORCHESTRATOR: _build_orchestrator,
    ProcessRole.APP_SERVER: _build_app_server,
}
_SERVER_BUILDERS: dict[DriverName, Callable[[Layout, ServerConfig], list[ProcessSpec]]] = {
    DriverName.STANDIN: _build_standin_members,
    DriverName.POSTGRES: build_postgres_server,
}
