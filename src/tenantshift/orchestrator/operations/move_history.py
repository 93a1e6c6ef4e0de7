"""What recent moves say about tenants and servers. Lost on restart, which only costs efficiency."""

import asyncio
import statistics
from collections import Counter, OrderedDict
from collections.abc import Mapping

from tenantshift.catalog.keys import OPEN_MOVES, SERVERS
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.records import MoveRecord, ServerRecord
from tenantshift.orchestrator.operations.records import OPERATIONS, OperationRecord
from tenantshift.planner.failures import FailedMove, FailurePolicy
from tenantshift.protocol.admin import MoveSpec, OperationState
from tenantshift.protocol.types import MovePhase

# A moved tenant's load average restarts on its target and includes the cutover's retries.
RATE_SETTLING_SECONDS = 120.0
_MIN_SAMPLED_RATE = 1.0
_MIN_SAMPLE_COUNT = 10


class MoveHistory:
    def __init__(self, mirror: Mirror) -> None:
        self._rates: OrderedDict[str, tuple[float, float]] = OrderedDict()
        self._stationary_rates: dict[str, float] = {}
        self._operations = mirror.get_records(OPERATIONS)
        self.failures = FailurePolicy()
        self.rollback_counts: Counter[str | None] = Counter()  # by operation
        self._loop = asyncio.get_running_loop()
        self.last_move_times: dict[str, float] = {}
        """By server: when one of its moves last changed."""
        mirror.subscribe(OPERATIONS, self._observe_operation)
        mirror.subscribe(OPEN_MOVES, self._observe_move)
        mirror.subscribe(SERVERS, self._observe_server)

    def remember_rate(self, tenant: str, request_rate: float) -> None:
        now = self._loop.time()
        self._rates[tenant] = (request_rate, now + RATE_SETTLING_SECONDS)
        self._rates.move_to_end(tenant)
        while next(iter(self._rates.values()))[1] < now:
            self._rates.popitem(last=False)

    def estimate_moved_rates(self, measured_rates: Mapping[str, float]) -> dict[str, float]:
        """Return the rates of recently moved tenants, given a new sample of tenants' rates.

        Each is the rate before the move, scaled by how the other tenants' load has changed since.
        """
        now, previous = self._loop.time(), self._stationary_rates
        moved = {tenant: entry for tenant, entry in self._rates.items() if entry[1] > now}
        current = {tenant: rate for tenant, rate in measured_rates.items() if tenant not in moved}
        ratios = [rate / previous[tenant] for tenant, rate in current.items() if tenant in previous]
        factor = statistics.median(ratios) if len(ratios) >= _MIN_SAMPLE_COUNT else 1.0
        self._stationary_rates = {
            t: rate for t, rate in current.items() if rate >= _MIN_SAMPLED_RATE
        }
        self._rates = OrderedDict(
            (tenant, (rate * factor, expiry)) for tenant, (rate, expiry) in moved.items()
        )
        return {tenant: rate for tenant, (rate, _) in self._rates.items()}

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
        started_at = now - max(move.events[-1].time - move.started_at, 0.0)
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
        """A manual move is not retried, nor one that the end of its operation has cancelled."""
        record = self._operations.get(move.operation_id or "")
        return not (record is None or record.state.is_final or isinstance(record.spec, MoveSpec))


def _get_primary_order(server: ServerRecord) -> tuple[int, int]:
    return server.incarnation, server.configuration.generation
