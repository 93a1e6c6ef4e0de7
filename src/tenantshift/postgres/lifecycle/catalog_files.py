"""Estimates a database's files from its `pg_class`, for an agent that cannot list directories.

`pg_relation_size` would be exact, but waits for the tenant's locks, and opens every relation.
"""

import contextlib

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlSession

EMPTY_DATABASE_FILE_COUNT = 300

# A table gets a free space map and a visibility map once it has rows, at the latest from a vacuum.
# The directory, `PG_VERSION`, `pg_filenode.map` and `pg_internal.init` are the other four.
_COUNT_QUERY = """
SELECT 4 + sum(1 + (relpersistence = 'u')::int + CASE
    WHEN relkind = 'i' THEN (relpages > 128)::int WHEN relkind = 'S' THEN 0
    WHEN relpages > 0 OR pg_stat_get_tuples_inserted(oid) > 0 THEN 2 ELSE 0 END)
FROM pg_class WHERE relkind IN ('r', 'i', 't', 'm', 'S') AND NOT relisshared
"""
_CAN_CONNECT_QUERY = """
SELECT FROM pg_database WHERE datname = %s AND datallowconn AND datconnlimit NOT IN (-2, 0)
    AND NOT datistemplate AND has_database_privilege(oid, 'CONNECT')
"""


async def count_relation_files(
    server: PostgresServer, database: str, session: SqlSession | None
) -> int | None:
    """Return None if no `session` is given or can be opened. Later segments are not counted."""
    if session:
        return int(await session.fetch_value(_COUNT_QUERY))
    if await server.fetch_rows(_CAN_CONNECT_QUERY, database):
        with (
            contextlib.suppress(SessionLostError),
            contextlib.closing(await server.open_session(database)) as session,
        ):
            return int(await session.fetch_value(_COUNT_QUERY))
    return None
