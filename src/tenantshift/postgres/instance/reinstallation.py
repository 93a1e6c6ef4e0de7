"""Decides when a rebuild replaces an instance's installation."""

import contextlib
from collections.abc import Awaitable, Callable

import msgspec

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.installation_store import InstallationStore
from tenantshift.postgres.instance.settings import (
    ChooseEndedIncarnation,
    Installation,
    InstanceSettings,
    InstanceStatus,
    PeerStatuses,
    ReinstallInstance,
)
from tenantshift.postgres.instance.wal_reader import WalReader
from tenantshift.postgres.sql.programs import find_server_directory
from tenantshift.protocol.errors import RefusedError, UnavailableError


class Reinstaller:
    """`restart_instance` erases the data if the requested installation is not the current one."""

    def __init__(
        self,
        settings: InstanceSettings,
        files: DataFiles,
        installations: InstallationStore,
        wal_reader: WalReader,
        read_status: Callable[[], Awaitable[InstanceStatus]],
        probe_peers: Callable[[], Awaitable[PeerStatuses]],
        restart_instance: Callable[[], None],
    ) -> None:
        self._settings = settings
        self._files = files
        self._installations = installations
        self._wal_reader = wal_reader
        self._read_status = read_status
        self._probe_peers = probe_peers
        self._restart_instance = restart_instance

    async def choose_ended_incarnation(self, request: ChooseEndedIncarnation) -> int:
        current = self._installations.current.ended_incarnation
        if current >= request.incarnation and self._files.read_system_identifier():
            with contextlib.suppress(UnavailableError):  # The other instances decide.
                return current + (await self._wal_reader.read_incarnation() == request.incarnation)
        return max(current, request.incarnation)

    async def reinstall(self, request: ReinstallInstance) -> InstanceStatus:
        """The status is not ready until the old files are deleted."""
        installation = request.installation
        if self._is_new_installation(installation):
            find_server_directory(installation.major_version)
            await self._check_incarnation(request)
            self.request_installation(installation)
        if installation.initializer == self._settings.name:
            self._installations.quorum_installation = installation
        status = await self._read_status()
        return (
            status if self._files.eraser.is_finished else msgspec.structs.replace(status, wal=None)
        )

    async def _check_incarnation(self, request: ReinstallInstance) -> None:
        """A later incarnation may have tenants, whatever installation.json says."""
        number = request.installation.ended_incarnation
        ended_incarnation = request.incarnation or number
        if not self._files.read_system_identifier():
            return
        try:
            incarnation = await self._wal_reader.read_incarnation()
        except UnavailableError:
            # An instance that cannot start relies on the checks of all the others.
            erased_count = sum(
                peer.is_empty and peer.installation.ended_incarnation == number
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
        current = self._installations.requested
        is_outdated = installation.ended_incarnation < current.ended_incarnation
        return not is_outdated and not current.satisfies_request(installation)

    def request_installation(self, installation: Installation) -> None:
        if self._is_new_installation(installation):
            self._installations.requested = installation
            self._restart_instance()

    def find_missed_installation(self, peers: PeerStatuses) -> Installation | None:
        """If a majority, or the only peer, runs a later installation, this disk is from before
        that rebuild. It is an old one, or its instance was absent.
        """
        installations = [
            peer.installation
            for peer in peers.values()
            if peer.installation.ended_incarnation > self._installations.current.ended_incarnation
            if peer.is_ready and peer.system_identifier != self._files.read_system_identifier()
        ]
        count = len(self._settings.instances)
        has_quorum = len(installations) >= min(count // 2 + 1, count - 1)
        return installations[0] if has_quorum else None
