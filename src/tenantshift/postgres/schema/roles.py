"""The roles that a database depends on. All databases of a server share them."""

from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tenantshift.postgres.schema.privileges import build_annotation_statements, build_set_clause
from tenantshift.postgres.schema.role_rights import (
    find_creation_obstacle,
    find_missing_administration,
)
from tenantshift.postgres.schema.role_uses import find_using_databases, list_inactive_databases
from tenantshift.postgres.sql.catalog_text import build_restoring_statements
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError
from tenantshift.postgres.state.role_catalog import IS_UNNAMED_GRANTOR, build_verifier_change
from tenantshift.protocol.access import Boundary, Reader, RoleConflict
from tenantshift.protocol.errors import RefusedError, UnavailableError
from tenantshift.protocol.postgres import DatabaseRole, RoleKind

INTERNAL_ROLE_PREFIX = "tenantshift_"
SET_LOCK_TIMEOUT = "SET LOCAL lock_timeout = '200ms'"
"""Any role can leave a change of its password uncommitted, and role changes run one at a time."""

# to_jsonb reads the membership options that PostgreSQL 16 added.
_ROLES_QUERY = f"""
WITH selected AS (
    SELECT oid FROM tenantshift.authid WHERE %s OR rolname = ANY(%s::name[])
    UNION SELECT oid FROM tenantshift.authid WHERE oid < 16384 AND rolname ~ '^pg_')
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
    (SELECT coalesce(json_object_agg(provider, label), '{{}}') FROM pg_shseclabel
     WHERE (classoid, objoid) = (r.tableoid, r.oid)),
    shobj_description(r.oid, 'pg_authid'),
    coalesce(rolvaliduntil, 'infinity')::text,
    CASE WHEN rolsuper THEN '{{SUPERUSER}}' ELSE ARRAY(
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
            FROM tenantshift.authid g WHERE g.oid = groups.oid
            UNION ALL SELECT privilege_type FROM pg_parameter_acl, aclexplode(paracl)
            WHERE privilege_type = 'ALTER SYSTEM' AND grantee = groups.oid) rights(name)
        WHERE name IS NOT NULL ORDER BY 1) END,
    (SELECT coalesce(json_agg(json_build_array(
        pg_get_userbyid(roleid),
        CASE WHEN {IS_UNNAMED_GRANTOR} THEN '' ELSE pg_get_userbyid(grantor) END,
        array_remove(ARRAY[
            CASE WHEN admin_option THEN 'ADMIN' END,
            CASE WHEN coalesce((to_jsonb(m) -> 'inherit_option')::bool, rolinherit)
                THEN 'INHERIT' END,
            CASE WHEN coalesce((to_jsonb(m) -> 'set_option')::bool, true) THEN 'SET' END], NULL))
        ORDER BY roleid, grantor), '[]')
     FROM pg_auth_members m WHERE member = r.oid AND roleid IN (TABLE selected))
FROM tenantshift.authid r WHERE oid IN (TABLE selected) AND rolname !~ '^pg_' ORDER BY rolname
"""

# The members that can use a role's privileges. OFFSET keeps the planner from reading all roles.
_MEMBERS_QUERY = f"""
SELECT member FROM pg_auth_members m JOIN tenantshift.authid r ON r.oid = member
WHERE roleid = parent.oid
    AND NOT (rolsuper OR rolcreaterole OR starts_with(rolname, '{INTERNAL_ROLE_PREFIX}'))
    AND coalesce(
        (to_jsonb(m) -> 'inherit_option')::bool OR (to_jsonb(m) -> 'set_option')::bool, true)
OFFSET 0
"""

# users: the roles that the database names, and their members. After a crash, it can still have the
#     temporary tables of an import's login, which no move carries.
# clients: the roles that were seen connecting to it, or that the operator has listed. They stay
#     after a NOLOGIN, so that no target admits them.
# readers: the roles that can read or write every database.
# carried: users and clients with their groups, except for those that are accounts themselves.
# grouped: these, the indirect roles, and all of their groups.
_DATABASE_ROLES_QUERY = f"""
WITH RECURSIVE db AS (SELECT oid, datdba FROM pg_database WHERE datname = %s),
users(oid) AS (
    SELECT datdba FROM db
    UNION SELECT refobjid FROM pg_shdepend
        WHERE dbid = (SELECT oid FROM db) AND refclassid = 'pg_authid'::regclass
            AND refobjid <> ALL(ARRAY(SELECT oid FROM pg_roles
                WHERE starts_with(rolname, '{INTERNAL_ROLE_PREFIX}import_')))
    UNION SELECT refobjid FROM pg_shdepend
        WHERE dbid = 0 AND classid = 'pg_database'::regclass AND objid = (SELECT oid FROM db)
    UNION SELECT setrole FROM pg_db_role_setting WHERE setdatabase = (SELECT oid FROM db)
    UNION SELECT member FROM users parent, LATERAL ({_MEMBERS_QUERY}) members),
readers(oid) AS (
    SELECT oid FROM tenantshift.authid WHERE rolname IN ('pg_read_all_data', 'pg_write_all_data')
    UNION SELECT member FROM readers parent, LATERAL ({_MEMBERS_QUERY}) members),
logins AS (
    SELECT r.oid, is_carried FROM tenantshift.logins JOIN pg_roles r ON rolname = role_name
    WHERE database_oid = (SELECT oid FROM db)),
all_clients AS (
    SELECT r.oid, rolcanlogin, is_carried IS NULL OR rolcreaterole OR (
        pg_has_role(r.oid, 'pg_read_all_stats', 'USAGE') AND r.oid NOT IN (TABLE readers))
        AS is_server_role
    FROM (SELECT oid FROM logins UNION TABLE readers) candidates
    LEFT JOIN logins USING (oid),
    LATERAL (SELECT * FROM tenantshift.authid WHERE oid = candidates.oid OFFSET 0) r
    WHERE is_carried IS NOT FALSE AND NOT rolsuper
        AND has_database_privilege(r.oid, (SELECT oid FROM db), 'CONNECT')),
clients AS (
    SELECT oid, is_server_role FROM all_clients WHERE rolcanlogin OR NOT (
        is_server_role OR oid IN (SELECT role_oid FROM tenantshift.roles WHERE is_disabled))),
carried(oid) AS (
    TABLE users UNION SELECT oid FROM clients WHERE NOT is_server_role
    UNION SELECT roleid FROM carried, LATERAL (
        SELECT roleid FROM tenantshift.authid m JOIN pg_auth_members ON member = m.oid
        JOIN tenantshift.authid g ON g.oid = roleid
        WHERE m.oid = carried.oid AND NOT m.rolcreaterole AND NOT g.rolcanlogin
            AND NOT EXISTS (SELECT FROM tenantshift.roles WHERE role_oid = roleid AND is_disabled)
            AND NOT EXISTS (
                SELECT FROM pg_shdepend
                WHERE (refclassid, refobjid, deptype) = (g.tableoid, roleid, 'o') OFFSET 0)
        OFFSET 0) groups),
indirect AS (
    SELECT r.oid, kind FROM unnest(%s::name[], %s::text[]) roles(name, kind)
    JOIN tenantshift.authid r ON rolname = name
    WHERE r.oid NOT IN (SELECT oid FROM logins WHERE NOT is_carried)),
grouped(oid) AS (
    TABLE carried UNION SELECT oid FROM indirect
    UNION SELECT roleid FROM grouped, LATERAL (
        SELECT roleid FROM tenantshift.authid m JOIN pg_auth_members ON member = m.oid
        WHERE m.oid = grouped.oid AND NOT (m.rolcreaterole OR m.rolsuper) OFFSET 0) groups),
kinds(oid, priority, kind) AS (
    SELECT oid, 1, '{RoleKind.TENANT}' FROM carried
    UNION ALL SELECT oid, 2, '{RoleKind.SERVER}' FROM clients
    UNION ALL SELECT oid, 3, kind FROM indirect
    UNION ALL SELECT oid, 4, '{RoleKind.REFERENCED}' FROM grouped
    UNION ALL SELECT member, 5, '{RoleKind.ADMINISTRATOR}' FROM carried, LATERAL (
        SELECT member FROM pg_auth_members JOIN tenantshift.authid r ON r.oid = member
        WHERE roleid = carried.oid AND rolcreaterole AND rolname <> session_user
        OFFSET 0) administrators)
SELECT rolname, (array_agg(kind ORDER BY priority))[1], oid IN (TABLE users) AND NOT rolsuper,
    EXISTS (SELECT FROM tenantshift.roles WHERE role_oid = oid AND is_disabled)
FROM kinds, LATERAL (
    SELECT rolname, rolsuper FROM tenantshift.authid WHERE oid = kinds.oid OFFSET 0) r
WHERE rolname !~ '^pg_' GROUP BY oid, rolname, rolsuper
"""

# OFFSET, BETWEEN and ORDER BY force index probes: pg_shdepend has a row for each large object.
_UNUSED_GROUPS_QUERY = """
SELECT rolname FROM tenantshift.authid g WHERE rolname = ANY(%s::name[]) AND NOT EXISTS (
    SELECT FROM (
        SELECT CASE WHEN classid = 'pg_database'::regclass THEN objid ELSE dbid END
        FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass
            AND refobjid BETWEEN g.oid AND g.oid ORDER BY refobjid OFFSET 0) uses(oid)
    WHERE (uses.oid IN (SELECT oid FROM pg_database WHERE datallowconn)) IS TRUE OFFSET 0)
ORDER BY 1
"""
_PUBLIC_GRANTS_QUERY = """
SELECT concat(privilege_type, ' ON PARAMETER ', parname)
FROM pg_parameter_acl, aclexplode(nullif(paracl, '{}')) WHERE grantee = 0 ORDER BY 1
"""
_DISABLED_ROLES_QUERY = """
SELECT rolname FROM tenantshift.roles JOIN tenantshift.authid ON oid = role_oid
WHERE is_disabled AND NOT rolcanlogin AND coalesce(rolname = ANY(%s::name[]), true)
"""
_ERASED_LOGINS_QUERY = """
SELECT rolname FROM tenantshift.authid
WHERE rolname = ANY(%s::name[]) AND NOT rolcanlogin AND rolpassword IS NULL
"""


class DatabaseRoles(Struct, frozen=True):
    roles: list[DatabaseRole]
    privileged_names: list[str]  # Every member of these is in `roles`.
    public_grants: list[str]  # such as "SET ON PARAMETER log_statement"
    foreign_groups: dict[str, bool] = {}
    """The groups that give access to no database, and whether the database's code can name each.

    Another tenant's group arrives with a common member, and then learns of no revocation.
    """
    boundary: Boundary | None = None  # None if only the definitions were read
    readers: dict[str, Reader] = {}  # the source's logins that can use the data
    source_conflict: RoleConflict | None = None  # why the source's agent cannot carry them


class PlannedGrant(NamedTuple):
    group: str
    member: str
    statement: str


async def read_database_roles(
    server: PostgresServer, database: str, indirect_roles: Mapping[str, RoleKind] = {}
) -> DatabaseRoles:
    """`indirect_roles` is from `find_indirect_access`."""
    indirect_kinds = [kind.value for kind in indirect_roles.values()]
    rows = await server.fetch_rows(
        _DATABASE_ROLES_QUERY, database, list(indirect_roles), indirect_kinds
    )
    kinds = {name: RoleKind(kind) for name, kind, _, _ in rows}
    disabled = {name for name, _, _, is_disabled in rows if is_disabled}
    roles = [replace(role, kind=kinds[role.name]) for role in await read_roles(server, list(kinds))]
    privileged_names = sorted(name for name, _, is_privileged, _ in rows if is_privileged)
    groups = {group for role in roles for group, _ in role.memberships if group in kinds}
    groups = groups.difference(privileged_names)
    unused_groups = await server.fetch_column(_UNUSED_GROUPS_QUERY, list(groups)) if groups else []
    used_groups = groups.difference(unused_groups)
    while (
        added := {r.name for r in roles if used_groups & dict(r.memberships).keys()} - used_groups
    ):
        used_groups |= added
    return DatabaseRoles(
        [_remove_password(role, role.name in disabled) for role in roles],
        privileged_names,
        await server.fetch_column(_PUBLIC_GRANTS_QUERY),
        foreign_groups={g: g in indirect_roles for g in unused_groups if g not in used_groups},
    )


def _remove_password(role: DatabaseRole, is_disabled: bool) -> DatabaseRole:
    """A referenced role can be another customer's, so its hash stays on this server."""
    if role.kind is not RoleKind.REFERENCED:
        return role
    attributes = role.attributes.replace("NOLOGIN", "LOGIN") if is_disabled else role.attributes
    return replace(role, attributes=attributes, verifier=None, valid_until="infinity")


async def refuse_other_public_grants(server: PostgresServer, required: DatabaseRoles) -> None:
    """A privilege of PUBLIC applies to all databases, so a move never grants or revokes one."""
    actual = await server.fetch_column(_PUBLIC_GRANTS_QUERY)
    if actual != required.public_grants:
        fixes = [f"GRANT {item} TO PUBLIC" for item in required.public_grants if item not in actual]
        fixes += [f"REVOKE {i} FROM PUBLIC" for i in actual if i not in required.public_grants]
        if fixes:
            raise RefusedError(
                "PUBLIC has other parameter privileges on the target: "
                f"run {'; '.join(fixes)} there, or the opposite on the source"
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


def refuse_conflict(conflict: RoleConflict | None, side: str = "target") -> None:
    if conflict:
        raise RefusedError(f"on the {side}, {conflict.problem}: {conflict.fix}")


async def list_disabled_roles(server: PostgresServer, names: list[str] | None = None) -> list[str]:
    """Return those of `names` that an agent has set to NOLOGIN. None selects all."""
    return await server.fetch_column(_DISABLED_ROLES_QUERY, names)


async def list_replaceable_roles(server: PostgresServer, required: list[DatabaseRole]) -> list[str]:
    """Return the roles that an agent has disabled, also if a dump and restore has lost that record.

    Such a login role has neither LOGIN nor a password here, and no database uses it.
    """
    disabled = await list_disabled_roles(server, [role.name for role in required])
    logins = {role.name for role in required if role.can_log_in and role.kind is RoleKind.TENANT}
    names = await server.fetch_column(_ERASED_LOGINS_QUERY, list(logins.difference(disabled)))
    used = await find_using_databases(server, names) if names else {}
    return [*disabled, *(name for name in names if name not in used)]


async def _select_used_groups(
    server: PostgresServer, groups: Mapping[str, bool]
) -> dict[str, bool]:
    """An import is a use too, because its members were compared before."""
    if not groups:
        return {}
    retired = [name for name in await list_inactive_databases(server) if name.endswith(".old")]
    return {name: groups[name] for name in await find_using_databases(server, groups, retired)}


async def plan_role_changes(
    server: PostgresServer,
    required: list[DatabaseRole],
    foreign_groups: Mapping[str, bool],
    vacant_names: Collection[str] = (),
    revoked_memberships: Collection[tuple[str, str]] = (),
) -> tuple[dict[str, DatabaseRole], list[PlannedGrant]]:
    """Return the missing roles and grants. Refuse a role that differs in more than its password.

    `vacant_names` get their missing memberships, as if they were new. `revoked_memberships` has
    the groups and members of those that will be revoked first.
    """
    await server.refresh_verifiers([role.name for role in required if role.kind.is_created], 0)
    existing = await read_roles_by_name(server, [role.name for role in required])
    for name, role in existing.items():
        kept = [item for item in role.memberships if (item[0], name) not in revoked_memberships]
        existing[name] = replace(role, memberships=kept)
    disabled = await list_replaceable_roles(server, required)
    for role in required:
        # An import replaces these fields.
        if role.name in disabled and role.name in existing and not role.server_rights:
            fields = {"attributes": role.attributes, "settings": role.settings}
            existing[role.name] = replace(existing[role.name], **fields)
        refuse_conflict(role.find_conflict(existing.get(role.name)))
    missing = {r.name: r for r in required if r.kind.is_created and r.name not in existing}
    defined = [role for role in required if role.name in missing or role.name in disabled]
    refuse_conflict(await find_missing_administration(server, required))
    refuse_conflict(await find_creation_obstacle(server, defined))
    new_groups = {r.name for r in required if r.kind is RoleKind.REFERENCED} & {*disabled}
    new_names = {*missing, *new_groups, *vacant_names}
    used_groups = await _select_used_groups(server, foreign_groups)
    grants = [
        grant
        for role in required
        if role.name in missing or role.name in existing
        for grant in _plan_grants(role, existing, new_names, used_groups, server.major_version)
    ]
    return missing, grants


async def provide_roles(
    server: PostgresServer,
    required: list[DatabaseRole],
    foreign_groups: Mapping[str, bool] = {},
    vacant_names: Collection[str] = (),
) -> list[str]:
    """Return the names of the roles that were created."""
    missing, grants = await plan_role_changes(server, required, foreign_groups, vacant_names)
    if not (missing or grants):
        return []
    async with server.borrow_session() as session:
        await session.execute("BEGIN", SET_LOCK_TIMEOUT)
        for role in missing.values():
            try:
                await session.execute(*build_role_statements(role), *role.parameter_grants)
            except UnavailableError:
                raise
            except SqlError as error:
                raise RefusedError(
                    f'the target cannot create role "{role.name}": {error}'
                ) from None
        tracked = [role for role in missing.values() if role.kind is not RoleKind.PUBLIC]
        await session.execute(
            *(grant.statement for grant in grants),
            build_tracking_statement([role.name for role in tracked]),
        )
        for role in tracked:
            if role.kind is RoleKind.REFERENCED and role.can_log_in:
                await session.execute(*build_disabling_statements(role.name))
        await session.execute("COMMIT")
    return list(missing)


def format_grantor_clause(grantor: str) -> str:
    return grantor and f" GRANTED BY {quote_identifier(grantor)}"


def build_revocation(group: str, member: str, grantor: str) -> str:
    revocation = f"REVOKE {quote_identifier(group)} FROM {quote_identifier(member)}"
    return revocation + format_grantor_clause(grantor)


def _plan_grants(
    role: DatabaseRole,
    existing: dict[str, DatabaseRole],
    new_names: set[str],
    foreign_groups: dict[str, bool],
    major_version: int,
) -> list[PlannedGrant]:
    """Return the memberships to add: only those whose group or member is one of `new_names`.

    A database of this server uses `foreign_groups`, so their members here are the current ones.
    """
    name, actual, grants = quote_identifier(role.name), existing.get(role.name), []
    is_compared = role.kind is RoleKind.TENANT and not role.is_superuser
    is_compared |= role.kind is RoleKind.REFERENCED and not role.server_rights
    for group, options in role.memberships:
        grant = f"GRANT {quote_identifier(group)} TO {name}"
        grant += f" WITH {options}" if options else ""
        if actual and group in _list_groups(actual, options):
            continue
        if (
            role.name in new_names
            and group in existing
            and (rights := existing[group].server_rights)
        ):
            raise RefusedError(
                f"a move never grants server-wide rights, and on the target {grant} would give "
                f"{', '.join(rights)}: create role {name} there"
            )
        if group in foreign_groups:
            if foreign_groups[group] and is_compared:
                raise RefusedError(
                    f"role {name} lacks a membership on the target that would give it access to "
                    f"another database: revoke it on the source, or else run {grant} there"
                )
            continue
        if role.name in new_names or group in new_names:
            is_supported = major_version >= 16 or options in ("", "ADMIN OPTION")
            is_optional = not role.kind.is_created
            if not (is_optional or is_supported):
                raise RefusedError(
                    f"{grant} needs PostgreSQL 16 or later: on the source, revoke that "
                    "membership or give it the default INHERIT and SET options"
                )
            if not is_optional or (is_supported and actual and "CREATEROLE" in actual.attributes):
                grants.append(PlannedGrant(group, role.name, grant))
        elif is_compared:
            raise RefusedError(f"role {name} lacks a membership on the target: {grant}")
    if actual and is_compared:
        for group in sorted(dict(actual.memberships).keys() - dict(role.memberships)):
            if foreign_groups.get(group) is False:
                continue
            revocations = [
                build_revocation(group, role.name, g.grantor) + " CASCADE" * ("ADMIN" in g.options)
                for g in actual.grants
                if g.group == group and major_version >= 16
            ]
            fix = "; ".join(revocations) or build_revocation(group, role.name, "")
            raise RefusedError(f"role {name} has an additional membership on the target: {fix}")
    return grants


def _list_groups(role: DatabaseRole, options: str) -> list[str]:
    """The options of a role with CREATEROLE depend on the version that created its groups."""
    is_administrator = "CREATEROLE" in role.attributes
    return [group for group, actual in role.memberships if is_administrator or actual == options]


def build_password_statements(role: DatabaseRole, existing: DatabaseRole | None) -> list[str]:
    """An unchanged expiry time is omitted, because no statement sets it back to NULL."""
    statements = [build_verifier_change(role.name, role.verifier)]
    if role.valid_until != (existing.valid_until if existing else "infinity"):
        expiry = f"VALID UNTIL {quote_literal(role.valid_until)}"
        statements.append(f"ALTER ROLE {quote_identifier(role.name)} {expiry}")
    return statements


def build_role_statements(role: DatabaseRole, existing: DatabaseRole | None = None) -> list[str]:
    """Create `role`, or alter `existing`, which must have default attributes and no settings."""
    name = quote_identifier(role.name)
    return [
        f"{'ALTER' if existing else 'CREATE'} ROLE {name} {role.attributes}",
        *build_password_statements(role, existing),
        *(f"ALTER ROLE {name} {build_set_clause(setting)}" for setting in role.settings),
        *build_restoring_statements(role.settings),
        *build_annotation_statements(f"ROLE {name}", role.comment, role.security_labels),
    ]


def build_disabling_statements(name: str) -> list[str]:
    """`name` must be tracked. An import that needs the role replaces its definition."""
    return [
        f"ALTER ROLE {quote_identifier(name)} NOLOGIN",
        "UPDATE tenantshift.roles SET is_disabled = true FROM tenantshift.authid "
        f"WHERE oid = role_oid AND rolname = {quote_literal(name)}",
    ]


def build_tracking_statement(names: list[str]) -> str:
    """The agent then disables those of `names` that can log in, once no database uses them."""
    array = f"ARRAY[{', '.join(map(quote_literal, names))}]::name[]"
    return (
        "INSERT INTO tenantshift.roles SELECT oid, false FROM tenantshift.authid "
        f"WHERE rolcanlogin AND rolname = ANY({array}) "
        "ON CONFLICT (role_oid) DO UPDATE SET is_disabled = false"
    )


def build_untracking_statement(name: str) -> str:
    """A NOLOGIN of `name` then counts as the operator's, which no agent undoes."""
    return (
        "DELETE FROM tenantshift.roles USING tenantshift.authid "
        f"WHERE oid = role_oid AND rolname = {quote_literal(name)}"
    )
