"""Keeps clients out of a database whose row in `pg_database` a prepared transaction has locked.

A login fails if a library of `session_preload_libraries` is missing, and only a superuser can
override that setting. A WAL sender loads no such library, so it is made read-only instead.
"""

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.settings_check import ADMISSION_FILE_SETTING

# The last entry for a name applies, so the database's own entries stay. `TRU` differs from those.
_LIBRARY_ENTRY = "'session_preload_libraries=database_closed_by_tenantshift'"
_READ_ONLY_ENTRY = "'default_transaction_read_only=TRU'"
_ENTRIES = f"ARRAY[{_LIBRARY_ENTRY}, {_READ_ONLY_ENTRY}]"

# A role's own value takes precedence over that of the database, which has `setrole = 0`.
_BLOCK_LOGINS = f"""
INSERT INTO pg_db_role_setting SELECT {{database_oid}}, setrole, {_ENTRIES} FROM (
    SELECT 0::oid AS setrole
    UNION SELECT setrole FROM pg_db_role_setting, unnest(setconfig) entry
    WHERE setdatabase = 0 AND split_part(entry, '=', 1) IN (
        'session_preload_libraries', 'default_transaction_read_only')
    EXCEPT SELECT setrole FROM pg_db_role_setting WHERE setdatabase = {{database_oid}}) missing;
UPDATE pg_db_role_setting SET setconfig = setconfig || {_ENTRIES}
WHERE setdatabase = {{database_oid}} AND NOT setconfig @> {_ENTRIES}
"""
_UNBLOCK_LOGINS = f"""
DELETE FROM pg_db_role_setting WHERE setdatabase = {{database_oid}} AND setconfig <@ {_ENTRIES};
UPDATE pg_db_role_setting
SET setconfig = array_remove(array_remove(setconfig, {_LIBRARY_ENTRY}), {_READ_ONLY_ENTRY})
WHERE setdatabase = {{database_oid}} AND setconfig && {_ENTRIES}
"""
_EFFECTIVE_QUERY = f"""
SELECT FROM pg_db_role_setting
WHERE setdatabase = {{database_oid}} AND setrole = 0 AND setconfig @> {_ENTRIES} AND NOT EXISTS (
    SELECT FROM pg_roles r
    WHERE current_setting('{ADMISSION_FILE_SETTING}', true) <> '' AND rolcanlogin AND NOT rolsuper
        AND (rolreplication OR has_parameter_privilege(r.oid, 'session_preload_libraries', 'SET'))
        AND has_database_privilege(r.oid, setdatabase, 'CONNECT'))
"""


class LoginBlock:
    def __init__(self, server: PostgresServer, database: str) -> None:
        self._server = server
        self._oid_query = f"(SELECT oid FROM pg_database WHERE datname = {quote_literal(database)})"

    async def block_logins(self) -> None:
        await self._server.execute(_BLOCK_LOGINS.format(database_oid=self._oid_query))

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
