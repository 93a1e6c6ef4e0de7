"""The planner's description of each server, from the catalog and the heartbeats."""

import asyncio
import statistics
from collections.abc import Collection, Sequence

from tenantshift.catalog.admission import CreationRequest
from tenantshift.catalog.keys import CAPACITIES, REGION, SERVERS
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.records import ServerRecord
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.fleet import FleetView
from tenantshift.orchestrator.operations.move_gates import count_unwritten_bytes
from tenantshift.orchestrator.operations.staging_records import (
    STAGINGS,
    StagingPhase,
    StagingRecord,
)
from tenantshift.planner.failures import FailurePolicy
from tenantshift.planner.fleet import FleetArrays, Server
from tenantshift.planner.placement import place_new_tenants
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.resources import StandbyCount
from tenantshift.protocol.types import DriverName, Footprint, ServerState


def describe_server(
    view: FleetView,
    server: ServerRecord,
    overhead: tuple[int, int] = (0, 0),
    is_avoided: bool = False,
    staging: StagingRecord | None = None,
) -> Server:
    """Return the server's limits, and its reported usage including reservations.

    `overhead` is the server's own files and bytes, such as its log. They reduce its budgets
    instead of counting as usage, because no move changes them.
    """
    capacity, limits = view.get_capacity(server.name), server.limits
    footprint = capacity.usage + capacity.reserved
    tenant_count = capacity.tenant_count + capacity.reserved_tenant_count
    moving_count = capacity.placement_count + len(capacity.outbound_move_ids)
    if server.state is ServerState.DRAINING and tenant_count > moving_count:
        # The other copies wait to be erased by the conversion, and need no capacity elsewhere.
        sizes = footprint.file_count, footprint.size_bytes
        footprint = Footprint(*(size * moving_count // tenant_count for size in sizes))
        tenant_count = moving_count
    own_file_count, own_bytes = overhead
    is_staging = staging is not None and staging.phase is not StagingPhase.CUTTING_OVER
    resources = view.get_resources(server.name)
    return Server(
        name=server.name,
        file_budget=limits.file_budget - own_file_count,
        max_tenants=limits.max_tenants,
        byte_budget=limits.byte_budget and max(limits.byte_budget - own_bytes, 1),
        load_weight=limits.load_weight,
        max_inbound_moves=limits.max_inbound_moves,
        max_outbound_moves=limits.max_outbound_moves,
        labels=server.labels,
        hosts={address.rpartition(":")[0] for address in server.member_addresses.values()},
        is_active=view.accepts_tenants(server),
        is_unavailable=server.state is ServerState.ACTIVE and not view.accepts_tenants(server),
        is_drained=server.state in (ServerState.DRAINED, ServerState.REBUILDING),
        is_avoided=is_avoided,
        can_stage=DRIVERS[server.driver].can_stage,
        is_reserved=is_staging or not server.is_durable,
        is_spare=server.is_spare and capacity.is_empty,
        major_version=resources.major_version,
        free_bytes=resources.free_bytes
        and max(resources.free_bytes - count_unwritten_bytes(capacity), 0),
        is_draining=server.state is ServerState.DRAINING,
        request_rate=view.get_load(server),
        file_count=max(footprint.file_count - own_file_count, 0),
        size_bytes=max(footprint.size_bytes - own_bytes, 0),
        tenant_count=tenant_count,
    )


def choose_servers(
    core: OrchestratorCore,
    requests: Sequence[CreationRequest],
    *,
    includes_unavailable: bool = False,
) -> list[str | None]:
    """Choose a server for each new tenant; None means that no server has capacity for it."""
    view, stagings = core.fleet, core.catalog.mirror.get_records(STAGINGS)
    fleet = FleetArrays(
        describe_server(view, server, staging=stagings.get(name))
        for name, server in view.servers.items()
    )
    if includes_unavailable:
        fleet.is_active |= fleet.is_unavailable
    tenants = [(r.footprint.file_count, r.footprint.size_bytes, r.selector) for r in requests]
    return place_new_tenants(fleet, tenants)


class ReportedFleet:
    """Describes a server again only if one of the description's inputs has changed."""

    def __init__(self, view: FleetView, mirror: Mirror, failures: FailurePolicy) -> None:
        self._view = view
        self._failures = failures
        self._descriptions: dict[str, Server] = {}
        self._expiry_times: dict[str, float] = {}  # of each server's earliest heartbeat
        self._outdated = dict.fromkeys(view.servers)
        self._avoided: set[str] = set()
        self._standbys: dict[str, StandbyCount] = {}
        self._overheads: dict[str, tuple[int, int]] = {}
        self._typical_overhead = (0, 0)
        self._heartbeat_count = view.heartbeats.received_count
        mirror.subscribe(SERVERS, self._invalidate_server)
        mirror.subscribe(CAPACITIES, self._invalidate_server)
        self._stagings = mirror.get_records(STAGINGS)
        mirror.subscribe(STAGINGS, self._invalidate_server)
        mirror.subscribe(REGION.table, self._invalidate_fleet)

    def set_overhead(self, name: str, overhead: tuple[int, int]) -> None:
        """Record a measurement. See `describe_server`; other servers get the median."""
        if self._overheads.get(name) != overhead:
            self._overheads[name] = overhead
            self._invalidate_server(name)
            typical_overhead = statistics.median_low(self._overheads.values())
            if typical_overhead != self._typical_overhead:
                self._typical_overhead = typical_overhead
                self._invalidate_fleet()

    def build_fleet(self, driver: DriverName) -> FleetArrays:
        records = self._view.servers
        return FleetArrays(s for s in self.list_servers() if records[s.name].driver is driver)

    def list_servers(self) -> Collection[Server]:
        view, now = self._view, asyncio.get_running_loop().time()
        changed = (
            *self._outdated,
            *view.heartbeats.list_senders_since(self._heartbeat_count),
            *[name for name, expires_at in self._expiry_times.items() if expires_at <= now],
        )
        avoided = {*self._failures.list_avoided_targets(now), *self._list_degraded_targets(changed)}
        for name in (*changed, *sorted(avoided ^ self._avoided)):
            self._update_description(name, name in avoided)
        self._outdated, self._avoided = {}, avoided
        self._heartbeat_count = view.heartbeats.received_count
        return self._descriptions.values()

    def _list_degraded_targets(self, changed: Sequence[str]) -> list[str]:
        """Return the servers that lack a standby which the tenants of another server have."""
        for name in changed:
            if standbys := self._view.get_resources(name).standbys:
                self._standbys[name] = standbys
            else:
                self._standbys.pop(name, None)
        count = max((standbys.live_count for standbys in self._standbys.values()), default=0)
        return [name for name, item in self._standbys.items() if not item.can_replace(count)]

    def _update_description(self, name: str, has_failed: bool) -> None:
        view = self._view
        if (record := view.servers.get(name)) is None:
            self._descriptions.pop(name, None)
            self._expiry_times.pop(name, None)
            return
        overhead = self._overheads.get(name, self._typical_overhead)
        is_avoided = has_failed or bool(view.find_import_blocker(record))
        staging = self._stagings.get(name)
        self._descriptions[name] = describe_server(view, record, overhead, is_avoided, staging)
        self._expiry_times[name] = view.heartbeats.summarize_heartbeats(name).expires_at

    def _invalidate_server(self, name: str, *_: object) -> None:
        self._outdated[name] = None

    def _invalidate_fleet(self, *_: object) -> None:
        self._outdated |= dict.fromkeys(self._view.servers)
