"""Keeps two customers' groups of one name apart, also if they have a common member.

A group counts as shared once two tenants of one server have used it.
"""

import shlex

from tenantshift.postgres.access.departures import read_departed_tenants
from tenantshift.postgres.access.logins import read_logins
from tenantshift.postgres.schema.role_uses import find_using_databases
from tenantshift.postgres.schema.roles import INTERNAL_ROLE_PREFIX, DatabaseRoles, PrivateGroups
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import DatabaseRole

_TENANT_QUERY = "SELECT tenant FROM tenantshift.databases WHERE name = %s"
_COPIES_QUERY = "SELECT name FROM tenantshift.databases WHERE tenant = %s"
_ALL_MEMBERS_QUERY = f"""
SELECT rolname, rolcanlogin
    AND NOT (rolsuper OR rolcreaterole OR starts_with(rolname, '{INTERNAL_ROLE_PREFIX}'))
FROM pg_authid WHERE pg_has_role(oid, %s::name, 'MEMBER')
"""


async def _read_tenant(server: PostgresServer, database: str) -> str:
    """Return an empty string for an unmanaged database."""
    return next(iter(await server.fetch_column(_TENANT_QUERY, database)), "")


async def _find_direct_uses(
    server: PostgresServer, groups: list[str], ignored_databases: list[str]
) -> dict[str, str]:
    ignored_databases = [*ignored_databases, server.maintenance_database, "postgres", "template1"]
    return await find_using_databases(server, groups, ignored_databases, includes_groups=False)


async def _select_unshared_groups(
    server: PostgresServer, groups: list[str], tenants: set[str], databases: list[str]
) -> list[str]:
    """Return the `groups` that only `databases` use, and with which only `tenants` have left."""
    used = await _find_direct_uses(server, groups, databases)
    departed = await read_departed_tenants(server, groups)
    return [g for g in groups if g not in used and tenants.issuperset(departed.get(g, []))]


async def find_private_groups(
    server: PostgresServer, database: str, required: DatabaseRoles
) -> PrivateGroups:
    """Call this on the source. `tenant roles --exclude` declares a group shared."""
    groups = {role.name for role in required.roles if not role.can_log_in}
    if not (groups := groups.intersection(required.privileged_names)):
        return PrivateGroups()
    is_carried = await read_logins(server, database)
    names = sorted(group for group in groups if is_carried.get(group, True))
    tenant = await _read_tenant(server, database)
    copies = [database, *await server.fetch_column(_COPIES_QUERY, tenant)]
    return PrivateGroups(tenant, await _select_unshared_groups(server, names, {tenant}, copies))


def _collect_members(roles: list[DatabaseRole], group: str) -> set[str]:
    """Return `group` with its direct and indirect members."""
    names = {group}
    while added := {r.name for r in roles if names & dict(r.memberships).keys()} - names:
        names |= added
    return names


async def _list_unmatched_logins(
    target: PostgresServer, required: DatabaseRoles, group: str
) -> list[str]:
    """Return the login roles that are members of `group` on only one of the two servers."""
    members = _collect_members(required.roles, group)
    logins = {role.name for role in required.roles if role.can_log_in}
    logins = logins.intersection(members, required.privileged_names)
    target_members = dict(await target.fetch_rows(_ALL_MEMBERS_QUERY, group))
    target_logins = {name for name, is_login in target_members.items() if is_login}
    return sorted((target_logins - members) | (logins - target_members.keys()))


async def refuse_merged_groups(target: PostgresServer, required: DatabaseRoles) -> None:
    tenant, groups = required.private_groups.tenant, required.private_groups.names
    if not groups:
        return
    copies = await target.fetch_column(_COPIES_QUERY, tenant)
    for group, database in sorted((await _find_direct_uses(target, groups, copies)).items()):
        tenants = {await _read_tenant(target, database)}
        if not await _select_unshared_groups(target, [group], tenants, [*copies, database]):
            continue
        for name in await _list_unmatched_logins(target, required, group):
            raise RefusedError(
                f'database "{database}" on the target also uses a group "{group}", and role '
                f'"{name}" is its member on only one server, so it would gain access to the other '
                "database: rename the group, or if it is shared, run "
                f"`tenantshift tenant roles {tenant} --exclude {shlex.quote(group)}`"
            )
