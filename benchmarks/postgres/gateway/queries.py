"""Measures `pgbench -S` through a proxy. Each run checks that no query has failed."""

import contextlib
import os
import re
import statistics
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import psutil
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from benchmarks.common import find_pgbouncer
from benchmarks.postgres.large_tenant import find_database
from tenantshift.postgres.sql.programs import find_client_program
from tenantshift.verification.postgres import PostgresServers

TENANT = "reader"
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


def measure_throughput(endpoints: Sequence[Endpoint], *options: str) -> tuple[float, float]:
    """Loads `endpoints` at once. Returns the queries per second, and per CPU-second of proxies."""

    def read_cpu_seconds() -> float:
        return sum(sum(item.process.cpu_times()[:2]) for item in endpoints if item.process)

    start_seconds = read_cpu_seconds()
    with ThreadPoolExecutor(len(endpoints)) as executor:
        output = "".join(executor.map(lambda item: run_selects(item, *options), endpoints))
    query_count = sum(map(int, re.findall(r"actually processed: (\d+)", output)))
    return query_count / RUN_SECONDS, query_count / (read_cpu_seconds() - start_seconds)


def record_queries(endpoint: Endpoint, *options: str) -> list[tuple[float, float]]:
    """Returns each query's end time, and its latency in milliseconds from its due time."""
    with tempfile.TemporaryDirectory() as directory:
        run_selects(endpoint, *options, "--log", f"--log-prefix={directory}/log")
        rows = map(str.split, next(Path(directory).iterdir()).read_text().splitlines())
    return [(int(row[4]) + int(row[5]) / 1e6, int(row[2]) / 1e3) for row in rows]


def measure_p99_ms(endpoint: Endpoint) -> float:
    queries = record_queries(endpoint, "--client=8", "--rate=5000")
    return statistics.quantiles((latency_ms for _, latency_ms in queries), n=100)[98]


def measure_mean_ms_beside_large_results(endpoint: Endpoint) -> float:
    options = "--no-vacuum", "--client=2", f"--time={RUN_SECONDS + 1}", "--file=-"
    command = build_pgbench_command(endpoint.conninfo, *options)
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as load:
        load.stdin.write(LARGE_QUERY.encode())
        load.stdin.close()
        queries = record_queries(endpoint, "--client=4", "--rate=200")
    return statistics.mean(latency_ms for _, latency_ms in queries)


@contextlib.contextmanager
def run_stock_pooler(servers: PostgresServers, port: int) -> Iterator[Endpoint]:
    """The server's first instance must be the primary."""
    server, login = conninfo_to_dict(find_database(servers, "source", TENANT)), servers.owner_login
    configuration, users = (servers.cluster.directory / n for n in ("stock.ini", "users.txt"))
    users.write_text(f'"{login["user"]}" "{login["password"]}"\n')
    server_port = str(server["port"]).split(",")[0]
    configuration.write_text(
        f"[databases]\n{TENANT} = host=127.0.0.1 port={server_port} dbname={server['dbname']}\n"
        f"[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\n"
        f"auth_type = scram-sha-256\nauth_file = {users}\npool_mode = transaction\n"
        "default_pool_size = 25\n"
    )
    argv = [find_pgbouncer(), "--quiet", configuration]
    with subprocess.Popen(argv, user="postgres" if os.getuid() == 0 else None) as process:
        try:
            conninfo = make_conninfo(host="127.0.0.1", port=port, dbname=TENANT, **login)
            yield Endpoint(conninfo, psutil.Process(process.pid))
        finally:
            process.kill()
