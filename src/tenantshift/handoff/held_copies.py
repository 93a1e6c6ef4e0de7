"""Copies that take no requests, because their disk may have forgotten a handoff."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from tenantshift.handoff.ledger_check import (
    RequestVerdict,
    list_held_copies,
    request_repeated_verdict,
)
from tenantshift.handoff.primary import Primary
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.handoff.state import LedgerState
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.membership import LedgerVerdict
from tenantshift.protocol.problems import HANDOFF_UNKNOWN, Problem
from tenantshift.protocol.types import CopyId

POLL_INTERVAL_SECONDS = 0.25

RequestCopyVerdict = Callable[[list[CopyId]], Awaitable[LedgerVerdict]]


class HeldCopies:
    """Volatile: each generation calls `set_copies` before it serves.

    A held copy's export stays open, so that a later generation finds it without the catalog.
    """

    def __init__(self, problems: ProblemBoard) -> None:
        self._problems = problems
        self._copies: dict[str, CopyId] = {}
        self._superseded_copies: set[CopyId] = set()
        self._may_lack_moves = False  # as in the last verdict

    def list_copies(self) -> list[CopyId]:
        return [*self._copies.values()]

    def find_copy(self, tenant: str) -> CopyId | None:
        return self._copies.get(tenant)

    def set_copies(self, copies: list[CopyId]) -> None:
        self._copies = {copy.tenant: copy for copy in copies}
        self._report_problems()

    def observe_verdict(self, verdict: LedgerVerdict) -> None:
        self._superseded_copies = {move.source_copy for move in verdict.superseded}
        if self._may_lack_moves != verdict.may_lack_moves:
            self._may_lack_moves = verdict.may_lack_moves
            self._report_problems()

    def _report_problems(self) -> None:
        tenants = [*self._copies][: 1 if self._may_lack_moves else None]
        self._problems.set_problems("held_copies", map(self._build_problem, tenants))

    def _build_problem(self, tenant: str) -> Problem:
        if self._may_lack_moves:
            return Problem(
                kind=HANDOFF_UNKNOWN,
                message=f"the server has restarted and holds {len(self._copies)} tenant(s), "
                "because the catalog is incomplete and its disk may lack their handoffs",
                next_step="start every server, or declare it lost. To continue without an absent "
                "one, run `tenantshift region resume --forget-absent-servers`",
            )
        return Problem(
            kind=HANDOFF_UNKNOWN,
            message=f"the source of tenant {tenant} has restarted during its move, and only the "
            "target knows whether it was handed off",
            next_step="start the move's target, or declare it lost",
            subject=tenant,
        )

    def check_tenant(self, tenant: str) -> None:
        if tenant in self._copies:
            raise UnavailableError(self._build_problem(tenant).message)

    async def fetch_verdict(self, state: LedgerState, request: RequestCopyVerdict) -> LedgerVerdict:
        """An incomplete catalog releases no copy, so it is asked only about the exported ones."""
        if self._may_lack_moves:
            verdict = await request([c for c in self.list_copies() if c.tenant in state.exports])
            self.observe_verdict(verdict)
            if verdict.may_lack_moves:
                return verdict
        verdict = await request(self.list_copies())
        self.observe_verdict(verdict)
        return verdict

    async def wait_for_decision(self, copy: CopyId) -> None:
        """Return once `copy` is not held, or is known to be superseded."""
        while self._copies.get(copy.tenant) == copy and copy not in self._superseded_copies:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def release_copies(
        self, primary: Primary, server: str, request_verdict: RequestVerdict
    ) -> None:
        """Return once no copy is held. The move's workflow fences one that was handed off."""
        request = partial(
            request_repeated_verdict, primary.driver, server, primary.incarnation, request_verdict
        )
        while self._copies:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            verdict = await self.fetch_verdict(primary.state, request)
            self.set_copies(list_held_copies(primary.state, verdict, self.list_copies()))
