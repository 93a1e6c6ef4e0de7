"""Measures `tenant adopt`, `doctor`, `drain --dry-run` and the idle cost of one dense server.

Each database has its own owner and six tables, and needs 8 MB under TMPDIR. The last line is the
floor of the two checks: one login to each database.
"""

import argparse
import functools
import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import psycopg

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres.many_databases import (
    IDLE_SECONDS,
    SOURCE,
    THREAD_COUNT,
    create_database,
    measure_cpu_seconds,
)
from benchmarks.postgres.tenants import execute_statements
from benchmarks.postgres_rebuild.databases import Tenant
from tenantshift.verification.cluster import LocalCluster
from tenantshift.verification.postgres import PostgresServers

COMMANDS = (("tenant", "adopt", "--server", SOURCE), ("doctor",), ("drain", SOURCE, "--dry-run"))


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--tenant-count", type=int, default=1000)
    return parser.parse_args()


def print_cost(cluster: LocalCluster, name: str, action: Callable[[], object]) -> None:
    before, start_time = measure_cpu_seconds(cluster), time.monotonic()
    action()
    seconds, costs = time.monotonic() - start_time, measure_cpu_seconds(cluster) - before
    line = {"step": name, "seconds": round(seconds, 1), "cpu_seconds": round(costs.total(), 2)}
    by_process = {kind: round(cost, 2) for kind, cost in costs.items() if kind.startswith(SOURCE)}
    print(json.dumps(line | by_process), flush=True)


def main() -> None:
    arguments = parse_arguments()
    tenants = [Tenant(f"tenant_{index}", SOURCE, 0) for index in range(arguments.tenant_count)]
    fleet_keys = {
        "server_defaults": {"driver": "postgres", "replica_count": arguments.replica_count},
        # Autovacuum starts a worker for each database once a minute, whatever the agents do.
        "postgres": {"parameters": {"autovacuum_naptime": "1d", "max_wal_size": "256MB"}},
        "app_server_count": 0,
    }
    with (
        start_cluster(arguments, 2, [], **fleet_keys) as cluster,
        ThreadPoolExecutor(THREAD_COUNT) as executor,
    ):
        servers = PostgresServers(cluster)

        def log_in(tenant: Tenant) -> None:
            psycopg.connect(servers.get_conninfo(SOURCE, tenant.name)).close()

        list(executor.map(functools.partial(create_database, servers), tenants))
        execute_statements(servers.get_conninfo(SOURCE), "ANALYZE", "CHECKPOINT")
        for command in COMMANDS:
            print_cost(cluster, " ".join(command), functools.partial(cluster.run_json, *command))
            if command == COMMANDS[0]:
                time.sleep(IDLE_SECONDS)
                print_cost(cluster, "idle", lambda: time.sleep(IDLE_SECONDS))
        print_cost(cluster, "logins", lambda: list(executor.map(log_in, tenants)))


if __name__ == "__main__":
    main()
