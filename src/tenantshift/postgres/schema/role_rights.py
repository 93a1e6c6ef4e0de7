"""Finds the roles that an agent without a superuser can neither carry nor create."""

import shlex

from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.access import RoleConflict
from tenantshift.protocol.password_hashes import get_hash_parameters
from tenantshift.protocol.postgres import DatabaseRole, RoleKind

_UNADMINISTERED_QUERY = """
SELECT rolname, session_user FROM pg_roles
WHERE rolname = ANY(%s::name[]) AND NOT pg_has_role(oid, 'MEMBER WITH ADMIN OPTION') ORDER BY 1
"""
_EXPIRED_QUERY = "SELECT rolname FROM pg_roles WHERE rolvaliduntil < now()"
# `role` is not in `pg_settings`.
_PROTECTED_SETTINGS_QUERY = """
SELECT item FROM unnest(%s::text[]) item
WHERE item <> 'role' AND NOT has_parameter_privilege(item, 'SET') AND NOT EXISTS (
    SELECT FROM pg_settings WHERE lower(name) = lower(item) AND context = 'user')
"""


async def find_missing_administration(
    server: PostgresServer, roles: list[DatabaseRole]
) -> RoleConflict | None:
    """The agent needs `ADMIN` to act as an owner, and to change or disable a tenant's role."""
    names = [role.name for role in roles if role.kind is RoleKind.TENANT and not role.server_rights]
    if server.capabilities.is_superuser or not names:
        return None
    if not (rows := await server.fetch_rows(_UNADMINISTERED_QUERY, names)):
        return None
    listed = ", ".join(quote_identifier(name) for name, _ in rows)
    return RoleConflict(
        f"the agent cannot administer the roles {listed}",
        f"run GRANT {listed} TO {quote_identifier(rows[0][1])} "
        "WITH ADMIN TRUE, INHERIT FALSE, SET FALSE",
    )


async def find_unknown_passwords(
    server: PostgresServer, roles: list[DatabaseRole]
) -> list[RoleConflict]:
    """Return the logins that would arrive without their passwords. Refresh the verifiers first."""
    names = [
        role.name
        for role in roles
        if role.can_log_in
        and not role.verifier
        and (role.needs_equal_password or role.kind is RoleKind.PUBLIC)
    ]
    if server.capabilities.is_superuser or not names:
        return []
    expired = await server.fetch_column(_EXPIRED_QUERY)
    return [
        RoleConflict(
            f'the agent does not know the current password of role "{name}"',
            f"run `tenantshift role password {shlex.quote(name)} --server SERVER`, add a "
            "role_password hook, or make the role NOLOGIN",
        )
        for name in names
        if name not in expired
    ]


async def find_creation_obstacle(
    server: PostgresServer, roles: list[DatabaseRole]
) -> RoleConflict | None:
    """Return why the agent cannot define one of `roles`, which are missing or disabled."""
    if server.capabilities.is_superuser:
        return None
    for role in roles:
        subject, fix = f'role "{role.name}"', "create the role there"
        if role.verifier and not get_hash_parameters(role.verifier):
            problem = f"{subject} would have an MD5 hash or too many SCRAM iterations"
            return RoleConflict(problem, "set its password again with SCRAM on the source")
        if role.parameter_grants:
            return RoleConflict(f"only a superuser can give {subject} parameter privileges", fix)
        if names := [setting.partition("=")[0] for setting in role.settings]:
            for name in await server.fetch_column(_PROTECTED_SETTINGS_QUERY, names):
                return RoleConflict(f"only a superuser can set {name} for {subject}", fix)
    return None
