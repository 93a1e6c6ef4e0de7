"""Compares `pgbench -S` through the gateway, in both pool modes, with a stock PgBouncer.

The runs alternate. Prints one JSON object for each workload, with a value for each run: queries per
CPU-second of the proxy, or a latency in milliseconds.
"""

import contextlib
import json
import os
import re
import statistics
import subprocess
import tempfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import psutil
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from benchmarks.common import create_parser, find_pgbouncer, start_cluster
from benchmarks.postgres.large_tenant import find_database
from tenantshift.postgres.sql.programs import find_client_program
from tenantshift.verification.postgres import PostgresServers

TENANT = "reader"
SESSION_TENANT = "session-reader"
RUN_SECONDS = 3
LARGE_QUERY = "SELECT generate_series(1, 200000), repeat('x', 100);\n"


class Endpoint(NamedTuple):
    conninfo: str
    process: psutil.Process | None  # the proxy


def build_pgbench_command(conninfo: str, *options: str) -> list[str | Path]:
    return [find_client_program("pgbench", 15), *options, conninfo]


def run_pgbench(conninfo: str, *options: str) -> str:
    command = build_pgbench_command(conninfo, *options)
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def run_selects(endpoint: Endpoint, *options: str) -> str:
    options = "--no-vacuum", "--select-only", f"--time={RUN_SECONDS}", *options
    return run_pgbench(endpoint.conninfo, *options)


def measure_efficiency(endpoint: Endpoint, protocol: str, client_count: int) -> float | None:
    if endpoint.process is None:
        return None
    start_seconds = sum(endpoint.process.cpu_times()[:2])
    output = run_selects(endpoint, f"--protocol={protocol}", f"--client={client_count}")
    cpu_seconds = sum(endpoint.process.cpu_times()[:2]) - start_seconds
    return round(int(re.findall(r"actually processed: (\d+)", output)[0]) / cpu_seconds, -2)


def measure_p99_ms(endpoint: Endpoint) -> float:
    """The load is open-loop, and each latency counts from the query's due time."""
    with tempfile.TemporaryDirectory() as directory:
        run_selects(endpoint, "--client=8", "--rate=5000", "--log", f"--log-prefix={directory}/log")
        lines = next(Path(directory).iterdir()).read_text().splitlines()
    return round(statistics.quantiles((int(line.split()[2]) for line in lines), n=100)[98] / 1e3, 2)


def measure_mean_ms_beside_large_results(endpoint: Endpoint) -> float:
    options = "--no-vacuum", "--client=2", f"--time={RUN_SECONDS + 1}", "--file=-"
    command = build_pgbench_command(endpoint.conninfo, *options)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as load:
        load.stdin.write(LARGE_QUERY.encode())
        load.stdin.close()
        return float(re.findall(r"latency average = ([\d.]+)", run_selects(endpoint))[0])


WORKLOADS = {
    "simple": partial(measure_efficiency, protocol="simple", client_count=16),
    "extended": partial(measure_efficiency, protocol="extended", client_count=16),
    "simple_60_clients": partial(measure_efficiency, protocol="simple", client_count=60),
    "p99_ms_at_5000_per_second": measure_p99_ms,
    "mean_ms_beside_large_results": measure_mean_ms_beside_large_results,
}


@contextlib.contextmanager
def run_stock_pooler(servers: PostgresServers, port: int) -> Iterator[Endpoint]:
    """The server's first instance must be the primary."""
    server, login = conninfo_to_dict(find_database(servers, "db-0", TENANT)), servers.owner_login
    configuration, users = (servers.cluster.directory / n for n in ("stock.ini", "users.txt"))
    users.write_text(f'"{login["user"]}" "{login["password"]}"\n')
    server_port = str(server["port"]).split(",")[0]
    configuration.write_text(
        f"[databases]\n{TENANT} = host=127.0.0.1 port={server_port} dbname={server['dbname']}\n"
        f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
        f"auth_type = scram-sha-256\nauth_file = {users}\npool_mode = transaction\n"
    )
    argv = [find_pgbouncer(), "--quiet", configuration]
    with subprocess.Popen(argv, user="postgres" if os.getuid() == 0 else None) as process:
        try:
            conninfo = make_conninfo(host="127.0.0.1", port=port, dbname=TENANT, **login)
            yield Endpoint(conninfo, psutil.Process(process.pid))
        finally:
            process.kill()


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--stock-port", type=int, default=6439)
    arguments = parser.parse_args()
    defaults = {"driver": "postgres", "replica_count": arguments.replica_count}
    postgres = {"parameters": {"max_connections": "300"}}
    with start_cluster(arguments, 1, [], server_defaults=defaults, postgres=postgres) as cluster:
        servers = PostgresServers(cluster)
        (gateway,) = (process.find_process() for process in cluster.get_processes("gateway"))
        endpoints = {}
        for tenant, pool_mode in ((TENANT, "transaction"), (SESSION_TENANT, "session")):
            cluster.run_json("tenant", "create", tenant, "--server", "db-0")
            cluster.run_json("tenant", "pool-mode", tenant, pool_mode)
            endpoints[pool_mode] = Endpoint(servers.wait_for_pooled_conninfo(tenant), gateway)
            run_pgbench(endpoints[pool_mode].conninfo, "--initialize", "--scale=5")
        direct = make_conninfo(find_database(servers, "db-0", TENANT), **servers.owner_login)
        with run_stock_pooler(servers, arguments.stock_port) as stock:
            endpoints |= {"pgbouncer": stock, "direct": Endpoint(direct, None)}
            for workload, measure in WORKLOADS.items():
                results: dict[str, list[float | None]] = {name: [] for name in endpoints}
                for _ in range(arguments.run_count):
                    for name, endpoint in endpoints.items():
                        results[name].append(measure(endpoint))
                print(json.dumps({"workload": workload, **results}), flush=True)


if __name__ == "__main__":
    main()
