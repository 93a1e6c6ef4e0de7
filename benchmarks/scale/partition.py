"""Partitions every control-plane process of a real cluster during a campaign. Requires root.

Many tenants are rarely used and the route caches are young, so lookups fail meanwhile.
"""

import argparse
import shutil
import time

from benchmarks.scale.__main__ import print_figures
from benchmarks.scale.measurements import Figures, time_call
from benchmarks.scale.testbed import post_concurrently
from tenantshift.verification.checks.termination import find_longest_outages
from tenantshift.verification.cluster import LocalCluster, create_cluster_directory
from tenantshift.verification.faults.isolation import Isolation, enter_private_namespaces
from tenantshift.verification.history import Method, Origin
from tenantshift.verification.recording import Recording
from tenantshift.verification.workload import Workload

CONTROL_PLANE_ROLES = ("catalog", "orchestrator")
TENANT_COUNT = 2100
REQUESTS_PER_SECOND = 330
WARM_UP_SECONDS = 20
SECONDS_OF_MOVES_BEFORE_PARTITION = 10
OBSERVATION_SECONDS = 60


def measure_partition(cluster: LocalCluster, isolation: Isolation, seconds: float) -> Figures:
    tenants = [f"tenant-{index}" for index in range(TENANT_COUNT)]
    endpoints = cluster.get_endpoints()
    post_concurrently(endpoints, "/v1/tenants", [{"tenants": [{"name": n} for n in tenants]}])
    workload = Workload(tenants=tenants, requests_per_second=REQUESTS_PER_SECOND)
    with Recording(endpoints, workload, cluster.directory / "history") as recording:
        time.sleep(WARM_UP_SECONDS)
        cluster.run_json("rebuild", *cluster.get_servers(), "--max-unavailable", 2, "--detach")
        time.sleep(SECONDS_OF_MOVES_BEFORE_PARTITION)
        for process in cluster.get_processes(*CONTROL_PLANE_ROLES):
            isolation.partition_process(process, is_one_way=False)
        time.sleep(seconds)
        isolation.heal_partitions()
        healed_at = time.monotonic()
        healthy_seconds = time_call(cluster.wait_until_in_sync)
        time.sleep(OBSERVATION_SECONDS)
    report = recording.verify()
    requests = [item for item in recording.history.operations if item.origin is Origin.LOAD]
    failures = [request for request in requests if request.is_error]
    outage_seconds, write = max(find_longest_outages(requests), key=lambda outage: outage[0])
    return {
        "violations": len(report.violations),
        "requests": len(requests),
        "failed_requests": len(failures),
        "seconds_from_heal_to_last_failure": max(f.completed_at for f in failures) - healed_at,
        "seconds_from_heal_to_healthy": healthy_seconds,
        "moves": report.move_count,
        "longest_write_outage_seconds": outage_seconds,
        "failed_writes_of_that_tenant": sum(
            (failure.tenant, failure.method) == (write.tenant, Method.PUT) for failure in failures
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server-count", type=int, default=8)
    parser.add_argument("--app-server-count", type=int, default=16)
    parser.add_argument("--seconds", type=float, default=30, help="duration of the partition")
    arguments = parser.parse_args()
    fleet = {
        "catalog": "etcd",
        "orchestrator_count": 3,
        "app_server_count": arguments.app_server_count,
        "rebalancer": {"enabled": False},
        "servers": [{"name": f"db-{index}"} for index in range(arguments.server_count)],
    }
    enter_private_namespaces()
    directory = create_cluster_directory("partition")
    with LocalCluster(directory, fleet) as cluster:
        processes = cluster.get_processes(*CONTROL_PLANE_ROLES)
        cluster.stop()
        isolation = Isolation(processes)
        for process in processes:
            process.start(isolation.get_group_id(process))
        cluster.start()
        print_figures("partition", measure_partition(cluster, isolation, arguments.seconds))
    isolation.unmount_filesystems()
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
