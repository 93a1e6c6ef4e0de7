"""`server delete-copy` and `revive-copy`: decide about a copy that `audit` reports."""

import asyncio

from tenantshift.catalog.records import Placement
from tenantshift.catalog.servers import check_not_recovering
from tenantshift.handoff.records import REVIVABLE_ROLES
from tenantshift.orchestrator.consistency.attempts import check_request_is_current
from tenantshift.orchestrator.consistency.audit import get_open_workflows
from tenantshift.orchestrator.consistency.live_copy import (
    confirm_live_copy,
    fetch_copy_status,
    fetch_placement,
)
from tenantshift.orchestrator.consistency.tenant_repair import (
    build_deletion,
    get_current_header,
    revive_copy,
)
from tenantshift.orchestrator.core.command_sender import CommandHeader
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.errors import NotFoundError, RefusedError
from tenantshift.protocol.types import CopyId, CopyRole

PUBLICATION_POLL_COUNT = 80
PUBLICATION_POLL_SECONDS = 0.1


async def delete_unexpected_copy(core: OrchestratorCore, name: str, copy: CopyId) -> None:
    """Return once the files of `copy` are gone from server `name`.

    Epochs are never reused, so only a recovery can put an unused copy into use again. The header is
    built before the check, and the server refuses it after such a recovery.
    """
    header, role = await _find_copy(core, name, copy)
    placement = await _check_unused(core, name, copy)
    if placement.server and not await confirm_live_copy(core, copy.tenant, placement):
        raise RefusedError(
            f"copy {copy} may be the last one, because server {placement.server} lacks the live "
            f"copy; run `tenantshift server revive-copy {name} {copy}`, or delete the tenant first"
        )
    await check_request_is_current(core)
    command = build_deletion(copy, role, header)
    while (new_role := (await core.commands.send(command)).role) is not None:
        if new_role is not CopyRole.DELETING:
            raise RefusedError(f"copy {copy} has become {new_role}; run `tenantshift audit` again")


async def revive_unexpected_copy(core: OrchestratorCore, name: str, copy: CopyId) -> None:
    """Return once `copy` is the tenant's live copy. The tenant must have no other."""
    _, role = await _find_copy(core, name, copy)
    if role not in REVIVABLE_ROLES:
        raise RefusedError(f"copy {copy} is {role}, expected {' or '.join(REVIVABLE_ROLES)}")
    placement = await fetch_placement(core, copy.tenant)
    if placement.server is None:
        core.fleet.check_catalog_complete()
    elif await confirm_live_copy(core, copy.tenant, placement):
        raise RefusedError(f"tenant {copy.tenant} has a live copy on server {placement.server}")
    epoch = await revive_copy(core, name, copy, placement)
    for _ in range(PUBLICATION_POLL_COUNT):
        if (await fetch_placement(core, copy.tenant)).epoch >= epoch:
            return
        await asyncio.sleep(PUBLICATION_POLL_SECONDS)
    raise RefusedError(f"copy {copy} is revived, but has no route yet; see `tenantshift status`")


async def _find_copy(
    core: OrchestratorCore, name: str, copy: CopyId
) -> tuple[CommandHeader, CopyRole]:
    await core.catalog.synchronize_mirror()
    if core.fleet.get_server(name).confirmed_boot_id is None:
        raise RefusedError(f"server {name} has never reported to this catalog; start its members")
    header = get_current_header(core, name)
    role = (await fetch_copy_status(core, name, copy)).role
    if role is None:
        raise NotFoundError(f"server {name} has no copy {copy}")
    return header, role


async def _check_unused(core: OrchestratorCore, name: str, copy: CopyId) -> Placement:
    placement = await fetch_placement(core, copy.tenant)
    await core.catalog.synchronize_mirror()
    check_not_recovering(core.fleet.region)
    if (placement.server, placement.epoch) == (name, copy.epoch):
        raise RefusedError(
            f"copy {copy} is the live copy; `tenantshift tenant delete` deletes its tenant"
        )
    workflows = get_open_workflows(core, name)
    if placement.workflow_id or any(copy in copies for copies in workflows.values()):
        raise RefusedError(f"tenant {copy.tenant} has an open workflow; see `tenantshift moves`")
    return placement
