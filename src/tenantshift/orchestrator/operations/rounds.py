"""One round of an operation: take a snapshot, plan, and queue the moves until they start."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, replace

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
)
from tenantshift.orchestrator.operations.scheduler import (
    MoveOptions,
    MoveScheduler,
    OperationQueue,
)
from tenantshift.orchestrator.operations.snapshot import (
    PlanningSnapshot,
    SnapshotReader,
    SourceTenants,
)
from tenantshift.orchestrator.operations.staging_records import (
    STAGINGS,
    StagingRecord,
    get_staging_keys,
    open_staging,
)
from tenantshift.orchestrator.operations.targets import TargetCache, Targets
from tenantshift.planner.chains import list_staging_targets
from tenantshift.planner.dispatch import reduce_allowances
from tenantshift.planner.fleet import Plan
from tenantshift.planner.steps import Planning
from tenantshift.protocol.admin import RebalanceSpec
from tenantshift.protocol.types import DriverName

MIN_PLAN_LIFETIME_SECONDS = 60.0
MAX_REBALANCE_LOCK_SECONDS = 1.0

_Planner = tuple[str, str | None]
"""An operation's ID, and the server that it drains in this round."""


@dataclass(frozen=True)
class RoundResult:
    """`blocked_reason` is set only if no move started."""

    planned_count: int
    admitted_tenants: list[str]
    blocked_reason: str | None
    is_delayed: bool
    is_plan_blocked: bool  # by the tenants or the capacity, unlike a refusal or an outage


class RoundRunner:
    def __init__(
        self,
        core: OrchestratorCore,
        reader: SnapshotReader,
        scheduler: MoveScheduler,
        targets: TargetCache,
    ) -> None:
        self._core = core
        self._operations = core.catalog.mirror.get_records(OPERATIONS)
        self._reader = reader
        self._scheduler = scheduler
        self._targets = targets
        # Each plan must see the moves of the previous one, or both count on the same capacity.
        self._planning_lock = asyncio.Lock()
        self._planners: list[_Planner] = []
        self._stagings = core.catalog.mirror.get_records(STAGINGS)

    async def run_round(
        self,
        driver: DriverName,
        plan_moves: Callable[[PlanningSnapshot], Planning[Plan]],
        options: MoveOptions,
        cooldown_seconds: float = 0.0,
        source: SourceTenants | None = None,
        drained_server: str | None = None,
    ) -> RoundResult:
        """Plan, then wait until the moves have started or the fleet has changed under the plan.

        Except in a rebalance, an empty server that gets several moves stages them.
        """
        record = self._operations.get(options.operation_id)
        is_rebalance = record is not None and isinstance(record.spec, RebalanceSpec)
        planner = options.operation_id, drained_server
        async with self._hold_planning_lock(planner, is_preemptible=is_rebalance):
            snapshot = await self._reader.take_snapshot(driver, cooldown_seconds, source)
            if record and record.allows_downgrade:
                snapshot.fleet.allow_downgrades()
            own_targets = (s.target for s in self._stagings.values() if s.is_open_to(*planner))
            snapshot.fleet.is_reserved &= ~snapshot.fleet.build_mask(own_targets)
            self._targets.invalidate()
            targets = self._targets.get_targets()
            plan = await self._reader.run_planning(snapshot, plan_moves(snapshot))
            for target in () if is_rebalance else list_staging_targets(snapshot.fleet, plan.moves):
                await self._open_staging(target, options.operation_id)
        options = replace(options, write_rates=snapshot.write_rates)
        del snapshot  # It holds many inventories, and the wait can be long.
        with self._scheduler.enqueue_moves(plan.moves, options) as queue:
            reduce_allowances(self._scheduler.queues, plan)
            queue.alternatives = plan.alternatives
            await self._core.catalog.prefetch_records([PLACEMENTS[move.tenant] for move in queue])
            await self._wait_for_queue(queue, plan, targets)
        refusal = str(queue.last_refusal) if queue.last_refusal else None
        blocked_reason = None if queue.admitted_tenants else plan.blocked_reason or refusal
        is_plan_blocked = bool(plan.blocked_reason) and not plan.is_delayed
        return RoundResult(
            len(plan.moves),
            queue.admitted_tenants,
            blocked_reason,
            plan.is_delayed,
            is_plan_blocked,
        )

    async def _open_staging(self, target: str, operation_id: str) -> None:
        def open_record(transaction: RecordTransaction) -> None:
            operation = transaction.get(OPERATIONS[operation_id])
            if operation is not None and not operation.state.is_final:
                open_staging(transaction, target, operation_id)

        if target not in self._stagings:
            keys = [OPERATIONS[operation_id], *get_staging_keys(target)]
            await self._core.catalog.transact(keys, open_record)

    @contextlib.asynccontextmanager
    async def _hold_planning_lock(
        self, planner: _Planner, *, is_preemptible: bool
    ) -> AsyncIterator[None]:
        """A preemptible holder continues without the lock after `MAX_REBALANCE_LOCK_SECONDS`.

        The rebalance of a large region may read every tenant, and no drain could start meanwhile.
        If both then count on the same capacity, admission refuses the excess.
        """
        with contextlib.ExitStack() as release:
            self._planners.append(planner)
            release.callback(self._planners.remove, planner)
            await self._planning_lock.acquire()
            release.callback(self._planning_lock.release)
            if is_preemptible:
                loop = asyncio.get_running_loop()
                release.callback(loop.call_later(MAX_REBALANCE_LOCK_SECONDS, release.close).cancel)
            yield

    def is_planning(self) -> bool:
        return self._planning_lock.locked()

    def is_planning_for(self, staging: StagingRecord) -> bool:
        """Whether a plan that may use the target of `staging` is being made, or waits its turn."""
        return any(staging.is_open_to(*planner) for planner in self._planners)

    async def _wait_for_queue(self, queue: OperationQueue, plan: Plan, assumed: Targets) -> None:
        """Give up the plan at once if one of its targets changes, and later if another does.

        A plan that waits is also given up later, so that the tenants which it omits get a turn.
        No other server is better than a staging target, and in a large region one always changes.
        """
        loop, used_targets = asyncio.get_running_loop(), {move.target for move in plan.moves}
        review_time = loop.time() + MIN_PLAN_LIFETIME_SECONDS
        current, admitted_count = assumed, 0

        def is_obsolete() -> bool:
            nonlocal current, admitted_count, review_time
            previous, current = current, self._targets.get_targets()
            if loop.time() >= review_time:
                has_alternative = current != assumed and any(
                    move.target not in self._stagings for move in queue
                )
                if has_alternative or admitted_count == len(queue.admitted_tenants):
                    return True
                admitted_count = len(queue.admitted_tenants)
                review_time += MIN_PLAN_LIFETIME_SECONDS
            return current is not previous and any(
                current.get(name) != assumed.get(name, ()) for name in used_targets
            )

        await queue.wait_until_finished(is_obsolete)
