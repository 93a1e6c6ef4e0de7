"""Delays the reuse of a lost tenant's name until no app server has its route.

A server that was declared lost may only be cut off from the orchestrators. It would acknowledge
the new tenant's writes on a cached route.
"""

import asyncio
from collections.abc import Sequence

from tenantshift.catalog.client import translate_read_errors
from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.errors import UnavailableError

WAIT_SECONDS = 3.0
POLL_INTERVAL_SECONDS = 0.1


async def wait_for_dropped_routes(core: OrchestratorCore, tenants: Sequence[str]) -> None:
    """Raise `UnavailableError` if an app server that polls for routes still has such a route."""
    placements = await core.catalog.read_records(PLACEMENTS, tenants)
    get_time = asyncio.get_running_loop().time
    deadline = get_time() + WAIT_SECONDS
    for tenant, placement in placements.items():
        if placement.is_lost or core.fleet.is_lost(placement.server or ""):
            while obstacle := await _describe_obstacle(core, tenant):
                if get_time() > deadline:
                    raise UnavailableError(f"the name {tenant} cannot be used yet: {obstacle}")
                await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def _describe_obstacle(core: OrchestratorCore, tenant: str) -> str | None:
    with translate_read_errors():
        entry = await core.catalog.session.read_key(PLACEMENTS[tenant].path)
    if entry is None:
        return None
    placement = PLACEMENTS.decode(entry.value)
    if core.fleet.is_lost(placement.server or ""):
        return f"its lost server {placement.server} is still being removed"
    if not placement.is_lost:
        return None
    for view in await core.list_app_servers():
        if view.healthy and 0 < view.applied_revision < entry.version:
            return f"{view.name} routes it to a lost server until its next refresh"
    return None
