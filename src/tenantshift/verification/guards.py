"""Measures what moves cost clients: write pause, goodput and the latency of other tenants."""

import bisect
import math
import statistics
from collections.abc import Iterable

import msgspec

from tenantshift.verification.checks.violation import group_by
from tenantshift.verification.history import History, Method, Move, MoveInterval, Operation, Origin
from tenantshift.verification.pause_probe import SECONDS_AFTER_CUTOVER

SECONDS_BEFORE_CUTOVER = 1.0
# With fewer requests, the 99th percentile is one of the two slowest.
_MIN_REQUEST_COUNT = 200
_IDLE_WINDOW_COUNT = 5


class Distribution(msgspec.Struct, frozen=True):
    count: int
    p50_ms: float
    p99_ms: float
    max_ms: float

    def __str__(self) -> str:
        return (
            f"p50 {self.p50_ms:.1f} ms, p99 {self.p99_ms:.1f} ms, max {self.max_ms:.1f} ms "
            f"(n={self.count})"
        )


class MoveImpact(msgspec.Struct, frozen=True):
    """`goodput` is the fraction of the writes due during a copy that were answered by its end."""

    move: Move
    write_pause_seconds: float
    goodput: float


class ServerLatency(msgspec.Struct, frozen=True):
    """Latency of a server's stationary tenants while it has a move, and while no server has one.

    The p99 of `without_moves` is the median over consecutive windows, so that one stall of the
    machine cannot raise the limit.
    """

    server: str
    during_moves: Distribution
    without_moves: Distribution

    @property
    def p99_ratio(self) -> float:
        return self.during_moves.p99_ms / self.without_moves.p99_ms


class _IntervalSet:
    def __init__(self, intervals: Iterable[MoveInterval]) -> None:
        self._boundaries: list[float] = []
        for interval in sorted(intervals, key=lambda item: item.first_seen_at):
            if self._boundaries and interval.first_seen_at <= self._boundaries[-1]:
                self._boundaries[-1] = max(self._boundaries[-1], interval.last_seen_at)
            else:
                self._boundaries += [interval.first_seen_at, interval.last_seen_at]

    def __contains__(self, time: float) -> bool:
        return bisect.bisect(self._boundaries, time) % 2 == 1


def summarize_durations(durations_seconds: Iterable[float]) -> Distribution:
    """Uses nearest-rank percentiles. `durations_seconds` must not be empty."""
    ordered = sorted(durations_seconds)
    ranks = [math.ceil(len(ordered) * percentile / 100) for percentile in (50, 99, 100)]
    return Distribution(len(ordered), *(ordered[rank - 1] * 1000 for rank in ranks))


def get_latency(operation: Operation) -> float:
    """Counts from the due time. An error has infinite latency."""
    return math.inf if operation.is_error else operation.completed_at - operation.due_at


def measure_move_impacts(history: History) -> list[MoveImpact]:
    """Covers the moves for which the pause probe wrote to both the source and the target."""
    writes = group_by(
        (
            item
            for item in history.operations
            if item.method is Method.PUT and item.origin in (Origin.LOAD, Origin.PAUSE_PROBE)
        ),
        lambda write: write.tenant,
    )
    final_moves = {move.id: move for move in history.moves}
    impacts = []
    for interval in history.move_intervals:
        move = final_moves.get(interval.move.id, interval.move)
        if impact := _measure_move_impact(move, interval, writes.get(move.tenant, [])):
            impacts.append(impact)
    return impacts


def _measure_move_impact(
    move: Move, interval: MoveInterval, writes: list[Operation]
) -> MoveImpact | None:
    probes = [write for write in writes if write.origin is Origin.PAUSE_PROBE]
    target_answers = [item for item in probes if item.server and item.epoch == move.epoch]
    cutover_at = min((item.completed_at for item in target_answers), default=math.inf)
    window_start = min((item.due_at for item in target_answers), default=math.inf)
    window_start -= SECONDS_BEFORE_CUTOVER
    window_end = cutover_at + SECONDS_AFTER_CUTOVER
    probes = [
        item for item in probes if item.completed_at >= window_start and item.due_at <= window_end
    ]
    if not any(item.server and item.epoch < move.epoch for item in probes):
        return None
    offered = [write for write in writes if interval.first_seen_at <= write.due_at <= cutover_at]
    answered_due_times = {
        write.due_at for write in offered if not write.is_error and write.completed_at <= window_end
    }
    return MoveImpact(
        move,
        write_pause_seconds=max(item.completed_at - item.due_at for item in probes),
        goodput=len(answered_due_times) / len({item.due_at for item in offered}) if offered else 1,
    )


def measure_server_latencies(history: History) -> list[ServerLatency]:
    intervals = history.move_intervals
    fleet_intervals = _IntervalSet(intervals)
    tenant_intervals = {
        tenant: _IntervalSet(items)
        for tenant, items in group_by(intervals, lambda item: item.move.tenant).items()
    }
    latencies = []
    for server, operations in sorted(_group_load_by_server(history).items()):
        server_intervals = _IntervalSet(
            item for item in intervals if server in (item.move.source, item.move.target)
        )
        without_moves = [
            get_latency(item) for item in operations if item.due_at not in fleet_intervals
        ]
        during_moves = [
            get_latency(item)
            for item in operations
            if item.due_at in server_intervals
            and item.due_at not in tenant_intervals.get(item.tenant, ())
        ]
        if min(len(without_moves), len(during_moves)) >= _MIN_REQUEST_COUNT:
            idle = _summarize_idle_latencies(without_moves)
            latencies.append(ServerLatency(server, summarize_durations(during_moves), idle))
    return [item for item in latencies if math.isfinite(item.without_moves.p99_ms)]


def _summarize_idle_latencies(latencies: list[float]) -> Distribution:
    size = max(_MIN_REQUEST_COUNT, len(latencies) // _IDLE_WINDOW_COUNT)
    windows = (latencies[end - size : end] for end in range(size, len(latencies) + 1, size))
    p99_ms = statistics.median(summarize_durations(window).p99_ms for window in windows)
    return msgspec.structs.replace(summarize_durations(latencies), p99_ms=p99_ms)


def measure_idle_pause(history: History) -> Distribution:
    """Summarizes the longest probe write in each window as long as a cutover's."""
    windows = group_by(
        (item for item in history.operations if item.origin is Origin.PAUSE_PROBE),
        lambda item: (item.tenant, item.due_at // (SECONDS_BEFORE_CUTOVER + SECONDS_AFTER_CUTOVER)),
    )
    return summarize_durations(max(map(get_latency, writes)) for writes in windows.values())


def _group_load_by_server(history: History) -> dict[str, list[Operation]]:
    """Attributes a response that names no server to the tenant's last known server."""
    servers: dict[str, str] = {}
    groups: dict[str, list[Operation]] = {}
    for operation in sorted(history.operations, key=lambda item: item.due_at):
        if operation.server is not None:
            servers[operation.tenant] = operation.server
        if operation.origin is Origin.LOAD and operation.tenant in servers:
            groups.setdefault(servers[operation.tenant], []).append(operation)
    return groups
