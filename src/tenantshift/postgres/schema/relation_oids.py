"""Keeps an import's relations from getting the OIDs that the tenant's relations had before.

A result names each column's table by its OID. Clients such as JDBC cache names by that OID, on
connections that outlive moves. An unknown OID makes them read the catalog again.
"""

import bisect

from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SqlSession

MAX_EARLIER_OID_COUNT = 10_000
"""Of the copies before the source's. The oldest are forgotten first."""
OID_MARGIN = 20_000
"""Covers concurrent allocations, and lets tenants with adjacent OIDs share a template."""
OIDS_PER_FILE = 4
MAX_SKIPPED_OID_COUNT = 1_000_000

_RELATIONS_QUERY = """
SELECT oid FROM pg_class
WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'
"""
_EARLIER_OIDS_QUERY = f"""
SELECT unnest(oids[:{MAX_EARLIER_OID_COUNT}])
FROM tenantshift.former_relations JOIN pg_database ON oid = database_oid WHERE datname = %s
"""
_STORE_QUERY = f"""
WITH orphans AS (
    DELETE FROM tenantshift.former_relations WHERE database_oid IN (
        SELECT database_oid FROM tenantshift.former_relations
        WHERE database_oid NOT IN (SELECT oid FROM pg_database) FOR UPDATE SKIP LOCKED))
INSERT INTO tenantshift.former_relations
SELECT oid, (%s::oid[])[:{MAX_EARLIER_OID_COUNT}] FROM pg_database WHERE datname = %s
ON CONFLICT (database_oid) DO UPDATE SET oids = excluded.oids RETURNING 1
"""
# No statement sets the counter. pg_nextoid takes one value, and changes no catalog.
_SKIP_QUERY = """
SELECT max(pg_nextoid('pg_am', 'oid', 'pg_am_oid_index')) FROM generate_series(1, %s::int)
"""


async def read_relation_oids(session: SqlSession) -> set[int]:
    return {oid for (oid,) in await session.fetch_rows(_RELATIONS_QUERY)}


async def list_former_oids(server: PostgresServer, session: SqlSession, database: str) -> list[int]:
    """Return the OIDs that an import of `database` must avoid, the latest copy's first."""
    current = await read_relation_oids(session)
    return [*sorted(current), *await server.fetch_column(_EARLIER_OIDS_QUERY, database)]


async def store_former_oids(server: PostgresServer, database: str, oids: list[int]) -> None:
    await server.fetch_rows(_STORE_QUERY, f"{{{','.join(map(str, oids))}}}", database)


async def skip_former_oids(server: PostgresServer, oids: list[int], file_count: int) -> None:
    """Advance the server's OID counter until a restore is unlikely to assign any of `oids`."""
    oids, skip_count, total_count = sorted(oids), 1, 0
    while oids and skip_count > 0 and total_count < MAX_SKIPPED_OID_COUNT:
        (counter,) = await server.fetch_column(_SKIP_QUERY, skip_count)
        total_count += skip_count
        index = bisect.bisect(oids, counter + OID_MARGIN + OIDS_PER_FILE * file_count)
        skip_count = oids[index - 1] + OID_MARGIN - counter if index else 0
