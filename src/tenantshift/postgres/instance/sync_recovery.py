"""Decides about the data of an instance that has restarted in an open sync phase.

The supervisors decide this among themselves, because a power loss can also restart the catalog,
which then waits for this server. See journal/design/unsynced-staging.md.
"""

import asyncio
import contextlib
from collections.abc import Callable, Collection
from enum import Enum, auto

import structlog
from msgspec.structs import replace

from tenantshift.postgres.instance.data_preparation import DataPreparation
from tenantshift.postgres.instance.installation_store import InstallationStore
from tenantshift.postgres.instance.peers import PeerClient
from tenantshift.postgres.instance.settings import Installation, InstanceSettings, InstanceStatus
from tenantshift.postgres.instance.status_reader import StatusReader
from tenantshift.postgres.instance.sync_markers import SyncMarkerStore
from tenantshift.postgres.state.sync_phases import SealInstance, SyncMarker, SyncPhase
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.failpoints import reach_failpoint

POLL_INTERVAL_SECONDS = 0.2
REQUEST_TIMEOUT_SECONDS = 1.0
MONITOR_INTERVAL_SECONDS = 1.0
MAX_ABSENCE_SECONDS = 15.0
"""After this time, a server with `fsync` off is erased, so that it no longer needs that peer."""

logger = structlog.get_logger()


class SealVerdict(Enum):
    UNDECIDED = auto()
    ERASE_SERVER = auto()
    KEEP_SERVER = auto()  # Only an instance with damaged data is erased, and then cloned.


def has_sealed(status: InstanceStatus, sealed: SyncMarker) -> bool:
    marker = status.sync_marker
    return bool(marker and (marker.incarnation, marker.phase) == (sealed.incarnation, sealed.phase))


def may_seal(status: InstanceStatus, sealed: SyncMarker) -> bool:
    """Return whether the instance certainly has nothing irreplaceable, and is not sealed yet."""
    marker = status.sync_marker
    if _is_reinstalled(status, sealed):
        return False
    if marker is None or marker.incarnation < sealed.incarnation:
        return status.is_empty
    return marker.incarnation == sealed.incarnation and marker.phase.is_open


def judge_seal(
    own: SyncMarker, peers: Collection[InstanceStatus], peer_count: int, is_current: bool = False
) -> SealVerdict:
    """A peer that cannot seal may have tenants, because the disk with `own` can be an old one.

    `is_current` excludes that: the instance has run from step `unsynced` until its seal. The server
    then never became durable, so a majority suffices.
    """
    sealed = [peer for peer in peers if has_sealed(peer, own)]
    if not all(has_sealed(peer, own) or may_seal(peer, own) for peer in peers):
        return SealVerdict.KEEP_SERVER
    if any(_is_reinstalled(peer, own) for peer in sealed):
        return SealVerdict.ERASE_SERVER
    if len(sealed) < ((peer_count + 1) // 2 if is_current else peer_count):
        return SealVerdict.UNDECIDED
    markers = filter(None, [own, *(peer.sync_marker for peer in sealed)])
    if any(marker.is_damaged for marker in markers):
        return SealVerdict.ERASE_SERVER
    return SealVerdict.KEEP_SERVER


def _is_reinstalled(status: InstanceStatus, marker: SyncMarker) -> bool:
    return status.installation.ended_incarnation >= marker.next_ended_incarnation


class SyncRecovery:
    def __init__(
        self,
        settings: InstanceSettings,
        installations: InstallationStore,
        markers: SyncMarkerStore,
        peers: PeerClient,
        preparation: DataPreparation,
        status: StatusReader,
    ) -> None:
        self._settings = settings
        self._installations = installations
        self._markers = markers
        self._peers = peers
        self._preparation = preparation
        self._status = status
        self._has_current_seal = False

    async def monitor_peers(self, has_disabled_fsync: Callable[[], bool]) -> None:
        """Seal the primary if a peer stays absent, because that one could return with `fsync` off.

        The next installation excludes that peer until it is cloned.
        """
        get_time, peer_count = asyncio.get_running_loop().time, len(self._settings.list_peers())
        deadline = get_time() + MAX_ABSENCE_SECONDS
        while True:
            await asyncio.sleep(MONITOR_INTERVAL_SECONDS)
            if (
                not has_disabled_fsync()
                or len(peers := await self._peers.probe_peers()) == peer_count
            ):
                deadline = get_time() + MAX_ABSENCE_SECONDS
            elif get_time() > deadline and len(peers) >= (peer_count + 1) // 2:
                wal, marker = (await self._status.read_status()).wal, self._markers.current
                is_primary = wal is not None and wal.is_primary and has_disabled_fsync()
                if marker and is_primary and all(may_seal(peer, marker) for peer in peers.values()):
                    self._has_current_seal = True
                    self._store_seal(marker)

    async def seal_instance(self, request: SealInstance) -> None:
        """The sender reads the outcome from this instance's status."""
        if may_seal(await self._status.read_status(), request.marker):
            self._store_seal(request.marker)

    def _store_seal(self, marker: SyncMarker) -> None:
        is_damaged = self._markers.phase is SyncPhase.UNSYNCED or self._has_current_seal
        logger.warning("unsynced_data_is_sealed", is_damaged=is_damaged)
        self._markers.store_marker(replace(marker, phase=SyncPhase.SEALED, is_damaged=is_damaged))

    async def resolve_open_phase(self) -> None:
        """Call this before each start. It returns once PostgreSQL may use the data directory.

        Even intact data does not start in an open phase: an old disk would then receive tenants,
        and a peer could still seal it.
        """
        if (marker := self._markers.current) and marker.phase.is_open:
            self._store_seal(marker)
        while (marker := self._markers.current) and marker.phase is SyncPhase.SEALED:
            statuses = {p.name: status for p, status in (await self._peers.probe_peers()).items()}
            peer_count = len(self._settings.list_peers())
            match judge_seal(marker, statuses.values(), peer_count, self._has_current_seal):
                case SealVerdict.ERASE_SERVER:
                    self._erase_server(marker, self._choose_installation(marker, statuses.values()))
                case SealVerdict.KEEP_SERVER:
                    self._rejoin_server(marker)
                case SealVerdict.UNDECIDED:
                    await self._request_seals(marker, statuses)
        self._has_current_seal = False
        self._markers.write_settings(self._markers.phase)

    def _choose_installation(
        self, marker: SyncMarker, peers: Collection[InstanceStatus]
    ) -> Installation:
        """A majority skips a number, which the absent instance may choose by itself."""
        number, version = marker.next_ended_incarnation, marker.major_version
        if chosen := [peer.installation for peer in peers if _is_reinstalled(peer, marker)]:
            return max(chosen, key=lambda installation: installation.ended_incarnation)
        if not self._has_current_seal:
            return Installation(number, version)
        installation = Installation(number + 1, version, initializer=self._settings.name)
        self._installations.quorum_installation = installation
        return installation

    def _erase_server(self, marker: SyncMarker, installation: Installation) -> None:
        logger.warning("unsynced_data_is_erased", incarnation=marker.incarnation)
        reach_failpoint("instance.before_unsynced_erasure")
        self._preparation.erase_data(installation, None)
        reach_failpoint("instance.after_unsynced_erasure")
        self._status.report_repair(
            "it is being initialized, after a restart with fsync off. Next: wait for that"
        )

    def _rejoin_server(self, marker: SyncMarker) -> None:
        if marker.is_damaged:
            logger.warning("unsynced_data_is_old")
            self._preparation.erase_data(self._installations.current, None)
        self._markers.store_marker(replace(marker, phase=SyncPhase.DURABLE, is_damaged=False))
        self._status.report_repair("it is rejoining its server. Next: wait for that")

    async def _request_seals(self, marker: SyncMarker, statuses: dict[str, InstanceStatus]) -> None:
        names = [
            peer.name
            for peer in self._settings.list_peers()
            if peer.name not in statuses or not has_sealed(statuses[peer.name], marker)
        ]
        self._status.report_repair(
            "the server has restarted with fsync off, and is erased once every instance confirms "
            f"that it holds only staged copies. Next: start {', '.join(names)}, even empty"
        )
        with contextlib.suppress(TenantshiftError, TimeoutError):
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                await self._peers.call_peers(SealInstance(marker))
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
