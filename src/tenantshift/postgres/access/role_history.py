"""Remembers the roles that a tenant has had, because other servers keep their copies of them.

A row has the digest of a role's password hash on this server, from when the tenant arrived or began
to move, or from `role sync`. Once no login role matches it, that login has been revoked. Moves
carry this knowledge.
A role that is dropped or loses LOGIN is revoked with any hash: no row shows its later passwords.
"""

import shlex
from collections.abc import Iterable

from tenantshift.postgres.access import password_changes
from tenantshift.postgres.access.password_changes import PASSWORD_DIGEST
from tenantshift.postgres.schema.roles import DatabaseRoles, RoleHistory
from tenantshift.postgres.sql.catalog_text import has_invalid_bytes
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.names import TEMPLATE_PREFIX
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import OWNER_ROLE, RoleKind

HISTORY_TABLE = """CREATE TABLE IF NOT EXISTS tenantshift.role_history (
    database_oid oid, role_name name, digest text, is_revoked boolean NOT NULL,
    PRIMARY KEY (database_oid, role_name, digest))"""
OWNER_MEMBERS_TABLE = """CREATE TABLE IF NOT EXISTS tenantshift.owner_members (
    owner_oid oid, member_name name, PRIMARY KEY (owner_oid, member_name))"""
"""A tenant that has never moved has no history, but another one can carry its owner's members."""
PUBLIC_LOGINS_TABLE = """CREATE TABLE IF NOT EXISTS tenantshift.public_logins (
    role_name name PRIMARY KEY)"""
"""The logins that belong to no database. A revoked one enters the history of every database."""
ANY_DIGEST = "*"

CAN_LOG_IN = "(rolcanlogin AND coalesce(rolvaliduntil > now(), true))"
IS_DISABLED = "EXISTS (SELECT FROM tenantshift.roles WHERE role_oid = r.oid AND is_disabled)"
EXCLUDED_NAMES = """
SELECT role_name FROM tenantshift.logins JOIN pg_database ON oid = database_oid
WHERE datname = %s AND NOT is_carried
"""
_IS_REVOKED_NAME = f"""NOT EXISTS (
    SELECT FROM pg_authid r WHERE rolname = role_name AND ({CAN_LOG_IN} OR {IS_DISABLED}))"""
# It adds the revocations that are not stored yet, and the database's dropped clients.
_HISTORY_ROWS = f"""pg_database d CROSS JOIN LATERAL (
    SELECT role_name, digest, is_revoked FROM tenantshift.role_history WHERE database_oid = d.oid
    UNION ALL SELECT role_name, '{ANY_DIGEST}', true FROM tenantshift.public_logins
    WHERE {_IS_REVOKED_NAME}
    UNION ALL SELECT role_name, '{ANY_DIGEST}', true FROM tenantshift.logins
    WHERE database_oid = d.oid AND is_carried AND {_IS_REVOKED_NAME}) history"""
# An empty digest records only the name.
_READ_QUERY = f"""
SELECT DISTINCT role_name, entries.*
FROM {_HISTORY_ROWS} LEFT JOIN pg_authid r ON rolname = role_name, LATERAL (
    SELECT digest, digest <> '' AND CASE
        WHEN {CAN_LOG_IN} THEN digest NOT IN ('{ANY_DIGEST}', {PASSWORD_DIGEST})
        ELSE is_revoked OR NOT {IS_DISABLED} END
    UNION ALL SELECT '{ANY_DIGEST}', true
    WHERE digest <> '' AND NOT is_revoked AND {CAN_LOG_IN} IS NOT TRUE AND NOT {IS_DISABLED}
    ) entries
WHERE datname = %s AND role_name NOT IN ({EXCLUDED_NAMES}) ORDER BY 1, 2
"""
_RECORD_MEMBERS_QUERY = """
INSERT INTO tenantshift.owner_members
SELECT DISTINCT roleid, rolname FROM pg_auth_members JOIN pg_authid m ON m.oid = member
WHERE roleid IN (SELECT datdba FROM pg_database WHERE coalesce(datname = %s::name, true))
ORDER BY 1, 2 ON CONFLICT DO NOTHING RETURNING 1
"""
_MEMBERS_QUERY = """
SELECT member_name FROM tenantshift.owner_members JOIN pg_database ON datdba = owner_oid
WHERE datname = %s
"""
_OTHER_ROLES_QUERY = f"""
SELECT rolname FROM pg_authid r
WHERE oid >= 16384 AND NOT {IS_DISABLED} AND rolname NOT IN ({EXCLUDED_NAMES}) ORDER BY 1
"""
_RECORD_QUERY = f"""
INSERT INTO tenantshift.role_history
SELECT d.oid, rolname, CASE WHEN {CAN_LOG_IN} THEN {PASSWORD_DIGEST} ELSE '' END, false
FROM pg_database d, pg_authid WHERE datname = %s AND rolname = ANY(%s::name[])
ON CONFLICT DO NOTHING RETURNING 1
"""
_STORE_QUERY = """
INSERT INTO tenantshift.role_history
SELECT oid, name, digest, digest <> ''
FROM pg_database, unnest(%s::name[], %s::text[]) entries(name, digest) WHERE datname = %s
ON CONFLICT (database_oid, role_name, digest) DO UPDATE SET is_revoked = excluded.is_revoked
RETURNING 1
"""
# An operator drops a tenant's role without revoking it on another server that has the tenant.
_IS_TENANT_ROLE = """EXISTS (
    SELECT FROM pg_authid r WHERE rolname = role_name AND (
        EXISTS (SELECT FROM tenantshift.departed_tenants WHERE role_oid = r.oid)
        OR EXISTS (SELECT FROM tenantshift.roles WHERE role_oid = r.oid)
        OR r.oid IN (SELECT datdba FROM pg_database)))"""
_FORGET_REVOCATIONS_QUERY = f"""
DELETE FROM tenantshift.role_history USING pg_authid
WHERE rolname = role_name AND rolname = ANY(%s::name[]) AND digest = '{ANY_DIGEST}'
    AND {CAN_LOG_IN} RETURNING 1
"""
_RECORD_PUBLIC_LOGINS_QUERY = f"""
INSERT INTO tenantshift.public_logins
SELECT role_name FROM unnest(%s::name[]) role_name JOIN pg_authid ON rolname = role_name
WHERE {CAN_LOG_IN} AND NOT {_IS_TENANT_ROLE} ORDER BY 1 ON CONFLICT DO NOTHING RETURNING 1
"""
_RECORD_REVOCATIONS_STATEMENT = f"""
WITH removed AS (
    DELETE FROM tenantshift.public_logins WHERE {_IS_REVOKED_NAME} OR {_IS_TENANT_ROLE}
    RETURNING role_name)
INSERT INTO tenantshift.role_history
SELECT oid, role_name, '{ANY_DIGEST}', true FROM removed, pg_database
WHERE NOT ({_IS_TENANT_ROLE} OR starts_with(datname, '{TEMPLATE_PREFIX}'))
ORDER BY 1, 2 ON CONFLICT DO NOTHING
"""
_REVOKED_LOGINS_QUERY = f"""
SELECT rolname FROM pg_authid JOIN unnest(%s::name[], %s::text[]) revoked(name, digest)
    ON name = rolname AND digest IN ('{ANY_DIGEST}', {PASSWORD_DIGEST})
WHERE {CAN_LOG_IN} ORDER BY 1
"""


def _select_valid_names(names: Iterable[str]) -> set[str]:
    """A target refuses a name that is not valid UTF-8, so no move has carried such a role."""
    return {name for name in names if not has_invalid_bytes(name)}


def _list_public_names(required: DatabaseRoles) -> list[str]:
    return [r.name for r in required.roles if r.kind is RoleKind.PUBLIC and r.name != OWNER_ROLE]


async def read_history(
    server: PostgresServer, database: str, current: DatabaseRoles, has_public_access: bool
) -> RoleHistory:
    rows = await server.fetch_rows(_READ_QUERY, database, database)
    query = f"{_MEMBERS_QUERY} EXCEPT {EXCLUDED_NAMES}"
    members = await server.fetch_column(query, database, database)
    names = _select_valid_names([*members, *(name for name, _, _ in rows)])
    former_names = names - {role.name for role in current.roles}
    revoked_logins = [
        (name, digest) for name, digest, is_revoked in rows if is_revoked and name in names
    ]
    rotations = await password_changes.read_rotations(server, _list_public_names(current))
    return RoleHistory(sorted(former_names), revoked_logins, has_public_access, rotations=rotations)


async def has_history(server: PostgresServer, database: str, name: str) -> bool:
    query = f"SELECT FROM {_HISTORY_ROWS} WHERE datname = %s AND role_name = %s"
    is_member = name in await server.fetch_column(_MEMBERS_QUERY, database)
    return is_member or bool(await server.fetch_rows(query, database, name))


async def record_owner_members(server: PostgresServer, database: str | None) -> None:
    """None selects all databases."""
    await server.fetch_rows(_RECORD_MEMBERS_QUERY, database)


async def record_public_logins(server: PostgresServer, names: list[str]) -> None:
    await password_changes.record_password_changes(server, names)
    await server.fetch_rows(_RECORD_PUBLIC_LOGINS_QUERY, names)


async def record_revocations(server: PostgresServer) -> None:
    await server.execute(_RECORD_REVOCATIONS_STATEMENT)


async def forget_undone_revocations(server: PostgresServer, names: list[str]) -> None:
    """Call this when the roles `names` leave with a tenant, after which none can log in here."""
    await server.fetch_rows(_FORGET_REVOCATIONS_QUERY, names)


async def list_other_roles(
    server: PostgresServer, database: str, current: DatabaseRoles
) -> list[str]:
    """Return the server's roles that are in none of the tenant's groups. An owner is a group."""
    names = await server.fetch_column(_OTHER_ROLES_QUERY, database)
    return sorted(_select_valid_names(names).difference(current.privileged_names))


async def record_roles(server: PostgresServer, database: str, current: DatabaseRoles) -> None:
    """Store this server's definitions. A move never changes a role with server-wide rights."""
    names = [
        role.name
        for role in current.roles
        if role.kind in (RoleKind.TENANT, RoleKind.PUBLIC)
        and not (role.server_rights or role.name == OWNER_ROLE)
    ]
    if names:
        await server.fetch_rows(_RECORD_QUERY, database, names)
    if public_names := _list_public_names(current):
        await record_public_logins(server, public_names)
    if any(role.memberships for role in current.roles):
        await record_owner_members(server, database)


def build_digest_statement(name: str) -> str:
    """Record the current hash of role `name` for each tenant that has had it as a login here."""
    return f"""INSERT INTO tenantshift.role_history
        SELECT DISTINCT database_oid, role_name, {PASSWORD_DIGEST}, false
        FROM tenantshift.role_history JOIN pg_authid ON rolname = role_name
        WHERE role_name = {quote_literal(name)} AND digest <> '' AND NOT is_revoked
        ORDER BY 1 ON CONFLICT DO NOTHING"""


async def store_history(server: PostgresServer, database: str, required: DatabaseRoles) -> None:
    """Call this on the target, once it has the `required` roles."""
    history = required.history
    if entries := [*((name, "") for name in history.former_names), *history.revoked_logins]:
        await server.fetch_rows(_STORE_QUERY, *map(list, zip(*entries, strict=True)), database)
    await record_roles(server, database, required)


async def delete_orphaned_history(server: PostgresServer) -> None:
    await server.execute(
        "DELETE FROM tenantshift.role_history "
        "WHERE database_oid NOT IN (SELECT oid FROM pg_database)",
        "DELETE FROM tenantshift.owner_members WHERE owner_oid NOT IN ("
        f"SELECT oid FROM pg_authid r WHERE NOT {IS_DISABLED})",
    )


async def refuse_revoked_logins(server: PostgresServer, required: DatabaseRoles) -> None:
    """Only PUBLIC's privileges matter: a role with any other access is compared as a whole."""
    roles, history = {role.name: role for role in required.roles}, required.history
    suspended = [(name, ANY_DIGEST) for name in history.suspended_names]
    revoked = [
        (name, digest)
        for name, digest in (*history.revoked_logins, *suspended)
        if name not in roles or roles[name].kind is not RoleKind.TENANT
    ]
    if not history.has_public_access:
        return
    columns = map(list, zip(*revoked, strict=True))
    names = await server.fetch_column(_REVOKED_LOGINS_QUERY, *columns) if revoked else []
    for name in names or await password_changes.list_missed_rotations(server, history.rotations):
        fix = f"run ALTER ROLE {quote_identifier(name)} NOLOGIN there"
        is_rotated = (name, ANY_DIGEST) not in revoked and name in roles and roles[name].can_log_in
        if is_rotated and roles[name].kind is RoleKind.PUBLIC:
            fix = f"run `tenantshift role sync {shlex.quote(name)} --from SERVER`"
        raise RefusedError(
            f'on the target, role "{name}" would read the tenant with a login or password that '
            f"has been revoked: {fix}, or accept that with `tenantshift tenant roles --exclude`"
        )
