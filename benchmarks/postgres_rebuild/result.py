"""What one run measured, and its guards."""

import math
import statistics
from collections import defaultdict

import msgspec

from benchmarks.postgres_rebuild.traffic import Request
from benchmarks.postgres_rebuild.waits import WaitSample, summarize_waits
from benchmarks.rebuild.machine import MachineReport
from benchmarks.rebuild.result import MAX_LATENCY_RATIO, MAX_PAUSE_MS, MAX_PAUSE_P99_MS
from tenantshift.verification.guards import ServerLatency, summarize_durations

IDLE_WINDOW_COUNT = 3
MIN_REQUEST_COUNT = 200


class TimedMove(msgspec.Struct, frozen=True):
    """The peer has no strategy and no pause, because its tenant is offline for the whole move."""

    tenant: str
    source: str
    target: str
    started_at: float
    switched_at: float
    finished_at: float  # after the deletion of the source
    strategy: str | None = None
    reported_pause_ms: float | None = None
    probed_pause_ms: float | None = None


class Plan(msgspec.Struct):
    moves: list[TimedMove]


class Result(Plan, kw_only=True):
    """`moves` has the successful moves, in the order of their starts.

    `campaign_latencies` covers the whole rebuild, also while a server has no move. The base of
    `interleaved_latencies` includes the rebuild's intervals without any move, which shows a drift.
    """

    started_at: float
    finished_at: float
    planned_move_count: int
    rollback_count: int
    failed_request_count: int
    imbalances: dict[str, float]
    server_latencies: list[ServerLatency]
    campaign_latencies: list[ServerLatency]
    interleaved_latencies: list[ServerLatency]
    machines: list[MachineReport]
    requests_by_server: dict[str, list[Request]]
    waits: dict[str, list[WaitSample]]

    def _format_pauses(self) -> list[str]:
        """A move that had no probe counts with the pause that its source reports."""
        lines = []
        for strategy, p99_ms in MAX_PAUSE_P99_MS["postgres"].items():
            moves = [move for move in self.moves if move.strategy == strategy]
            if probed := [m.probed_pause_ms / 1000 for m in moves if m.probed_pause_ms]:
                lines.append(f"write pause of {strategy}, probed: {summarize_durations(probed)}")
            if moves:
                pauses = (max(m.reported_pause_ms or 0, m.probed_pause_ms or 0) for m in moves)
                pause = summarize_durations(value / 1000 for value in pauses)
                is_held = pause.p99_ms <= p99_ms and pause.max_ms <= MAX_PAUSE_MS["postgres"]
                lines += [
                    f"write pause of {strategy}, all moves: {pause}",
                    _format_guard(f"write pause of {strategy}: p99 <= {p99_ms} ms", is_held),
                ]
        return lines

    def _compute_max_steal(self) -> float:
        ends = ((m, m.process_samples[0], m.process_samples[-1]) for m in self.machines)
        return max(
            (last.steal_seconds - first.steal_seconds) / (last.time - first.time) / m.core_count
            for m, first, last in ends
        )

    def format_summary(self) -> str:
        """The last line has the rebuild time."""
        ratios, campaign_ratios, interleaved_ratios = (
            {item.server: round(item.p99_ratio, 2) for item in latencies}
            for latencies in (
                self.server_latencies,
                self.campaign_latencies,
                self.interleaved_latencies,
            )
        )
        idle_p99_ms = [round(item.without_moves.p99_ms, 1) for item in self.server_latencies]
        is_held = max(ratios.values(), default=math.inf) <= MAX_LATENCY_RATIO
        durations = summarize_durations(m.finished_at - m.started_at for m in self.moves)
        seconds = self.finished_at - self.started_at
        rebuild_time = f"rebuild time: {seconds:.1f} s"
        if len(self.moves) < self.planned_move_count:
            rebuild_time = (
                f"stopped after {len(self.moves)} of {self.planned_move_count} moves and "
                f"{seconds:.1f} s; extrapolated: "
                f"{seconds * self.planned_move_count / len(self.moves):.0f} s"
            )
        lines = [
            *(f"waits on {name}: {summarize_waits(items)}" for name, items in self.waits.items()),
            f"moves: {durations}; rollbacks: {self.rollback_count}",
            f"steal time of the worst machine: {self._compute_max_steal():.0%} of its cores",
            f"failed requests: {self.failed_request_count}",
            "largest deviation from the mean: "
            + ", ".join(f"{name} {value:.0%}" for name, value in self.imbalances.items()),
            f"stationary p99 ratios: {ratios}; idle p99: {idle_p99_ms} ms",
            f"the same over the whole rebuild: {campaign_ratios}",
            f"the first against all intervals without a move: {interleaved_ratios}",
            _format_guard(f"stationary p99 <= {MAX_LATENCY_RATIO}x", is_held),
            *self._format_pauses(),
        ]
        return "\n".join([*lines, rebuild_time])


def _format_guard(description: str, is_held: bool) -> str:
    return f"guard {description}: {'held' if is_held else 'MISSED'}"


def list_gaps(moves: list[TimedMove], start: float, end: float) -> list[tuple[float, float]]:
    """Returns the intervals between `start` and `end` without any of the sorted `moves`."""
    gaps = []
    for move in moves:
        if move.started_at > start:
            gaps.append((start, move.started_at))
        start = max(start, move.finished_at)
    return [*gaps, (start, end)]


def group_stationary_requests(
    requests: list[Request], placements: dict[str, str], moves: list[TimedMove]
) -> dict[str, list[Request]]:
    """Returns, by server and due time, the requests of tenants that were not moving.

    `placements` has each tenant's first server. A tenant counts as moving until a second after
    its route has switched, in which its clients reconnect or catch up.
    """
    groups = defaultdict[str, list[Request]](list)
    for request in sorted(requests, key=lambda request: request.due_at):
        own = [m for m in moves if m.tenant == request.tenant and m.started_at <= request.due_at]
        if not own or request.due_at > own[-1].switched_at + 1:
            groups[own[-1].target if own else placements[request.tenant]].append(request)
    return dict(sorted(groups.items()))


def compare_latencies(
    requests_by_server: dict[str, list[Request]],
    idle_intervals: list[tuple[float, float]],
    busy_intervals: dict[str, list[tuple[float, float]]],
) -> list[ServerLatency]:
    """Compares each server's `busy_intervals` with the median p99 of the idle windows."""

    def select_latencies(server: str, intervals: list[tuple[float, float]]) -> list[float]:
        return [
            request.latency_seconds
            for request in requests_by_server[server]
            if any(start <= request.due_at < end for start, end in intervals)
        ]

    latencies = []
    for server in requests_by_server:
        idle = select_latencies(server, idle_intervals)
        busy = select_latencies(server, busy_intervals[server])
        if min(len(idle), len(busy)) >= MIN_REQUEST_COUNT:
            size = len(idle) // IDLE_WINDOW_COUNT
            windows = (idle[i * size : (i + 1) * size] for i in range(IDLE_WINDOW_COUNT))
            p99_ms = statistics.median(summarize_durations(window).p99_ms for window in windows)
            before = msgspec.structs.replace(summarize_durations(idle), p99_ms=p99_ms)
            latencies.append(ServerLatency(server, summarize_durations(busy), before))
    return latencies
