"""Drains tenants with their own logins to a server whose many tenants have traffic.

PUBLIC can connect to all of them, so the target checks their grants for each arriving login.
Each database needs 8 MB under TMPDIR.
"""

import argparse
import json
import time
from concurrent.futures import ThreadPoolExecutor

from psycopg.conninfo import make_conninfo

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres.many_databases import (
    SOURCE,
    TARGET,
    THREAD_COUNT,
    check_tenant,
    create_database,
)
from benchmarks.postgres_rebuild.databases import OWNER_PASSWORD, Tenant
from benchmarks.postgres_rebuild.traffic import Traffic
from benchmarks.rebuild.tenants import ZIPF_EXPONENT
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.guards import summarize_durations
from tenantshift.verification.postgres import PostgresServers


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--resident-count", type=int, default=1000)
    parser.add_argument("--arrival-count", type=int, default=48)
    parser.add_argument("--requests-per-second", type=float, default=100)
    parser.add_argument("--timeout-seconds", type=float, default=180)
    return parser.parse_args()


def measure_drain(cluster: LocalCluster, timeout_seconds: float) -> dict[str, float]:
    admin, start_time = cluster.create_admin_client(), time.monotonic()
    view = admin.send_request("PUT", "/v1/operations/drain", {"kind": "drain", "servers": [SOURCE]})
    while not view["finished_at"] and time.monotonic() - start_time < timeout_seconds:
        time.sleep(0.5)
        view = admin.send_request("GET", "/v1/operations/drain")
    return {
        "seconds": round(time.monotonic() - start_time, 1),
        "moves": view["succeeded_move_count"],
        "rollbacks": view["rolled_back_move_count"],
    }


def main() -> None:
    arguments = parse_arguments()
    residents = [
        Tenant(f"resident_{index}", TARGET, (index + 1) ** -ZIPF_EXPONENT)
        for index in range(arguments.resident_count)
    ]
    arrivals = [Tenant(f"arrival_{index}", SOURCE, 0) for index in range(arguments.arrival_count)]
    fleet_keys = {
        "server_defaults": {"driver": "postgres", "replica_count": arguments.replica_count},
        "gateway": {"count": 1, "default_pool_mode": "transaction"},
        "app_server_count": 0,
    }
    with start_cluster(arguments, 2, [], **fleet_keys) as cluster:
        servers = PostgresServers(cluster)
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            list(executor.map(lambda item: create_database(servers, item), residents + arrivals))
        for server in (SOURCE, TARGET):
            cluster.run_json("tenant", "adopt", "--server", server)
        views = cluster.create_admin_client().list_items("/v1/tenants")
        urls = {view["name"]: view["connection_url"] for view in views}

        def get_conninfo(tenant: Tenant) -> str:
            return make_conninfo(urls[tenant.name], user=tenant.owner, password=OWNER_PASSWORD)

        traffic = Traffic(residents, arguments.requests_per_second, 0, get_conninfo)
        with traffic.keep_sending():
            result = measure_drain(cluster, arguments.timeout_seconds)
        latency = summarize_durations(request.latency_seconds for request in traffic.requests)
        result |= {"p99_ms": round(latency.p99_ms), "failed_requests": len(traffic.errors)}
        print(json.dumps(result), flush=True)
        assert not traffic.stale_read_count, f"{traffic.stale_read_count=}"
        for tenant in residents:
            check_tenant(get_conninfo(tenant), traffic.acknowledged_ids[tenant.name])


if __name__ == "__main__":
    main()
