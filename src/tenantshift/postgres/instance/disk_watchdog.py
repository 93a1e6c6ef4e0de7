"""Detects a disk that completes no write, and ends a leader on it so that a standby is promoted.

Patroni renews the leader lock without that disk. A process in such a write cannot exit, but after
SIGKILL it runs no more code. So for the other instances, this is a crash of the primary.
"""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import psutil
import structlog

from tenantshift.postgres.instance.patroni import Patroni
from tenantshift.postgres.instance.promotion import can_replace_leader
from tenantshift.postgres.instance.settings import InstanceSettings, PeerStatuses
from tenantshift.postgres.instance.wal_reader import WalReader

SAMPLE_INTERVAL_SECONDS = 1.0
SLOW_SAMPLE_COUNT = 10
"""Samples during one write. Unlike a duration, they exclude a pause of the whole host."""
HUNG_SAMPLE_COUNT = 30
MIN_WAL_STALL_SECONDS = 20.0
SLOW_DISK_EXCLUSION_SECONDS = 600.0
"""For this long after a slow write, no leader is ended in favour of that instance."""

logger = structlog.get_logger()


class DiskProbe:
    """Overwrites one sector of `directory` for each sample, which needs no free space."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / "disk-probe"
        self._slow_time = -math.inf
        self.sample_count = 0
        """How many samples the current write has lasted."""

    @property
    def is_responsive(self) -> bool:
        return time.monotonic() - self._slow_time > SLOW_DISK_EXCLUSION_SECONDS

    def get_problem(self) -> str | None:
        if self.sample_count < SLOW_SAMPLE_COUNT:
            return None
        seconds = self.sample_count * SAMPLE_INTERVAL_SECONDS
        return f"the disk of {self._path.parent} has not completed a write for {seconds:.0f} s"

    async def run(self) -> None:
        while True:
            write = asyncio.create_task(asyncio.to_thread(self._write_sector))
            while (await asyncio.wait([write], timeout=SAMPLE_INTERVAL_SECONDS))[1]:
                self.sample_count += 1
                if self.sample_count >= SLOW_SAMPLE_COUNT:
                    self._slow_time = time.monotonic()
            self.sample_count = 0
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)

    def _write_sector(self) -> None:
        """PostgreSQL itself exits if its WAL gets an error."""
        flags = os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW | os.O_DSYNC
        with contextlib.suppress(OSError), open(os.open(self._path, flags, 0o600), "wb") as file:
            file.write(b"\n")


class DiskWatchdog:
    def __init__(
        self,
        settings: InstanceSettings,
        probe: DiskProbe,
        wal_reader: WalReader,
        probe_peers: Callable[[], Awaitable[PeerStatuses]],
        restart_instance: Callable[[], None],
    ) -> None:
        self.patroni: Patroni | None = None
        self._settings = settings
        self._probe = probe
        self._wal_reader = wal_reader
        self._probe_peers = probe_peers
        self._restart_instance = restart_instance
        self._killed_processes: list[psutil.Process] = []

    async def run(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
            try:
                if (patroni := self.patroni) and await self._should_end_leader(patroni):
                    await self._end_leader(patroni)
            except Exception:
                logger.exception("disk_watchdog_failed")

    async def wait_for_disk(self) -> None:
        """Call this before a start, whose writes would block the event loop."""
        while self._probe.get_problem() or any(map(_is_alive, self._killed_processes)):
            await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
        self._killed_processes = []

    async def _should_end_leader(self, patroni: Patroni) -> bool:
        if not self._probe.get_problem():
            return False
        await self._wal_reader.read_state()  # It updates `position_since`.
        if not self._is_hung() or not await patroni.store.can_release_leader_lock():
            return False
        peers = await self._probe_peers()
        members = [p for p in peers.values() if p.system_identifier == patroni.system_identifier]
        await self._wal_reader.read_state()
        return self._is_hung() and can_replace_leader(members, len(self._settings.instances))

    def _is_hung(self) -> bool:
        """A busy disk can starve the probe while PostgreSQL still flushes its WAL."""
        stall_seconds = asyncio.get_running_loop().time() - self._wal_reader.position_since
        is_wal_stalled = stall_seconds > MIN_WAL_STALL_SECONDS
        return is_wal_stalled and self._probe.sample_count >= HUNG_SAMPLE_COUNT

    async def _end_leader(self, patroni: Patroni) -> None:
        """The postmaster would write its lock file before it forwards a signal to its children."""
        self.patroni = None
        self._restart_instance()
        for reaper in psutil.Process().children():
            with contextlib.suppress(psutil.NoSuchProcess):
                self._killed_processes += reaper.children(recursive=True)
        for process in self._killed_processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        await patroni.store.release_leader_lock()
        logger.warning("leader_disk_hangs")  # This is last, because the log can be on that disk.


def _is_alive(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False
