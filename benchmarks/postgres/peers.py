"""Drains a server with the standard tools. They get idle databases, and verify nothing."""

import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

from benchmarks.postgres.tenants import execute_statements
from tenantshift.verification.postgres import PostgresServers

# The arguments are the source's URL, the target's URL and an empty directory.
PEER_SCRIPTS = {
    "pg_dump": 'pg_dump -Fc -Z0 "$1" | pg_restore --single-transaction --dbname "$2"',
    "pgcopydb": 'pgcopydb clone --source "$1" --target "$2" --dir "$3/work"',
}


def drain_with_peer(
    servers: PostgresServers, peer: str, databases: list[str], concurrency: int
) -> None:
    def move_database(name: str) -> None:
        creation = f"CREATE DATABASE {name} OWNER tenant_owner"
        execute_statements(servers.get_conninfo("target"), creation)
        urls = [servers.get_conninfo(server, name) for server in ("source", "target")]
        with tempfile.TemporaryDirectory() as directory:
            command = ["bash", "-o", "pipefail", "-c", PEER_SCRIPTS[peer], peer, *urls, directory]
            result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr[-2000:]
        execute_statements(servers.get_conninfo("source"), f"DROP DATABASE {name} WITH (FORCE)")

    with ThreadPoolExecutor(concurrency) as executor:
        list(executor.map(move_database, databases))
