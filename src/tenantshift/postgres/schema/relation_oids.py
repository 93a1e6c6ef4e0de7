"""Keeps an import's relations from getting the OIDs that the tenant's relations had before.

A result names each column's table by its OID. Clients such as JDBC cache names by that OID, on
connections that outlive moves. An unknown OID makes them read the catalog again.
"""

from collections.abc import Sequence

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession

MAX_EARLIER_OID_COUNT = 10_000
"""Of the copies before the source's. The oldest are forgotten first."""
OID_MARGIN = 20_000
"""Covers concurrent allocations, and lets tenants with adjacent OIDs share a template."""
OIDS_PER_FILE = 4
MAX_SKIPPED_OID_COUNT = 1_000_000
"""About a second of work. Beyond it, a restore reserves the OIDs instead."""
MAX_RESTRICTED_SKIP_COUNT = 200_000
"""Each leaves dead rows in two catalogs. Beyond it, a reused OID ends the tenant's sessions."""
LOOKAHEAD_OID_COUNT = 100_000
"""More than a server's restores use between two calls of `FormerOidMonitor.advance_counter`."""
MAX_SKIPS_PER_CALL = 250_000

_RELATIONS_QUERY = """
SELECT oid FROM pg_class
WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relpersistence <> 't'
"""
_EARLIER_OIDS_QUERY = f"""
SELECT unnest(oids[:{MAX_EARLIER_OID_COUNT}])
FROM tenantshift.former_relations JOIN pg_database ON oid = database_oid WHERE datname = %s
"""
# `OID_MARGIN` covers the rounding.
_ROUNDED_OIDS_QUERY = """
SELECT database_oid, ARRAY(SELECT DISTINCT id::int8 / 8192 * 8192 FROM unnest(oids) id)
FROM tenantshift.former_relations WHERE database_oid NOT IN (SELECT unnest(%s::oid[])) LIMIT 100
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
_RESTRICTED_SKIP_QUERY = "SELECT max(lo_create(0)) FROM generate_series(1, %s::int)"
# PostgreSQL gives no relation an OID that pg_class has. Autovacuum ignores composite types.
_RESERVATION_QUERY = """
WITH placeholders AS (
    INSERT INTO pg_class
    SELECT placeholder.*
    FROM (SELECT unnest(%s::oid[]) EXCEPT SELECT oid FROM pg_class) former (oid), pg_class base,
        jsonb_populate_record(base, jsonb_build_object(
            'oid', former.oid, 'relname', 'tenantshift_reserved_' || former.oid,
            'relnamespace', 'pg_toast'::regnamespace::oid, 'relkind', 'c', 'reltype', 0,
            'relnatts', 0, 'relhasrules', false, 'relacl', NULL)) placeholder
    WHERE base.oid = 'pg_tables'::regclass)
SELECT 1
"""
_RELEASE_STATEMENT = """
DELETE FROM pg_class WHERE relnamespace = 'pg_toast'::regnamespace AND relkind = 'c'
"""


def _format_array(oids: Sequence[int]) -> str:
    return f"{{{','.join(map(str, oids))}}}"


async def read_relation_oids(session: SqlSession) -> set[int]:
    return {oid for (oid,) in await session.fetch_rows(_RELATIONS_QUERY)}


async def list_former_oids(server: PostgresServer, session: SqlSession, database: str) -> list[int]:
    """Return the OIDs that an import of `database` must avoid, the latest copy's first."""
    current = await read_relation_oids(session)
    return [*sorted(current), *await server.fetch_column(_EARLIER_OIDS_QUERY, database)]


async def store_former_oids(server: PostgresServer, database: str, oids: list[int]) -> None:
    await server.fetch_rows(_STORE_QUERY, _format_array(oids), database)


async def reserve_oids(session: SqlSession, oids: Sequence[int]) -> None:
    """No new relation of the session's database gets any of `oids` until `release_oids`."""
    await session.fetch_rows(_RESERVATION_QUERY, _format_array(oids))


async def release_oids(session: SqlSession) -> None:
    await session.execute(_RELEASE_STATEMENT)


async def _take_oids(server: PostgresServer, count: int) -> int:
    """Return the last one. Without a superuser, large objects take them and are rolled back."""
    if server.capabilities.is_superuser:
        return int((await server.fetch_column(_SKIP_QUERY, count))[0])
    async with server.borrow_session() as session:
        await session.execute("BEGIN")
        counter: int = await session.fetch_value(_RESTRICTED_SKIP_QUERY, count)
        await session.execute("ROLLBACK")
    return counter


def _find_unused_range(sorted_oids: list[int], start: int, length: int) -> int:
    """Return the first value from `start` with no OID within `length` after it, or the margin."""
    for oid in sorted_oids:
        if oid <= start + length + OID_MARGIN:
            start = max(start, oid + OID_MARGIN)
    return start


async def skip_former_oids(server: PostgresServer, oids: list[int], file_count: int) -> bool:
    """Advance the server's OID counter until a restore is unlikely to assign any of `oids`.

    Return False if that takes more than `MAX_SKIPPED_OID_COUNT`.
    """
    oids, skip_count, total_count = sorted(oids), 1, 0
    is_superuser = server.capabilities.is_superuser
    max_count = MAX_SKIPPED_OID_COUNT if is_superuser else MAX_RESTRICTED_SKIP_COUNT
    while oids and skip_count:
        total_count += skip_count
        if total_count > max_count:
            return False
        counter = await _take_oids(server, skip_count)
        skip_count = _find_unused_range(oids, counter, OIDS_PER_FILE * file_count) - counter
    return True


class FormerOidMonitor:
    """Keeps the server's counter away from its tenants' former OIDs, for their later tables."""

    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._database_oids: list[int] = []
        self._sorted_oids: list[int] = []

    async def advance_counter(self) -> None:
        server = self._server
        if not server.capabilities.is_superuser:  # The gateways still detect a reused OID.
            return
        if rows := await server.fetch_rows(_ROUNDED_OIDS_QUERY, _format_array(self._database_oids)):
            self._database_oids += [database_oid for database_oid, _ in rows]
            self._sorted_oids = sorted(set(self._sorted_oids).union(*(oids for _, oids in rows)))
        if self._sorted_oids:
            counter = await _take_oids(server, 1)
            end = _find_unused_range(self._sorted_oids, counter, LOOKAHEAD_OID_COUNT)
            if end > counter:
                await _take_oids(server, min(end - counter, MAX_SKIPS_PER_CALL))
