"""What one run measured, and its guards."""

import math
import statistics

import msgspec

from benchmarks.postgres_rebuild.traffic import Request
from benchmarks.rebuild.machine import MachineReport
from benchmarks.rebuild.result import MAX_LATENCY_RATIO
from tenantshift.verification.guards import ServerLatency, summarize_durations

IDLE_WINDOW_COUNT = 3
MIN_REQUEST_COUNT = 200


class TimedMove(msgspec.Struct, frozen=True):
    tenant: str
    source: str
    target: str
    started_at: float
    finished_at: float
    write_pause_ms: float | None


class Plan(msgspec.Struct):
    moves: list[TimedMove]


class Result(Plan, kw_only=True):
    """`moves` has the successful moves, in the order of their starts."""

    started_at: float
    finished_at: float
    rollback_count: int
    failed_request_count: int
    request_count: int
    imbalance: float
    server_latencies: list[ServerLatency]
    machines: list[MachineReport]

    def format_summary(self) -> str:
        """The last line has the rebuild time."""
        ratios = {item.server: round(item.p99_ratio, 1) for item in self.server_latencies}
        idle_p99_ms = [round(item.without_moves.p99_ms) for item in self.server_latencies]
        is_held = max(ratios.values(), default=math.inf) <= MAX_LATENCY_RATIO
        durations = summarize_durations(m.finished_at - m.started_at for m in self.moves)
        lines = [
            f"moves: {durations}; rollbacks: {self.rollback_count}",
            f"failed requests: {self.failed_request_count} of {self.request_count}",
            f"largest deviation from the mean tenant count: {self.imbalance:.0%}",
            f"stationary p99 ratios: {ratios}; idle p99: {idle_p99_ms} ms",
            f"guard stationary p99 <= {MAX_LATENCY_RATIO}x: {'held' if is_held else 'MISSED'}",
        ]
        if pauses := [m.write_pause_ms / 1000 for m in self.moves if m.write_pause_ms]:
            lines.append(f"write pause, as the sources report it: {summarize_durations(pauses)}")
        return "\n".join([*lines, f"rebuild time: {self.finished_at - self.started_at:.1f} s"])


def measure_server_latencies(
    requests: list[Request],
    placements: dict[str, str],
    moves: list[TimedMove],
    idle_interval: tuple[float, float],
) -> list[ServerLatency]:
    """Compares the tenants that are not moving, while their server has a move, with before.

    `placements` has each tenant's first server. A tenant counts as moving for a further second,
    in which its clients reconnect or catch up.
    """
    idle: dict[str, list[float]] = {}
    busy: dict[str, list[float]] = {}
    for tenant, due_at, latency in sorted(requests, key=lambda request: request.due_at):
        own = [move for move in moves if move.tenant == tenant and move.started_at <= due_at]
        server = own[-1].target if own else placements[tenant]
        if idle_interval[0] <= due_at < idle_interval[1]:
            idle.setdefault(server, []).append(latency)
        elif not (own and due_at <= own[-1].finished_at + 1) and any(
            move.started_at <= due_at <= move.finished_at and server in (move.source, move.target)
            for move in moves
        ):
            busy.setdefault(server, []).append(latency)
    latencies = []
    for server in sorted(idle.keys() & busy.keys()):
        if len(busy[server]) >= MIN_REQUEST_COUNT:
            size = len(idle[server]) // IDLE_WINDOW_COUNT
            windows = (idle[server][i * size : (i + 1) * size] for i in range(IDLE_WINDOW_COUNT))
            p99_ms = statistics.median(summarize_durations(window).p99_ms for window in windows)
            before = msgspec.structs.replace(summarize_durations(idle[server]), p99_ms=p99_ms)
            latencies.append(ServerLatency(server, summarize_durations(busy[server]), before))
    return latencies
