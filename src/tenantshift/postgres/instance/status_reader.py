"""Answers the requests for an instance's status, health and unchecked WAL."""

import asyncio
import contextlib

from tenantshift.postgres.instance.admission import AdmissionFile
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.data_guard import DataGuard
from tenantshift.postgres.instance.disk_watchdog import DiskProbe
from tenantshift.postgres.instance.installation_store import InstallationStore
from tenantshift.postgres.instance.peers import PeerClient
from tenantshift.postgres.instance.settings import (
    InstanceStatus,
    ProbeInstance,
    ReadUncheckedWal,
    UncheckedWal,
)
from tenantshift.postgres.instance.sync_markers import SyncMarkerStore
from tenantshift.postgres.instance.tablespaces import identify_directory
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.protocol.errors import UnavailableError


class StatusReader:
    def __init__(
        self,
        files: DataFiles,
        installations: InstallationStore,
        peers: PeerClient,
        wal_reader: WalReader,
        admission: AdmissionFile,
        disk_probe: DiskProbe,
        sync_markers: SyncMarkerStore,
    ) -> None:
        self.guard: DataGuard | None = None
        """The guard of the running Patroni, or None before its start and on a single instance."""
        self.problem: str | None = "PostgreSQL has not started"
        self.lost_primary_name: str | None = None
        self._files = files
        self._installations = installations
        self._peers = peers
        self._wal_reader = wal_reader
        self._admission = admission
        self._disk_probe = disk_probe
        self._sync_markers = sync_markers
        self._repair_problem: str | None = None

    def report_repair(self, problem: str) -> None:
        """Report what a clone is for, or why it cannot begin, until the instance is ready."""
        self.problem = self._repair_problem = problem

    async def report_status(self, request: ProbeInstance) -> InstanceStatus:
        if request.sender:
            self._peers.replacements.add_address(request.sender)
        return await self.read_status()

    async def report_wal(self, request: ReadUncheckedWal) -> bytes:
        """The value is checked after the read too, because a rewind may have begun meanwhile."""
        wal, guard = request.wal, self.guard
        is_in_range = wal.start_lsn <= request.lsn < wal.end_lsn
        if guard and is_in_range and self._get_unchecked_wal()[0] == wal:
            wal_files = await guard.open_wal_files()
            with contextlib.suppress(FileNotFoundError):
                data = await asyncio.to_thread(wal_files.read_bytes, wal, request.lsn)
                if data and self.guard is guard and self._get_unchecked_wal()[0] == wal:
                    return data
        raise UnavailableError(f"this instance does not have lsn={request.lsn} of {wal}")

    async def read_status(self) -> InstanceStatus:
        """Also admit the clients of a standby that has caught up."""
        files, installation = self._files, self._installations.current
        system_identifier = files.read_system_identifier()
        wal = await self._wal_reader.read_state() if system_identifier else None
        if wal and wal.is_verified:
            self._peers.announces_address = False
            if wal.is_streaming:
                await self._admission.admit_clients()
        unchecked_wal, upstreams = self._get_unchecked_wal()
        status = InstanceStatus(
            installation,
            system_identifier,
            wal,
            self._may_be_primary(),
            self._is_damaged(),
            copy_source=None if system_identifier else files.read_copy_source(),
            is_only_copy=files.only_copy_marker.exists(),
            has_previous_data=files.previous_pgdata.exists(),
            has_unlogged_data=files.unlogged.are_current(wal),
            tablespace_identities=self._identify_tablespaces(),
            unchecked_wal=None if wal else unchecked_wal,
            unchecked_wal_upstreams=upstreams,
            has_responsive_disk=self._disk_probe.is_responsive,
            sync_marker=self._sync_markers.latest,
            lost_primary_name=self.lost_primary_name,
        )
        if status.is_ready:
            self.problem = self._repair_problem = None
        else:
            self.problem = self._describe_problem(status)
        return status

    def _get_unchecked_wal(self) -> tuple[UncheckedWal | None, frozenset[str]]:
        """Return that WAL, and the addresses from which this instance requests more."""
        if (guard := self.guard) is None:
            return None, frozenset()
        if not guard.is_damaged and (standby := guard.offline_reader.get_inconsistent_standby()):
            return standby
        return guard.unchecked_wal, frozenset()

    def _describe_problem(self, status: InstanceStatus) -> str:
        if problem := (self.guard and self.guard.tablespace_problem) or self._repair_problem:
            return problem
        if status.wal:
            return "this standby has not caught up"
        if status.is_damaged:
            return (
                "it crashed as the primary, and needs another primary to check its data against. "
                "Next: start the absent instances, even empty"
            )
        return "PostgreSQL does not accept connections. Next: if that lasts, read its log"

    def _may_be_primary(self) -> bool:
        is_running, is_standby = (
            (self._files.pgdata / name).exists() for name in ("postmaster.pid", "standby.signal")
        )
        return is_running and not is_standby

    def _identify_tablespaces(self) -> frozenset[str]:
        with contextlib.suppress(FileNotFoundError):  # One is being dropped.
            return frozenset(map(identify_directory, self._files.tablespaces.list_directories()))
        return frozenset()

    def _is_damaged(self) -> bool:
        if self._files.read_system_identifier():
            return self.guard is not None and self.guard.is_damaged
        return not self._files.is_empty and not self._files.is_incomplete
