"""Builds the planner's input from the catalog and the servers, and runs planning functions."""

import asyncio
import itertools
import statistics
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from tenantshift.catalog.admission import CreationRequest
from tenantshift.catalog.keys import TENANT_INDEX
from tenantshift.catalog.records import ServerRecord, TenantEntry
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.command_sender import get_recipient
from tenantshift.orchestrator.core import OrchestratorCore
from tenantshift.orchestrator.fleet import FleetView
from tenantshift.orchestrator.operations.move_history import MoveHistory
from tenantshift.orchestrator.poolers import find_pooler_hold
from tenantshift.planner.failures import FailurePolicy
from tenantshift.planner.fleet import Constraints, FleetArrays, PlannedMove, Server, TenantInventory
from tenantshift.planner.placement import place_new_tenants
from tenantshift.planner.steps import Planning, Result
from tenantshift.protocol.commands import ListTenantUsage
from tenantshift.protocol.errors import FailureCause, TenantshiftError
from tenantshift.protocol.types import DriverName, Footprint, MovePhase, ServerState, TenantUsage

# Ledgers and heartbeats lag behind moves, so a fleet up to this size is measured instead.
MAX_MEASURED_SERVERS = 64
MAX_MEASURED_TENANTS = 30_000
# In a larger fleet, only the servers that last had a move are.
MAX_RECENT_SERVERS = 8
RECENT_MOVE_SECONDS = 30.0
# A drain of this many tenants spreads so evenly that it need not measure the recent servers.
LARGE_SOURCE_TENANT_COUNT = 500
MAX_CONCURRENT_READS = 8
READ_TIMEOUT_SECONDS = 3.0
# A step takes up to about 1 ms, and one iteration of a busy event loop takes several.
PLANNING_STEPS_PER_YIELD = 8

# In these phases the catalog still places the tenant on the source.
UNPUBLISHED_PHASES = (MovePhase.COPYING, MovePhase.HANDED_OFF)


def describe_server(
    view: FleetView,
    server: ServerRecord,
    overhead: tuple[int, int] = (0, 0),
    is_avoided: bool = False,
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
        is_avoided=is_avoided,
        major_version=resources.major_version,
        free_bytes=resources.free_bytes
        and max(resources.free_bytes - capacity.reserved.size_bytes, 0),
        is_draining=server.state is ServerState.DRAINING,
        request_rate=view.get_load(server),
        file_count=max(footprint.file_count - own_file_count, 0),
        size_bytes=max(footprint.size_bytes - own_bytes, 0),
        tenant_count=tenant_count,
    )


def is_target_avoided(view: FleetView, failures: FailurePolicy, server: ServerRecord) -> bool:
    now = asyncio.get_running_loop().time()
    return failures.is_target_avoided(server.name, now) or bool(view.find_import_blocker(server))


def choose_servers(view: FleetView, requests: Sequence[CreationRequest]) -> list[str | None]:
    """Choose a server for each new tenant; None means that no server has capacity for it."""
    fleet = FleetArrays(describe_server(view, server) for server in view.servers.values())
    tenants = [(r.footprint.file_count, r.footprint.size_bytes, r.selector) for r in requests]
    return place_new_tenants(fleet, tenants)


@dataclass(frozen=True)
class SourceTenants:
    """The tenants of one server, as it and the catalog list them."""

    server: str
    usages: list[TenantUsage]
    entries: dict[str, TenantEntry]


@dataclass
class PlanningSnapshot:
    """The servers of one driver as they will be when all queued and open moves have finished.

    `constraints` and `write_rates` cover the tenants of the inventories read so far.
    """

    fleet: FleetArrays
    moving_tenants: set[str]
    usage_by_server: dict[str, list[TenantUsage]]
    moved_rates: dict[str, float]
    cooldown_start: float
    source: SourceTenants | None
    constraints: Constraints = field(default_factory=Constraints)
    write_rates: dict[str, float] = field(default_factory=dict)

    def build_inventory(self, usages: Sequence[TenantUsage]) -> TenantInventory:
        usages = [usage for usage in usages if usage.tenant not in self.moving_tenants]
        return TenantInventory.from_columns(
            [usage.tenant for usage in usages],
            [self.moved_rates.get(usage.tenant, usage.request_rate) for usage in usages],
            [usage.file_count for usage in usages],
            [usage.size_bytes for usage in usages],
        )

    def add_tenant(self, usage: TenantUsage, entry: TenantEntry) -> None:
        if entry.pinned:
            self.constraints.pinned.add(usage.tenant)
        if entry.selector:
            self.constraints.selectors[usage.tenant] = entry.selector
        if entry.moved_at is not None and entry.moved_at > self.cooldown_start:
            self.constraints.cooling_down.add(usage.tenant)
        if usage.write_rate >= 1:
            self.write_rates[usage.tenant] = usage.write_rate


class SnapshotReader:
    def __init__(
        self,
        core: OrchestratorCore,
        history: MoveHistory,
        list_queued_moves: Callable[[], Iterable[PlannedMove]],
    ) -> None:
        self._core = core
        self._history = history
        self._list_queued_moves = list_queued_moves
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        self._overheads: dict[str, tuple[int, int]] = {}

    def build_reported_fleet(self, driver: DriverName) -> FleetArrays:
        """Return the fleet from the catalog and the heartbeats, without contacting a server."""
        view = self._core.fleet
        known = list(self._overheads.values()) or [(0, 0)]
        typical_overhead = statistics.median_low(known)
        return FleetArrays(
            describe_server(
                view,
                record,
                self._overheads.get(record.name, typical_overhead),
                is_target_avoided(view, self._history.failures, record),
            )
            for record in view.servers.values()
            if record.driver is driver
        )

    async def read_large_source(self, name: str) -> SourceTenants | None:
        """Read a draining server with many tenants ahead of its plan, as plans are made in turn."""
        if self._core.fleet.get_capacity(name).placement_count < LARGE_SOURCE_TENANT_COUNT:
            return None
        moving_tenants = self._list_unfinished_moves()
        source = await self._read_source(name)
        if source is None:
            return None
        return replace(source, usages=[u for u in source.usages if u.tenant not in moving_tenants])

    async def take_snapshot(
        self, driver: DriverName, cooldown_seconds: float = 0.0, source: SourceTenants | None = None
    ) -> PlanningSnapshot:
        # A move that finishes during the reads may appear on both of its servers or on neither.
        moves = self._list_unfinished_moves()
        names = self._select_measured_servers(driver, 0 if source else MAX_RECENT_SERVERS)
        usages = await asyncio.gather(*map(self._read_usage, names))
        usage_by_server = {
            n: usage for n, usage in zip(names, usages, strict=True) if usage is not None
        }
        moves = self._list_unfinished_moves() | moves
        measured_rates = {u.tenant: u.request_rate for usage in usages for u in usage or ()}
        rates = self._history.estimate_moved_rates(measured_rates)
        fleet = self.build_reported_fleet(driver)
        fleet.is_active &= ~fleet.build_mask(name for name in names if name not in usage_by_server)
        now = self._core.environment.get_wall_time()
        snapshot = PlanningSnapshot(
            fleet,
            set(moves),
            usage_by_server,
            rates,
            cooldown_start=now - cooldown_seconds if cooldown_seconds else float("inf"),
            source=source,
        )
        self._project_usage(snapshot, list(moves.values()))
        self._add_failures(snapshot.constraints)
        return snapshot

    def _add_failures(self, constraints: Constraints) -> None:
        failures, now = self._history.failures, asyncio.get_running_loop().time()
        failures.forget_old_failures(now)
        for tenant in failures.list_failed_tenants():
            constraints.failed_targets[tenant] = failures.list_failed_targets(tenant)
            if series := failures.find_tenant_delay(tenant, now):
                is_reported = series.is_persistent or series.last.cause is FailureCause.TENANT
                constraints.delayed[tenant] = series.describe_failures() if is_reported else None

    async def run_planning(self, snapshot: PlanningSnapshot, planning: Planning[Result]) -> Result:
        """Run `planning`, yielding to the event loop every few milliseconds."""
        step_counter = itertools.count(1)
        try:
            names = next(planning)
            while True:
                if next(step_counter) % PLANNING_STEPS_PER_YIELD == 0:
                    await asyncio.sleep(0)
                results = await gather_all(self._read_inventory(snapshot, name) for name in names)
                found = zip(names, results, strict=True)
                names = planning.send({name: inventory for name, inventory in found if inventory})
        except StopIteration as stop:
            result: Result = stop.value
            return result

    def _project_usage(self, snapshot: PlanningSnapshot, moves: list[PlannedMove]) -> None:
        fleet, measured = snapshot.fleet, snapshot.usage_by_server
        known = fleet.indexes
        fleet.apply_moves(
            [
                move
                for move in self._list_queued_moves()
                if move.source in known and move.target in known
            ]
        )
        view = self._core.fleet
        for open_move in view.open_moves.values():
            source, footprint = open_move.source, open_move.footprint
            is_counted = (
                source in known and open_move.id in view.get_capacity(source).outbound_move_ids
            )
            if is_counted and open_move.phase is not MovePhase.ABORTED:
                leaving = (0, footprint.file_count, footprint.size_bytes, 1)
                fleet.usage[known[source]] = np.maximum(fleet.usage[known[source]] - leaving, 0)
        for name, usages in measured.items():
            if name in known:
                fleet.usage[known[name]] = snapshot.build_inventory(usages).demand.sum(axis=0)
        for move in moves:
            if move.target in measured and move.target in known:
                rate = snapshot.moved_rates.get(move.tenant, move.request_rate)
                fleet.usage[known[move.target]] += move._replace(request_rate=rate).demand

    def _list_unfinished_moves(self) -> dict[str, PlannedMove]:
        moves = {move.tenant: move for move in self._list_queued_moves()}
        for move in self._core.fleet.open_moves.values():
            if move.phase in UNPUBLISHED_PHASES:
                sizes = move.footprint.file_count, move.footprint.size_bytes
                moves[move.tenant] = PlannedMove(move.tenant, move.source, move.target, 0.0, *sizes)
        return moves

    def _select_measured_servers(self, driver: DriverName, max_recent_count: int) -> list[str]:
        view, last_move_times = self._core.fleet, self._history.last_move_times
        names = [
            s.name for s in view.servers.values() if s.driver is driver and view.is_available(s)
        ]
        names.sort(key=lambda name: (-last_move_times.get(name, 0.0), name))
        tenant_count = 0
        for server_count, name in enumerate(names):
            tenant_count += view.get_capacity(name).placement_count
            if server_count == MAX_MEASURED_SERVERS or tenant_count > MAX_MEASURED_TENANTS:
                start = asyncio.get_running_loop().time() - RECENT_MOVE_SECONDS
                names = names[: min(server_count, max_recent_count)]
                return [name for name in names if last_move_times.get(name, start) > start]
        return names

    async def _read_usage(self, name: str) -> list[TenantUsage] | None:
        view = self._core.fleet
        async with self._read_slots:
            capacity = view.get_capacity(name)
            try:
                request = ListTenantUsage(**get_recipient(view.get_server(name)))
                usages = await self._core.commands.send(request, READ_TIMEOUT_SECONDS)
            except TenantshiftError:
                return None
        if capacity is view.get_capacity(name) and not (
            capacity.reservations or capacity.outbound_move_ids
        ):
            self._overheads[name] = (
                max(capacity.usage.file_count - sum(usage.file_count for usage in usages), 0),
                max(capacity.usage.size_bytes - sum(usage.size_bytes for usage in usages), 0),
            )
        return usages

    async def _read_source(
        self, name: str, usages: list[TenantUsage] | None = None
    ) -> SourceTenants | None:
        usages = usages or await self._read_usage(name)
        if usages is None:
            return None
        async with self._read_slots:
            entries = await self._core.catalog.read_table(TENANT_INDEX, f"{name}/")
        return SourceTenants(name, usages, entries)

    async def _read_inventory(
        self, snapshot: PlanningSnapshot, name: str
    ) -> TenantInventory | None:
        """Join the server's usage with the catalog's placements, which hold the constraints."""
        source = snapshot.source
        if source is None or source.server != name:
            source = await self._read_source(name, snapshot.usage_by_server.get(name))
        if source is None:
            return None
        placed = []
        for usage in source.usages:
            if entry := source.entries.get(usage.tenant):
                snapshot.add_tenant(usage, entry)
                placed.append(usage)
                if reason := find_pooler_hold(self._core, name, usage.tenant):
                    snapshot.constraints.delayed[usage.tenant] = reason
        return snapshot.build_inventory(placed)
