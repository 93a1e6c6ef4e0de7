"""Runs every check and every measurement on a history."""

from collections import Counter

import msgspec

from tenantshift.verification.checks.limits import check_limits
from tenantshift.verification.checks.rows import check_responses, check_rows
from tenantshift.verification.checks.single_writer import check_single_writer
from tenantshift.verification.checks.termination import (
    check_final_availability,
    check_moves,
    check_outages,
    measure_longest_outage,
)
from tenantshift.verification.checks.violation import Promise, Violation, group_by
from tenantshift.verification.guards import (
    Distribution,
    ServerLatency,
    get_latency,
    measure_move_impacts,
    measure_server_latencies,
    summarize_durations,
)
from tenantshift.verification.history import History, Origin

_CHECKS = (
    check_rows,
    check_responses,
    check_single_writer,
    check_outages,
    check_final_availability,
    check_moves,
    check_limits,
)
_MAX_PRINTED_VIOLATIONS = 10


class SqlSummary(msgspec.Struct, frozen=True):
    pooled_write_count: int
    direct_write_count: int
    longest_pooled_outage_seconds: float

    def __str__(self) -> str:
        return (
            f"{self.direct_write_count} direct, {self.pooled_write_count} through a gateway, "
            f"whose longest outage was {self.longest_pooled_outage_seconds:.3f} s"
        )


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """`request_count` and `errors` cover the load and the pause probe.

    `write_pauses` is by strategy. A measurement is None if the history has no data for it.
    """

    violations: list[Violation]
    request_count: int
    errors: dict[str, int]
    acknowledged_write_count: int
    old_copy_probe_count: int
    move_count: int
    rolled_back_move_count: int
    latency: Distribution | None
    write_pauses: dict[str, Distribution]
    min_goodput: float | None
    worst_server_latency: ServerLatency | None
    longest_write_outage_seconds: float
    sql: SqlSummary | None

    @property
    def error_count(self) -> int:
        return sum(self.errors.values())

    @property
    def lost_write_count(self) -> int:
        return sum(violation.promise is Promise.DURABILITY for violation in self.violations)

    def format_summary(self) -> str:
        lines = [
            f"requests: {self.request_count}, errors: {self.error_count} {self.errors or ''}",
            f"writes: {self.acknowledged_write_count} acknowledged, {self.lost_write_count} lost",
            f"requests sent directly to old copies: {self.old_copy_probe_count}",
            f"moves: {self.move_count} succeeded, {self.rolled_back_move_count} rolled back",
            f"longest write outage of a tenant: {self.longest_write_outage_seconds:.3f} s",
        ]
        if self.sql:
            lines.append(f"acknowledged SQL writes: {self.sql}")
        if self.latency:
            lines.append(f"latency: {self.latency}")
        lines += [f"write pause, {name}: {pauses}" for name, pauses in self.write_pauses.items()]
        if self.min_goodput is not None:
            lines.append(f"lowest write goodput of a moving tenant: {self.min_goodput:.1%}")
        if worst := self.worst_server_latency:
            lines.append(
                f"p99 of stationary tenants on the worst server ({worst.server}): "
                f"{worst.during_moves.p99_ms:.1f} ms with moves, "
                f"{worst.without_moves.p99_ms:.1f} ms without ({worst.p99_ratio:.2f}x)"
            )
        lines.append(f"violations: {len(self.violations)}")
        lines += [f"  {violation}" for violation in self.violations[:_MAX_PRINTED_VIOLATIONS]]
        return "\n".join(line.rstrip() for line in lines)


def build_report(history: History) -> Report:
    by_origin = group_by(history.operations, lambda operation: operation.origin)
    load = by_origin.get(Origin.LOAD, [])
    requests = load + by_origin.get(Origin.PAUSE_PROBE, [])
    impacts = measure_move_impacts(history)
    phase_counts = Counter(move.phase for move in history.moves)
    return Report(
        violations=[violation for check in _CHECKS for violation in check(history)],
        request_count=len(requests),
        errors=dict(Counter(str(request.error) for request in requests if request.is_error)),
        acknowledged_write_count=sum(request.is_acknowledged_write for request in requests),
        old_copy_probe_count=len(by_origin.get(Origin.OLD_COPY_PROBE, [])),
        move_count=phase_counts["succeeded"],
        rolled_back_move_count=phase_counts["rolled_back"],
        latency=summarize_durations(map(get_latency, load)) if load else None,
        write_pauses={
            strategy: summarize_durations(impact.write_pause_seconds for impact in items)
            for strategy, items in sorted(
                group_by(impacts, lambda item: item.move.strategy).items()
            )
        },
        min_goodput=min((impact.goodput for impact in impacts), default=None),
        worst_server_latency=max(
            measure_server_latencies(history), key=lambda item: item.p99_ratio, default=None
        ),
        longest_write_outage_seconds=measure_longest_outage(requests),
        sql=_summarize_sql(history) if Origin.POOLED_SQL in by_origin else None,
    )


def _summarize_sql(history: History) -> SqlSummary:
    counts = Counter(item.origin for item in history.operations if item.is_acknowledged_write)
    outage_seconds = measure_longest_outage(history.operations, [Origin.POOLED_SQL])
    return SqlSummary(counts[Origin.POOLED_SQL], counts[Origin.DIRECT_SQL], outage_seconds)
