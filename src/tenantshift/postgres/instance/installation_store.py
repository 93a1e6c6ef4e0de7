"""Stores an instance's installation, and restores a corrupt installation.json from a peer."""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec
import structlog

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.settings import Installation, InstanceSettings, PeerStatuses
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.child_process import write_service_file
from tenantshift.runtime.stored_json import decode_stored_json

PROBE_INTERVAL_SECONDS = 2.0

logger = structlog.get_logger()


class InstallationStore:
    def __init__(
        self,
        settings: InstanceSettings,
        files: DataFiles,
        probe_peers: Callable[[], Awaitable[PeerStatuses]],
    ) -> None:
        self.current = Installation(0, settings.major_version)
        self.requested = self.current
        """The installation to reach. A reinstallation sets it before the data is erased."""
        self.quorum_installation: Installation | None = None
        """An installation that only a majority must accept. No old disk can restore this value."""
        self._settings = settings
        self._files = files
        self._path = files.directory / "installation.json"
        self._probe_peers = probe_peers

    async def load_installation(self) -> None:
        """Call this before serving requests, whose replies depend on the installation."""
        if not self._path.exists():
            return
        contents = self._path.read_bytes()
        try:
            self.current = self.requested = decode_stored_json(contents, Installation, self._path)
        except InvalidRequestError as error:
            logger.warning("installation_not_loaded", error=str(error))
            if fetched := await self._fetch_installation(contents):
                self.store_installation(fetched)
            elif self._path.read_bytes() != contents:
                await self.load_installation()
            else:
                raise

    def store_installation(self, installation: Installation) -> None:
        write_service_file(self._path, msgspec.json.encode(installation).decode())
        self.current = self.requested = installation

    async def _fetch_installation(self, corrupt_contents: bytes) -> Installation | None:
        """Wait for a peer with this system identifier, or return None once all have answered.

        Each installation has its own identifier, so data from before a rebuild matches no peer.
        The result is also None once an operator has replaced the file.
        """
        system_identifier = self._files.read_system_identifier()
        while system_identifier and self._path.read_bytes() == corrupt_contents:
            peers = await self._probe_peers()
            for status in peers.values():
                if status.system_identifier == system_identifier:
                    return status.installation
            if not (absent_count := len(self._settings.list_peers()) - len(peers)):
                break
            logger.warning("installation_waits_for_peers", absent_count=absent_count)
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        return None
