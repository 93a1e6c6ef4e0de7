"""Simulated managed servers on this machine, whose agents have no superuser.

As a program, this is their conversion hook: it replaces the instances of `$TENANTSHIFT_SERVER`.
The benchmark and the script keep the superuser. No proxy is in front of the primary.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.postgres.tenants import execute_statements
from tenantshift.launcher.ports import allocate_loopback_port
from tenantshift.postgres.instance.parameters import DEFAULT_PARAMETERS
from tenantshift.postgres.sql.programs import find_server_directory

OLD_VERSION = 16
AGENT_ROLE = "tenantshift"
PORTS_FILE_NAME = "managed-ports.json"

_SERVICE_USER = "postgres" if os.geteuid() == 0 else None
_ROLE_SCRIPT = Path(__file__).parents[2] / "tests/postgres/support/managed_role.sql"
_HBA_RULES = "host all,replication postgres 127.0.0.1/32 trust\nhost all all all scram-sha-256\n"


def read_ports(directory: Path) -> dict[str, list[int]]:
    """Returns the ports of each server's instances, the primary's first."""
    return json.loads((directory / PORTS_FILE_NAME).read_bytes())


def _run_program(version: int, name: str, *arguments: object) -> None:
    argv = [find_server_directory(version) / name, *map(str, arguments)]
    subprocess.run(argv, check=True, user=_SERVICE_USER, cwd="/", stdout=subprocess.DEVNULL)


def _start_instance(version: int, pgdata: Path, port: int) -> None:
    _run_program(
        version, "pg_ctl", "start", "-D", pgdata, "-o", f"-p {port}", "-l", f"{pgdata}.log"
    )


def _remove_server(directory: Path, server: str) -> None:
    for pgdata in (directory / "managed").glob(f"{server}.*[0-9]"):
        if (pgdata / "postmaster.pid").exists():
            _run_program(OLD_VERSION, "pg_ctl", "stop", "-D", pgdata, "--mode=immediate")
        shutil.rmtree(pgdata)


def _create_server(directory: Path, server: str, version: int) -> None:
    primary_port, *standby_ports = read_ports(directory)[server]
    pgdata = directory / "managed" / f"{server}.0"
    _run_program(
        version, "initdb", "-D", pgdata, "-U", "postgres", "-E", "UTF8", "-A", "trust", "--no-sync"
    )
    (pgdata / "pg_hba.conf").write_text(_HBA_RULES)
    settings = {name: value for name, value in DEFAULT_PARAMETERS.items() if "." not in name}
    settings |= {"synchronous_standby_names": "*" if standby_ports else ""}
    with (pgdata / "postgresql.conf").open("a") as file:
        file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())
    _start_instance(version, pgdata, primary_port)
    conninfo = f"postgresql://postgres@127.0.0.1:{primary_port}/postgres"
    for index, port in enumerate(standby_ports, 1):
        clone = pgdata.with_suffix(f".{index}")
        _run_program(
            version, "pg_basebackup", "-d", conninfo, "-D", clone, "-R", "-c", "fast", "--no-sync"
        )
        _start_instance(version, clone, port)
    execute_statements(conninfo, *_ROLE_SCRIPT.read_text().split(";\n")[:-1])


@contextlib.contextmanager
def run_managed_servers(
    options: argparse.Namespace, fleet: dict[str, Any], owner_password: str
) -> Iterator[dict[str, Any]]:
    """Yields `fleet` with these servers instead of those that `up` would start."""
    directory, passfile = options.directory, options.directory / "pgpass"
    (directory / "managed").mkdir()
    shutil.chown(directory / "managed", _SERVICE_USER or os.geteuid())
    passfile.touch(0o600)
    passfile.write_text(f"*:*:*:{AGENT_ROLE}:agent\n")
    ports = {
        name: [allocate_loopback_port() for _ in range(options.replica_count)]
        for name in options.servers
    }
    (directory / PORTS_FILE_NAME).write_text(json.dumps(ports))
    url = f"postgresql://{AGENT_ROLE}@127.0.0.1:{{}}/postgres?passfile={passfile}"
    hook = ["env", f"PYTHONPATH={Path(__file__).parents[2]}", sys.executable, "-m", __name__]

    def create_server(name: str) -> None:
        is_spare = name in options.spare_servers
        _create_server(directory, name, options.new_version if is_spare else OLD_VERSION)

    try:
        with ThreadPoolExecutor() as executor:
            list(executor.map(create_server, options.servers))
        yield fleet | {
            "servers": [{"name": n, "connection_string": url.format(ports[n][0])} for n in ports],
            "server_defaults": {"driver": "postgres"},
            "hooks": {
                "upgrade": [*hook, str(directory), str(options.new_version)],
                "role_password": ["echo", owner_password],
            },
        }
    finally:
        for name in options.servers:
            _remove_server(directory, name)


if __name__ == "__main__":
    _remove_server(Path(sys.argv[1]), os.environ["TENANTSHIFT_SERVER"])
    _create_server(Path(sys.argv[1]), os.environ["TENANTSHIFT_SERVER"], int(sys.argv[2]))
