"""A stock PgBouncer for the peer's clients, so that their requests take the same path."""

import argparse
import contextlib
import os
import subprocess
from collections.abc import Iterator

from psycopg.conninfo import make_conninfo

from benchmarks.common import find_pgbouncer
from benchmarks.postgres_rebuild.databases import OWNER_PASSWORD, generate_tenants
from benchmarks.postgres_rebuild.servers import ServerDirectory


def _get_address(options: argparse.Namespace) -> tuple[str, int]:
    """It runs on the control plane's machine, as tenantshift's does."""
    return options.addresses[1] if options.addresses else "127.0.0.1", options.status_port - 2


def get_pooled_conninfo(options: argparse.Namespace, server: str, database: str) -> str:
    host, port = _get_address(options)
    return make_conninfo(host=host, port=port, dbname=f"{server}_{database}".replace("-", "_"))


@contextlib.contextmanager
def run_pooler(options: argparse.Namespace, servers: ServerDirectory) -> Iterator[None]:
    """Each tenant has a route to each server's initial primary."""
    tenants, (listen_host, listen_port) = generate_tenants(options), _get_address(options)
    configuration, users = (options.directory / name for name in ("peer.ini", "peer-users.txt"))
    users.write_text("".join(f'"{tenant.owner}" "{OWNER_PASSWORD}"\n' for tenant in tenants))
    lines = ["[databases]"]
    for server in options.servers:
        host, port = servers.list_instances(server)[0]
        prefix = server.replace("-", "_")
        lines += [f"{prefix}_{t.name} = host={host} port={port} dbname={t.name}" for t in tenants]
    settings = {
        "listen_addr": listen_host,
        "listen_port": listen_port,
        "unix_socket_dir": "",
        "auth_type": "scram-sha-256",
        "auth_file": users,
        "pool_mode": "transaction",
        "max_client_conn": 10_000,
        "server_tls_sslmode": "prefer",
    }
    lines += ["[pgbouncer]", *(f"{name} = {value}" for name, value in settings.items())]
    configuration.write_text("\n".join([*lines, ""]))
    argv = [find_pgbouncer(), "--quiet", configuration]
    with subprocess.Popen(argv, user="postgres" if os.getuid() == 0 else None) as process:
        try:
            yield
        finally:
            process.kill()
