"""The supervisor process of one PgBouncer."""

import asyncio
import contextlib
import hashlib
import os
import socket
from pathlib import Path

import structlog

from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.pgbouncer.instance import configuration, files, handover, program
from tenantshift.pgbouncer.instance.cancellation import CancelForwarder
from tenantshift.pgbouncer.instance.child import WatchdogProcess
from tenantshift.pgbouncer.instance.console import Console
from tenantshift.pgbouncer.instance.initial_routes import load_initial_routes
from tenantshift.pgbouncer.instance.leases import PrimaryLeases
from tenantshift.pgbouncer.instance.missed_moves import follow_missed_moves
from tenantshift.pgbouncer.instance.pooler import Pooler
from tenantshift.pgbouncer.instance.service import LEASE_WAIT_SECONDS, PoolerService
from tenantshift.pgbouncer.instance.settings import (
    RESTART_FILE_NAME,
    RESTART_SIGNAL,
    PoolerSettings,
)
from tenantshift.pgbouncer.instance.tls_files import TlsFileMonitor
from tenantshift.pgbouncer.instance.watchdog import PROTOCOL_VERSION
from tenantshift.pgbouncer.messages import ADDRESS_FILE_NAME, GetServerTlsParameters
from tenantshift.protocol.errors import RefusedError, TenantshiftError, UnavailableError
from tenantshift.protocol.postgres import POOLER_ADMIN_ROLE
from tenantshift.runtime.child_process import (
    ServiceDirectory,
    open_service_directory,
    write_service_file,
)
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process

START_POLL_SECONDS = 0.02
DRAIN_TIMEOUT_SECONDS = 5.0

logger = structlog.get_logger()


class PoolerSupervisor:
    def __init__(
        self, settings: PoolerSettings, context: ProcessContext, service_directory: ServiceDirectory
    ) -> None:
        self._service_directory = service_directory
        self._settings = settings
        self._context = context
        self._directory = directory = service_directory.path.absolute()
        self._program = program.find_pgbouncer()
        self._parameters = parameters = configuration.build_parameters(
            settings, *context.get_listen_address(settings.sql_address)
        )
        network = context.environment.network
        self._console = Console(settings.sql_address, self._get_passwords)
        self._leases = PrimaryLeases(network, self._get_server_parameters)
        tracks_server_parameters = (
            self._program.version >= program.PARAMETER_TRACKING_VERSION
            or "track_extra_parameters" in parameters
        )
        self._pooler = Pooler(
            directory, self._console, self._leases, self._get_passwords, tracks_server_parameters
        )
        self._tls_files = TlsFileMonitor(service_directory, settings.parameters)
        self._service = PoolerService(
            network,
            self._console,
            self._pooler,
            self._leases,
            parameters["pool_mode"],
            self._get_passwords,
            self._tls_files,
        )
        self._service.dispatcher.register(GetServerTlsParameters, self._get_tls_parameters)
        self._cancels = CancelForwarder(
            directory, network, self._console, self._pooler, self._leases
        )
        self._fingerprint = self._compute_fingerprint()
        self._watchdog: WatchdogProcess | None = None
        self._is_ready = asyncio.Event()

    def _get_passwords(self) -> dict[str, str]:
        return self._context.get_credentials().passwords

    def _get_server_parameters(self) -> dict[str, str]:
        login = {"user": POOLER_ADMIN_ROLE, "password": self._get_passwords()[POOLER_ADMIN_ROLE]}
        return login | configuration.build_server_parameters(self._parameters, self._directory)

    async def _get_tls_parameters(self, request: GetServerTlsParameters) -> dict[str, str]:
        return configuration.build_server_parameters(self._parameters, self._directory)

    def _compute_fingerprint(self) -> bytes:
        """Hash the program, the parameters, the TLS files and the watchdog's protocol."""
        names = [value for name, value in self._parameters.items() if "_tls_" in name]
        paths = [self._directory / name for name in names]
        contents = [path.read_bytes() for path in paths if path.is_file()]
        status = os.stat(self._program.path)
        inputs = (status.st_ino, status.st_mtime_ns, self._parameters, contents, PROTOCOL_VERSION)
        return hashlib.sha256(repr(inputs).encode()).digest()

    def _check_health(self) -> None:
        if not self._is_ready.is_set():
            raise UnavailableError("PgBouncer is starting")

    async def run(self) -> None:
        restart = Wakeup()
        asyncio.get_running_loop().add_signal_handler(RESTART_SIGNAL, restart.notify)
        previous = handover.receive_handover()
        (self._directory / RESTART_FILE_NAME).unlink(missing_ok=True)
        write_service_file(self._directory / ADDRESS_FILE_NAME, self._context.settings.rpc_address)
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._run_pgbouncer(previous))
                tasks.create_task(self._pooler.extend_deadline())
                await self._is_ready.wait()
                self._cancels.resume_requests()
                tasks.create_task(self._pooler.enforce_leases())
                tasks.create_task(self._tls_files.monitor_files())
                tasks.create_task(self._service.reachability.monitor_primaries())
                tasks.create_task(self._service.store_table_periodically(self._directory))
                await self._context.serve_rpc(self._service.dispatcher)
                async with serve_process_http(self._context, check_health=self._check_health):
                    await restart.wait()
                    await self._hand_over()
        except* (TenantshiftError, OSError) as errors:
            raise errors.exceptions[0] from None
        finally:
            if self._watchdog:
                await self._drain_transactions()
                self._watchdog.kill()
            self._store_table()

    def _store_table(self) -> None:
        contents = files.encode_route_table(self._pooler.table)
        write_service_file(self._directory / files.ROUTES_FILE_NAME, contents)

    async def _drain_transactions(self) -> None:
        """Let open transactions end before PgBouncer does."""
        with contextlib.suppress(TenantshiftError):
            await self._console.run_batch(["PAUSE"], DRAIN_TIMEOUT_SECONDS)

    async def _run_pgbouncer(self, previous: handover.Handover | None) -> None:
        """Start PgBouncer again whenever it has ended."""
        if previous is None:
            await follow_missed_moves(self._context.environment.network, self._pooler.table)
            await load_initial_routes(self._context.environment, self._settings, self._pooler.table)
        for key, expiry in previous.lease_expiries.items() if previous else ():
            self._leases.request_lease(key, None, expiry)
        keys = self._pooler.request_leases()
        await asyncio.gather(
            *(self._leases.wait_for_first_grant(key, LEASE_WAIT_SECONDS) for key in keys)
        )
        if previous:
            channel = socket.socket(fileno=previous.channel_descriptor)
            self._watchdog = WatchdogProcess(previous.watchdog_pid, channel)
            if previous.fingerprint == self._fingerprint:
                self._pooler.loaded = previous.loaded
                await self._supervise(self._watchdog, is_running=True)
            else:
                await self._drain_transactions()
                self._watchdog.kill()
        fails_sends = self._program.version < program.ABANDONED_CANCEL_VERSION
        while True:
            argv = [self._program.path, files.MAIN_FILE_NAME]
            self._write_main_file(self._parameters)
            self._watchdog = WatchdogProcess.spawn(self._service_directory, argv, fails_sends)
            await self._supervise(self._watchdog, is_running=False)

    async def _supervise(self, watchdog: WatchdogProcess, is_running: bool) -> None:
        """Return once PgBouncer has ended. Raise if it exited before it was ready."""
        async with asyncio.TaskGroup() as tasks:
            starting = tasks.create_task(self._connect_watchdog(watchdog, is_running))
            resuming = tasks.create_task(watchdog.resume_after_stops())
            was_killed = await watchdog.wait_for_exit(self._cancels.start_forwarding)
            starting.cancel()
            resuming.cancel()
        was_ready = self._is_ready.is_set()
        self._is_ready.clear()
        if was_killed:
            cause = "a lease expired before its routes were fenced"
            logger.warning("pgbouncer_killed", cause=cause)
        elif was_ready:
            logger.error("pgbouncer_exited", cause="see the lines above")
        else:
            raise RefusedError(f"{self._program.path} exited: see the lines above")

    async def _connect_watchdog(self, watchdog: WatchdogProcess, is_running: bool) -> None:
        with contextlib.suppress(UnavailableError):  # The watchdog has exited.
            start = self._pooler.adopt_pgbouncer if is_running else self._pooler.start_pgbouncer
            await start(watchdog)
        while not await self._is_console_answering():
            await asyncio.sleep(START_POLL_SECONDS)
        if self._program.version < program.TLS_COMPARISON_VERSION:
            self._write_main_file(self._parameters | configuration.UNLOADABLE_TLS_PARAMETERS)
        self._is_ready.set()

    async def _is_console_answering(self) -> bool:
        with contextlib.suppress(UnavailableError):
            return bool(await self._console.run_batch(["SHOW VERSION"]))
        return False

    def _write_main_file(self, parameters: dict[str, str]) -> None:
        contents = configuration.format_main_file(parameters)
        files.write_derived_file(self._directory / files.MAIN_FILE_NAME, contents)

    async def _hand_over(self) -> None:
        argv = handover.read_requested_argv(self._directory)
        await self._cancels.wait_for_requests()
        async with self._pooler.stop_changes():
            await self._cancels.abort_requests()
            assert self._watchdog is not None
            self._store_table()
            loaded = self._pooler.loaded
            expiries = {key: self._leases.get_expiry(key) for key in loaded.connected_tenants}
            pid, descriptor = self._watchdog.pid, self._watchdog.channel.fileno()
            state = handover.Handover(pid, descriptor, self._fingerprint, loaded, expiries)
            handover.replace_process(argv, state)


async def serve_pooler(settings: PoolerSettings, context: ProcessContext) -> None:
    with open_service_directory(settings.data_directory) as directory:
        if settings.tls_directory:
            directory.copy_tls_files(Path(settings.tls_directory))
        await PoolerSupervisor(settings, context, directory).run()


if __name__ == "__main__":
    run_process(PoolerSettings, serve_pooler)
