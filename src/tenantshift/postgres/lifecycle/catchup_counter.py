"""Counts the transactions that PostgreSQL runs in an idle session.

After DDL in any database, every idle backend invalidates its caches in catch-up transactions, which
`pg_stat_database` counts like a client's. See journal/design/postgres-load.md.
"""

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import ConnectionFailedError

_LOCAL_TRANSACTION_ID_QUERY = """
SELECT split_part(virtualxid, '/', 2)::bigint FROM pg_locks
WHERE pid = pg_backend_pid() AND locktype = 'virtualxid'
"""


class CatchupCounter:
    """Observes a session of its own, which is idle between calls.

    On a server without a free connection it has none, and counts nothing.
    """

    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._transaction_id = 0

    async def count_new_transactions(self) -> int:
        """Return the number of catch-up transactions since the previous call."""
        pool = self._server.pool
        session = pool.optional_session
        if session is None or not session.is_idle:
            if pool.has_recent_refusal():
                return 0
            try:
                session = await self._server.open_session(self._server.maintenance_database)
            except ConnectionFailedError:
                return 0
            self._transaction_id = await session.fetch_value(_LOCAL_TRANSACTION_ID_QUERY)
        pool.optional_session, expected_id = None, self._transaction_id + 1
        try:
            self._transaction_id = await session.fetch_value(_LOCAL_TRANSACTION_ID_QUERY)
        except BaseException:
            session.close()
            raise
        pool.optional_session = session
        return max(0, self._transaction_id - expected_id)  # The ID can wrap around.
