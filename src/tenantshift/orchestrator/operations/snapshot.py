"""Builds the planner's input from the catalog and the servers, and runs planning functions."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from tenantshift.catalog.keys import TENANT_INDEX
from tenantshift.catalog.records import TenantEntry
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.operations.load_estimates import LoadSample
from tenantshift.orchestrator.operations.move_history import MoveHistory
from tenantshift.orchestrator.operations.queued_moves import QueuedMoves
from tenantshift.orchestrator.operations.reported_fleet import ReportedFleet
from tenantshift.planner.fleet import (
    Constraints,
    FleetArrays,
    PlannedMove,
    TenantInventory,
    compute_cost,
)
from tenantshift.planner.steps import Planning, Result
from tenantshift.protocol.commands import ListTenantUsage
from tenantshift.protocol.errors import FailureCause, TenantshiftError
from tenantshift.protocol.types import DriverName, MovePhase, TenantUsage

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
UNPUBLISHED_PHASES = (MovePhase.COPYING, MovePhase.STAGED, MovePhase.HANDED_OFF)


@dataclass(frozen=True)
class SourceTenants:
    """The tenants of one server, as it and the catalog list them."""

    server: str
    usages: list[TenantUsage]
    entries: dict[str, TenantEntry]


@dataclass
class PlanningSnapshot:
    """The servers of one driver as they will be when all queued and open moves have finished.

    The last three fields cover the tenants of the inventories read so far.
    """

    fleet: FleetArrays
    moving_tenants: set[str]
    usage_by_server: dict[str, list[TenantUsage]]
    loads: LoadSample
    cooldown_start: float
    source: SourceTenants | None
    constraints: Constraints = field(default_factory=Constraints)
    write_rates: dict[str, float] = field(default_factory=dict)
    read_tenant_count: int = 0

    def build_inventory(self, usages: Sequence[TenantUsage]) -> TenantInventory:
        usages = [usage for usage in usages if usage.tenant not in self.moving_tenants]
        return TenantInventory.from_columns(
            [usage.tenant for usage in usages],
            [self.loads.estimate_rate(usage) for usage in usages],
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
        reported: ReportedFleet,
        queued: QueuedMoves,
    ) -> None:
        self._core = core
        self._history = history
        self._reported = reported
        self._queued = queued
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)

    async def read_source_ahead(self, name: str, *, must_wait: bool) -> SourceTenants | None:
        """Read a draining server before its plan's turn, which then needs no round trip.

        Return None unless it has many tenants, or its plan `must_wait` in a large region.
        """
        view = self._core.fleet
        is_large = view.get_capacity(name).placement_count >= LARGE_SOURCE_TENANT_COUNT
        if not (is_large or (must_wait and len(view.servers) > MAX_MEASURED_SERVERS)):
            return None
        moving_tenants = self._list_moving_tenants()
        source = await self._read_source(name)
        if source is None:
            return None
        return replace(source, usages=[u for u in source.usages if u.tenant not in moving_tenants])

    async def take_snapshot(
        self, driver: DriverName, cooldown_seconds: float = 0.0, source: SourceTenants | None = None
    ) -> PlanningSnapshot:
        # A move that finishes during the reads may appear on both of its servers or on neither.
        names = self._select_measured_servers(driver, 0 if source else MAX_RECENT_SERVERS)
        moving_tenants, moves = self._list_moving_tenants(), self._list_moves_to(names)
        usages = await asyncio.gather(*map(self.read_usage, names))
        usage_by_server = {
            n: usage for n, usage in zip(names, usages, strict=True) if usage is not None
        }
        moving_tenants |= self._list_moving_tenants()
        moves = self._list_moves_to(names) | moves
        measured = {usage.tenant: usage for usage in itertools.chain(*usage_by_server.values())}
        open_tenants = {move.tenant for move in self._core.fleet.open_moves.values()}
        loads = self._history.loads.add_sample(
            measured.values(), open_tenants, asyncio.get_running_loop().time()
        )
        fleet = self._reported.build_fleet(driver)
        is_unreachable = fleet.build_mask(name for name in names if name not in usage_by_server)
        fleet.is_unavailable |= fleet.is_active & is_unreachable
        fleet.is_active &= ~is_unreachable
        now = self._core.environment.get_wall_time()
        snapshot = PlanningSnapshot(
            fleet,
            moving_tenants,
            usage_by_server,
            loads,
            cooldown_start=now - cooldown_seconds if cooldown_seconds else float("inf"),
            source=source,
        )
        for tenant, move in moves.items():
            usage = measured.get(tenant)
            rate = loads.estimate_rate(usage) if usage else move.request_rate
            if tenant in open_tenants or usage is None:
                rate = loads.estimate_moving_rate(tenant, rate)
            moves[tenant] = move._replace(request_rate=rate)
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
        """`moves` are the unfinished ones to the measured servers."""
        fleet, measured = snapshot.fleet, snapshot.usage_by_server
        known = fleet.indexes
        self._queued.apply_to_fleet(fleet)
        self._project_open_moves(fleet)
        for name, usages in measured.items():
            if name in known:
                fleet.usage[known[name]] = snapshot.build_inventory(usages).demand.sum(axis=0)
        for move in moves:
            if move.target in measured and move.target in known:
                fleet.usage[known[move.target]] += move.demand

    def _project_open_moves(self, fleet: FleetArrays) -> None:
        view, known = self._core.fleet, fleet.indexes
        sources, demands, inbound_costs = [], [], defaultdict[int, float](float)
        for move in view.running_moves.values():
            sizes = move.footprint.file_count, move.footprint.size_bytes
            outbound_ids = view.get_capacity(move.source).outbound_move_ids
            is_counted = move.is_source_staged or move.id in outbound_ids
            if move.source in known and is_counted and move.phase is not MovePhase.ABORTED:
                sources.append(known[move.source])
                demands.append((0, *sizes, 1))
            if move.target in known and move.phase in UNPUBLISHED_PHASES:
                inbound_costs[known[move.target]] += compute_cost(1, *sizes)
        for name, index in known.items():  # A region can have 100,000 staged moves.
            if staged := [m.footprint for m in view.staged_moves.get_by_source(name).values()]:
                file_count = sum([footprint.file_count for footprint in staged])
                size_bytes = sum([footprint.size_bytes for footprint in staged])
                sources.append(index)
                demands.append((0, file_count, size_bytes, len(staged)))
        if sources:
            np.subtract.at(fleet.usage, sources, demands)
            fleet.usage[sources] = np.maximum(fleet.usage[sources], 0)
        fleet.inbound_costs[list(inbound_costs)] += list(inbound_costs.values())

    def _list_moving_tenants(self) -> set[str]:
        moves = self._core.fleet.open_moves.values()
        tenants = {move.tenant for move in moves if move.phase in UNPUBLISHED_PHASES}
        return tenants.union(self._queued.tenants)

    def _list_moves_to(self, targets: Collection[str]) -> dict[str, PlannedMove]:
        """Return the unfinished moves to `targets`, by tenant."""
        moves = {move.tenant: move for move in self._queued.iterate_moves_to(targets)}
        for move in self._core.fleet.open_moves.values():
            if move.target in targets and move.phase in UNPUBLISHED_PHASES:
                sizes = move.footprint.file_count, move.footprint.size_bytes
                moves[move.tenant] = PlannedMove(move.tenant, move.source, move.target, 0.0, *sizes)
        return moves

    def _select_measured_servers(self, driver: DriverName, max_recent_count: int) -> list[str]:
        view, last_move_times = self._core.fleet, self._history.last_move_times
        ordered = sorted(sorted(view.servers), key=lambda name: -last_move_times.get(name, 0.0))
        names: list[str] = []
        tenant_count = 0
        for server in map(view.servers.__getitem__, ordered):
            if server.driver is driver and view.is_available(server):
                tenant_count += view.get_capacity(server.name).placement_count
                if len(names) == MAX_MEASURED_SERVERS or tenant_count > MAX_MEASURED_TENANTS:
                    start = asyncio.get_running_loop().time() - RECENT_MOVE_SECONDS
                    recent = names[:max_recent_count]
                    return [name for name in recent if last_move_times.get(name, start) > start]
                names.append(server.name)
        return names

    async def read_usage(self, name: str) -> list[TenantUsage] | None:
        view = self._core.fleet
        async with self._read_slots:
            capacity = view.get_capacity(name)
            try:
                request = ListTenantUsage(**get_recipient(view.get_server(name)))
                usages = await self._core.commands.send(request, READ_TIMEOUT_SECONDS)
            except TenantshiftError:
                return None
        if capacity is view.get_capacity(name) and not (
            capacity.reservations or capacity.outbound_move_ids or capacity.staged_import_count
        ):
            overhead = (
                max(capacity.usage.file_count - sum(usage.file_count for usage in usages), 0),
                max(capacity.usage.size_bytes - sum(usage.size_bytes for usage in usages), 0),
            )
            self._reported.set_overhead(name, overhead)
        return usages

    async def _read_source(
        self, name: str, usages: list[TenantUsage] | None = None
    ) -> SourceTenants | None:
        usages = usages or await self.read_usage(name)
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
        snapshot.read_tenant_count += len(source.usages)
        placed = []
        for usage in source.usages:
            if entry := source.entries.get(usage.tenant):
                snapshot.add_tenant(usage, entry)
                placed.append(usage)
        return snapshot.build_inventory(placed)
