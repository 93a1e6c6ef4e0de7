"""Computes the figures of one time window from the histories."""

import itertools
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from tenantshift.verification.checks.violation import group_by
from tenantshift.verification.guards import (
    get_latency,
    measure_idle_pause,
    measure_move_impacts,
    summarize_durations,
)
from tenantshift.verification.history import History, Method, MoveInterval, Operation, Origin

CLOCK_MARGIN_SECONDS = 0.2


class Window(NamedTuple):
    name: str
    start: float
    end: float
    has_failover: bool
    client_cpu_percent: float  # Near 100, the client limits the load.

    def select_operations(self, history: History) -> list[Operation]:
        return [
            item
            for item in history.operations
            if self.start <= item.due_at < self.end
            and item.origin in (Origin.LOAD, Origin.PAUSE_PROBE)
        ]


def format_durations(durations_seconds: Iterable[float]) -> str | None:
    durations = list(durations_seconds)
    return str(summarize_durations(durations)) if durations else None


def measure_longest_gap(window: Window, history: History) -> float:
    """Returns the longest time in which no write was acknowledged."""
    times = sorted(
        item.completed_at
        for item in history.operations
        if window.start < item.completed_at < window.end and item.is_acknowledged_write
    )
    return max(b - a for a, b in itertools.pairwise([window.start, *times, window.end]))


def summarize_window(window: Window, pinned: History, moving: History) -> dict[str, object]:
    """`pinned` has the traffic of the tenants that stay on the busy server."""
    load, others = window.select_operations(pinned), window.select_operations(moving)
    moving_tenants = {item.tenant for item in moving.operations if item.origin is Origin.LOAD}
    probes = [item for item in others if item.tenant not in moving_tenants]
    probe_history = History(item for item in moving.operations if item.tenant not in moving_tenants)
    figures: dict[str, object] = {
        "longest_gap_ms": round(1000 * measure_longest_gap(window, pinned)),
        "probe_gap_ms": round(1000 * measure_longest_gap(window, probe_history)),
        "has_failover": window.has_failover,
        "client_cpu_percent": round(window.client_cpu_percent),
        "latency": format_durations(map(get_latency, load)),
        "errors": Counter(item.error for item in load if item.is_error),
    }
    if window.name in ("idle", "rebuild"):
        figures["probe_write"] = format_durations(map(get_latency, probes))
        figures["window_without_move"] = str(measure_idle_pause(History(probes)))
    if window.name == "rebuild":
        intervals = [
            item
            for item in moving.move_intervals
            if window.start <= item.first_seen_at and item.last_seen_at < window.end
        ]
        figures |= summarize_moves(intervals, others)
    return figures


def summarize_moves(intervals: list[MoveInterval], requests: list[Operation]) -> dict[str, object]:
    """A write is at the cutover if it was under way when the target first answered one."""
    impacts = measure_move_impacts(History([*intervals, *requests]))
    probed_moves = {impact.move.id for impact in impacts}
    writes_by_tenant = group_by(
        (item for item in requests if item.method is Method.PUT), lambda item: item.tenant
    )
    at_cutover, in_move = [], []
    for interval in (item for item in intervals if item.move.id in probed_moves):
        writes = writes_by_tenant[interval.move.tenant]
        cutover_at = min(item.completed_at for item in writes if item.epoch == interval.move.epoch)
        at_cutover.append(
            max(
                get_latency(item)
                for item in writes
                if item.due_at < cutover_at <= item.completed_at
            )
        )
        start, end = interval.first_seen_at, max(interval.last_seen_at, cutover_at)
        in_move.append(max(get_latency(item) for item in writes if start <= item.due_at <= end))
    return {
        "move_count": len(intervals),
        "write_at_cutover": format_durations(at_cutover),
        "write_pause": format_durations(impact.write_pause_seconds for impact in impacts),
        "slowest_write_of_move": format_durations(in_move),
    }
