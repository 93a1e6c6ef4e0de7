"""Resolves one copy that contradicts its tenant's placement. See journal/design/old-disks.md."""

from functools import partial

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.records import Placement
from tenantshift.catalog.rollbacks import issue_revival_epoch, publish_copy
from tenantshift.catalog.servers import get_server_keys
from tenantshift.handoff.records import ACTIVATED_ROLES, COMPLETE_INACTIVE_ROLES
from tenantshift.orchestrator.consistency.live_copy import (
    build_fence_spec,
    confirm_live_copy,
    fence_copy,
)
from tenantshift.orchestrator.core.command_sender import LONG_POLL_SECONDS, CommandHeader
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol import commands
from tenantshift.protocol.commands import CopyEntry
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.types import CopyId, CopyRole


def get_current_header(core: OrchestratorCore, server: str) -> CommandHeader:
    return core.commands.get_header(server, core.fleet.get_server(server).incarnation)


def build_deletion(
    copy: CopyId, role: CopyRole | None, header: CommandHeader, keep_data: bool = False
) -> commands.Command[commands.CopyStatus]:
    """Return the command that deletes a copy with `role`."""
    if role is CopyRole.RETIRED:
        return commands.DropRetiredCopy(copy, LONG_POLL_SECONDS, **header)
    if role in (CopyRole.IMPORTING, CopyRole.PREPARED):
        return commands.DiscardImport(
            copy, source_aborted=True, wait_seconds=LONG_POLL_SECONDS, **header
        )
    return commands.DeleteTenant(copy, LONG_POLL_SECONDS, keep_data, **header)


async def repair_copy(
    core: OrchestratorCore, server: str, entry: CopyEntry, placement: Placement
) -> bool:
    """Take one step, or return False if only an operator can decide about the copy.

    `placement` has no open workflow, and was the same before and after `entry` was read.
    """
    copy, role = entry.copy, entry.role
    if role is CopyRole.ACTIVE:
        await repair_active_copy(core, server, copy, placement)
        return True
    if entry.is_kept:
        return False
    is_complete = role in COMPLETE_INACTIVE_ROLES
    if is_complete and (placement.server is None or copy.epoch < placement.first_epoch):
        core.fleet.check_catalog_complete()  # An absent server may hold the successor.
        await core.commands.send(commands.KeepCopy(copy, **get_current_header(core, server)))
        return False
    is_retired_here = role is CopyRole.RETIRED and placement.server == server
    if is_retired_here and not await _has_later_copy(core, copy, placement):
        return await _revive_retired_copy(core, server, entry, placement)
    if role is CopyRole.FENCED or (placement.server, placement.epoch) == (server, copy.epoch):
        return False
    if is_complete and not await confirm_live_copy(core, copy.tenant, placement):
        return False
    # An unfinished creation may be an adoption, whose database must stay.
    keep_data = DRIVERS[core.fleet.get_server(server).driver].has_named_databases
    await core.commands.send(
        build_deletion(copy, role, get_current_header(core, server), keep_data)
    )
    return True


async def revive_copy(
    core: OrchestratorCore, server: str, copy: CopyId, placement: Placement
) -> int:
    """Activate `copy` at a new epoch, and return that. The repair of `server` then publishes it."""
    issue = partial(issue_revival_epoch, name=server, tenant=copy.tenant, expected=placement)
    epoch = await core.catalog.transact([*get_server_keys(server), PLACEMENTS[copy.tenant]], issue)
    await core.commands.send(commands.ReviveCopy(copy, epoch, **get_current_header(core, server)))
    return epoch


async def _has_later_copy(core: OrchestratorCore, copy: CopyId, placement: Placement) -> bool:
    return placement.epoch > copy.epoch and await confirm_live_copy(core, copy.tenant, placement)


async def repair_active_copy(
    core: OrchestratorCore, server: str, copy: CopyId, placement: Placement
) -> None:
    """Of two active copies, the one with the lower epoch is fenced."""
    is_successor = placement.server is not None and copy.epoch > placement.epoch
    if not is_successor and copy.epoch != placement.revival_epoch:
        await fence_copy(
            core, build_fence_spec(core, server, copy, placement.server, placement.epoch)
        )
        return
    if placement.server:
        routed = CopyId(copy.tenant, placement.epoch)
        await fence_copy(core, build_fence_spec(core, placement.server, routed, server, copy.epoch))
    keys = [*get_server_keys(server, placement.server or server), PLACEMENTS[copy.tenant]]
    await core.catalog.transact(
        keys, partial(publish_copy, name=server, copy=copy, expected=placement)
    )


async def _revive_retired_copy(
    core: OrchestratorCore, server: str, entry: CopyEntry, placement: Placement
) -> bool:
    """The route leads to `server`, which has handed off its last copy of the tenant."""
    move = entry.move
    if move is None:
        return False
    target = core.fleet.servers.get(move.target.name)
    if target and target.incarnation == move.target.incarnation and not target.is_lost:
        header = get_current_header(core, target.name)
        discard = build_deletion(move.target_copy, CopyRole.PREPARED, header)
        role = (await core.commands.send(discard)).role
        if role is CopyRole.ACTIVE and move.epoch > placement.epoch:
            await repair_active_copy(core, target.name, move.target_copy, placement)
            return True
        if role in ACTIVATED_ROLES:
            raise UnavailableError(f"copy {move.target_copy} on server {target.name} is {role}")
    await revive_copy(core, server, entry.copy, placement)
    return True
