"""Has the gateways slow down a tenant that writes faster than its move copies."""

import asyncio
import math

import structlog

from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.protocol.types import CopyId

MAX_STEP = 4.0
"""A round can also be long because its target has stalled."""
MAX_SLOWDOWN = 64.0
MIN_READ_SLOWDOWN = 16.0
"""If that has not helped, the tenant may write through functions, which look like reads."""
DURATION_SECONDS = 3.0
RENEWAL_INTERVAL_SECONDS = 1.0
RETRY_SECONDS = 60.0
"""A tenant that was throttled in vain runs at its full speed for this long."""

logger = structlog.get_logger()


class TenantThrottle:
    """A gateway ends the throttle by itself, at the cutover or when it is no longer renewed."""

    def __init__(self, gateways: GatewayClient, copy: CopyId) -> None:
        self._gateways = gateways
        self._copy = copy
        self._get_time = asyncio.get_running_loop().time
        self._failed_at = self._sent_at = -math.inf
        self.slowdown = 1.0
        self._changed_at = self._clock_offset = self._get_time()

    def get_tenant_time(self) -> float:
        """Return a time in seconds that advances as fast as the tenant may write."""
        return self._clock_offset + (self._get_time() - self._changed_at) / self.slowdown

    async def renew(self) -> None:
        """Call more often than `RENEWAL_INTERVAL_SECONDS` for as long as it is needed."""
        if self.slowdown > 1 and self._get_time() > self._sent_at + RENEWAL_INTERVAL_SECONDS:
            await self._send_slowdown()

    async def release(self, has_failed: bool) -> None:
        if self.slowdown > 1:
            self._failed_at = self._get_time() if has_failed else self._failed_at
            await self._change_slowdown(1.0)

    async def request_slowdown(self, slowdown: float) -> bool:
        """Move toward `slowdown`. Return False if the tenant cannot be throttled any further."""
        is_exhausted = slowdown >= self.slowdown >= MAX_SLOWDOWN
        if is_exhausted or self._get_time() < self._failed_at + RETRY_SECONDS:
            return False
        slowdown = min(max(slowdown, 1), MAX_STEP * self.slowdown, MAX_SLOWDOWN)
        return await self._change_slowdown(round(slowdown, 1)) > 0

    async def _change_slowdown(self, slowdown: float) -> int:
        self._clock_offset, self._changed_at = self.get_tenant_time(), self._get_time()
        self.slowdown = slowdown
        logger.info("writes_throttled", copy=str(self._copy), slowdown=slowdown)
        return await self._send_slowdown()

    async def _send_slowdown(self) -> int:
        self._sent_at = self._get_time()
        return await self._gateways.throttle_writes(
            self._copy, self.slowdown, DURATION_SECONDS, self.slowdown >= MIN_READ_SLOWDOWN
        )
