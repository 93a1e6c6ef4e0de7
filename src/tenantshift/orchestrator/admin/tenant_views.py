"""Joins placements with the sizes and loads that only the servers know."""

from collections import defaultdict
from collections.abc import Mapping
from datetime import UTC, datetime

from tenantshift.catalog.copy_history import HANDOFF_HISTORY
from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.pins import find_pin_expiry
from tenantshift.catalog.records import Placement
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.core.command_sender import get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.postgres.gateways import add_connection_urls
from tenantshift.protocol.admin import LiveCopyView, TenantView
from tenantshift.protocol.commands import ListTenantUsage
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.types import CopyId, TenantUsage

USAGE_TIMEOUT_SECONDS = 3.0


async def build_tenant_views(
    core: OrchestratorCore, placements: Mapping[str, Placement]
) -> list[TenantView]:
    """Omit the tenants that have no route. A size is None if the server does not answer."""
    usages = await _fetch_usages(core, placements)
    if missing := [name for name in placements if placements[name].server and name not in usages]:
        # A move may have finished since the placement was read.
        current = await core.catalog.read_records(PLACEMENTS, missing)
        changed = {name: current[name] for name in current if current[name] != placements[name]}
        usages |= await _fetch_usages(core, changed)
        placements = {**placements, **changed}
    views = [
        _build_view(core, name, placement.server, placement, usages.get(name))
        for name, placement in placements.items()
        if placement.server is not None
    ]
    return await add_connection_urls(core, views)


async def list_live_copies(core: OrchestratorCore, tenant: TenantView) -> list[LiveCopyView]:
    """Follow the handoffs back from the tenant's epoch. Return the copies, oldest first."""
    entries = await core.catalog.read_table(HANDOFF_HISTORY, name_prefix=f"{tenant.name}/")
    handoffs = {entry.epoch: entry for entry in entries.values()}
    copies = []
    server, epoch, until = tenant.server, tenant.epoch, None
    while True:
        entry = handoffs.pop(epoch, None)
        start = datetime.fromtimestamp(entry.time, UTC) if entry else None
        move_id = entry.move_id if entry else None
        copies.append(
            LiveCopyView(
                server=server, epoch=epoch, live_from=start, live_until=until, move_id=move_id
            )
        )
        if entry is None:
            return copies[::-1]
        server, epoch, until = entry.source, entry.source_epoch, start


async def _fetch_usages(
    core: OrchestratorCore, placements: Mapping[str, Placement]
) -> dict[str, TenantUsage]:
    usages: dict[str, TenantUsage] = {}
    copies_by_server = defaultdict(list)
    for name, placement in placements.items():
        if placement.server is not None:
            copies_by_server[placement.server].append(CopyId(name, placement.epoch))
        # Between the handoff and the publication, the placed copy is no longer active.
        if move := core.fleet.open_moves.get(placement.workflow_id or ""):
            footprint = move.footprint
            usages[name] = TenantUsage(name, move.epoch, footprint.file_count, footprint.size_bytes)
    replies = await gather_all(
        _fetch_server_usages(core, server, copies) for server, copies in copies_by_server.items()
    )
    return usages | {usage.tenant: usage for reply in replies for usage in reply}


async def _fetch_server_usages(
    core: OrchestratorCore, server: str, copies: list[CopyId]
) -> list[TenantUsage]:
    try:
        request = ListTenantUsage(tuple(copies), **get_recipient(core.fleet.get_server(server)))
        return await core.commands.send(request, USAGE_TIMEOUT_SECONDS)
    except TenantshiftError:
        return []


def _build_view(
    core: OrchestratorCore, name: str, server: str, placement: Placement, usage: TenantUsage | None
) -> TenantView:
    return TenantView(
        name=name,
        region=core.settings.region,
        server=server,
        epoch=placement.epoch,
        file_count=usage.file_count if usage else None,
        size_bytes=usage.size_bytes if usage else None,
        load=usage.request_rate if usage else 0.0,
        pinned=placement.pinned,
        selector=placement.selector,
        pin_expires_at=find_pin_expiry(core.catalog.mirror, name, placement),
        move_id=placement.workflow_id if placement.workflow_id in core.fleet.open_moves else None,
    )
