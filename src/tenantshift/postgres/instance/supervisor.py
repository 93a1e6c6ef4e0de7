"""Prepares one instance's data directory, and runs PostgreSQL or Patroni on it."""

import asyncio
import contextlib
import os
import shutil
import signal
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
import structlog

from tenantshift.concurrency.tasks import cancel_tasks
from tenantshift.postgres.instance.admission import AdmissionFile
from tenantshift.postgres.instance.control_file import has_invalid_checksum
from tenantshift.postgres.instance.crash_recovery import run_crash_recovery
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.data_guard import DataGuard, erase_tablespaces, find_copy_source
from tenantshift.postgres.instance.disk_watchdog import DiskProbe, DiskWatchdog
from tenantshift.postgres.instance.erasure import DataEraser
from tenantshift.postgres.instance.installation_file import fetch_installation
from tenantshift.postgres.instance.parameters import build_parameters, format_flags
from tenantshift.postgres.instance.patroni import Patroni
from tenantshift.postgres.instance.pid_file import replace_stale_pid
from tenantshift.postgres.instance.postmaster_watchdog import PostmasterWatchdog
from tenantshift.postgres.instance.promotion import has_all_commits
from tenantshift.postgres.instance.replacements import PeerReplacements
from tenantshift.postgres.instance.replica import FORCE_FILE_NAME, PatroniReplica
from tenantshift.postgres.instance.settings import (
    ChooseEndedIncarnation,
    CopySource,
    Installation,
    InstanceSettings,
    InstanceStatus,
    PeerStatuses,
    ProbeInstance,
    ReinstallInstance,
)
from tenantshift.postgres.instance.tablespace_stamps import (
    STAMP_INTERVAL_SECONDS,
    TablespaceStamps,
    format_stamp_owner,
)
from tenantshift.postgres.instance.tablespaces import identify_directory
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.protocol.errors import InvalidRequestError, RefusedError, UnavailableError
from tenantshift.protocol.postgres import SUPERUSER_ROLE
from tenantshift.runtime.child_process import ServiceDirectory, write_service_file
from tenantshift.runtime.data_directory import create_directory, sync_directory
from tenantshift.runtime.process import ProcessContext
from tenantshift.runtime.stored_json import decode_stored_json

POLL_INTERVAL_SECONDS = 0.1
READY_POLL_INTERVAL_SECONDS = 0.5
PROBE_TIMEOUT_SECONDS = 1.0
REJOIN_DELAY_SECONDS = 10.0
"""How long an erased instance waits for the others' reinstallation, before it clones them."""

logger = structlog.get_logger()


class Supervisor:
    def __init__(
        self, settings: InstanceSettings, context: ProcessContext, directory: ServiceDirectory
    ) -> None:
        self._settings = settings
        self._context = context
        self._directory = directory
        self._files = DataFiles(directory.path)
        self._pgdata = self._files.pgdata
        self._guard: DataGuard | None = None
        self._needs_clone = False
        self._was_verified = False
        self._replacements = PeerReplacements(directory.path, settings.instances)
        self._needs_crash_recovery = False
        (directory.path / FORCE_FILE_NAME).unlink(missing_ok=True)
        self._eraser = DataEraser(directory.path)
        self._installation_file = directory.path / "installation.json"
        self._installation = Installation(0, settings.major_version)
        self._requested_installation = self._installation
        self._wal_reader = WalReader(
            settings.get_own_address().sql_address, context.get_credentials
        )
        self._admission = AdmissionFile(directory.path, self._wal_reader)
        self._watchdog = PostmasterWatchdog(self._pgdata)
        self._disk_probe = DiskProbe(directory.path)
        self._has_new_flush_position = asyncio.Event()
        self._disk_watchdog = DiskWatchdog(
            settings, self._disk_probe, self._wal_reader, self._probe_peers, self._restart_instance
        )
        self._problem: str | None = "PostgreSQL has not started"
        self._task: asyncio.Task[None] | None = None

    async def load_installation(self) -> None:
        """Call this before serving requests, whose replies depend on the installation."""
        path = self._installation_file
        if not path.exists():
            return
        contents = path.read_bytes()

        def has_file_changed() -> bool:
            return path.read_bytes() != contents

        try:
            installation = decode_stored_json(contents, Installation, path)
        except InvalidRequestError as error:
            logger.warning("installation_not_loaded", error=str(error))
            identifier, peers = self._files.read_system_identifier(), self._settings.list_peers()
            if fetched := await fetch_installation(
                identifier, len(peers), self._probe_peers, has_file_changed
            ):
                self._store_installation(fetched)
            elif has_file_changed():
                await self.load_installation()
            else:
                raise
        else:
            self._installation = self._requested_installation = installation

    def check_health(self) -> None:
        if (
            problem := self._disk_probe.get_problem()
            or self._watchdog.get_problem()
            or self._problem
        ):
            raise UnavailableError(problem)

    async def report_status(self, request: ProbeInstance) -> InstanceStatus:
        if request.sender:
            self._replacements.add_address(request.sender)
        return await self._read_status()

    async def _read_status(self) -> InstanceStatus:
        installation, system_identifier = self._installation, self._files.read_system_identifier()
        wal = await self._wal_reader.read_state() if system_identifier else None
        self._was_verified |= bool(wal and wal.is_verified)
        if wal and wal.is_verified and wal.is_streaming:
            await self._admission.admit_clients()
        status = InstanceStatus(
            installation,
            system_identifier,
            wal,
            self._may_be_primary(),
            self._is_damaged(),
            copy_source=None if system_identifier else self._files.read_copy_source(),
            is_only_copy=self._files.only_copy_marker.exists(),
            awaits_follower=self._guard is not None and self._guard.awaits_follower,
            has_unlogged_data=self._files.unlogged.are_current(wal),
            tablespace_identities=self._identify_tablespaces(),
            torn_wal_end=self._guard.torn_wal_end if self._guard else None,
            has_responsive_disk=self._disk_probe.is_responsive,
            was_force_promoted=self._guard is not None and self._guard.was_force_promoted,
        )
        if status.awaits_follower and not status.is_ready:
            self._problem = "it keeps its data until another standby has followed the primary"
        elif wal is None:
            problem = self._guard.tablespace_problem if self._guard else None
            self._problem = problem or "PostgreSQL does not accept connections"
        else:
            self._problem = None if status.is_ready else "this standby has not caught up"
        return status

    def _may_be_primary(self) -> bool:
        is_running, is_standby = (
            (self._pgdata / name).exists() for name in ("postmaster.pid", "standby.signal")
        )
        return is_running and not is_standby

    def _identify_tablespaces(self) -> frozenset[str]:
        with contextlib.suppress(FileNotFoundError):  # One is being dropped.
            return frozenset(map(identify_directory, self._files.tablespaces.list_directories()))
        return frozenset()

    def _is_damaged(self) -> bool:
        if self._files.read_system_identifier():
            return self._guard is not None and self._guard.is_damaged
        return not self._files.is_empty and not self._files.is_incomplete

    async def choose_ended_incarnation(self, request: ChooseEndedIncarnation) -> int:
        current = self._installation.ended_incarnation
        if current >= request.incarnation and self._files.read_system_identifier():
            with contextlib.suppress(UnavailableError):  # The other instances decide.
                return current + (await self._wal_reader.read_incarnation() == request.incarnation)
        return max(current, request.incarnation)

    async def reinstall(self, request: ReinstallInstance) -> InstanceStatus:
        """The status is not ready until the old files are deleted."""
        installation = request.installation
        if self._is_new_installation(installation):
            find_server_directory(installation.major_version)
            await self._check_incarnation(request.incarnation or installation.ended_incarnation)
            self._request_installation(installation)
        status = await self._read_status()
        return status if self._eraser.is_finished else msgspec.structs.replace(status, wal=None)

    async def _check_incarnation(self, ended_incarnation: int) -> None:
        """A later incarnation may have tenants, whatever installation.json says."""
        if not self._files.read_system_identifier():
            return
        try:
            incarnation = await self._wal_reader.read_incarnation()
        except UnavailableError:
            # An instance that cannot start relies on the checks of all the others.
            erased_count = sum(
                peer.is_empty and peer.installation.ended_incarnation == ended_incarnation
                for peer in (await self._probe_peers()).values()
            )
            if erased_count < max(len(self._settings.list_peers()), 1):
                raise
            return
        if incarnation > ended_incarnation:
            raise RefusedError(
                f"{self._settings.name} has {incarnation=}, "
                f"so the rebuild with {ended_incarnation=} is over"
            )

    def _is_new_installation(self, installation: Installation) -> bool:
        current = self._requested_installation
        is_outdated = installation.ended_incarnation < current.ended_incarnation
        return not is_outdated and not current.satisfies_request(installation)

    def _request_installation(self, installation: Installation) -> None:
        if self._is_new_installation(installation):
            self._requested_installation = installation
            self._restart_instance()

    def _restart_instance(self, stops_immediately: bool = True) -> None:
        if self._task and not self._task.cancelling():
            self._directory.stops_immediately = stops_immediately
            self._task.cancel()

    async def run(self) -> None:
        """Run until the child process exits by itself."""
        for path in self._directory.path.glob("diverged-*"):
            self._move_to_removed_directory(path)
        self._eraser.resume_erasures()
        monitors = self._watchdog.run(), self._disk_probe.run(), self._disk_watchdog.run()
        tasks = [asyncio.create_task(monitor) for monitor in monitors]
        try:
            await self._run_with_restarts()
        finally:
            await cancel_tasks(*tasks)

    async def _run_with_restarts(self) -> None:
        while True:
            self._task = asyncio.create_task(self._run_instance())
            try:
                return await self._task
            except asyncio.CancelledError:
                if (task := asyncio.current_task()) and task.cancelling():
                    raise
            self._directory.stops_immediately = False
            if self._requested_installation != self._installation:
                self._erase_data(self._requested_installation, None)

    def _erase_data(self, installation: Installation, source: CopySource | None) -> None:
        (self._directory.path / FORCE_FILE_NAME).unlink(missing_ok=True)
        self._files.store_copy_source(source)
        self._files.only_copy_marker.unlink(missing_ok=True)
        self._files.tablespaces.mark_erasable(self._files.tablespaces.list_directories())
        self._files.unlogged.discard_files()
        self._eraser.start_erasure(self._pgdata)
        self._files.has_invalid_control_file = False
        self._files.remove_marker()
        self._guard, self._needs_clone = None, False
        self._store_installation(installation)

    def _move_to_removed_directory(self, path: Path) -> None:
        """Version 0.1.0 kept superseded data in the data directory, outside the file budget."""
        removed_directory = Path(self._settings.removed_directory)
        create_directory(removed_directory)
        shutil.move(path, removed_directory / f"{self._settings.name}.{path.name}")

    def _store_installation(self, installation: Installation) -> None:
        write_service_file(self._installation_file, msgspec.json.encode(installation).decode())
        self._installation = self._requested_installation = installation

    def _get_password(self) -> str:
        return self._context.get_credentials().passwords[SUPERUSER_ROLE]

    def _read_version(self) -> int:
        return int((self._pgdata / "PG_VERSION").read_text())

    async def _run_instance(self) -> None:
        await self._disk_watchdog.wait_for_disk()
        get_time = asyncio.get_running_loop().time
        rejoin_time = get_time() + REJOIN_DELAY_SECONDS
        await erase_tablespaces(self._files, self._probe_peers)
        if self._settings.list_peers() and self._files.read_system_identifier():
            # The system identifier itself may be wrong, and Patroni would then find no leader.
            self._files.has_invalid_control_file = await asyncio.to_thread(
                has_invalid_checksum, self._pgdata, find_server_directory(self._read_version())
            )
        while not (system_identifier := await self._prepare_data(get_time() > rejoin_time)):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        major_version = self._installation.major_version
        if self._pgdata.exists():
            major_version = self._read_version()
        # An empty peer learns the version from this instance's status.
        self._installation = Installation(self._installation.ended_incarnation, major_version)
        self._requested_installation = self._installation
        programs = find_server_directory(major_version)
        parameters = build_parameters(self._settings, self._directory)
        self._admission.reset_contents()
        replace_stale_pid(self._pgdata)
        stamps = TablespaceStamps(
            self._files, format_stamp_owner(self._settings.name, system_identifier)
        )
        if self._settings.patroni is None:
            if problem := await asyncio.to_thread(stamps.advance_counters):
                raise RefusedError(problem)
            async with self._stamp_tablespaces(stamps):
                return await self._run_postgres(programs, parameters)
        # Patroni would only log an invalid setting, and run without it.
        argv = [programs / "postgres", "-C", "port", "-D", "/", "--config-file=/dev/null"]
        await self._directory.run_child([*argv, *format_flags(parameters)])
        if self._needs_crash_recovery and self._files.read_system_identifier():
            await run_crash_recovery(self._directory, self._files, programs)
        self._needs_crash_recovery = False
        patroni = Patroni(
            self._settings,
            self._settings.patroni,
            self._context,
            self._directory,
            system_identifier,
        )
        self._disk_watchdog.patroni = patroni
        self._guard = DataGuard(
            self._settings, self._files, self._wal_reader, self._probe_peers, programs, stamps
        )
        replica = PatroniReplica(
            self._settings,
            patroni,
            self._wal_reader,
            self._admission,
            self._guard,
            self._read_status,
            self._probe_peers,
            parameters.get("synchronous_standby_names", ""),
        )
        async with (
            self._stamp_tablespaces(stamps),
            replica.serve_approvals() as socket_name,
            self._run_monitor(replica),
        ):
            return await patroni.run(programs, parameters, socket_name)

    async def _run_postgres(self, programs: Path, parameters: dict[str, str]) -> None:
        host, port = self._context.get_listen_address(self._settings.get_own_address().sql_address)
        flags = format_flags({"listen_addresses": host, "port": str(port), **parameters})
        argv = [programs / "postgres", "-D", self._directory.child_path / "pgdata", *flags]
        async with self._run_monitor(None):
            await self._directory.run_child(argv, signal.SIGINT)

    @contextlib.asynccontextmanager
    async def _stamp_tablespaces(self, stamps: TablespaceStamps) -> AsyncIterator[None]:
        task = asyncio.create_task(self._monitor_tablespaces(stamps))
        try:
            yield
        finally:
            await cancel_tasks(task)
            with contextlib.suppress(OSError):  # This one covers the shutdown's checkpoint.
                await asyncio.to_thread(stamps.advance_counters)

    async def _monitor_tablespaces(self, stamps: TablespaceStamps) -> None:
        """Stop PostgreSQL if a disk is replaced while it runs."""
        was_current = False
        while True:
            try:
                problem = await asyncio.to_thread(stamps.advance_counters)
                if problem and was_current and (self._pgdata / "postmaster.pid").exists():
                    logger.warning("tablespace_was_replaced", problem=problem)
                    self._restart_instance()
                was_current = problem is None
            except Exception:
                logger.exception("tablespace_monitor_failed")
            await asyncio.sleep(STAMP_INTERVAL_SECONDS)

    @contextlib.asynccontextmanager
    async def _run_monitor(self, replica: PatroniReplica | None) -> AsyncIterator[None]:
        monitors = [self._monitor_instance(replica)]
        if replica:
            monitors += [self._store_flush_positions(), self._sync_flush_positions()]
        tasks = [asyncio.create_task(monitor) for monitor in monitors]
        try:
            yield
        finally:
            await cancel_tasks(*tasks)
            self._wal_reader.close()

    async def _store_flush_positions(self) -> None:
        """This is its own task, because the monitor waits for peers that do not answer."""
        while True:
            interval_seconds = POLL_INTERVAL_SECONDS
            try:
                if self._may_be_primary():
                    interval_seconds = READY_POLL_INTERVAL_SECONDS
                    if (wal := await self._wal_reader.read_state()) and wal.is_primary:
                        await asyncio.to_thread(self._files.store_flush_position, *wal.position)
                        self._has_new_flush_position.set()
            except Exception:
                logger.exception("flush_position_not_stored")
            await asyncio.sleep(interval_seconds)

    async def _sync_flush_positions(self) -> None:
        """This is its own task, so that a slow disk does not delay the next write."""
        while True:
            await self._has_new_flush_position.wait()
            self._has_new_flush_position.clear()
            await asyncio.to_thread(self._files.sync_flush_position)

    async def _monitor_instance(self, replica: PatroniReplica | None) -> None:
        while True:
            interval_seconds = READY_POLL_INTERVAL_SECONDS
            try:
                status = await self._read_status()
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
        peers = {} if status.is_ready and not status.may_be_primary else await self._probe_peers()
        if status.is_only_copy and any(peer.system_identifier for peer in peers.values()):
            self._files.only_copy_marker.unlink(missing_ok=True)
        if not status.is_ready and (installation := self._find_missed_installation(peers)):
            find_server_directory(installation.major_version)
            self._request_installation(installation)
        elif self._files.has_interrupted_copy():
            logger.warning("copy_is_incomplete")
            self._restart_instance()
        elif await replica.is_superseded_leader(status, peers):
            logger.warning("primary_is_superseded")
            os.kill(int((self._pgdata / "postmaster.pid").read_text().split()[0]), signal.SIGQUIT)
        elif replica.needs_crash_recovery(status, peers):
            logger.warning("standby_needs_crash_recovery")
            self._needs_crash_recovery = True
            self._restart_instance(stops_immediately=False)  # `pg_control` gets its timeline.
        elif await replica.is_kept_stopped(status, peers):
            logger.warning("standby_is_kept_stopped")
            self._restart_instance(stops_immediately=False)
        elif await replica.needs_new_password(status, peers):
            logger.warning("standby_missed_password_change")
            self._restart_instance(stops_immediately=False)
        elif await replica.repair_standby(status, peers):
            self._needs_clone = True
            self._restart_instance()

    def _find_missed_installation(self, peers: PeerStatuses) -> Installation | None:
        """A server is initialized only once every instance is empty. So if a majority, or the
        only peer, runs a later installation, this disk is from before that rebuild.
        """
        installations = [
            peer.installation
            for peer in peers.values()
            if peer.installation.ended_incarnation > self._installation.ended_incarnation
            if peer.is_ready and peer.system_identifier != self._files.read_system_identifier()
        ]
        count = len(self._settings.instances)
        has_quorum = len(installations) >= min(count // 2 + 1, count - 1)
        return installations[0] if has_quorum else None

    async def _probe_peers(self) -> PeerStatuses:
        """Return one status for each name. A replacement counts if the known address is silent."""
        peers, network = self._settings.list_peers(), self._context.environment.network
        peers = [*self._replacements.list_addresses(peers), *peers]
        request = ProbeInstance(None if self._was_verified else self._settings.get_own_address())
        replies = await asyncio.gather(
            *(network.call(p.rpc_address, request, PROBE_TIMEOUT_SECONDS) for p in peers),
            return_exceptions=True,
        )
        statuses = {
            peer.name: (peer, reply)
            for peer, reply in zip(peers, replies, strict=True)
            if isinstance(reply, InstanceStatus)
        }
        return dict(statuses.values())

    async def _prepare_data(self, may_rejoin: bool) -> int | None:
        """Return the server's system identifier, or None if it is not known yet.

        Patroni clones a standby, whose files are erased only here, with PostgreSQL stopped and
        after a new probe. An empty server is initialized only if no instance has data.
        """
        system_identifier = self._files.read_system_identifier()
        if system_identifier and not self._needs_clone:
            return system_identifier
        peers = await self._probe_peers()
        statuses = peers.values()
        timeline, count = self._files.read_newest_timeline(), len(self._settings.instances)
        for status in statuses:
            is_expected = status.installation.satisfies_request(self._installation) or (
                status.installation.ended_incarnation > self._installation.ended_incarnation
            )
            if (is_expected or may_rejoin) and has_all_commits(status, timeline, statuses, count):
                source = self._choose_copy_source(status.installation, peers)
                self._erase_data(status.installation, source)
                return status.system_identifier
        self._needs_clone = False
        if system_identifier:
            return system_identifier
        first, *others = self._settings.instances
        empty_peer_count = sum(status.is_empty for status in statuses)
        if first.name == self._settings.name and empty_peer_count == len(others):
            if self._pgdata.exists():
                raise RefusedError(
                    f"{self._pgdata} has no valid global/pg_control: restore or remove it"
                )
            await self._initialize_data()
        return self._files.read_system_identifier()

    def _choose_copy_source(
        self, installation: Installation, peers: PeerStatuses
    ) -> CopySource | None:
        """A superseded primary that still runs must not lower the stored position."""
        source = find_copy_source(peers)
        if source and installation.satisfies_request(self._installation):
            with contextlib.suppress(InvalidRequestError):  # `source` replaces a corrupt file.
                stored = self._files.read_copy_source()
                if stored and stored.position > source.position:
                    return stored
        return source or self._files.read_copy_source()

    async def _initialize_data(self) -> None:
        staging, password_file = self._directory.path / "staging", self._directory.path / "password"
        await asyncio.to_thread(shutil.rmtree, staging, ignore_errors=True)
        write_service_file(password_file, self._get_password())
        argv = [
            find_server_directory(self._installation.major_version) / "initdb",
            f"--pgdata={self._directory.child_path / staging.name}",
            f"--username={SUPERUSER_ROLE}",
            f"--pwfile={self._directory.child_path / password_file.name}",
            *("--auth=scram-sha-256", "--encoding=UTF8", "--locale=C.UTF-8", "--no-instructions"),
        ]
        try:
            await self._directory.run_child(argv, variables={"TZ": "UTC"})
        finally:
            password_file.unlink()
        self._files.remove_marker()
        if self._settings.list_peers():
            write_service_file(self._files.only_copy_marker, "")
        staging.rename(self._pgdata)
        sync_directory(self._directory.path)
