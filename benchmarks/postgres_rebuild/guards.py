"""Checks a run against the guards: write pause, goodput, other tenants' latency and balance."""

import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from benchmarks.postgres_rebuild.intervals import IntervalSet
from benchmarks.postgres_rebuild.result import Result, TimedMove
from benchmarks.postgres_rebuild.traffic import Request
from benchmarks.rebuild.result import MAX_LATENCY_RATIO, MAX_PAUSE_MS, MAX_PAUSE_P99_MS
from benchmarks.rebuild.tenants import measure_imbalance
from tenantshift.verification.guards import SECONDS_BEFORE_CUTOVER, summarize_durations

IDLE_WINDOW_COUNT = 3
MIN_REQUEST_COUNT = 200
MIN_WRITE_COUNT = 20
MIN_GOODPUT = 0.8
MAX_IMBALANCE = 0.1
SECONDS_AFTER_SWITCH = 1.0
LISTED_RATIO_COUNT = 4
_REQUEST_TYPE = [("due_at", float), ("latency", float)]


def _get_cutover_interval(move: TimedMove) -> tuple[float, float]:
    lead_seconds = SECONDS_BEFORE_CUTOVER + (move.reported_pause_ms or 0) / 1000
    return move.switched_at - lead_seconds, move.switched_at + SECONDS_AFTER_SWITCH


def _select_requests(requests: np.ndarray, intervals: IntervalSet, is_inside=True) -> np.ndarray:
    return requests[intervals.build_mask(requests["due_at"]) == is_inside]


def group_stationary_requests(result: Result) -> dict[str, np.ndarray]:
    """Returns the requests by server and due time, except those around their tenant's cutover.

    A tenant counts as stationary while it is copied. Otherwise a source whose tenants are all
    staged at once would have no request to check.
    """
    rows_by_tenant = defaultdict[str, list[tuple[float, float]]](list)
    for request in result.requests:
        rows_by_tenant[request.tenant].append((request.due_at, request.latency_seconds))
    moves_by_tenant, groups = result.group_moves("tenant"), defaultdict[str, list](list)
    for tenant, rows in rows_by_tenant.items():
        moves = moves_by_tenant[tenant]
        cutovers = IntervalSet(map(_get_cutover_interval, moves))
        requests = _select_requests(np.array(rows, _REQUEST_TYPE), cutovers, is_inside=False)
        servers = [result.first_placements[tenant], *(move.target for move in moves)]
        times = [-math.inf, *(move.switched_at for move in moves), math.inf]
        for server, interval in zip(servers, itertools.pairwise(times), strict=True):
            groups[server].append(_select_requests(requests, IntervalSet([interval])))
    merged = {server: np.concatenate(parts) for server, parts in groups.items()}
    return {server: items[items["due_at"].argsort()] for server, items in merged.items()}


def _list_idle_p99s_ms(requests: np.ndarray, result: Result) -> list[float]:
    """Returns the p99 of each window before and after the rebuild."""
    seconds = result.started_at - result.idle_since
    windows = (
        window
        for start in (result.idle_since, result.finished_at)
        for window in itertools.pairwise(np.linspace(start, start + seconds, IDLE_WINDOW_COUNT + 1))
    )
    return list(filter(None, (_measure_p99_ms(requests, IntervalSet([w])) for w in windows)))


class LatencyComparison(NamedTuple):
    """The ratios are by server and role. Only `idle_ratios` decides the guard.

    `concurrent_ratios` compares with the median server that had no move at the same time, so a
    stall of the client or of the gateway's machine does not change it. `control_ratios` applies the
    guard to a window without a move, by server, so it shows what the machines alone cause.
    """

    idle_p99_ms: dict[str, float]
    idle_ratios: dict[str, float]
    concurrent_ratios: dict[str, float]
    control_ratios: dict[str, float]


def compare_latencies(result: Result) -> LatencyComparison:
    """A server with too few idle requests is compared with the median idle server."""
    requests = group_stationary_requests(result)
    comparison = LatencyComparison({}, {}, {}, {})
    control_window = IntervalSet([(result.idle_since - result.control_seconds, result.idle_since)])
    roles = {role: result.list_role_intervals(role) for role in ("source", "target")}
    quiet_requests = {}
    for server, items in requests.items():
        if p99s_ms := _list_idle_p99s_ms(items, result):  # One stall cannot raise a median.
            comparison.idle_p99_ms[server] = statistics.median_low(p99s_ms)
            if p99_ms := _measure_p99_ms(items, control_window):
                comparison.control_ratios[server] = p99_ms / comparison.idle_p99_ms[server]
        quiet_requests[server] = items
        for intervals in (item[server] for item in roles.values() if server in item):
            quiet_requests[server] = _select_requests(quiet_requests[server], intervals, False)
    for role, intervals_by_server in roles.items() if comparison.idle_p99_ms else ():
        for server, intervals in intervals_by_server.items():
            if p99_ms := _measure_p99_ms(requests[server], intervals):
                name, idle_p99_ms = f"{server} as {role}", comparison.idle_p99_ms
                base_ms = idle_p99_ms.get(server, statistics.median(idle_p99_ms.values()))
                comparison.idle_ratios[name] = p99_ms / base_ms
                others = (_measure_p99_ms(items, intervals) for items in quiet_requests.values())
                if others_ms := list(filter(None, others)):
                    comparison.concurrent_ratios[name] = p99_ms / statistics.median(others_ms)
    return comparison


def _measure_p99_ms(requests: np.ndarray, intervals: IntervalSet) -> float | None:
    latencies = _select_requests(requests, intervals)["latency"]
    if len(latencies) < MIN_REQUEST_COUNT:
        return None
    return float(np.percentile(latencies, 99, method="inverted_cdf")) * 1000


def _format_ratios(ratios: dict[str, float]) -> str:
    worst = sorted(ratios, key=ratios.__getitem__, reverse=True)[:LISTED_RATIO_COUNT]
    listed = ", ".join(f"{name} {ratios[name]:.2f}" for name in worst)
    return f"median {statistics.median(ratios.values()):.2f}; {listed}"


def measure_goodputs(result: Result) -> Iterator[float]:
    """Yields, for each move, the fraction of the writes due during it that it also answered."""
    writes = defaultdict[str, list[Request]](list)
    for request in result.requests:
        if request.is_write:
            writes[request.tenant].append(request)
    for move in result.moves:
        due = [w for w in writes[move.tenant] if move.started_at <= w.due_at < move.switched_at]
        if len(due) >= MIN_WRITE_COUNT:
            yield statistics.fmean(w.due_at + w.latency_seconds <= move.finished_at for w in due)


def measure_imbalances(result: Result) -> dict[str, float]:
    """Up to `spare_count` empty servers are spares, and do not count."""
    placements = result.first_placements | {move.tenant: move.target for move in result.moves}
    servers = set(result.servers) - set(result.drained_servers)
    servers -= set(sorted(servers - set(placements.values()))[: result.spare_count])
    weights = {"tenants": dict.fromkeys(placements, 1), "load": result.load_weights}
    return {name: measure_imbalance(item, placements, [*servers]) for name, item in weights.items()}


def _format_guard(description: str, is_held: bool) -> str:
    return f"guard {description}: {'held' if is_held else 'MISSED'}"


def _format_pauses(result: Result) -> Iterator[str]:
    """A move that had no probe counts with the pause that its source reports."""
    if result.idle_pause_ms:
        yield f"the probe's p99 without a move: {result.idle_pause_ms:.0f} ms"
    for strategy, base_ms in MAX_PAUSE_P99_MS["postgres"].items():
        p99_ms = base_ms + round(result.idle_pause_ms)
        moves = [move for move in result.moves if move.strategy == strategy]
        if probed := [move.probed_pause_ms / 1000 for move in moves if move.probed_pause_ms]:
            yield f"write pause of {strategy}, probed: {summarize_durations(probed)}"
        if moves:
            pauses = (max(move.reported_pause_ms or 0, move.probed_pause_ms or 0) for move in moves)
            pause = summarize_durations(value / 1000 for value in pauses)
            is_held = pause.p99_ms <= p99_ms and pause.max_ms <= MAX_PAUSE_MS["postgres"]
            yield f"write pause of {strategy}, all moves: {pause}"
            yield _format_guard(f"write pause of {strategy}: p99 <= {p99_ms} ms", is_held)


def format_guards(result: Result) -> list[str]:
    """Returns the measurements, and then one `guard` line for each guard."""
    idle_p99_ms, ratios, concurrent_ratios, control_ratios = compare_latencies(result)
    imbalances = measure_imbalances(result)
    lines = [
        "largest deviation from the mean: "
        + ", ".join(f"{name} {value:.0%}" for name, value in imbalances.items()),
        _format_guard(f"balance <= {MAX_IMBALANCE:.0%}", max(imbalances.values()) <= MAX_IMBALANCE),
    ]
    if ratios:
        lines.append(
            f"stationary p99 ratios: {_format_ratios(ratios)}; "
            f"idle p99: {min(idle_p99_ms.values()):.1f} to {max(idle_p99_ms.values()):.1f} ms"
        )
    if concurrent_ratios:
        lines.append(f"against servers without a move: {_format_ratios(concurrent_ratios)}")
    if control_ratios:
        lines.append(f"the same ratios without a rebuild: {_format_ratios(control_ratios)}")
    is_held = max(ratios.values(), default=math.inf) <= MAX_LATENCY_RATIO
    lines += [_format_guard(f"stationary p99 <= {MAX_LATENCY_RATIO}x", is_held)]
    if goodputs := list(measure_goodputs(result)):
        lines.append(f"worst goodput of {len(goodputs)} moving tenants: {min(goodputs):.0%}")
        lines.append(_format_guard(f"goodput >= {MIN_GOODPUT:.0%}", min(goodputs) >= MIN_GOODPUT))
    lines += _format_pauses(result)
    return sorted(lines, key=lambda line: line.startswith("guard "))
