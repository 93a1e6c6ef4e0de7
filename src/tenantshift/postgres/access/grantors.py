"""Gives the memberships in a tenant's groups the grantors that they have on the source.

From PostgreSQL 16, `REVOKE` removes only the revoker's own grant, and otherwise just warns.
"""

from collections.abc import Collection

import structlog

from tenantshift.postgres.schema.role_uses import find_using_databases, list_inactive_databases
from tenantshift.postgres.schema.roles import (
    SET_LOCK_TIMEOUT,
    build_revocation,
    format_grantor_clause,
    read_roles_by_name,
)
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlError
from tenantshift.protocol.errors import UnavailableError
from tenantshift.protocol.postgres import DatabaseRole, RoleKind

_ADMINISTRATORS_QUERY = """
SELECT rolname, pg_get_userbyid(member) FROM pg_auth_members JOIN pg_roles g ON g.oid = roleid
WHERE rolname = ANY(%s::name[]) AND admin_option
"""

logger = structlog.get_logger()


def _select_options(
    role: DatabaseRole, group: str, grantors: Collection[str]
) -> dict[str, set[str]]:
    """Return the options by grantor. The superuser, "", replaces one that is not in `grantors`."""
    options: dict[str, set[str]] = {}
    for grant in role.grants:
        if grant.group == group:
            grantor = grant.grantor if grant.grantor in grantors else ""
            options.setdefault(grantor, set()).update(grant.options)
    return options


def _keep_lost_grantors(
    expected: dict[str, set[str]], actual: dict[str, set[str]]
) -> dict[str, set[str]]:
    """The source has "" for a grantor that it lacks, and for each one after an earlier release."""
    unmatched = {name: options for name, options in actual.items() if name not in expected}
    if "" not in expected or actual.get("") == expected[""]:
        return expected
    if "" in actual:
        unmatched[""] = actual[""]
    if not unmatched or set[str]().union(*unmatched.values()) != expected[""]:
        return expected
    return {name: options for name, options in expected.items() if name} | unmatched


def _list_comparable_groups(
    role: DatabaseRole, actual: DatabaseRole, major_version: int
) -> set[str]:
    """A move accepts other options only from a role with CREATEROLE, so these must be corrected."""
    if major_version >= 16 and "CREATEROLE" in actual.attributes:
        return dict(role.memberships).keys() & dict(actual.memberships).keys()
    return {group for group, _ in set(role.memberships) & set(actual.memberships)}


def _build_statements(
    member: DatabaseRole, group: str, expected: dict[str, set[str]], major_version: int
) -> list[str]:
    """The member never lacks ADMIN in between, on which its own grants depend."""
    granted = f"GRANT {quote_identifier(group)} TO {quote_identifier(member.name)}"
    if major_version < 16:  # A membership has one grantor, which a later upgrade carries.
        admin = " WITH ADMIN OPTION" * any("ADMIN" in options for options in expected.values())
        revocation = build_revocation(group, member.name, "")
        return [revocation, granted + admin + format_grantor_clause(max(expected))]
    statements = []
    for grantor, options in sorted(expected.items(), key=lambda item: "ADMIN" not in item[1]):
        values = ", ".join(f"{name} {name in options}" for name in ("ADMIN", "INHERIT", "SET"))
        statements.append(f"{granted} WITH {values}{format_grantor_clause(grantor)}")
    obsolete = [g for g in member.grants if g.group == group and g.grantor not in expected]
    return statements + [build_revocation(group, member.name, grant.grantor) for grant in obsolete]


async def restore_grantors(
    server: PostgresServer, required: list[DatabaseRole], created_names: Collection[str]
) -> None:
    """Call this once the memberships exist. An earlier one that another database uses is kept."""
    groups = {r.name for r in required if r.kind is RoleKind.TENANT and not r.server_rights}
    if not (groups := groups & {group for role in required for group, _ in role.memberships}):
        return
    existing = await read_roles_by_name(server, [role.name for role in required])
    administrators = await server.fetch_rows(_ADMINISTRATORS_QUERY, list(groups))
    changes = {}
    for role, actual in ((r, existing[r.name]) for r in required if r.name in existing):
        for group in sorted(groups & _list_comparable_groups(role, actual, server.major_version)):
            grantors = {name for other, name in administrators if other == group}
            if not (expected := _select_options(role, group, grantors)):
                continue  # An earlier agent sends no grants.
            if role.name in grantors and not any("ADMIN" in item for item in expected.values()):
                expected.setdefault("", set()).add("ADMIN")  # Version 15 omits a creator's.
            current = _select_options(actual, group, grantors)
            if (expected := _keep_lost_grantors(expected, current)) != current:
                statements = _build_statements(actual, group, expected, server.major_version)
                changes[group, role.name] = statements
    if not changes:
        return
    shared = await find_using_databases(server, groups, await list_inactive_databases(server))
    for (group, member), statements in changes.items():
        if group not in shared or group in created_names or member in created_names:
            await _try_statements(server, statements)


async def _try_statements(server: PostgresServer, statements: list[str]) -> None:
    """PostgreSQL rejects circular grants, which the target's own grants can cause."""
    try:
        await server.execute(SET_LOCK_TIMEOUT, *statements)
    except UnavailableError:
        raise
    except SqlError as error:
        logger.warning("grantor_not_kept", statement=statements[0], error=str(error))
