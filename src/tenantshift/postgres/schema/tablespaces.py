"""Lets a database's roles keep creating objects in the tablespaces that the database uses."""

from collections.abc import Iterable

from msgspec import Struct

from tenantshift.postgres.schema.privileges import build_catalog_lock, parse_setting
from tenantshift.postgres.sql.quoting import quote_identifier
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.protocol.errors import RefusedError

_SETTINGS = ("default_tablespace", "temp_tablespaces")
_OCCUPIED_TABLESPACES_QUERY = """
SELECT ARRAY(SELECT DISTINCT reltablespace FROM pg_class WHERE NOT relisshared)
"""
_TABLESPACES_QUERY = """
SELECT spcname, coalesce(creators, '{}'), coalesce(grantees, '{}')
FROM pg_tablespace t, LATERAL (
    SELECT array_agg(rolname::text ORDER BY rolname),
        array_agg(rolname::text ORDER BY rolname) FILTER (
        WHERE r.oid = spcowner OR r.oid IN (SELECT grantee FROM aclexplode(nullif(spcacl, '{}'))))
    FROM pg_roles r
    WHERE rolname = ANY(%s::name[]) AND has_tablespace_privilege(r.oid, t.oid, 'CREATE')
) roles(creators, grantees)
WHERE spcname = ANY(%s::name[]) OR oid = ANY(%s::oid[])
"""


class Tablespace(Struct, frozen=True):
    name: str
    creator_roles: list[str]
    grantee_roles: list[str]  # the creators that depend on no group


async def read_used_tablespaces(
    server: PostgresServer, session: SqlSession, role_names: list[str], settings: Iterable[str]
) -> list[Tablespace]:
    """PostgreSQL silently ignores a setting that names a missing tablespace."""
    parsed = map(parse_setting, settings)
    names = [value for name, values in parsed if name in _SETTINGS for value in values]
    oids = await session.fetch_value(_OCCUPIED_TABLESPACES_QUERY)
    rows = await server.fetch_rows(_TABLESPACES_QUERY, role_names, names, oids)
    return [Tablespace(*row) for row in rows]


async def check_tablespaces_unchanged(
    server: PostgresServer, role_names: list[str], expected: list[Tablespace]
) -> None:
    for tablespace in expected:
        rows = await server.fetch_rows(_TABLESPACES_QUERY, role_names, [tablespace.name], [])
        if [Tablespace(*row) for row in rows] != [tablespace]:
            raise RefusedError(f'tablespace "{tablespace.name}" changed during the move')


async def provide_tablespace(
    server: PostgresServer, tablespace: Tablespace, role_names: list[str]
) -> None:
    """Repeat the grants to the database's roles. One to PUBLIC would affect other tenants."""
    name = quote_identifier(tablespace.name)
    parameters = role_names, [tablespace.name], list[int]()
    rows = await server.fetch_rows(_TABLESPACES_QUERY, *parameters)
    if not rows:
        raise RefusedError(f"tablespace {name} does not exist on the target: create it")
    for role in sorted({*Tablespace(*rows[0]).grantee_roles} - {*tablespace.creator_roles}):
        raise RefusedError(
            f'on the target, role "{role}" would gain a privilege: '
            f"run REVOKE CREATE ON TABLESPACE {name} FROM {quote_identifier(role)}"
        )
    for role in {*tablespace.grantee_roles} - {*Tablespace(*rows[0]).creator_roles}:
        # Concurrent grants on one object would fail.
        await server.execute(
            build_catalog_lock("pg_tablespace"),
            f"GRANT CREATE ON TABLESPACE {name} TO {quote_identifier(role)}",
        )
    (row,) = await server.fetch_rows(_TABLESPACES_QUERY, *parameters)
    for role in sorted({*tablespace.creator_roles} - {*Tablespace(*row).creator_roles}):
        raise RefusedError(f'on the target, role "{role}" lacks CREATE on tablespace {name}')
