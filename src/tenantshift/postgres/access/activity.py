"""Proves, without a session in a database, that nothing in it has been written between two times.

A backend reports its row counts late, but always before it leaves `pg_stat_activity`. So a write
changes either a session that is still listed, or the counts that are read after that list.
"""

from tenantshift.postgres.sql.server import PostgresServer

_SESSIONS_QUERY = """
SELECT datname, CASE WHEN bool_and(state IS NOT DISTINCT FROM 'idle')
    THEN string_agg(concat_ws(' ', pid, state_change), ',' ORDER BY pid) END
FROM pg_stat_activity WHERE datname IS NOT NULL GROUP BY datname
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


async def read_activity(server: PostgresServer, databases: list[str]) -> dict[str, str]:
    """Return a value that every write changes. A database that may be in use now has none."""
    sessions: dict[str, str | None] = dict(await server.fetch_rows(_SESSIONS_QUERY))
    return {
        name: f"{counts} {idle_sessions}"
        for name, counts in await server.fetch_rows(_COUNTS_QUERY, databases)
        if (idle_sessions := sessions.get(name, "")) is not None
    }
