"""Asks servers about single copies. `confirm_live_copy` is the rule for deleting an old copy."""

from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.catalog.records import MoveRecord, Placement
from tenantshift.handoff.records import ACTIVATED_ROLES
from tenantshift.orchestrator.core.command_sender import REPLY_TIMEOUT_SECONDS, get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.commands import ConfirmCopy, CopyStatus, FenceCopy, RevokeImport
from tenantshift.protocol.types import CopyId, Footprint, MoveParameters, ServerEndpoint, Strategy


async def fetch_placement(core: OrchestratorCore, tenant: str) -> Placement:
    return await core.catalog.read_record(PLACEMENTS[tenant]) or Placement()


async def fetch_copy_status(
    core: OrchestratorCore,
    server: str,
    copy: CopyId,
    timeout_seconds: float = REPLY_TIMEOUT_SECONDS,
) -> CopyStatus:
    recipient = get_recipient(core.fleet.get_server(server))
    return await core.commands.send(ConfirmCopy(copy, False, **recipient), timeout_seconds)


async def revoke_import(
    core: OrchestratorCore, move: MoveRecord, timeout_seconds: float = REPLY_TIMEOUT_SECONDS
) -> CopyStatus:
    """Invalidate any token of `move`, unless it was used. The source must have aborted `move`."""
    recipient = get_recipient(core.fleet.get_server(move.target))
    return await core.commands.send(RevokeImport(move.target_copy, **recipient), timeout_seconds)


async def confirm_live_copy(
    core: OrchestratorCore, tenant: str, placement: Placement, source: str | None = None
) -> bool:
    """Return whether the copy of `placement` makes the tenant's earlier copies dispensable.

    Its server must answer now that the copy is activated, and stored at the required redundancy.
    False means that the server lacks the copy. A lower redundancy raises `UnavailableError`.
    A copy that is retired again counts, because this rule protects it in turn.
    If server `source` has the only earlier copy in question, its own redundancy can suffice.
    """
    if placement.server is None:  # The tenant was deleted.
        core.fleet.check_catalog_complete()
        return True
    recipient = get_recipient(core.fleet.get_server(placement.server))
    count = core.fleet.get_resources(source).live_standby_count if source else None
    request = ConfirmCopy(CopyId(tenant, placement.epoch), True, count, **recipient)
    return (await core.commands.send(request)).role in ACTIVATED_ROLES


def build_fence_spec(
    core: OrchestratorCore, server: str, copy: CopyId, live_server: str | None, live_epoch: int
) -> MoveParameters:
    """Describe that `copy` on `server` was superseded. `live_server` is None after a deletion."""

    def get_endpoint(name: str) -> ServerEndpoint:
        return core.fleet.get_endpoint(core.fleet.get_server(name))

    return MoveParameters(
        move_id=f"fence-{copy}",
        tenant=copy.tenant,
        source=get_endpoint(server),
        source_epoch=copy.epoch,
        target=get_endpoint(live_server or server),
        epoch=live_epoch if live_server else copy.epoch,
        strategy=Strategy.DUMP,
        footprint=Footprint(),
    )


async def fence_copy(core: OrchestratorCore, spec: MoveParameters) -> CopyStatus:
    header = core.commands.get_header(spec.source.name, spec.source.incarnation)
    return await core.commands.send(FenceCopy(spec, **header))
