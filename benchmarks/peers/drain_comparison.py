"""Compares a drain, deletion included, with scripted peers and the roofline, in one run.

Run `python -m benchmarks.peers.drain_comparison`; it needs GNU tar and rsync. The data is under
TMPDIR. Every method moves the same files on the disk of a running cluster, with 16 at once unless
its name says otherwise. The traffic goes to other tenants of the two targets, because a script
cannot move a tenant that is being written.
"""

import argparse
import contextlib
import itertools
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

from benchmarks.common import format_range
from benchmarks.peers.roofline import measure_cutover_floor, measure_file_phases, sync_file_system
from benchmarks.peers.scripted_peer import ScriptedPeer
from benchmarks.rebuild.result import MAX_LATENCY_RATIO
from benchmarks.removal import remove_cluster_directory
from tenantshift.verification.cluster import LocalCluster, SeededTenant, create_cluster_directory
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.guards import get_latency, summarize_durations
from tenantshift.verification.history import Origin
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

SOURCE, *TARGETS = "db-0", "db-1", "db-2"
MOVE_LIMIT = 16
LIVE_TENANT_COUNT = 20
IDLE_SECONDS = 5
# A throttled peer moves only this many tenants per process, which is enough to give its rate.
TENANTS_PER_THROTTLED_PROCESS = 4
UNTHROTTLED_PEERS = [ScriptedPeer("tar", MOVE_LIMIT), ScriptedPeer("rsync", MOVE_LIMIT)]
THROTTLED_PEERS = [  # tried in this order until one holds the latency guard
    ScriptedPeer("tar", 4),
    ScriptedPeer("tar", 1),
    ScriptedPeer("tar", 4, batch_file_count=100),
    ScriptedPeer("tar", 1, batch_file_count=400),
    ScriptedPeer("tar", 1, batch_file_count=100),
]


class Sample(NamedTuple):
    tenants_per_second: float
    p99_ratio: float | None = None


class Comparison:
    def __init__(self, cluster: LocalCluster, arguments: argparse.Namespace) -> None:
        self._cluster = cluster
        self._arguments = arguments
        self._recording_numbers = itertools.count()
        self._live_tenants = [
            SeededTenant(f"live-{index}", TARGETS[index % len(TARGETS)], 10, 10_000)
            for index in range(LIVE_TENANT_COUNT)
        ]
        cluster.seed_tenants(self._live_tenants)
        self.samples: defaultdict[str, list[Sample]] = defaultdict(list)

    def run_methods(self, repetition: int) -> None:
        arguments, cluster = self._arguments, self._cluster
        sizes = arguments.file_count, arguments.size_bytes
        tenants = [
            SeededTenant(f"moved-{repetition}-{index}", SOURCE, *sizes)
            for index in range(arguments.tenant_count)
        ]
        cluster.run_json("uncordon", SOURCE)
        cluster.seed_tenants(tenants)
        if not arguments.skip_peers:
            self._measure_peers()
        self._measure_drain("tenantshift", len(tenants), partial(cluster.run_json, "drain", SOURCE))
        if violations := check_seeded_rows(cluster.get_endpoints(), tenants):
            sys.exit(f"a moved tenant has wrong contents: {violations[0]}")

    def _measure_peers(self) -> None:
        """The files are copies of the source's. Each method moves them on from the previous one."""
        root = self._cluster.directory / "peer"
        root.mkdir()
        originals = sorted(self._cluster.get_primary(SOURCE).data_directory.glob("tenants/*"))
        with ThreadPoolExecutor(MOVE_LIMIT) as executor:
            list(executor.map(subprocess.check_call, (["cp", "-a", p, root] for p in originals)))
        paths = [root / original.name for original in originals]
        for peer in UNTHROTTLED_PEERS:
            paths = self._measure_peer(peer, paths, root)
        for peer in THROTTLED_PEERS if self._arguments.requests_per_second else ():
            count = TENANTS_PER_THROTTLED_PROCESS * peer.concurrency
            paths[:count] = self._measure_peer(peer, paths[:count], root)
            if self.samples[str(peer)][-1].p99_ratio <= MAX_LATENCY_RATIO:
                break
        self._measure_roofline(paths, Path(tempfile.mkdtemp(dir=root)))
        shutil.rmtree(root)

    def _measure_roofline(self, sources: list[Path], target: Path) -> None:
        durations = measure_file_phases(sources, target, MOVE_LIMIT)
        # The `create` phase reads the files too.
        durations["create + sync + unlink"] = sum(durations.values()) - durations["read"]
        for phase, seconds in durations.items():
            self.samples[f"roofline: {phase}"].append(Sample(len(sources) / seconds))

    def _measure_peer(self, peer: ScriptedPeer, sources: list[Path], root: Path) -> list[Path]:
        """Returns the new paths of `sources`."""
        target = Path(tempfile.mkdtemp(dir=root))
        self._measure_drain(str(peer), len(sources), partial(peer.drain_tenants, sources, target))
        return [target / source.name for source in sources]

    def _measure_drain(self, name: str, tenant_count: int, drain: Callable[[], object]) -> None:
        sync_file_system(self._cluster.directory)
        with self._create_recording() as recording:
            time.sleep(IDLE_SECONDS if recording else 0)
            started_at = time.monotonic()
            drain()
            finished_at = time.monotonic()
        p99_ratio = recording and compute_p99_ratio(recording, started_at, finished_at)
        self.samples[name].append(Sample(tenant_count / (finished_at - started_at), p99_ratio))
        print(f"{name}: {finished_at - started_at:.1f} s", file=sys.stderr)

    def _create_recording(self) -> contextlib.AbstractContextManager[Recording | None]:
        if not self._arguments.requests_per_second:
            return contextlib.nullcontext()
        workload = Workload(
            tenants=[tenant.name for tenant in self._live_tenants],
            requests_per_second=self._arguments.requests_per_second,
        )
        directory = self._cluster.directory / f"history-{next(self._recording_numbers)}"
        return Recording(self._cluster.get_endpoints(), workload, directory)


def compute_p99_ratio(recording: Recording, started_at: float, finished_at: float) -> float:
    """Checks the history. Returns the worst target's p99 during the drain over that before it."""
    report = recording.verify()
    if report.violations:
        sys.exit(report.format_summary())
    load = [item for item in recording.history.operations if item.origin is Origin.LOAD]

    def compute_p99(server: str, start: float, end: float) -> float:
        """An error names no server, so it counts for each."""
        requests = (i for i in load if start <= i.due_at < end and i.server in (server, None))
        return summarize_durations(map(get_latency, requests)).p99_ms

    idle_start = started_at - IDLE_SECONDS + 1  # The first second opens the connections.
    return max(
        compute_p99(server, started_at, finished_at) / compute_p99(server, idle_start, started_at)
        for server in TARGETS
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenant-count", type=int, default=48)
    parser.add_argument("--file-count", type=int, default=5_000)
    parser.add_argument("--size-bytes", type=int, default=25_000_000)
    parser.add_argument("--replica-count", type=int, default=1)
    parser.add_argument("--requests-per-second", type=float, default=2_000, help="0: no traffic")
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--skip-peers", action="store_true", help="measure only tenantshift")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    fleet = {
        "rebalancer": {"enabled": False},
        "server_defaults": {"replica_count": arguments.replica_count, "max_tenants": 100_000},
        "servers": [{"name": name} for name in (SOURCE, *TARGETS)],
    }
    directory = create_cluster_directory("drain-comparison")
    cutover_floor = measure_cutover_floor(directory)
    with LocalCluster(directory, fleet) as cluster:
        comparison = Comparison(cluster, arguments)
        for repetition in range(arguments.repetitions):
            comparison.run_methods(repetition)
    print(f"cutover floor: {cutover_floor}")
    print(f"{'median (range)':42}{'runs':6}{'tenants/s':26}live p99 / idle p99")
    for name, samples in comparison.samples.items():
        rates = format_range([sample.tenants_per_second for sample in samples], 2)
        ratios = [sample.p99_ratio for sample in samples if sample.p99_ratio]
        print(f"{name:42}{len(samples):<6}{rates:26}{format_range(ratios, 2) if ratios else '-'}")
    remove_cluster_directory(directory)


if __name__ == "__main__":
    main()
