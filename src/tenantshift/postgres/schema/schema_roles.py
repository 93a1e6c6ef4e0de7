"""Treats the roles that a schema names as its parameters, so that tenants can share a template."""

import re
from collections.abc import Callable, Mapping
from contextlib import AbstractAsyncContextManager
from functools import partial
from typing import NamedTuple

from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.protocol.errors import RefusedError

# Any order is correct. This one gives the same position to roles that have the same function.
_SCHEMA_ROLES_QUERY = """
SELECT r.oid, rolname
FROM pg_shdepend JOIN pg_roles r ON r.oid = refobjid AND refclassid = 'pg_authid'::regclass
WHERE dbid = (SELECT oid FROM pg_database WHERE datname = %s)
    AND classid <> 'pg_largeobject'::regclass AND NOT rolsuper
    AND NOT starts_with(rolname, 'tenantshift_import_')
GROUP BY 1, 2 ORDER BY count(*) FILTER (WHERE deptype = 'o') DESC, count(*) DESC, rolname
"""
_NAMED_ROLES_QUERY = """
SELECT oid, rolname FROM pg_roles WHERE rolname = ANY(%s::name[])
"""
_ROLE_COLUMNS_QUERY = """
SELECT relname, attname, atttypid::regtype::text
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
WHERE c.oid < 16384 AND attrelid < 16384 AND relkind = 'r' AND NOT relisshared
    AND (atttypid = 'aclitem[]'::regtype OR (c.oid, attname) IN (
        SELECT fktable, fkcols[1] FROM pg_get_catalog_foreign_keys()
        WHERE pktable = 'pg_authid'::regclass))
"""
_IS_OWN_ROLE_DEPENDENCY = """refclassid = 'pg_authid'::regclass
    AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())"""
_OWNER_COLUMNS = (
    ("pg_class", "relowner", "true"),
    ("pg_type", "typowner", "true"),
    ("pg_shdepend", "refobjid", _IS_OWN_ROLE_DEPENDENCY),
)
BATCH_ROW_COUNT = 300
"""About 300 KB of WAL."""

_NAME = re.compile(rb'(?:"[^"]*")++|\w++')
_SCRIPT_TOKEN = re.compile(
    rb"""'[^']*'|"[^"]*"|\$(\w*\$).*?\$\1"""
    rb"|\n(?P<comment>(?:--|\\)[^\n]*(?:\n--[^\n]*)*+)"
    rb"| (?P<owner>OWNER TO (?:%s);)"
    % _NAME.pattern
    + rb'|\n(?P<policy>CREATE POLICY (?:"[^"]*"|[^"(\n])*+)'
    rb"|\n(?P<privilege>(?:GRANT|REVOKE|ALTER DEFAULT|SET SESSION|CREATE USER MAPPING) "
    rb"""(?:"[^"]*"|[^"'$\n])*+)""",
    re.DOTALL,
)
_ROLE_LIST = re.compile(
    rb'"[^"]*"| (TO|FROM|FOR ROLE|MAPPING FOR|AUTHORIZATION) ((?:%s)(?:, (?:%s))*+)(?=[; ])'
    % (_NAME.pattern, _NAME.pattern)
)


class SchemaRole(NamedTuple):
    oid: int
    name: str


async def read_schema_roles(server: PostgresServer, database: str) -> list[SchemaRole]:
    return [SchemaRole(*row) for row in await server.fetch_rows(_SCHEMA_ROLES_QUERY, database)]


async def resolve_roles(server: PostgresServer, names: list[str]) -> list[SchemaRole]:
    roles = {row[1]: SchemaRole(*row) for row in await server.fetch_rows(_NAMED_ROLES_QUERY, names)}
    if missing_name := min(names - roles.keys(), default=None):
        raise RefusedError(f'role "{missing_name}" does not exist on the target')
    return [roles[name] for name in names]


def create_normalizer(roles: list[SchemaRole]) -> Callable[[bytes], bytes]:
    """Return a function that replaces `roles` with their positions in a part of pg_dump's script.

    It removes comments and psql commands. Literals, expressions and function bodies stay the same.
    """
    labels = {quote_identifier(role.name).encode(): b"\0%d" % i for i, role in enumerate(roles)}

    def replace_role_list(match: re.Match[bytes]) -> bytes:
        if not match[1]:
            return match[0]
        return b" %s %s" % (match[1], _NAME.sub(lambda m: labels.get(m[0], m[0]), match[2]))

    def replace_token(token: re.Match[bytes]) -> bytes:
        if token.lastgroup is None:
            return token[0]
        return b"" if token.lastgroup == "comment" else _ROLE_LIST.sub(replace_role_list, token[0])

    return partial(_SCRIPT_TOKEN.sub, replace_token)


async def replace_owners_in_batches(
    session: SqlSession,
    new_oids: Mapping[int, int],
    admit_statement: Callable[[], AbstractAsyncContextManager[None]],
) -> None:
    """Do most of the work of `replace_roles`, which must follow, in short statements."""
    for old_oid, new_oid in new_oids.items():
        for catalog, column, condition in _OWNER_COLUMNS:
            statement = f"""
                UPDATE {catalog} SET {column} = '{new_oid}' WHERE ctid = ANY(ARRAY(
                    SELECT ctid FROM {catalog} WHERE {column} = '{old_oid}' AND {condition}
                    LIMIT {BATCH_ROW_COUNT})) RETURNING true"""
            row_count = BATCH_ROW_COUNT
            while row_count == BATCH_ROW_COUNT:
                async with admit_statement():
                    row_count = len(await session.fetch_rows(statement))


async def replace_roles(session: SqlSession, new_oids: Mapping[int, int]) -> None:
    """Rewrite every reference to a key of `new_oids`, in a database that nobody uses yet.

    REASSIGN OWNED would leave grants, policies and default privileges, would lock every relation,
    and would also reassign the old role's other databases.
    """
    old_oids = f"ARRAY{list(new_oids)}::oid[]"

    def map_oid(oid: str) -> str:
        cases = " ".join(f"WHEN '{old}' THEN '{new}'" for old, new in new_oids.items())
        return f"(CASE {oid} {cases} ELSE {oid} END)"

    def build_update(catalog: str, column: str, type_name: str) -> str:
        update = f"UPDATE {catalog} SET {column} ="
        if type_name == "oid":
            return f"{update} {map_oid(column)} WHERE {column} = ANY({old_oids})"
        if type_name == "oid[]":
            mapped = f"ARRAY(SELECT {map_oid('id')} FROM unnest({column}) id)"
            return f"{update} {mapped} WHERE {column} && {old_oids}"
        return f"""
            WITH acls AS MATERIALIZED (
                SELECT old_acl, ARRAY(
                    SELECT format('%s=%s/%s', nullif({map_oid("grantee")}, 0)::regrole,
                        substring(item::text FROM '^(?:"[^"]*"|[^="])*=([^/]*)'),
                        {map_oid("grantor")}::regrole)::aclitem
                    FROM unnest(old_acl::aclitem[]) WITH ORDINALITY items(item, position),
                        LATERAL (SELECT * FROM aclexplode(ARRAY[item]) LIMIT 1) parties
                    ORDER BY position) AS new_acl
                FROM (SELECT DISTINCT {column}::text FROM {catalog}) existing(old_acl))
            {update} new_acl FROM acls
            WHERE {column}::text = old_acl AND old_acl <> new_acl::text"""

    await session.execute(
        *(build_update(*row) for row in await session.fetch_rows(_ROLE_COLUMNS_QUERY)),
        f"{build_update('pg_shdepend', 'refobjid', 'oid')} AND {_IS_OWN_ROLE_DEPENDENCY}",
    )
