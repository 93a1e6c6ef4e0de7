"""Reads the statistics of the databases that are in use, and of a few others in turn."""

from collections.abc import Iterable
from typing import NamedTuple

from tenantshift.postgres.sql.server import PostgresServer

IDLE_DATABASES_PER_SAMPLE = 100
"""A database whose sessions all start and end between two samples is read in its turn."""

_OVERVIEW_QUERY = """
SELECT sum(hashnameextended(datname, oid::int8) >> 20)::int8,
    ARRAY(SELECT DISTINCT datid FROM pg_stat_get_activity(NULL) WHERE datid IS NOT NULL)
FROM pg_database
"""
_OIDS_QUERY = """
WITH dropped AS (
    DELETE FROM tenantshift.footprints WHERE database_oid NOT IN (SELECT oid FROM pg_database))
SELECT datname, oid FROM pg_database
"""
_STATISTICS_QUERY = """
SELECT datname, pg_stat_get_db_xact_commit(oid) + pg_stat_get_db_xact_rollback(oid),
    pg_stat_get_db_tuples_inserted(oid) + pg_stat_get_db_tuples_updated(oid)
        + pg_stat_get_db_tuples_deleted(oid),
    pg_stat_get_db_session_time(oid), pg_stat_get_db_numbackends(oid),
    coalesce(file_count, 0), coalesce(size_bytes, 0)
FROM pg_database LEFT JOIN tenantshift.footprints ON database_oid = oid WHERE oid = ANY(%s::oid[])
"""


class DatabaseSample(NamedTuple):
    transaction_count: int
    row_count: int  # of inserted, updated and deleted rows
    session_milliseconds: float
    backend_count: int
    file_count: int  # as stored at the last measurement, or 0
    size_bytes: int


class DatabaseSampler:
    def __init__(self, server: PostgresServer) -> None:
        self._server = server
        self._digest: int | None = None
        self._connected_oids: list[int] = []  # at the previous sample
        self._unread_oids: set[int] = set()  # They are new, or have a new name.
        self._rotation: list[int] = []
        self.oids: dict[str, int] = {}
        """Has every database of the latest sample's time. A new object replaces it at a change."""

    async def read_samples(self, names: Iterable[str]) -> dict[str, DatabaseSample]:
        """The result includes `names`, the new databases, and those that have or had a session."""
        ((digest, connected_oids),) = await self._server.fetch_rows(_OVERVIEW_QUERY)
        if digest != self._digest:
            oids = dict(await self._server.fetch_rows(_OIDS_QUERY))
            self._unread_oids.update(oid for _, oid in oids.items() - self.oids.items())
            self._digest, self.oids = digest, oids
        self._rotation = self._rotation or list(self.oids.values())
        selected = {*connected_oids, *self._connected_oids, *self._unread_oids}
        selected.update(self.oids[name] for name in names if name in self.oids)
        selected.update(self._rotation[-IDLE_DATABASES_PER_SAMPLE:])
        del self._rotation[-IDLE_DATABASES_PER_SAMPLE:]
        rows = await self._server.fetch_rows(_STATISTICS_QUERY, list(selected))
        self._connected_oids, self._unread_oids = connected_oids, set()
        return {name: DatabaseSample(*fields) for name, *fields in rows if name in self.oids}
