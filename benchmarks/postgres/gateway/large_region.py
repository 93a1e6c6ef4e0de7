"""Measures a gateway, the orchestrators and a drain in a region of 1,000 servers on one machine.

Real: the control plane with TLS, the gateways, and `--real-count` PostgreSQL servers with their
agents. The other servers are simulated and cordoned, and their routes are written directly into
the SQLite catalog. 4,000 databases need 32 GB.
"""

import argparse
import asyncio
import contextlib
import functools
import json
import random
import resource
import shutil
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from benchmarks.common import create_parser
from benchmarks.postgres.gateway.simulated_agents import create_agent_host
from benchmarks.postgres.many_databases import THREAD_COUNT
from benchmarks.postgres.tenants import execute_statements
from benchmarks.postgres_rebuild.databases import OWNER_PASSWORD, TRAFFIC_TABLE, Tenant
from benchmarks.rebuild.tenants import ZIPF_EXPONENT
from benchmarks.scale.servers import ServerProfile
from benchmarks.scale.testbed import Testbed, post_concurrently, read_region
from benchmarks.scale.workers import start_workers
from benchmarks.whole_fleet.topology import split_evenly
from tenantshift.catalog.keys import PLACEMENTS, TENANT_INDEX
from tenantshift.catalog.placements import build_index_entry, get_index_key
from tenantshift.catalog.records import Placement
from tenantshift.catalog.store import MAX_TRANSACTION_KEYS, Transaction, open_session
from tenantshift.catalog.stores.remote import RemoteStore
from tenantshift.concurrency.batching import split_batches
from tenantshift.launcher.state import StateDirectory
from tenantshift.protocol.postgres import AGENT_COUNT, LEASE_ROLE
from tenantshift.verification.cluster import LocalCluster, create_cluster_directory
from tenantshift.verification.guards import summarize_durations
from tenantshift.verification.polling import wait_until
from tenantshift.verification.postgres import PostgresServers

DENSE_SERVER, REGION = "db-0", "default"
TENANTS_PER_SMALL_SERVER = 2
WORKER_PROCESS_COUNT = 4
IDLE_SECONDS = 30
GATEWAY_START_COUNT = 3
MAX_CONCURRENT_LOGINS = 64


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--server-count", type=int, default=1000)
    parser.add_argument("--real-count", type=int, default=32)
    parser.add_argument("--database-count", type=int, default=4000, help="of the dense server")
    parser.add_argument("--dense-directory", type=Path, help="for its files. Default: TMPDIR")
    parser.add_argument("--route-count", type=int, default=1_500_000)
    parser.add_argument("--logins-per-second", type=float, default=20)
    parser.add_argument("--drain-seconds", type=float, default=120, help="then it is cancelled")
    return parser.parse_args()


def print_figures(name: str, **figures: object) -> None:
    print(json.dumps({"step": name, **figures}), flush=True)


def create_database(servers: PostgresServers, tenant: Tenant) -> None:
    execute_statements(
        servers.get_conninfo(tenant.server),
        f"CREATE ROLE {tenant.owner} LOGIN PASSWORD '{OWNER_PASSWORD}'",
        f"CREATE DATABASE {tenant.name} OWNER {tenant.owner}",
    )
    conninfo = servers.get_conninfo(tenant.server, tenant.name)
    execute_statements(conninfo, f"SET ROLE {tenant.owner}; {TRAFFIC_TABLE}")


async def write_routes(testbed: Testbed) -> None:
    """Creating the tenants would take 20 times as long. The servers' ledgers stay empty."""
    processes = StateDirectory(testbed.cluster.state_directory).read_cluster_file().processes
    (address,) = (process.rpc_address for process in processes if process.role == "catalog")
    with contextlib.closing(testbed.region.create_network()) as network:
        session = await open_session(RemoteStore(network, address))
        for server, names in testbed.tenants_by_server.items():
            placement = Placement(server=server, epoch=1, last_epoch=1)
            route = PLACEMENTS.encode(placement)
            entry = TENANT_INDEX.encode(build_index_entry(placement))
            for batch in split_batches(names, MAX_TRANSACTION_KEYS // 2):
                writes = {PLACEMENTS[name].path: route for name in batch}
                writes |= {get_index_key(server, name).path: entry for name in batch}
                await session.commit(Transaction(writes=writes))


@contextlib.contextmanager
def simulate_servers(servers: PostgresServers, counts: list[int]) -> Iterator[Testbed]:
    """Each item of `counts` is the number of tenants of one server."""
    cluster, names = servers.cluster, [f"simulated-{index}" for index in range(len(counts))]
    tenants = {
        name: [f"{name}-{index:04}" for index in range(count)]
        for name, count in zip(names, counts, strict=True)
    }
    region, profiles = read_region(cluster, REGION), dict.fromkeys(names, ServerProfile())
    conninfo, password = servers.get_conninfo("db-1"), region.credentials.passwords[LEASE_ROLE]
    with contextlib.suppress(psycopg.errors.DuplicateObject):  # A server with standbys has it.
        execute_statements(conninfo, f"CREATE ROLE {LEASE_ROLE} LOGIN PASSWORD '{password}'")
    port = int(str(conninfo_to_dict(conninfo)["port"]).split(",")[0])
    create_host = functools.partial(create_agent_host, postgres_port=port, profiles=profiles)
    with start_workers(create_host, region, names, WORKER_PROCESS_COUNT) as workers:
        testbed = Testbed(cluster, region, cluster.get_endpoints(), workers, tenants, profiles)
        spec = {"driver": "postgres", "replica_count": AGENT_COUNT}
        post_concurrently(testbed.endpoints, "/v1/servers", [{"name": n, **spec} for n in names])
        testbed.wait_until_healthy()
        cluster.run_json("cordon", *names)
        asyncio.run(write_routes(testbed))
        yield testbed


def measure_idle_cores(cluster: LocalCluster) -> dict[str, float]:
    """Returns the cores of each orchestrator and gateway, and of the two kinds of real server."""

    def read_cpu_seconds() -> Counter[str]:
        totals = Counter[str]()
        for process in cluster.get_processes():
            is_small = process.name.startswith("db-") and process.server != DENSE_SERVER
            name = "small servers" if is_small else process.server or process.name
            totals[name] += process.measure_cpu_seconds()
        return totals

    before, start_time = read_cpu_seconds(), time.monotonic()
    time.sleep(IDLE_SECONDS)
    after, seconds = read_cpu_seconds(), time.monotonic() - start_time
    return {name: round((after[name] - before[name]) / seconds, 3) for name in after}


def run_query(conninfo: str, tenant: Tenant) -> None:
    with psycopg.connect(conninfo, autocommit=True) as connection:
        row = connection.execute("SELECT current_database(), count(*) FROM traffic").fetchone()
    assert row == (tenant.name, 0), (tenant.name, row)


def measure_gateway_start(cluster: LocalCluster, conninfo: str, tenant: Tenant) -> float:
    """Returns the seconds from a start without stored state until the first answer."""

    def try_query() -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            run_query(conninfo, tenant)
            return True
        return False

    (gateway,) = cluster.get_processes("gateway")
    gateway.kill()
    gateway.wipe_disk()
    start_time = time.monotonic()
    gateway.start()
    wait_until(try_query, "the gateway serves")
    return round(time.monotonic() - start_time, 2)


def measure_drain(
    cluster: LocalCluster, conninfos: dict[Tenant, str], arguments: argparse.Namespace
) -> None:
    """Each request is a new login. Half go to a tenant that is moving, and half follow Zipf."""
    admin, generator, tenants = cluster.create_admin_client(), random.Random(0), list(conninfos)
    weights, by_name = [item.load_weight for item in tenants], {t.name: t for t in tenants}
    moving, latencies, refusals, is_stopped = tenants[:1], [], [], threading.Event()

    def log_in(tenant: Tenant, due_at: float) -> None:
        try:
            run_query(conninfos[tenant], tenant)
        except psycopg.Error as error:
            refusals.append(f"{tenant.name}: {error}")
        latencies.append(time.monotonic() - due_at)

    def send_logins() -> None:
        with ThreadPoolExecutor(MAX_CONCURRENT_LOGINS) as executor:
            due_at, logins = time.monotonic(), []
            while not is_stopped.wait(max(0, due_at - time.monotonic())):
                choices = generator.choice(moving), *generator.choices(tenants, weights)
                logins.append(executor.submit(log_in, generator.choice(choices), due_at))
                due_at += generator.expovariate(arguments.logins_per_second)
        for login in logins:
            login.result()

    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as cleanup:
        sending = executor.submit(send_logins)
        cleanup.callback(is_stopped.set)
        operation = cluster.run_json("drain", DENSE_SERVER, "--detach")
        path, start_time = f"/v1/operations/{operation['id']}", time.monotonic()
        while not operation["finished_at"]:
            if time.monotonic() - start_time > arguments.drain_seconds:
                cluster.run_json("cancel", operation["id"])
            moves = admin.list_items("/v1/moves")
            moving = [by_name[move["tenant"]] for move in moves] or moving
            time.sleep(1)
            operation = admin.send_request("GET", path)
    sending.result()
    summary = summarize_durations(latencies)
    print_figures(
        "drain",
        seconds=round(time.monotonic() - start_time),
        moves=operation["succeeded_move_count"],
        logins=len(latencies),
        refused=len(refusals),
        first_refusals=refusals[:3],
        p50_ms=round(summary.p50_ms),
        p99_ms=round(summary.p99_ms),
    )


def measure_region(
    testbed: Testbed, tenants: list[Tenant], urls: dict[str, str], arguments: argparse.Namespace
) -> None:
    cluster = testbed.cluster
    conninfos = {t: make_conninfo(urls[t.name], password=OWNER_PASSWORD) for t in tenants}
    print_figures("idle in the region", **measure_idle_cores(cluster))
    starts = [
        measure_gateway_start(cluster, conninfos[tenant], tenant)
        for tenant in tenants[:GATEWAY_START_COUNT]
    ]
    print_figures("gateway start", seconds=starts)
    measure_drain(cluster, conninfos, arguments)

    def follow_tenant(name: str) -> None:
        """The gateway locates a simulated tenant before it rejects the password."""
        try:
            psycopg.connect(conninfos[tenants[0]], dbname=name)
        except psycopg.OperationalError as error:
            assert "password authentication failed" in str(error), error

    names = [names[0] for names in testbed.tenants_by_server.values()]
    for count in (len(names) // 10, len(names)):
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(follow_tenant, names[:count]))
        cores = measure_idle_cores(cluster)
        print_figures(f"a gateway follows {count} simulated servers", **cores)


def main() -> None:
    arguments = parse_arguments()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    names = [f"db-{index}" for index in range(arguments.real_count)]
    homes = [DENSE_SERVER] * arguments.database_count + names[1:] * TENANTS_PER_SMALL_SERVER
    tenants = [
        Tenant(f"tenant_{index}", server, (index + 1) ** -ZIPF_EXPONENT)
        for index, server in enumerate(homes)
    ]
    host = {"name": "local", "address": "127.0.0.1", "catalog": True, "orchestrator_count": 2}
    fleet = {
        "hosts": [host],
        "rebalancer": {"enabled": False},
        "server_defaults": {"driver": "postgres", "replica_count": arguments.replica_count},
        "servers": [{"name": name, "hosts": ["local"] * arguments.replica_count} for name in names],
        "postgres": {"parameters": {"shared_buffers": "32MB", "max_wal_size": "128MB"}},
    }
    cluster = LocalCluster(create_cluster_directory("benchmark"), fleet, arguments.executable)
    cluster.run_json("certificates", cluster.fleet_file)
    with contextlib.ExitStack() as cleanup:
        if arguments.dense_directory:
            link = cluster.state_directory / "data" / f"{DENSE_SERVER}-postgres-0"
            link.parent.mkdir(parents=True)
            arguments.dense_directory.mkdir()
            link.symlink_to(arguments.dense_directory)
            cleanup.callback(shutil.rmtree, arguments.dense_directory)
        cleanup.callback(cluster.stop)
        cluster.run_json("up", cluster.fleet_file, "--host", "local")
        servers = PostgresServers(cluster)
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(functools.partial(create_database, servers), tenants))
        for name in reversed(names):
            start_time = time.monotonic()
            cluster.run_json("tenant", "adopt", "--server", name)
        print_figures("adoption of the dense server", seconds=round(time.monotonic() - start_time))
        views = cluster.create_admin_client().list_items("/v1/tenants")
        urls = {view["name"]: view["connection_url"] for view in views}
        print_figures("idle without simulated servers", **measure_idle_cores(cluster))
        simulated_count = arguments.server_count - len(names)
        counts = split_evenly(arguments.route_count - len(tenants), simulated_count)
        with simulate_servers(servers, counts) as testbed:
            measure_region(testbed, tenants, urls, arguments)
    shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
