"""One round of an operation: take a snapshot, plan, and queue the moves until they start."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, replace

from tenantshift.catalog.keys import PLACEMENTS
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
from tenantshift.orchestrator.operations.targets import TargetCache, Targets
from tenantshift.planner.dispatch import reduce_allowances
from tenantshift.planner.fleet import Plan
from tenantshift.planner.steps import Planning
from tenantshift.protocol.admin import RebalanceSpec
from tenantshift.protocol.types import DriverName

MIN_PLAN_LIFETIME_SECONDS = 60.0
MAX_REBALANCE_LOCK_SECONDS = 1.0


@dataclass(frozen=True)
class RoundResult:
    """`blocked_reason` is set only if no move started."""

    planned_count: int
    admitted_tenants: list[str]
    blocked_reason: str | None
    is_delayed: bool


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

    async def run_round(
        self,
        driver: DriverName,
        plan_moves: Callable[[PlanningSnapshot], Planning[Plan]],
        options: MoveOptions,
        cooldown_seconds: float = 0.0,
        source: SourceTenants | None = None,
    ) -> RoundResult:
        """Plan, then wait until the moves have started or the fleet has changed under the plan."""
        record = self._operations.get(options.operation_id)
        is_rebalance = record is not None and isinstance(record.spec, RebalanceSpec)
        async with self._hold_planning_lock(is_preemptible=is_rebalance):
            snapshot = await self._reader.take_snapshot(driver, cooldown_seconds, source)
            if record and record.allows_downgrade:
                snapshot.fleet.allow_downgrades()
            self._targets.invalidate()
            targets = self._targets.get_targets()
            plan = await self._reader.run_planning(snapshot, plan_moves(snapshot))
        options = replace(options, write_rates=snapshot.write_rates)
        del snapshot  # It holds many inventories, and the wait can be long.
        with self._scheduler.enqueue_moves(plan.moves, options) as queue:
            reduce_allowances(self._scheduler.queues, plan)
            queue.alternatives = plan.alternatives
            await self._core.catalog.prefetch_records([PLACEMENTS[move.tenant] for move in queue])
            await self._wait_for_queue(queue, plan, targets)
        refusal = str(queue.last_refusal) if queue.last_refusal else None
        blocked_reason = None if queue.admitted_tenants else plan.blocked_reason or refusal
        return RoundResult(len(plan.moves), queue.admitted_tenants, blocked_reason, plan.is_delayed)

    @contextlib.asynccontextmanager
    async def _hold_planning_lock(self, *, is_preemptible: bool) -> AsyncIterator[None]:
        """A preemptible holder continues without the lock after `MAX_REBALANCE_LOCK_SECONDS`.

        The rebalance of a large region may read every tenant, and no drain could start meanwhile.
        If both then count on the same capacity, admission refuses the excess.
        """
        await self._planning_lock.acquire()
        with contextlib.ExitStack() as release:
            release.callback(self._planning_lock.release)
            if is_preemptible:
                loop = asyncio.get_running_loop()
                release.callback(loop.call_later(MAX_REBALANCE_LOCK_SECONDS, release.close).cancel)
            yield

    def is_planning(self) -> bool:
        return self._planning_lock.locked()

    async def _wait_for_queue(self, queue: OperationQueue, plan: Plan, assumed: Targets) -> None:
        """Give up the plan at once if one of its targets changes, and later if another does.

        A plan that waits is also given up later, so that the tenants which it omits get a turn.
        """
        loop, used_targets = asyncio.get_running_loop(), {move.target for move in plan.moves}
        review_time = loop.time() + MIN_PLAN_LIFETIME_SECONDS
        current, admitted_count = assumed, 0

        def is_obsolete() -> bool:
            nonlocal current, admitted_count, review_time
            previous, current = current, self._targets.get_targets()
            if loop.time() >= review_time:
                if current != assumed or admitted_count == len(queue.admitted_tenants):
                    return True
                admitted_count = len(queue.admitted_tenants)
                review_time += MIN_PLAN_LIFETIME_SECONDS
            return current is not previous and any(
                current.get(name) != assumed.get(name, ()) for name in used_targets
            )

        await queue.wait_until_finished(is_obsolete)
