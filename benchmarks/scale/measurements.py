"""One function for each figure that the scale benchmark prints."""

import itertools
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.scale.packet_filter import count_accepted_connections, isolate_control_plane
from benchmarks.scale.servers import CountEpochFloors
from benchmarks.scale.subscribers import RunTraffic, TakeRouteUpdates, WarmCaches
from benchmarks.scale.testbed import Testbed
from benchmarks.scale.workers import WorkerPool
from tenantshift.protocol.membership import get_heartbeat_interval
from tenantshift.verification.polling import wait_until
from tenantshift.verification.process import ClusterProcess

Figures = dict[str, object]

IDLE_SECONDS = 10
CACHED_DRAINED_TENANT_COUNT = 50
WORKING_SET_SIZE = 200
REQUESTS_PER_SECOND_PER_ROUTER = 10
TRAFFIC_WINDOW_SECONDS = 5
PARTITION_SECONDS = 30
SECONDS_AFTER_PARTITION = 30
MEBIBYTE = 1 << 20


def time_call(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


def measure_creation(testbed: Testbed) -> Figures:
    tenant_count = len(testbed.list_tenants())
    return {"tenants": tenant_count, "per_second": tenant_count / time_call(testbed.create_tenants)}


def measure_heartbeats(testbed: Testbed, replica_count: int) -> Figures:
    """Charges all of an idle orchestrator's CPU time to the heartbeats that it receives."""
    orchestrator_count = len(testbed.region.orchestrator_addresses)
    cpu_seconds = testbed.get_cpu_seconds("orchestrator")
    time.sleep(IDLE_SECONDS)
    cpu_seconds = testbed.get_cpu_seconds("orchestrator") - cpu_seconds
    cores = cpu_seconds / IDLE_SECONDS / orchestrator_count
    server_count = len(testbed.tenants_by_server)
    rate = sum(
        server_count / get_heartbeat_interval(server_count, replica_count, is_standby=index > 0)
        for index in range(replica_count)
    )
    return {"idle_cores": cores, "cpu_us_per_heartbeat": 1e6 * cores / rate}


def measure_commands(testbed: Testbed) -> Figures:
    """The slowest of three runs of each command, the interpreter's start included."""
    commands = (["status"], ["servers"], ["tenant", "show", testbed.list_tenants()[-1]])
    return {
        f"{command[0]}_seconds": max(
            time_call(testbed.cluster.run_json, *command) for _ in range(3)
        )
        for command in commands
    }


def measure_convergence(testbed: Testbed, subscribers: WorkerPool) -> Figures:
    """Drains the largest server without traffic, so only the feed can update a cached route."""
    server, tenants = next(iter(testbed.tenants_by_server.items()))
    subscribers.call_all(WarmCaches(tenants, CACHED_DRAINED_TENANT_COUNT))
    drain_seconds = time_call(testbed.cluster.run_json, "drain", server)
    handoff_times = {handoff.copy: handoff.time for handoff in testbed.take_handoffs()}
    delays: list[float] = []

    def has_converged() -> bool:
        updates = itertools.chain.from_iterable(subscribers.call_all(TakeRouteUpdates()))
        delays.extend(update_time - handoff_times[copy] for copy, update_time in updates)
        return len(delays) == CACHED_DRAINED_TENANT_COUNT * len(testbed.tenants_by_server)

    wait_until(has_converged, "every router has every new route")
    testbed.cluster.run_json("uncordon", server)
    p50, p99, maximum = np.percentile(delays, [50, 99, 100])
    return {
        "drain_seconds": drain_seconds,
        "p50_seconds": p50,
        "p99_seconds": p99,
        "max_seconds": maximum,
    }


def measure_move_rate(testbed: Testbed, servers: list[str]) -> Figures:
    """From the start of the `drain` command until every move has finished."""
    cpu_seconds = {role: testbed.get_cpu_seconds(role) for role in ("orchestrator", "catalog")}
    duration_seconds = time_call(testbed.cluster.run_json, "drain", *servers)
    move_count = len(testbed.take_handoffs())
    figures = {"moves": move_count, "per_second": move_count / duration_seconds} | {
        f"{role}_cpu_ms_per_move": 1000 * (testbed.get_cpu_seconds(role) - before) / move_count
        for role, before in cpu_seconds.items()
    }
    testbed.cluster.run_json("uncordon", *servers)
    return figures


def measure_takeover(testbed: Testbed, servers: list[str]) -> Figures:
    """Kills the orchestrator that runs a drain. The takeover is the longest stall of a source."""
    cluster = testbed.cluster
    orchestrator = max(
        cluster.get_processes("orchestrator"),
        key=lambda process: _count_log_events(process, "move_finished"),
    )
    operation_id = cluster.run_json("drain", *servers, "--detach")["id"]
    handoffs = wait_until(testbed.take_handoffs, "the drain has started")
    time.sleep(1)
    orchestrator.kill()
    cluster.run_json("wait", operation_id)
    times_by_source = defaultdict(list)
    for handoff in handoffs + testbed.take_handoffs():
        times_by_source[handoff.source].append(handoff.time)
    cluster.run_json("uncordon", *servers)

    def start_orchestrator() -> None:
        orchestrator.start()
        testbed.wait_until_healthy(orchestrator.url)

    return {
        "takeover_seconds": max(np.diff(times).max() for times in times_by_source.values()),
        "start_seconds": time_call(start_orchestrator),
    }


def measure_cold_caches(testbed: Testbed, subscribers: WorkerPool) -> Figures:
    """Read p99 in each window with warm caches, and after all routers restart at once.

    The first warm windows include the routers' first connections to the servers.
    """
    subscribers.call_all(WarmCaches(testbed.list_tenants(), WORKING_SET_SIZE))
    connection_count = count_accepted_connections()
    warm = _run_traffic(subscribers, window_count=7, restart=False)
    connection_count = count_accepted_connections() - connection_count
    expired_lease_count = _count_expired_leases(testbed)
    cold = _run_traffic(subscribers, window_count=7, restart=True)
    return {
        "warm_up_connections": connection_count,
        "warm_p99_ms_by_window": list(map(_get_p99_ms, warm)),
        "cold_p99_ms_by_window": list(map(_get_p99_ms, cold)),
        "failed_requests": sum(int(np.isinf(window).sum()) for window in cold),
        "failovers": _count_failovers(testbed),
        "expired_leases": _count_expired_leases(testbed) - expired_lease_count,
    }


def measure_partition(testbed: Testbed, subscribers: WorkerPool, servers: list[str]) -> Figures:
    """Isolates the control plane during a drain, as routers restart. Times are from the heal."""
    cluster = testbed.cluster
    subscribers.call_all(WarmCaches(testbed.list_tenants(), WORKING_SET_SIZE))
    operation_id = cluster.run_json("drain", *servers, "--detach")["id"]
    wait_until(testbed.take_handoffs, "the drain has started")
    duration_seconds = PARTITION_SECONDS + SECONDS_AFTER_PARTITION
    request = RunTraffic(duration_seconds, requests_per_second=1, restart=True)
    with ThreadPoolExecutor() as pool:
        with isolate_control_plane():
            traffic = pool.submit(subscribers.call_all, request)
            time.sleep(PARTITION_SECONDS)
            connection_count = count_accepted_connections()
        healed_at = time.monotonic()
        healthy_seconds = time_call(testbed.wait_until_healthy)
    connection_count = count_accepted_connections() - connection_count
    due_times, latencies = np.concatenate(traffic.result()).T
    failure_times = due_times[np.isinf(latencies)] - PARTITION_SECONDS
    cluster.run_json("wait", operation_id)
    cluster.run_json("uncordon", *servers)
    handoff_delays = (handoff.time - healed_at for handoff in testbed.take_handoffs())
    return {
        "healthy_seconds": healthy_seconds,
        "last_failed_read_seconds": failure_times.max(),
        "failed_reads": int((failure_times > 0).sum()),
        "new_connections": connection_count,
        "first_handoff_seconds": next(delay for delay in handoff_delays if delay > 0),
        "failovers": _count_failovers(testbed),
    }


def measure_resources(testbed: Testbed) -> Figures:
    """The maximum over the processes of each role."""
    orchestrators = [p.find_process() for p in testbed.cluster.get_processes("orchestrator")]
    members = testbed.cluster.get_processes("catalog")
    databases = (
        path for member in members for path in member.data_directory.glob("*/member/snap/db")
    )
    etcd_processes = (process for member in members for process in member.list_process_tree())
    return {
        "orchestrator_rss_mib": max(p.memory_info().rss for p in orchestrators) / MEBIBYTE,
        "orchestrator_descriptors": max(process.num_fds() for process in orchestrators),
        "etcd_rss_mib": max(process.memory_info().rss for process in etcd_processes) / MEBIBYTE,
        "etcd_database_mib": max(path.stat().st_size for path in databases) / MEBIBYTE,
        "server_epoch_floors": max(testbed.servers.call_all(CountEpochFloors())),
    }


def _run_traffic(subscribers: WorkerPool, window_count: int, restart: bool) -> list[np.ndarray]:
    duration_seconds = window_count * TRAFFIC_WINDOW_SECONDS
    request = RunTraffic(duration_seconds, REQUESTS_PER_SECOND_PER_ROUTER, restart)
    due_times, latencies = np.concatenate(subscribers.call_all(request)).T
    return [
        latencies[due_times // TRAFFIC_WINDOW_SECONDS == index] for index in range(window_count)
    ]


def _get_p99_ms(latencies: np.ndarray) -> float:
    return round(1000 * float(np.percentile(latencies, 99, method="higher")), 1)


def _count_failovers(testbed: Testbed) -> int:
    return sum(server["generation"] - 1 for server in testbed.cluster.get_servers().values())


def _count_expired_leases(testbed: Testbed) -> int:
    orchestrators = testbed.cluster.get_processes("orchestrator")
    return sum(_count_log_events(process, "lease_expired") for process in orchestrators)


def _count_log_events(process: ClusterProcess, event: str) -> int:
    return process.log_file.read_text().count(f'"{event}"')
