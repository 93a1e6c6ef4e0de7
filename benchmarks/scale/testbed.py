"""A real control plane, with lightweight servers that hold the tenants."""

import contextlib
import functools
import itertools
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from msgspec.structs import replace

from benchmarks.scale.servers import HandoffEvent, ListActiveTenants, ServerHost, TakeHandoffs
from benchmarks.scale.workers import Region, WorkerPool, start_workers
from tenantshift.launcher.state import StateDirectory
from tenantshift.runtime.credentials import read_credentials
from tenantshift.verification.admin_client import AdminClient
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.polling import wait_until

FULL_SERVER_COUNT = 1000
LARGEST_SERVER_TENANT_COUNT = 4000
WORKER_PROCESS_COUNT = 8
CONCURRENT_REQUESTS_PER_ORCHESTRATOR = 12


@dataclass
class Testbed:
    cluster: LocalCluster
    region: Region
    servers: WorkerPool
    tenants_by_server: dict[str, list[str]]  # as created; the first server is the largest

    def list_tenants(self) -> list[str]:
        return list(itertools.chain.from_iterable(self.tenants_by_server.values()))

    def take_handoffs(self) -> list[HandoffEvent]:
        handoffs = itertools.chain.from_iterable(self.servers.call_all(TakeHandoffs()))
        return sorted(handoffs, key=lambda handoff: handoff.time)

    def get_cpu_seconds(self, role: str) -> float:
        trees = (process.list_process_tree() for process in self.cluster.get_processes(role))
        return sum(sum(process.cpu_times()[:2]) for tree in trees for process in tree)

    def create_tenants(self) -> None:
        bodies = [
            {"tenants": [{"name": name, "server": server} for name in names]}
            for server, names in self.tenants_by_server.items()
        ]
        post_concurrently(self.cluster.get_endpoints(), "/v1/tenants", bodies)

    def check_consistency(self) -> None:
        """Each tenant has exactly one active copy, and the catalog agrees with every server."""
        active = itertools.chain.from_iterable(self.servers.call_all(ListActiveTenants()))
        if sorted(active) != sorted(self.list_tenants()):
            raise AssertionError("a tenant has no active copy, or more than one")
        self.cluster.run_json("audit")


def create_admin_client(endpoints: Endpoints, orchestrator_url: str) -> AdminClient:
    return AdminClient(
        replace(endpoints, orchestrator_urls=[orchestrator_url]), timeout_seconds=120
    )


def post_concurrently(endpoints: Endpoints, path: str, bodies: list[object]) -> None:
    """Spread the requests over the orchestrators, and repeat each until it has no error."""
    clients = [create_admin_client(endpoints, url) for url in endpoints.orchestrator_urls]

    def post_body(client: AdminClient, body: object) -> None:
        wait_until(lambda: not client.send_request("POST", path, body).get("errors"), path)

    with ThreadPoolExecutor(CONCURRENT_REQUESTS_PER_ORCHESTRATOR * len(clients)) as pool:
        list(pool.map(post_body, itertools.cycle(clients), bodies))


def assign_tenants(server_count: int, tenants_per_server: int) -> dict[str, list[str]]:
    servers = [f"db-{index}" for index in range(server_count)]
    tenants = [f"tenant-{index:07}" for index in range(server_count * tenants_per_server)]
    others = tenants[LARGEST_SERVER_TENANT_COUNT:]
    return {servers[0]: tenants[:LARGEST_SERVER_TENANT_COUNT]} | {
        server: others[index :: server_count - 1] for index, server in enumerate(servers[1:])
    }


@contextlib.contextmanager
def start_testbed(
    cluster: LocalCluster, tenants_by_server: dict[str, list[str]], replica_count: int
) -> Iterator[Testbed]:
    state = StateDirectory(cluster.state_directory)
    processes = state.read_cluster_file().processes
    addresses = [process.rpc_address for process in processes if process.role == "orchestrator"]
    region = Region(read_credentials(state.credentials_file), addresses)
    names = list(tenants_by_server)
    host_type = functools.partial(ServerHost, replica_count=replica_count)
    with start_workers(host_type, region, names, WORKER_PROCESS_COUNT) as servers:
        testbed = Testbed(cluster, region, servers, tenants_by_server)
        bodies = [{"name": name, "replica_count": replica_count} for name in names]
        post_concurrently(cluster.get_endpoints(), "/v1/servers", bodies)
        cluster.wait_until_in_sync()
        yield testbed
