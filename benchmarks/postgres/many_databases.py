"""Rebuilds one server of many small databases under traffic, and prints the cost of its moves.

Each line covers a part of the moves. Its CPU seconds per move exclude those of the idle fleet.
4,000 databases need 40 GB under TMPDIR.
"""

import argparse
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from psycopg.conninfo import make_conninfo

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres.tenants import execute_statements
from benchmarks.postgres_rebuild.databases import OWNER_PASSWORD, TRAFFIC_TABLE, Tenant
from benchmarks.postgres_rebuild.traffic import Traffic
from benchmarks.rebuild.tenants import ZIPF_EXPONENT
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.guards import summarize_durations
from tenantshift.verification.postgres import PostgresServers

SOURCE, TARGET = "db-0", "db-1"
THREAD_COUNT = 4
IDLE_SECONDS = 20
TABLE_COUNT = 5
ROW_COUNT = 200
_TABLE = (
    "CREATE TABLE table_{0} (id serial PRIMARY KEY, name text UNIQUE); INSERT INTO table_{0} (name)"
    f" SELECT md5(random()::text) FROM generate_series(1, {ROW_COUNT})"
)


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--tenant-count", type=int, default=4000)
    parser.add_argument("--active-count", type=int, default=50, help="tenants with traffic")
    parser.add_argument("--requests-per-second", type=float, default=100)
    parser.add_argument("--gateway-count", type=int, default=1)
    parser.add_argument("--moves-per-line", type=int, default=500)
    parser.add_argument("--max-line-count", type=int, help="then cancel the rebuild")
    return parser.parse_args()


def create_database(servers: PostgresServers, tenant: Tenant) -> None:
    execute_statements(
        servers.get_conninfo(tenant.server),
        f"CREATE ROLE {tenant.owner} LOGIN PASSWORD '{OWNER_PASSWORD}'",
        f"CREATE DATABASE {tenant.name} OWNER {tenant.owner}",
    )
    statements = [
        f"SET ROLE {tenant.owner}",
        TRAFFIC_TABLE,
        *map(_TABLE.format, range(TABLE_COUNT)),
    ]
    execute_statements(
        servers.get_conninfo(tenant.server, tenant.name), ";".join(statements), "ANALYZE table_0"
    )


def measure_cpu_seconds(cluster: LocalCluster) -> Counter[str]:
    """Returns the CPU time of each process's tree, summed over the processes of one kind."""
    totals = Counter[str]()
    for root in cluster.get_processes():
        totals[root.name.rsplit("-", 1)[0]] += root.measure_cpu_seconds()
    return totals


def report_rebuild(cluster: LocalCluster, traffic: Traffic, arguments: argparse.Namespace) -> None:
    admin, initial = cluster.create_admin_client(), measure_cpu_seconds(cluster)
    time.sleep(IDLE_SECONDS)
    previous = measure_cpu_seconds(cluster)
    idle_rates = {name: (previous[name] - initial[name]) / IDLE_SECONDS for name in previous}
    latency = summarize_durations(request.latency_seconds for request in traffic.requests)
    print(json.dumps({"idle_cores": round(sum(idle_rates.values()), 2), "p99_ms": latency.p99_ms}))
    spec = {"kind": "rebuild", "servers": [SOURCE], "hook": "upgrade"}
    view = admin.send_request("PUT", "/v1/operations/rebuild", spec)
    line_count = 0
    while not view["finished_at"] and line_count != arguments.max_line_count:
        started_at, first_count = time.time(), view["succeeded_move_count"]
        while view["succeeded_move_count"] < first_count + arguments.moves_per_line:
            time.sleep(1)
            if (view := admin.send_request("GET", "/v1/operations/rebuild"))["finished_at"]:
                break
        seconds, current = time.time() - started_at, measure_cpu_seconds(cluster)
        move_count = max(1, view["succeeded_move_count"] - first_count)
        costs = {
            name: (current[name] - previous[name] - rate * seconds) / move_count
            for name, rate in idle_rates.items()
        }
        latencies = [r.latency_seconds for r in traffic.requests if r.due_at > started_at]
        line = {
            "moves": view["succeeded_move_count"],
            "rollbacks": view["rolled_back_move_count"],
            "moves_per_second": round(move_count / seconds, 2),
            "cpu_seconds_per_move": round(sum(costs.values()), 2),
            "by_process": {name: round(cost, 2) for name, cost in costs.items() if cost >= 0.005},
            "p99_ms": round(summarize_durations(latencies).p99_ms, 1),
            "failed_requests": len(traffic.errors),
        }
        print(json.dumps(line), flush=True)
        previous, line_count = current, line_count + 1
    if not view["finished_at"]:
        cluster.run_json("cancel", "rebuild")


def check_tenant(conninfo: str, acknowledged_ids: list[int]) -> None:
    with psycopg.connect(conninfo) as connection:
        ids = {row_id for (row_id,) in connection.execute("SELECT id FROM traffic")}
        assert ids.issuperset(acknowledged_ids), f"{connection.info.dbname} has lost writes"


def main() -> None:
    arguments = parse_arguments()
    tenants = [
        Tenant(f"tenant_{index}", SOURCE, (index + 1) ** -ZIPF_EXPONENT)
        for index in range(arguments.tenant_count)
    ]
    active_tenants = tenants[: arguments.active_count]
    hook = [str(arguments.executable), "server", "reinstall", "--postgres-version=17"]
    defaults = {"driver": "postgres", "replica_count": arguments.replica_count}
    servers_list = [
        {"name": SOURCE, "postgres_version": 15},
        {"name": TARGET, "postgres_version": 17},
    ]
    with start_cluster(
        arguments,
        0,
        [],
        servers=servers_list,
        server_defaults=defaults,
        hooks={"upgrade": hook},
        gateway={"count": arguments.gateway_count, "default_pool_mode": "transaction"},
    ) as cluster:
        servers = PostgresServers(cluster)
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(lambda tenant: create_database(servers, tenant), tenants))
        cluster.run_json("tenant", "adopt", "--server", SOURCE)
        views = cluster.create_admin_client().list_items("/v1/tenants")
        urls = {view["name"]: view["connection_url"] for view in views}

        def get_conninfo(tenant: Tenant) -> str:
            return make_conninfo(urls[tenant.name], user=tenant.owner, password=OWNER_PASSWORD)

        for tenant in active_tenants:
            servers.wait_for_pooled_conninfo(
                tenant.name, user=tenant.owner, password=OWNER_PASSWORD
            )
        traffic = Traffic(active_tenants, arguments.requests_per_second, 0, get_conninfo)
        with traffic.keep_sending():
            report_rebuild(cluster, traffic, arguments)
        assert not traffic.stale_read_count, f"{traffic.stale_read_count=}"
        for tenant in active_tenants:
            check_tenant(get_conninfo(tenant), traffic.acknowledged_ids[tenant.name])


if __name__ == "__main__":
    main()
