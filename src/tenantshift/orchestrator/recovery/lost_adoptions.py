"""Repeats the adoptions that a server's old disk lacks, so that no database of a tenant is missed.

The database continues as the live copy if the route still leads to it, and is fenced otherwise.
"""

import asyncio
from typing import NamedTuple

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.records import Placement, ServerRecord
from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.admin.adoption import derive_tenant_name, fetch_unmanaged_databases
from tenantshift.orchestrator.consistency.live_copy import build_fence_spec
from tenantshift.orchestrator.core.command_sender import (
    LONG_POLL_SECONDS,
    CommandHeader,
    get_recipient,
)
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.commands import CreateTenants, FenceDatabase, ServerInventory
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import RefusedError, TenantshiftError, UnavailableError
from tenantshift.protocol.postgres import DatabaseOrigin, GetConnectionDetails
from tenantshift.protocol.types import CopyId, CopyRole, Footprint, InitialCopySpec

ORIGIN_TIMEOUT_SECONDS = 0.5
"""An agent waits for the reply, and asks again about a database that stays closed."""


class LostAdoption(NamedTuple):
    database: str  # empty if an interrupted repetition has already stored it
    placement: Placement


async def find_lost_adoptions(
    core: OrchestratorCore, server: ServerRecord, inventory: ServerInventory
) -> tuple[dict[CopyId, LostAdoption], dict[CopyId, TenantshiftError]]:
    """Also return the live copies that cannot be asked, with the error of their servers.

    The placements are read last, because a release also leaves an unmanaged database.
    """
    if not DRIVERS[server.driver].has_named_databases:
        return {}, {}
    names = {
        (derive_tenant_name(database.name), database.identity): database.name
        for database in await fetch_unmanaged_databases(core, server.name)
    }
    creating = {entry.copy for entry in inventory.copies if entry.role is CopyRole.CREATING}
    tenants = {tenant for tenant, _ in names if tenant} | {copy.tenant for copy in creating}
    placements = await core.catalog.read_records(PLACEMENTS, sorted(tenants))
    adoptions: dict[CopyId, LostAdoption] = {}
    errors: dict[CopyId, TenantshiftError] = {}

    async def check_tenant(tenant: str) -> None:
        placement = placements[tenant]
        try:
            origin = await _fetch_origin(core, tenant, placement)
        except TenantshiftError as error:
            errors[CopyId(tenant, placement.epoch)] = error
            return
        if origin and origin.server == server.name:
            copy, name = CopyId(tenant, origin.epoch), names.get((tenant, origin.identity), "")
            if name or copy in creating:
                adoptions[copy] = LostAdoption(name, placement)

    await gather_all(map(check_tenant, placements))
    return adoptions, errors


async def list_suspect_databases(core: OrchestratorCore, identities: dict[str, str]) -> list[str]:
    """Return the databases with a tenant's name, unless that tenant began as another database."""
    if not identities:
        return []
    tenants = {name: tenant for name in identities if (tenant := derive_tenant_name(name))}
    placements = await core.catalog.read_records(PLACEMENTS, sorted({*tenants.values()}))

    async def is_suspect(name: str) -> bool:
        placement = placements.get(tenants[name])
        if placement is None or placement.server is None:
            return False
        if not DRIVERS[core.fleet.get_server(placement.server).driver].has_named_databases:
            return False
        try:
            async with asyncio.timeout(ORIGIN_TIMEOUT_SECONDS):
                origin = await _fetch_origin(core, tenants[name], placement)
        except (TenantshiftError, TimeoutError):
            return True
        return origin is None or origin.identity == identities[name]

    results = await gather_all(map(is_suspect, tenants))
    return [name for name, result in zip(tenants, results, strict=True) if result]


async def _fetch_origin(
    core: OrchestratorCore, tenant: str, placement: Placement
) -> DatabaseOrigin | None:
    """A rebuilt catalog lacks the adoption, and so does one that version 0.1.0 has written."""
    if placement.server is None:
        return None
    if placement.adopted_database:
        return DatabaseOrigin(*placement.adopted_database, placement.first_epoch)
    server = core.fleet.get_server(placement.server)
    if not DRIVERS[server.driver].has_named_databases:
        return None
    request = GetConnectionDetails([CopyId(tenant, placement.epoch)], **get_recipient(server))
    details = (await core.commands.send(request)).get(tenant)
    return details.origin if details else None


async def repeat_adoption(
    core: OrchestratorCore, server: str, copy: CopyId, adoption: LostAdoption, header: CommandHeader
) -> None:
    """`header` must be older than `adoption`, so that the server refuses a delayed command."""
    database, placement = adoption
    spec = InitialCopySpec(copy=copy, footprint=Footprint(), adopted_database=database)
    if placement.epoch > copy.epoch:
        move = build_fence_spec(core, server, copy, placement.server, placement.epoch)
        await core.commands.send(FenceDatabase(spec, move, **header))
        return
    status = await core.commands.send(CreateTenants((spec,), LONG_POLL_SECONDS, **header))
    if refusal := status.refusals.get(copy.tenant):
        raise RefusedError(refusal[1])
    if not status.is_finished:
        raise UnavailableError(f"copy {copy} is still being adopted")
