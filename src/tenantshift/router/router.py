"""Sends each request to the current copy of its tenant."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from tenantshift.protocol.data import DEFAULT_TIMEOUT_SECONDS
from tenantshift.protocol.environment import Environment
from tenantshift.protocol.errors import (
    TRANSIENT_ERRORS,
    OutcomeUnknownError,
    OverloadedError,
    StaleEpochError,
    StaleIncarnationError,
    UnavailableError,
    clear_tracebacks,
)
from tenantshift.protocol.types import LogPosition, Redirect
from tenantshift.router.feed import follow_feed
from tenantshift.router.lookups import LookupBatcher
from tenantshift.router.orchestrators import OrchestratorClient
from tenantshift.router.route_cache import Destination, RouteCache

ResultT = TypeVar("ResultT")
Attempt = Callable[[Destination, float], Awaitable[ResultT | Redirect]]
"""Tries a request once at a destination, and ends within the given number of seconds."""

RETRY_WINDOW_FRACTION = 0.75
"""No attempt starts later in the timeout: it would turn a refusal into an unknown outcome."""
FIRST_RETRY_DELAY_SECONDS = 0.001
MAX_RETRY_DELAY_SECONDS = 0.05
REFRESH_INTERVAL_SECONDS = 0.5
_STALE_ROUTE_ERRORS = (StaleEpochError, StaleIncarnationError)


class Router:
    """Calls succeed only while `run` is running.

    With `refresh_interval_seconds`, the router asks for changes at that interval instead of
    following the feed. `name` identifies it in the region's list of subscribers.
    """

    def __init__(
        self,
        environment: Environment,
        orchestrator_addresses: Sequence[str],
        name: str,
        refresh_interval_seconds: float | None = None,
    ) -> None:
        self.network = environment.network
        self.cache = RouteCache()
        self._orchestrators = OrchestratorClient(environment, orchestrator_addresses, name)
        self.lookups = LookupBatcher(self._orchestrators, self.cache)
        self._name = name
        self._refresh_interval_seconds = refresh_interval_seconds
        self._unreported_positions: dict[str, tuple[int, LogPosition]] = {}
        self.applied_revision = 0
        self.redirect_count = 0
        self.retry_count = 0

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.lookups.run())
            feed = follow_feed(
                self._orchestrators,
                self._name,
                self._refresh_interval_seconds,
                omits_new_tenants=True,
                positions=self._unreported_positions,
            )
            revalidation: asyncio.Task[None] | None = None
            async for changes in feed:
                if changes.is_reset:
                    if revalidation is not None:
                        revalidation.cancel()
                    revalidation = tasks.create_task(self.lookups.revalidate_cache())
                self.cache.apply_routes(changes, self.lookups.tenants_in_flight)
                self.applied_revision = changes.cursor.revision
                self.lookups.applied_cursor = changes.cursor

    def record_position(self, server: str, position: tuple[int, LogPosition]) -> None:
        """Report a `RowResult.position` with the next poll of the feed."""
        known = self._unreported_positions.get(server, position)
        self._unreported_positions[server] = max(known, position)

    async def call(
        self,
        tenant: str,
        attempt: Attempt[ResultT],
        *,
        is_idempotent: bool,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> ResultT:
        """Run `attempt` until it is neither redirected nor refused temporarily.

        `OutcomeUnknownError` is retried only if `is_idempotent`. So `UnavailableError`, which
        ends the retries, means that a write was not applied. `OverloadedError` is never retried.
        """
        get_time = asyncio.get_running_loop().time
        start_time = next_refresh_time = get_time()
        delay_seconds = FIRST_RETRY_DELAY_SECONDS
        while True:
            try:
                return await self._follow_redirects(
                    tenant, attempt, get_time, start_time, timeout_seconds
                )
            except OverloadedError:
                raise
            except (*TRANSIENT_ERRORS, *_STALE_ROUTE_ERRORS) as error:
                is_route_suspected = isinstance(error, TRANSIENT_ERRORS)
                if is_route_suspected and get_time() >= next_refresh_time:
                    next_refresh_time = get_time() + REFRESH_INTERVAL_SECONDS
                    self.lookups.schedule_lookup(tenant)
                if isinstance(error, OutcomeUnknownError) and not is_idempotent:
                    raise
                if (
                    get_time() + delay_seconds
                    > start_time + timeout_seconds * RETRY_WINDOW_FRACTION
                ):
                    raise UnavailableError(f"tenant {tenant} is unavailable: {error}") from None
                clear_tracebacks(error)
            self.retry_count += 1
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    async def _follow_redirects(
        self,
        tenant: str,
        attempt: Attempt[ResultT],
        get_time: Callable[[], float],
        start_time: float,
        timeout_seconds: float,
    ) -> ResultT:
        while True:
            elapsed_seconds = get_time() - start_time
            window_seconds = timeout_seconds * RETRY_WINDOW_FRACTION - elapsed_seconds
            if window_seconds < 0:
                raise UnavailableError(f"no copy accepted the request in {elapsed_seconds:.1f} s")
            destination = self.cache.get_destination(tenant)
            if destination is None:
                await self.lookups.look_up_tenant(tenant, window_seconds)
                continue
            try:
                result = await attempt(destination, timeout_seconds - elapsed_seconds)
                if not isinstance(result, Redirect):
                    return result
                if result.epoch <= destination.epoch:
                    raise StaleEpochError(f"redirected to the obsolete epoch={result.epoch}")
            except _STALE_ROUTE_ERRORS:
                self.cache.discard_route(tenant, destination.epoch)
                self.lookups.report_stale_route()
                raise
            self.redirect_count += 1
            self.cache.apply_redirect(tenant, result)
