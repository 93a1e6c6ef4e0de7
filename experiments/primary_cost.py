"""Measures a primary's CPU time per request, and a light tenant's latency beside that load.

Run `python -m experiments.primary_cost`, with the data on tmpfs. Results are in
journal/design/peak-traffic.md.
"""

import time

from benchmarks.common import create_parser, start_cluster
from tenantshift.verification.cluster import SeededTenant
from tenantshift.verification.guards import get_latency, summarize_durations
from tenantshift.verification.history import History, Origin, read_records
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

WARMUP_SECONDS = 4


def main() -> None:
    parser = create_parser(__doc__)
    parser.set_defaults(replica_count=3)
    parser.add_argument("--client-count", type=int, default=256, help="0: open-loop")
    parser.add_argument("--requests-per-second", type=float, default=3000)
    parser.add_argument("--seconds", type=float, default=8)
    arguments = parser.parse_args()
    names = [f"tenant-{index}" for index in range(30)]
    workload = Workload(
        tenants=names,
        requests_per_second=arguments.requests_per_second,
        closed_loop_client_count=int(arguments.client_count * 1000 / arguments.requests_per_second),
        zipf_exponent=0.8,
        probed_tenants=["probed"],
        move_poll_interval_seconds=1,
        sample_interval_seconds=99,
    )
    tenants = [SeededTenant(name, "db-0", 10, 50_000) for name in (*names, "probed")]
    with start_cluster(arguments, 1, tenants, app_server_count=3) as cluster:
        cluster.wait_until_in_sync()
        primary = cluster.get_primary("db-0").find_process()
        with Recording(cluster.get_endpoints(), workload, cluster.directory / "history"):
            time.sleep(WARMUP_SECONDS)
            start, first_cpu_seconds = time.monotonic(), sum(primary.cpu_times()[:2])
            time.sleep(arguments.seconds)
            end, cpu_seconds = time.monotonic(), sum(primary.cpu_times()[:2]) - first_cpu_seconds
        operations = History(read_records(cluster.directory / "history")).operations
    requests = [item for item in operations if start <= item.due_at < end]
    print(
        f"{len(requests) / (end - start):.0f} requests/s, "
        f"{cpu_seconds / len(requests) * 1e6:.0f} µs each, busy {cpu_seconds / (end - start):.0%}"
    )
    for origin in (Origin.LOAD, Origin.PAUSE_PROBE):
        latencies = (get_latency(item) for item in requests if item.origin is origin)
        print(f"  {origin}: {summarize_durations(latencies)}")


if __name__ == "__main__":
    main()
