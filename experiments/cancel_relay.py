"""Compares a stock PgBouncer, the gateway, and a stock one with HAProxy behind it.

A relay could inspect every reply for the warning of a cancelled commit; this one only forwards, so
it bounds that design. See journal/design/cancelled-commits.md. Needs `haproxy` in PATH:

    pytest -s experiments/cancel_relay.py -p tests.conftest
"""

import contextlib
import os
import re
import socket
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
)
from tests.postgres.support.gateways import get_gateway_address

ROUND_COUNT = 7
PGBOUNCER_FILE = """[databases]
* = host=127.0.0.1 port={server_port} dbname={database}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
pool_mode = transaction
auth_type = scram-sha-256
auth_file = {directory}/users.txt
"""
HAPROXY_FILE = """global
  maxconn 200
listen relay
  bind 127.0.0.1:{port}
  timeout client 1h
  timeout server 1h
  timeout connect 5s
  server primary 127.0.0.1:{server_port}
"""


@contextlib.contextmanager
def run_proxy(argv, template, directory, **values):
    """Yields the proxy's port."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    path = Path(directory, f"{port}.conf")
    path.write_text(template.format(port=port, directory=directory, **values))
    user = "postgres" if os.geteuid() == 0 else None
    with subprocess.Popen([*argv, path], user=user, stderr=subprocess.DEVNULL) as process:
        try:
            time.sleep(0.5)
            yield port
        finally:
            process.kill()


def measure_cancel_seconds(connection):
    with ThreadPoolExecutor() as executor:
        query = executor.submit(connection.execute, "SELECT pg_sleep(60)")
        time.sleep(0.3)
        start_time = time.monotonic()
        connection.cancel_safe()
        assert query.exception().sqlstate == "57014"
        return time.monotonic() - start_time


def test_compare_throughput(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    password = get_password(cluster)
    with connect_to_tenant(cluster, tenant) as client, connect_to_server(cluster, "db-0") as server:
        database, server_port = fetch_value(client, "SELECT current_database()"), server.info.port
        print("cancel", sorted(round(measure_cancel_seconds(client), 3) for _ in range(9)))

    def run_pgbench(port, *arguments):
        argv = ["pgbench", *arguments, f"postgresql://tenant_owner@127.0.0.1:{port}/{tenant}"]
        return subprocess.check_output(argv, env=os.environ | {"PGPASSWORD": password}, text=True)

    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        os.chmod(directory, 0o755)
        Path(directory, "users.txt").write_text(f'"tenant_owner" "{password}"\n')
        Path(directory, "short.sql").write_text("SELECT 42;")  # a message of 16 bytes

        def start_proxy(argv, template, port):
            values = {"server_port": port, "database": database}
            return cleanup.enter_context(run_proxy(argv, template, directory, **values))

        relay_port = start_proxy(["haproxy", "-f"], HAPROXY_FILE, server_port)
        ports = {
            "stock": start_proxy(["pgbouncer"], PGBOUNCER_FILE, server_port),
            "gateway": get_gateway_address(cluster).rpartition(":")[2],
            "relay": start_proxy(["pgbouncer"], PGBOUNCER_FILE, relay_port),
        }
        run_pgbench(ports["gateway"], "--initialize", "--quiet")
        for workload in ("--select-only", f"--file={directory}/short.sql"):
            rates = {name: [] for name in ports}
            for _ in range(ROUND_COUNT):
                for name, port in ports.items():
                    output = run_pgbench(port, workload, "-n", "--client=4", "--time=2")
                    rates[name].append(int(re.search(r"tps = (\d+)", output)[1]))
            for name, values in rates.items():
                print(workload, name, statistics.median(values), min(values), max(values))
