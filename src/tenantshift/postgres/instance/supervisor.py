"""Initializes or clones one PostgreSQL instance, and runs it. It never promotes a standby."""

import asyncio
import contextlib
import shutil
import signal
import tempfile
from pathlib import Path

import msgspec
from psycopg import pq
from psycopg.conninfo import make_conninfo

from tenantshift.postgres.instance.settings import (
    Installation,
    InstanceAddress,
    InstanceSettings,
    InstanceStatus,
    ProbeInstance,
    ReinstallInstance,
)
from tenantshift.postgres.instance.timelines import read_latest_timeline, wait_for_divergence
from tenantshift.postgres.programs import find_server_directory
from tenantshift.protocol.errors import TRANSIENT_ERRORS, UnavailableError
from tenantshift.protocol.postgres import SUPERUSER_ROLE, format_connection_url
from tenantshift.runtime.child_process import ServiceDirectory, write_service_file
from tenantshift.runtime.data_directory import sync_directory
from tenantshift.runtime.libpq import NETWORK_TIMEOUTS
from tenantshift.runtime.process import ProcessContext
from tenantshift.runtime.stored_json import decode_stored_json
from tenantshift.runtime.tls import CERTIFICATE_FILE_NAME, KEY_FILE_NAME

POLL_INTERVAL_SECONDS = 0.1
PROBE_TIMEOUT_SECONDS = 2.0

_PARAMETERS = {
    "wal_level": "logical",
    "max_connections": "300",
    "max_wal_senders": "64",
    "max_replication_slots": "64",
    "max_prepared_transactions": "16",
    "max_locks_per_transaction": "256",
    "max_slot_wal_keep_size": "16GB",
    "max_wal_size": "4GB",
    "wal_keep_size": "1GB",
    "wal_sender_timeout": "5s",  # A cutover waits for a silent standby this long.
    "wal_receiver_timeout": "5s",
    "wal_retrieve_retry_interval": "500ms",
    # A client behind a partition otherwise holds its locks for two hours.
    "tcp_keepalives_idle": "5",
    "tcp_keepalives_interval": "2",
    "unix_socket_directories": "",
    "log_checkpoints": "off",
}
_STANDBY_TIMEOUT = {"tcp_user_timeout": "3000"}
"""A standby ignores `connect_timeout`, and would try an unreachable host for two minutes."""


class Supervisor:
    def __init__(
        self, settings: InstanceSettings, context: ProcessContext, directory: ServiceDirectory
    ) -> None:
        self._settings = settings
        self._context = context
        self._directory = directory
        self._pgdata = directory.path / "pgdata"
        self._installation_file = directory.path / "installation.json"
        self._installation = Installation(0, settings.major_version)
        if self._installation_file.exists():
            contents = self._installation_file.read_bytes()
            self._installation = decode_stored_json(contents, Installation, self._installation_file)
        self._own = next(item for item in settings.instances if item.name == settings.name)
        self._peers = [item for item in settings.instances if item != self._own]
        self._requested_installation = self._installation
        self._is_ready = False
        self._task: asyncio.Task[None] | None = None

    def check_health(self) -> None:
        if not self._is_ready:
            raise UnavailableError("PostgreSQL does not accept connections yet")

    async def report_status(self, request: ProbeInstance) -> InstanceStatus:
        return self._get_status()

    def _get_status(self) -> InstanceStatus:
        return InstanceStatus(
            self._installation,
            has_data=self._pgdata.exists(),
            is_ready=self._is_ready,
            is_primary=self._is_ready and self._has_primary_data(),
            timeline=read_latest_timeline(self._pgdata),
        )

    def _has_primary_data(self) -> bool:
        return self._pgdata.exists() and not (self._pgdata / "standby.signal").exists()

    async def reinstall(self, request: ReinstallInstance) -> InstanceStatus:
        installation = request.installation
        if installation.ended_incarnation > self._requested_installation.ended_incarnation:
            find_server_directory(installation.major_version)
            self._requested_installation = installation
            if self._task:
                self._task.cancel()
        return self._get_status()

    async def run(self) -> None:
        """Run until PostgreSQL exits by itself."""
        while True:
            self._task = asyncio.create_task(self._run_instance())
            try:
                return await self._task
            except asyncio.CancelledError:
                if (task := asyncio.current_task()) and task.cancelling():
                    raise
            self._is_ready = False
            if self._requested_installation == self._installation:
                self._rename_diverged_data()
            else:
                await asyncio.to_thread(shutil.rmtree, self._pgdata, ignore_errors=True)
                self._store_installation(self._requested_installation)

    def _rename_diverged_data(self) -> None:
        """The data may have commits that the promoted standby lacks."""
        self._pgdata.replace(tempfile.mkdtemp(prefix="diverged-", dir=self._directory.path))

    def _store_installation(self, installation: Installation) -> None:
        write_service_file(self._installation_file, msgspec.json.encode(installation).decode())
        self._installation = self._requested_installation = installation

    def _get_password(self) -> str:
        return self._context.get_credentials().passwords[SUPERUSER_ROLE]

    async def _run_instance(self) -> None:
        if self._has_primary_data() and await self._is_superseded():
            self._rename_diverged_data()
        while not self._pgdata.exists() and not await self._create_data():
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        programs = find_server_directory(int((self._pgdata / "PG_VERSION").read_text()))
        flags = [f"--{name}={value}" for name, value in self._build_parameters().items()]
        argv = [programs / "postgres", "-D", self._directory.child_path / "pgdata", *flags]
        monitor = asyncio.create_task(self._monitor_instance())
        try:
            await self._directory.run_child(
                argv, signal.SIGINT, {"PGPASSWORD": self._get_password()}
            )
        finally:
            monitor.cancel()

    async def _is_superseded(self) -> bool:
        own_order = self._get_status().history_order
        return any(
            peer.history_order > own_order or (peer.history_order == own_order and peer.is_primary)
            for peer in (await self._probe_peers()).values()
        )

    async def _monitor_instance(self) -> None:
        url = format_connection_url(SUPERUSER_ROLE, [self._own.sql_address], "postgres")
        conninfo = make_conninfo(url, connect_timeout=2).encode()
        while await asyncio.to_thread(pq.PGconn.ping, conninfo) != pq.Ping.OK:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        self._is_ready = True
        await wait_for_divergence(self._pgdata, {"conninfo": url, "password": self._get_password()})
        assert self._task is not None
        self._task.cancel()

    def _build_parameters(self) -> dict[str, object]:
        host, port = self._context.get_listen_address(self._own.sql_address)
        files = self._directory.child_path
        parameters = _PARAMETERS | {
            "listen_addresses": host,
            "port": port,
            "hba_file": files / "pg_hba.conf",
        }
        if self._peers:
            url = format_connection_url(
                SUPERUSER_ROLE, [peer.sql_address for peer in self._peers], ""
            )
            # Not `*`, which would also accept the acknowledgements of a logical subscriber.
            names = ", ".join(f'"{peer.name}"' for peer in self._peers)
            quorum_size = len(self._settings.instances) // 2  # with the primary, a majority
            parameters["synchronous_standby_names"] = f"ANY {quorum_size} ({names})"
            parameters["primary_conninfo"] = make_conninfo(
                url,
                target_session_attrs="primary",
                application_name=self._own.name,
                **(NETWORK_TIMEOUTS | _STANDBY_TIMEOUT),
            )
        if self._settings.tls_directory:
            self._directory.copy_tls_files(Path(self._settings.tls_directory))
            parameters["ssl"] = "on"
            parameters["ssl_cert_file"] = files / CERTIFICATE_FILE_NAME
            parameters["ssl_key_file"] = files / KEY_FILE_NAME
        kind = "hostssl" if self._settings.tls_directory else "host"
        rules = (
            f"{kind} {database} all all scram-sha-256\n" for database in ("all", "replication")
        )
        write_service_file(self._directory.path / "pg_hba.conf", "".join(rules))
        return {**parameters, **self._settings.parameters}

    async def _probe_peers(self) -> dict[InstanceAddress, InstanceStatus]:
        statuses = {}
        for peer in self._peers:
            with contextlib.suppress(*TRANSIENT_ERRORS):
                statuses[peer] = await self._context.environment.network.call(
                    peer.rpc_address, ProbeInstance(), PROBE_TIMEOUT_SECONDS
                )
        return statuses

    async def _create_data(self) -> bool:
        """Clone the primary. Initialize an empty server only if no instance can have data."""
        statuses = await self._probe_peers()
        staging = self._directory.path / "staging"
        await asyncio.to_thread(shutil.rmtree, staging, ignore_errors=True)
        latest_order = max(item.history_order for item in (self._get_status(), *statuses.values()))
        primaries = [
            peer
            for peer, status in statuses.items()
            if status.is_primary and status.history_order == latest_order
        ]
        empty_peer_count = sum(not status.has_data for status in statuses.values())
        if primaries:
            self._store_installation(statuses[primaries[0]].installation)
            await self._clone_primary(primaries[0], staging.name)
            write_service_file(staging / "standby.signal", "")
            sync_directory(staging)
        elif self._own == self._settings.instances[0] and empty_peer_count == len(self._peers):
            await self._initialize_data(staging.name)
        else:
            return False
        staging.rename(self._pgdata)
        sync_directory(self._directory.path)
        return True

    async def _clone_primary(self, primary: InstanceAddress, directory_name: str) -> None:
        argv = [
            find_server_directory(self._installation.major_version) / "pg_basebackup",
            f"--dbname={format_connection_url(SUPERUSER_ROLE, [primary.sql_address], '')}",
            f"--pgdata={self._directory.child_path / directory_name}",
            "--checkpoint=fast",
        ]
        await self._directory.run_child(argv, variables={"PGPASSWORD": self._get_password()})

    async def _initialize_data(self, directory_name: str) -> None:
        password_file = self._directory.path / "password"
        write_service_file(password_file, self._get_password())
        argv = [
            find_server_directory(self._installation.major_version) / "initdb",
            f"--pgdata={self._directory.child_path / directory_name}",
            f"--username={SUPERUSER_ROLE}",
            f"--pwfile={self._directory.child_path / password_file.name}",
            *("--auth=scram-sha-256", "--encoding=UTF8", "--locale=C.UTF-8", "--no-instructions"),
        ]
        try:
            await self._directory.run_child(argv, variables={"TZ": "UTC"})
        finally:
            password_file.unlink()
