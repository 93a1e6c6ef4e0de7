"""Finds the databases that use a role."""

from collections.abc import Collection

from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.names import TEMPLATE_PREFIX, parse_database_name

_USING_DATABASES_QUERY = f"""
WITH RECURSIVE databases AS MATERIALIZED (
    SELECT oid, datname FROM pg_database
    WHERE datname <> ALL(%s::name[]) AND NOT starts_with(datname, '{TEMPLATE_PREFIX}')),
groups(name, oid) AS (
    SELECT rolname, oid FROM tenantshift.authid WHERE rolname = ANY(%s::name[])
    UNION SELECT name, roleid FROM pg_auth_members JOIN groups ON member = groups.oid WHERE %s)
SELECT name, min(datname::text) FROM groups, LATERAL (
    SELECT oid FROM (
        SELECT CASE WHEN classid = 'pg_database'::regclass THEN objid ELSE dbid END FROM pg_shdepend
        WHERE refclassid = 'pg_authid'::regclass AND refobjid = groups.oid
        UNION ALL SELECT setdatabase FROM pg_db_role_setting WHERE setrole = groups.oid
        UNION ALL SELECT database_oid FROM tenantshift.logins JOIN pg_roles ON rolname = role_name
            WHERE role_name = name AND (is_carried OR rolcanlogin)) uses(oid)
    WHERE (oid IN (SELECT oid FROM databases)) IS TRUE LIMIT 1) used
JOIN databases ON databases.oid = used.oid GROUP BY name
"""


async def find_using_databases(
    server: PostgresServer,
    names: Collection[str],
    ignored_databases: Collection[str] = (),
    includes_groups: bool = True,
) -> dict[str, str]:
    """Return a database that uses each of `names`, where there is one."""
    arguments = list(ignored_databases), list(names), includes_groups
    return dict(await server.fetch_rows(_USING_DATABASES_QUERY, *arguments))


async def list_inactive_databases(server: PostgresServer) -> list[str]:
    """Return the imports and retired copies, whose roles are current on another server."""
    names = await server.fetch_column("SELECT datname FROM pg_database")
    return [name for name in names if parse_database_name(name)]
