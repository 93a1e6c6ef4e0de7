"""Renews this process's part of a primary's connection budget."""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Awaitable, Callable

from tenantshift.concurrency.periodic import PeriodicTask
from tenantshift.concurrency.wakeup import Wakeup
from tenantshift.gateway.interface import ConnectionQuota, get_boot_time
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.gateways import (
    BackendUsage,
    GatewayAddress,
    PrimaryIdentity,
    QuotaGrant,
    RenewQuota,
)
from tenantshift.protocol.types import ServerEndpoint

PROCESS_ID = time.time_ns()
"""Distinguishes the processes that serve one address, one after another or during a restart."""
MAX_RENEWAL_INTERVAL_SECONDS = 1.0
"""Each round of requests to the server also starts a renewal."""
MIN_RENEWAL_INTERVAL_SECONDS = 0.1
RENEWAL_TIMEOUT_SECONDS = 1.5

_sequence_numbers = itertools.count(1)


class QuotaRenewer:
    """One request is in flight at a time, so each states all that the process may still open."""

    def __init__(
        self,
        gateway: GatewayAddress,
        primary: PrimaryIdentity,
        get_endpoint: Callable[[], ServerEndpoint],
        call_agent: Callable[[RenewQuota, float], Awaitable[QuotaGrant]],
    ) -> None:
        self._gateway = gateway
        self._primary = primary
        self._get_endpoint = get_endpoint
        self._call_agent = call_agent
        self._wakeup = Wakeup()
        self._next_renewal_time = 0.0
        self.quota = ConnectionQuota(request_renewal=self._wakeup.notify)

    def build_task(self) -> PeriodicTask:
        return PeriodicTask(
            f"renewing the connection quota of {self._primary.host}:{self._primary.port}",
            MAX_RENEWAL_INTERVAL_SECONDS,
            self._renew_quota,
            runs_at_start=True,
            wakeup=self._wakeup,
        )

    def close(self) -> None:
        quota = self.quota
        quota.is_closed, quota.reserved_count, quota.expiry = True, 0, 0.0

    async def _renew_quota(self) -> None:
        if (delay_seconds := self._next_renewal_time - get_boot_time()) > 0:
            await asyncio.sleep(delay_seconds)
        quota, endpoint, start_time = self.quota, self._get_endpoint(), get_boot_time()
        usage = quota.user.measure_usage() if quota.user else BackendUsage()
        request = RenewQuota(
            self._gateway,
            PROCESS_ID,
            next(_sequence_numbers),
            self._primary.start_time,
            max(quota.get_limit(), usage.backend_count),
            quota.reserved_count,
            usage,
            quota.user.list_pids() if quota.user else [],
            dict(quota.own_transaction_counts),
            server=endpoint.name,
            incarnation=endpoint.incarnation,
        )
        quota.own_transaction_counts.clear()
        with contextlib.suppress(TenantshiftError):
            grant = await self._call_agent(request, RENEWAL_TIMEOUT_SECONDS)
            quota.count, quota.reserved_count = grant.count, grant.reserved_count
            quota.expiry = start_time + grant.duration_seconds
            if quota.user:
                quota.user.serve_waiters()
        self._next_renewal_time = get_boot_time() + MIN_RENEWAL_INTERVAL_SECONDS
