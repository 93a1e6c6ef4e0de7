"""Batched route lookups."""

import asyncio
import itertools
import math

from tenantshift.protocol.errors import TenantNotFoundError, TenantshiftError, UnavailableError
from tenantshift.protocol.routing import MAX_LOOKUP_TENANTS, FeedCursor, LookupRoutes
from tenantshift.router.orchestrators import OrchestratorClient
from tenantshift.router.route_cache import RouteCache

LOOKUP_TIMEOUT_SECONDS = 1.5
LINEARIZABLE_PERIOD_SECONDS = 5.0
REVALIDATION_BATCH_SIZE = 64
REVALIDATION_IDLE_RATIO = 20
"""Revalidation waits this multiple of each lookup's duration, so it slows down under load."""


class _Lookup:
    def __init__(self) -> None:
        self.finished = asyncio.Event()
        self.must_be_linearizable = False
        self.is_found = False
        self.failure: str | None = None


class LookupBatcher:
    """Keeps one request in flight, so that a cold cache cannot overload the orchestrators.

    A caller never joins a request that has been sent: its reply could deny a tenant that was
    created before the call.
    """

    def __init__(self, orchestrators: OrchestratorClient, cache: RouteCache) -> None:
        self._orchestrators = orchestrators
        self._cache = cache
        self._queued: dict[str, _Lookup] = {}
        self._has_queued = asyncio.Event()
        self.tenants_in_flight: frozenset[str] = frozenset()
        self.lookup_count = 0
        self.applied_cursor: FeedCursor | None = None
        self._linearizable_until = -math.inf

    def schedule_lookup(self, tenant: str) -> None:
        """Refresh the tenant's route and its server's addresses in the background."""
        self._queue_lookup(tenant).must_be_linearizable = True

    def report_stale_route(self) -> None:
        """Bypass the orchestrator's cache for a while, because it may hold the same route."""
        self._linearizable_until = asyncio.get_running_loop().time() + LINEARIZABLE_PERIOD_SECONDS

    async def look_up_tenant(self, tenant: str, timeout_seconds: float) -> None:
        """Cache the tenant's route. Raises `TenantNotFoundError` or `UnavailableError`."""
        lookup = self._queue_lookup(tenant)
        try:
            async with asyncio.timeout(timeout_seconds):
                await lookup.finished.wait()
        except TimeoutError:
            raise UnavailableError(f"the route lookup of tenant {tenant} timed out") from None
        if lookup.failure is not None:
            raise UnavailableError(f"the route lookup of tenant {tenant} failed: {lookup.failure}")
        if not lookup.is_found:
            raise TenantNotFoundError(f"tenant {tenant} does not exist in this region")

    async def revalidate_cache(self) -> None:
        """Look every cached tenant up again, because the feed may have skipped its change."""
        get_time = asyncio.get_running_loop().time
        tenants = self._cache.list_tenants()
        for start_index in range(0, len(tenants), REVALIDATION_BATCH_SIZE):
            start_time = get_time()
            for tenant in tenants[start_index : start_index + REVALIDATION_BATCH_SIZE]:
                self.schedule_lookup(tenant)
            await self._queued[tenant].finished.wait()
            await asyncio.sleep(REVALIDATION_IDLE_RATIO * (get_time() - start_time))

    async def run(self) -> None:
        while True:
            await self._has_queued.wait()
            while self._queued:
                tenants = list(itertools.islice(self._queued, MAX_LOOKUP_TENANTS))
                await self._send_batch({tenant: self._queued.pop(tenant) for tenant in tenants})
            self._has_queued.clear()

    def _queue_lookup(self, tenant: str) -> _Lookup:
        if tenant not in self._queued:
            self._queued[tenant] = _Lookup()
            self._has_queued.set()
        return self._queued[tenant]

    async def _send_batch(self, batch: dict[str, _Lookup]) -> None:
        is_linearizable = asyncio.get_running_loop().time() < self._linearizable_until or any(
            lookup.must_be_linearizable for lookup in batch.values()
        )
        request = LookupRoutes(list(batch), None if is_linearizable else self.applied_cursor)
        self.tenants_in_flight = frozenset(batch)
        self.lookup_count += len(batch)
        try:
            reply = await self._orchestrators.call(request, LOOKUP_TIMEOUT_SECONDS)
        except TenantshiftError as error:
            # Failing the queue too keeps it bounded while the control plane is down.
            for lookup in (*batch.values(), *self._queued.values()):
                lookup.failure = str(error)
                lookup.finished.set()
            self._queued.clear()
        else:
            self._cache.apply_lookup(request.tenants, reply)
            for route in reply.routes:
                batch[route.tenant].is_found = True
            for lookup in batch.values():
                lookup.failure = None if lookup.is_found else reply.incomplete_reason
                lookup.finished.set()
        self.tenants_in_flight = frozenset()
