"""Compares `pgbench -S` through the gateway with a stock PgBouncer, alternately.

Prints one JSON object with the transactions per second of each run.
"""

import contextlib
import json
import os
import re
import subprocess
from collections.abc import Iterator

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from benchmarks.common import create_parser, find_pgbouncer, start_cluster
from benchmarks.postgres.large_tenant import find_database
from tenantshift.postgres.sql.programs import find_client_program
from tenantshift.verification.postgres import PostgresServers

TENANT = "reader"
RUN_SECONDS = 5


def run_pgbench(conninfo: str, *options: str) -> str:
    command = [find_client_program("pgbench", 15), *options, conninfo]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def measure_rate(conninfo: str) -> int:
    output = run_pgbench(conninfo, "--select-only", "--client=4", f"--time={RUN_SECONDS}")
    return round(float(re.findall(r"tps = ([\d.]+)", output)[-1]))


@contextlib.contextmanager
def run_stock_pooler(servers: PostgresServers, port: int) -> Iterator[str]:
    """Yields its connection string. The server's first instance must be the primary."""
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
            yield make_conninfo(host="127.0.0.1", port=port, dbname=TENANT, **login)
        finally:
            process.kill()


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--stock-port", type=int, default=6439)
    arguments = parser.parse_args()
    defaults = {"driver": "postgres", "replica_count": arguments.replica_count}
    with start_cluster(arguments, 1, [], server_defaults=defaults) as cluster:
        servers = PostgresServers(cluster)
        cluster.run_json("tenant", "create", TENANT, "--server", "db-0")
        with run_stock_pooler(servers, arguments.stock_port) as stock:
            conninfos = {"gateway": servers.wait_for_pooled_conninfo(TENANT), "stock": stock}
            run_pgbench(conninfos["gateway"], "--initialize", "--scale=5")
            rates: dict[str, list[int]] = {name: [] for name in conninfos}
            for _ in range(arguments.run_count):
                for name, conninfo in conninfos.items():
                    rates[name].append(measure_rate(conninfo))
    print(json.dumps(rates), flush=True)


if __name__ == "__main__":
    main()
