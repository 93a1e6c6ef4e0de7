"""Counts the transactions that PostgreSQL runs in an idle session.

After DDL in any database, every idle backend invalidates its caches in catch-up transactions, which
`pg_stat_database` counts like a client's. See journal/postgres-load.md.
"""

from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SqlSession

_LOCAL_TRANSACTION_ID_QUERY = """
SELECT split_part(virtualxid, '/', 2)::bigint FROM pg_locks
WHERE pid = pg_backend_pid() AND locktype = 'virtualxid'
"""


class CatchupCounter:
    """Observes a session of its own, which is idle between calls."""

    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._session: SqlSession | None = None
        self._transaction_id = 0

    async def count_new_transactions(self) -> int:
        """Return the number of catch-up transactions since the previous call."""
        if self._session is None or not self._session.is_idle:
            self._session = await self._server.open_session(self._server.maintenance_database)
            self._transaction_id = await self._session.fetch_value(_LOCAL_TRANSACTION_ID_QUERY)
        expected_id = self._transaction_id + 1
        self._transaction_id = await self._session.fetch_value(_LOCAL_TRANSACTION_ID_QUERY)
        return max(0, self._transaction_id - expected_id)  # The ID can wrap around.
