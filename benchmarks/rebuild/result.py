"""What one run measured, and its guards."""

import itertools
import statistics
from collections.abc import Sequence

import msgspec
import numpy as np

from benchmarks.rebuild.machine import MachineReport, ProcessSample, UsageSample
from tenantshift.verification.guards import Distribution, ServerLatency
from tenantshift.verification.report import Report

MAX_IMBALANCE = 0.1
MAX_PAUSE_P99_MS = {
    "standin": {"dump": 50, "stream": 50},
    "postgres": {"dump": 2000, "stream": 250},
}
MAX_PAUSE_MS = {"standin": 1000, "postgres": 5000}
MIN_GOODPUT = 0.8
MAX_LATENCY_RATIO = 2
MIN_FILL_MOVE_COUNT = 6
"""A server with this many inbound moves counts as filling."""


class ServerSample(msgspec.Struct):
    time: float
    name: str
    state: str
    inbound_move_count: int
    outbound_move_count: int


class RebuildResult(msgspec.Struct, kw_only=True):
    """Times are Unix times. `pause` covers both strategies."""

    driver: str
    started_at: float
    finished_at: float
    converted_tenant_count: int
    imbalances: dict[str, float]
    report: Report
    server_latencies: list[ServerLatency]
    pause: Distribution
    idle_pause_p99_ms: float
    has_network: bool
    server_samples: list[ServerSample]
    machines: list[MachineReport]

    @property
    def rebuild_seconds(self) -> float:
        return self.finished_at - self.started_at

    def evaluate_guards(self) -> dict[str, bool]:
        """Returns whether each guard held. One without a measurement counts as missed."""
        report, max_ms = self.report, MAX_PAUSE_MS[self.driver]
        base_ms = self.idle_pause_p99_ms if self.has_network and self.driver == "standin" else 0
        guards = {}
        for strategy, pause in report.write_pauses.items():
            p99_ms = MAX_PAUSE_P99_MS[self.driver][strategy] + base_ms
            description = f"write pause of {strategy}: p99 <= {p99_ms:.0f} ms, max <= {max_ms} ms"
            guards[description] = pause.p99_ms <= p99_ms and pause.max_ms <= max_ms
        worst = report.worst_server_latency
        return (guards or {"write pause": False}) | {
            f"goodput >= {MIN_GOODPUT:.0%}": (report.min_goodput or 0) >= MIN_GOODPUT,
            f"stationary p99 <= {MAX_LATENCY_RATIO}x": bool(
                worst and worst.p99_ratio <= MAX_LATENCY_RATIO
            ),
            f"balance within {MAX_IMBALANCE:.0%}": max(self.imbalances.values()) <= MAX_IMBALANCE,
        }

    def _compute_cost_per_move(
        self, samples: Sequence[UsageSample | ProcessSample], counter: str
    ) -> float:
        """Returns the growth of `counter`, less its rate under the same traffic before."""
        idle_start = self.server_samples[0].time
        before, start, end = np.interp(
            [idle_start, self.started_at, self.finished_at],
            [sample.time for sample in samples],
            [getattr(sample, counter) for sample in samples],
        )
        idle_rate = (start - before) / max(self.started_at - idle_start, 1e-3)
        return (end - start - idle_rate * self.rebuild_seconds) / max(1, self.report.move_count)

    def format_cpu_per_move(self) -> str:
        """Sums the database machines' CPU time."""
        machines = [item for item in self.machines if item.servers]
        total = sum(self._compute_cost_per_move(item.samples, "cpu_seconds") for item in machines)
        members, user, system, steal = (
            sum(self._compute_cost_per_move(item.process_samples, counter) for item in machines)
            for counter in ProcessSample.__struct_fields__[1:]
        )
        return (
            f"CPU per move: {total:.2f} s (members {members:.2f}, workers {user:.2f} user and "
            f"{system:.2f} system, kernel threads and other programs "
            f"{total - members - user - system:.2f}), and {steal:.2f} s of steal"
        )

    def compute_fill_rate(self) -> float | None:
        """Returns the files/s on a file system while its one server is filling and not draining."""
        file_count = seconds = 0.0
        for machine in (item for item in self.machines if len(set(item.servers)) == 1):
            times, _, inode_counts = zip(
                *map(msgspec.structs.astuple, machine.samples), strict=True
            )
            samples = [item for item in self.server_samples if item.name == machine.servers[0]]
            for pair in itertools.pairwise(samples):
                if all(
                    item.inbound_move_count >= MIN_FILL_MOVE_COUNT and not item.outbound_move_count
                    for item in pair
                ):
                    first, last = np.interp([item.time for item in pair], times, inode_counts)
                    file_count += max(0, last - first)
                    seconds += pair[1].time - pair[0].time
        return file_count / seconds if seconds else None

    def format_summary(self) -> str:
        """The last line has the rebuild time."""
        move_count, tenant_count = self.report.move_count, self.converted_tenant_count
        ratios = ", ".join(
            f"{item.during_moves.p99_ms:.1f}/{item.without_moves.p99_ms:.1f}={item.p99_ratio:.2f}"
            for item in self.server_latencies
        )
        lines = [
            f"stationary p99 of each server, ms with moves/without: {ratios}",
            f"write pause: {self.pause}; p99 of the same window when idle: "
            f"{self.idle_pause_p99_ms:.1f} ms",
            "largest deviation from the mean: "
            + ", ".join(f"{name} {value:.1%}" for name, value in self.imbalances.items()),
            f"moves per converted tenant: {move_count / tenant_count:.2f}",
            self.format_cpu_per_move(),
        ]
        if rooflines := [item.roofline for item in self.machines if item.roofline]:
            rate = statistics.median(item.files_per_second for item in rooflines)
            cost = statistics.median(item.cpu_seconds_per_file for item in rooflines)
            lines.append(f"roofline of a machine: {rate:,.0f} files/s, {cost * 1e6:.0f} µs each")
            if reduced := [m.neighbour_roofline for m in self.machines if m.neighbour_roofline]:
                fraction = statistics.median(item.files_per_second for item in reduced) / rate
                lines.append(f"beside the neighbour, the roofline is {fraction:.0%} of that")
            if fill_rate := self.compute_fill_rate():
                lines.append(f"filling: {fill_rate:,.0f} files/s, {fill_rate / rate:.0%} of it")
        lines += [
            f"guard {description}: {'held' if is_held else 'MISSED'}"
            for description, is_held in self.evaluate_guards().items()
        ]
        lines.append(f"tenants converted per second: {tenant_count / self.rebuild_seconds:.2f}")
        return "\n".join([*lines, f"rebuild time: {self.rebuild_seconds:.2f} s"])
