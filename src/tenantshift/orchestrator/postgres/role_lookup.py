"""Tells the server of a new tenant how the region's other servers define the roles it lacks."""

from collections.abc import Sequence

from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.core.command_sender import Recipient, get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.errors import TenantshiftError, UnsupportedVersionError
from tenantshift.protocol.role_lookup import ListAbsentRoles, OfferRoles, ReportRoles
from tenantshift.protocol.types import InitialCopySpec


async def offer_roles(
    core: OrchestratorCore, recipient: Recipient, specs: Sequence[InitialCopySpec]
) -> None:
    if not (specs := [spec for spec in specs if spec.owner or spec.adopted_database]):
        return
    try:
        tenants = await core.commands.send(ListAbsentRoles(specs, **recipient))
    except UnsupportedVersionError:  # The agent has not been upgraded yet, and needs no offer.
        return
    if not tenants:
        return
    copies = [spec.copy for spec in specs]
    offer = OfferRoles(copies, {role: [] for role in tenants}, [], **recipient)

    async def collect_reports(other: Recipient) -> None:
        try:
            for report in await core.commands.send(ReportRoles(tenants, **other)):
                offer.reports[report.role.name].append(report)
        except TenantshiftError:
            offer.unreachable_servers.append(other["server"])

    await gather_all(
        collect_reports(get_recipient(server))
        for server in core.fleet.list_gateway_servers()
        if server.name != offer.server and not server.is_lost
    )
    await core.commands.send(offer)
