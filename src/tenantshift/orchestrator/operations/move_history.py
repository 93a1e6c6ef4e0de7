"""What recent moves say about tenants and servers. Lost on restart, which only costs efficiency."""

import asyncio
from collections import Counter

from tenantshift.catalog.keys import OPEN_MOVES, SERVERS
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.records import MoveRecord, ServerRecord
from tenantshift.orchestrator.core.operation_records import OPERATIONS, OperationRecord
from tenantshift.orchestrator.operations.load_estimates import LoadEstimates
from tenantshift.planner.failures import FailedMove, FailurePolicy
from tenantshift.protocol.admin import MoveSpec, OperationState
from tenantshift.protocol.types import MovePhase


class MoveHistory:
    def __init__(self, mirror: Mirror) -> None:
        self.loads = LoadEstimates()
        self._operations = mirror.get_records(OPERATIONS)
        self._servers = mirror.get_records(SERVERS)
        self.failures = FailurePolicy()
        self.rollback_counts: Counter[str | None] = Counter()  # by operation
        self._loop = asyncio.get_running_loop()
        self.last_move_times: dict[str, float] = {}
        """By server: when one of its moves last changed."""
        mirror.subscribe(OPERATIONS, self._observe_operation)
        mirror.subscribe(OPEN_MOVES, self._observe_move)
        mirror.subscribe(SERVERS, self._observe_server)

    def _observe_server(
        self, name: str, previous: ServerRecord | None, server: ServerRecord | None
    ) -> None:
        if previous and (
            server is None or _get_primary_order(server) != _get_primary_order(previous)
        ):
            self.failures.forget_server(name)

    def _observe_operation(
        self, operation_id: str, previous: OperationRecord | None, record: OperationRecord | None
    ) -> None:
        if record is None:
            self.rollback_counts.pop(operation_id, None)
            return
        has_started = previous is None or previous.state is not OperationState.RUNNING
        is_retrying = not (record.is_automatic or isinstance(record.spec, MoveSpec))
        if has_started and is_retrying and record.state is OperationState.RUNNING:
            self.failures.end_delays()  # The operator may have repaired the cause.

    def _observe_move(self, _: str, previous: MoveRecord | None, move: MoveRecord | None) -> None:
        if move is None or (previous is not None and previous.phase is move.phase):
            return
        now = self._loop.time()
        self.last_move_times[move.source] = self.last_move_times[move.target] = now
        run_times = [event.time for event in move.events if event.name == MovePhase.COPYING]
        is_staged = previous is not None and previous.phase is MovePhase.STAGED
        run_seconds = (
            0.0 if is_staged else move.events[-1].time - max(run_times, default=move.started_at)
        )
        started_at = now - max(run_seconds, 0.0)
        if move.phase is MovePhase.PUBLISHED:
            self.failures.record_success(move.tenant, move.source, move.target, started_at)
        elif move.phase is MovePhase.ABORTED and self._is_retried(move):
            self.rollback_counts[move.operation_id] += 1
            self.failures.record_failure(
                FailedMove(
                    move.tenant,
                    move.source,
                    move.target,
                    move.strategy,
                    move.failure_cause,
                    move.abort_reason or "",
                    started_at,
                    now,
                    move.operation_id,
                )
            )

    def _is_retried(self, move: MoveRecord) -> bool:
        """A manual move is not retried, nor one that the end of its operation has cancelled.

        One whose target has lost its staged copies is retried at once.
        """
        target = self._servers.get(move.target)
        if target is not None and target.incarnation != move.target_incarnation:
            return False
        record = self._operations.get(move.operation_id or "")
        return not (record is None or record.state.is_final or isinstance(record.spec, MoveSpec))


def _get_primary_order(server: ServerRecord) -> tuple[int, int]:
    return server.incarnation, server.configuration.generation
