"""Keeps a moving tenant's database closed after a restart, because the disk may lack its handoff.

The target must revoke the prepare of an open export, which also invalidates a token in transit.
The catalog must know no other successor, because the disk may also lack the export.
"""

import contextlib

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.held_copies import HeldCopies, RequestCopyVerdict
from tenantshift.handoff.ledger import LocalLedger
from tenantshift.handoff.ledger_check import list_held_copies
from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.fencing.database_gate import ClosureReason, DatabaseGate
from tenantshift.postgres.moves.asynchronous_handoff import AsynchronousFreezes
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import CopyId, CopyRole, MoveParameters

_TABLE = "tenantshift.held_copies"


class UnknownHandoffs:
    def __init__(
        self,
        server: PostgresServer,
        ledger: LocalLedger,
        gate: DatabaseGate,
        freezes: AsynchronousFreezes,
        held: HeldCopies,
        problems: ProblemBoard,
    ) -> None:
        self._server = server
        self._ledger = ledger
        self._gate = gate
        self._freezes = freezes
        self._problems = problems
        self.held = held

    async def start(self) -> None:
        """Continue the holds of earlier generations."""
        await self._server.execute(
            f"CREATE TABLE IF NOT EXISTS {_TABLE} (tenant text NOT NULL, epoch bigint NOT NULL)"
        )
        copies = [CopyId(*row) for row in await self._server.fetch_rows(f"TABLE {_TABLE}")]
        self.held.set_copies(copies)
        self._freezes.inherited.update(c for c in copies if c.tenant in self._ledger.state.exports)

    async def hold_copies(self, undecided: list[CopyId]) -> None:
        """Hold `undecided`, and the copy of each export whose prepare is not revoked now."""
        exports = self._ledger.state.exports.values()
        moves = [export.move for export in exports if export.abort_reason is None]
        moves = [move for move in moves if not move.is_stage_only]
        self._freezes.inherited.update(move.source_copy for move in moves)
        await gather_all(self._try_revocation(m) for m in moves if m.source_copy not in undecided)
        copies = {*self.held.list_copies(), *undecided, *self._freezes.inherited}
        await self._store_copies(list(filter(self._is_active, copies)))

    async def _try_revocation(self, move: MoveParameters) -> None:
        with contextlib.suppress(TenantshiftError):  # The export's job repeats it.
            await self._freezes.exclude_handoff(move)

    async def close_databases(self) -> None:
        """Call this before `admit_clients`."""
        for copy in filter(self._is_active, self.held.list_copies()):
            await self._gate.close(copy, ClosureReason.UNKNOWN_HANDOFF)
        await self._gate.remove_unused_rules()

    async def release_copies(self, request_verdict: RequestCopyVerdict) -> None:
        """The export's job or the move's workflow fences a copy that was handed off."""
        await self._monitor_rules()
        if not (copies := self.held.list_copies()):
            return
        verdict = await self.held.fetch_verdict(self._ledger.state, request_verdict)
        inherited = self._freezes.inherited
        if not verdict.may_lack_moves:
            inherited.difference_update(move.source_copy for move in verdict.aborted)
        unconfirmed = {*list_held_copies(self._ledger.state, verdict, copies), *inherited}
        held = [copy for copy in copies if copy in unconfirmed and self._is_active(copy)]
        for copy in {*copies} - {*held}:
            # An export's job ends its own freeze.
            if self._is_active(copy) and copy.tenant not in self._ledger.state.exports:
                await self._gate.open(copy, ClosureReason.UNKNOWN_HANDOFF)
            else:
                self._gate.forget_reason(copy, ClosureReason.UNKNOWN_HANDOFF)
        await self._store_copies(held)

    async def _monitor_rules(self) -> None:
        """Restore a rule that a tool has overwritten, and remove that of a fenced copy."""
        if self._gate.list_rejected_copies():
            await self._gate.remove_unused_rules()
        problems = [
            Problem(
                kind="database_locked",
                message=f"pg_hba.conf rejects the clients of tenant {copy.tenant}, because a "
                "prepared transaction kept the agent from closing its database",
                next_step="resolve the prepared transaction, or start the target of the "
                "tenant's move if it is down",
                subject=copy.tenant,
            )
            for copy in self._gate.list_rejected_copies()
        ]
        self._problems.set_problems("hba rules", problems)

    def _is_active(self, copy: CopyId) -> bool:
        return self._ledger.state.get_role(copy) is CopyRole.ACTIVE

    async def _store_copies(self, copies: list[CopyId]) -> None:
        if copies != self.held.list_copies():
            rows = (f"({quote_literal(copy.tenant)}, {copy.epoch})" for copy in copies)
            await self._server.execute(
                f"DELETE FROM {_TABLE}", *(f"INSERT INTO {_TABLE} VALUES {row}" for row in rows)
            )
            self.held.set_copies(copies)
