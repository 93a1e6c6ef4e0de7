"""Copies that take no requests, because their disk may have forgotten a handoff."""

import asyncio

from tenantshift.handoff.ledger_check import RequestVerdict, list_unconfirmed_copies
from tenantshift.handoff.primary import Primary
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import CopyId

POLL_INTERVAL_SECONDS = 0.25


def describe_held_copy(copy: CopyId) -> str:
    return (
        f"the source of tenant {copy.tenant} has restarted during its move, and only the target "
        "knows whether it was handed off"
    )


class HeldCopies:
    """Volatile, because each generation begins with a ledger check."""

    def __init__(self) -> None:
        self._copies: dict[str, CopyId] = {}

    def set_copies(self, primary: Primary, copies: list[CopyId]) -> None:
        self._copies = {copy.tenant: copy for copy in copies}
        problems = (
            Problem(
                kind="handoff_unknown",
                message=describe_held_copy(copy),
                next_step="start the move's target, or declare it lost",
                subject=copy.tenant,
            )
            for copy in copies
        )
        primary.problems.set_problems("held_copies", problems)

    def check_tenant(self, tenant: str) -> None:
        if copy := self._copies.get(tenant):
            raise UnavailableError(describe_held_copy(copy))

    async def release_copies(
        self, primary: Primary, server: str, request_verdict: RequestVerdict
    ) -> None:
        """Return once no copy is held. The move's workflow fences one that was handed off."""
        while self._copies:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            held = [*self._copies.values()]
            copies = await list_unconfirmed_copies(
                primary.driver, server, primary.incarnation, request_verdict, held
            )
            self.set_copies(primary, copies)
