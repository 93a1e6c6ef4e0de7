"""Reads the role graph and the databases' boundaries that `protocol.access` compares."""

import contextlib
from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from tenantshift.postgres.schema.roles import INTERNAL_ROLE_PREFIX
from tenantshift.postgres.schema.stored_code import IGNORED_OBJECTS_QUERY
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.ownership import OWNER_EXPRESSION
from tenantshift.protocol.access import (
    LARGE_OBJECT_ROLE,
    OBSERVER_ROLES,
    PUBLIC,
    Boundary,
    RoleGraph,
    RoleNode,
)

_IS_UNRESTRICTED = (
    "(rolsuper OR rolcreaterole AND current_setting('server_version_num')::int < 160000)"
)
_IS_LO_COMPATIBLE = "current_setting('lo_compat_privileges')::bool"
# to_jsonb reads the membership options that PostgreSQL 16 added. OFFSET forces index probes.
# Memberships are found from their groups, because a provisioning role has one for each tenant.
_GRAPH_QUERY = f"""
WITH RECURSIVE lo_readers(oid) AS (
    SELECT oid FROM tenantshift.authid WHERE {_IS_LO_COMPATIBLE}
    UNION SELECT setrole FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE setdatabase = 0 AND CASE WHEN starts_with(setting, 'lo_compat_privileges=')
        THEN split_part(setting, '=', 2)::bool END),
selected(oid) AS (
    SELECT oid FROM tenantshift.authid
    WHERE %s OR rolname = ANY(%s::name[]) OR rolbypassrls OR {_IS_UNRESTRICTED}
        OR oid IN (TABLE lo_readers)
    UNION SELECT member FROM selected, LATERAL (
        SELECT member FROM pg_auth_members WHERE roleid = selected.oid OFFSET 0) members),
options AS (
    SELECT member, roleid, array_remove(ARRAY[
        CASE WHEN bool_or(admin_option) THEN 'ADMIN' END,
        CASE WHEN bool_or(coalesce((fields -> 'inherit_option')::bool, (
            SELECT rolinherit FROM tenantshift.authid WHERE oid = member))) THEN 'INHERIT' END,
        CASE WHEN bool_or(coalesce((fields -> 'set_option')::bool, true)) THEN 'SET' END],
        NULL) AS names
    FROM selected, LATERAL (
        SELECT member, roleid, admin_option, to_jsonb(m) AS fields FROM pg_auth_members m
        WHERE roleid = selected.oid OFFSET 0) grants
    GROUP BY member, roleid),
memberships AS (
    SELECT oid, json_object_agg(name, names)::text AS groups FROM (
        SELECT member, pg_get_userbyid(roleid), names FROM options
        UNION ALL SELECT oid, '{LARGE_OBJECT_ROLE}', '{{INHERIT}}' FROM lo_readers
    ) items(oid, name, names) GROUP BY oid)
SELECT rolname, rolcanlogin AND NOT starts_with(rolname, '{INTERNAL_ROLE_PREFIX}'),
    coalesce(groups, '{{}}'),
    CASE WHEN coalesce(rolvaliduntil > now(), true) AND NOT rolsuper THEN rolpassword END,
    date_part('epoch', coalesce(rolvaliduntil, 'infinity')),
    array_remove(ARRAY[
        CASE WHEN rolbypassrls THEN 'BYPASSRLS' END, CASE WHEN rolcreaterole THEN 'CREATEROLE' END,
        CASE WHEN rolreplication THEN 'REPLICATION' END], NULL),
    {_IS_UNRESTRICTED}
FROM selected LEFT JOIN memberships USING (oid),
    LATERAL (SELECT * FROM tenantshift.authid WHERE oid = selected.oid OFFSET 0) r
"""
_GRANTEE_NAME = f"CASE grantee WHEN 0 THEN '{PUBLIC}' ELSE pg_get_userbyid(grantee) END"
_CONNECT_GRANTS = """aclexplode(nullif(coalesce(datacl, acldefault('d', datdba)), '{}'))
    WHERE privilege_type = 'CONNECT'"""
_BOUNDARIES_QUERY = f"""
SELECT datname, pg_get_userbyid({OWNER_EXPRESSION}),
    ARRAY(SELECT {_GRANTEE_NAME} FROM {_CONNECT_GRANTS}),
    ARRAY(SELECT {_GRANTEE_NAME} FROM {_CONNECT_GRANTS} AND is_grantable),
    ARRAY(SELECT role_name FROM tenantshift.logins WHERE database_oid = d.oid AND NOT is_carried)
FROM pg_database d WHERE datname = ANY(%s::name[]) ORDER BY 1
"""
_RECORDED_GRANTEES_QUERY = """
SELECT pg_get_userbyid(refobjid) FROM pg_shdepend
WHERE dbid = (SELECT oid FROM pg_database WHERE datname = %s) AND refclassid = 'pg_authid'::regclass
GROUP BY refobjid
"""
# By default PUBLIC can read no row. An extension's reference tables are not the tenant's data.
# Only a lookup by name checks a schema's USAGE, so that protects a function only if no object
# refers to it. A trigger needs a privilege on its table, but any role can create a temporary one.
_UNRECORDED_GRANTEES_QUERY = f"""
WITH grants AS (
    SELECT DISTINCT grantee, namespace FROM (
        SELECT tableoid, oid, 0::oid, relacl FROM pg_class WHERE oid >= 16384
        UNION ALL SELECT 'pg_class'::regclass, attrelid, 0, attacl FROM pg_attribute
            WHERE attrelid >= 16384 AND attacl IS NOT NULL
        UNION ALL SELECT tableoid, oid, CASE WHEN EXISTS (
                SELECT FROM pg_depend WHERE (refclassid, refobjid) = (p.tableoid, p.oid)
                    AND classid <> 'pg_trigger'::regclass) THEN 0 ELSE pronamespace END,
            coalesce(proacl, acldefault('f', proowner))
            FROM pg_proc p WHERE oid >= 16384 AND prosecdef
                AND prorettype <> 'event_trigger'::regtype
        UNION ALL SELECT tableoid, oid, 0, lomacl FROM pg_largeobject_metadata
            WHERE lomacl IS NOT NULL
        UNION ALL SELECT tableoid, oid, 0, defaclacl FROM pg_default_acl WHERE defaclobjtype = 'r'
    ) objects(catalog, id, namespace, acl), aclexplode(nullif(acl, '{{}}'))
    WHERE grantee < 16384 AND (catalog, id) NOT IN ({IGNORED_OBJECTS_QUERY}))
SELECT {_GRANTEE_NAME} FROM (
    SELECT grantee FROM grants WHERE grantee <> 0 OR namespace = 0
    UNION SELECT acl.grantee FROM grants JOIN pg_namespace n ON n.oid = namespace,
        aclexplode(nullif(nspacl, '{{}}')) acl
    WHERE grants.grantee = 0 AND privilege_type = 'USAGE' AND acl.grantee < 16384) grantees
WHERE grantee NOT IN (10, 'pg_database_owner'::regrole::oid)
UNION SELECT CASE WHEN {_IS_LO_COMPATIBLE} THEN '{PUBLIC}' ELSE '{LARGE_OBJECT_ROLE}' END
WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
"""
_MEMBERSHIPS_DECODER = msgspec.json.Decoder(dict[str, list[str]])


async def read_role_graph(server: PostgresServer, boundary: Boundary | None = None) -> RoleGraph:
    """Return the roles that can matter for `boundary`, or else all roles."""
    names = {PUBLIC}
    if boundary:
        names = {*OBSERVER_ROLES, *boundary.grantees, *boundary.tested_roles, *boundary.grantors}
        names |= boundary.connectors
        if PUBLIC not in boundary.data_roles & boundary.connectors:
            names.discard(PUBLIC)
    rows = await server.fetch_rows(_GRAPH_QUERY, PUBLIC in names, list(names))
    return RoleGraph(
        {
            name: RoleNode(can_log_in, _MEMBERSHIPS_DECODER.decode(memberships), *fields)
            for name, can_log_in, memberships, *fields in rows
        }
    )


async def read_connect_grants(server: PostgresServer, databases: list[str]) -> dict[str, Boundary]:
    """Return the boundaries of `databases`, each with its owner as the only grantee."""
    rows = await server.fetch_rows(_BOUNDARIES_QUERY, databases)
    return {
        database: Boundary(
            connectors=frozenset(connectors),
            grantors=frozenset([owner, *grantors]),
            grantees=frozenset([owner]),
            accepted_roles=frozenset(accepted),
        )
        for database, owner, connectors, grantors, accepted in rows
    }


async def read_unrecorded_grantees(session: SqlSession) -> frozenset[str]:
    """Return those of PUBLIC and the predefined roles that can use the session's database's data.

    `pg_shdepend` records no privilege of theirs.
    """
    return frozenset(name for (name,) in await session.fetch_rows(_UNRECORDED_GRANTEES_QUERY))


async def inspect_grantees(server: PostgresServer, database: str) -> frozenset[str]:
    """Like `read_unrecorded_grantees`. Raises `SessionLostError` if `database` is closed."""
    with contextlib.closing(await server.open_session(database)) as session:
        return await read_unrecorded_grantees(session)


async def read_boundary(
    server: PostgresServer, database: str, unrecorded_grantees: Collection[str]
) -> Boundary | None:
    """Return None if `database` does not exist."""
    if not (boundary := (await read_connect_grants(server, [database])).get(database)):
        return None
    recorded = await server.fetch_column(_RECORDED_GRANTEES_QUERY, database)
    return replace(boundary, grantees=boundary.grantees.union(recorded, unrecorded_grantees))
