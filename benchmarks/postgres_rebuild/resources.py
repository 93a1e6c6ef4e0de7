"""Samples each machine's cores, disk and network, and the CPU time of each kind of process."""

import contextlib
import os
import re
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil

from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.process import ClusterProcess

SAMPLE_INTERVAL_SECONDS = 1.0
SECTOR_BYTES = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CONTROL_PLANE_KINDS = {"control plane", "gateway", "etcd", "Patroni"}
_DESCENDANT_KINDS = {
    r"^postgres: .*startup": "replay",
    r"^postgres: .*(checkpointer|background writer)": "checkpointer",
    r"^postgres: .*(walreceiver|walwriter|walsender \S+ \S+ streaming)": "WAL",
    r"^postgres: .*autovacuum": "autovacuum",
    r"^(\S*/)?postgres\b": "backends",
    r"^\S*/(pg_dump|pg_restore|psql)\b": "client programs",
    r"^(\S*/)?etcd\b": "etcd",
    r"^\S*python\S* (-\S+ )*\S*patroni\b": "Patroni",
}


class ResourceSample(msgspec.Struct, array_like=True):
    """Cumulative counters. `process_seconds` has the CPU time of each kind of process."""

    time: float
    counters: dict[str, float]
    process_seconds: dict[str, float]


class Machine(msgspec.Struct):
    """A set of cores, with the processes that are bound to it. `servers` may be empty."""

    name: str
    servers: list[str]
    core_count: int
    samples: list[ResourceSample] = []


class ProcessStatus(NamedTuple):
    parent_pid: int
    cpu_seconds: float  # with the children that it has reaped


def _read_process_table() -> dict[int, ProcessStatus]:
    table = {}
    for pid in psutil.pids():
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
            ticks = sum(map(int, fields[11:15]))
            table[pid] = ProcessStatus(int(fields[1]), ticks / TICKS_PER_SECOND)
    return table


def _classify_root(process: ClusterProcess) -> str:
    if not process.server:
        return next((k for k in ("gateway", "etcd") if k in process.name), "control plane")
    is_agent = process.role == "db_server" and "-postgres-" not in process.name
    return "agent" if is_agent else "supervisor"


def _classify_descendant(pid: int, parent_kind: str) -> str:
    with contextlib.suppress(OSError):
        command = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").replace("\0", " ")
        for pattern, kind in _DESCENDANT_KINDS.items():
            if re.match(pattern, command):
                return kind
    return parent_kind


class ProcessAccounting:
    """Sums CPU time by kind. A process that no sample saw counts as its parent's kind."""

    def __init__(self) -> None:
        self.seconds = Counter[str]()
        self._previous: dict[int, tuple[str, ProcessStatus]] = {}

    def add_sample(self, root_kinds: dict[int, str], table: dict[int, ProcessStatus]) -> None:
        child_pids = defaultdict[int, list[int]](list)
        for pid, status in table.items():
            if pid not in root_kinds:
                child_pids[status.parent_pid].append(pid)
        current = {pid: (kind, table[pid]) for pid, kind in root_kinds.items() if pid in table}
        pending_pids = list(current)
        for parent_pid in pending_pids:
            for pid in child_pids[parent_pid]:
                current[pid] = _classify_descendant(pid, current[parent_pid][0]), table[pid]
                pending_pids.append(pid)
        for pid, (kind, status) in current.items():
            previous_seconds = self._previous[pid][1].cpu_seconds if pid in self._previous else 0
            self.seconds[kind] += status.cpu_seconds - previous_seconds
        for pid in self._previous.keys() - table.keys():  # An ancestor now includes its time.
            ancestor_pid = pid
            while ancestor_pid in self._previous and ancestor_pid not in current:
                ancestor_pid = self._previous[ancestor_pid][1].parent_pid
            if ancestor_pid in current:
                self.seconds[current[ancestor_pid][0]] -= self._previous[pid][1].cpu_seconds
        self._previous = current


class _MachineSampler:
    def __init__(self, name: str, cores: frozenset[int], roots: list[ClusterProcess]) -> None:
        self._cores, self._roots, self._accounting = cores, roots, ProcessAccounting()
        members = [root for root in roots if _classify_root(root) in ("supervisor", "agent")]
        servers = sorted({root.server for root in members})
        instances = [root for root in members if "-postgres-" in root.name]
        self.machine = Machine(name or "+".join(servers) or "control", servers, len(cores))
        device = os.stat(instances[0].data_directory if instances else "/").st_dev
        self._disk_statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def _read_counters(self) -> dict[str, float]:
        core_times = psutil.cpu_times(percpu=True)
        counters = {
            field: sum(getattr(core_times[core], field) for core in self._cores)
            for field in ("user", "nice", "system", "irq", "softirq", "iowait", "steal", "idle")
        }
        with contextlib.suppress(FileNotFoundError):  # tmpfs has no device.
            fields = [int(field) for field in self._disk_statistics.read_text().split()]
            counters["disk_written_bytes"] = fields[6] * SECTOR_BYTES
            counters["disk_busy_seconds"] = fields[9] / 1000
            counters["disk_flush_count"] = fields[15]
        interfaces = psutil.net_io_counters(pernic=True).values()
        counters["sent_bytes"] = max(interface.bytes_sent for interface in interfaces)
        return {name: round(value, 2) for name, value in counters.items()}

    def add_sample(self, table: dict[int, ProcessStatus]) -> None:
        processes = ((root.find_process(), _classify_root(root)) for root in self._roots)
        self._accounting.add_sample({item.pid: kind for item, kind in processes if item}, table)
        seconds = {kind: round(value, 2) for kind, value in self._accounting.seconds.items()}
        self.machine.samples.append(ResourceSample(time.time(), self._read_counters(), seconds))


@contextlib.contextmanager
def sample_machines(cluster: LocalCluster, host_name: str = "") -> Iterator[list[Machine]]:
    """Yields this host's machines: one for each set of cores to which processes are bound."""
    roots_by_cores = defaultdict[frozenset[int], list[ClusterProcess]](list)
    for root in cluster.get_processes():
        roots_by_cores[frozenset(root.find_process().cpu_affinity())].append(root)
    roots_by_cores = roots_by_cores or {frozenset(os.sched_getaffinity(0)): []}
    samplers = [_MachineSampler(host_name, *item) for item in roots_by_cores.items()]
    is_stopped = threading.Event()

    def run_sampling() -> None:
        while not is_stopped.wait(SAMPLE_INTERVAL_SECONDS):
            table = _read_process_table()
            for sampler in samplers:
                sampler.add_sample(table)

    with ThreadPoolExecutor(1) as executor:
        sampling = executor.submit(run_sampling)
        try:
            yield [sampler.machine for sampler in samplers]
        finally:
            is_stopped.set()
    sampling.result()
