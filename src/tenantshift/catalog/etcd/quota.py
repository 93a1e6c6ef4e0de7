"""Recovers from etcd's space alarm, which otherwise blocks writes until an operator clears it."""

import asyncio
import contextlib

import structlog
from aetcd import rpc

from tenantshift.catalog.etcd.client import EtcdClient
from tenantshift.catalog.store import RevisionCompactedError
from tenantshift.protocol.errors import TRANSIENT_ERRORS

CHECK_INTERVAL_SECONDS = 1.0
FULL_RETRY_INTERVAL_SECONDS = 60.0
MAINTENANCE_TIMEOUT_SECONDS = 600.0
MAX_QUOTA_FRACTION = 0.9

logger = structlog.get_logger()


class QuotaMonitor:
    def __init__(self, client: EtcdClient, quota_bytes: int) -> None:
        self._client = client
        self._quota_bytes = quota_bytes
        self.size_bytes = 0

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            with contextlib.suppress(*TRANSIENT_ERRORS):
                status = await self._read_status()
                if any("NOSPACE" in error for error in status.errors):
                    await self._reclaim_space(status.header.revision)

    async def _read_status(self) -> rpc.StatusResponse:
        status = await self._client.call("Status", rpc.StatusRequest())
        self.size_bytes = status.dbSize
        return status

    async def _reclaim_space(self, revision: int) -> None:
        call = self._client.call
        with contextlib.suppress(RevisionCompactedError):  # Another member has compacted.
            request = rpc.CompactionRequest(revision=revision, physical=True)
            await call("Compact", request, MAINTENANCE_TIMEOUT_SECONDS)
        await call("Defragment", rpc.DefragmentRequest(), MAINTENANCE_TIMEOUT_SECONDS)
        await self._read_status()
        if self.size_bytes > MAX_QUOTA_FRACTION * self._quota_bytes:
            logger.error(
                "etcd_quota_exhausted", size_bytes=self.size_bytes, next_step="raise --quota-bytes"
            )
            await asyncio.sleep(FULL_RETRY_INTERVAL_SECONDS)
            return
        for alarm in (await call("Alarm", rpc.AlarmRequest(alarm="NOSPACE"))).alarms:
            request = rpc.AlarmRequest(
                action="DEACTIVATE", alarm="NOSPACE", memberID=alarm.memberID
            )
            await call("Alarm", request)
        logger.warning("etcd_space_reclaimed", size_bytes=self.size_bytes)
