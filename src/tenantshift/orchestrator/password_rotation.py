"""Gives a role one password hash again, after its password was changed on each of its servers.

Each `ALTER ROLE` picks its own salt, but PgBouncer has one hash per role name.
"""

import contextlib
from collections.abc import Collection

import structlog

from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.command_sender import Recipient, get_recipient
from tenantshift.orchestrator.core import OrchestratorCore
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.poolers import GetVerifierHistory, ReplaceVerifier, VerifierHistory

REPLY_TIMEOUT_SECONDS = 2.0

logger = structlog.get_logger()


def choose_common_verifier(histories: Collection[VerifierHistory]) -> str | None:
    """Return None unless the servers once had the same hash, and all of them have replaced it.

    So a password that was changed on only some servers, or an unrelated role, is left alone.
    """
    current = {history.current for history in histories}
    earlier = [set(history.earlier) for history in histories]
    if (
        len(current) > 1
        and set.intersection(*earlier)
        and current.isdisjoint(set().union(*earlier))
    ):
        return min(current)  # PgBouncer has made the same choice.
    return None


async def complete_rotation(core: OrchestratorCore, role: str) -> None:
    """Servers that do not answer, or where no tenant uses `role`, take no part."""

    async def fetch_history(recipient: Recipient) -> VerifierHistory | None:
        with contextlib.suppress(TenantshiftError):
            request = GetVerifierHistory(role, **recipient)
            return await core.commands.send(request, REPLY_TIMEOUT_SECONDS)
        return None

    recipients = list(map(get_recipient, core.fleet.list_pooled_servers()))
    histories = await gather_all(map(fetch_history, recipients))
    if (verifier := choose_common_verifier(list(filter(None, histories)))) is None:
        return
    for recipient, history in zip(recipients, histories, strict=True):
        if history and history.current != verifier:
            with contextlib.suppress(TenantshiftError):
                request = ReplaceVerifier(role, history.current, verifier, **recipient)
                await core.commands.send(request, REPLY_TIMEOUT_SECONDS)
                logger.info("role_verifier_unified", role=role, server=recipient["server"])
