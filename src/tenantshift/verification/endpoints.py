"""The addresses and tokens of a running cluster, read from `cluster.json`."""

import ssl
from pathlib import Path

import msgspec


class ProcessEntry(msgspec.Struct, frozen=True):
    """One process. A process on another host has no `argv` and no paths."""

    name: str
    role: str
    region: str
    url: str
    server: str | None = None
    data_dir: str = ""
    log_file: str = ""
    argv: tuple[str, ...] = ()


class ClusterFileContents(msgspec.Struct, frozen=True):
    admin_token: str
    data_token: str
    processes: list[ProcessEntry]
    remote_processes: list[ProcessEntry] = []
    ca_file: str | None = None
    postgres_password: str | None = None


class Endpoints(msgspec.Struct, frozen=True):
    """What a client needs in order to reach one region."""

    admin_token: str
    data_token: str
    orchestrator_urls: list[str]
    app_server_urls: list[str]
    local_members: list[ProcessEntry] = []
    ca_file: str | None = None
    postgres_password: str | None = None

    def create_tls_context(self) -> ssl.SSLContext | None:
        return ssl.create_default_context(cafile=self.ca_file) if self.ca_file else None


def read_cluster_file(state_directory: Path) -> ClusterFileContents:
    return msgspec.json.decode(
        (state_directory / "cluster.json").read_bytes(), type=ClusterFileContents
    )


def read_endpoints(state_directory: Path, region: str | None = None) -> Endpoints:
    """`region` defaults to the region of the first process."""
    cluster = read_cluster_file(state_directory)
    processes = cluster.processes + cluster.remote_processes
    region = region or processes[0].region
    processes = [process for process in processes if process.region == region]

    def get_urls(role: str) -> list[str]:
        return [process.url for process in processes if process.role == role]

    return Endpoints(
        admin_token=cluster.admin_token,
        data_token=cluster.data_token,
        orchestrator_urls=get_urls("orchestrator"),
        app_server_urls=get_urls("app_server"),
        local_members=[
            process for process in processes if process.role == "db_server" and process.data_dir
        ],
        ca_file=cluster.ca_file,
        postgres_password=cluster.postgres_password,
    )
