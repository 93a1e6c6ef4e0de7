"""Ends the sessions that still read a retired copy on its server's standbys."""

import contextlib
from collections.abc import Mapping
from typing import Any

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.sql.hosts import PrimaryHost, connect_to_standby
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError
from tenantshift.postgres.state.names import DatabaseNames
from tenantshift.protocol.types import CopyId, CopyRole

_RETIRED_ROLES = (CopyRole.RETIRED, CopyRole.FENCED, CopyRole.DELETING)
_CLOSED_QUERY = "SELECT oid FROM pg_database WHERE datname = ANY(%s::name[]) AND NOT datallowconn"
# A backend that has passed the access check is in `pg_locks` before `pg_stat_activity`.
_TERMINATE_SESSIONS = """
SELECT count(pg_terminate_backend(pid)) FROM (
    SELECT pid FROM pg_locks WHERE classid = 'pg_database'::regclass AND objid = ANY(%s::oid[])
        AND mode = 'RowExclusiveLock'
    UNION SELECT pid FROM pg_stat_activity WHERE datid = ANY(%s::oid[])) sessions
"""
_OPEN_QUERY = "SELECT FROM pg_database WHERE oid = ANY(%s::oid[]) AND datallowconn"


class RetiredSessions:
    """A standby replays the closing of a database, but keeps its sessions until the drop."""

    def __init__(
        self, server: PostgresServer, host: PrimaryHost, ledger: LocalLedger, names: DatabaseNames
    ) -> None:
        self._server = server
        self._standbys = host.other_hosts
        self._ledger = ledger
        self._names = names
        self._finished: dict[str, set[CopyId]] = {}  # by the standby's address

    async def terminate_sessions(self) -> None:
        if self._standbys:
            entries = self._ledger.state.copies.values()
            copies = {entry.copy for entry in entries if entry.role in _RETIRED_ROLES}
            await gather_all(self._visit_standby(*item, copies) for item in self._standbys.items())

    async def _visit_standby(
        self, address: str, parameters: Mapping[str, Any], copies: set[CopyId]
    ) -> None:
        """A copy is finished once the standby refuses its logins, and then has no session."""
        finished = self._finished[address] = self._finished.get(address, set()) & copies
        if not (names := [self._names.get_name(copy) for copy in copies - finished]):
            return
        oids = await self._server.fetch_column(_CLOSED_QUERY, names)
        with contextlib.suppress(SessionLostError):
            async with connect_to_standby(parameters) as standby:
                is_open = await standby.fetch_rows(_OPEN_QUERY, oids)
                if not (await standby.fetch_value(_TERMINATE_SESSIONS, oids, oids) or is_open):
                    finished.update(copies)
