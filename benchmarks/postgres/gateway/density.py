"""Serves many tenants of one server, each with a connected client, through a small budget.

Every client first runs one query. Then Zipf-distributed queries arrive open-loop. Each answer must
name the client's database, and a `session` client must still have its setting. 4,000 databases
need 30 GB under TMPDIR.
"""

import argparse
import asyncio
import json
import random
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres.tenants import execute_statements
from benchmarks.rebuild.tenants import ZIPF_EXPONENT
from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.verification.guards import summarize_durations
from tenantshift.verification.postgres import PostgresServers

SERVER, OWNER, PASSWORD = "db-0", "app", "secret"
CONCURRENT_LOGIN_COUNT = 16
SAMPLE_INTERVAL_SECONDS = 0.05
_QUERY = "SELECT current_database(), current_setting('app.tenant', true)"
_COUNT_QUERY = f"SELECT count(*) FROM pg_stat_activity WHERE usename = '{OWNER}'"


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--tenant-count", type=int, default=4000)
    parser.add_argument("--max-connections", type=int, default=500)
    parser.add_argument("--gateway-count", type=int, default=2)
    parser.add_argument("--queries-per-second", type=float, default=300)
    parser.add_argument("--seconds", type=float, default=30)
    return parser.parse_args()


class Clients:
    def __init__(self, views: list[dict[str, str]]) -> None:
        self._views = views
        self._connections: dict[str, psycopg.AsyncConnection] = {}

    async def connect_client(self, view: dict[str, str]) -> None:
        url, name = view["connection_url"], view["name"]
        connection = await psycopg.AsyncConnection.connect(url, password=PASSWORD, autocommit=True)
        self._connections[name] = connection
        if view["pool_mode"] == "session":
            await connection.execute(f"SET app.tenant = '{name}'")

    async def close_connections(self) -> None:
        for connection in self._connections.values():
            await connection.close()

    async def run_query(self, view: dict[str, str], due_at: float) -> float:
        """Returns the seconds since `due_at`."""
        name = view["name"]
        row = await (await self._connections[name].execute(_QUERY)).fetchone()
        assert row == (name, name if view["pool_mode"] == "session" else None), (name, row)
        return time.monotonic() - due_at

    async def run_zipf_traffic(self, queries_per_second: float, seconds: float) -> list[float]:
        generator, due_at, tasks = random.Random(0), time.monotonic(), []
        weights = [(index + 1) ** -ZIPF_EXPONENT for index in range(len(self._views))]
        for view in generator.choices(self._views, weights, k=int(queries_per_second * seconds)):
            due_at += generator.expovariate(queries_per_second)
            await asyncio.sleep(due_at - time.monotonic())
            tasks.append(asyncio.create_task(self.run_query(view, due_at)))
        return await asyncio.gather(*tasks)


async def record_backend_counts(conninfo: str, counts: list[int]) -> None:
    async with await psycopg.AsyncConnection.connect(conninfo, autocommit=True) as connection:
        while True:
            counts += await (await connection.execute(_COUNT_QUERY)).fetchone()
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)


async def measure_pool_mode(servers: PostgresServers, arguments: argparse.Namespace) -> None:
    views, counts = servers.cluster.create_admin_client().list_items("/v1/tenants"), [0]
    clients, start_time = Clients(views), time.monotonic()
    sampling = asyncio.create_task(record_backend_counts(servers.get_conninfo(SERVER), counts))
    await map_concurrently(clients.connect_client, views, CONCURRENT_LOGIN_COUNT)
    login_seconds = time.monotonic() - start_time
    await map_concurrently(lambda view: clients.run_query(view, 0), views, CONCURRENT_LOGIN_COUNT)
    latencies = await clients.run_zipf_traffic(arguments.queries_per_second, arguments.seconds)
    assert not sampling.done(), sampling.exception()
    sampling.cancel()
    summary = summarize_durations(latencies)
    line = {
        "pool_mode": views[0]["pool_mode"],
        "connected_tenants": len(views),
        "logins_per_second": round(len(views) / login_seconds),
        "peak_backends": max(counts),
        "budget": arguments.max_connections * 3 // 4,
        "p50_ms": round(summary.p50_ms, 1),
        "p99_ms": round(summary.p99_ms, 1),
    }
    print(json.dumps(line), flush=True)
    await clients.close_connections()


def main() -> None:
    arguments = parse_arguments()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    fleet_keys = {
        "server_defaults": {"driver": "postgres", "replica_count": arguments.replica_count},
        "postgres": {"parameters": {"max_connections": str(arguments.max_connections)}},
        "gateway": {"count": arguments.gateway_count},
        "app_server_count": 0,
    }
    with start_cluster(arguments, 1, [], **fleet_keys) as cluster:
        servers, names = PostgresServers(cluster), [f"t{i}" for i in range(arguments.tenant_count)]
        conninfo = servers.get_conninfo(SERVER)
        execute_statements(conninfo, f"CREATE ROLE {OWNER} LOGIN PASSWORD '{PASSWORD}'")
        with ThreadPoolExecutor(4) as executor:
            statements = (f"CREATE DATABASE {name} OWNER {OWNER}" for name in names)
            list(executor.map(lambda item: execute_statements(conninfo, item), statements))
        cluster.run_json("tenant", "adopt", "--server", SERVER)
        asyncio.run(measure_pool_mode(servers, arguments))
        setting = "SET tenantshift.pool_mode = 'transaction'"
        execute_statements(conninfo, *(f"ALTER DATABASE {name} {setting}" for name in names))
        asyncio.run(measure_pool_mode(servers, arguments))


if __name__ == "__main__":
    main()
