"""Finds the roles that a database can need although no catalog records that."""

import re

from msgspec import Struct
from msgspec.structs import replace

from tenantshift.concurrency.tasks import gather_pair
from tenantshift.postgres.access.boundary import (
    read_boundary,
    read_role_graph,
    read_unrecorded_grantees,
)
from tenantshift.postgres.schema.privileges import parse_setting
from tenantshift.postgres.schema.properties import read_properties
from tenantshift.postgres.schema.rare_objects import fetch_rare_rows
from tenantshift.postgres.schema.role_rights import (
    find_missing_administration,
    find_unknown_passwords,
)
from tenantshift.postgres.schema.roles import (
    INTERNAL_ROLE_PREFIX,
    DatabaseRoles,
    read_database_roles,
    read_roles,
)
from tenantshift.postgres.schema.stored_code import (
    CODE_TEXTS_QUERY,
    build_callers_query,
)
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.protocol.access import PUBLIC
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.postgres import RoleKind

_OBJECT_KINDS = (
    *("any_column", "column", "database", "foreign_data_wrapper", "function", "language"),
    *("largeobject", "parameter", "schema", "sequence", "server", "table", "tablespace", "type"),
)
_ROLE_USERS_QUERY = build_callers_query(
    ("pg_has_role", "to_regrole", *(f"has_{kind}_privilege" for kind in _OBJECT_KINDS)),
    r":relid 126[01] |:resulttype 4096 ",  # pg_authid, pg_auth_members and the type regrole
    r"\mrole=|\m(regrole|(set(_config)?|local|session)\W+role|authorization|grant|revoke"
    r"|owner\s+to|pg_(roles|user|authid|auth_members))\M",
)
_ROLE_VIEW_USERS_QUERY = """
SELECT tableoid, oid FROM pg_rewrite WHERE oid >= 16384 AND ev_action::text ~ {0}
UNION ALL SELECT tableoid, oid FROM pg_policy WHERE concat(polqual, polwithcheck) ~ {0}
""".format("concat(':relid (', 'pg_roles'::regclass::oid, '|', 'pg_user'::regclass::oid, ') ')")

# An agent tracks only the roles of tenants. BETWEEN and ORDER BY force an index probe.
_CANDIDATES_QUERY = f"""
WITH RECURSIVE attached(oid) AS (
    SELECT role_oid FROM tenantshift.roles
    UNION SELECT r.oid FROM tenantshift.logins JOIN tenantshift.authid r ON rolname = role_name
        JOIN pg_database d ON d.oid = database_oid WHERE is_carried AND d.oid >= 16384
    UNION SELECT r.oid FROM tenantshift.authid r, LATERAL (
        SELECT FROM pg_shdepend
        WHERE refclassid = 'pg_authid'::regclass AND refobjid BETWEEN r.oid AND r.oid
            AND (dbid <> 0 OR classid = 'pg_database'::regclass) ORDER BY refobjid LIMIT 1) used
    UNION SELECT member FROM pg_auth_members JOIN attached ON roleid = attached.oid)
SELECT rolname, oid IN (TABLE attached), rolcanlogin AND has_database_privilege(oid, %s, 'CONNECT')
FROM tenantshift.authid WHERE rolname !~ '^(pg_|{INTERNAL_ROLE_PREFIX})'
"""
_QUOTES = re.compile(rb"""(['"])\1+""")


class IndirectAccess(Struct, frozen=True):
    """What only a session in the database can read."""

    roles: dict[str, RoleKind] = {}
    unrecorded_grantees: frozenset[str] = frozenset()  # as from `read_unrecorded_grantees`
    has_role_code: bool = False  # Its code or settings use roles.


def _normalize_text(text: bytes) -> bytes:
    return _QUOTES.sub(rb"\1", text).lower()


def _contains_name(text: bytes, name: str) -> bool:
    word = _normalize_text(name.encode())
    return word in text and bool(re.search(rb"(?<!\w)%s(?!\w)" % re.escape(word), text))


async def _read_code(session: SqlSession) -> tuple[bytes, bytes]:
    """Return the code that uses roles, and all code if a role's name in it can matter."""
    users = set(
        await fetch_rare_rows(session, f"{_ROLE_USERS_QUERY} UNION {_ROLE_VIEW_USERS_QUERY}")
    )
    rows = await session.fetch_rows(CODE_TEXTS_QUERY) if users else []
    role_code = b"\n".join(text for catalog, oid, text in rows if (catalog, oid) in users)
    return role_code, b"\n".join(text for _, _, text in rows)


async def find_indirect_access(
    server: PostgresServer, session: SqlSession, database: str, known: DatabaseRoles
) -> IndirectAccess:
    """Find the roles that code or a setting names, and those that can use PUBLIC's privileges.

    `session` is connected to `database`. A role that no database uses counts as named by any code
    that uses roles, because a row can contain its name. Another database's role never brings its
    password hash.
    """
    grantees = await read_unrecorded_grantees(session)
    has_public_access = PUBLIC in grantees
    role_code, code = await _read_code(session)
    settings = (await read_properties(server, database)).collect_settings(known.roles)
    for name, values in map(parse_setting, settings):
        if name == "role":
            role_code += f"\nrole={values[0]}".encode()
        elif code and "." in name:
            code += f"\n{values[0]}".encode()
    if not (role_code or has_public_access):
        return IndirectAccess({}, grantees)
    has_role_code = bool(role_code)
    role_code, code = _normalize_text(role_code), _normalize_text(code + b"\n" + role_code)
    kinds = {}
    for name, is_attached, can_connect in await server.fetch_rows(_CANDIDATES_QUERY, database):
        if is_attached and not _contains_name(code, name):
            continue
        if can_connect and has_public_access and not is_attached:
            kinds[name] = RoleKind.PUBLIC
        elif role_code:
            kinds[name] = RoleKind.REFERENCED
    for role in await read_roles(server, list(kinds)) if kinds else []:
        if role.server_rights:  # The target must have it, so only a direct use counts.
            del kinds[role.name]
            if re.search(_build_use_pattern(role.name), role_code):
                kinds[role.name] = RoleKind.REFERENCED
    return IndirectAccess(kinds, grantees, has_role_code)


async def read_required_roles(
    server: PostgresServer, database: str, access: IndirectAccess
) -> DatabaseRoles:
    """Return the roles that a move of `database` carries, and the logins that can use its data."""
    roles, boundary = await gather_pair(
        read_database_roles(server, database, access.roles),
        read_boundary(server, database, access.unrecorded_grantees),
    )
    if boundary is None:
        raise RefusedError(f'database "{database}" does not exist')
    if await server.refresh_verifiers([r.name for r in roles.roles if r.kind.is_created], 0):
        roles = await read_database_roles(server, database, access.roles)
    unknown = await find_unknown_passwords(server, roles.roles)
    conflict = await find_missing_administration(server, roles.roles) or next(iter(unknown), None)
    if access.has_role_code:
        names = {role.name for role in roles.roles if role.kind is not RoleKind.ADMINISTRATOR}
        boundary = replace(boundary, tested_roles=frozenset(names))
    readers = (await read_role_graph(server, boundary)).collect_readers(boundary)
    return replace(roles, boundary=boundary, readers=readers, source_conflict=conflict)


async def read_all_roles(
    server: PostgresServer, session: SqlSession, database: str
) -> DatabaseRoles:
    known = await read_database_roles(server, database)
    access = await find_indirect_access(server, session, database, known)
    return await read_required_roles(server, database, access)


def _build_use_pattern(name: str) -> bytes:
    prefix = rb"""(?:(?:pg_has_role|has_\w+_privilege|to_regrole)\s*\((?:[^,;']*,)?|\brole\b=?)"""
    return prefix + rb"""\s*['"]?%s(?!\w)""" % re.escape(_normalize_text(name.encode()))
