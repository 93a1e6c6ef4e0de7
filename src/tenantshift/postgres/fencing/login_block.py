"""Keeps clients out of a database whose row in `pg_database` a prepared transaction has locked.

A login fails if a library of `session_preload_libraries` is missing, and only a superuser can
override that setting. A WAL sender loads no such library, so it is made read-only instead.
Where those settings are locked too, or do not suffice, a rule in `pg_hba.conf` is added.
"""

import contextlib

from tenantshift.postgres.fencing.hba_rules import (
    list_rejected_databases,
    reject_database,
    remove_rejection,
)
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlBusyError, SqlError, SqlSession
from tenantshift.postgres.sql.settings_check import ADMISSION_FILE_SETTING, LAUNCHED_SETTING

# The last entry for a name applies, so the database's own entries stay. `TRU` differs from those.
_LIBRARY_ENTRY = "'session_preload_libraries=database_closed_by_tenantshift'"
_READ_ONLY_ENTRY = "'default_transaction_read_only=TRU'"
_ENTRIES = f"ARRAY[{_LIBRARY_ENTRY}, {_READ_ONLY_ENTRY}]"
_TERMINATION_ENTRY = "'tenantshift.sessions_terminated=on'::text"

# A role's own value takes precedence over that of the database, which has `setrole = 0`.
_DEFAULT_ROLES_QUERY = """
SELECT 0::oid UNION SELECT setrole FROM pg_db_role_setting, unnest(setconfig) entry
WHERE setdatabase = 0 AND split_part(entry, '=', 1) IN (
    'session_preload_libraries', 'default_transaction_read_only')
"""
_LOGIN_ROLES_QUERY = "SELECT oid FROM pg_roles WHERE rolcanlogin"
_BLOCK_LOGINS = f"""
INSERT INTO pg_db_role_setting SELECT {{database_oid}}, setrole, {_ENTRIES} FROM (
    {{roles}} EXCEPT SELECT setrole FROM pg_db_role_setting WHERE setdatabase = {{database_oid}}
) missing(setrole);
UPDATE pg_db_role_setting SET setconfig = setconfig || {_ENTRIES}
WHERE setdatabase = {{database_oid}} AND NOT setconfig @> {_ENTRIES}
    AND (setrole <> 0 OR setrole IN ({{roles}}))
"""
_UNBLOCK_LOGINS = f"""
DELETE FROM pg_db_role_setting
WHERE setdatabase = {{database_oid}} AND setconfig <@ ({_ENTRIES} || {_TERMINATION_ENTRY});
UPDATE pg_db_role_setting SET setconfig = array_remove(array_remove(array_remove(
    setconfig, {_LIBRARY_ENTRY}), {_READ_ONLY_ENTRY}), {_TERMINATION_ENTRY})
WHERE setdatabase = {{database_oid}} AND setconfig && {_ENTRIES}
"""
_RECORD_TERMINATION = f"""
UPDATE pg_db_role_setting SET setconfig = setconfig || {_TERMINATION_ENTRY}
WHERE (setdatabase, setrole) IN (
    SELECT setdatabase, setrole FROM pg_db_role_setting
    WHERE setdatabase = {{database_oid}} AND setconfig @> {_ENTRIES} FOR UPDATE SKIP LOCKED)
"""
_ENTRY_QUERY = (
    "SELECT FROM pg_db_role_setting WHERE setdatabase = {database_oid} AND {entry} = ANY(setconfig)"
)
_EFFECTIVE_QUERY = f"""
SELECT FROM pg_db_role_setting
WHERE setdatabase = {{database_oid}} AND setrole = 0 AND setconfig @> {_ENTRIES} AND NOT EXISTS (
    SELECT FROM pg_roles r
    WHERE current_setting('{ADMISSION_FILE_SETTING}', true) <> '' AND rolcanlogin AND NOT rolsuper
        AND (rolreplication OR has_parameter_privilege(r.oid, 'session_preload_libraries', 'SET'))
        AND has_database_privilege(r.oid, setdatabase, 'CONNECT'))
"""
_IS_LAUNCHED_QUERY = f"SELECT WHERE current_setting('{LAUNCHED_SETTING}', true) = 'on'"


class LoginBlock:
    def __init__(self, server: PostgresServer | SqlSession, database: str) -> None:
        self._server = server
        self._database = database
        self._oid_query = f"(SELECT oid FROM pg_database WHERE datname = {quote_literal(database)})"

    def _borrow_session(self) -> contextlib.AbstractAsyncContextManager[SqlSession]:
        if isinstance(self._server, SqlSession):
            return contextlib.nullcontext(self._server)
        return self._server.borrow_session()

    async def block_logins(self) -> None:
        try:
            await self._server.execute(self.build_block())
        except SqlBusyError:
            await self._server.execute(self.build_block(is_per_role=True))
        if await self._is_launched() and not await self.is_effective():
            async with self._borrow_session() as session:
                with contextlib.suppress(SqlError):  # `is_effective` then stays false.
                    await reject_database(session, self._database)

    async def _is_launched(self) -> bool:
        """On any other server, Patroni or a configuration tool can rewrite `pg_hba.conf`."""
        return bool(await self._server.fetch_rows(_IS_LAUNCHED_QUERY))

    async def has_hba_rule(self) -> bool:
        async with self._borrow_session() as session:
            return self._database in await list_rejected_databases(session)

    def build_block(self, is_per_role: bool = False) -> str:
        """With `is_per_role`, the database's own settings may be locked, but new roles log in."""
        roles = _LOGIN_ROLES_QUERY if is_per_role else _DEFAULT_ROLES_QUERY
        return _BLOCK_LOGINS.format(database_oid=self._oid_query, roles=roles)

    async def is_installed(self) -> bool:
        return await self._has_entry(_LIBRARY_ENTRY)

    async def record_termination(self) -> None:
        """Call this once the sessions from before the block are terminated."""
        await self._server.execute(_RECORD_TERMINATION.format(database_oid=self._oid_query))

    async def has_terminated_sessions(self) -> bool:
        """If so, each session has overridden the block, as to resolve the prepared transaction."""
        return await self._has_entry(_TERMINATION_ENTRY)

    async def _has_entry(self, entry: str) -> bool:
        query = _ENTRY_QUERY.format(database_oid=self._oid_query, entry=entry)
        return bool(await self._server.fetch_rows(query))

    async def unblock_logins(self) -> None:
        async with self._borrow_session() as session:
            await session.execute(self.build_removal())
            await remove_rejection(session, self._database)

    def build_removal(self) -> str:
        """Return the statements of `unblock_logins`. Without a block they lock no row."""
        return _UNBLOCK_LOGINS.format(database_oid=self._oid_query)

    async def is_effective(self) -> bool:
        """Return whether logins are blocked, and the server may admit clients.

        It may not if only its admission file excludes a non-superuser that can override the block.
        """
        if await self._server.fetch_rows(_EFFECTIVE_QUERY.format(database_oid=self._oid_query)):
            return True
        return await self._is_launched() and await self.is_installed() and await self.has_hba_rule()
