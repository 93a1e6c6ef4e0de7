"""The subscriber's side of the route feed."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import structlog
from msgspec.structs import replace

from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.routing import FeedCursor, ListRoutes, PollRoutes, RouteChanges, RouteSet
from tenantshift.protocol.types import LogPosition
from tenantshift.router.orchestrators import OrchestratorClient

POLL_WAIT_SECONDS = 3.0
REPLY_TIMEOUT_SECONDS = 2.0
POSITION_REPORT_INTERVAL_SECONDS = 1.0
RETRY_DELAY_SECONDS = 0.5

_Positions = dict[str, tuple[int, LogPosition]]

logger = structlog.get_logger()


async def follow_feed(
    orchestrators: OrchestratorClient,
    subscriber: str,
    refresh_interval_seconds: float | None = None,
    *,
    omits_new_tenants: bool = False,
    positions: _Positions | None = None,
) -> AsyncIterator[RouteChanges]:
    """Yield route changes forever, as they happen or once per `refresh_interval_seconds`.

    The first item is a reset. Asking for the next item reports the previous one as applied.
    Each poll also reports the caller's `positions`, and then removes them.
    """
    wait_seconds = POLL_WAIT_SECONDS if refresh_interval_seconds is None else 0.0
    cursor: FeedCursor | None = None
    positions = {} if positions is None else positions
    while True:
        request = PollRoutes(
            subscriber, cursor, wait_seconds, refresh_interval_seconds or 0.0, omits_new_tenants
        )
        changes = await _poll_until_answered(orchestrators, request, positions)
        if changes.cursor != cursor:
            cursor = changes.cursor
            yield changes
        if refresh_interval_seconds is not None and not changes.has_more:
            # The reply to this report is discarded, because the next refresh repeats it.
            report = replace(request, cursor=cursor)
            await _poll_until_answered(orchestrators, report, positions)
            # If that orchestrator restarts, the others must not have only an overdue report.
            async with asyncio.TaskGroup() as tasks:
                task = tasks.create_task(orchestrators.notify_others(report, REPLY_TIMEOUT_SECONDS))
                await _report_positions(orchestrators, report, positions, refresh_interval_seconds)
                task.cancel()


async def list_routes(
    orchestrators: OrchestratorClient, allows_incomplete: bool = False
) -> AsyncIterator[RouteSet]:
    """Yield every route of the region, page by page. Raises `UnavailableError`."""
    request = ListRoutes(allows_incomplete=allows_incomplete)
    while (page := await orchestrators.call(request, REPLY_TIMEOUT_SECONDS)).routes:
        yield page
        request = replace(request, after_tenant=page.routes[-1].tenant)


async def _report_positions(
    orchestrators: OrchestratorClient, report: PollRoutes, positions: _Positions, seconds: float
) -> None:
    """Return after `seconds`. An old disk would be promoted if `positions` waited that long."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            while True:
                await asyncio.sleep(POSITION_REPORT_INTERVAL_SECONDS)
                if positions:
                    await _poll_until_answered(orchestrators, report, positions)


async def _poll_until_answered(
    orchestrators: OrchestratorClient, request: PollRoutes, positions: _Positions
) -> RouteChanges:
    has_failed = False
    while True:
        request = replace(request, positions=dict(positions))
        try:
            changes = await orchestrators.call(
                request, request.wait_seconds + REPLY_TIMEOUT_SECONDS
            )
        except TenantshiftError as error:
            if not has_failed:
                logger.warning("route_feed_interrupted", error=str(error))
            has_failed = True
            await asyncio.sleep(RETRY_DELAY_SECONDS)
        else:
            for server, _ in request.positions.items() & positions.items():
                del positions[server]
            return changes
