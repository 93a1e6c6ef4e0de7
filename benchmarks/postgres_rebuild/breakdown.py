"""Shows where a run's time went: its limit, its phases, the machines' states and the last ones."""

import itertools
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

import numpy as np

from benchmarks.postgres_rebuild.intervals import IntervalSet
from benchmarks.postgres_rebuild.resources import CONTROL_PLANE_KINDS, Machine
from benchmarks.postgres_rebuild.result import Result, Span, TimedMove
from tenantshift.verification.guards import summarize_durations

LISTED_WAIT_COUNT = 6
MIN_LISTED_CORES = 0.02
CORE_STATES = {
    "computing": ("user", "nice", "system"),
    "sending": ("irq", "softirq"),
    "on disk": ("iowait",),
    "stolen": ("steal",),
    "waiting": ("idle",),
}
_BUSY_COUNTERS = CORE_STATES["computing"] + CORE_STATES["sending"]


def _get_percentiles(values: Iterable[float]) -> list[float]:
    """Returns the nearest ranks at half, 90% and all."""
    ordered = sorted(values)
    return [ordered[math.ceil(len(ordered) * fraction) - 1] for fraction in (0.5, 0.9, 1)]


def _format_row(*cells: object) -> str:
    return "| " + " | ".join(f"{c:.1f}" if isinstance(c, float) else str(c) for c in cells) + " |"


def _format_header(*cells: str) -> str:
    return f"\n{_format_row(*cells)}\n{'|---' * len(cells)}|"


def _list_database_machines(result: Result) -> list[Machine]:
    return [machine for machine in result.machines if machine.servers]


def measure_usage(machine: Machine, start: float, end: float) -> Counter[str]:
    """Returns the increase of each counter, and of each kind's CPU seconds."""
    times = [sample.time for sample in machine.samples]
    rows = [sample.counters | sample.process_seconds for sample in machine.samples]
    usage = Counter[str]()
    for name in rows[-1]:
        first, last = np.interp([start, end], times, [row.get(name, 0) for row in rows])
        usage[name] = float(last - first)
    return usage


def format_limit(result: Result) -> str:
    tenant_count = len(result.group_moves("tenant"))
    core_count = sum(machine.core_count for machine in _list_database_machines(result))
    cpu_limit = tenant_count * result.floor.cpu_seconds / core_count
    line = (
        f"limit of all cores: {cpu_limit:.0f} s = {tenant_count} tenants x "
        f"{result.floor.cpu_seconds} CPU-s / {core_count} cores"
    )
    if not result.spare_count:
        return line
    replay_limit = tenant_count * result.floor.replay_seconds / result.spare_count
    return (
        f"{line}; of the standbys that are filled at once: {replay_limit:.0f} s = {tenant_count} x "
        f"{result.floor.replay_seconds} s of replay / {result.spare_count}"
    )


def _list_staging_spans(moves: list[TimedMove]) -> dict[str, Span]:
    """Returns the spans in which the staged ones of `moves` were copied, synced and cut over."""
    staged = [move for move in moves if "staged" in dict(move.timeline)]
    if not staged:
        return {}
    copied_at = max(next(t for name, t in m.timeline if name == "staged") for m in staged)
    resumed_at = max(copied_at, min(dict(move.timeline)["copying"] for move in staged))
    return {
        "staging": (staged[0].started_at, copied_at),
        "sync": (copied_at, resumed_at),
        "cutovers": (resumed_at, max(move.switched_at for move in staged)),
    }


def list_phase_spans(result: Result) -> dict[str, dict[str, Span]]:
    """Returns each phase's start and end on each server. A fill includes the three before it."""
    phases = defaultdict[str, dict[str, Span]](dict)
    for server, moves in result.group_moves("target").items():
        for phase, span in _list_staging_spans(moves).items():
            phases[phase][server] = span
    for phase, role in {"fill": "target", "drain": "source"}.items():
        for server, moves in result.group_moves(role).items():
            phases[phase][server] = moves[0].started_at, max(move.switched_at for move in moves)
    return {
        **phases,
        "conversion": result.conversions,
        "deletions and checkpoint": result.checkpoints,
    }


def format_phases(result: Result) -> Iterator[str]:
    yield _format_header("Phase", "Half, s", "90%, s", "All, s", "Median duration, s", "The last")
    for phase, spans in list_phase_spans(result).items():
        if spans:
            last = max(spans, key=lambda server: spans[server][1])
            start, end = spans[last]
            yield _format_row(
                phase,
                *_get_percentiles(end - result.started_at for _, end in spans.values()),
                statistics.median(end - start for start, end in spans.values()),
                f"{last} waited {start - result.started_at:.0f} s and took {end - start:.0f} s"
                + _describe_work(result, phase, last, start, end),
            )


def _describe_work(result: Result, phase: str, server: str, start: float, end: float) -> str:
    """Tells more work, a slower machine and waiting apart."""
    role = {"drain": "source", "fill": "target"}.get(phase)
    work = f" for {len(result.group_moves(role)[server])} moves" if role else ""
    usages = [
        (measure_usage(machine, start, end), machine.core_count * (end - start))
        for machine in result.machines
        if server in machine.servers
    ]
    busy = max(sum(usage[name] for name in _BUSY_COUNTERS) / total for usage, total in usages)
    stolen = max(usage["steal"] / total for usage, total in usages)
    return f"{work}; its cores were {busy:.0%} busy and {stolen:.0%} stolen"


def format_move_steps(result: Result) -> Iterator[str]:
    durations = defaultdict[str, list[float]](list)
    for move in result.moves:
        for (event, start), (next_event, end) in itertools.pairwise(move.timeline):
            durations[f"{event} to {next_event}"].append(end - start)
        durations["whole move"].append(move.finished_at - move.started_at)
    yield _format_header("Step of a move", "Count", "Median, s", "90%, s", "Longest, s")
    for step, values in durations.items():
        yield _format_row(step, len(values), *(f"{x:.2f}" for x in _get_percentiles(values)))


class _Activities:
    """Names what a server was doing at a time."""

    def __init__(self, result: Result) -> None:
        self._intervals = defaultdict[str, dict[str, IntervalSet]](dict)
        for role in ("target", "source"):
            for server, moves in result.group_moves(role).items():
                for phase, span in _list_staging_spans(moves).items():
                    self._intervals[f"{role}, {phase}"][server] = IntervalSet([span])
            self._intervals[role] = result.list_role_intervals(role)
        for name, spans in {
            "conversion": result.conversions,
            "checkpoint": result.checkpoints,
        }.items():
            self._intervals[name] = {server: IntervalSet([span]) for server, span in spans.items()}

    def get_activity(self, servers: list[str], time: float) -> str:
        for activity, intervals in self._intervals.items():
            if any(time in intervals.get(server, ()) for server in servers):
                return activity
        return "no move"


def _get_ninety_percent_time(result: Result) -> float:
    return _get_percentiles(move.switched_at for move in result.moves)[1]


def format_machine_states(result: Result) -> Iterator[str]:
    """Covers the database machines until 90% of the moves have switched."""
    activities, end = _Activities(result), _get_ninety_percent_time(result)
    usages, seconds = defaultdict[str, Counter[str]](Counter), Counter[str]()
    kinds = set()
    for machine in _list_database_machines(result):
        kinds |= machine.samples[-1].process_seconds.keys()
        for first, second in itertools.pairwise(machine.samples):
            if result.started_at <= (time := (first.time + second.time) / 2) < end:
                usage = Counter(second.counters | second.process_seconds)
                usage.subtract(first.counters | first.process_seconds)
                for activity in (activities.get_activity(machine.servers, time), "all"):
                    usages[activity].update(usage)
                    seconds[activity] += second.time - first.time
    yield _format_header(
        f"Machines in the first {end - result.started_at:.0f} s",
        "Share",
        *(state.capitalize() for state in CORE_STATES),
        "Disk busy",
        "Written, MB/s",
        "Sent, MB/s",
        "Cores by process",
    )
    for activity in sorted(usages, key=lambda name: (name == "all", -seconds[name])):
        usage, duration = usages[activity], seconds[activity]
        states = [sum(usage[name] for name in names) for names in CORE_STATES.values()]
        cores = Counter({kind: usage[kind] / duration for kind in kinds})
        cores["other"] = sum(usage[name] for name in _BUSY_COUNTERS) / duration - cores.total()
        yield _format_row(
            activity,
            f"{duration / seconds['all']:.0%}",
            *(f"{value / sum(states):.0%}" for value in states),
            f"{usage['disk_busy_seconds'] / duration:.0%}",
            usage["disk_written_bytes"] / duration / 1e6,
            usage["sent_bytes"] / duration / 1e6,
            ", ".join(
                f"{kind} {n:.2f}" for kind, n in cores.most_common() if n >= MIN_LISTED_CORES
            ),
        )


def format_waits(result: Result) -> Iterator[str]:
    """Lists the mean number of a primary's processes in each wait, by the server's activity."""
    activities, end = _Activities(result), _get_ninety_percent_time(result)
    samples = defaultdict(list)
    for server, items in result.waits.items():
        for item in items:
            if result.started_at <= item.time < end:
                samples[activities.get_activity([server], item.time)].append(item)
    yield _format_header("Primary", "Tenants' sessions", "Other processes", "Replay lag p90, MB")
    for activity in sorted(name for name in samples if name.startswith(("source", "target"))):
        items = samples[activity]
        cells = (
            ", ".join(
                f"{wait} {count / len(items):.2f}"
                for wait, count in Counter(waits).most_common(LISTED_WAIT_COUNT)
            )
            for waits in (
                (wait for item in items for wait in item.tenant_waits),
                (wait for item in items for wait in item.other_waits),
            )
        )
        lags = (i.inserted_lsn - (i.standby_replayed_lsn or i.inserted_lsn) for i in items)
        yield _format_row(activity, *cells, _get_percentiles(lags)[1] / 1e6)


def format_requests(result: Result) -> Iterator[str]:
    periods = {
        "before": (result.idle_since, result.started_at),
        "during": (result.started_at, result.finished_at),
    }
    for (period, (start, end)), is_write in itertools.product(periods.items(), (False, True)):
        latencies = [
            item.latency_seconds
            for item in result.requests
            if start <= item.due_at < end and item.is_write == is_write
        ]
        yield f"{'writes' if is_write else 'reads'} {period}: {summarize_durations(latencies)}"


def format_move_cost(result: Result) -> str:
    """Subtracts what each kind of process used before the rebuild, at the same traffic."""
    costs = Counter[str]()
    idle_factor = result.duration_seconds / (result.started_at - result.idle_since)
    for machine in result.machines:
        busy = measure_usage(machine, result.started_at, result.finished_at)
        idle = measure_usage(machine, result.idle_since, result.started_at)
        for kind in machine.samples[-1].process_seconds:
            costs[kind] += (busy[kind] - idle[kind] * idle_factor) / len(result.moves)
    total = sum(cost for kind, cost in costs.items() if kind not in CONTROL_PLANE_KINDS)
    parts = ", ".join(f"{kind} {cost:.2f}" for kind, cost in costs.most_common() if cost >= 0.01)
    return f"CPU per move: {total:.2f} s without the control plane and Patroni; {parts}"


def format_idle_cost(result: Result) -> Iterator[str]:
    if not result.silent_span:
        return
    (start, end), costs = result.silent_span, Counter[str]()
    for machine in result.machines:
        usage = measure_usage(machine, start, end)
        for kind in machine.samples[-1].process_seconds:
            costs[kind] += 1000 * usage[kind] / (end - start) / len(result.servers)
    parts = ", ".join(f"{kind} {cost:.2f}" for kind, cost in costs.most_common() if cost >= 0.01)
    yield f"idle cost per server: {costs.total():.2f} ms of CPU time per second; {parts}"


def format_steal(result: Result) -> str:
    shares = [
        measure_usage(machine, result.started_at, result.finished_at)["steal"]
        / (machine.core_count * result.duration_seconds)
        for machine in result.machines
    ]
    return f"stolen CPU time: median {statistics.median(shares):.0%}, worst {max(shares):.0%}"


def format_rates(result: Result) -> str:
    rates = [
        len(moves) / IntervalSet((m.started_at, m.switched_at) for m in moves).duration_seconds
        for moves in result.group_moves("target").values()
    ]
    tenant_count = len(result.group_moves("tenant"))
    return (
        f"tenants/s: {tenant_count / result.duration_seconds:.2f} converted; into one server "
        f"{statistics.median(rates):.2f} ({min(rates):.2f} to {max(rates):.2f}); "
        f"moves per tenant: {len(result.moves) / tenant_count:.2f}"
    )
