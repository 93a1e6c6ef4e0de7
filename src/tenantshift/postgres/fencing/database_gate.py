"""Decides whether the database of a copy admits connections, while the server serves others.

| Reason | Closed by | Opened when |
|---|---|---|
| `CUTOVER` | `Fence.block_writes` | the move rolls back or tries again |
| `UNKNOWN_HANDOFF` | a start on a disk that may lack a handoff | target and catalog exclude one |
| `SUPERSEDED` | the proof of a handoff | never |

A closure is `ALLOW_CONNECTIONS false`. If a prepared transaction has locked the database's row, it
is a `reject` rule in the `pg_hba.conf` of every instance.
"""

import asyncio
import contextlib
from collections.abc import Mapping
from enum import Enum, auto
from typing import Any

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.fencing.closed_databases import OLD_LEDGER
from tenantshift.postgres.fencing.hba_rules import list_rejected_databases, set_rejected_databases
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.sql.hosts import connect_to_standby
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlBusyError, SqlError, SqlSession
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.protocol.types import CopyId, CopyRole

OPERATOR_APPLICATION_NAME = "tenantshift-operator"
"""A closure spares the superuser's session with this name, which can resolve the transaction."""

_OPERATOR_QUERY = """
SELECT pid FROM pg_stat_activity JOIN pg_roles r ON r.oid = usesysid
WHERE application_name = %s AND rolsuper
"""
_TERMINATE_SESSIONS = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = ANY(%s::name[])
"""


class ClosureReason(Enum):
    CUTOVER = auto()
    UNKNOWN_HANDOFF = auto()
    SUPERSEDED = auto()


class DatabaseGate:
    """The reasons are volatile: each generation closes its held copies again, before it serves."""

    def __init__(
        self,
        server: PostgresServer,
        ledger: LocalLedger,
        names: DatabaseNames,
        standbys: Mapping[str, Mapping[str, Any]],
    ) -> None:
        self._server = server
        self._ledger = ledger
        self._names = names
        self._standbys = standbys
        self._reasons: dict[CopyId, set[ClosureReason]] = {}
        self._rule_lock = asyncio.Lock()
        self._rejected: dict[CopyId, str] = {}  # the copies with a rule, and the name in it

    def has_reason(self, copy: CopyId, reason: ClosureReason) -> bool:
        return reason in self._reasons.get(copy, ())

    def list_rejected_copies(self) -> list[CopyId]:
        """Return the copies that only a rule keeps closed."""
        return [*self._rejected]

    async def close(self, copy: CopyId, reason: ClosureReason) -> None:
        """Refuse new sessions and end the others, or raise `SqlBusyError`.

        A database that its operator has closed stays so after `open`.
        """
        self._reasons.setdefault(copy, set()).add(reason)
        name = self._names.get_name(copy)
        async with self._server.borrow_session() as session:
            is_quarantined = await OLD_LEDGER.has_database(session, name)
            has_rule = name in await list_rejected_databases(session)
        operators = await self._server.fetch_column(_OPERATOR_QUERY, OPERATOR_APPLICATION_NAME)
        fence = Fence(self._server, name, operators)
        if has_rule:
            await self._add_rule(copy, "pg_hba.conf rejects its clients")
        elif is_quarantined or reason is ClosureReason.SUPERSEDED or not await fence.is_blocked():
            try:
                await fence.set_access(is_allowed=False)
            except SqlBusyError as error:
                await self._add_rule(copy, str(error))
        if is_quarantined and copy not in self._rejected:
            await self._server.execute(OLD_LEDGER.build_removal(self._server, name))
        # The fence of a superseded copy ends its sessions, after it has stopped the export.
        if copy in self._rejected or reason is not ClosureReason.SUPERSEDED:
            with contextlib.suppress(SqlBusyError):  # A paused backend exits once it resumes.
                await fence.terminate_sessions()

    async def open(self, copy: CopyId, reason: ClosureReason) -> None:
        """End `reason`, and admit sessions unless another reason remains."""
        if self._reasons.get(copy, set()) <= {reason}:
            await Fence(self._server, self._names.get_name(copy)).unblock_writes()
        self.forget_reason(copy, reason)
        if copy in self._rejected:
            await self.remove_unused_rules()

    def forget_reason(self, copy: CopyId, reason: ClosureReason) -> None:
        """End `reason`, and leave the database closed for the cutover or deletion that owns it."""
        self._reasons.get(copy, set()).discard(reason)
        if not self._reasons.get(copy):
            self._reasons.pop(copy, None)

    async def remove_unused_rules(self) -> None:
        """Keep only the primary's rules for active copies that have a reason."""
        async with self._rule_lock, self._server.borrow_session() as session:
            rejected = {
                copy: name
                for copy, name in self._rejected.items()
                if copy in self._reasons and self._ledger.state.get_role(copy) is CopyRole.ACTIVE
            }
            await set_rejected_databases(session, rejected.values())
            self._rejected = rejected

    async def copy_rules(self, standby: SqlSession) -> None:
        """Give `standby` the primary's rules, so that its promotion opens no closed database."""
        async with self._rule_lock:
            await _reject_on_standby(standby, [*self._rejected.values()])

    async def _add_rule(self, copy: CopyId, cause: str) -> None:
        if not self._server.capabilities.is_superuser:
            raise SqlBusyError(cause)
        async with self._rule_lock:
            rejected = self._rejected | {copy: self._names.get_name(copy)}
            try:
                for parameters in self._standbys.values():
                    async with connect_to_standby(parameters) as standby:
                        await _reject_on_standby(standby, [*rejected.values()])
                async with self._server.borrow_session() as session:
                    existing = await list_rejected_databases(session)
                    await set_rejected_databases(session, {*existing, *rejected.values()})
            except (SqlError, SessionLostError) as error:
                raise SqlBusyError(f"{cause}, and a rule cannot replace that: {error}") from None
            self._rejected = rejected


async def _reject_on_standby(standby: SqlSession, databases: list[str]) -> None:
    await set_rejected_databases(standby, databases)
    if databases:
        await standby.fetch_rows(_TERMINATE_SESSIONS, databases)
