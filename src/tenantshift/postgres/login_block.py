"""Keeps clients out of a database whose row in `pg_database` a prepared transaction has locked.

A login fails if a library of `session_preload_libraries` is missing, and only a superuser can
override that setting. A WAL sender loads no such library, so it is made read-only instead.
"""

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SqlSession
from tenantshift.postgres.settings_check import ADMISSION_FILE_SETTING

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


class LoginBlock:
    def __init__(self, server: PostgresServer | SqlSession, database: str) -> None:
        self._server = server
        self._oid_query = f"(SELECT oid FROM pg_database WHERE datname = {quote_literal(database)})"

    async def block_logins(self) -> None:
        await self._server.execute(self.build_block())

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
        await self._server.execute(self.build_removal())

    def build_removal(self) -> str:
        """Return `unblock_logins` as statements. Without a block they lock no row."""
        return _UNBLOCK_LOGINS.format(database_oid=self._oid_query)

    async def is_effective(self) -> bool:
        """Return whether logins are blocked, and the server may admit clients.

        It may not if only its admission file excludes a non-superuser that can override the block.
        """
        query = _EFFECTIVE_QUERY.format(database_oid=self._oid_query)
        return bool(await self._server.fetch_rows(query))
