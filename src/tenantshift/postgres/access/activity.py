"""Proves, without a session in a database, that nothing in it has been written between two times.

A backend reports its row counts late, but always before it leaves `pg_stat_activity`. So a write
changes either a session that is still listed, or the counts that are read after that list.
"""

from typing import NamedTuple

from tenantshift.postgres.sql.server import PostgresServer

_SESSIONS_QUERY = """
SELECT datname, CASE WHEN bool_and(state IS NOT DISTINCT FROM 'idle')
    THEN array_agg(concat_ws(' ', pid, state_change)) END
FROM pg_stat_activity WHERE datname = ANY(%s::name[]) GROUP BY datname
"""
# A crash resets all statistics. A reload can have turned `track_counts` off and on again.
_COUNTS_QUERY = """
SELECT datname, concat_ws(' ', pg_stat_get_db_tuples_inserted(oid),
    pg_stat_get_db_tuples_updated(oid), pg_stat_get_db_tuples_deleted(oid),
    pg_stat_get_db_stat_reset_time(oid), pg_stat_get_bgwriter_stat_reset_time(),
    pg_conf_load_time(),
    (SELECT setconfig FROM pg_db_role_setting WHERE (setdatabase, setrole) = (d.oid, 0)))
FROM pg_database d WHERE datname = ANY(%s::name[]) AND current_setting('track_counts')::bool
    AND NOT EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) setting
                    WHERE starts_with(setting, 'track_counts='))
"""


class Activity(NamedTuple):
    counts: str
    idle_sessions: frozenset[str]

    def is_unchanged_since(self, earlier: "Activity | None") -> bool:
        """A session that has ended without a write is no change."""
        return (
            earlier is not None
            and self.counts == earlier.counts
            and self.idle_sessions <= earlier.idle_sessions
        )


async def read_activity(server: PostgresServer, databases: list[str]) -> dict[str, Activity]:
    """A database that may be in use now is omitted."""
    sessions: dict[str, list[str] | None] = dict(
        await server.fetch_rows(_SESSIONS_QUERY, databases)
    )
    return {
        name: Activity(counts, frozenset(idle_sessions))
        for name, counts in await server.fetch_rows(_COUNTS_QUERY, databases)
        if (idle_sessions := sessions.get(name, [])) is not None
    }
