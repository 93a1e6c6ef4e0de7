"""Reads the tenants' grants to PUBLIC and the predefined roles, for all imports of a server."""

import asyncio
from collections.abc import Mapping
from typing import NamedTuple

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.access.activity import Activity, read_activity
from tenantshift.postgres.access.boundary import inspect_grantees
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlBusyError
from tenantshift.protocol.errors import MoveWaitingError, TenantshiftError
from tenantshift.protocol.types import CopyId

MAX_CONCURRENT_INSPECTIONS = 4

_IS_OPEN_QUERY = "SELECT FROM pg_database WHERE datname = %s AND datallowconn"

Grantees = frozenset[str]
"""As from `inspect_grantees`."""
PendingInspection = asyncio.Task[Grantees | TenantshiftError]


class FrozenDatabaseError(MoveWaitingError):
    """The database is closed for a cutover, and may open again."""


class _Inspection(NamedTuple):
    start_time: float
    activity: Activity | None  # before the inspection
    grantees: Grantees


class GrantInspector:
    """Inspections run in the background, so they outlast a request and hold no lock."""

    def __init__(self, server: PostgresServer, ledger: LocalLedger) -> None:
        self._server = server
        self._ledger = ledger
        self._inspections: dict[CopyId, _Inspection] = {}
        self._queued: dict[CopyId, PendingInspection] = {}  # those that have not started
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_INSPECTIONS)

    async def request_grantees(
        self, databases: Mapping[CopyId, str], start_time: float
    ) -> dict[CopyId, Grantees | PendingInspection]:
        """Return the grantees that each database has at some time after `start_time`."""
        for copy in self._inspections.keys() - self._ledger.state.copies.keys():
            del self._inspections[copy]
        activities = await read_activity(self._server, list(databases.values()))
        return {
            copy: self._request_inspection(copy, database, activities.get(database), start_time)
            for copy, database in databases.items()
        }

    def _find_unchanged(self, copy: CopyId, activity: Activity | None) -> _Inspection | None:
        inspection = self._inspections.get(copy)
        if inspection and activity and activity.is_unchanged_since(inspection.activity):
            return inspection
        return None

    def _request_inspection(
        self, copy: CopyId, database: str, activity: Activity | None, start_time: float
    ) -> Grantees | PendingInspection:
        inspection = self._inspections.get(copy)
        if inspection and (
            inspection.start_time >= start_time or self._find_unchanged(copy, activity)
        ):
            return inspection.grantees
        if copy not in self._queued:
            self._queued[copy] = asyncio.create_task(self._run_inspection(copy, database))
        return self._queued[copy]

    async def _run_inspection(self, copy: CopyId, database: str) -> Grantees | TenantshiftError:
        """Return an error instead of raising it, because no import may wait for it any more."""
        async with self._semaphore:
            del self._queued[copy]
            try:
                return await self._inspect_database(copy, database)
            except TenantshiftError as error:
                return error

    async def _inspect_database(self, copy: CopyId, database: str) -> Grantees:
        """Nobody can use a database that is closed."""
        start_time = asyncio.get_running_loop().time()
        activity = (await read_activity(self._server, [database])).get(database)
        if inspection := self._find_unchanged(copy, activity):  # Its sessions have ended meanwhile.
            self._inspections[copy] = inspection._replace(start_time=start_time)
            return inspection.grantees
        try:
            grantees = await inspect_grantees(self._server, database)
        except (SessionLostError, SqlBusyError) as error:
            message = f'the target cannot read the grants of database "{database}": {error}'
            if await self._server.fetch_rows(_IS_OPEN_QUERY, database):
                raise MoveWaitingError(message) from None
            if copy.tenant in self._ledger.state.exports:
                raise FrozenDatabaseError(message) from None
            return frozenset()
        self._inspections[copy] = _Inspection(start_time, activity, grantees)
        return grantees
