"""The reference benchmark: rebuilds two of eight servers under skewed traffic.

Run `python -m benchmarks.reference`. It uses only the public interface, so `--executable` can name
the `tenantshift` command of any other commit. The data is under TMPDIR.
"""

import argparse
import os
import sys
import time
from pathlib import Path

from benchmarks.reference_fleet import (
    SERVERS,
    ZIPF_EXPONENT,
    compute_load_weights,
    create_fleet,
    generate_tenants,
    measure_imbalance,
)
from benchmarks.removal import remove_cluster_directory
from tenantshift.verification.cluster import (
    DEFAULT_EXECUTABLE,
    LocalCluster,
    SeededTenant,
    create_cluster_directory,
)
from tenantshift.verification.contents import check_seeded_rows
from tenantshift.verification.polling import wait_until
from tenantshift.verification.recording import Recording
from tenantshift.verification.report import Report
from tenantshift.verification.workload import Workload

REBUILT_SERVERS = SERVERS[:2]
MAX_IMBALANCE = 0.1
MAX_PAUSE_P99_MS = {
    "standin": {"dump": 50, "stream": 50},
    "postgres": {"dump": 2000, "stream": 250},
}
MAX_PAUSE_MS = {"standin": 1000, "postgres": 5000}
MIN_GOODPUT = 0.8
MAX_LATENCY_RATIO = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--scale", type=float, default=1.0, help="factor on files and bytes")
    parser.add_argument("--replica-count", type=int, default=3)
    parser.add_argument("--driver", choices=["standin", "postgres"], default="standin")
    parser.add_argument("--requests-per-second", type=float, default=2000)
    parser.add_argument("--idle-seconds", type=float, default=20, help="traffic before the rebuild")
    parser.add_argument("--executable", type=Path, default=DEFAULT_EXECUTABLE)
    parser.add_argument(
        "--cold-cache", action="store_true", help="evict tenant data before the run"
    )
    parser.add_argument("--keep-data", action="store_true", help="skip the final deletion")
    return parser.parse_args()


def print_progress(message: str) -> None:
    print(f"[{time.strftime('%H:%M:%S')}] {message}", file=sys.stderr)


def evict_page_cache(cluster: LocalCluster) -> None:
    """Evicts the tenant files' data pages. Their inodes stay cached."""
    for member in cluster.get_processes("db_server"):
        for path in member.data_directory.glob("tenants/*/seed-*"):
            with path.open("rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_imbalances(cluster: LocalCluster, tenants: list[SeededTenant]) -> tuple[float, float]:
    """Returns the imbalance of files and of offered load, independently of the servers' reports."""
    listed_tenants = cluster.create_admin_client().list_items("/v1/tenants")
    placements = {tenant["name"]: tenant["server"] for tenant in listed_tenants}
    file_counts = {tenant.name: tenant.file_count for tenant in tenants}
    return (
        measure_imbalance(file_counts, placements),
        measure_imbalance(compute_load_weights(tenants), placements),
    )


def has_retired_copies(cluster: LocalCluster) -> bool:
    copies = {
        path.name
        for member in cluster.get_processes("db_server")
        for path in member.data_directory.glob("tenants/*")
    }
    return len(copies) > len({name.partition(".")[0] for name in copies})


def time_rebuild(cluster: LocalCluster, tenants: list[SeededTenant]) -> float:
    """The clock stops when the fleet is balanced and the retired copies are deleted."""
    started_at = time.monotonic()
    cluster.run_json("rebuild", *REBUILT_SERVERS, "--max-unavailable", 1)
    if max(measure_imbalances(cluster, tenants)) > MAX_IMBALANCE:
        print_progress(f"rebalancing after {time.monotonic() - started_at:.1f} s")
        cluster.run_json("rebalance")
    wait_until(lambda: not has_retired_copies(cluster), "the retired copies are deleted")
    return time.monotonic() - started_at


def check_servers_were_emptied(cluster: LocalCluster, initial_epochs: dict[str, int]) -> None:
    for tenant in cluster.run_json("tenant", "list"):
        if (
            tenant["server"] in REBUILT_SERVERS
            and tenant["epoch"] == initial_epochs[tenant["name"]]
        ):
            sys.exit(f"tenant {tenant['name']} never left the rebuilt server {tenant['server']}")


def print_guards(report: Report, driver: str) -> None:
    """A guard without a measurement counts as missed."""
    pauses, worst = report.write_pauses.items(), report.worst_server_latency
    p99_limits, max_limit = MAX_PAUSE_P99_MS[driver], MAX_PAUSE_MS[driver]
    p99_text = " or ".join(map(str, sorted(set(p99_limits.values()))))
    guards = {
        f"write pause p99 <= {p99_text} ms and max <= {max_limit} ms": pauses
        and all(
            p.p99_ms <= p99_limits[strategy] and p.max_ms <= max_limit for strategy, p in pauses
        ),
        f"goodput >= {MIN_GOODPUT:.0%}": (report.min_goodput or 0) >= MIN_GOODPUT,
        f"stationary p99 <= {MAX_LATENCY_RATIO}x": worst and worst.p99_ratio <= MAX_LATENCY_RATIO,
    }
    for description, is_held in guards.items():
        print(f"guard {description}: {'held' if is_held else 'MISSED'}")


def run_benchmark(
    cluster: LocalCluster, tenants: list[SeededTenant], arguments: argparse.Namespace
) -> tuple[Report, float]:
    print_progress(f"seeding {sum(tenant.file_count for tenant in tenants)} files")
    cluster.seed_tenants(tenants)
    os.sync()
    if arguments.cold_cache:
        evict_page_cache(cluster)
    initial_epochs = {item["name"]: item["epoch"] for item in cluster.run_json("tenant", "list")}
    workload = Workload(
        tenants=[tenant.name for tenant in tenants],
        requests_per_second=arguments.requests_per_second,
        zipf_exponent=ZIPF_EXPONENT,
        seed=arguments.seed,
    )
    print_progress("warming up")
    with Recording(cluster.get_endpoints(), workload, cluster.directory / "warm-up"):
        time.sleep(arguments.idle_seconds / 4)
    with Recording(cluster.get_endpoints(), workload, cluster.directory / "history") as recording:
        time.sleep(arguments.idle_seconds)
        print_progress(f"rebuilding {', '.join(REBUILT_SERVERS)}")
        rebuild_seconds = time_rebuild(cluster, tenants)
    file_imbalance, load_imbalance = measure_imbalances(cluster, tenants)
    print_progress("checking the history and every seeded row")
    check_servers_were_emptied(cluster, initial_epochs)
    report = recording.verify()
    report.violations.extend(check_seeded_rows(cluster.get_endpoints(), tenants))
    cluster.run_json("audit")
    print(f"largest deviation from the mean: files {file_imbalance:.1%}, load {load_imbalance:.1%}")
    return report, rebuild_seconds


def main() -> None:
    arguments = parse_arguments()
    tenants = generate_tenants(arguments.seed, arguments.scale)
    fleet = create_fleet(tenants, arguments.replica_count, arguments.driver)
    directory = create_cluster_directory("reference")
    print_progress(f"starting the fleet in {directory}, which is kept if a check fails")
    with LocalCluster(directory, fleet, arguments.executable) as cluster:
        report, rebuild_seconds = run_benchmark(cluster, tenants, arguments)
    print(report.format_summary())
    if report.violations:
        sys.exit("the correctness check failed, so this run has no rebuild time")
    print_guards(report, arguments.driver)
    print(f"rebuild time: {rebuild_seconds:.2f} s", flush=True)
    if not arguments.keep_data:
        remove_cluster_directory(directory)


if __name__ == "__main__":
    main()
