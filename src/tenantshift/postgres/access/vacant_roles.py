"""Finds the memberships that a server has kept from an earlier visit of an arriving tenant.

A vacant role has left the server with a tenant, and no database uses it there now. Its server
learns of no change, so a move gives it the memberships that it has on the source.
"""

from collections.abc import Collection

from msgspec import Struct

from tenantshift.postgres.access.departures import read_departed_tenants
from tenantshift.postgres.schema.role_uses import find_using_databases
from tenantshift.postgres.schema.roles import (
    INTERNAL_ROLE_PREFIX,
    DatabaseRoles,
    build_revocation,
    list_disabled_roles,
    read_roles,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.role_catalog import IS_UNNAMED_GRANTOR
from tenantshift.protocol.postgres import RoleKind

_MEMBERSHIPS_QUERY = f"""
WITH names AS (SELECT oid FROM tenantshift.authid WHERE rolname = ANY(%s::name[]))
SELECT pg_get_userbyid(roleid), m.rolname, m.rolcreaterole, m.rolcanlogin,
    array_agg(CASE WHEN {IS_UNNAMED_GRANTOR}
        OR current_setting('server_version_num')::int < 160000
        THEN '' ELSE pg_get_userbyid(grantor) END)
FROM (SELECT a.* FROM names JOIN pg_auth_members a ON roleid = names.oid
      UNION SELECT a.* FROM names JOIN pg_auth_members a ON member = names.oid) a
    JOIN tenantshift.authid m ON m.oid = member
WHERE roleid >= 16384 AND NOT (m.rolsuper OR starts_with(m.rolname, '{INTERNAL_ROLE_PREFIX}'))
GROUP BY 1, 2, 3, 4 ORDER BY 1, 2
"""


class VacantRoles(Struct, frozen=True):
    names: frozenset[str] = frozenset()
    revocations: dict[tuple[str, str], list[str]] = {}
    """The statements that remove each outdated membership, by its group and member."""


async def find_vacant_roles(
    server: PostgresServer,
    required: DatabaseRoles,
    ignored_databases: Collection[str],
    reserved_names: Collection[str],
) -> VacantRoles:
    """`ignored_databases` have no clients. Other imports and creations need `reserved_names`."""
    roles = {role.name: role for role in required.roles}
    carried = {n for n, r in roles.items() if r.kind is RoleKind.TENANT and not r.server_rights}
    rows = await server.fetch_rows(_MEMBERSHIPS_QUERY, list(carried))
    groups = {group for group, member, *_ in rows if member in carried}
    names = await select_vacant_names(
        server, [*(carried | groups).difference(reserved_names)], ignored_databases
    )
    if not names:
        return VacantRoles()
    actual = {role.name: dict(role.memberships) for role in await read_roles(server, [*roles])}
    revocations = {}
    for group, member, is_manager, can_log_in, grantors in rows:
        expected = dict(roles[member].memberships) if member in roles else {}
        if is_manager:
            is_outdated = group not in expected and can_log_in and not _is_exempt(required, member)
        else:
            is_outdated = group not in expected or expected[group] != actual[member].get(group)
        is_known = member in carried or group in required.privileged_names
        if is_outdated and is_known and (group in names or member in names & carried):
            cascade = " CASCADE" * (group in names)  # The move grants the dependent ones again.
            statements = [build_revocation(group, member, grantor) for grantor in grantors]
            revocations[group, member] = [statement + cascade for statement in statements]
    return VacantRoles(names, revocations)


def _is_exempt(required: DatabaseRoles, name: str) -> bool:
    """Before PostgreSQL 16, a role with CREATEROLE administers a group without a membership."""
    reader, boundary = required.readers.get(name), required.boundary
    is_accepted = boundary is not None and name in boundary.accepted_roles
    return is_accepted or (reader is not None and reader.is_unrestricted)


async def select_vacant_names(
    server: PostgresServer, names: list[str], ignored_databases: Collection[str]
) -> frozenset[str]:
    departed = {*await read_departed_tenants(server, names)}
    departed.update(await list_disabled_roles(server, names))
    if departed:
        departed -= (await find_using_databases(server, departed, ignored_databases)).keys()
    roles = await read_roles(server, list(departed)) if departed else []
    return frozenset(role.name for role in roles if not role.server_rights)
