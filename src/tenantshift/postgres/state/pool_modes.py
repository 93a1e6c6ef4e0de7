"""Each tenant's pool mode. It is a setting of the database, so moves and backups carry it."""

from tenantshift.concurrency.batching import split_batches
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.own_settings import build_own_setting, format_own_setting
from tenantshift.protocol.gateways import END_LOCK_HOLDERS_SETTING, POOL_MODE_SETTING, PoolMode

DATABASES_PER_TRANSACTION = 200

STORED_MODE_EXPRESSION = format_own_setting("d.oid", POOL_MODE_SETTING)
"""The setting of the `pg_database` row `d`, or NULL."""
_IS_UPGRADED_QUERY = """
SELECT FROM pg_attribute
WHERE attrelid = 'tenantshift.server'::regclass AND attname = 'has_pool_modes'
"""
_UNSET_DATABASES_QUERY = f"""
SELECT DISTINCT datname FROM tenantshift.databases JOIN pg_database d ON datname = name
WHERE {STORED_MODE_EXPRESSION} IS NULL
"""


class PoolModes:
    """`configured_default` is the fleet's `default_pool_mode`, if it has one."""

    def __init__(self, server: PostgresServer, configured_default: PoolMode | None) -> None:
        self._server = server
        self._configured_default = configured_default

    def parse_mode(self, stored_mode: str | None) -> PoolMode:
        """Return the mode of a database whose `STORED_MODE_EXPRESSION` is `stored_mode`."""
        if stored_mode in set(PoolMode):
            return PoolMode(stored_mode or "")
        return self._configured_default or PoolMode.SESSION

    async def read_mode(self, database: str) -> PoolMode:
        query = f"SELECT (SELECT {STORED_MODE_EXPRESSION} FROM pg_database d WHERE datname = %s)"
        return self.parse_mode(*await self._server.fetch_column(query, database))

    async def store_mode(self, database: str, pool_mode: PoolMode, ends_lock_holders: bool) -> None:
        async with self._server.borrow_session() as session:
            await session.commit_durably(
                build_own_setting(database, POOL_MODE_SETTING, pool_mode),
                build_own_setting(
                    database, END_LOCK_HOLDERS_SETTING, "on" if ends_lock_holders else None
                ),
            )

    async def store_earlier_default(self) -> None:
        """Store the mode of tenants that an earlier release created, once for each server."""
        if await self._server.fetch_rows(_IS_UPGRADED_QUERY):
            return
        pool_mode = self._configured_default or PoolMode.TRANSACTION
        databases = await self._server.fetch_column(_UNSET_DATABASES_QUERY)
        async with self._server.borrow_session() as session:
            for batch in split_batches(databases, DATABASES_PER_TRANSACTION):
                await session.execute(
                    *(build_own_setting(name, POOL_MODE_SETTING, pool_mode) for name in batch)
                )
            await session.commit_durably(
                "ALTER TABLE tenantshift.server ADD IF NOT EXISTS has_pool_modes boolean"
            )
