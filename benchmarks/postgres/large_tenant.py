"""Times the move of one large, busy database, and its effect on a tenant that stays on the target.

Prints one JSON object for each run. A peer gets the same writes, but does not copy them.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psycopg
from psycopg.conninfo import make_conninfo

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres.__main__ import measure_cpu_seconds, set_fsync
from benchmarks.postgres.peers import PEER_SCRIPTS
from benchmarks.postgres.tenants import execute_statements
from tenantshift.postgres.sql.programs import find_client_program
from tenantshift.verification.postgres import PostgresServers

SMALLER_SHARES = (0.5, 0.3, 0.2)  # of the rows outside the largest table
ROWS_PER_GB = 3_100_000  # with the indexes
IDLE_SECONDS = 8
UPDATE_SCRIPT = """\\set id random_zipfian(1, {row_count}, 1.01)
\\set id permute(:id - 1, {row_count}, 1) + 1
UPDATE table_0 SET revision = revision + 1 WHERE id = :id
"""
STATIONARY_SCRIPT = """\\set id random(1, 20000)
\\if :id > 10000
SELECT name FROM table_0 WHERE id = :id
\\else
UPDATE table_0 SET revision = revision + 1 WHERE id = :id
\\endif
"""
TRACE_SAMPLE_COUNT = 40
TRACE_INTERVAL_SECONDS = 0.1
ACTIVITY_QUERY = r"""
SELECT concat(coalesce(substring(query FROM 'REINDEX|CREATE.*INDEX|VACUUM|STDIN|DELETE'),
    substring(query FROM 'hash_record|record_send|STDOUT'), left(query, 12)), '/', wait_event)
FROM pg_stat_activity WHERE state = 'active' AND starts_with(datname, 'large')
    AND backend_type <> 'walsender'
"""


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("methods", nargs="+", choices=["stream", "dump", *PEER_SCRIPTS])
    parser.add_argument("--size-gb", type=float, default=4.4)
    parser.add_argument("--largest-share", type=float, default=0.5, help="of the rows")
    parser.add_argument("--write-rate", type=int, default=1000)
    parser.add_argument("--stationary-rate", type=int, default=0, help="transactions per second")
    parser.add_argument("--trace", action="store_true", help="print what the backends do")
    parser.add_argument("--job-count", type=int, default=8, help="of a peer")
    return parser.parse_args()


def find_database(servers: PostgresServers, server: str, tenant: str) -> str:
    """Returns the superuser's URL. An older `--executable` appends the epoch to the name."""
    query = "SELECT datname FROM pg_database WHERE starts_with(datname, %s) AND datallowconn"
    with psycopg.connect(servers.get_conninfo(server)) as connection:
        ((name,),) = connection.execute(query, [tenant])
    return servers.get_conninfo(server, name)


def create_table(conninfo: str, index: int, row_count: int) -> None:
    name = f"table_{index}"
    execute_statements(
        conninfo,
        "SET maintenance_work_mem = '512MB'",
        f"CREATE TABLE {name} AS SELECT id::int8, 0 AS revision, "
        "(random() * 1e5)::int AS owner_id, "
        "md5(random()::text) AS name, jsonb_build_object('token', md5(random()::text), "
        "'weight', random()) AS attributes, now() - random() * interval '1 year' AS created_at "
        f"FROM generate_series(1, {row_count}) id",
        f"ALTER TABLE {name} ADD PRIMARY KEY (id)",
        f"CREATE INDEX ON {name} (owner_id, created_at)",
        f"CREATE INDEX ON {name} (name)",
        f"VACUUM ANALYZE {name}",
    )


def read_contents(conninfo: str) -> tuple[list[object], int]:
    """Returns a checksum of each table's constant columns, and the number of updates."""
    row = "(id, owner_id, name, attributes, created_at)::text"
    with psycopg.connect(conninfo) as connection:
        checksums = [
            connection.execute(f"SELECT sum(hashtext({row})) FROM table_{index}").fetchall()
            for index in range(1 + len(SMALLER_SHARES))
        ]
        ((update_count,),) = connection.execute("SELECT sum(revision) FROM table_0")
    return list(checksums), update_count


@contextlib.contextmanager
def run_pgbench(conninfo: str, script: str, rate: int) -> Iterator[list[tuple[float, float]]]:
    """Runs open-loop. The list then gets the end time and latency of each transaction."""
    results: list[tuple[float, float]] = []
    if not rate:
        yield results
        return
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        Path(directory, "script").write_text(script)
        options = f"--no-vacuum --file=script --client=8 --rate={rate} --time=9999 --log".split()
        command = [find_client_program("pgbench", 15), *options, conninfo]
        with subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL) as process:
            try:
                yield results
            finally:
                process.send_signal(signal.SIGALRM)  # This is how pgbench's own timer ends a run.
        assert process.returncode == 0, f"pgbench exited with status {process.returncode}"
        for line in next(Path(directory).glob("pgbench_log.*")).read_text().splitlines():
            _, _, latency_us, _, seconds, microseconds, *_ = map(int, line.split())
            results.append((seconds + microseconds / 1e6, latency_us / 1000))


@contextlib.contextmanager
def trace_backends(servers: PostgresServers) -> Iterator[None]:
    """Prints the mean number of active backends, by statement and wait event."""
    stopping, started_at = threading.Event(), time.time()

    def print_samples(server: str) -> None:
        with psycopg.connect(servers.get_conninfo(server), autocommit=True) as connection:
            while not stopping.is_set():
                counts = Counter[str]()
                for _ in range(TRACE_SAMPLE_COUNT):
                    counts.update(name for (name,) in connection.execute(ACTIVITY_QUERY))
                    stopping.wait(TRACE_INTERVAL_SECONDS)
                means = (
                    f"{n / TRACE_SAMPLE_COUNT:.1f} {name}" for name, n in counts.most_common(4)
                )
                print(f"{time.time() - started_at:.0f} s {server}: {', '.join(means)}", flush=True)

    with ThreadPoolExecutor() as executor:
        samplers = [executor.submit(print_samples, server) for server in ("source", "target")]
        try:
            yield
        finally:
            stopping.set()
    for sampler in samplers:
        sampler.result()


def copy_with_peer(servers: PostgresServers, peer: str, job_count: int) -> None:
    execute_statements(servers.get_conninfo("target"), "CREATE DATABASE large OWNER tenant_owner")
    urls = [find_database(servers, server, "large") for server in ("source", "target")]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        command = ["bash", "-o", "pipefail", "-c", PEER_SCRIPTS[peer], peer, *urls, directory]
        subprocess.run([*command, str(job_count)], capture_output=True, check=True)


def move_tenant(servers: PostgresServers, strategy: str) -> None:
    """Returns once the tenant is live on the target. Its source is deleted later."""
    admin = servers.cluster.create_admin_client()
    servers.cluster.run_json("move", "large", "--to=target", f"--strategy={strategy}", "--detach")
    while admin.send_request("GET", "/v1/tenants/large")["server"] != "target":
        moves = admin.list_items("/v1/moves", include_finished="true")
        assert not any(move["error"] for move in moves), moves
        time.sleep(0.25)


def measure_move(servers: PostgresServers, method: str, arguments: argparse.Namespace) -> dict:
    shares = arguments.largest_share, *((1 - arguments.largest_share) * s for s in SMALLER_SHARES)
    cluster, row_counts = servers.cluster, [arguments.size_gb * ROWS_PER_GB * s for s in shares]
    set_fsync(servers, False)
    for tenant, server in (("large", "source"), ("stationary", "target")):
        cluster.run_json("tenant", "create", tenant, "--server", server)
    source = make_conninfo(find_database(servers, "source", "large"), **servers.owner_login)
    stationary = make_conninfo(
        find_database(servers, "target", "stationary"), **servers.owner_login
    )
    create_table(stationary, 0, 20_000)
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda t: create_table(source, t[0], int(t[1])), enumerate(row_counts)))
    expected_checksums, _ = read_contents(source)
    execute_statements(servers.get_conninfo("source"), "CHECKPOINT")
    set_fsync(servers, True)
    os.sync()

    script = UPDATE_SCRIPT.format(row_count=int(row_counts[0]))
    with (
        run_pgbench(
            servers.wait_for_pooled_conninfo("large"), script, arguments.write_rate
        ) as writes,
        run_pgbench(stationary, STATIONARY_SCRIPT, arguments.stationary_rate) as requests,
    ):
        time.sleep(IDLE_SECONDS)
        initial_cpu_seconds, started_at = measure_cpu_seconds(servers), time.time()
        with trace_backends(servers) if arguments.trace else contextlib.nullcontext():
            if method in PEER_SCRIPTS:
                copy_with_peer(servers, method, arguments.job_count)
            else:
                move_tenant(servers, method)
            finished_at = time.time()
        cpu_seconds = measure_cpu_seconds(servers) - initial_cpu_seconds

    checksums, update_count = read_contents(find_database(servers, "target", "large"))
    assert checksums == expected_checksums, "the rows differ on the target"
    result = {"seconds": round(finished_at - started_at, 1), "cpu_seconds": round(cpu_seconds)}
    if method not in PEER_SCRIPTS and writes:
        assert update_count == len(writes), f"{update_count} of {len(writes)} updates arrived"
        result["longest_write_ms"] = round(max(ms for at, ms in writes if at > started_at))
    windows = {
        "idle": (started_at - IDLE_SECONDS + 2, started_at),
        "moving": (started_at, finished_at),
    }
    for name, (start, end) in windows.items() if requests else ():
        latencies = [ms for at, ms in requests if start <= at < end]
        result[f"{name}_p99_ms"] = round(float(np.percentile(latencies, 99)), 2)
    return result


def main() -> None:
    arguments = parse_arguments()
    fleet_keys = {
        "servers": [{"name": "source"}, {"name": "target"}],
        "server_defaults": {"driver": "postgres", "replica_count": arguments.replica_count},
    }
    for method in arguments.methods:
        with start_cluster(arguments, 0, [], **fleet_keys) as cluster:
            result = measure_move(PostgresServers(cluster), method, arguments)
        print(json.dumps({"method": method, "size_gb": arguments.size_gb, **result}), flush=True)


if __name__ == "__main__":
    main()
