"""Has the gateways slow down a tenant that writes faster than its move copies."""

import asyncio
import math

import structlog

from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.protocol.types import CopyId

MIN_STEP = 1.4
MAX_STEP = 4.0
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
        self._slowdown = 1.0

    async def renew(self) -> None:
        """Call more often than `RENEWAL_INTERVAL_SECONDS` for as long as it is needed."""
        if self._slowdown > 1 and self._get_time() > self._sent_at + RENEWAL_INTERVAL_SECONDS:
            await self._send_slowdown()

    async def release(self, has_failed: bool) -> None:
        if self._slowdown > 1:
            self._slowdown = 1.0
            self._failed_at = self._get_time() if has_failed else self._failed_at
            await self._send_slowdown()

    async def increase_slowdown(self, growth: float) -> bool:
        """`growth` is the ratio of two consecutive rounds' durations.

        Return False if no further throttling is possible.
        """
        if self._slowdown >= MAX_SLOWDOWN or self._get_time() < self._failed_at + RETRY_SECONDS:
            return False
        step = min(MIN_STEP * max(growth, 1), MAX_STEP)
        self._slowdown = min(round(self._slowdown * step, 1), MAX_SLOWDOWN)
        logger.info("writes_throttled", copy=str(self._copy), slowdown=self._slowdown)
        return await self._send_slowdown() > 0

    async def _send_slowdown(self) -> int:
        self._sent_at = self._get_time()
        return await self._gateways.throttle_writes(
            self._copy, self._slowdown, DURATION_SECONDS, self._slowdown >= MIN_READ_SLOWDOWN
        )
