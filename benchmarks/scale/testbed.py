"""A real control plane, with lightweight servers that hold the tenants."""

import contextlib
import functools
import itertools
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from msgspec.structs import replace

from benchmarks.scale.control_plane import ControlPlaneCluster
from benchmarks.scale.packet_filter import mark_control_plane
from benchmarks.scale.servers import (
    HandoffEvent,
    ListActiveTenants,
    ServerHost,
    ServerProfile,
    TakeHandoffs,
)
from benchmarks.scale.workers import Region, WorkerPool, start_workers
from tenantshift.launcher.state import StateDirectory
from tenantshift.runtime.credentials import read_credentials
from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.cluster import LocalCluster, create_cluster_directory
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.polling import wait_until

FULL_SERVER_COUNT = 1000
TENANTS_PER_SERVER = 1500
LARGEST_SERVER_TENANT_COUNT = 4000
WORKER_PROCESS_COUNT = 12
CONCURRENT_REQUESTS_PER_ORCHESTRATOR = 12
HEALTH_POLL_SECONDS = 0.2


@dataclass
class Testbed:
    cluster: ControlPlaneCluster
    region: Region
    endpoints: Endpoints
    servers: WorkerPool
    tenants_by_server: dict[str, list[str]]  # as created; the first server is the largest
    profiles: dict[str, ServerProfile]
    start_seconds: float = 0.0  # from starting all members at once until all are healthy

    def list_tenants(self) -> list[str]:
        return list(itertools.chain.from_iterable(self.tenants_by_server.values()))

    def take_handoffs(self) -> list[HandoffEvent]:
        handoffs = itertools.chain.from_iterable(self.servers.call_all(TakeHandoffs()))
        return sorted(handoffs, key=lambda handoff: handoff.time)

    def get_cpu_seconds(self, role: str) -> float:
        trees = (process.list_process_tree() for process in self.cluster.get_processes(role))
        return sum(sum(process.cpu_times()[:2]) for tree in trees for process in tree)

    def create_tenants(self) -> None:
        """Takes the servers in turn, as concurrent requests for one conflict on its ledger."""
        batch_size = LARGEST_SERVER_TENANT_COUNT
        bodies = [
            {
                "tenants": [
                    {"name": name, "server": server, "selector": get_labels(self.profiles[server])}
                    for name in batch
                ]
            }
            for offset in range(0, max(map(len, self.tenants_by_server.values())), batch_size)
            for server, names in self.tenants_by_server.items()
            if (batch := names[offset : offset + batch_size])
        ]
        with pause_moves(self.endpoints):
            post_concurrently(self.endpoints, "/v1/tenants", bodies)

    def wait_until_healthy(self, *orchestrator_urls: str) -> None:
        """Waits until the given orchestrators, or else all, report every server as healthy."""

        def is_healthy(admin: CheckerAdminClient) -> bool:
            if all(server["healthy"] for server in admin.list_servers()):
                return True
            time.sleep(HEALTH_POLL_SECONDS)  # Listing 1,000 servers is a load of its own.
            return False

        for url in orchestrator_urls or self.endpoints.orchestrator_urls:
            admin = create_admin_client(self.endpoints, url)
            wait_until(functools.partial(is_healthy, admin), f"{url} reports healthy servers")

    def check_consistency(self) -> None:
        """Each tenant has exactly one active copy, and the catalog agrees with every server."""
        active = itertools.chain.from_iterable(self.servers.call_all(ListActiveTenants()))
        if sorted(active) != sorted(self.list_tenants()):
            raise AssertionError("a tenant has no active copy, or more than one")
        self.cluster.run_json("audit")


def get_labels(profile: ServerProfile) -> dict[str, str]:
    return {"pool": profile.pool} if profile.pool else {}


def create_admin_client(endpoints: Endpoints, orchestrator_url: str) -> CheckerAdminClient:
    return CheckerAdminClient(
        replace(endpoints, orchestrator_urls=[orchestrator_url]), timeout_seconds=120
    )


def post_concurrently(endpoints: Endpoints, path: str, bodies: list[object]) -> None:
    """Spread the requests over the orchestrators, and repeat each until it has no error."""
    clients = [create_admin_client(endpoints, url) for url in endpoints.orchestrator_urls]

    def post_body(client: CheckerAdminClient, body: object) -> None:
        wait_until(lambda: not client.send_request("POST", path, body).get("errors"), path)

    with ThreadPoolExecutor(CONCURRENT_REQUESTS_PER_ORCHESTRATOR * len(clients)) as pool:
        list(pool.map(post_body, itertools.cycle(clients), bodies))


@contextlib.contextmanager
def pause_moves(endpoints: Endpoints) -> Iterator[None]:
    """During a creation, the rebalancer would spread the first servers' tenants over the others."""
    admin = CheckerAdminClient(endpoints)
    admin.send_request("PATCH", "/v1/region", {"moves_paused": True})
    yield
    admin.send_request("PATCH", "/v1/region", {"moves_paused": False})


def assign_tenants(
    server_count: int, tenant_count: int, drained_server_count: int
) -> dict[str, list[str]]:
    """The largest server comes first, then those that are drained. The others share the rest."""
    counts = [LARGEST_SERVER_TENANT_COUNT] + [TENANTS_PER_SERVER] * drained_server_count
    remaining_count, other_count = tenant_count - sum(counts), server_count - len(counts)
    counts += [len(range(index, remaining_count, other_count)) for index in range(other_count)]
    names = (f"tenant-{index:07}" for index in itertools.count())
    return {f"db-{index}": list(itertools.islice(names, n)) for index, n in enumerate(counts)}


@contextlib.contextmanager
def start_testbed(
    tenants_by_server: dict[str, list[str]],
    replica_count: int,
    orchestrator_count: int,
    *,
    allows_partition: bool = False,
    has_rebalancer: bool = False,
    profiles: dict[str, ServerProfile] | None = None,
) -> Iterator[Testbed]:
    """The cluster's directory is under TMPDIR, and is kept after a failure."""
    directory = create_cluster_directory("scale")
    cluster = ControlPlaneCluster(directory, orchestrator_count, has_rebalancer=has_rebalancer)
    with contextlib.ExitStack() as stack:
        with mark_control_plane() if allows_partition else contextlib.nullcontext():
            stack.enter_context(cluster)
        (region,) = cluster.regions
        yield stack.enter_context(
            start_servers(
                cluster,
                region,
                tenants_by_server,
                replica_count,
                WORKER_PROCESS_COUNT,
                profiles,
            )
        )
    shutil.rmtree(directory)


@contextlib.contextmanager
def start_servers(
    cluster: ControlPlaneCluster,
    region_name: str,
    tenants_by_server: dict[str, list[str]],
    replica_count: int,
    process_count: int,
    profiles: dict[str, ServerProfile] | None = None,
) -> Iterator[Testbed]:
    region, endpoints = read_region(cluster, region_name), cluster.get_endpoints(region_name)
    names, start_time = list(tenants_by_server), time.monotonic()
    profiles = profiles or dict.fromkeys(names, ServerProfile())
    host_type = functools.partial(ServerHost, replica_count=replica_count, profiles=profiles)
    max_tenants = 2 * max(LARGEST_SERVER_TENANT_COUNT, *map(len, tenants_by_server.values()))
    spec = {"replica_count": replica_count, "max_tenants": max_tenants}
    with start_workers(host_type, region, names, process_count) as servers:
        testbed = Testbed(cluster, region, endpoints, servers, tenants_by_server, profiles)
        bodies = [
            {"name": name, "file_budget": item.file_budget, "labels": get_labels(item), **spec}
            for name, item in profiles.items()
        ]
        post_concurrently(endpoints, "/v1/servers", bodies)
        testbed.wait_until_healthy()
        testbed.start_seconds = time.monotonic() - start_time
        yield testbed


def read_region(cluster: LocalCluster, name: str) -> Region:
    state = StateDirectory(cluster.state_directory)
    cluster_file = state.read_cluster_file()
    addresses = [
        process.rpc_address
        for process in (*cluster_file.processes, *cluster_file.remote_processes)
        if (process.role, process.region) == ("orchestrator", name)
    ]
    return Region(read_credentials(state.credentials_file), state.tls_directory, addresses)
