"""Times the drain of a PostgreSQL server, by tenantshift and by the standard tools.

Each run has new servers and new rows. Prints one JSON object for each run.
"""

import argparse
import json
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from psycopg.conninfo import make_conninfo

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres import tenants
from benchmarks.postgres.peers import PEER_SCRIPTS, drain_with_peer
from benchmarks.postgres.probes import probe_moving_tenants
from tenantshift.verification.postgres import PostgresServers

STRATEGIES = ("auto", "stream", "dump")
SETUP_THREAD_COUNT = 16


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("methods", nargs="+", choices=[*STRATEGIES, *PEER_SCRIPTS])
    parser.add_argument("--tenant-count", type=int, default=64)
    parser.add_argument("--concurrency", type=int, default=8)
    parser.add_argument("--job-count", type=int, default=4, help="of a peer, for each database")
    parser.add_argument(
        "--separate-owners", action="store_true", help="give each tenant its own owner role"
    )
    parser.add_argument(
        "--differing-schemas", action="store_true", help="add plugin tables and a migration"
    )
    parser.add_argument("--idle", action="store_true", help="send no writes, as for a peer")
    tenants.add_schema_argument(parser)
    return parser.parse_args()


def set_fsync(servers: PostgresServers, is_enabled: bool) -> None:
    """Outside the measurement, a checkpoint would spend minutes syncing one file at a time."""
    for server in ("source", "target"):
        statements = f"ALTER SYSTEM SET fsync = {is_enabled}", "SELECT pg_reload_conf()"
        tenants.execute_statements(servers.get_conninfo(server), *statements)


def create_databases(
    servers: PostgresServers, owners: dict[str, str], schema: tenants.Schema, has_variations: bool
) -> dict[str, object]:
    """Returns the contents of each database. Both servers then have no unwritten data."""
    source, target = servers.get_conninfo("source"), servers.get_conninfo("target")
    set_fsync(servers, False)
    options = f"LOGIN PASSWORD '{servers.owner_login['password']}'"
    for role in {tenants.TEMPLATE, tenants.SHARED_OWNER, *owners.values()}:
        tenants.execute_statements(source, f"CREATE ROLE {role} {options}")
    tenants.execute_statements(target, f"CREATE ROLE {tenants.SHARED_OWNER} {options}")
    tenants.execute_statements(source, f"CREATE DATABASE {tenants.TEMPLATE} TEMPLATE template0")
    template = servers.get_conninfo("source", tenants.TEMPLATE)
    tenants.execute_statements(template, *schema.build_statements())
    migrated_tables = schema.list_migrated_tables(template)

    def create_database(name: str) -> object:
        creation = f"CREATE DATABASE {name} TEMPLATE {tenants.TEMPLATE} OWNER {owners[name]}"
        tenants.execute_statements(source, creation)
        url = servers.get_conninfo("source", name)
        reassignment = f"REASSIGN OWNED BY {tenants.TEMPLATE} TO {owners[name]}"
        tenants.execute_statements(url, reassignment)
        variations = tenants.build_variation_statements(name, migrated_tables)
        if has_variations:
            tenants.execute_statements(url, f"SET ROLE {owners[name]}", *variations)
        statements = *schema.build_rows(), "VACUUM ANALYZE"
        tenants.execute_statements(url, *statements)
        return schema.read_contents(url)[0]

    with ThreadPoolExecutor(SETUP_THREAD_COUNT) as executor:
        contents = dict(zip(owners, executor.map(create_database, owners), strict=True))
    tenants.execute_statements(source, f"DROP DATABASE {tenants.TEMPLATE}")
    servers.cluster.stop()  # Otherwise the agents would take these transactions for traffic.
    servers.cluster.start()
    set_fsync(servers, True)
    os.sync()
    return contents


def drain_with_tenantshift(servers: PostgresServers, strategy: str, names: list[str]) -> None:
    """`drain` always chooses the strategy, so a fixed one needs a `move` for each tenant."""
    cluster, admin = servers.cluster, servers.cluster.create_admin_client()
    if strategy == "auto":
        cluster.run_json("drain", "source")
        return
    for name in names:
        spec = {"kind": "move", "tenant": name, "target": "target", "strategy": strategy}
        admin.send_request("PUT", f"/v1/operations/{name}", spec)
    for name in names:
        while not admin.send_request("GET", f"/v1/operations/{name}?wait_seconds=1")["finished_at"]:
            pass


def measure_cpu_seconds(servers: PostgresServers) -> float:
    """Of the cluster's processes and of the finished commands, with all their children."""
    roots = servers.cluster.get_processes()
    return sum(root.measure_cpu_seconds() for root in roots) + sum(os.times()[2:4])


def measure_drain(servers: PostgresServers, method: str, arguments: argparse.Namespace) -> dict:
    names = [f"tenant_{index}" for index in range(arguments.tenant_count)]
    owners = {
        name: f"{name}_owner" if arguments.separate_owners else tenants.SHARED_OWNER
        for name in names
    }
    schema, conninfos = tenants.Schema(arguments.schema_file), {}
    expected = create_databases(servers, owners, schema, arguments.differing_schemas)
    if method in STRATEGIES:
        servers.cluster.run_json("tenant", "adopt", "--server", "source")
    if method in STRATEGIES and not arguments.idle:
        for name, owner in owners.items():
            conninfos[name] = make_conninfo(servers.wait_for_pooled_conninfo(name), user=owner)
    with probe_moving_tenants(servers, conninfos) as probes:
        initial_cpu_seconds, started_at = measure_cpu_seconds(servers), time.monotonic()
        if method in STRATEGIES:
            drain_with_tenantshift(servers, method, names)
        else:
            drain_with_peer(servers, method, owners, arguments.concurrency, arguments.job_count)
        result = {
            "seconds": round(time.monotonic() - started_at, 1),
            "cpu_seconds": round(measure_cpu_seconds(servers) - initial_cpu_seconds, 1),
            "load_average": round(os.getloadavg()[0]),
        }

    set_fsync(servers, False)

    admin = servers.cluster.create_admin_client()
    views = admin.send_request("GET", "/v1/servers/target/databases")
    databases = {view["tenant"]: view["database"] for view in views}

    def check_and_drop_database(name: str) -> None:
        database = databases.get(name, name)
        write_count = probes[name].result().write_count if conninfos else 0
        actual = schema.read_contents(servers.get_conninfo("target", database))
        assert actual == (expected[name], write_count), f"{name} differs on the target"
        # In parallel, this is much faster than removing the data directory afterwards.
        tenants.execute_statements(
            servers.get_conninfo("target"), f"DROP DATABASE {database} WITH (FORCE)"
        )

    with ThreadPoolExecutor(SETUP_THREAD_COUNT) as executor:
        list(executor.map(check_and_drop_database, names))
    if moves := admin.list_items("/v1/moves", include_finished="true"):
        result["strategies"] = sorted({move["strategy"] for move in moves})
        result["freeze_ms"] = summarize_pauses([move["write_pause_ms"] for move in moves])
    if probes:
        longest_writes = [probe.result().longest_write_ms for probe in probes.values()]
        result["longest_write_ms"] = summarize_pauses(longest_writes)
    return result


def summarize_pauses(values: list[float]) -> dict[str, int]:
    return {"median": round(statistics.median(values)), "max": round(max(values))}


def main() -> None:
    arguments = parse_arguments()
    fleet_keys = {
        "servers": [{"name": "source"}, {"name": "target"}],
        "server_defaults": {
            "driver": "postgres",
            "replica_count": arguments.replica_count,
            "max_inbound_moves": arguments.concurrency,
            "max_outbound_moves": arguments.concurrency,
        },
    }
    for method in arguments.methods:
        with start_cluster(arguments, 0, [], **fleet_keys) as cluster:
            result = measure_drain(PostgresServers(cluster), method, arguments)
        scale = {"tenant_count": arguments.tenant_count, "concurrency": arguments.concurrency}
        print(json.dumps({"method": method, **scale, **result}), flush=True)


if __name__ == "__main__":
    main()
