"""Gives a role one password hash again, after its password was changed on each of its servers.

Each `ALTER ROLE` picks its own salt, but PgBouncer has one hash per role name.
"""

import asyncio
import contextlib
import itertools
import math
from collections import Counter
from collections.abc import Collection, Sequence

import structlog
from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_all
from tenantshift.orchestrator.core.command_sender import Recipient, get_recipient
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.poolers import (
    GetRoleVersion,
    GetVerifierHistory,
    ReplaceVerifier,
    VerifierHistory,
)
from tenantshift.protocol.postgres import GetRoleVerifier, SetRoleVerifier

REPLY_TIMEOUT_SECONDS = 2.0

logger = structlog.get_logger()


def choose_common_verifier(histories: Collection[VerifierHistory]) -> str | None:
    """Return the hash that was set last, if the servers once shared one and have all replaced it.

    So a password that was changed on only some servers, or an unrelated role, is left alone. Hashes
    cannot show whether their passwords are equal, so only the last one is sure to be wanted. A hash
    that was just copied came from a rotation that may still be going on.
    """
    current = {history.current for history in histories}
    earlier = [set(history.earlier) for history in histories]
    replaced, copied = set[str]().union(*earlier), {history.copied for history in histories}
    if len(current) < 2 or not set.intersection(*earlier) or current & replaced - copied:
        return None
    changes = [(h.age_seconds, h.current) for h in histories if h.current not in replaced | copied]
    return min(changes)[1] if changes and max(changes)[0] < math.inf else None


def choose_equivalent_verifier(histories: Collection[VerifierHistory]) -> str | None:
    """Return the most common hash, or else the oldest, if all are hashes of the stored password.

    A creation makes another one while the servers that have the role do not answer.
    """
    counts = Counter(history.current for history in histories)
    if len(counts) < 2 or not all(history.is_stored_password for history in histories):
        return None
    return max(histories, key=lambda h: (counts[h.current], h.age_seconds, h.current)).current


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


async def complete_rotation(core: OrchestratorCore, role: str) -> None:
    """Servers that do not answer, or where no tenant uses `role`, take no part."""
    get_time = asyncio.get_running_loop().time
    reference_time = get_time() + REPLY_TIMEOUT_SECONDS

    async def fetch_history(recipient: Recipient) -> VerifierHistory | None:
        """Each age is that at `reference_time`, because the agents answer at different times."""
        with contextlib.suppress(TenantshiftError):
            request = GetVerifierHistory(role, **recipient)
            if history := await core.commands.send(request, REPLY_TIMEOUT_SECONDS):
                age_seconds = history.age_seconds + reference_time - get_time()
                return replace(history, age_seconds=age_seconds)
        return None

    recipients = list(map(get_recipient, core.fleet.list_pooled_servers()))
    histories = await gather_all(map(fetch_history, recipients))
    known = list(filter(None, histories))
    rotated = choose_common_verifier(known)
    if (verifier := rotated or choose_equivalent_verifier(known)) is None:
        return
    for recipient, history in zip(recipients, histories, strict=True):
        if history and history.current != verifier:
            with contextlib.suppress(TenantshiftError):
                request = ReplaceVerifier(
                    role, history.current, verifier, is_stored_password=not rotated, **recipient
                )
                await core.commands.send(request, REPLY_TIMEOUT_SECONDS)
                logger.info("role_verifier_unified", role=role, server=recipient["server"])
