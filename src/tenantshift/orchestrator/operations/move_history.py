"""What recent moves say about tenants and servers. Lost on restart, which only costs efficiency."""

import asyncio
import statistics
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Mapping
from typing import NamedTuple

from tenantshift.catalog.keys import OPEN_MOVES, SERVERS
from tenantshift.catalog.mirror import Mirror
from tenantshift.catalog.records import MoveRecord, ServerRecord
from tenantshift.protocol.types import MovePhase

# A moved tenant's load average restarts on its target and includes the cutover's retries.
RATE_SETTLING_SECONDS = 120.0
_MIN_SAMPLED_RATE = 1.0
_MIN_SAMPLE_COUNT = 10
ROLLBACK_WINDOW_SECONDS = 600.0
TARGET_AVOIDANCE_SECONDS = 120.0
# One crash rolls back every open move of a server once, which must not stop an operation.
MAX_ROLLBACKS_PER_TENANT = 5
MAX_CONSECUTIVE_ROLLBACKS = 100
# A failover rolls back a PostgreSQL move. Only this many suggest that the tenant causes them.
MAX_ROLLBACKS_WITH_FAILOVERS = 15
_FAILOVER_DETECTION_SECONDS = 10.0
_FIRST_RETRY_SECONDS = 0.5
_MAX_RETRY_DOUBLINGS = 6


class _Rollback(NamedTuple):
    time: float
    move: MoveRecord


class MoveHistory:
    def __init__(self, mirror: Mirror) -> None:
        self._rates: OrderedDict[str, tuple[float, float]] = OrderedDict()
        self._stationary_rates: dict[str, float] = {}
        self._rollbacks: deque[_Rollback] = deque(maxlen=10_000)
        self._last_success_time = 0.0
        self._loop = asyncio.get_running_loop()
        self.last_move_times: dict[str, float] = {}
        """By server: when one of its moves last changed."""
        self._failover_times: dict[str, deque[float]] = defaultdict(lambda: deque(maxlen=100))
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

    def list_rollbacks(
        self, operation_id: str, window_seconds: float = ROLLBACK_WINDOW_SECONDS
    ) -> list[MoveRecord]:
        start = self._loop.time() - window_seconds
        return [
            move
            for time, move in self._rollbacks
            if time >= start and move.operation_id == operation_id
        ]

    def list_failing_targets(self, operation_id: str, source: str) -> list[str]:
        """Return the targets to which one tenant of `source` has recently failed to move twice."""
        rollbacks = self.list_rollbacks(operation_id, TARGET_AVOIDANCE_SECONDS)
        counts = Counter((move.tenant, move.target) for move in rollbacks if move.source == source)
        return [target for (_, target), count in counts.items() if count > 1]

    def list_rolled_back_tenants(self) -> list[str]:
        start = self._loop.time() - ROLLBACK_WINDOW_SECONDS
        return [move.tenant for time, move in self._rollbacks if time >= start]

    def compute_retry_delay(self, operation_id: str) -> float:
        """Return the rest of a delay that doubles with each rollback of the last failed tenant."""
        tenants = [move.tenant for move in self.list_rollbacks(operation_id)]
        if not tenants:
            return 0.0
        last_time = next(t for t, move in reversed(self._rollbacks) if move.tenant == tenants[-1])
        doublings = min(tenants.count(tenants[-1]) - 1, _MAX_RETRY_DOUBLINGS)
        return max(last_time + _FIRST_RETRY_SECONDS * 2.0**doublings - self._loop.time(), 0.0)

    def describe_rollback_burst(self, operation_id: str) -> str | None:
        """Say why the operation should stop retrying, if it should."""
        start = self._loop.time() - ROLLBACK_WINDOW_SECONDS
        rollbacks = [entry for entry in self._rollbacks if entry.move.operation_id == operation_id]
        unexplained = [entry for entry in rollbacks if not self._overlaps_failover(entry)]
        for entries, limit in (
            (unexplained, MAX_ROLLBACKS_PER_TENANT),
            (rollbacks, MAX_ROLLBACKS_WITH_FAILOVERS),
        ):
            moves = [move for time, move in entries if time >= start]
            for tenant, count in Counter(move.tenant for move in moves).most_common(1):
                if count >= limit:
                    reason = next(m.abort_reason for m in reversed(moves) if m.tenant == tenant)
                    return f"{count} moves of tenant {tenant} rolled back; the last: {reason}"
        moves = [move for time, move in unexplained if time >= self._last_success_time]
        if len(moves) >= MAX_CONSECUTIVE_ROLLBACKS:
            return f"{len(moves)} moves in a row rolled back; the last: {moves[-1].abort_reason}"
        return None

    def _overlaps_failover(self, rollback: _Rollback) -> bool:
        move = rollback.move
        start = rollback.time - (move.events[-1].time - move.started_at)
        return any(
            start <= time <= rollback.time + _FAILOVER_DETECTION_SECONDS
            for server in (move.source, move.target)
            for time in self._failover_times.get(server, ())
        )

    def forget_rollbacks(self, operation_id: str) -> None:
        kept = [entry for entry in self._rollbacks if entry.move.operation_id != operation_id]
        self._rollbacks = deque(kept, maxlen=self._rollbacks.maxlen)

    def _observe_server(
        self, name: str, previous: ServerRecord | None, server: ServerRecord | None
    ) -> None:
        previous_generation = previous.configuration.generation if previous else 0
        if server and 0 < previous_generation < server.configuration.generation:
            self._failover_times[name].append(self._loop.time())

    def _observe_move(self, _: str, previous: MoveRecord | None, move: MoveRecord | None) -> None:
        if move is None or (previous is not None and previous.phase is move.phase):
            return
        now = self._loop.time()
        self.last_move_times[move.source] = self.last_move_times[move.target] = now
        if move.phase is MovePhase.ABORTED:
            self._rollbacks.append(_Rollback(now, move))
        elif move.phase is MovePhase.PUBLISHED:
            self._last_success_time = now
