"""Measures a database server's restart time, idle cost and memory, and the memory of a move.

Run `python -m benchmarks.server_resources restart`, `... idle` or `... move`.
"""

import argparse
import contextlib
import time
import urllib.request
from pathlib import Path

import psutil

from benchmarks.common import create_parser, format_range, start_cluster, verify_recording
from tenantshift.verification.cluster import LocalCluster, SeededTenant
from tenantshift.verification.polling import wait_until
from tenantshift.verification.process import ClusterProcess
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

RESTART_COUNT = 3
TRAFFIC_SECONDS = 10
SETTLE_SECONDS = 2
IDLE_SECONDS = 15
SIZE_BYTES = 4  # Most files stay empty. A restart reads none of them.
MOVED_SIZES_BYTES = [20_000_000, 200_000_000, 2_000_000_000]
MOVED_FILE_COUNT = 4


def can_read_row(cluster: LocalCluster, member: ClusterProcess, tenant: str) -> bool:
    headers = {"Authorization": f"Bearer {cluster.get_endpoints().data_token}", "Tenant-Epoch": "1"}
    url = f"{member.url}/v1/tenants/{tenant}/tables/seed-0/rows/0"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(urllib.request.Request(url, headers=headers)):
        return True
    return False


def measure_rss_mib(member: ClusterProcess) -> float:
    return sum(process.memory_info().rss for process in member.list_process_tree()) / 2**20


def read_peak_rss_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) // 1024


def measure_restarts(arguments: argparse.Namespace) -> None:
    """Kills the server after skewed traffic, so that each restart replays a WAL."""
    names = [f"tenant-{index}" for index in range(arguments.tenant_count)]
    tenants = [SeededTenant(name, "db-0", arguments.file_count, SIZE_BYTES) for name in names]
    workload = Workload(tenants=names, requests_per_second=2000)
    with start_cluster(arguments, 1, tenants) as cluster:
        endpoints = cluster.get_endpoints()
        endpoints.local_members.clear()  # Counting millions of files would outlast the traffic.
        with Recording(endpoints, workload, cluster.directory / "history") as recording:
            time.sleep(TRAFFIC_SECONDS)
        member = cluster.get_primary("db-0")
        wait_until(lambda: len(member.list_process_tree()) == 1, "the workers have exited", 180)
        print(f"idle RSS after traffic: {measure_rss_mib(member):.0f} MiB")
        durations, sizes = [], []
        for _ in range(RESTART_COUNT):
            member.kill()
            started_at = time.monotonic()
            member.start()
            wait_until(lambda: can_read_row(cluster, member, names[-1]), "it serves rows")
            durations.append(time.monotonic() - started_at)
            sizes.append(measure_rss_mib(member))
        verify_recording(recording)
        print(
            f"restart: {format_range(durations, 2)} s; RSS: {format_range(sizes)} MiB", flush=True
        )


def read_scheduler_counters(process: psutil.Process) -> tuple[float, int]:
    """Returns the main thread's CPU milliseconds and its number of wake-ups."""
    cpu_nanoseconds = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0])
    return cpu_nanoseconds / 1e6, process.num_ctx_switches().voluntary


def measure_idle_cost(arguments: argparse.Namespace) -> None:
    tenants = (SeededTenant(f"tenant-{n}", "db-0", 0, 0) for n in range(arguments.tenant_count))
    with start_cluster(arguments, 1, tenants) as cluster:
        entries = cluster.get_processes("db_server", "app_server")
        processes = {entry.name: entry.find_process() for entry in entries}
        time.sleep(SETTLE_SECONDS)
        initial = {name: read_scheduler_counters(process) for name, process in processes.items()}
        time.sleep(IDLE_SECONDS)
        for name, process in processes.items():
            counters = zip(initial[name], read_scheduler_counters(process), strict=True)
            cpu_ms, wakeup_count = ((last - first) / IDLE_SECONDS for first, last in counters)
            print(
                f"{name}: {cpu_ms:.2f} ms of CPU and {wakeup_count:.1f} wake-ups per second, "
                f"{process.memory_full_info().uss / 2**20:.0f} MiB private, "
                f"{initial[name][0]:.0f} ms of CPU to start and create the empty tenants"
            )


def measure_move_memory(arguments: argparse.Namespace) -> None:
    for size_bytes in MOVED_SIZES_BYTES:
        tenant = SeededTenant("moving", "db-0", MOVED_FILE_COUNT, size_bytes)
        with start_cluster(arguments, 2, [tenant]) as cluster:
            started_at = time.monotonic()
            cluster.run_json("move", tenant.name, "--to", "db-1")
            seconds = time.monotonic() - started_at
            peaks = {
                member.name: [read_peak_rss_mib(item.pid) for item in member.list_process_tree()]
                for member in cluster.get_processes("db_server")
            }
        print(f"{size_bytes:,} bytes in {seconds:.1f} s; peak MiB of member and workers: {peaks}")


def main() -> None:
    measurements = {
        "restart": measure_restarts,
        "idle": measure_idle_cost,
        "move": measure_move_memory,
    }
    parser = create_parser(__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--tenant-count", type=int, default=4000)
    parser.add_argument("--file-count", type=int, default=1250, help="of each tenant")
    arguments = parser.parse_args()
    if arguments.measurement == "restart" and arguments.replica_count != 1:
        parser.error("restart needs --replica-count 1; benchmarks.failover covers standbys")
    measurements[arguments.measurement](arguments)


if __name__ == "__main__":
    main()
