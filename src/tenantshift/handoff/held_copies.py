"""Copies that take no requests, because their disk may have forgotten a handoff."""

import asyncio

from tenantshift.handoff.ledger_check import (
    RequestVerdict,
    list_held_copies,
    request_repeated_verdict,
)
from tenantshift.handoff.primary import Primary
from tenantshift.handoff.problems import ProblemBoard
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
    """Volatile: each generation calls `set_copies` before it serves.

    A held copy's export stays open, so that a later generation finds it without the catalog.
    """

    def __init__(self, problems: ProblemBoard) -> None:
        self._problems = problems
        self._copies: dict[str, CopyId] = {}
        self._superseded_copies: set[CopyId] = set()

    def list_copies(self) -> list[CopyId]:
        return [*self._copies.values()]

    def set_copies(self, copies: list[CopyId]) -> None:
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
        self._problems.set_problems("held_copies", problems)

    def check_tenant(self, tenant: str) -> None:
        if copy := self._copies.get(tenant):
            raise UnavailableError(describe_held_copy(copy))

    async def wait_for_decision(self, copy: CopyId) -> None:
        """Return once `copy` is not held, or is known to be superseded."""
        while self._copies.get(copy.tenant) == copy and copy not in self._superseded_copies:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def release_copies(
        self, primary: Primary, server: str, request_verdict: RequestVerdict
    ) -> None:
        """Return once no copy is held. The move's workflow fences one that was handed off."""
        self._superseded_copies = set()
        while self._copies:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            verdict = await request_repeated_verdict(
                primary.driver, server, primary.incarnation, request_verdict, self.list_copies()
            )
            self._superseded_copies = {move.source_copy for move in verdict.superseded}
            self.set_copies(list_held_copies(primary.state, verdict, self.list_copies()))
