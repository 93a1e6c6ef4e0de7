"""Repeats the adoptions that a server's old disk lacks, so that no database of a tenant is missed.

The database continues as the live copy if the route still leads to it, and is fenced otherwise.
"""

from typing import NamedTuple

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.records import Placement, ServerRecord
from tenantshift.orchestrator.admin.adoption import derive_tenant_name, fetch_unmanaged_databases
from tenantshift.orchestrator.command_sender import LONG_POLL_SECONDS, CommandHeader
from tenantshift.orchestrator.core import OrchestratorCore
from tenantshift.orchestrator.recovery.live_copy import build_fence_spec
from tenantshift.protocol.commands import CreateTenants, FenceDatabase, ServerInventory
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.types import CopyId, CopyRole, Footprint, InitialCopySpec


class LostAdoption(NamedTuple):
    database: str  # empty if an interrupted repetition has already stored it
    placement: Placement


async def find_lost_adoptions(
    core: OrchestratorCore, server: ServerRecord, inventory: ServerInventory
) -> dict[CopyId, LostAdoption]:
    """The placements are read last, because a release also leaves an unmanaged database."""
    if not DRIVERS[server.driver].has_named_databases:
        return {}
    names = {
        (derive_tenant_name(database.name), database.identity): database.name
        for database in await fetch_unmanaged_databases(core, server.name)
    }
    creating = {entry.copy for entry in inventory.copies if entry.role is CopyRole.CREATING}
    tenants = {tenant for tenant, _ in names if tenant} | {copy.tenant for copy in creating}
    adoptions = {}
    for tenant, placement in (await core.catalog.read_records(PLACEMENTS, sorted(tenants))).items():
        server_name, identity = placement.adopted_database or ("", "")
        copy, name = CopyId(tenant, placement.first_epoch), names.get((tenant, identity), "")
        if placement.server and server_name == server.name and (name or copy in creating):
            adoptions[copy] = LostAdoption(name, placement)
    return adoptions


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
