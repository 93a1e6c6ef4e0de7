"""Drains a server with the standard tools. They get idle databases, and verify nothing."""

import os
import subprocess
import tempfile
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

from benchmarks.postgres.tenants import SHARED_OWNER, execute_statements
from tenantshift.verification.postgres import PostgresServers

# The arguments are the source's URL, the target's URL, an empty directory and the job count.
PEER_SCRIPTS = {
    "pg_dump": 'pg_dump -Fc -Z0 "$1" | pg_restore --single-transaction --dbname "$2"',
    "pg_dump-autocommit": 'pg_dump -Fc -Z0 "$1" | pg_restore --exit-on-error --dbname "$2"',
    "pg_dump-jobs": (
        'pg_dump -Fc -Z0 --no-sync --file "$3/dump" "$1" && '
        'pg_restore --exit-on-error --jobs "$4" --dbname "$2" "$3/dump"'
    ),
    "pgcopydb": (
        'pgcopydb clone --source "$1" --target "$2" --dir "$3/work" '
        '--table-jobs "$4" --index-jobs "$4" --skip-large-objects'
    ),
}
PEER_SCRIPTS["pgcopydb-split"] = PEER_SCRIPTS["pgcopydb"] + " --split-tables-larger-than 256MB"


def drain_with_peer(
    servers: PostgresServers, peer: str, owners: Mapping[str, str], concurrency: int, job_count: int
) -> None:
    """`owners` has the owner of each database."""
    environment = os.environ | {"PGOPTIONS": "-c synchronous_commit=off -c jit=off"}

    def move_database(name: str) -> None:
        owner = owners[name]
        roles = [] if owner == SHARED_OWNER else [f"CREATE ROLE {owner} LOGIN"]
        creation = f"CREATE DATABASE {name} OWNER {owner}"
        execute_statements(servers.get_conninfo("target"), *roles, creation)
        urls = [servers.get_conninfo(server, name) for server in ("source", "target")]
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            command = ["bash", "-o", "pipefail", "-c", PEER_SCRIPTS[peer], peer, *urls, directory]
            result = subprocess.run(
                [*command, str(job_count)], capture_output=True, text=True, env=environment
            )
        assert result.returncode == 0, result.stderr[-2000:]
        execute_statements(servers.get_conninfo("source"), f"DROP DATABASE {name} WITH (FORCE)")

    with ThreadPoolExecutor(concurrency) as executor:
        list(executor.map(move_database, owners))
