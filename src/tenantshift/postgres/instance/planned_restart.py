"""Keeps a primary with unlogged tables the primary across `tenantshift restart`.

No standby has those rows. So the standbys wait until the primary runs again, and then yield to it.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable

from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.peers import PeerClient
from tenantshift.postgres.instance.promotion import has_final_position
from tenantshift.postgres.instance.settings import (
    DelayPromotion,
    InstanceStatus,
    PeerStatuses,
    PlanRestart,
)
from tenantshift.runtime.child_process import ServiceDirectory

RESTART_TIMEOUT_SECONDS = 180.0
"""A primary that has not returned after this long has failed, and a standby replaces it."""


class PlannedRestart:
    def __init__(
        self,
        name: str,
        directory: ServiceDirectory,
        files: DataFiles,
        peers: PeerClient,
        read_status: Callable[[], Awaitable[InstanceStatus]],
    ) -> None:
        self._name = name
        self._directory = directory
        self._files = files
        self._peers = peers
        self._read_status = read_status
        self._primary_name = ""
        self._timeline = 0
        self._deadline = 0.0

    async def plan_restart(self, _request: PlanRestart) -> float:
        """Primary: raise unless every standby waits for this instance, if that is needed."""
        wal, unlogged = (await self._read_status()).wal, self._files.unlogged
        if not (wal and wal.is_primary and await asyncio.to_thread(unlogged.has_relations)):
            return 0.0
        await self._peers.call_peers(DelayPromotion(self._name, wal.timeline))
        # An immediate shutdown would empty those tables too.
        self._directory.shutdown_timeout_seconds = RESTART_TIMEOUT_SECONDS
        return RESTART_TIMEOUT_SECONDS

    async def delay_promotion(self, request: DelayPromotion) -> None:
        self._primary_name, self._timeline = request.primary_name, request.timeline
        self._deadline = time.monotonic() + RESTART_TIMEOUT_SECONDS

    def is_pending(self, own: InstanceStatus, peers: PeerStatuses) -> bool:
        """Standby: return whether the restarting primary has yet to report its data."""
        if (
            own.wal is None
            or own.wal.timeline > self._timeline
            or time.monotonic() > self._deadline
        ):
            return False
        return not any(
            status.is_damaged
            or (status.wal and not status.wal.is_primary and has_final_position(status))
            for peer, status in peers.items()
            if peer.name == self._primary_name
        )
