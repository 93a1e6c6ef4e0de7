"""Moves one tenant back and forth on a quiet fleet, and reports its write pauses.

Run `python -m benchmarks.write_pause`. A probe writes through an app server every 5 ms. Latency
counts from the time at which a write was due, so it includes the probe's own delay. The guard takes
the slowest of about 250 writes, so the same window without a move gives its noise floor.
"""

import time

from benchmarks.common import create_parser, start_cluster, verify_recording
from tenantshift.verification.cluster import SeededTenant
from tenantshift.verification.guards import SECONDS_BEFORE_CUTOVER, get_latency, summarize_durations
from tenantshift.verification.history import History, Operation, Origin
from tenantshift.verification.pause_probe import SECONDS_AFTER_CUTOVER
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

TENANT = "moving"
SETTLE_SECONDS = 0.3
ADJACENT_PROBE_COUNT = 2
WINDOW_SECONDS = SECONDS_BEFORE_CUTOVER + SECONDS_AFTER_CUTOVER


def list_probe_writes(history: History) -> list[Operation]:
    probes = (item for item in history.operations if item.origin is Origin.PAUSE_PROBE)
    return sorted(probes, key=lambda item: item.due_at)


def measure_slowest_write(probes: list[Operation], window_start: float) -> float:
    window_end = window_start + WINDOW_SECONDS
    return max(get_latency(item) for item in probes if window_start <= item.due_at < window_end)


def measure_cutover_writes(history: History) -> list[float]:
    """Returns, for each move, the slowest of the probe writes next to its change of epoch."""
    probes = list_probe_writes(history)
    epochs = [item.epoch for item in probes]
    indexes = [epochs.index(move.epoch) for move in history.moves]
    return [
        max(map(get_latency, probes[index - ADJACENT_PROBE_COUNT : index + ADJACENT_PROBE_COUNT]))
        for index in indexes
    ]


def print_probe_latencies(history: History) -> None:
    probes = list_probe_writes(history)
    send_delays = (item.sent_at - item.due_at for item in probes)
    print(f"all probe writes: {summarize_durations(map(get_latency, probes))}")
    print(f"of that, before the probe sent them: {summarize_durations(send_delays)}")


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--file-count", type=int, default=5000)
    parser.add_argument("--size-bytes", type=int, default=25_000_000)
    parser.add_argument("--writes-per-second", type=float, default=0, help="besides the probe's")
    parser.add_argument("--move-count", type=int, default=20)
    parser.add_argument("--idle-window-count", type=int, default=10, help="windows without a move")
    parser.add_argument(
        "--sample-interval-seconds", type=float, default=0.1, help="of the checker's file counts"
    )
    parser.add_argument("--strategy", choices=["dump", "stream"], default="stream")
    arguments = parser.parse_args()
    tenant = SeededTenant(TENANT, "db-0", arguments.file_count, arguments.size_bytes)
    workload = Workload(
        tenants=[TENANT],
        probed_tenants=[TENANT],
        requests_per_second=arguments.writes_per_second,
        write_fraction=1.0,
        sample_interval_seconds=arguments.sample_interval_seconds,
    )
    with start_cluster(arguments, 2, [tenant]) as cluster:
        with Recording(
            cluster.get_endpoints(), workload, cluster.directory / "history"
        ) as recording:
            time.sleep(SETTLE_SECONDS)
            for index in range(1, arguments.move_count + 1):
                target = f"db-{index % 2}"
                cluster.run_json("move", TENANT, "--to", target, "--strategy", arguments.strategy)
            time.sleep(SETTLE_SECONDS)
            idle_window_starts = []
            for _ in range(arguments.idle_window_count):
                idle_window_starts.append(time.monotonic())
                time.sleep(WINDOW_SECONDS)
        report = verify_recording(recording)
        freezes = [move["write_pause_ms"] / 1000 for move in cluster.run_json("moves", "--all")]
    history = recording.history
    probes = list_probe_writes(history)
    print_probe_latencies(history)
    if idle_maxima := [measure_slowest_write(probes, start) for start in idle_window_starts]:
        print(f"slowest write of a window without a move: {summarize_durations(idle_maxima)}")
    print(f"freeze to activation, on the source: {summarize_durations(freezes)}")
    print(f"slowest write at a cutover: {summarize_durations(measure_cutover_writes(history))}")
    print(f"slowest write within 1 s of a cutover: {report.write_pauses[arguments.strategy]}")


if __name__ == "__main__":
    main()
