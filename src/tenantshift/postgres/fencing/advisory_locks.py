"""The advisory locks in one database. A cutover would release them, so it waits until none is held.

A lock can protect work on any other connection, so nothing shows that releasing it is harmless.
"""

from typing import NamedTuple

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.gateways import END_LOCK_HOLDERS_SETTING
from tenantshift.protocol.postgres import CUTOVER_LOCK_KEY, ROUTER_LOCK_KEY

_REMEDY = "; release it, or run `tenantshift tenant pool-mode TENANT MODE --end-lock-holders`"
_OWN_KEYS = ", ".join(
    f"({key >> 32}::oid, {key & 0xFFFFFFFF}::oid, 1)" for key in (CUTOVER_LOCK_KEY, ROUTER_LOCK_KEY)
)
_LOCKS = f"""pg_locks
WHERE locktype = 'advisory' AND (classid, objid, objsubid) NOT IN ({_OWN_KEYS})
    AND database = (SELECT oid FROM pg_database WHERE datname = {{database}})"""
MAY_END_HOLDERS = f"""EXISTS (
    SELECT FROM pg_db_role_setting
    WHERE setdatabase = (SELECT oid FROM pg_database WHERE datname = {{database}})
        AND setrole = 0 AND '{END_LOCK_HOLDERS_SETTING}=on' = ANY(setconfig))"""
"""An SQL condition: the operator lets cutovers of `{database}` end the holders' sessions."""
# A lock without a PID belongs to a prepared transaction, for which the fence waits anyway.
_HOLDERS_QUERY = f"""
SELECT pid, format('%s/%s', classid, objid) FROM {_LOCKS}
    AND granted AND pid IS NOT NULL AND NOT {MAY_END_HOLDERS}
"""
HOLDER_DESCRIPTION_QUERY = f"""
SELECT format('the session of pid %s holds an advisory lock (%s)', pid, key) || '{_REMEDY}'
FROM ({_HOLDERS_QUERY}) holders(pid, key) WHERE pid <> ALL({{own_pids}}) LIMIT 1
"""
"""Describes one holder in `{database}` other than `{own_pids}`, if there is any."""
_END_WAITERS_STATEMENT = f"""
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE backend_xid IS NULL AND {MAY_END_HOLDERS}
    AND pid IN (SELECT pid FROM {_LOCKS} AND NOT granted)
"""


class LockHolder(NamedTuple):
    pid: int
    key: str  # CLASSID/OBJID, as in `pg_locks`


def describe_holder(holder: LockHolder) -> str:
    return f"the session of pid {holder.pid} holds an advisory lock ({holder.key}){_REMEDY}"


class AdvisoryLocks:
    def __init__(self, server: PostgresServer, database: str) -> None:
        self._server = server
        self._database = quote_literal(database)

    async def list_holders(self) -> set[LockHolder]:
        """Return the holders for which a cutover must wait: none with `MAY_END_HOLDERS`."""
        rows = await self._server.fetch_rows(_HOLDERS_QUERY.format(database=self._database))
        return {LockHolder(*row) for row in rows}

    async def end_waiters(self) -> None:
        """With `MAY_END_HOLDERS`, end the sessions that wait for a lock and have written nothing.

        The standby of a leader election would otherwise keep its transaction open forever.
        """
        await self._server.execute(_END_WAITERS_STATEMENT.format(database=self._database))
