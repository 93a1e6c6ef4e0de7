"""Remembers which roles connect to each database, because access through PUBLIC leaves no trace."""

from tenantshift.postgres.schema.roles import INTERNAL_ROLE_PREFIX
from tenantshift.postgres.sql.server import APPLICATION_NAME, PostgresServer
from tenantshift.postgres.state.own_settings import DELETE_ORPHANED_SETTINGS

# OFFSET keeps the planner from reading all roles.
_RECORD_STATEMENT = f"""
INSERT INTO tenantshift.logins
SELECT DISTINCT datid, rolname, true FROM pg_stat_get_activity(NULL),
    LATERAL (SELECT rolname, rolsuper FROM tenantshift.authid WHERE oid = usesysid OFFSET 0) r
WHERE backend_type = 'client backend' AND datid IS NOT NULL AND NOT rolsuper
    AND NOT starts_with(rolname, '{INTERNAL_ROLE_PREFIX}')
    AND NOT starts_with(application_name, '{APPLICATION_NAME}')
ORDER BY 1, 2 ON CONFLICT DO NOTHING
"""
_READ_QUERY = """
SELECT role_name, is_carried FROM tenantshift.logins JOIN pg_database ON oid = database_oid
WHERE datname = %s
"""
_STORE_QUERY = """
INSERT INTO tenantshift.logins
SELECT oid, logins.* FROM pg_database, unnest(%s::name[], %s::bool[]) logins WHERE datname = %s
ON CONFLICT (database_oid, role_name) DO UPDATE SET is_carried = excluded.is_carried RETURNING 1
"""


async def record_logins(server: PostgresServer) -> None:
    """Store the roles of the current sessions."""
    await server.execute(_RECORD_STATEMENT)


async def read_logins(server: PostgresServer, database: str) -> dict[str, bool]:
    """Return whether a move carries each role. The operator has excluded the others."""
    return dict(await server.fetch_rows(_READ_QUERY, database))


async def store_logins(server: PostgresServer, database: str, logins: dict[str, bool]) -> None:
    if logins:
        await server.fetch_rows(_STORE_QUERY, list(logins), list(logins.values()), database)


async def delete_orphaned_logins(server: PostgresServer) -> None:
    await server.execute(
        "DELETE FROM tenantshift.logins WHERE database_oid NOT IN (SELECT oid FROM pg_database)",
        DELETE_ORPHANED_SETTINGS,
    )
