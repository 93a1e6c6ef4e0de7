"""Drains a server at its full move limit under traffic, and reports the write pauses.

Run `python -m benchmarks.drain_pause`, with `taskset -c 0,1` for a machine that is short of CPU.
Every move is probed, so the probes alone can offer 3,200 writes per second.
"""

import time

from benchmarks.common import create_parser, start_cluster, verify_recording
from benchmarks.write_pause import SETTLE_SECONDS, print_probe_latencies
from tenantshift.verification.cluster import SeededTenant
from tenantshift.verification.guards import measure_move_impacts, summarize_durations
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

SERVER_COUNT = 3


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--tenant-count", type=int, default=16)
    parser.add_argument("--file-count", type=int, default=5000, help="of each tenant")
    parser.add_argument("--size-bytes", type=int, default=25_000_000, help="of each tenant")
    parser.add_argument("--requests-per-second", type=float, default=250)
    arguments = parser.parse_args()
    names = [f"tenant-{index}" for index in range(arguments.tenant_count)]
    tenants = [
        SeededTenant(name, "db-0", arguments.file_count, arguments.size_bytes) for name in names
    ]
    workload = Workload(tenants=names, requests_per_second=arguments.requests_per_second)
    with start_cluster(arguments, SERVER_COUNT, tenants) as cluster:
        endpoints = cluster.get_endpoints()
        with Recording(endpoints, workload, cluster.directory / "history") as recording:
            time.sleep(SETTLE_SECONDS)
            started_at = time.monotonic()
            cluster.run_json("drain", "db-0")
            drain_seconds = time.monotonic() - started_at
        verify_recording(recording)
    pauses = (impact.write_pause_seconds for impact in measure_move_impacts(recording.history))
    print_probe_latencies(recording.history)
    print(f"drained in {drain_seconds:.1f} s; write pause: {summarize_durations(pauses)}")


if __name__ == "__main__":
    main()
