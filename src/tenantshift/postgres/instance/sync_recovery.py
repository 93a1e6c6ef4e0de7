"""Erases an instance whose PostgreSQL or host has restarted while `fsync` was off.

The supervisors decide this among themselves, because a power loss can also restart the catalog,
which then waits for this server. See journal/design/unsynced-staging.md.
"""

import asyncio
import contextlib
from collections.abc import Callable

import structlog
from msgspec.structs import replace

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.data_preparation import DataPreparation
from tenantshift.postgres.instance.installation_store import InstallationStore
from tenantshift.postgres.instance.peers import PeerClient
from tenantshift.postgres.instance.settings import Installation, InstanceSettings, InstanceStatus
from tenantshift.postgres.instance.sync_markers import SyncMarkerStore
from tenantshift.postgres.state.sync_phases import SealInstance, SyncMarker, SyncPhase
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.failpoints import reach_failpoint

POLL_INTERVAL_SECONDS = 0.2

logger = structlog.get_logger()


def has_sealed(peer: InstanceStatus, own: SyncMarker) -> bool:
    marker = peer.sync_marker
    return marker is not None and (marker.incarnation, marker.phase) == (own.incarnation, own.phase)


def has_outlived(peer: InstanceStatus, own: SyncMarker) -> bool:
    """Return whether `peer` shows that the disk with the sealed marker `own` is an old one."""
    marker = peer.sync_marker
    is_durable = marker is not None and marker.phase is SyncPhase.DURABLE
    return not has_sealed(peer, own) and (
        peer.installation.ended_incarnation >= own.next_ended_incarnation
        or (marker is not None and marker.incarnation + is_durable > own.incarnation)
    )


class SyncRecovery:
    def __init__(
        self,
        settings: InstanceSettings,
        files: DataFiles,
        installations: InstallationStore,
        markers: SyncMarkerStore,
        peers: PeerClient,
        preparation: DataPreparation,
        report_problem: Callable[[str], None],
    ) -> None:
        self._settings = settings
        self._files = files
        self._installations = installations
        self._markers = markers
        self._peers = peers
        self._preparation = preparation
        self._report_problem = report_problem

    async def seal_instance(self, request: SealInstance) -> None:
        """The sender reads the outcome from this instance's status."""
        own, sealed = self._markers.current, request.marker
        if own is None:
            ended_incarnation = self._installations.current.ended_incarnation
            has_data = not self._files.is_empty or self._files.previous_pgdata.exists()
            may_seal = not has_data and ended_incarnation < sealed.next_ended_incarnation
        else:
            may_seal = own.incarnation == sealed.incarnation and own.phase.is_open
        if may_seal:
            self._markers.store_marker(sealed)

    async def erase_damaged_data(self) -> None:
        """Call this before each start. It returns once PostgreSQL may use the data directory."""
        if self._markers.phase is SyncPhase.UNSYNCED:
            logger.warning("unsynced_data_is_damaged")
            self._markers.store_phase(SyncPhase.SEALED)
        while (marker := self._markers.current) and marker.phase is SyncPhase.SEALED:
            if not await self._try_erasure(marker):
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
        self._markers.write_settings(self._markers.phase)

    async def _try_erasure(self, marker: SyncMarker) -> bool:
        statuses = {p.name: status for p, status in (await self._peers.probe_peers()).items()}
        if any(has_outlived(status, marker) for status in statuses.values()):
            logger.warning("unsynced_data_is_old")
            self._preparation.erase_data(self._installations.current, None)
            self._markers.store_marker(replace(marker, phase=SyncPhase.DURABLE))
            return True
        if unsealed := [
            peer.name
            for peer in self._settings.list_peers()
            if peer.name not in statuses or not has_sealed(statuses[peer.name], marker)
        ]:
            self._report_problem(
                "the server has restarted with fsync off, and is erased once every instance "
                f"confirms that it holds only staged copies. Next: start {', '.join(unsealed)}; "
                "if it runs and holds no tenant, start it with an empty directory"
            )
            with contextlib.suppress(TenantshiftError):
                await self._peers.call_peers(SealInstance(marker))
            return False
        logger.warning("unsynced_data_is_erased", incarnation=marker.incarnation)
        reach_failpoint("instance.before_unsynced_erasure")
        installation = Installation(marker.next_ended_incarnation, marker.major_version)
        self._preparation.erase_data(installation, None)
        reach_failpoint("instance.after_unsynced_erasure")
        self._report_problem("it is being initialized, after a restart with fsync off. Next: wait")
        return True
