"""Moves a tenant whose clients update consecutive rows as fast as they can, or at a given rate.

Prints one JSON object. The rates are in rows per second.
"""

import argparse
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from benchmarks.common import create_parser, start_cluster
from benchmarks.postgres.tenants import execute_statements
from tenantshift.verification.postgres import PostgresServers

IDLE_SECONDS = 5


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--rows-per-update", type=int, default=1000)
    parser.add_argument("--client-count", type=int, default=1)
    parser.add_argument("--rate", type=float, default=float("inf"), help="of all clients")
    parser.add_argument("--timeout", type=float, default=300, help="of the move, in seconds")
    return parser.parse_args()


def update_rows(
    conninfo: str, client_index: int, arguments: argparse.Namespace, stopping: threading.Event
) -> list[tuple[float, float]]:
    """Returns the end time and the duration of each update. Each client has its own rows."""
    step = arguments.rows_per_update * arguments.client_count
    starts = range(client_index * arguments.rows_per_update, arguments.row_count, step)
    statement = "UPDATE account SET balance = balance + 1 WHERE id >= %s AND id < %s"
    updates = []
    with psycopg.connect(conninfo, autocommit=True) as connection:
        for start in itertools.cycle(starts):
            started_at = time.time()
            connection.execute(statement, (start, start + arguments.rows_per_update))
            updates.append((time.time(), time.time() - started_at))
            if stopping.wait(step / arguments.rate - updates[-1][1]):
                break
    return updates


def measure_move(servers: PostgresServers, arguments: argparse.Namespace) -> dict[str, object]:
    cluster, stopping = servers.cluster, threading.Event()
    cluster.run_json("tenant", "create", "busy", "--server=source")
    conninfo = servers.wait_for_pooled_conninfo("busy")
    execute_statements(
        conninfo,
        "CREATE TABLE account AS SELECT id, id / 100000 AS branch, 0 AS balance, "
        f"''::char(84) AS filler FROM generate_series(0, {arguments.row_count - 1}) id",
        "ALTER TABLE account ADD PRIMARY KEY (id)",
        "VACUUM ANALYZE account",
    )
    admin = cluster.create_admin_client()
    with ThreadPoolExecutor(arguments.client_count) as executor:
        clients = [
            executor.submit(update_rows, conninfo, index, arguments, stopping)
            for index in range(arguments.client_count)
        ]
        try:
            time.sleep(IDLE_SECONDS)
            started_at, server = time.time(), "source"
            cluster.run_json("move", "busy", "--to=target", "--strategy=stream", "--detach")
            while server == "source" and time.time() - started_at < arguments.timeout:
                time.sleep(0.25)
                server = admin.send_request("GET", "/v1/tenants/busy")["server"]
            finished_at = time.time()
        finally:
            stopping.set()
    updates = [update for client in clients for update in client.result()]
    with psycopg.connect(conninfo) as connection:
        ((total,),) = connection.execute("SELECT sum(balance) FROM account")
    assert total == len(updates) * arguments.rows_per_update, "an update was lost or repeated"

    def compute_rate(start: float, end: float) -> int:
        count = sum(start <= ended_at < end for ended_at, _ in updates)
        return round(count * arguments.rows_per_update / (end - start))

    return {
        "is_moved": server == "target",
        "seconds": round(finished_at - started_at, 1),
        "idle_rate": compute_rate(started_at - IDLE_SECONDS + 1, started_at),
        "moving_rate": compute_rate(started_at, finished_at),
        "final_rate": compute_rate(finished_at - 3, finished_at - 1),
        "longest_write_ms": round(1000 * max(s for at, s in updates if at > started_at)),
    }


def main() -> None:
    arguments = parse_arguments()
    fleet_keys = {
        "servers": [{"name": "source"}, {"name": "target"}],
        "server_defaults": {"driver": "postgres", "replica_count": arguments.replica_count},
    }
    with start_cluster(arguments, 0, [], **fleet_keys) as cluster:
        print(json.dumps(measure_move(PostgresServers(cluster), arguments)), flush=True)


if __name__ == "__main__":
    main()
