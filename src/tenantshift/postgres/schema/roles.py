"""The roles that a database depends on. All databases of a server share them."""

import msgspec
from msgspec import Struct

from tenantshift.postgres.quoting import quote_identifier, quote_literal
from tenantshift.postgres.schema.privileges import build_annotation_statements, build_set_clause
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SqlError
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import OWNER_ROLE, Role

# to_jsonb reads the membership options that PostgreSQL 16 added.
_ROLES_QUERY = """
SELECT rolname,
    concat_ws(' ',
        CASE WHEN rolsuper THEN 'SUPERUSER' END,
        CASE WHEN rolcanlogin THEN 'LOGIN' ELSE 'NOLOGIN' END,
        CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
        CASE WHEN rolcreaterole THEN 'CREATEROLE' END,
        CASE WHEN rolcreatedb THEN 'CREATEDB' END,
        CASE WHEN rolreplication THEN 'REPLICATION' END,
        CASE WHEN rolbypassrls THEN 'BYPASSRLS' END,
        'CONNECTION LIMIT ' || nullif(rolconnlimit, -1),
        'VALID UNTIL ' || quote_literal(rolvaliduntil)),
    CASE WHEN NOT rolsuper THEN rolpassword END,
    (SELECT coalesce(json_agg(json_build_array(name, options) ORDER BY name), '[]')
     FROM (SELECT pg_get_userbyid(roleid) AS name, concat_ws(', ',
               CASE WHEN bool_or(admin_option) THEN 'ADMIN OPTION' END,
               'INHERIT ' || nullif(bool_or((to_jsonb(m) -> 'inherit_option')::bool), rolinherit),
               'SET ' || nullif(bool_or((to_jsonb(m) -> 'set_option')::bool), true)) AS options
           FROM pg_auth_members m WHERE member = r.oid AND roleid IN (TABLE selected)
           GROUP BY roleid) memberships),
    ARRAY(SELECT unnest(setconfig) COLLATE "C" FROM pg_db_role_setting
          WHERE setrole = r.oid AND setdatabase = 0 ORDER BY 1),
    ARRAY(SELECT concat('GRANT ', privilege_type, ' ON PARAMETER ', parname, ' TO ', r.oid::regrole,
                        CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
          FROM pg_parameter_acl, aclexplode(paracl) WHERE grantee = r.oid AND NOT rolsuper
          ORDER BY 1),
    (SELECT coalesce(json_object_agg(provider, label), '{}') FROM pg_shseclabel
     WHERE (classoid, objoid) = (r.tableoid, r.oid)),
    shobj_description(r.oid, 'pg_authid')
FROM pg_authid r WHERE oid IN (TABLE selected) AND rolname !~ '^pg_' ORDER BY rolname
"""

# The roles that the database names, their members, and whatever those are members of.
_DATABASE_ROLES = """
WITH RECURSIVE db AS (SELECT oid, datdba FROM pg_database WHERE datname = %s),
users(oid) AS (
    SELECT datdba FROM db
    UNION SELECT refobjid FROM pg_shdepend
        WHERE dbid = (SELECT oid FROM db) AND refclassid = 'pg_authid'::regclass
    UNION SELECT refobjid FROM pg_shdepend
        WHERE dbid = 0 AND classid = 'pg_database'::regclass AND objid = (SELECT oid FROM db)
    UNION SELECT setrole FROM pg_db_role_setting WHERE setdatabase = (SELECT oid FROM db)
    UNION SELECT member FROM pg_auth_members JOIN users ON roleid = users.oid),
selected(oid) AS (
    TABLE users UNION SELECT roleid FROM pg_auth_members JOIN selected ON member = selected.oid)
"""

_ROLES_NEEDING_VERIFIER_QUERY = """
SELECT rolname FROM pg_authid WHERE rolcanlogin AND NOT rolsuper AND EXISTS (
    SELECT FROM pg_hba_file_rules WHERE auth_method IN ('scram-sha-256', 'md5', 'password'))
"""

# A group that another database already uses is shared, and has other tenants' members too.
_ADDITIONAL_MEMBERS_QUERY = """
SELECT format('REVOKE %%I FROM %%I', g.rolname, m.rolname)
FROM pg_auth_members JOIN pg_authid g ON g.oid = roleid JOIN pg_authid m ON m.oid = member
WHERE g.rolname = ANY(%s::name[]) AND m.rolname <> ALL(%s::name[]) AND NOT m.rolsuper
    AND NOT EXISTS (
        SELECT FROM pg_shdepend
        JOIN pg_database d ON d.oid = dbid OR (classid, objid) = (d.tableoid, d.oid)
        WHERE refclassid = g.tableoid AND refobjid IN (g.oid, m.oid) AND datallowconn)
"""


class DatabaseRoles(Struct, frozen=True):
    roles: list[Role]
    privileged_names: list[str]  # Every member of these is in `roles`.


async def read_database_roles(server: PostgresServer, database: str) -> DatabaseRoles:
    query = "SELECT rolname FROM pg_authid WHERE oid IN (TABLE users) AND NOT rolsuper"
    privileged_names = await server.fetch_column(_DATABASE_ROLES + query, database)
    return DatabaseRoles(await _read_required_roles(server, database), privileged_names)


async def _read_required_roles(server: PostgresServer, database: str) -> list[Role]:
    return _convert_roles(await server.fetch_rows(_DATABASE_ROLES + _ROLES_QUERY, database))


async def check_roles_unchanged(
    server: PostgresServer, database: str, expected: DatabaseRoles
) -> None:
    """A role that the database no longer requires has lost a membership, or its last object."""
    previous = {role.name: role for role in expected.roles}
    current = {role.name: role for role in await _read_required_roles(server, database)}
    if current.keys() < previous.keys():
        current = {role.name: role for role in await read_roles(server, list(previous))}
    for name in sorted(previous | current):
        if previous.get(name) != current.get(name):
            raise RefusedError(f'the schema changed during the move: role "{name}"')


async def read_roles(server: PostgresServer, names: list[str] | None = None) -> list[Role]:
    """Return the roles called `names`, with their memberships in each other. None selects all."""
    selection = """WITH selected AS (
        SELECT oid FROM pg_authid
        WHERE coalesce(rolname = ANY(%s::name[]), true) OR rolname ~ '^pg_')
    """
    return _convert_roles(await server.fetch_rows(selection + _ROLES_QUERY, names))


def _convert_roles(rows: list[tuple[object, ...]]) -> list[Role]:
    fields = [dict(zip(Role.__struct_fields__, row, strict=True)) for row in rows]
    return msgspec.convert(fields, list[Role])


async def list_roles_needing_equal_verifier(server: PostgresServer) -> list[str]:
    """PgBouncer has only `OWNER_ROLE`'s password. A hash works only where it is the same."""
    names = await server.fetch_column(_ROLES_NEEDING_VERIFIER_QUERY)
    return [name for name in names if name != OWNER_ROLE]


async def provide_roles(server: PostgresServer, required: list[Role]) -> None:
    """Create the missing roles. Refuse to change one that exists, since other tenants use it."""
    existing = {role.name: role for role in await read_roles(server, [r.name for r in required])}
    missing = {role.name: role for role in required if role.name not in existing}
    needing_verifier = await list_roles_needing_equal_verifier(server)
    grants = []
    for role in required:
        if role.name in existing:
            _compare_roles(role, existing[role.name], role.name in needing_verifier)
        for group, options in role.memberships:
            grant = f"GRANT {quote_identifier(group)} TO {quote_identifier(role.name)}"
            grant += f" WITH {options}" if options else ""
            if role.name in missing or group in missing:
                grants.append(grant)
            elif (group, options) not in existing[role.name].memberships:
                raise RefusedError(f'role "{role.name}" lacks a membership on the target: {grant}')
    if not missing:
        return
    async with server.borrow_session() as session:
        await session.execute("BEGIN")
        for role in missing.values():
            try:
                await session.execute(*_build_role_statements(role))
            except SqlError as error:
                raise RefusedError(
                    f'the target cannot create role "{role.name}": {error}'
                ) from None
        await session.execute(*grants, "COMMIT")


async def refuse_additional_members(server: PostgresServer, required: DatabaseRoles) -> None:
    """A server keeps a departed tenant's roles, with memberships that were revoked since."""
    names = [role.name for role in required.roles]
    if fixes := await server.fetch_column(
        _ADDITIONAL_MEMBERS_QUERY, required.privileged_names, names
    ):
        raise RefusedError(
            f"on the target, other roles would have access: run {'; '.join(fixes[:10])}"
        )


def _compare_roles(expected: Role, actual: Role, needs_equal_verifier: bool) -> None:
    if conflict := expected.find_conflict(actual, needs_equal_verifier):
        raise RefusedError(f"on the target, {conflict.problem}: {conflict.fix}")
    groups = sorted(dict(actual.memberships).keys() - dict(expected.memberships))
    if groups and not expected.is_superuser:
        name, group = quote_identifier(expected.name), quote_identifier(groups[0])
        raise RefusedError(
            f"role {name} has an additional membership on the target: REVOKE {group} FROM {name}"
        )


def _build_role_statements(role: Role) -> list[str]:
    name = quote_identifier(role.name)
    if role.is_superuser:
        raise RefusedError(f"the superuser role {name} does not exist on the target: create it")
    return [
        f"CREATE ROLE {name} {role.attributes} PASSWORD {quote_literal(role.verifier)}",
        *(f"ALTER ROLE {name} {build_set_clause(setting)}" for setting in role.settings),
        *role.parameter_grants,
        *build_annotation_statements(f"ROLE {name}", role.comment, role.security_labels),
    ]
