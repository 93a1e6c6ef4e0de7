"""The advisory locks in one database. A cutover would release them, so it waits until none is held.

A lock can protect work on any other connection, so nothing shows that releasing it is harmless.
"""

from typing import NamedTuple

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.termination import format_is_terminable
from tenantshift.postgres.state.own_settings import format_own_setting
from tenantshift.protocol.gateways import END_LOCK_HOLDERS_SETTING
from tenantshift.protocol.postgres import CUTOVER_LOCK_KEY, ROUTER_LOCK_KEY

_REMEDY = "; release it, or repeat the operation with --end-blocking-sessions"
_OWN_KEYS = ", ".join(
    f"({key >> 32}::oid, {key & 0xFFFFFFFF}::oid, 1)" for key in (CUTOVER_LOCK_KEY, ROUTER_LOCK_KEY)
)
_LOCKS = f"""pg_locks
WHERE locktype = 'advisory' AND (classid, objid, objsubid) NOT IN ({_OWN_KEYS})
    AND database = (SELECT oid FROM pg_database WHERE datname = {{database}})"""
_END_SETTING = format_own_setting(
    "(SELECT oid FROM pg_database WHERE datname = {database})", END_LOCK_HOLDERS_SETTING
)
_HAS_END_SETTING = f"({_END_SETTING} IS NOT DISTINCT FROM 'on')"
# A lock without a PID belongs to a prepared transaction, for which the fence waits anyway.
_HOLDERS_QUERY = f"""
SELECT pid, format('%s/%s', classid, objid) FROM {_LOCKS}
    AND granted AND pid IS NOT NULL AND NOT {{may_end}}
"""
HOLDER_DESCRIPTION_QUERY = f"""
SELECT format('the session of pid %s holds an advisory lock (%s)', pid, key) || '{_REMEDY}'
FROM ({_HOLDERS_QUERY}) holders(pid, key) WHERE pid <> ALL({{own_pids}}) LIMIT 1
"""
"""Describes one holder in `{database}` other than `{own_pids}`, unless `{may_end}` is true."""
PREPARED_TRANSACTIONS_QUERY = """
SELECT format('prepared transaction %L is unresolved', gid) FROM pg_prepared_xacts
WHERE database = {database} AND prepared < {started_before}
"""
_STATE_QUERY = f"""
SELECT pid, format('%s/%s', classid, objid), {{may_end}} FROM {_LOCKS}
    AND granted AND pid IS NOT NULL
UNION ALL SELECT NULL, *, false FROM ({PREPARED_TRANSACTIONS_QUERY} LIMIT 1) prepared
"""
_END_WAITERS_STATEMENT = f"""
SELECT pg_terminate_backend(pid) FROM pg_stat_activity a
WHERE backend_xid IS NULL AND {{may_end}} AND {format_is_terminable("a.pid")}
    AND pid IN (SELECT pid FROM {_LOCKS} AND NOT granted)
"""


class LockHolder(NamedTuple):
    pid: int
    key: str  # CLASSID/OBJID, as in `pg_locks`


class LockState(NamedTuple):
    holders: set[LockHolder]  # for which a cutover must wait
    has_endable_holder: bool
    prepared_transaction: str | None  # describes one; it may hold locks, and blocks in any case


def describe_holder(holder: LockHolder) -> str:
    return f"the session of pid {holder.pid} holds an advisory lock ({holder.key}){_REMEDY}"


def build_lock_literals(database: str, ends_sessions: bool) -> dict[str, str]:
    """`may_end` is an SQL condition: the operator lets this cutover end the holders' sessions."""
    literal = quote_literal(database)
    may_end = "true" if ends_sessions else _HAS_END_SETTING.format(database=literal)
    return {"database": literal, "may_end": may_end}


class AdvisoryLocks:
    def __init__(self, server: PostgresServer, database: str, ends_sessions: bool = False) -> None:
        self._server = server
        self._literals = build_lock_literals(database, ends_sessions)
        self.ends_sessions = ends_sessions
        """Whether the fence will end every session, whatever it holds or has open."""

    async def list_holders(self) -> set[LockHolder]:
        """Return the holders for which a cutover must wait: none if it may end them."""
        rows = await self._server.fetch_rows(_HOLDERS_QUERY.format(**self._literals))
        return {LockHolder(*row) for row in rows}

    async def read_lock_state(self) -> LockState:
        """Read the state in one query, because each round trip prolongs the write pause."""
        query = _STATE_QUERY.format(started_before="'infinity'", **self._literals)
        rows = await self._server.fetch_rows(query)
        return LockState(
            {LockHolder(pid, text) for pid, text, may_end in rows if pid and not may_end},
            any(may_end for _, _, may_end in rows),
            next((text for pid, text, _ in rows if not pid), None),
        )

    async def end_waiters(self) -> None:
        """If holders may be ended, end the sessions that wait for a lock and have not written.

        The standby of a leader election would otherwise keep its transaction open forever.
        """
        await self._server.execute(_END_WAITERS_STATEMENT.format(**self._literals))
