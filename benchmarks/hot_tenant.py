"""Moves a tenant whose rows are overwritten as fast as the server allows, and wipes a standby.

Run `python -m benchmarks.hot_tenant`. A quiet tenant on each server keeps the copy paced.
"""

import shutil
import time

from benchmarks.common import create_parser, start_cluster
from benchmarks.overload import list_processes, measure_peak_memory
from tenantshift.verification.cluster import LocalCluster, SeededTenant
from tenantshift.verification.sampling import walk_directory
from tenantshift.verification.write_load import WriteLoad, check_final_values, run_write_load

SOURCE, TARGET = "db-0", "db-1"
VALUE_BYTES = 1_000_000
WARMUP_SECONDS = 4.0
SAMPLE_INTERVAL_SECONDS = 0.25
MIN_FREE_BYTES = 8 << 30


def measure_largest_directory(cluster: LocalCluster) -> int:
    def measure_directory(path: str) -> int:
        try:
            return sum(entry.stat().st_size for entry in walk_directory(path))
        except FileNotFoundError:
            return 0

    members = cluster.get_processes("db_server")
    return max(measure_directory(f"{member.data_directory}/tenants") for member in members)


def measure_move(cluster: LocalCluster, max_seconds: float) -> str:
    primary = cluster.get_primary(SOURCE)
    standby = next(x for x in cluster.get_processes(server=SOURCE) if x is not primary)
    peak_bytes, has_left, rejoin_seconds, started_at = 0, False, None, time.monotonic()
    with cluster.start_command("move", "hot", "--to", TARGET) as command:
        standby.wipe_disk()
        standby.start()
        while command.poll() is None or rejoin_seconds is None:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            seconds = time.monotonic() - started_at
            peak_bytes = max(peak_bytes, measure_largest_directory(cluster))
            is_in_sync = standby.name in cluster.get_servers()[SOURCE]["in_sync"]
            has_left |= not is_in_sync
            if has_left and is_in_sync:
                rejoin_seconds = rejoin_seconds or round(seconds, 1)
            if command.returncode is None:
                move_seconds = seconds
            if seconds > max_seconds or shutil.disk_usage(cluster.directory).free < MIN_FREE_BYTES:
                command.kill()
                break
    peak_mib = measure_peak_memory(list_processes(cluster, "db_server"))
    return (
        f"move: {move_seconds:.1f} s, exit status {command.returncode}; {rejoin_seconds=}; "
        f"largest directory: {peak_bytes / 1e6:.0f} MB; largest process: {peak_mib} MiB"
    )


def main() -> None:
    parser = create_parser(__doc__)
    parser.set_defaults(replica_count=3)
    parser.add_argument("--size-bytes", type=int, default=240_000_000)
    parser.add_argument("--writes-per-second", type=float, default=80, help="of 1 MB each")
    parser.add_argument("--max-seconds", type=float, default=120)
    arguments = parser.parse_args()
    tenants = [SeededTenant(f"quiet-{server}", server, 1, 1) for server in (SOURCE, TARGET)]
    quiet = WriteLoad(tenants=[x.name for x in tenants], value_bytes=100, writes_per_second=100)
    rate = arguments.writes_per_second
    hot = WriteLoad(tenants=["hot"], value_bytes=VALUE_BYTES, writes_per_second=rate)
    tenants.append(SeededTenant("hot", SOURCE, 100, arguments.size_bytes))
    with start_cluster(arguments, 2, tenants) as cluster:
        cluster.wait_until_in_sync()
        endpoints = cluster.get_endpoints()
        with run_write_load(endpoints, quiet), run_write_load(endpoints, hot) as writes:
            time.sleep(WARMUP_SECONDS)
            summary = measure_move(cluster, arguments.max_seconds)
        if violations := check_final_values(endpoints, writes):
            raise SystemExit(f"the run has no result: {violations}")
    print(f"{summary}; {sum(x.status == 204 for x in writes)} of {len(writes)} writes served")


if __name__ == "__main__":
    main()
