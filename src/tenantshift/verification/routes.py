"""Checks that every app server learns each published route without a request for its tenant."""

import asyncio
import contextlib
import time

import msgspec
import uvloop

from tenantshift.verification.admin_client import CheckerAdminClient
from tenantshift.verification.checks.violation import Promise, Violation
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.http_client import HttpClient
from tenantshift.verification.parallel import apply_concurrently
from tenantshift.verification.polling import DEFAULT_TIMEOUT_SECONDS, retry_while_unavailable

MAX_ROUTE_DELAY_SECONDS = 180.0
_RETRY_DELAY_SECONDS = 0.2


class _ReportedRoute(msgspec.Struct):
    epoch: int


def check_cached_routes(
    endpoints: Endpoints, timeout_seconds: float = MAX_ROUTE_DELAY_SECONDS
) -> list[Violation]:
    """Reports the cached routes that are still older than the catalog's after the timeout."""
    tenants = retry_while_unavailable(
        lambda: CheckerAdminClient(endpoints).list_items("/v1/tenants")
    )
    epochs = {tenant["name"]: tenant["epoch"] for tenant in tenants}
    return check_cached_epochs(endpoints, epochs, timeout_seconds)


def check_cached_epochs(
    endpoints: Endpoints, epochs: dict[str, int], timeout_seconds: float = MAX_ROUTE_DELAY_SECONDS
) -> list[Violation]:
    """Checks only the tenants in `epochs`, which maps each to its published epoch."""
    deadline = time.monotonic() + timeout_seconds
    violations: list[Violation] = []

    async def check_url(url: str) -> None:
        violations.extend(await _check_app_server(endpoints, url, epochs, deadline))

    uvloop.run(apply_concurrently(check_url, endpoints.app_server_urls))
    return violations


async def _check_app_server(
    endpoints: Endpoints, url: str, epochs: dict[str, int], deadline: float
) -> list[Violation]:
    violations = []

    async def is_stale(tenant: str) -> bool:
        path = f"/v1/tenants/{tenant}/route"
        reply = await client.send_request("GET", path, {}, b"", DEFAULT_TIMEOUT_SECONDS)
        if reply.status == 404:
            return False
        return msgspec.json.decode(reply.body, type=_ReportedRoute).epoch < epochs[tenant]

    async def check_route(tenant: str) -> None:
        while await is_stale(tenant):
            if time.monotonic() >= deadline:
                message = f"app server {url} has not learned epoch={epochs[tenant]} of {tenant=}"
                violations.append(Violation(Promise.ROUTING, message))
                return
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    client = HttpClient(url, endpoints.data_token, endpoints.create_tls_context())
    with contextlib.closing(client):
        await apply_concurrently(check_route, epochs)
    return violations
