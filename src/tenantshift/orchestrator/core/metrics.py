"""Counters of the work that this orchestrator did. Sum them over a region's orchestrators."""

from prometheus_client import Counter, Histogram

from tenantshift.catalog.records import MoveRecord
from tenantshift.protocol.types import MovePhase, Strategy

STEP_FAILURES = Counter("tenantshift_workflow_step_failures", "Steps that were retried.", ["kind"])
_FINISHED_MOVES = Counter("tenantshift_moves", "Finished moves.", ["phase", "strategy"])
_MOVE_DURATION = Histogram(
    "tenantshift_move_duration_seconds",
    "Time from admission until both reservations are released.",
    buckets=(0.05, 0.2, 1, 3, 10, 30, 100, 300, 1000, 3600),
)
_WRITE_PAUSE = Histogram(
    "tenantshift_move_write_pause_seconds",
    "Duration of a cutover's freeze, measured by the source.",
    ["strategy"],
    buckets=(0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 30, 180),
)

# `increase()` misses the first value of a series, so each starts at 0.
for _phase in (MovePhase.SUCCEEDED, MovePhase.ROLLED_BACK):
    for _strategy in (Strategy.DUMP, Strategy.STREAM):
        _FINISHED_MOVES.labels(_phase, _strategy)


def observe_finished_move(move: MoveRecord) -> None:
    _FINISHED_MOVES.labels(move.phase, move.strategy).inc()
    _MOVE_DURATION.observe(move.events[-1].time - move.started_at)
    if move.write_pause_ms is not None:
        _WRITE_PAUSE.labels(move.strategy).observe(move.write_pause_ms / 1000)
