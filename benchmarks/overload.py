"""Offers one server multiples of its capacity, and then drains it under such a load.

Run `python -m benchmarks.overload` with at least 8 CPUs. The server, the app servers and the load
generator each get their own. The last tenant is quiet: its small writes should all succeed.
"""

import contextlib
import json
import os
import resource
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Sequence

import psutil
from msgspec.structs import replace

from benchmarks.common import create_parser, start_cluster
from tenantshift.verification.cluster import LocalCluster, SeededTenant
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.write_load import (
    LoadWrite,
    WriteLoad,
    check_final_values,
    run_write_load,
)

SERVER = "db-0"
QUIET_LOAD = WriteLoad(tenants=["quiet"], value_bytes=100, writes_per_second=40)
WARMUP_SECONDS = 4.0
DRAIN_TIMEOUT_SECONDS = 90.0


def list_processes(cluster: LocalCluster, *roles: str, **filters: str) -> list[psutil.Process]:
    parents = [process.find_process() for process in cluster.get_processes(*roles, **filters)]
    return [item for parent in parents if parent for item in (parent, *parent.children(True))]


def assign_cpus(cluster: LocalCluster, server_cpu_count: int) -> None:
    """The drain's target and the control plane share the CPUs of the app servers."""
    cpus = sorted(os.sched_getaffinity(0))
    server_cpus, other_cpus = cpus[:server_cpu_count], cpus[server_cpu_count:]
    app_cpus, load_cpus = other_cpus[: len(other_cpus) // 2], other_cpus[len(other_cpus) // 2 :]
    for processes, assigned_cpus in (
        (list_processes(cluster), app_cpus),
        (list_processes(cluster, "db_server", server=SERVER), server_cpus),
    ):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, assigned_cpus)
    os.sched_setaffinity(0, load_cpus)


def measure_peak_memory(processes: Sequence[psutil.Process]) -> int:
    """Returns the highest resident size that any of `processes` has had, in MiB."""
    peaks = [0]
    for process in processes:
        with contextlib.suppress(OSError), open(f"/proc/{process.pid}/status") as status:
            peaks += [int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM")]
    return max(peaks)


def summarize_writes(writes: list[LoadWrite], start: float, end: float) -> dict[str, object]:
    due_writes = [write for write in writes if start <= write.due_at < end]
    served_count = sum(item.status == 204 and start <= item.completed_at < end for item in writes)
    summary: dict[str, object] = {
        "served_per_second": round(served_count / (end - start)),
        "statuses": Counter(write.status for write in due_writes),
    }
    for status in (204, 503):
        seconds = [item.completed_at - item.due_at for item in due_writes if item.status == status]
        if len(seconds) > 1:
            cuts = statistics.quantiles(seconds, n=100, method="inclusive")
            summary[f"p50_p99_ms_{status}"] = [round(1000 * cuts[index]) for index in (49, 98)]
    return summary


class OverloadBenchmark:
    """`measure_memory` returns the highest resident size of any process so far, in MiB."""

    def __init__(
        self,
        cluster: LocalCluster,
        endpoints: Endpoints,
        load: WriteLoad,
        measure_memory: Callable[[], int],
        idle_seconds: float = 0.0,
    ) -> None:
        self._cluster, self._endpoints, self._load = cluster, endpoints, load
        self._measure_memory, self._idle_seconds = measure_memory, idle_seconds
        self.writes: list[LoadWrite] = []

    def run_phase(
        self, name: str, seconds: float, *, connection_count: int = 0, rate: float = 0.0
    ) -> float:
        """Prints one line of JSON, and returns the successful writes per second.

        A phase whose name starts with `drain` drains the server, for at most `seconds`.
        """
        cluster = self._cluster
        load = replace(self._load, writes_per_second=rate, connection_count=connection_count)
        generation = cluster.get_servers()[SERVER]["generation"]
        result: dict[str, object] = {"phase": name, "offered_per_second": round(rate)}
        with run_write_load(self._endpoints, QUIET_LOAD) as quiet_writes:
            time.sleep(self._idle_seconds)
            with run_write_load(self._endpoints, load) as writes:
                time.sleep(WARMUP_SECONDS)
                start = time.monotonic()
                if name.startswith("drain"):
                    result |= self._drain_server(seconds)
                else:
                    time.sleep(seconds)
                end = time.monotonic()
        self.writes += writes + quiet_writes
        summary = summarize_writes(writes, start, end)
        result |= summary | {
            "quiet": summarize_writes(quiet_writes, start, end),
            "has_failover": cluster.get_servers()[SERVER]["generation"] != generation,
            "peak_mib": self._measure_memory(),
        }
        print(json.dumps(result), flush=True)
        return float(str(summary["served_per_second"]))

    def _drain_server(self, timeout_seconds: float) -> dict[str, object]:
        start, tenant_count = time.monotonic(), self._cluster.get_servers()[SERVER]["tenant_count"]
        with self._cluster.start_command("drain", SERVER) as command:
            with contextlib.suppress(subprocess.TimeoutExpired):
                command.communicate(timeout=timeout_seconds)
            command.kill()
        return {
            "drain_seconds": round(time.monotonic() - start, 1),
            "tenant_count": tenant_count,
            "remaining_tenant_count": self._cluster.get_servers()[SERVER]["tenant_count"],
        }


def main() -> None:
    parser = create_parser(__doc__)
    parser.set_defaults(replica_count=3)
    parser.add_argument("--driver", choices=["standin", "postgres"], default="standin")
    parser.add_argument("--value-bytes", type=int, default=256 << 10)
    parser.add_argument("--tenant-count", type=int, default=100)
    parser.add_argument("--file-count", type=int, default=200, help="of each tenant")
    parser.add_argument("--server-cpu-count", type=int, default=2)
    parser.add_argument("--connection-count", type=int, default=48, help="to measure capacity")
    parser.add_argument("--multiples", type=float, nargs="+", default=[1.5, 5])
    parser.add_argument("--drain-multiple", type=float, default=3, help="0 skips the drain")
    parser.add_argument("--seconds", type=float, default=12, help="of each phase")
    parser.add_argument(
        "--idle-seconds", type=float, default=0, help="before each phase; 12 tests a sudden onset"
    )
    arguments = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    tenants = [f"tenant-{index}" for index in range(arguments.tenant_count)]
    seeded = [
        SeededTenant(name, SERVER, arguments.file_count, 10_000 * arguments.file_count)
        for name in (*tenants, *QUIET_LOAD.tenants)
    ]
    defaults = {"driver": arguments.driver, "replica_count": arguments.replica_count}
    with start_cluster(arguments, 2, seeded, server_defaults=defaults) as cluster:
        cluster.wait_until_in_sync()
        assign_cpus(cluster, arguments.server_cpu_count)
        load = WriteLoad(
            tenants=tenants,
            value_bytes=arguments.value_bytes,
            process_count=len(os.sched_getaffinity(0)),
        )
        benchmark = OverloadBenchmark(
            cluster,
            cluster.get_endpoints(),
            load,
            lambda: measure_peak_memory(list_processes(cluster, "app_server", "db_server")),
            arguments.idle_seconds,
        )
        seconds, count = arguments.seconds, arguments.connection_count
        benchmark.run_phase("warmup", seconds, connection_count=count)
        capacity = benchmark.run_phase("capacity", seconds, connection_count=count)
        for multiple in arguments.multiples:
            benchmark.run_phase(f"{multiple:g}x", seconds, rate=multiple * capacity)
        if multiple := arguments.drain_multiple:
            benchmark.run_phase(
                f"drain at {multiple:g}x", DRAIN_TIMEOUT_SECONDS, rate=multiple * capacity
            )
        if violations := check_final_values(cluster.get_endpoints(), benchmark.writes):
            raise AssertionError(f"the run has no result: {violations}")
        print(json.dumps({"phase": "check", "write_count": len(benchmark.writes)}))


if __name__ == "__main__":
    main()
