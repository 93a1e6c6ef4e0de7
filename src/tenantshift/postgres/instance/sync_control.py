"""Turns an instance's `fsync` off for an agent, and later syncs all its files at once.

See journal/design/unsynced-staging.md.
"""

import asyncio
import contextlib
import ctypes
import os
import time
from collections.abc import Awaitable, Callable

import structlog

from tenantshift.handoff.jobs import Jobs
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.pid_file import is_postmaster_running
from tenantshift.postgres.instance.settings import InstanceSettings, InstanceStatus, PeerStatuses
from tenantshift.postgres.instance.sync_markers import SyncMarkerStore
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.sql.wal_positions import format_lsn
from tenantshift.postgres.state.ledger_store import read_identity, read_ledger
from tenantshift.postgres.state.sync_phases import OPEN_PHASE_SETTING, AdvanceSyncPhase, SyncPhase
from tenantshift.protocol.errors import InvalidRequestError, RefusedError, UnavailableError
from tenantshift.protocol.failpoints import reach_task_failpoint
from tenantshift.protocol.types import SyncState

REPLY_WAIT_SECONDS = 2.0
POLL_INTERVAL_SECONDS = 0.01
WAIT_TIMEOUT_SECONDS = 10.0
MONITOR_INTERVAL_SECONDS = 0.2

_PHASE_QUERY = f"SELECT current_setting('{OPEN_PHASE_SETTING}', true)"
# With `open_datasync`, a WAL segment that was opened without O_DSYNC would stay so.
_OBSTACLE_QUERY = """
SELECT min(obstacle) FROM (
    SELECT 'the setting ' || name || ' = ' || setting FROM pg_settings
    WHERE name = 'fsync' AND source <> 'default'
        OR name = 'wal_sync_method' AND setting NOT IN ('fdatasync', 'fsync')
    UNION ALL SELECT 'the worker ' || backend_type || ', which may never reload its settings'
    FROM pg_stat_activity WHERE wait_event_type = 'Extension' AND client_port IS NULL
) obstacles(obstacle)
"""
# A process that waits in its main loop handles a pending SIGHUP before it writes again.
_BUSY_PROCESSES_QUERY = """
SELECT pid, backend_type FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND (
    wait_event_type = 'Activity' OR wait_event = 'ClientRead' AND starts_with(state, 'idle')
    OR backend_type = 'walsender' AND datname IS NULL) IS NOT TRUE
"""

# A backup that began earlier can replay the copy of a template's files, and miss that template.
_END_BACKUPS = "SELECT pg_terminate_backend(pid) FROM pg_stat_progress_basebackup"

logger = structlog.get_logger()


def _sync_file_system(descriptor: int) -> None:
    """Close `descriptor`. Raise `OSError` if a write has failed since its file was opened."""
    try:
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    finally:
        os.close(descriptor)


class SyncControl:
    def __init__(
        self,
        settings: InstanceSettings,
        files: DataFiles,
        markers: SyncMarkerStore,
        wal_reader: WalReader,
        read_status: Callable[[], Awaitable[InstanceStatus]],
        probe_peers: Callable[[], Awaitable[PeerStatuses]],
    ) -> None:
        self._settings = settings
        self._files = files
        self._markers = markers
        self._wal_reader = wal_reader
        self._read_status = read_status
        self._probe_peers = probe_peers
        self._jobs: Jobs | None = None  # only while the instance runs
        self._lock = asyncio.Lock()
        self._postmaster: list[bytes] | None = None  # that has run with `fsync` off
        self._descriptors: dict[int, int] = {}  # by device; opened before `fsync` is off

    async def monitor_instance(self, restart_instance: Callable[[], None]) -> None:
        """Accept requests, and restart the instance once its data is damaged or sealed."""
        self._jobs = jobs = Jobs()
        try:
            while self._markers.phase is not SyncPhase.SEALED and not self._is_damaged():
                await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
            restart_instance()
        finally:
            jobs.close()
            self._jobs = self._postmaster = None
            self._close_file_systems()

    def has_disabled_fsync(self) -> bool:
        """Return whether the running postmaster has had `fsync` off, and its phase is open."""
        return bool(self._postmaster and self._markers.phase and self._markers.phase.is_open)

    def _identify_postmaster(self) -> list[bytes] | None:
        """Return the PID, directory and start time of the running postmaster."""
        with contextlib.suppress(FileNotFoundError):
            if is_postmaster_running(self._files.pgdata):
                return (self._files.pgdata / "postmaster.pid").read_bytes().splitlines()[:3]
        return None

    def _is_damaged(self) -> bool:
        return self._markers.phase is SyncPhase.UNSYNCED and (
            self._postmaster is None or self._postmaster != self._identify_postmaster()
        )

    def _open_file_systems(self) -> None:
        files = self._files
        for path in (files.pgdata, files.wal_directory, *files.tablespaces.list_directories()):
            if (device := path.stat().st_dev) not in self._descriptors:
                self._descriptors[device] = os.open(path, os.O_DIRECTORY)

    def _close_file_systems(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    async def advance_phase(self, request: AdvanceSyncPhase) -> bool:
        """A transition that outlasts the reply continues, and is repeated without effect."""
        if (jobs := self._jobs) is None:
            raise UnavailableError(f"{self._settings.name} does not run")
        is_finished = asyncio.Event()

        async def run_transition() -> None:
            async with self._lock:
                await self._run_transition(request)
            is_finished.set()

        jobs.start(request, run_transition)
        await jobs.wait(REPLY_WAIT_SECONDS, request)
        return is_finished.is_set()

    async def _run_transition(self, request: AdvanceSyncPhase) -> None:
        self._check_intact()
        match request.phase:
            case SyncPhase.RECORDED:
                await self._record_state(request.incarnation)
            case SyncPhase.UNSYNCED:
                await self._disable_fsync(request.incarnation)
            case SyncPhase.SYNCED:
                await self._sync_files(request.checkpoint_lsn)
            case SyncPhase.DURABLE:
                await self._close_phase(request.incarnation)
            case _:
                raise InvalidRequestError(f"only a peer may request phase={request.phase}")

    def _check_intact(self) -> None:
        """Call this directly before storing a phase, because a peer can seal at any time."""
        if self._markers.phase is SyncPhase.SEALED or self._is_damaged():
            raise RefusedError("the server has restarted with fsync off, and will be erased")

    async def _record_state(self, incarnation: int) -> None:
        marker = self._markers.current
        if marker and marker.incarnation == incarnation and marker.phase.is_open:
            return
        if marker and (marker.phase.is_open or marker.incarnation >= incarnation):
            raise RefusedError(f"it is {marker.phase} in incarnation={marker.incarnation}")
        if not (await self._read_status()).is_ready:
            raise UnavailableError("it has not caught up")
        async with self._wal_reader.open_own_session() as session:
            if await session.fetch_value(_PHASE_QUERY) is None:
                raise RefusedError("an earlier release has initialized it")
            if obstacle := await session.fetch_value(_OBSTACLE_QUERY):
                raise RefusedError(f"it has {obstacle}")
            await _wait_for_unsynced_ledger(session, incarnation)
            self._check_intact()
            self._markers.store_marker(self._markers.build_marker(incarnation, SyncPhase.RECORDED))
            await self._apply_settings(session, SyncPhase.RECORDED)

    async def _disable_fsync(self, incarnation: int) -> None:
        peers = (await self._probe_peers()).values()
        markers = [self._markers.current, *(peer.sync_marker for peer in peers)]
        expected = [(incarnation, SyncPhase.RECORDED), (incarnation, SyncPhase.UNSYNCED)]
        count = sum(bool(m and (m.incarnation, m.phase) in expected) for m in markers)
        if count < len(self._settings.instances):
            raise RefusedError(f"only {count} instances have recorded {incarnation=}")
        if self._markers.phase is SyncPhase.RECORDED:
            async with self._wal_reader.open_own_session() as session:
                self._check_intact()
                if (postmaster := self._identify_postmaster()) is None:
                    raise UnavailableError("PostgreSQL does not run")
                self._postmaster = postmaster
                self._open_file_systems()
                self._markers.store_phase(SyncPhase.UNSYNCED)
                await self._apply_settings(session, SyncPhase.UNSYNCED)
            logger.info("fsync_is_off", incarnation=incarnation)

    async def _sync_files(self, checkpoint_lsn: int) -> None:
        if self._markers.phase is SyncPhase.UNSYNCED:
            async with self._wal_reader.open_own_session() as session:
                await _run_restartpoint(session, checkpoint_lsn)
                await session.execute(_END_BACKUPS)
                await self._apply_settings(session, SyncPhase.SYNCED)
                await _wait_for_busy_processes(session)
                await reach_task_failpoint("instance.before_syncfs")
                await self._sync_file_systems()
        if self._markers.phase in (SyncPhase.RECORDED, SyncPhase.UNSYNCED):
            self._check_intact()
            self._markers.store_phase(SyncPhase.SYNCED)

    async def _sync_file_systems(self) -> None:
        started_at = time.monotonic()
        self._open_file_systems()  # A tablespace may be new.
        try:
            for descriptor in list(self._descriptors.values()):
                await asyncio.to_thread(_sync_file_system, os.dup(descriptor))
        except OSError as error:
            self._postmaster = None  # The kernel has dropped a write, and reports that only once.
            raise RefusedError(f"syncfs has failed: {error}") from None
        logger.info("files_are_synced", seconds=round(time.monotonic() - started_at, 3))

    async def _close_phase(self, incarnation: int) -> None:
        """An instance without a marker stores one too, which fences a delayed `RECORDED`."""
        marker = self._markers.current
        if marker and marker.phase is SyncPhase.UNSYNCED:
            raise RefusedError("its files are not synced")
        if not marker or marker.phase.is_open or marker.incarnation < incarnation:
            incarnation = max(incarnation, marker.incarnation if marker else 0)
            self._markers.store_marker(self._markers.build_marker(incarnation, SyncPhase.DURABLE))
        self._close_file_systems()
        self._markers.write_settings(SyncPhase.DURABLE)
        await self._wal_reader.reload_configuration()

    async def _apply_settings(self, session: SqlSession, phase: SyncPhase) -> None:
        """Return once the postmaster has reloaded them, and has signalled all its children."""
        expected = self._markers.write_settings(phase)
        await session.execute("SELECT pg_reload_conf()")
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while True:  # The postmaster forks this session only after its whole signal handler.
            async with self._wal_reader.open_own_session() as new_session:
                if await new_session.fetch_value(_PHASE_QUERY) == expected:
                    return
            await _sleep_before(deadline, "PostgreSQL has not reloaded its configuration")


async def _sleep_before(deadline: float, problem: str) -> None:
    if time.monotonic() > deadline:
        raise UnavailableError(problem)
    await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _wait_for_unsynced_ledger(session: SqlSession, incarnation: int) -> None:
    """A replaced instance has no marker, so only its ledger fences a delayed request."""
    deadline = time.monotonic() + REPLY_WAIT_SECONDS
    while True:
        stored = await read_identity(session)
        if stored and stored.assignment.incarnation == incarnation:
            ledger, _ = await read_ledger(session)
            if ledger.state.sync_state is SyncState.UNSYNCED:
                return
        await _sleep_before(deadline, f"its ledger is not unsynced in {incarnation=}")


async def _run_restartpoint(session: SqlSession, checkpoint_lsn: int) -> None:
    """Discard a standby's queued sync requests, which it would later run beside live tenants."""
    query = "SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint WHERE pg_is_in_recovery()"
    deadline, replay_lsn = 0.0, None
    while rows := await session.fetch_rows(query):
        if rows[0][0] >= checkpoint_lsn:
            await session.execute("CHECKPOINT")
            return
        if rows[0][0] != replay_lsn:
            deadline, replay_lsn = time.monotonic() + WAIT_TIMEOUT_SECONDS, rows[0][0]
        await _sleep_before(deadline, f"it has not replayed lsn={format_lsn(checkpoint_lsn)}")


async def _wait_for_busy_processes(session: SqlSession) -> None:
    """A process keeps `fsync` off until its statement ends, also for the WAL that it flushes."""
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    busy = set(await session.fetch_rows(_BUSY_PROCESSES_QUERY))
    for pid, backend_type in busy:
        if backend_type == "autovacuum worker":
            await session.execute(f"SELECT pg_terminate_backend({pid})")
    while busy := busy.intersection(await session.fetch_rows(_BUSY_PROCESSES_QUERY)):
        pid, backend_type = min(busy)
        await _sleep_before(deadline, f"its {backend_type} with {pid=} has not turned fsync on")
