"""Copies a role's password hash between servers, for `role sync`."""

import itertools
from collections.abc import Sequence

from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.core.command_sender import Recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.gateways import GetRoleVersion
from tenantshift.protocol.postgres import GetRoleVerifier, SetRoleVerifier


async def copy_verifier(
    core: OrchestratorCore, role: str, source: Recipient, recipients: Sequence[Recipient]
) -> list[str]:
    """Return the servers that have `role`. A password that changes meanwhile is not replaced."""
    versions = await gather_all(core.commands.send(GetRoleVersion(role, **r)) for r in recipients)
    verifier = await core.commands.send(GetRoleVerifier(role, **source))
    await gather_all(
        core.commands.send(SetRoleVerifier(role, verifier, version, **recipient))
        for recipient, version in zip(recipients, versions, strict=True)
        if version
    )
    return sorted(recipient["server"] for recipient in itertools.compress(recipients, versions))
