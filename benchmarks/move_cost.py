"""Measures the CPU time of a replicated move over TLS, on database hosts that are short of CPU.

Run `python -m benchmarks.move_cost`. Each host is a loopback address, and the data is under TMPDIR.
The servers are rebuilt in turn under traffic, and their members share `--core-count` cores.
"""

import argparse
import contextlib
import os
import shutil
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import psutil

from benchmarks.common import create_parser, verify_recording
from benchmarks.removal import remove_tenant_directories
from tenantshift.verification.cluster import LocalCluster, SeededTenant, create_cluster_directory
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

IDLE_SECONDS = 8


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.set_defaults(replica_count=3)
    parser.add_argument("--core-count", type=int, default=4)
    parser.add_argument("--server-count", type=int, default=3)
    parser.add_argument("--tenant-count", type=int, default=12)
    parser.add_argument("--file-count", type=int, default=5000, help="of each tenant")
    parser.add_argument("--size-bytes", type=int, default=25_000_000, help="of each tenant")
    parser.add_argument("--requests-per-second", type=float, default=100)
    return parser.parse_args()


@contextlib.contextmanager
def start_hosts(arguments: argparse.Namespace, servers: list[str]) -> Iterator[list[LocalCluster]]:
    """Yields the control host, and then one host for each member of a server."""
    names = [f"host-{index}" for index in range(1 + arguments.replica_count)]
    prefix = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"
    hosts = [{"name": name, "address": f"{prefix}.{index}"} for index, name in enumerate(names, 1)]
    hosts[0] |= {"catalog": True, "orchestrator_count": 1, "app_server_count": 1}
    fleet = {
        "rebalancer": {"enabled": False},
        "hosts": hosts,
        "server_defaults": {"replica_count": arguments.replica_count},
        "servers": [{"name": name, "hosts": names[1:]} for name in servers],
    }
    directory = create_cluster_directory("move-cost")
    clusters = {name: LocalCluster(directory / name, fleet, arguments.executable) for name in names}
    options = "fleet.toml", "--secrets-dir", directory / "secrets"
    clusters[names[0]].run_json("certificates", *options)
    cores = sorted(os.sched_getaffinity(0))

    def start_host(name: str) -> None:
        os.sched_setaffinity(0, cores if name == names[0] else cores[-arguments.core_count :])
        clusters[name].run_json("up", *options, "--host", name)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        for cluster in clusters.values():
            stack.callback(cluster.stop)
        list(pool.map(start_host, names))
        yield list(clusters.values())
    remove_tenant_directories(directory.glob("*/state/data/*/tenants/*"))
    shutil.rmtree(directory)


def read_cpu_seconds(members: list[psutil.Process]) -> Counter[str]:
    """Kernel threads, such as those of writeback and the journal, are not included."""
    totals = Counter()
    for member in members:
        times = member.cpu_times()
        workers = [worker.cpu_times() for worker in member.children()]
        totals["members"] += times.user + times.system
        totals["workers, user"] += times.children_user + sum(item.user for item in workers)
        totals["workers, system"] += times.children_system + sum(item.system for item in workers)
    return totals


def print_cost(unit: str, count: int, seconds: float, cpu_seconds: Counter[str]) -> None:
    parts = "; ".join(f"{name} {value / count:.2f}" for name, value in cpu_seconds.items())
    print(
        f"{count} {unit} in {seconds:.1f} s: {count / seconds:.2f}/s, "
        f"{cpu_seconds.total() / count:.2f} CPU seconds each ({parts})",
        flush=True,
    )


def main() -> None:
    arguments = parse_arguments()
    servers = [f"db-{index}" for index in range(arguments.server_count)]
    sizes = arguments.file_count, arguments.size_bytes
    tenants = [
        SeededTenant(f"tenant-{index}", servers[index % len(servers)], *sizes)
        for index in range(arguments.tenant_count)
    ]
    workload = Workload(
        tenants=[tenant.name for tenant in tenants],
        requests_per_second=arguments.requests_per_second,
        max_probed_moves=1,
    )
    with start_hosts(arguments, servers) as (control, *hosts):
        members = [item.find_process() for host in hosts for item in host.get_processes()]
        started_at, initial_cpu = time.monotonic(), read_cpu_seconds(members)
        control.seed_tenants(tenants)
        cost = time.monotonic() - started_at, read_cpu_seconds(members) - initial_cpu
        print_cost("seeded tenants", len(tenants), *cost)
        endpoints = control.get_endpoints()
        with Recording(endpoints, workload, control.directory / "history") as recording:
            time.sleep(IDLE_SECONDS)
            started_at, initial_cpu = time.monotonic(), read_cpu_seconds(members)
            control.run_json("rebuild", *servers, "--max-unavailable", 1)
            cost = time.monotonic() - started_at, read_cpu_seconds(members) - initial_cpu
        print(verify_recording(recording).format_summary())
        moves = control.create_admin_client().list_items("/v1/moves", include_finished="true")
        print_cost("moves", len(moves), *cost)


if __name__ == "__main__":
    main()
