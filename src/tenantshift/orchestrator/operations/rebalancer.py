"""Continuous rebalancing: starts an automatic `rebalance` operation when an imbalance lasts."""

import asyncio
import math
from functools import partial

from tenantshift.catalog.keys import CREATIONS
from tenantshift.catalog.records import CreationRecord
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.engine import log_failure
from tenantshift.orchestrator.core.operation_records import (
    ALLOWANCE,
    OPERATIONS,
    AllowanceRecord,
    OperationRecord,
)
from tenantshift.orchestrator.core.windows import describe_window_wait
from tenantshift.orchestrator.operations.context import OperationContext, OperationWorkflow
from tenantshift.orchestrator.operations.scheduler import MoveOptions
from tenantshift.orchestrator.operations.snapshot import PlanningSnapshot
from tenantshift.orchestrator.operations.states import conclude_state
from tenantshift.planner.continuous import (
    has_file_pressure,
    list_imbalanced_servers,
    plan_continuous_round,
)
from tenantshift.planner.dispatch import Priority
from tenantshift.planner.fleet import Plan
from tenantshift.planner.steps import Planning
from tenantshift.protocol.admin import OperationState, RebalanceSpec
from tenantshift.protocol.errors import TRANSIENT_ERRORS, RefusedError
from tenantshift.protocol.types import DriverName

CHECK_INTERVAL_SECONDS = 2.0
# Other operations leave an imbalance while they run, and usually remove it themselves.
BUSY_SUSTAIN_FACTOR = 20
# While no plan helps, the attempts read at most this many tenants per second: a tenth of a core.
_FRUITLESS_READ_RATE = 5_000
_SECONDS_PER_HOUR = 3600
_HOURS_PER_DAY = 24


def _list_recent_counts(record: AllowanceRecord | None, wall_time: float) -> dict[int, int]:
    hour = int(wall_time // _SECONDS_PER_HOUR)
    counts = record.move_counts if record else {}
    return {other: count for other, count in counts.items() if abs(hour - other) <= _HOURS_PER_DAY}


def _is_seeding(creation: CreationRecord) -> bool:
    """A partly seeded fleet is unbalanced, but not for long."""
    return any(spec.seed_file_count for spec in creation.specs)


class Rebalancer(OperationWorkflow):
    """`run` detects imbalances. The workflow runs one round of moves for each detection."""

    spec_types = (RebalanceSpec,)

    def __init__(self, context: OperationContext) -> None:
        super().__init__(context)
        self._settings = context.core.settings
        self._imbalanced_since: dict[DriverName, dict[str, float]] = {}
        self._is_sustained: dict[DriverName, bool] = {}  # as of the last detection
        self._next_plan_times: dict[DriverName, float] = {}
        self._catalog.mirror.subscribe(CREATIONS, self._observe_creation)

    def is_open(self, record: OperationRecord) -> bool:
        return super().is_open(record) and record.is_automatic

    async def run(self) -> None:
        while self._settings.rebalancer_enabled:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            if not self._may_start_operation():
                self._imbalanced_since.clear()
                self._context.core.engine.clear_failure("rebalancer", "region")
                continue
            try:
                if any([await self._needs_moves(d) for d in self._context.list_drivers()]):
                    await self._start_operation()
            except TRANSIENT_ERRORS:
                pass
            except Exception as error:  # Exiting would stop every orchestrator in turn.
                log_failure(error)
                self._context.core.engine.record_failure("rebalancer", "region", error)
            else:
                self._context.core.engine.clear_failure("rebalancer", "region")

    async def run_step(self, record: OperationRecord) -> None:
        context = self._context
        options = MoveOptions(
            record.id, Priority.REBALANCE, guard_keys=[ALLOWANCE], guard=self._use_allowance
        )
        for driver in context.list_drivers():
            cooldown_seconds = self._settings.rebalancer_cooldown_seconds
            plan_moves = partial(self._plan_moves, driver)
            await context.rounds.run_round(driver, plan_moves, options, cooldown_seconds)
        await context.waiter.wait_for_running_moves(record.id)
        await conclude_state(self._catalog, record, OperationState.SUCCEEDED)

    def _observe_creation(self, _: str, previous: CreationRecord | None, __: object) -> None:
        if previous is not None and _is_seeding(previous):
            self._imbalanced_since.clear()

    def _is_rebalancing(self) -> bool:
        return any(
            isinstance(record.spec, RebalanceSpec) and not record.state.is_final
            for record in self._context.operations.values()
        )

    def _may_start_operation(self) -> bool:
        is_paused = self._fleet.region.moves_paused_reason or describe_window_wait(
            self._context.core, RebalanceSpec()
        )
        is_seeding = any(map(_is_seeding, self._catalog.mirror.get_records(CREATIONS).values()))
        return self._context.is_scheduling() and not (is_paused or is_seeding)

    async def _needs_moves(self, driver: DriverName) -> bool:
        """Whether an imbalance has lasted long enough, and a plan can reduce it.

        Beside an open rebalance, which one slow move can prolong, only file pressure counts.
        """
        context, settings, now = self._context, self._settings, asyncio.get_running_loop().time()
        fleet = context.reported.build_fleet(driver)
        is_rebalancing = self._is_rebalancing()
        if is_rebalancing and not has_file_pressure(fleet, settings.rebalancer_dead_band):
            self._imbalanced_since.pop(driver, None)
            return False
        previous = self._imbalanced_since.get(driver, {})
        names = list_imbalanced_servers(fleet, settings.rebalancer_dead_band)
        since = self._imbalanced_since[driver] = {name: previous.get(name, now) for name in names}
        sustain_seconds = settings.rebalancer_sustain_seconds
        if any(record.state is OperationState.RUNNING for record in context.operations.values()):
            sustain_seconds *= BUSY_SUSTAIN_FACTOR
        imbalance_seconds = now - min(since.values(), default=math.inf)
        if now < self._next_plan_times.get(driver, now):
            return False
        self._is_sustained[driver] = imbalance_seconds >= sustain_seconds and not is_rebalancing
        if self._is_sustained[driver]:
            since.clear()
        elif imbalance_seconds <= 0 or not has_file_pressure(fleet, settings.rebalancer_dead_band):
            return False
        snapshot = await context.reader.take_snapshot(driver, settings.rebalancer_cooldown_seconds)
        plan = await context.reader.run_planning(snapshot, self._plan_moves(driver, snapshot))
        if not plan.moves:
            delay_seconds = snapshot.read_tenant_count / _FRUITLESS_READ_RATE
            self._next_plan_times[driver] = asyncio.get_running_loop().time() + delay_seconds
        return bool(plan.moves)

    def _plan_moves(self, driver: DriverName, snapshot: PlanningSnapshot) -> Planning[Plan]:
        context = self._context
        wall_time = context.core.environment.get_wall_time()
        counts = _list_recent_counts(self._catalog.mirror.get_record(ALLOWANCE), wall_time)
        snapshot.constraints.delayed.update(dict.fromkeys(snapshot.constraints.failed_targets))
        return plan_continuous_round(
            snapshot.fleet,
            snapshot.constraints,
            context.get_campaign_stages(),
            dead_band=self._settings.rebalancer_dead_band,
            daily_move_allowance=self._settings.daily_move_allowance,
            used_move_count=sum(counts.values()),
            is_sustained=self._is_sustained.get(driver, False),
        )

    async def _start_operation(self) -> None:
        core = self._context.core
        record = OperationRecord(
            id=core.generate_id("auto"),
            spec=RebalanceSpec(),
            created_at=core.environment.get_wall_time(),
            is_automatic=True,
        )
        await self._catalog.transact(
            [], lambda transaction: transaction.put(OPERATIONS[record.id], record)
        )

    def _use_allowance(self, transaction: RecordTransaction, _: OperationRecord) -> None:
        allowance = self._settings.daily_move_allowance
        counts = _list_recent_counts(transaction.get(ALLOWANCE), transaction.wall_time)
        if sum(counts.values()) >= allowance:
            raise RefusedError(f"daily_move_allowance={allowance} is used up")
        hour = int(transaction.wall_time // _SECONDS_PER_HOUR)
        counts[hour] = counts.get(hour, 0) + 1
        transaction.put(ALLOWANCE, AllowanceRecord(move_counts=counts))
