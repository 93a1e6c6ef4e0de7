"""Refuses a move after which a group on the target would give access to the wrong roles."""

from collections import defaultdict

from tenantshift.postgres.schema.roles import (
    INTERNAL_ROLE_PREFIX,
    ROLE_USE_CONDITION,
    DatabaseRoles,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import RoleKind

# From PostgreSQL 16, a superuser's plain REVOKE removes only the bootstrap superuser's grant.
_IS_VERSION_16 = "current_setting('server_version_num')::int >= 160000"
_REVOCATION = f"""format('REVOKE %%I FROM %%I', g.rolname, m.rolname) || CASE
    WHEN grantor <> 10 AND {_IS_VERSION_16} THEN ' GRANTED BY ' || grantor::regrole ELSE '' END
    || CASE WHEN {_IS_VERSION_16} AND EXISTS (
        SELECT FROM pg_auth_members d WHERE (d.roleid, d.grantor) = (g.oid, m.oid))
    THEN ' CASCADE' ELSE '' END"""
# Uncarried members of a privileged role, and uncarried groups of a carried one.
# `DatabaseRole.find_conflict` reports the groups with server-wide rights.
# A group that another database already uses is shared, and has other tenants' members too, but not
# those that the source knows to be outside it.
_ADDITIONAL_MEMBERS_QUERY = f"""
SELECT {_REVOCATION}, is_outdated
FROM (SELECT roleid, member, grantor, false AS is_outdated
      FROM pg_auth_members JOIN pg_authid g ON g.oid = roleid
      WHERE rolname = ANY(%s::name[]) AND pg_get_userbyid(member) <> ALL(%s::name[])
          AND (pg_get_userbyid(member) = ANY(%s::name[])
              OR NOT {ROLE_USE_CONDITION.format("(g.oid)")})
      UNION SELECT roleid, member, grantor,
          EXISTS (SELECT FROM tenantshift.roles WHERE role_oid = roleid AND is_disabled)
      FROM pg_auth_members JOIN pg_authid m ON m.oid = member,
          LATERAL (SELECT * FROM pg_authid WHERE oid = roleid OFFSET 0) g
      WHERE m.rolname = ANY(%s::name[]) AND g.rolname <> ALL(%s::name[]) AND g.rolname !~ '^pg_'
          AND NOT (g.rolsuper OR g.rolcreaterole OR g.rolreplication OR g.rolbypassrls)
          AND NOT {ROLE_USE_CONDITION.format("(g.oid), (m.oid)")}
    ) memberships JOIN pg_authid g ON g.oid = roleid JOIN pg_authid m ON m.oid = member
WHERE NOT (m.rolsuper OR m.rolcreaterole OR starts_with(m.rolname, '{INTERNAL_ROLE_PREFIX}'))
"""
# From PostgreSQL 16, a role with CREATEROLE can grant itself only the groups that it administers.
# An administrator may have provisioned the arriving tenant, unless it belongs to another one.
_IS_TENANT_OWNER = """m.oid IN (
    SELECT datdba FROM pg_database JOIN tenantshift.databases ON name = datname
    UNION ALL SELECT role_oid FROM tenantshift.departed_tenants
    UNION ALL SELECT role_oid FROM tenantshift.deleted_logins)"""
_IS_ADMINISTRATOR = "pg_has_role(m.oid, g.oid, 'MEMBER WITH ADMIN OPTION')"
# to_jsonb reads the membership options that PostgreSQL 16 added.
_HAS_INHERIT = "(to_jsonb(a) -> 'inherit_option')::bool"
_HAS_SET = "(to_jsonb(a) -> 'set_option')::bool"
_HAS_ACCESS = f"({_HAS_INHERIT} OR {_HAS_SET})"
# Version 15 stores neither a creator's membership nor these options, so their absence there is no
# revocation. The first parameter, and the second of the next query, is `unrestricted_names`.
_ADDITIONAL_MANAGERS_QUERY = f"""
SELECT g.rolname, m.rolname, {_REVOCATION}
FROM pg_auth_members a JOIN pg_authid g ON g.oid = roleid JOIN pg_authid m ON m.oid = member,
    LATERAL (SELECT m.rolname = ANY(%s::name[])) source(is_unrestricted)
WHERE {_IS_VERSION_16} AND g.rolname = ANY(%s::name[]) AND m.rolcreaterole AND NOT m.rolsuper
    AND CASE WHEN {_IS_ADMINISTRATOR}
        THEN m.rolname <> ALL(%s::name[]) AND {_IS_TENANT_OWNER}
            AND ({_HAS_ACCESS} OR NOT is_unrestricted)
            AND NOT {ROLE_USE_CONDITION.format("(g.oid)")}
        WHEN is_unrestricted AND NOT ({_HAS_INHERIT} = m.rolinherit AND {_HAS_SET}) THEN false
        ELSE m.rolname = ANY(%s::name[]) OR NOT {ROLE_USE_CONDITION.format("(g.oid)")} END
"""
# A group with a common member is one group. Otherwise two customers may have chosen one name.
_GROUP_MEMBERS_QUERY = f"""
SELECT rolname, ARRAY(
    SELECT m.rolname::text FROM pg_auth_members a JOIN pg_authid m ON m.oid = member
    WHERE roleid = g.oid
        AND NOT (m.rolsuper OR starts_with(m.rolname, '{INTERNAL_ROLE_PREFIX}'))
        AND (NOT m.rolcreaterole OR {_IS_VERSION_16} AND m.rolname <> ALL(%s::name[]) AND CASE
            WHEN m.rolname = ANY(%s::name[])
            THEN {_HAS_ACCESS} AND ({_IS_TENANT_OWNER} OR NOT {_IS_ADMINISTRATOR})
            ELSE {_HAS_ACCESS} OR {_IS_TENANT_OWNER} END))
FROM pg_authid g WHERE rolname = ANY(%s::name[]) AND {ROLE_USE_CONDITION.format("(g.oid)")}
"""


async def refuse_additional_members(server: PostgresServer, required: DatabaseRoles) -> list[str]:
    """A server keeps a departed tenant's roles, with memberships that were revoked since.

    Returns the statements that revoke those in groups that an agent has disabled.
    """
    await _refuse_name_collisions(server, required)
    names = [role.name for role in required.roles]
    tenant_names = [role.name for role in required.roles if role.kind is RoleKind.TENANT]
    # `DatabaseRole.find_conflict` and the grants compare the other roles' memberships.
    unprivileged = {r.name for r in required.roles if r.kind is RoleKind.PUBLIC}
    nonmembers = [*unprivileged, *required.history.former_names, *required.history.other_names]
    rows = await server.fetch_rows(
        _ADDITIONAL_MEMBERS_QUERY,
        required.privileged_names,
        [name for name in names if name not in unprivileged],
        nonmembers,
        tenant_names,
        names,
    )
    fixes = [statement for statement, is_outdated in rows if not is_outdated]
    memberships = {(group, role.name) for role in required.roles for group, _ in role.memberships}
    for group, member, statement in await server.fetch_rows(
        _ADDITIONAL_MANAGERS_QUERY,
        required.unrestricted_names,
        required.privileged_names,
        names,
        [*names, *nonmembers],
    ):
        if (group, member) not in memberships:
            fixes.append(statement)
    if fixes:
        raise RefusedError(
            f"on the target, other roles would have access: run {'; '.join(fixes[:10])}"
        )
    return [statement.removesuffix(" CASCADE") + " CASCADE" for statement, _ in rows]


async def _refuse_name_collisions(server: PostgresServer, required: DatabaseRoles) -> None:
    """The members of each group would gain access to the databases of the other."""
    members = defaultdict[str, set[str]](set)
    for role in required.roles:
        if role.kind is RoleKind.TENANT and not {"SUPERUSER", "CREATEROLE"} & {*role.server_rights}:
            for group, _ in role.memberships:
                members[group].add(role.name)
    groups = {role.name for role in required.roles if not role.can_log_in}
    names = [*groups.intersection(required.privileged_names)]
    names += members.keys() & required.unused_groups
    arguments = [role.name for role in required.roles], required.unrestricted_names, names
    rows = await server.fetch_rows(_GROUP_MEMBERS_QUERY, *arguments) if names else []
    for group, actual in rows:
        if (actual or members[group]) and members[group].isdisjoint(actual):
            raise RefusedError(
                f'another database on the target uses a group "{group}" with none of the same '
                "members, and each one's members would gain access to the other: rename the "
                "group, or grant it to one of the tenant's roles on both servers if it is shared"
            )
