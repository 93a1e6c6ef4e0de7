"""The roles that a database depends on. All databases of a server share them."""

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tenantshift.postgres.quoting import quote_identifier, quote_literal
from tenantshift.postgres.schema.privileges import build_annotation_statements, build_set_clause
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import SqlError
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import DatabaseRole, RoleConflict, RoleKind

INTERNAL_ROLE_PREFIX = "tenantshift_"

# to_jsonb reads the membership options that PostgreSQL 16 added.
_ROLES_QUERY = """
WITH selected AS (
    SELECT oid FROM pg_authid WHERE %s OR rolname = ANY(%s::name[])
    UNION SELECT oid FROM pg_authid WHERE oid < 16384 AND rolname ~ '^pg_')
SELECT rolname,
    concat_ws(' ',
        CASE WHEN rolsuper THEN 'SUPERUSER' END,
        CASE WHEN rolcanlogin THEN 'LOGIN' ELSE 'NOLOGIN' END,
        CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
        CASE WHEN rolcreaterole THEN 'CREATEROLE' END,
        CASE WHEN rolcreatedb THEN 'CREATEDB' END,
        CASE WHEN rolreplication THEN 'REPLICATION' END,
        CASE WHEN rolbypassrls THEN 'BYPASSRLS' END,
        'CONNECTION LIMIT ' || nullif(rolconnlimit, -1)),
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
    shobj_description(r.oid, 'pg_authid'),
    coalesce(rolvaliduntil, 'infinity')::text,
    CASE WHEN rolsuper THEN '{SUPERUSER}' ELSE ARRAY(
        WITH RECURSIVE groups(oid) AS (
            SELECT r.oid UNION SELECT roleid FROM groups, LATERAL (
                SELECT roleid FROM pg_auth_members
                WHERE member = groups.oid AND (roleid < 16384 OR NOT r.rolcreaterole) OFFSET 0) m)
        SELECT DISTINCT name COLLATE "C" FROM groups, LATERAL (
            SELECT unnest(ARRAY[
                CASE WHEN g.rolname ~ '^pg_' THEN g.rolname::text END,
                CASE WHEN g.rolsuper THEN 'SUPERUSER' END,
                CASE WHEN g.rolcreaterole THEN 'CREATEROLE' END,
                CASE WHEN g.rolreplication THEN 'REPLICATION' END,
                CASE WHEN g.rolbypassrls THEN 'BYPASSRLS' END])
            FROM pg_authid g WHERE g.oid = groups.oid
            UNION ALL SELECT privilege_type FROM pg_parameter_acl, aclexplode(paracl)
            WHERE privilege_type = 'ALTER SYSTEM' AND grantee = groups.oid) rights(name)
        WHERE name IS NOT NULL ORDER BY 1) END
FROM pg_authid r WHERE oid IN (TABLE selected) AND rolname !~ '^pg_' ORDER BY rolname
"""

# The members that can use a role's privileges. OFFSET keeps the planner from reading all roles.
_MEMBERS_QUERY = f"""
SELECT member FROM pg_auth_members m JOIN pg_authid r ON r.oid = member
WHERE roleid = parent.oid
    AND NOT (rolsuper OR rolcreaterole OR starts_with(rolname, '{INTERNAL_ROLE_PREFIX}'))
    AND coalesce(
        (to_jsonb(m) -> 'inherit_option')::bool OR (to_jsonb(m) -> 'set_option')::bool, true)
OFFSET 0
"""

# users: the roles that the database names, and their members.
# clients: the roles that were seen connecting to it, or that the operator has listed.
# readers: the roles that can read or write every database.
# carried: users and clients with their groups, except for the accounts of other databases.
_DATABASE_ROLES_QUERY = f"""
WITH RECURSIVE db AS (SELECT oid, datdba FROM pg_database WHERE datname = %s),
users(oid) AS (
    SELECT datdba FROM db
    UNION SELECT refobjid FROM pg_shdepend
        WHERE dbid = (SELECT oid FROM db) AND refclassid = 'pg_authid'::regclass
    UNION SELECT refobjid FROM pg_shdepend
        WHERE dbid = 0 AND classid = 'pg_database'::regclass AND objid = (SELECT oid FROM db)
    UNION SELECT setrole FROM pg_db_role_setting WHERE setdatabase = (SELECT oid FROM db)
    UNION SELECT member FROM users parent, LATERAL ({_MEMBERS_QUERY}) members),
readers(oid) AS (
    SELECT oid FROM pg_authid WHERE rolname IN ('pg_read_all_data', 'pg_write_all_data')
    UNION SELECT member FROM readers parent, LATERAL ({_MEMBERS_QUERY}) members),
logins AS (
    SELECT r.oid, is_carried FROM tenantshift.logins JOIN pg_authid r ON rolname = role_name
    WHERE database_oid = (SELECT oid FROM db)),
clients AS (
    SELECT r.oid, is_carried IS NULL OR rolcreaterole OR (
        pg_has_role(r.oid, 'pg_read_all_stats', 'USAGE') AND r.oid NOT IN (TABLE readers))
        AS is_server_role
    FROM (SELECT oid FROM logins UNION TABLE readers) candidates
    LEFT JOIN logins USING (oid),
    LATERAL (SELECT * FROM pg_authid WHERE oid = candidates.oid OFFSET 0) r
    WHERE is_carried IS NOT FALSE AND rolcanlogin AND NOT rolsuper
        AND has_database_privilege(r.oid, (SELECT oid FROM db), 'CONNECT')),
carried(oid) AS (
    TABLE users UNION SELECT oid FROM clients WHERE NOT is_server_role
    UNION SELECT roleid FROM carried, LATERAL (
        SELECT roleid FROM pg_authid m JOIN pg_auth_members ON member = m.oid
        JOIN pg_authid g ON g.oid = roleid
        WHERE m.oid = carried.oid AND NOT m.rolcreaterole AND NOT g.rolcanlogin
            AND NOT EXISTS (SELECT FROM tenantshift.roles WHERE role_oid = roleid AND is_disabled)
            AND NOT EXISTS (
                SELECT FROM pg_shdepend
                WHERE (refclassid, refobjid, deptype) = (g.tableoid, roleid, 'o') OFFSET 0)
        OFFSET 0) groups),
kinds(oid, kind) AS (
    SELECT oid, '{RoleKind.TENANT}' FROM carried
    UNION ALL SELECT oid, '{RoleKind.SERVER}' FROM clients
    UNION ALL SELECT member, '{RoleKind.ADMINISTRATOR}' FROM carried, LATERAL (
        SELECT member FROM pg_auth_members JOIN pg_authid r ON r.oid = member
        WHERE roleid = carried.oid AND rolcreaterole OFFSET 0) administrators)
SELECT rolname, max(kind), oid IN (TABLE users) AND NOT rolsuper
FROM kinds, LATERAL (SELECT rolname, rolsuper FROM pg_authid WHERE oid = kinds.oid OFFSET 0) r
WHERE rolname !~ '^pg_' GROUP BY oid, rolname, rolsuper
"""

# Uncarried members of a privileged role, and uncarried groups of a carried one.
# `DatabaseRole.find_conflict` reports the groups with server-wide rights.
# A group that another database already uses is shared, and has other tenants' members too.
# OFFSET, BETWEEN and ORDER BY force index probes: pg_shdepend has a row for each large object.
_ADDITIONAL_MEMBERS_QUERY = f"""
SELECT format('REVOKE %%I FROM %%I', g.rolname, m.rolname)
FROM (SELECT roleid, member FROM pg_auth_members JOIN pg_authid g ON g.oid = roleid
      WHERE rolname = ANY(%s::name[]) AND pg_get_userbyid(member) <> ALL(%s::name[])
      UNION SELECT roleid, member FROM pg_auth_members JOIN pg_authid m ON m.oid = member,
          LATERAL (SELECT * FROM pg_authid WHERE oid = roleid OFFSET 0) g
      WHERE m.rolname = ANY(%s::name[]) AND g.rolname <> ALL(%s::name[]) AND NOT g.rolcanlogin
          AND g.rolname !~ '^pg_'
          AND NOT (g.rolsuper OR g.rolcreaterole OR g.rolreplication OR g.rolbypassrls)
          AND NOT EXISTS (SELECT FROM tenantshift.roles WHERE role_oid = roleid AND is_disabled)
    ) memberships JOIN pg_authid g ON g.oid = roleid JOIN pg_authid m ON m.oid = member
WHERE NOT (m.rolsuper OR m.rolcreaterole OR starts_with(m.rolname, '{INTERNAL_ROLE_PREFIX}'))
    AND NOT EXISTS (
        SELECT FROM (VALUES (g.oid), (m.oid)) roles(oid), LATERAL (
            SELECT CASE WHEN classid = 'pg_database'::regclass THEN objid ELSE dbid END
            FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass
                AND refobjid BETWEEN roles.oid AND roles.oid ORDER BY refobjid OFFSET 0) uses(oid)
        WHERE (uses.oid IN (SELECT oid FROM pg_database WHERE datallowconn)) IS TRUE OFFSET 0)
"""
_DISABLED_ROLES_QUERY = """
SELECT rolname FROM tenantshift.roles JOIN pg_authid ON oid = role_oid
WHERE is_disabled AND NOT rolcanlogin AND coalesce(rolname = ANY(%s::name[]), true)
"""


class DatabaseRoles(Struct, frozen=True):
    roles: list[DatabaseRole]
    privileged_names: list[str]  # Every member of these is in `roles`.


async def read_database_roles(server: PostgresServer, database: str) -> DatabaseRoles:
    rows = await server.fetch_rows(_DATABASE_ROLES_QUERY, database)
    kinds = {name: RoleKind(kind) for name, kind, _ in rows}
    return DatabaseRoles(
        [replace(role, kind=kinds[role.name]) for role in await read_roles(server, list(kinds))],
        sorted(name for name, _, is_privileged in rows if is_privileged),
    )


async def check_roles_unchanged(
    server: PostgresServer, database: str, expected: DatabaseRoles
) -> None:
    """New passwords and new roles are no change, because the cutover carries them."""
    current = await read_roles_by_name(server, [role.name for role in expected.roles])
    for role in expected.roles:
        actual = current.get(role.name)
        if actual:
            actual = replace(actual, verifier=role.verifier, valid_until=role.valid_until)
        if role.kind is RoleKind.TENANT and actual != role:
            raise RefusedError(
                f'the schema changed during the move: role "{role.name}" of database "{database}"'
            )


async def read_roles(server: PostgresServer, names: list[str] | None = None) -> list[DatabaseRole]:
    """Return the roles called `names`, with their memberships in each other. None selects all."""
    rows = await server.fetch_rows(_ROLES_QUERY, names is None, names)
    fields = [dict(zip(DatabaseRole.__struct_fields__, row, strict=False)) for row in rows]
    return msgspec.convert(fields, list[DatabaseRole])


async def read_roles_by_name(server: PostgresServer, names: list[str]) -> dict[str, DatabaseRole]:
    return {role.name: role for role in await read_roles(server, names)}


def refuse_conflict(conflict: RoleConflict | None) -> None:
    if conflict:
        raise RefusedError(f"on the target, {conflict.problem}: {conflict.fix}")


async def list_disabled_roles(server: PostgresServer, names: list[str] | None = None) -> list[str]:
    """Return those of `names` that an agent has set to NOLOGIN. None selects all."""
    return await server.fetch_column(_DISABLED_ROLES_QUERY, names)


async def plan_role_changes(
    server: PostgresServer, required: list[DatabaseRole]
) -> tuple[dict[str, DatabaseRole], list[str]]:
    """Return the missing roles and grants. Refuse a role that differs in more than its password."""
    existing = await read_roles_by_name(server, [role.name for role in required])
    disabled = await list_disabled_roles(server, list(existing))
    for role in required:
        if role.name in disabled and not role.server_rights:  # An import replaces these fields.
            fields = {"attributes": role.attributes, "settings": role.settings}
            existing[role.name] = replace(existing[role.name], **fields)
        refuse_conflict(role.find_conflict(existing.get(role.name)))
    missing = {r.name: r for r in required if r.kind is RoleKind.TENANT and r.name not in existing}
    grants = [
        grant
        for role in required
        if role.name in missing or role.name in existing
        for grant in _plan_grants(role, existing, set(missing), server.major_version)
    ]
    return missing, grants


async def provide_roles(server: PostgresServer, required: list[DatabaseRole]) -> None:
    missing, grants = await plan_role_changes(server, required)
    if not missing:
        return
    async with server.borrow_session() as session:
        await session.execute("BEGIN")
        for role in missing.values():
            try:
                await session.execute(*build_role_statements(role), *role.parameter_grants)
            except SqlError as error:
                raise RefusedError(
                    f'the target cannot create role "{role.name}": {error}'
                ) from None
        await session.execute(*grants, build_tracking_statement(list(missing)), "COMMIT")


def _plan_grants(
    role: DatabaseRole,
    existing: dict[str, DatabaseRole],
    missing_names: set[str],
    major_version: int,
) -> list[str]:
    """Return the memberships to add: only those of a new role, or in a new role."""
    name, actual, grants = quote_identifier(role.name), existing.get(role.name), []
    is_compared = actual is not None and role.kind is RoleKind.TENANT and not role.is_superuser
    for group, options in role.memberships:
        grant = f"GRANT {quote_identifier(group)} TO {name}"
        grant += f" WITH {options}" if options else ""
        if actual is None and group in existing and (rights := existing[group].server_rights):
            raise RefusedError(
                f"a move never grants server-wide rights, and on the target {grant} would give "
                f"{', '.join(rights)}: create role {name} there"
            )
        if actual is None or group in missing_names:
            is_supported = major_version >= 16 or options in ("", "ADMIN OPTION")
            is_optional = role.kind is not RoleKind.TENANT
            if not is_optional or (is_supported and actual and "CREATEROLE" in actual.attributes):
                grants.append(grant)
        elif is_compared and group not in _list_groups(actual, options):
            raise RefusedError(f"role {name} lacks a membership on the target: {grant}")
    if actual and is_compared:
        for group in sorted(dict(actual.memberships).keys() - dict(role.memberships)):
            raise RefusedError(
                f"role {name} has an additional membership on the target: "
                f"REVOKE {quote_identifier(group)} FROM {name}"
            )
    return grants


def _list_groups(role: DatabaseRole, options: str) -> list[str]:
    """The options of a role with CREATEROLE depend on the version that created its groups."""
    is_administrator = "CREATEROLE" in role.attributes
    return [group for group, actual in role.memberships if is_administrator or actual == options]


async def refuse_additional_members(server: PostgresServer, required: DatabaseRoles) -> None:
    """A server keeps a departed tenant's roles, with memberships that were revoked since."""
    names = [role.name for role in required.roles]
    tenant_names = [role.name for role in required.roles if role.kind is RoleKind.TENANT]
    if fixes := await server.fetch_column(
        _ADDITIONAL_MEMBERS_QUERY, required.privileged_names, names, tenant_names, names
    ):
        raise RefusedError(
            f"on the target, other roles would have access: run {'; '.join(fixes[:10])}"
        )


def build_password_clause(role: DatabaseRole, existing: DatabaseRole | None) -> str:
    """Omit an unchanged expiry time, because no statement sets `rolvaliduntil` back to NULL."""
    clause = f"PASSWORD {quote_literal(role.verifier)}"
    if role.valid_until == (existing.valid_until if existing else "infinity"):
        return clause
    return f"{clause} VALID UNTIL {quote_literal(role.valid_until)}"


def build_role_statements(role: DatabaseRole, existing: DatabaseRole | None = None) -> list[str]:
    """Create `role`, or alter `existing`, which must have default attributes and no settings."""
    name = quote_identifier(role.name)
    verb = "ALTER" if existing else "CREATE"
    return [
        f"{verb} ROLE {name} {role.attributes} {build_password_clause(role, existing)}",
        *(f"ALTER ROLE {name} {build_set_clause(setting)}" for setting in role.settings),
        *build_annotation_statements(f"ROLE {name}", role.comment, role.security_labels),
    ]


def build_tracking_statement(names: list[str]) -> str:
    """The agent then disables those of `names` that can log in, once no database uses them."""
    array = f"ARRAY[{', '.join(map(quote_literal, names))}]::name[]"
    return (
        "INSERT INTO tenantshift.roles SELECT oid, false FROM pg_authid "
        f"WHERE rolcanlogin AND rolname = ANY({array}) "
        "ON CONFLICT (role_oid) DO UPDATE SET is_disabled = false"
    )
