"""Admits queued moves as soon as their slots are free.

Queues are in memory and slot counts come from the mirror, so both may be wrong. The admission
transaction decides, and it also checks that the move's operation is still running.
"""

import asyncio
import contextlib
import functools
import heapq
import itertools
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from tenantshift.catalog.admission import (
    AdmissionError,
    Constraint,
    MoveRequest,
)
from tenantshift.catalog.keys import CAPACITIES, REGION, SERVERS
from tenantshift.catalog.tables import AnyKey, Table
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import (
    OPERATIONS,
    OperationRecord,
    OperationStoppedError,
    read_running_operation,
)
from tenantshift.orchestrator.core.windows import describe_window_wait
from tenantshift.orchestrator.operations.host_limits import HostLimits
from tenantshift.orchestrator.operations.move_gates import MoveGates
from tenantshift.orchestrator.operations.move_history import MoveHistory
from tenantshift.orchestrator.operations.queued_moves import QueuedMoves
from tenantshift.orchestrator.operations.staging_records import STAGINGS, StagingPhase
from tenantshift.orchestrator.workflows.moves import start_move
from tenantshift.planner.dispatch import (
    HostSlots,
    MoveQueue,
    Priority,
    ServerSlots,
    SlotTable,
    dispatch_moves,
)
from tenantshift.planner.fleet import PlannedMove
from tenantshift.protocol.admin import OperationState
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.types import Footprint, Strategy

# Heartbeats are not catalog changes, so a server's availability is polled.
POLL_INTERVAL_SECONDS = 0.5
# A pass examines every plan and every source of manual moves. Costly passes are spaced.
PASS_SECONDS_PER_PLAN = 0.001
PASS_SECONDS_PER_MANUAL_SOURCE = 0.0001
MAX_UNPACED_PASS_SECONDS = 0.016

_TEMPORARY_CONSTRAINTS = (
    Constraint.INBOUND_MOVES,
    Constraint.OUTBOUND_MOVES,
    Constraint.MOVES_PAUSED,
)


@dataclass(frozen=True)
class MoveOptions:
    """`guard` runs in the admission transaction, may read `guard_keys`, and may refuse."""

    operation_id: str
    priority: Priority
    strategy: Strategy = Strategy.AUTO
    write_rates: Mapping[str, float] = field(default_factory=dict)
    guard_keys: Sequence[AnyKey] = ()
    guard: Callable[[RecordTransaction, OperationRecord], None] = lambda *_: None


class OperationQueue(MoveQueue):
    """The moves of one plan. A move that admission refuses is dropped, and the owner replans."""

    def __init__(self, options: MoveOptions) -> None:
        super().__init__(options.priority)
        self.options = options
        self.admitting: list[PlannedMove] = []
        self.admitted_tenants: list[str] = []
        self.last_refusal: TenantshiftError | None = None
        self.finished = asyncio.Event()

    async def wait_until_finished(
        self, is_obsolete: Callable[[], bool], poll_seconds: float = POLL_INTERVAL_SECONDS
    ) -> None:
        """Return when each move was admitted or dropped, or when `is_obsolete()`."""
        while not (self.finished.is_set() or is_obsolete()):
            await wait_for_event(self.finished, poll_seconds)


async def wait_for_event(event: asyncio.Event, timeout_seconds: float | None) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()


class _LazySlots(dict[str, ServerSlots]):
    def __init__(self, count_slots: Callable[[str], ServerSlots]) -> None:
        self._count_slots = count_slots

    def __missing__(self, server: str) -> ServerSlots:
        return self.setdefault(server, self._count_slots(server))


class _ManualQueues:
    """The queues of `move` operations by source and target, so a pass need not examine each."""

    def __init__(self) -> None:
        self.by_source: dict[str, dict[str, dict[OperationQueue, None]]] = {}

    @contextlib.contextmanager
    def hold_queue(self, queue: OperationQueue, source: str, target: str) -> Iterator[None]:
        by_target = self.by_source.setdefault(source, {})
        by_target.setdefault(target, {})[queue] = None
        try:
            yield
        finally:
            del by_target[target][queue]
            if not by_target[target]:
                del by_target[target]
            if not by_target:
                del self.by_source[source]

    def iterate_candidates(
        self, slots: SlotTable, is_ready: Callable[[OperationQueue], bool]
    ) -> Iterator[OperationQueue]:
        """Yield the oldest ready queues of each pair of servers, as many as it has free slots."""
        for source, by_target in self.by_source.items():
            if (outbound_count := slots[source].free_outbound_count) > 0:
                for target, queues in by_target.items():
                    count = max(min(outbound_count, slots[target].free_inbound_count), 0)
                    yield from itertools.islice(filter(is_ready, queues), count)


class MoveScheduler:
    def __init__(self, core: OrchestratorCore, history: MoveHistory) -> None:
        self._core = core
        self._history = history
        self.gates = MoveGates(core, history.failures)
        self.hosts = HostLimits(core)
        self._operations = core.catalog.mirror.get_records(OPERATIONS)
        self._stagings = core.catalog.mirror.get_records(STAGINGS)
        self._admitting_inbound: Counter[str] = Counter()
        self._admitting_outbound: Counter[str] = Counter()
        self._has_changes = Wakeup()
        self.queues: dict[OperationQueue, None] = {}
        self._plan_queues: dict[OperationQueue, None] = {}
        self._manual_queues = _ManualQueues()
        self.queued = QueuedMoves()
        tables: list[Table[Any]] = [CAPACITIES, SERVERS, OPERATIONS, REGION.table]
        for table in tables:
            core.catalog.mirror.subscribe(table, lambda *_: self._has_changes.notify())
        core.pending_releases.subscribe(self._has_changes.notify)

    @contextlib.contextmanager
    def enqueue_moves(
        self, moves: Sequence[PlannedMove], options: MoveOptions
    ) -> Iterator[OperationQueue]:
        """Queue `moves`. Those that have not started when the block ends are discarded."""
        queue = OperationQueue(options)
        queue.add_moves(moves, asyncio.get_running_loop().time())
        with contextlib.ExitStack() as cleanup:
            self.queues[queue] = None
            cleanup.callback(self.queues.pop, queue)
            for planned in moves:
                self.queued.put_move(queue, planned)
            cleanup.callback(self.queued.remove_queue, queue)
            if options.priority is Priority.MANUAL:
                (move,) = moves
                cleanup.enter_context(
                    self._manual_queues.hold_queue(queue, move.source, move.target)
                )
            else:
                self._plan_queues[queue] = None
                cleanup.callback(self._plan_queues.pop, queue)
            self._update_queue(queue)
            yield queue

    def end_longest_drain_plans(self, operation_id: str, count: int) -> bool:
        """Make the advancing drains with the most queued work plan again, if there are any."""
        view = self._core.fleet
        sources = {
            move.source
            for move in view.running_moves.values()
            if move.operation_id == operation_id and not view.describe_stall(move)
        }
        queues = [
            queue
            for queue in self._plan_queues
            if (queue.options.operation_id, queue.priority) == (operation_id, Priority.DRAIN)
            and any(move.source in sources for move in itertools.islice(queue, 1))
        ]
        for queue in heapq.nlargest(count, queues, OperationQueue.compute_total_cost):
            queue.finished.set()
        return bool(queues)

    def explain_wait(
        self,
        operation_id: str,
        source: str,
        target: str,
        *,
        obeys_delays: bool = True,
        is_cutover: bool = False,
    ) -> str | None:
        """Name what keeps a queued move from starting."""
        view = self._core.fleet
        if reason := view.describe_pause():
            return f"the region's moves are paused: {reason}"
        if not self.is_running(operation_id):
            return self.describe_window_wait(operation_id) or "the operation is paused"
        reason = self.gates.explain_wait(source, target, obeys_delays=obeys_delays)
        return reason or self.hosts.explain_wait(source, target, is_cutover=is_cutover)

    def list_stalled_tenants(self, source: str) -> set[str]:
        """Return the tenants of `source` whose queued moves wait for more than a running move."""
        if source not in self.queued.by_source:
            return set()
        is_running = functools.cache(self.is_running)
        accepts_moves = functools.cache(self.gates.accepts_moves)
        manual_queues = self._manual_queues.by_source.get(source, {}).values()
        return {
            move.tenant
            for queue in itertools.chain(self._plan_queues, *manual_queues)
            for move in self.queued.iterate_moves_from(queue, source)
            if not (is_running(queue.options.operation_id) and accepts_moves(move.target))
        }

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._has_changes.wait(POLL_INTERVAL_SECONDS if self.queues else None)
                for queue, move in self._select_moves():
                    queue.admitting.append(move)
                    self.queued.put_move(queue, move)  # The dispatch may have changed its target.
                    self._admitting_outbound[move.source] += 1
                    self._admitting_inbound[move.target] += 1
                    self.hosts.count_admission(move.source, move.target, 1)
                    tasks.create_task(self._start_move(queue, move))
                seconds = len(self._plan_queues) * PASS_SECONDS_PER_PLAN
                seconds += len(self._manual_queues.by_source) * PASS_SECONDS_PER_MANUAL_SOURCE
                if seconds > MAX_UNPACED_PASS_SECONDS:
                    await asyncio.sleep(seconds - MAX_UNPACED_PASS_SECONDS)

    def _select_moves(self) -> list[tuple[OperationQueue, PlannedMove]]:
        if self._core.fleet.describe_pause():
            return []

        def is_ready(queue: OperationQueue) -> bool:
            return len(queue) > 0 and self.is_running(queue.options.operation_id)

        slots = _LazySlots(functools.partial(self._count_slots, {}))
        queues = [
            *self._manual_queues.iterate_candidates(slots, is_ready),
            *filter(is_ready, self._plan_queues),
        ]
        return dispatch_moves(queues, slots, asyncio.get_running_loop().time())

    def is_running(self, operation_id: str) -> bool:
        record = self._operations.get(operation_id)
        is_running = record is not None and record.state is OperationState.RUNNING
        return is_running and not self.describe_window_wait(operation_id)

    def describe_window_wait(self, operation_id: str) -> str | None:
        record = self._operations.get(operation_id)
        return describe_window_wait(self._core, record.spec) if record else None

    def _count_slots(self, slots_by_host: dict[str, HostSlots], name: str) -> ServerSlots:
        counts = self._admitting_inbound[name], self._admitting_outbound[name]
        slots = self.gates.count_slots(name, *counts)
        if host_limit := self.hosts.find_limit(name):
            host, limit = host_limit
            if host not in slots_by_host:
                slots_by_host[host] = HostSlots(limit - self.hosts.count_moves(host))
            slots.host = slots_by_host[host]
        return slots

    async def _start_move(self, queue: OperationQueue, move: PlannedMove) -> None:
        try:
            await self._admit_move(move, queue.options)
        except TenantshiftError as error:
            if is_temporary_refusal(error):
                queue.add_moves([move], asyncio.get_running_loop().time())
            else:
                queue.last_refusal = error
                self.queued.remove_move(queue, move.tenant)
        else:
            self.queued.remove_move(queue, move.tenant)
            queue.admitted_tenants.append(move.tenant)
            now = asyncio.get_running_loop().time()
            self._history.loads.remember_rate(move.tenant, move.request_rate, now)
        queue.admitting.remove(move)
        self._admitting_outbound[move.source] -= 1
        self._admitting_inbound[move.target] -= 1
        self.hosts.count_admission(move.source, move.target, -1)
        self._update_queue(queue)

    def _update_queue(self, queue: OperationQueue) -> None:
        if not (len(queue) or queue.admitting):
            queue.finished.set()
        self._has_changes.notify()

    async def _admit_move(self, move: PlannedMove, options: MoveOptions) -> None:
        staging = self._stagings.get(move.target)
        is_stage_only = (
            staging is not None
            and staging.phase is StagingPhase.COPYING
            and staging.operation_id == options.operation_id
        )

        def check_operation(transaction: RecordTransaction) -> None:
            options.guard(transaction, read_running_operation(transaction, options.operation_id))
            if is_stage_only and transaction.get(STAGINGS[move.target]) != staging:
                raise AdmissionError(Constraint.TARGET_STATE, f"{move.target} has stopped staging")

        keys = [OPERATIONS[options.operation_id], *options.guard_keys]
        keys += [STAGINGS[move.target]] * is_stage_only
        self.gates.check_disk_space(move)
        if options.priority is not Priority.MANUAL:  # It has no other target, so it waits.
            self.gates.check_standbys(move)
        record = self._operations.get(options.operation_id)
        if record and not record.allows_downgrade:
            self.gates.check_version(move)
        strategy = self._history.failures.get_next_strategy(move.tenant)
        request = replace(
            build_move_request(move, options),
            preferred_strategy=strategy,
            is_stage_only=is_stage_only,
            ends_blocking_sessions=record is not None and record.ends_blocking_sessions,
        )
        await start_move(self._core, request, keys, check_operation)


def build_move_request(move: PlannedMove, options: MoveOptions) -> MoveRequest:
    return MoveRequest(
        tenant=move.tenant,
        source=move.source,
        target=move.target,
        footprint=Footprint(move.file_count, move.size_bytes),
        write_rate=options.write_rates.get(move.tenant, 0.0),
        strategy=options.strategy,
        operation_id=options.operation_id,
    )


def is_temporary_refusal(error: TenantshiftError) -> bool:
    """Whether the move may stay queued: the scheduler itself notices when the refusal ends."""
    if isinstance(error, AdmissionError):
        return error.constraint in _TEMPORARY_CONSTRAINTS
    return isinstance(error, OperationStoppedError)
