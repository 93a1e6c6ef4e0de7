"""Compares a server's ledger with the catalog at the start of a generation."""

from functools import partial

from tenantshift.handoff.ledger_check import (
    RequestVerdict,
    check_ledger,
    list_held_copies,
    request_repeated_verdict,
    request_suspects,
)
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.failover.election import AgentElection
from tenantshift.postgres.failover.lost_commits import (
    clear_lost_commits,
    has_lost_commits,
    has_restarted,
    record_start,
)
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.moves.suspect_databases import SuspectDatabases
from tenantshift.postgres.sql.hosts import PrimaryHost
from tenantshift.postgres.sql.session import SqlBusyError
from tenantshift.protocol.errors import TRANSIENT_ERRORS
from tenantshift.protocol.membership import LedgerVerdict
from tenantshift.protocol.types import CopyId


class StartCheck:
    def __init__(
        self,
        driver: PostgresDriver,
        server: str,
        incarnation: int,
        request_verdict: RequestVerdict,
        problems: ProblemBoard,
    ) -> None:
        self._driver = driver
        self._arguments = driver, server, incarnation, request_verdict
        self.suspects = SuspectDatabases(
            driver.server, driver.names, problems, partial(request_suspects, *self._arguments)
        )

    async def check_ledger(self, election: AgentElection, host: PrimaryHost) -> None:
        """Fence the superseded copies, and close those whose handoff the disk may lack."""

        async def needs_verdict() -> bool:
            async with server.borrow_session() as session:
                return lacks_commits or not await election.has_current_evidence(session, host)

        driver, server = self._driver, self._driver.server
        lacks_commits, is_restarted = await has_lost_commits(server), await has_restarted(server)
        # A synchronous standby proves nothing: it may be a clone of the same restored disk.
        may_lack_handoff = lacks_commits or is_restarted
        needs_check = lacks_commits or election.needs_ledger_check
        copies = list(driver.ledger.state.copies)
        verdict = None
        try:
            if may_lack_handoff and not needs_check:
                verdict = await self._request_verdict(copies)
                # Only the full check makes the catalog learn a disk that it has not confirmed.
                is_unknown = driver.ledger.state.lacks_adoption(verdict.assignment.catalog)
                needs_check = bool(verdict.superseded) or is_unknown
            if needs_check:
                verdict = await check_ledger(*self._arguments)
                election.needs_ledger_check = False
                may_lack_handoff |= bool(verdict.superseded)  # Their `CopyFenced` was refused.
        except TRANSIENT_ERRORS:
            if may_lack_handoff and await needs_verdict():
                raise
        if may_lack_handoff:
            undecided: list[CopyId] = []
            if verdict:
                driver.unknown_handoffs.held.observe_verdict(verdict)
                candidates = copies if verdict.may_lack_moves and await needs_verdict() else []
                undecided = list_held_copies(driver.ledger.state, verdict, candidates)
            await driver.unknown_handoffs.hold_copies(undecided)
        try:
            await driver.unknown_handoffs.close_databases()
        except SqlBusyError:  # The next generation need not close a copy that is released now.
            await self.release_copies()
            raise
        await self.suspects.load()
        if lacks_commits or election.has_lost_ledger:
            await self.suspects.close_databases()
            election.has_lost_ledger = False
        await record_start(server)
        if lacks_commits:
            await clear_lost_commits(server)

    async def release_copies(self) -> None:
        await self._driver.unknown_handoffs.release_copies(self._request_verdict)

    async def _request_verdict(self, copies: list[CopyId]) -> LedgerVerdict:
        return await request_repeated_verdict(*self._arguments, copies)
