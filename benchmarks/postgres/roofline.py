"""Measures the CPU time of the statements that no move can avoid, without any agent.

Prints one JSON object with the servers' CPU seconds and the wall seconds per tenant, by phase.
"""

import json
import time
from collections.abc import Callable

import psycopg

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres import tenants
from benchmarks.postgres.__main__ import create_databases, measure_cpu_seconds
from benchmarks.postgres.tenants import SHARED_OWNER, TEMPLATE, execute_statements
from tenantshift.verification.postgres import PostgresServers

TENANT_COUNT = 4


def copy_rows(servers: PostgresServers, name: str) -> None:
    options = "-c session_replication_role=replica -c synchronous_commit=off"
    source, target = (
        psycopg.connect(servers.get_conninfo(server, name), options=options)
        for server in ("source", "target")
    )
    with source, target:
        for index in range(0, tenants.TABLE_COUNT, tenants.FILLED_TABLE_INTERVAL):
            with source.cursor().copy(f"COPY table_{index} TO STDOUT BINARY") as output:
                data = b"".join(output)
            with target.cursor().copy(f"COPY table_{index} FROM STDIN BINARY") as copy:
                copy.write(data)


def measure_phases(servers: PostgresServers) -> dict[str, dict[str, float]]:
    owners = {f"tenant_{index}": SHARED_OWNER for index in range(TENANT_COUNT)}
    source, target = servers.get_conninfo("source"), servers.get_conninfo("target")
    execute_statements(target, f"CREATE ROLE {TEMPLATE}", f"CREATE DATABASE {TEMPLATE}")
    execute_statements(servers.get_conninfo("target", TEMPLATE), *tenants.build_schema_statements())
    create_databases(servers, owners, tenants.Schema(None), has_variations=False)
    for process in servers.cluster.get_processes():
        if "-postgres-" not in process.name:
            process.kill()
    phases: dict[str, Callable[[str], None]] = {
        "create": lambda n: execute_statements(target, f"CREATE DATABASE {n} TEMPLATE {TEMPLATE}"),
        "copy": lambda name: copy_rows(servers, name),
        "checkpoint": lambda _: execute_statements(target, "CHECKPOINT"),
        "drop": lambda name: execute_statements(source, f"DROP DATABASE {name}"),
    }
    results = {}
    for phase, run_phase in phases.items():
        initial_cpu_seconds, started_at = measure_cpu_seconds(servers), time.monotonic()
        for name in owners:
            run_phase(name)
        totals = {
            "seconds": time.monotonic() - started_at,
            "cpu_seconds": measure_cpu_seconds(servers) - initial_cpu_seconds,
        }
        results[phase] = {key: round(total / TENANT_COUNT, 2) for key, total in totals.items()}
    return results


def main() -> None:
    arguments = create_parser(__doc__).parse_args()
    fleet_keys = {
        "servers": [{"name": "source"}, {"name": "target"}],
        "server_defaults": {"driver": "postgres", "replica_count": arguments.replica_count},
    }
    with start_cluster(arguments, 0, [], **fleet_keys) as cluster:
        print(json.dumps(measure_phases(PostgresServers(cluster))), flush=True)


if __name__ == "__main__":
    main()
