"""What the workflows of operations share."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.records import MoveRecord
from tenantshift.catalog.tables import RecordT
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.admin.attempts import transact_unless_repeated
from tenantshift.orchestrator.core import Core
from tenantshift.orchestrator.engine import Workflow
from tenantshift.orchestrator.leases import MOVE_SHARD
from tenantshift.orchestrator.operations.move_history import MoveHistory
from tenantshift.orchestrator.operations.records import (
    OPERATIONS,
    OperationRecord,
    set_operation_state,
)
from tenantshift.orchestrator.operations.scheduler import (
    POLL_INTERVAL_SECONDS,
    MoveOptions,
    MoveScheduler,
    OperationQueue,
)
from tenantshift.orchestrator.operations.snapshot import (
    MAX_MEASURED_TENANTS,
    UNPUBLISHED_PHASES,
    Snapshot,
    SnapshotReader,
    SourceTenants,
)
from tenantshift.orchestrator.operations.targets import TargetCache, Targets
from tenantshift.planner.campaign import Stage
from tenantshift.planner.fleet import Plan
from tenantshift.planner.steps import Planning
from tenantshift.protocol.admin import OperationState, RebuildSpec, RequestAttempt
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.types import DriverName

BLOCKED_RETRY_SECONDS = 2.0
MIN_PLAN_LIFETIME_SECONDS = 60.0
# Each attempt reads the usage of tenants from their servers, at most this many per second.
_BLOCKED_READ_RATE = 1_000


@dataclass(frozen=True)
class RoundResult:
    """`blocked_reason` is set only if no move started."""

    planned_count: int
    admitted_tenants: list[str]
    blocked_reason: str | None
    is_delayed: bool


class OperationContext:
    def __init__(self, core: Core) -> None:
        self.core = core
        self.started_at = asyncio.get_running_loop().time()  # of the catalog session
        self.operations = core.catalog.mirror.get_records(OPERATIONS)
        self.history = MoveHistory(core.catalog.mirror)
        self.scheduler = MoveScheduler(core, self.history)
        self.reader = SnapshotReader(core, self.history, self.scheduler.list_queued_moves)
        # Each plan must see the moves of the previous one, or both count on the same capacity.
        self._planning_lock = asyncio.Lock()
        self._targets = TargetCache(core, self.history.failures)
        self._blockers: dict[str, dict[str, str]] = {}
        core.catalog.mirror.subscribe(OPERATIONS, self._observe_operation)

    def is_scheduling(self) -> bool:
        """Whether this orchestrator runs the region's `SchedulingWorkflow`s."""
        servers = list(self.core.fleet.servers)
        return bool(servers) and self.core.leases.is_owner(MOVE_SHARD, servers)

    def get_campaign_stages(self) -> dict[str, Stage]:
        """Return the stage of each server in an unfinished campaign."""
        return {
            name: stage
            for record in self.operations.values()
            if isinstance(record.spec, RebuildSpec) and not record.state.is_final
            for name, stage in record.stages.items()
            if stage is not Stage.DONE
        }

    def list_drivers(self, servers: Sequence[str] = ()) -> list[DriverName]:
        """Return the drivers of `servers`, or of all. Tenants never move between drivers."""
        records = self.core.fleet.servers
        return sorted({records[name].driver for name in servers or records if name in records})

    async def set_state(
        self,
        operation_id: str,
        state: OperationState,
        reason: str | None = None,
        attempt: RequestAttempt | None = None,
    ) -> None:
        change = partial(set_operation_state, operation_id=operation_id, state=state, reason=reason)
        await transact_unless_repeated(
            self.core.catalog, attempt, [OPERATIONS[operation_id]], change
        )

    async def conclude_state(
        self,
        record: OperationRecord,
        state: OperationState,
        reason: str | None = None,
    ) -> None:
        """Set a state that a workflow derived from `record`, unless `record` is out of date."""

        def change_state(transaction: RecordTransaction) -> None:
            if transaction.get(OPERATIONS[record.id]) == record:
                set_operation_state(transaction, record.id, state, reason)

        await self.core.catalog.transact([OPERATIONS[record.id]], change_state)

    async def run_round(
        self,
        driver: DriverName,
        plan_moves: Callable[[Snapshot], Planning[Plan]],
        options: MoveOptions,
        cooldown_seconds: float = 0.0,
        source: SourceTenants | None = None,
    ) -> RoundResult:
        """Plan, then wait until the moves have started or the fleet has changed under the plan."""
        async with self._planning_lock:
            snapshot = await self.reader.take_snapshot(driver, cooldown_seconds, source)
            record = self.operations.get(options.operation_id)
            if record and record.allows_downgrade:
                snapshot.fleet.allow_downgrades()
            self._targets.invalidate()
            targets = self._targets.get_targets()
            plan = await self.reader.run_planning(snapshot, plan_moves(snapshot))
        options = replace(options, write_rates=snapshot.write_rates)
        del snapshot  # It holds many inventories, and the wait can be long.
        with self.scheduler.enqueue_moves(plan.moves, options) as queue:
            queue.alternatives = plan.alternatives
            await self.core.catalog.prefetch_records([PLACEMENTS[move.tenant] for move in queue])
            await self._wait_for_queue(queue, plan, targets)
        refusal = str(queue.last_refusal) if queue.last_refusal else None
        blocked_reason = None if queue.admitted_tenants else plan.blocked_reason or refusal
        return RoundResult(len(plan.moves), queue.admitted_tenants, blocked_reason, plan.is_delayed)

    def is_planning(self) -> bool:
        return self._planning_lock.locked()

    def set_blocker(self, operation_id: str, subject: str, reason: str | None) -> None:
        """Record why the part of an operation that concerns `subject` cannot advance."""
        if reason is None:
            self._blockers.get(operation_id, {}).pop(subject, None)
        elif operation_id in self.operations:
            self._blockers.setdefault(operation_id, {})[subject] = reason

    @contextlib.contextmanager
    def report_errors(self, operation_id: str, subject: str) -> Iterator[None]:
        """Show an error of the block as a blocker, until a later attempt succeeds."""
        try:
            yield
        except TenantshiftError as error:
            self.set_blocker(operation_id, subject, str(error))
            raise
        self.set_blocker(operation_id, subject, None)

    def has_blocker(self, operation_id: str, subject: str) -> bool:
        return subject in self._blockers.get(operation_id, {})

    def get_blocker(self, operation_id: str) -> str | None:
        return next(iter(self._blockers.get(operation_id, {}).values()), None)

    def compute_retry_seconds(self) -> float:
        """Return how long a blocked operation waits between attempts."""
        view = self.core.fleet
        tenant_count = sum(view.get_ledger(name).placement_count for name in view.servers)
        read_count = min(tenant_count, MAX_MEASURED_TENANTS)
        return max(BLOCKED_RETRY_SECONDS, read_count / _BLOCKED_READ_RATE)

    async def wait_before_retry(self, is_resolved: Callable[[], bool] = lambda: False) -> None:
        """Return when a blocked operation should try again, at the latest when targets change.

        The end of a failed tenant's delay also ends the wait.
        """
        failures, get_time = self.history.failures, asyncio.get_running_loop().time

        def read_conditions() -> tuple[Targets, list[str]]:
            tenants = failures.list_failed_tenants()
            delayed = [name for name in tenants if failures.find_tenant_delay(name, get_time())]
            return self._targets.get_targets(), delayed

        conditions = read_conditions()
        for _ in range(round(self.compute_retry_seconds() / POLL_INTERVAL_SECONDS)):
            if read_conditions() == conditions:
                await self.wait_until(is_resolved, POLL_INTERVAL_SECONDS)

    async def wait_while_quarantined(self, record: OperationRecord) -> bool:
        """If one of the operation's servers is quarantined, report that, wait and return True."""
        for name, stage in record.stages.items():
            server = self.core.fleet.servers.get(name)
            if server and server.quarantine_reason and stage is not Stage.DONE:
                reason = f"server {name} is quarantined: {server.quarantine_reason}"
                self.set_blocker(record.id, "quarantine", reason)
                await self.wait_before_retry()
                return True
        self.set_blocker(record.id, "quarantine", None)
        return False

    async def wait_until(self, predicate: Callable[[], bool], timeout_seconds: float) -> None:
        """Return when `predicate` holds for the mirror, or after `timeout_seconds`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self.core.catalog.mirror.wait_until(predicate)

    def list_open_move_ids(self, operation_id: str) -> list[str]:
        open_moves = self.core.fleet.open_moves
        return [move.id for move in open_moves.values() if move.operation_id == operation_id]

    async def wait_for_open_moves(self, operation_id: str) -> None:
        open_moves, move_ids = self.core.fleet.open_moves, self.list_open_move_ids(operation_id)
        await self.core.catalog.mirror.wait_until(lambda: open_moves.keys().isdisjoint(move_ids))

    async def wait_for_running_moves(self, operation_id: str) -> None:
        move_ids = self.list_open_move_ids(operation_id)
        while self.has_running_moves(move_ids):
            await self.wait_until(
                lambda: not self.has_running_moves(move_ids), POLL_INTERVAL_SECONDS
            )

    def has_running_moves(self, move_ids: list[str]) -> bool:
        """Ignores the moves whose cleanup waits for a server that is down."""
        return any(
            move.phase in UNPUBLISHED_PHASES or not self.find_unavailable_server(move)
            for move in filter(None, map(self.core.fleet.open_moves.get, move_ids))
        )

    def find_unavailable_server(self, move: MoveRecord) -> str | None:
        view = self.core.fleet
        servers = filter(None, map(view.servers.get, (move.source, move.target)))
        return next((server.name for server in servers if not view.is_available(server)), None)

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

    def _observe_operation(
        self, operation_id: str, previous: OperationRecord | None, record: OperationRecord | None
    ) -> None:
        if previous is not None and (record is None or record.state is not previous.state):
            self._blockers.pop(operation_id, None)


class SchedulingWorkflow(Workflow[RecordT]):
    """Runs on the one orchestrator that schedules the region's moves."""

    def __init__(self, context: OperationContext) -> None:
        self._context = context
        self._catalog = context.core.catalog
        self._fleet = context.core.fleet

    def get_shard(self, record: RecordT) -> str:
        return MOVE_SHARD

    def get_servers(self, record: RecordT) -> Sequence[str]:
        """Every such workflow names all servers, so all of them have the same owner."""
        return list(self._fleet.servers)


class OperationWorkflow(SchedulingWorkflow[OperationRecord]):
    """Runs while an operation with one of `spec_types` is neither paused nor finished."""

    kind = "operation"
    table = OPERATIONS
    spec_types: tuple[type, ...]

    def is_open(self, record: OperationRecord) -> bool:
        return record.state is OperationState.RUNNING and isinstance(record.spec, self.spec_types)
