"""Finds DDL that commits several times, and leaves a schema that no dump reproduces in between."""

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import MoveWaitingError

_QUERY = r"""
SELECT pid FROM pg_stat_progress_create_index WHERE datname = %s AND command ~ 'CONCURRENTLY'
UNION SELECT pid FROM pg_stat_activity WHERE datname = %s AND state = 'active'
    AND query ~* '\m(create|drop|reindex|detach)\M[^;'']*\mconcurrently\M'
"""


async def check_no_concurrent_ddl(server: PostgresServer, database: str) -> None:
    for pid in await server.fetch_column(_QUERY, database, database):
        raise MoveWaitingError(f"pid {pid} runs a CONCURRENTLY statement that changes the schema")
