"""Runs PostgreSQL or Patroni on one instance's data directory, and restarts it for repairs."""

import asyncio
import contextlib
import os
import signal
from collections.abc import AsyncIterator, Coroutine
from pathlib import Path

import structlog

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.postgres.instance.admission import AdmissionFile
from tenantshift.postgres.instance.approval_server import ApprovalServer
from tenantshift.postgres.instance.crash_recovery import run_crash_recovery
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.data_guard import DataGuard, find_clone_source
from tenantshift.postgres.instance.data_preparation import DataPreparation
from tenantshift.postgres.instance.disk_watchdog import DiskProbe, DiskWatchdog
from tenantshift.postgres.instance.forced_promotions import FORCE_FILE_NAME
from tenantshift.postgres.instance.index_rebuild import IndexRebuild
from tenantshift.postgres.instance.installation_store import InstallationStore
from tenantshift.postgres.instance.parameters import build_parameters, format_flags
from tenantshift.postgres.instance.patroni import Patroni
from tenantshift.postgres.instance.peers import PeerClient
from tenantshift.postgres.instance.pid_file import replace_stale_pid
from tenantshift.postgres.instance.planned_restart import PlannedRestart
from tenantshift.postgres.instance.postmaster_watchdog import PostmasterWatchdog
from tenantshift.postgres.instance.primary_monitor import PrimaryMonitor
from tenantshift.postgres.instance.promotion_check import PromotionCheck
from tenantshift.postgres.instance.reinstallation import Reinstaller
from tenantshift.postgres.instance.replacements import PeerReplacements
from tenantshift.postgres.instance.replica import PatroniReplica
from tenantshift.postgres.instance.settings import Installation, InstanceSettings, InstanceStatus
from tenantshift.postgres.instance.status_reader import StatusReader
from tenantshift.postgres.instance.sync_control import SyncControl
from tenantshift.postgres.instance.sync_markers import SyncMarkerStore
from tenantshift.postgres.instance.sync_recovery import SyncRecovery
from tenantshift.postgres.instance.tablespace_stamps import TablespaceStamps, format_stamp_owner
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.runtime.child_process import ServiceDirectory
from tenantshift.runtime.process import ProcessContext

POLL_INTERVAL_SECONDS = 0.1
READY_POLL_INTERVAL_SECONDS = 0.5

logger = structlog.get_logger()


@contextlib.asynccontextmanager
async def _run_monitors(*monitors: Coroutine[None, None, None]) -> AsyncIterator[None]:
    tasks = [asyncio.create_task(monitor) for monitor in monitors]
    try:
        yield
    finally:
        await cancel_tasks(*tasks)


class Supervisor:
    def __init__(
        self, settings: InstanceSettings, context: ProcessContext, directory: ServiceDirectory
    ) -> None:
        self._settings = settings
        self._context = context
        self._directory = directory
        self._files = files = DataFiles(directory.path)
        self._needs_clone = False
        self._needs_crash_recovery = False
        self._task: asyncio.Task[None] | None = None
        (directory.path / FORCE_FILE_NAME).unlink(missing_ok=True)
        replacements = PeerReplacements(directory.path, settings.instances)
        self._peers = PeerClient(settings, context.environment.network, replacements)
        probe_peers = self._peers.probe_peers
        self._wal_reader = wal_reader = WalReader(
            settings.get_own_address().sql_address, context.get_credentials
        )
        self._admission = AdmissionFile(directory.path, wal_reader)
        self._watchdog = PostmasterWatchdog(files.pgdata)
        self._disk_probe = DiskProbe(directory.path)
        self._disk_watchdog = DiskWatchdog(
            settings, self._disk_probe, wal_reader, probe_peers, self._restart_instance
        )
        self.installations = InstallationStore(settings, files, probe_peers)
        markers = SyncMarkerStore(directory.path, self.installations)
        self.status = StatusReader(
            files,
            self.installations,
            self._peers,
            wal_reader,
            self._admission,
            self._disk_probe,
            markers,
        )
        self.planned_restart = PlannedRestart(
            settings.name, directory, files, self._peers, self.status.read_status
        )
        self.reinstaller = Reinstaller(
            settings,
            files,
            self.installations,
            wal_reader,
            self.status.read_status,
            probe_peers,
            self._restart_instance,
        )
        self._preparation = DataPreparation(
            settings,
            directory,
            files,
            self.installations,
            wal_reader,
            probe_peers,
            context.get_credentials,
            self.status.report_repair,
        )
        self.sync_control = SyncControl(
            settings, files, markers, wal_reader, self.status.read_status, probe_peers
        )
        self.sync_recovery = SyncRecovery(
            settings, self.installations, markers, self._peers, self._preparation, self.status
        )

    def check_health(self) -> None:
        if (
            problem := self._disk_probe.get_problem()
            or self._watchdog.get_problem()
            or self.status.problem
        ):
            raise UnavailableError(problem)

    def _restart_instance(self, stops_immediately: bool = True) -> None:
        if self._task and not self._task.cancelling():
            self._directory.stops_immediately = stops_immediately
            self._task.cancel()

    async def run(self) -> None:
        """Run until the child process exits by itself."""
        self._preparation.remove_leftovers()
        monitors = self._watchdog.run(), self._disk_probe.run(), self._disk_watchdog.run()
        async with _run_monitors(*monitors):
            await self._run_with_restarts()

    async def _run_with_restarts(self) -> None:
        while True:
            self._task = asyncio.create_task(self._run_instance())
            try:
                return await self._task
            except asyncio.CancelledError:
                if (task := asyncio.current_task()) and task.cancelling():
                    raise
            finally:
                self._wal_reader.close()
            self._directory.stops_immediately = False
            self.status.guard = None
            if self.installations.requested != self.installations.current:
                self._preparation.erase_data(self.installations.requested, None)

    async def _run_instance(self) -> None:
        await self._disk_watchdog.wait_for_disk()
        await self.sync_recovery.resolve_open_phase()
        async with _run_monitors(
            self.sync_control.monitor_instance(self._restart_instance),
            self.sync_recovery.monitor_peers(self.sync_control.has_disabled_fsync),
        ):
            await self._start_instance()

    async def _start_instance(self) -> None:
        needs_clone, self._needs_clone = self._needs_clone, False
        system_identifier = await self._preparation.prepare_data(needs_clone)
        installation = self.installations.current
        if self._files.pgdata.exists():  # An empty peer learns the version from this one's status.
            major_version = self._files.read_major_version()
            installation = Installation(installation.ended_incarnation, major_version)
        self.installations.current = self.installations.requested = installation
        programs = find_server_directory(installation.major_version)
        parameters = build_parameters(self._settings, self._directory)
        self._admission.reset_contents()
        replace_stale_pid(self._files.pgdata)
        stamps = TablespaceStamps(
            self._files, format_stamp_owner(self._settings.name, system_identifier)
        )
        problem = await asyncio.to_thread(stamps.advance_counters)
        if problem and self._settings.patroni is None:
            raise RefusedError(problem)
        try:
            async with _run_monitors(stamps.monitor_directories(self._restart_instance)):
                if self._settings.patroni is None:
                    return await self._run_postgres(programs, parameters)
                patroni = Patroni(
                    self._settings,
                    self._settings.patroni,
                    self._context,
                    self._directory,
                    system_identifier,
                )
                return await self._run_patroni(patroni, programs, parameters, stamps)
        finally:
            with contextlib.suppress(OSError):  # This stamp covers the shutdown's checkpoint.
                await asyncio.to_thread(stamps.advance_counters, has_just_stopped=True)

    async def _run_postgres(self, programs: Path, parameters: dict[str, str]) -> None:
        host, port = self._context.get_listen_address(self._settings.get_own_address().sql_address)
        flags = format_flags({"listen_addresses": host, "port": str(port), **parameters})
        argv = [programs / "postgres", "-D", self._directory.child_path / "pgdata", *flags]
        async with _run_monitors(self._monitor_instance(None)):
            await self._directory.run_child(argv, signal.SIGINT)

    async def _run_patroni(
        self, patroni: Patroni, programs: Path, parameters: dict[str, str], stamps: TablespaceStamps
    ) -> None:
        # Patroni would only log an invalid setting, and run without it.
        argv = [programs / "postgres", "-C", "port", "-D", "/", "--config-file=/dev/null"]
        await self._directory.run_child([*argv, *format_flags(parameters)])
        if self._needs_crash_recovery and self._files.read_system_identifier():
            await run_crash_recovery(self._directory, self._files, programs)
        self._needs_crash_recovery = False
        self._disk_watchdog.patroni = patroni
        self.status.guard = guard = DataGuard(
            self._settings, self._files, self._wal_reader, self._peers.probe_peers, programs, stamps
        )
        index_rebuild = IndexRebuild(self._directory.path, self._wal_reader)
        promotion = PromotionCheck(
            self._settings,
            patroni,
            self._wal_reader,
            self._admission,
            guard,
            self.status.read_status,
            self._peers,
            parameters.get("synchronous_standby_names", ""),
            self.planned_restart,
            index_rebuild,
        )
        replica = PatroniReplica(self._settings, patroni, self._wal_reader, guard, promotion)
        monitor = PrimaryMonitor(
            self._settings,
            patroni.store,
            self._wal_reader,
            self.status,
            self._peers,
            self._disk_probe,
        )
        async with (
            ApprovalServer(guard, promotion).serve_approvals() as socket_name,
            _run_monitors(
                self._monitor_instance(replica), index_rebuild.rebuild_indexes(), monitor.run()
            ),
        ):
            await patroni.run(programs, parameters, socket_name)

    async def _monitor_instance(self, replica: PatroniReplica | None) -> None:
        while True:
            interval_seconds = READY_POLL_INTERVAL_SECONDS
            try:
                status = await self.status.read_status()
                if replica:
                    await self._repair_instance(replica, status)
                elif status.is_ready:
                    return self._wal_reader.close()
                if not status.is_ready:
                    interval_seconds = POLL_INTERVAL_SECONDS
            except Exception:
                logger.exception("instance_monitor_failed")
            await asyncio.sleep(interval_seconds)

    async def _repair_instance(self, replica: PatroniReplica, status: InstanceStatus) -> None:
        peers = (
            {} if status.is_ready and not status.may_be_primary else await self._peers.probe_peers()
        )
        if status.is_only_copy and any(peer.system_identifier for peer in peers.values()):
            self._files.only_copy_marker.unlink(missing_ok=True)
        if installation := self.reinstaller.find_missed_installation(peers):
            find_server_directory(installation.major_version)
            self.reinstaller.request_installation(installation)
        elif self._files.has_interrupted_copy():
            logger.warning("copy_is_incomplete")
            self._restart_instance()
        elif self._files.awaits_clone_beside_data() and not find_clone_source(peers):
            logger.warning("clone_has_no_source")
            self._restart_instance()
        elif await replica.is_superseded_leader(status, peers):
            logger.warning("primary_is_superseded")
            os.kill(
                int((self._files.pgdata / "postmaster.pid").read_text().split()[0]), signal.SIGQUIT
            )
        elif replica.needs_crash_recovery(status, peers):
            logger.warning("standby_needs_crash_recovery")
            self._needs_crash_recovery = True
            self._restart_instance(stops_immediately=False)  # `pg_control` gets its timeline.
        elif await replica.is_kept_stopped(status, peers):
            logger.warning("standby_is_kept_stopped")
            self._restart_instance(stops_immediately=False)
        elif replica.follows_crashed_primary(status, peers):
            logger.warning("standby_follows_crashed_primary")
            self._restart_instance(stops_immediately=False)
        elif await replica.needs_new_password(status, peers):
            logger.warning("standby_missed_password_change")
            self._restart_instance(stops_immediately=False)
        elif await replica.needs_recovery_for_rewind(status, peers):
            logger.warning("crashed_primary_needs_rewind")
            self._needs_crash_recovery = True
            self._restart_instance()
        elif reason := await replica.repair_standby(status, peers):
            logger.warning("instance_needs_clone", reason=reason)
            self.status.report_repair(f"it is being cloned, because {reason}. Next: wait for that")
            self._needs_clone = True
            self._restart_instance()
