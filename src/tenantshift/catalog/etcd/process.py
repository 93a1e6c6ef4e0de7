"""Runs the etcd executable."""

import asyncio
import contextlib
import os
import socket
import subprocess
from collections.abc import AsyncIterator, Mapping
from contextlib import AbstractAsyncContextManager
from pathlib import Path

from tenantshift.catalog.etcd.client import EtcdClient, connect_unix_socket
from tenantshift.catalog.etcd.settings import EtcdSettings
from tenantshift.catalog.etcd.versions import check_etcd_version
from tenantshift.catalog.store import MAX_TRANSACTION_KEYS
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.addresses import split_address
from tenantshift.runtime.parent_death import create_parent_death_hook
from tenantshift.runtime.tls import CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME

SHUTDOWN_TIMEOUT_SECONDS = 1.0
SNAPSHOT_ENTRY_COUNT = 10_000
HEAP_GROWTH_PERCENT = 200
"""Twice Go's default. Each garbage collection visits etcd's index entry of every key."""
# etcd requires the form HOST:PORT even for the name of a Unix socket.
_CLIENT_SOCKET, _PEER_SOCKET = "client:0", "peer:0"

Flags = Mapping[str, object]


class EtcdExitedError(Exception):
    """The etcd process ended without being stopped by its supervisor."""

    def __init__(self, exit_code: int) -> None:
        super().__init__(f"etcd exited with exit_code={exit_code}")
        self.was_killed = exit_code <= 0


class EtcdProcess:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self._process = process

    async def sleep_while_running(self, seconds: float) -> None:
        with contextlib.suppress(TimeoutError):
            exit_code = await asyncio.wait_for(self._process.wait(), seconds)
            raise EtcdExitedError(exit_code)


class EtcdRunner:
    def __init__(self, settings: EtcdSettings) -> None:
        self._settings = settings
        self._member = settings.get_own_member()
        check_etcd_executable()

    def run_member(
        self, directory: Path, cluster_flags: Flags
    ) -> AbstractAsyncContextManager[EtcdProcess]:
        """Run etcd at the member's addresses, with mutual TLS for clients and peers."""
        flags: dict[str, object] = {
            "listen-client-urls": self._get_listen_url(self._member.client_address),
            "advertise-client-urls": f"https://{self._member.client_address}",
            "listen-peer-urls": self._get_listen_url(self._member.peer_address),
            # A peer's source address need not be in its certificate, as with NAT.
            "experimental-peer-skip-client-san-verification": "true",
            "pre-vote": "true",
            # The check delays each change by 5 s, and only dead members are ever removed.
            "strict-reconfig-check": "false",
            # Runs every 5 minutes. Each compaction scans all keys, however few have changed.
            "auto-compaction-mode": "revision",
            "auto-compaction-retention": 4000,
            "snapshot-count": SNAPSHOT_ENTRY_COUNT,
            "max-txn-ops": MAX_TRANSACTION_KEYS + 1,  # with the boot ID
            "experimental-watch-progress-notify-interval": "2s",
        }
        tls_directory = Path(self._settings.etcd_tls_directory).absolute()
        for prefix in ("", "peer-"):
            flags[f"{prefix}trusted-ca-file"] = tls_directory / CA_FILE_NAME
            flags[f"{prefix}cert-file"] = tls_directory / CERTIFICATE_FILE_NAME
            flags[f"{prefix}key-file"] = tls_directory / KEY_FILE_NAME
            flags[f"{prefix}client-cert-auth"] = "true"
        return self._run_etcd(directory, {**flags, **cluster_flags})

    @contextlib.asynccontextmanager
    async def run_isolated(self, directory: Path) -> AsyncIterator[tuple[EtcdProcess, EtcdClient]]:
        """Turn `directory` into a single-member cluster that only the returned client reaches.

        Without certificates, it cannot contact its former peers while it replays their membership.
        """
        flags = {
            "force-new-cluster": "true",
            "listen-client-urls": f"unix://{_CLIENT_SOCKET}",
            "advertise-client-urls": f"unix://{_CLIENT_SOCKET}",
            "listen-peer-urls": f"unix://{_PEER_SOCKET}",
            "snapshot-count": 1,  # so that the next start does not replay the former membership
            "heartbeat-interval": 10,
            "election-timeout": 100,
        }
        # The descriptor keeps the socket's path under the limit of 108 bytes.
        descriptor = os.open(self._settings.data_directory, os.O_DIRECTORY)
        try:
            async with (
                self._run_etcd(directory, flags) as process,
                connect_unix_socket(f"/proc/self/fd/{descriptor}/{_CLIENT_SOCKET}") as client,
            ):
                yield process, client
        finally:
            os.close(descriptor)
            for name in (_CLIENT_SOCKET, _PEER_SOCKET):
                Path(self._settings.data_directory, name).unlink(missing_ok=True)

    @contextlib.asynccontextmanager
    async def _run_etcd(self, directory: Path, extra_flags: Flags) -> AsyncIterator[EtcdProcess]:
        flags = {
            "name": self._member.name,
            "data-dir": directory,
            "initial-advertise-peer-urls": self._member.peer_url,
            "initial-cluster": f"{self._member.name}={self._member.peer_url}",
            # No quota: only a defragmentation ends its alarm, and before etcd 3.4.38 and 3.5.23
            # that corrupts a member that receives a snapshot meanwhile. Free pages are reused.
            "quota-backend-bytes": -1,
            "logger": "zap",
            "log-level": "error",
            **extra_flags,
        }
        process = await asyncio.create_subprocess_exec(
            "etcd",
            *(f"--{name}={value}" for name, value in flags.items()),
            cwd=self._settings.data_directory,
            # etcd also takes its flags, and an HTTP proxy for its peers, from the environment.
            env={"PATH": os.environ.get("PATH", os.defpath), "GOGC": str(HEAP_GROWTH_PERCENT)},
            preexec_fn=create_parent_death_hook(),
        )
        try:
            yield EtcdProcess(process)
        finally:
            await _stop_process(process)

    def _get_listen_url(self, advertised_address: str) -> str:
        """etcd binds only to IP addresses."""
        host, port = split_address(advertised_address)
        address = str(socket.getaddrinfo(self._settings.listen_host or host, port)[0][4][0])
        return f"https://[{address}]:{port}" if ":" in address else f"https://{address}:{port}"


def check_etcd_executable() -> None:
    try:
        output = subprocess.run(["etcd", "--version"], capture_output=True, text=True).stdout
    except OSError as error:
        raise InvalidRequestError(
            f"cannot run etcd: {error.strerror}. Install etcd (apt-get install etcd-server), or "
            'use catalog = "sqlite" and, for PostgreSQL servers, replica_count = 1.'
        ) from None
    check_etcd_version(output, is_supervised=True)


async def _stop_process(process: asyncio.subprocess.Process) -> None:
    """SIGTERM lets a leader transfer its leadership, but does not end a member without a quorum."""
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(process.wait(), SHUTDOWN_TIMEOUT_SECONDS)
        process.kill()
    await process.wait()
