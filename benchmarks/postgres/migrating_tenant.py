"""Times the move of one large, busy database whose application runs a migration every few seconds.

Prints one JSON object. The schema and the rows on the target are checked afterwards.
"""

import argparse
import itertools
import json
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from psycopg.conninfo import make_conninfo

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres import large_tenant
from benchmarks.postgres.__main__ import set_fsync
from benchmarks.postgres.tenants import execute_statements
from benchmarks.threads import run_in_background
from tenantshift.verification.postgres import PostgresServers

MIGRATIONS = {
    "table": "CREATE TABLE added_{n} (id serial PRIMARY KEY, note text); "
    "INSERT INTO added_{n} DEFAULT VALUES; DROP TABLE IF EXISTS added_{earlier}",
    "column": "ALTER TABLE table_0 ADD added_{n} int DEFAULT {n}",
    "index": "CREATE INDEX added_{n} ON table_0 (id) WHERE owner_id = {n}",
}
"""The last two alter the largest table."""

_SCHEMA_QUERY = """
SELECT relname, attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
WHERE relnamespace = 'public'::regnamespace AND attnum > 0 ORDER BY 1, 2
"""
_EVENT = re.compile(r'"event": "(schema_change_followed|export_retrying|import_started_over)"')


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("kinds", nargs="*", help=f"of migrations, in turn: {', '.join(MIGRATIONS)}")
    parser.add_argument("--size-gb", type=float, default=5)
    parser.add_argument("--interval-seconds", type=float, default=5, help="between migrations")
    parser.add_argument("--write-rate", type=int, default=200)
    return parser.parse_args()


def check_migrations(conninfo: str, statements: list[str], row_count: int) -> None:
    """Compares the schema with one that the same statements create, and each added default."""
    with psycopg.connect(conninfo, autocommit=True) as connection:
        actual = connection.execute(_SCHEMA_QUERY).fetchall()
        for name in (column for table, column in actual if table == "table_0"):
            if name.startswith("added_"):
                query = f"SELECT count(*) FROM table_0 WHERE {name} = {name.partition('_')[2]}"
                assert connection.execute(query).fetchone() == (row_count,), name
        connection.execute("CREATE DATABASE reference")
    reference = make_conninfo(conninfo, dbname="reference")
    for index in range(1 + len(large_tenant.SMALLER_SHARES)):
        large_tenant.create_table(reference, index, 1)
    execute_statements(reference, *statements)
    with psycopg.connect(reference) as connection:
        assert connection.execute(_SCHEMA_QUERY).fetchall() == actual, "the schema differs"


def measure_move(servers: PostgresServers, arguments: argparse.Namespace) -> dict:
    shares = 0.5, *(share / 2 for share in large_tenant.SMALLER_SHARES)
    row_counts = [int(arguments.size_gb * large_tenant.ROWS_PER_GB * share) for share in shares]
    set_fsync(servers, False)
    servers.cluster.run_json("tenant", "create", "large", "--server", "source")
    pooled = servers.wait_for_pooled_conninfo("large")
    source = make_conninfo(servers.get_conninfo("source", "large"), **servers.owner_login)
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda t: large_tenant.create_table(source, *t), enumerate(row_counts)))
    expected_checksums, _ = large_tenant.read_contents(source)
    set_fsync(servers, True)
    durations: dict[str, float] = {}

    def run_migrations(is_stopped: threading.Event) -> None:
        with psycopg.connect(pooled, autocommit=True) as connection:
            for n, kind in enumerate(itertools.cycle(arguments.kinds), start=10):
                if is_stopped.wait(arguments.interval_seconds):
                    return
                statement = MIGRATIONS[kind].format(n=n, earlier=n - 2 * len(arguments.kinds))
                started_at = time.monotonic()
                connection.execute(statement)
                durations[statement] = time.monotonic() - started_at

    script = large_tenant.UPDATE_SCRIPT.format(row_count=row_counts[0])
    with (
        large_tenant.run_pgbench(pooled, script, arguments.write_rate) as writes,
        run_in_background(run_migrations),
    ):
        started_at = time.monotonic()
        large_tenant.move_tenant(servers, "stream")
        seconds = time.monotonic() - started_at

    target = servers.get_conninfo("target", "large")
    assert large_tenant.read_contents(target) == (expected_checksums, len(writes))
    check_migrations(target, list(durations), row_counts[0])
    paths = (servers.cluster.state_directory / "logs").glob("*.log")
    alterations = [value for text, value in durations.items() if text.startswith("ALTER")]
    return {
        "seconds": round(seconds, 1),
        "migration_count": len(durations),
        "longest_alteration_ms": round(max(alterations, default=0) * 1000),
        "longest_write_ms": round(max(ms for _, ms in writes)),
        **Counter(event for path in paths for event in _EVENT.findall(path.read_text())),
    }


def main() -> None:
    arguments = parse_arguments()
    with start_cluster(
        arguments,
        0,
        [],
        servers=[{"name": "source"}, {"name": "target", "postgres_version": 18}],
        server_defaults={"driver": "postgres", "replica_count": arguments.replica_count},
    ) as cluster:
        result = measure_move(PostgresServers(cluster), arguments)
    print(json.dumps({"kinds": arguments.kinds, "size_gb": arguments.size_gb, **result}))


if __name__ == "__main__":
    main()
