"""Keeps a source's copy frozen on an asynchronous standby that is promoted without the handoff.

The standbys store the freeze before the handoff can commit. After a promotion, only the target
knows whether it did, so the freeze ends only once the target has revoked its prepare.
"""

import asyncio
from collections.abc import Callable
from weakref import WeakValueDictionary

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.standbys import StandbyMonitor
from tenantshift.protocol.commands import RevokeImport, RevokePrepare
from tenantshift.protocol.errors import StaleEpochError
from tenantshift.protocol.gateways import TIMELINE_QUERY
from tenantshift.protocol.server_client import ServerClient
from tenantshift.protocol.types import CopyId, CopyRole, MoveParameters

DISCARD_TIMEOUT_SECONDS = 2.0

_TABLE = "tenantshift.asynchronous_freezes"
_IS_FROZEN = "name IN (SELECT name FROM tenantshift.databases WHERE is_frozen)"
_INHERITED_QUERY = f"""
SELECT tenant, epoch FROM {_TABLE} JOIN tenantshift.databases USING (name)
WHERE is_frozen AND timeline <> ({TIMELINE_QUERY})
"""


class AsynchronousFreezes:
    def __init__(
        self,
        server: PostgresServer,
        standbys: StandbyMonitor,
        client: ServerClient,
        is_target_lost: Callable[[MoveParameters], bool],
    ) -> None:
        self._is_target_lost = is_target_lost
        self._replicated: set[CopyId] = set()
        self._revocation_locks: WeakValueDictionary[CopyId, asyncio.Lock] = WeakValueDictionary()
        self._server = server
        self._standbys = standbys
        self._client = client
        self.inherited: set[CopyId] = set()
        """The copies that were frozen on another timeline, or exported before a restart."""
        self.revoked_imports: set[CopyId] = set()

    async def start(self) -> None:
        await self._server.execute(
            f"CREATE TABLE IF NOT EXISTS {_TABLE} (name name NOT NULL, timeline bigint NOT NULL)"
        )
        self.inherited = {CopyId(*row) for row in await self._server.fetch_rows(_INHERITED_QUERY)}

    async def replicate_freeze(self, copy: CopyId, database: str) -> None:
        """Call this between the freeze of `copy` and its handoff."""
        self._replicated.discard(copy)
        if self._standbys.required_count and not await self._standbys.is_synchronous():
            name = quote_literal(database)
            await self._server.execute(
                f"DELETE FROM {_TABLE} WHERE name = {name} OR NOT {_IS_FROZEN}",
                f"INSERT INTO {_TABLE} SELECT {name}, ({TIMELINE_QUERY})",
            )
            await self._standbys.confirm_source_redundancy()
            self._replicated.add(copy)

    async def wait_for_handoff(self, move: MoveParameters, standby_count: int) -> None:
        """Return once no promotion can make the source's copy writable again.

        `standby_count` standbys have the handoff. One that has only the freeze keeps that.
        """
        if move.source_copy in self._replicated:
            self._replicated.remove(move.source_copy)
        else:
            await self._standbys.wait_for_handoff(standby_count)

    async def exclude_handoff(self, move: MoveParameters) -> None:
        """Raise unless the freeze may end: `StaleEpochError` if the handoff has happened."""
        if self._is_target_lost(move):  # As after a handoff, the tenant returns to this copy.
            self.inherited.discard(move.source_copy)
        if move.source_copy not in self.inherited:
            return
        async with self._revocation_locks.setdefault(move.source_copy, asyncio.Lock()):
            if move.source_copy in self.inherited:
                await self._revoke_prepare(move)
                self.inherited.discard(move.source_copy)

    async def _revoke_prepare(self, move: MoveParameters) -> None:
        """Discard the import only if a generation that this disk lacks may have prepared it."""
        target, copy = move.target, move.target_copy
        name, incarnation = target.name, target.incarnation
        request = RevokePrepare(copy, self._server.generation, server=name, incarnation=incarnation)
        status = await self._client.call(target, request, DISCARD_TIMEOUT_SECONDS)
        if status.role is CopyRole.IMPORTING:
            return
        discard = RevokeImport(copy, server=name, incarnation=incarnation)
        status = await self._client.call(target, discard, DISCARD_TIMEOUT_SECONDS)
        if status.role not in (CopyRole.DELETING, None):
            raise StaleEpochError(f"{target.name} has activated copy {copy}")
        self.revoked_imports.add(copy)
