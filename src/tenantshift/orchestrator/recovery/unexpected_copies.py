"""`server delete-copy`: deletes a copy that a recovery kept and that `audit` reports."""

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.records import Placement
from tenantshift.catalog.servers import check_not_recovering
from tenantshift.orchestrator.admin.audit import get_open_workflows
from tenantshift.orchestrator.command_sender import LONG_POLL_SECONDS, CommandHeader, get_recipient
from tenantshift.orchestrator.core import Core
from tenantshift.protocol import commands
from tenantshift.protocol.errors import NotFoundError, RefusedError
from tenantshift.protocol.types import CopyId, CopyRole


async def delete_unexpected_copy(core: Core, name: str, copy: CopyId) -> None:
    """Return once the files of `copy` are gone from server `name`.

    Epochs are never reused, so only a recovery can put an unused copy into use again. The header is
    built before the check, and the server refuses it after such a recovery.
    """
    await core.catalog.synchronize_mirror()
    server = core.fleet.get_server(name)
    if server.confirmed_boot_id is None:
        raise RefusedError(f"server {name} has never reported to this catalog; start its members")
    header = core.commands.get_header(name, server.incarnation)
    inventory = await core.commands.send(commands.GetInventory(**get_recipient(server)))
    role = next((entry.role for entry in inventory.copies if entry.copy == copy), None)
    if role is None:
        raise NotFoundError(f"server {name} has no copy {copy}")
    await _check_unused(core, name, copy)
    command = _build_deletion(copy, role, header)
    while (role := (await core.commands.send(command)).role) is not None:
        if role is not CopyRole.DELETING:
            raise RefusedError(f"copy {copy} has become {role}; run `tenantshift audit` again")


async def _check_unused(core: Core, name: str, copy: CopyId) -> None:
    placement = await core.catalog.read_record(PLACEMENTS[copy.tenant]) or Placement()
    await core.catalog.synchronize_mirror()
    check_not_recovering(core.fleet.region)
    if (placement.server, placement.epoch) == (name, copy.epoch):
        raise RefusedError(
            f"copy {copy} is the live copy; `tenantshift tenant delete` deletes its tenant"
        )
    workflows = get_open_workflows(core, name)
    if placement.workflow_id or any(copy in copies for copies in workflows.values()):
        raise RefusedError(f"tenant {copy.tenant} has an open workflow; see `tenantshift moves`")


def _build_deletion(
    copy: CopyId, role: CopyRole, header: CommandHeader
) -> commands.Command[commands.CopyStatus]:
    if role is CopyRole.RETIRED:
        return commands.DropRetiredCopy(copy, LONG_POLL_SECONDS, **header)
    if role in (CopyRole.IMPORTING, CopyRole.PREPARED):
        return commands.DiscardImport(
            copy, source_aborted=True, wait_seconds=LONG_POLL_SECONDS, **header
        )
    return commands.DeleteTenant(copy, LONG_POLL_SECONDS, **header)
