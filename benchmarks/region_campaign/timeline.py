"""Relates a history to Unix time, so that outages and guards can be matched with faults."""

import time
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Self

import msgspec

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.checks.termination import list_outages
from tenantshift.verification.guards import (
    measure_move_impacts,
    measure_server_latencies,
    summarize_durations,
)
from tenantshift.verification.history import History, Operation
from tenantshift.verification.polling import retry_while_unavailable

FILE_NAME = "timeline.json"
MIN_PRINTED_OUTAGE_SECONDS = 1.0
WARM_UP_SECONDS = 10
"""At first, route lookups and handshakes would inflate the latency without moves."""

Interval = tuple[float, float]


class FinishedMove(msgspec.Struct):
    tenant: str
    source: str
    target: str
    epoch: int
    phase: str
    started_at: datetime
    finished_at: datetime
    file_count: int
    write_pause_ms: float | None
    error: str | None


class Timeline(msgspec.Struct):
    """`clock_offset` converts the history's monotonic times to Unix time."""

    clock_offset: float
    started_at: float
    stopped_at: float
    moves: list[FinishedMove]

    @classmethod
    def fetch(cls, admin: CheckerAdminClient, started_at: float, stopped_at: float) -> Self:
        items = retry_while_unavailable(
            lambda: admin.list_items("/v1/moves", include_finished="true")
        )
        moves = msgspec.convert([item for item in items if item["finished_at"]], list[FinishedMove])
        moves = [move for move in moves if started_at <= move.finished_at.timestamp() <= stopped_at]
        return cls(time.time() - time.monotonic(), started_at, stopped_at, moves)

    @classmethod
    def load(cls, directory: Path) -> Self:
        return msgspec.json.decode((directory / FILE_NAME).read_bytes(), type=cls)

    def save(self, directory: Path) -> None:
        (directory / FILE_NAME).write_bytes(msgspec.json.encode(self))


def print_timeline(timeline: Timeline, history: History, faults: list[Interval]) -> None:
    """`faults` must be disjoint."""
    print_move_rates(timeline, faults)
    offset = timeline.clock_offset
    _print_guards(history, [(start - offset, end - offset) for start, end in faults])
    _print_outages(history, offset)


def _is_outside(intervals: list[Interval], start: float, end: float) -> bool:
    return all(end < other_start or other_end < start for other_start, other_end in intervals)


def print_move_rates(timeline: Timeline, faults: list[Interval]) -> None:
    moves = [move for move in timeline.moves if move.phase == "succeeded"]
    finish_times = [move.finished_at.timestamp() for move in moves]
    seconds = timeline.stopped_at - timeline.started_at - sum(end - start for start, end in faults)
    unaffected = [
        move for move, at in zip(moves, finish_times, strict=True) if _is_outside(faults, at, at)
    ]
    print(f"{len(unaffected)} moves in {seconds:.0f} s: {len(unaffected) / seconds:.2f} moves/s")
    minute_counts = Counter(int(item - timeline.started_at) // 60 for item in finish_times)
    counts = [minute_counts[minute] for minute in range(max(minute_counts, default=0) + 1)]
    print(f"moves in each minute from {timeline.started_at:.0f}: {counts}")
    if moves:
        durations = ((move.finished_at - move.started_at).total_seconds() for move in moves)
        print(f"duration of a move: {summarize_durations(durations)}")
    if freezes := [move.write_pause_ms / 1000 for move in unaffected if move.write_pause_ms]:
        print(f"freeze, as the source measures it: {summarize_durations(freezes)}")


def _print_guards(history: History, faults: list[Interval]) -> None:
    first_due_at = min(operation.due_at for operation in history.operations)
    excluded = [(first_due_at, first_due_at + WARM_UP_SECONDS), *faults]
    selection = History(history.move_intervals)
    selection.moves = history.moves
    selection.operations = [
        item for item in history.operations if _is_outside(excluded, item.due_at, item.completed_at)
    ]
    if impacts := measure_move_impacts(selection):
        print(f"write pause: {summarize_durations(item.write_pause_seconds for item in impacts)}")
        print(f"lowest goodput: {min(item.goodput for item in impacts):.1%}")
    if latencies := sorted(measure_server_latencies(selection), key=lambda item: item.p99_ratio):
        for label, item in (("median", latencies[len(latencies) // 2]), ("worst", latencies[-1])):
            print(
                f"stationary tenants, {label} server: {item.p99_ratio:.2f}x; "
                f"with moves {item.during_moves}; without {item.without_moves}"
            )


def _print_outages(history: History, clock_offset: float) -> None:
    """Prints one line for each group of write outages that overlap in time."""
    outages = [
        item for item in list_outages(history.operations) if item[0] >= MIN_PRINTED_OUTAGE_SECONDS
    ]
    groups: list[list[tuple[float, Operation]]] = []
    group_end = 0.0
    for seconds, write in sorted(outages, key=lambda item: item[1].due_at):
        if write.due_at > group_end:
            groups.append([])
        groups[-1].append((seconds, write))
        group_end = max(group_end, write.due_at + seconds)
    for group in groups:
        seconds, write = max(group, key=lambda item: item[0])
        tenant_count = len({item.tenant for _, item in group})
        print(
            f"outage at {group[0][1].due_at + clock_offset:.1f}: {tenant_count} tenants, "
            f"longest {seconds:.1f} s ({write.tenant} at {write.due_at + clock_offset:.1f})"
        )
