"""The state directory of a cluster, and its `cluster.json`."""

import contextlib
import fcntl
from collections.abc import Iterable, Iterator, Mapping
from enum import StrEnum
from pathlib import Path
from typing import TextIO, TypeVar

import msgspec

from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.data_directory import create_directory, replace_file
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

T = TypeVar("T")

DEFAULT_STATE_DIRECTORY = ".tenantshift"
_STOPPED_PREFIX = "stopped."


class ProcessRole(StrEnum):
    CATALOG = "catalog"
    ORCHESTRATOR = "orchestrator"
    DB_SERVER = "db_server"
    APP_SERVER = "app_server"
    GATEWAY = "gateway"
    PATRONI_ETCD = "patroni_etcd"

    @classmethod
    def _missing_(cls, value: object) -> "ProcessRole | None":
        """Read the `cluster.json` of a release that ran PgBouncer. The next `up` rewrites it."""
        return cls.GATEWAY if value == "pgbouncer" else None


class ProcessEndpoint(msgspec.Struct, kw_only=True):
    name: str
    role: ProcessRole
    server: str | None
    region: str
    host: str | None
    url: str
    rpc_address: str


class ProcessRecord(ProcessEndpoint, kw_only=True):
    """A process on this host. `pid` is as of the last `up`."""

    pid: int | None = None
    data_dir: str
    log_file: str
    argv: list[str]


class ClusterFile(msgspec.Struct, kw_only=True):
    format_version: int = FORMAT_VERSION
    admin_token: str
    read_only_token: str
    data_token: str
    postgres_password: str | msgspec.UnsetType = msgspec.UNSET
    ca_file: str | None
    processes: list[ProcessRecord]
    remote_processes: list[ProcessEndpoint]

    def get_region_urls(self) -> dict[str, list[str]]:
        """Return the orchestrators' URLs by region."""
        urls: dict[str, list[str]] = {}
        for process in (*self.processes, *self.remote_processes):
            if process.role == ProcessRole.ORCHESTRATOR:
                urls.setdefault(process.region, []).append(process.url)
        return urls


def write_private_file(path: Path, contents: bytes) -> None:
    """Replace `path` atomically and durably, with mode 0600."""
    if path.exists() and path.read_bytes() == contents:
        return  # A full disk must not prevent `up` from restarting a process.
    create_directory(path.parent)
    replace_file(path, contents)


def write_json_file(path: Path, value: object) -> None:
    contents = msgspec.json.format(msgspec.json.encode(value)) + b"\n"
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
        if msgspec.json.decode(path.read_bytes()) == msgspec.json.decode(contents):
            return  # A stored 30 is read as 30.0, which must not need space on a full disk.
    write_private_file(path, contents)


def read_json_file(path: Path, value_type: type[T]) -> T:
    return decode_stored_json(path.read_bytes(), value_type, path)


def resolve_state_directory(option: Path | None, environment: Mapping[str, str]) -> Path:
    return option or Path(environment.get("TENANTSHIFT_STATE_DIR") or DEFAULT_STATE_DIRECTORY)


class StateDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.resolve()
        self.cluster_file = self.path / "cluster.json"
        self.deployment_file = self.path / "deployment.json"
        self.credentials_file = self.path / "credentials.json"
        self.tls_directory = self.path / "tls"
        self.data_directory = self.path / "data"
        self.log_directory = self.path / "logs"
        self.removed_directory = self.path / "removed"
        self.supervisor_file = self.path / "supervisor"  # `supervise` keeps it open.

    def read_cluster_file(self) -> ClusterFile:
        if not self.cluster_file.exists():
            raise InvalidRequestError(
                f"no cluster in {self.path}: run `tenantshift up FLEET.toml`, "
                "or select a cluster with --state-dir or --api-url"
            )
        return read_json_file(self.cluster_file, ClusterFile)

    def mark_stopped(self, names: Iterable[str]) -> None:
        """Keep `supervise` from restarting these processes. Empty files need no free block."""
        for name in names:
            with contextlib.suppress(OSError):
                (self.path / f"{_STOPPED_PREFIX}{name}").touch()

    def unmark_stopped(self, name: str) -> None:
        (self.path / f"{_STOPPED_PREFIX}{name}").unlink(missing_ok=True)

    def list_stopped_names(self) -> set[str]:
        paths = self.path.glob(f"{_STOPPED_PREFIX}*")
        return {path.name.removeprefix(_STOPPED_PREFIX) for path in paths}

    @contextlib.contextmanager
    def acquire_lock(self, *, blocking: bool = True) -> Iterator[None]:
        """Exclude other commands that start or stop this cluster's processes.

        Without `blocking`, raise `BlockingIOError` if one of them is running.
        """
        flags = 0 if blocking else fcntl.LOCK_NB
        with self._hold_file_lock("lock", flags), self.acquire_process_lock():
            yield

    @contextlib.contextmanager
    def acquire_process_lock(self) -> Iterator[None]:
        """Unlike `acquire_lock`, this succeeds while another command only waits for health."""
        with self._hold_file_lock("process-lock") as self._process_lock_file:
            yield

    @contextlib.contextmanager
    def release_process_lock(self) -> Iterator[None]:
        """Let `supervise` restart processes during the block. The caller holds `acquire_lock`."""
        fcntl.flock(self._process_lock_file, fcntl.LOCK_UN)
        try:
            yield
        finally:
            fcntl.flock(self._process_lock_file, fcntl.LOCK_EX)

    @contextlib.contextmanager
    def _hold_file_lock(self, name: str, flags: int = 0) -> Iterator[TextIO]:
        create_directory(self.path)
        with (self.path / name).open("w") as file:
            fcntl.flock(file, fcntl.LOCK_EX | flags)
            yield file
