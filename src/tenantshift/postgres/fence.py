"""Stops every write to one database.

`ALLOW_CONNECTIONS false` survives a crash and, unlike `CONNECTION LIMIT 0`, also keeps superusers
out. The export's own sessions are already connected and never need to reconnect. The column
`is_frozen` distinguishes this fence from a database that its operator has closed.
"""

import asyncio
from collections.abc import Sequence

from tenantshift.postgres.quoting import quote_identifier, quote_literal
from tenantshift.postgres.server import POLL_INTERVAL_SECONDS, PostgresServer
from tenantshift.protocol.errors import FailureCause, RefusedError, UnavailableError

_STARTING_BACKENDS_QUERY = """
SELECT pid FROM pg_locks
WHERE locktype = 'object' AND classid = 'pg_database'::regclass AND mode = 'RowExclusiveLock'
    AND objid = (SELECT oid FROM pg_database WHERE datname = %s) AND pid IS NOT NULL
"""
_BACKENDS_QUERY = "SELECT pid FROM pg_stat_activity WHERE datname = %s"
_OLD_TRANSACTIONS_QUERY = """
SELECT format('the transaction of pid %%s (role %%I) has been open for %%s s',
              pid, usename, round(extract(epoch FROM now() - xact_start), 1))
FROM pg_stat_activity
WHERE datname = %s AND pid <> ALL(%s::int[]) AND backend_type = 'client backend'
    AND xact_start < now() - make_interval(secs => %s)
    AND NOT (wait_event IS NOT DISTINCT FROM 'advisory' AND pg_blocking_pids(pid) && %s::int[])
"""
_PREPARED_TRANSACTIONS_QUERY = """
SELECT format('prepared transaction %%L is unresolved', gid) FROM pg_prepared_xacts
WHERE database = %s AND coalesce(prepared < now() - make_interval(secs => %s), true)
"""
_FROZEN_QUERY = "SELECT FROM tenantshift.databases WHERE name = %s AND is_frozen"


class Fence:
    def __init__(self, server: PostgresServer, database: str, own_pids: Sequence[int] = ()) -> None:
        self._server = server
        self._database = database
        self._own_pids = list(own_pids)

    async def block_writes(self, grace_seconds: float) -> None:
        """Return once nothing can write. Call `unblock_writes` after an error too.

        Transactions that are already open get `grace_seconds` to end, and are never terminated.
        """
        get_time = asyncio.get_running_loop().time
        await self.check_open()
        await self.set_access(is_allowed=False)
        blocked_at = get_time()
        while blocker := await self.find_long_transaction(get_time() - blocked_at):
            if get_time() - blocked_at > grace_seconds:
                raise UnavailableError(blocker)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        await self.terminate_sessions()
        if blocker := await self._find_prepared_transaction(None):
            raise UnavailableError(blocker)

    async def is_blocked(self) -> bool:
        query = "SELECT FROM pg_database WHERE datname = %s AND NOT datallowconn"
        return bool(await self._server.fetch_rows(query, self._database))

    async def is_closed(self) -> bool:
        """Return whether the operator, rather than this fence, keeps connections out."""
        return await self.is_blocked() and not await self._is_frozen()

    async def check_open(self) -> None:
        """No session could copy a closed database."""
        if await self.is_closed():
            raise RefusedError(
                f'database "{self._database}" has ALLOW_CONNECTIONS false: set it to true, and '
                "keep clients out with REVOKE CONNECT",
                cause=FailureCause.TENANT,
            )

    async def _is_frozen(self) -> bool:
        return bool(await self._server.fetch_rows(_FROZEN_QUERY, self._database))

    async def unblock_writes(self) -> None:
        if await self._is_frozen() and await self.is_blocked():
            await self.set_access(is_allowed=True)

    async def set_access(self, is_allowed: bool) -> None:
        """A crash may lose this change, but it also ends the generation that relies on it."""
        await self._server.execute(
            f"ALTER DATABASE {quote_identifier(self._database)} ALLOW_CONNECTIONS {is_allowed}",
            f"UPDATE tenantshift.databases SET is_frozen = {not is_allowed} "
            f"WHERE name = {quote_literal(self._database)}",
        )

    async def terminate_sessions(self) -> None:
        """A backend that has passed the access check is in `pg_locks` before `pg_stat_activity`."""
        pids = await self._server.fetch_column(_STARTING_BACKENDS_QUERY, self._database)
        pids += await self._server.fetch_column(_BACKENDS_QUERY, self._database)
        await self._server.terminate_backends(list(set(pids).difference(self._own_pids)))

    async def find_long_transaction(self, min_age_seconds: float) -> str | None:
        """Describe a transaction that would probably make `block_writes` fail."""
        blocker = await self._find_open_transaction(min_age_seconds)
        return blocker or await self._find_prepared_transaction(min_age_seconds)

    async def _find_open_transaction(self, min_age_seconds: float) -> str | None:
        blockers = await self._server.fetch_column(
            _OLD_TRANSACTIONS_QUERY, self._database, self._own_pids, min_age_seconds, self._own_pids
        )
        return next(iter(blockers), None)

    async def _find_prepared_transaction(self, min_age_seconds: float | None) -> str | None:
        blockers = await self._server.fetch_column(
            _PREPARED_TRANSACTIONS_QUERY, self._database, min_age_seconds
        )
        return next(iter(blockers), None)
