"""Drives a cluster on this machine through the `tenantshift` command."""

import csv
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple, Self

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.endpoints import Endpoints, read_cluster_file, read_endpoints
from tenantshift.verification.polling import retry_while_unavailable, wait_until
from tenantshift.verification.process import ClusterProcess

DEFAULT_EXECUTABLE = Path(sys.executable).with_name("tenantshift")


class SeededTenant(NamedTuple):
    """One row of the CSV file of `tenant seed`."""

    name: str
    server: str
    file_count: int
    size_bytes: int


class CommandError(Exception):
    """A `tenantshift` command exited with a status other than 0."""


def create_cluster_directory(purpose: str) -> Path:
    """Creates a temporary directory that the user who runs PostgreSQL can also enter."""
    directory = Path(tempfile.mkdtemp(prefix=f"tenantshift-{purpose}-"))
    directory.chmod(0o755)
    return directory


def format_toml_value(value: object) -> str:
    if isinstance(value, Mapping):
        pairs = (f"{json.dumps(key)} = {format_toml_value(item)}" for key, item in value.items())
        return "{" + ", ".join(pairs) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


def write_fleet_file(path: Path, fleet: Mapping[str, object]) -> None:
    path.write_text("".join(f"{key} = {format_toml_value(item)}\n" for key, item in fleet.items()))


def write_seed_file(path: Path, tenants: Iterable[SeededTenant]) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([SeededTenant._fields, *tenants])


def read_seed_file(path: Path) -> list[SeededTenant]:
    with path.open(newline="") as file:
        return [
            SeededTenant(row["name"], row["server"], int(row["file_count"]), int(row["size_bytes"]))
            for row in csv.DictReader(file)
        ]


class LocalCluster:
    """A context manager that runs `up` and `down`. `fleet` is the content of the fleet file."""

    def __init__(
        self, directory: Path, fleet: Mapping[str, object], executable: Path = DEFAULT_EXECUTABLE
    ) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory.resolve()
        self.state_directory = self.directory / "state"
        self.fleet_file = self.directory / "fleet.toml"
        self.environment = {
            name: value for name, value in os.environ.items() if not name.startswith("TENANTSHIFT_")
        } | {"TENANTSHIFT_STATE_DIR": str(self.state_directory)}
        self._executable = executable.absolute()
        self._processes: dict[tuple[str, ...], ClusterProcess] = {}
        write_fleet_file(self.fleet_file, fleet)

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def start(self) -> None:
        """Starts every process that is not running."""
        self.run_json("up", self.fleet_file)

    def stop(self) -> None:
        if (self.state_directory / "cluster.json").exists():
            self.run_json("down")

    def start_command(self, *arguments: object) -> subprocess.Popen[str]:
        return subprocess.Popen(
            [self._executable, *map(str, arguments)],
            cwd=self.directory,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        """Does not check the exit status."""
        with self.start_command(*arguments) as process:
            try:
                stdout, stderr = process.communicate()
            finally:
                process.kill()
        return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)

    def run_json(self, *arguments: object) -> Any:
        """Runs a command with `--json` and returns its output. Raises `CommandError`."""
        result = self.run_command(*arguments, "--json")
        if result.returncode != 0:
            output = (result.stdout + result.stderr)[-4000:]
            raise CommandError(f"{arguments} exited with status {result.returncode}:\n{output}")
        return json.loads(result.stdout)

    def seed_tenants(self, tenants: Iterable[SeededTenant]) -> None:
        write_seed_file(self.directory / "tenants.csv", tenants)
        self.run_json("tenant", "seed", "tenants.csv")

    def get_endpoints(self, region: str | None = None) -> Endpoints:
        return read_endpoints(self.state_directory, region)

    def create_admin_client(self, region: str | None = None) -> CheckerAdminClient:
        return CheckerAdminClient(self.get_endpoints(region), timeout_seconds=5.0)

    def get_servers(self) -> dict[str, dict[str, Any]]:
        """Returns the first region's servers by name."""
        servers = retry_while_unavailable(self.create_admin_client().list_servers)
        return {server["name"]: server for server in servers}

    def get_processes(self, *roles: str, server: str | None = None) -> list[ClusterProcess]:
        """Returns the processes with one of `roles`, or with any role if none is given."""
        return [
            self._processes.setdefault(
                entry.argv, ClusterProcess(entry, self.directory, self.environment)
            )
            for entry in read_cluster_file(self.state_directory).processes
            if (not roles or entry.role in roles) and server in (None, entry.server)
        ]

    def get_process(self, name: str) -> ClusterProcess:
        return {process.name: process for process in self.get_processes()}[name]

    def get_primary(self, server: str) -> ClusterProcess:
        name = wait_until(lambda: self.get_servers()[server]["primary"], f"{server} has a primary")
        return self.get_process(name)

    def wait_until_in_sync(self) -> None:
        """Waits until every server is healthy and all of its members are in sync."""

        def is_in_sync(server: dict[str, Any]) -> bool:
            return bool(server["healthy"]) and all(
                member["healthy"] and member["name"] in server["in_sync"]
                for member in server["members"]
            )

        wait_until(lambda: all(map(is_in_sync, self.get_servers().values())), "members are in sync")
