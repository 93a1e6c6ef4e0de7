"""Remembers why a role's tenant has left this server.

After a move the role lives on another server, where its password may change. The hash that stayed
here is then superseded. After a deletion it is still current, and a restored tenant needs it.
"""

from collections.abc import Collection

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.migrations import DEPARTED_TENANTS_TABLE
from tenantshift.postgres.state.role_catalog import build_verifier_change

PASSWORD_DIGEST = "encode(sha256(textsend(coalesce(rolpassword, ''))), 'hex')"
# Earlier releases, and earlier incarnations, recorded no reason for the roles that they disabled.
_TABLES = f"""BEGIN IF to_regclass('tenantshift.superseded_passwords') IS NULL THEN
    CREATE TABLE tenantshift.superseded_passwords (role_oid oid PRIMARY KEY, digest text NOT NULL);
    INSERT INTO tenantshift.superseded_passwords SELECT oid, {PASSWORD_DIGEST}
    FROM tenantshift.authid JOIN tenantshift.roles ON role_oid = oid
    WHERE is_disabled AND NOT rolcanlogin;
    CREATE TABLE tenantshift.deleted_logins (
        tenant text, owner_oid oid, role_oid oid, PRIMARY KEY (tenant, owner_oid, role_oid));
END IF; END"""
DEPARTURE_TABLES = (f"DO {quote_literal(_TABLES)}", DEPARTED_TENANTS_TABLE)
MAX_DEPARTED_TENANTS = 20
"""For each role. The server of any one of them can report its current password."""

_RECORD_MOVE_QUERY = f"""
INSERT INTO tenantshift.superseded_passwords
SELECT oid, {PASSWORD_DIGEST} FROM tenantshift.authid WHERE rolname = ANY(%s::name[])
ON CONFLICT (role_oid) DO UPDATE SET digest = excluded.digest RETURNING 1
"""
_RECORD_TENANT_QUERY = f"""
INSERT INTO tenantshift.departed_tenants AS known
SELECT oid, ARRAY[%s::text] FROM tenantshift.authid WHERE rolname = ANY(%s::name[]) ORDER BY oid
ON CONFLICT (role_oid) DO UPDATE SET tenants =
    (excluded.tenants || array_remove(known.tenants, excluded.tenants[1]))[:{MAX_DEPARTED_TENANTS}]
RETURNING 1
"""
_DEPARTED_TENANTS_QUERY = """
SELECT rolname, tenants FROM tenantshift.departed_tenants JOIN tenantshift.authid ON oid = role_oid
WHERE rolname = ANY(%s::name[])
"""
_DELETED_LOGIN_QUERY = """
SELECT FROM tenantshift.deleted_logins JOIN tenantshift.authid ON oid = role_oid
WHERE rolname = %s AND tenant = ANY(%s::text[])
"""
_RECORD_DELETION_QUERY = """
INSERT INTO tenantshift.deleted_logins SELECT %s, datdba, r.oid FROM pg_database, pg_roles r
WHERE datname = %s AND rolname = ANY(%s::name[]) AND rolcanlogin ON CONFLICT DO NOTHING RETURNING 1
"""
_DELETED_LOGINS_QUERY = """
SELECT rolname FROM tenantshift.deleted_logins JOIN tenantshift.authid r ON r.oid = role_oid
WHERE tenant = %s AND owner_oid = (SELECT datdba FROM pg_database WHERE datname = %s)
"""
_SUPERSEDED_QUERY = f"""
SELECT rolname FROM tenantshift.superseded_passwords JOIN tenantshift.authid ON oid = role_oid
WHERE digest = {PASSWORD_DIGEST} AND coalesce(rolname = ANY(%s::name[]), true)
"""
_HAS_DEPARTURES_QUERY = """
SELECT WHERE EXISTS (SELECT FROM tenantshift.roles WHERE is_disabled)
    OR EXISTS (SELECT FROM tenantshift.superseded_passwords)
    OR EXISTS (SELECT FROM tenantshift.deleted_logins)
"""
_ORPHANS_STATEMENT = f"""
DELETE FROM tenantshift.superseded_passwords
WHERE NOT EXISTS (
    SELECT FROM tenantshift.authid WHERE oid = role_oid AND digest = {PASSWORD_DIGEST});
DELETE FROM tenantshift.departed_tenants WHERE role_oid NOT IN (SELECT oid FROM tenantshift.authid);
DELETE FROM tenantshift.verifiers WHERE role_oid NOT IN (SELECT oid FROM pg_roles);
DELETE FROM tenantshift.deleted_logins WHERE role_oid NOT IN (SELECT oid FROM tenantshift.authid)
"""


async def has_departures(server: PostgresServer) -> bool:
    """Return whether any role is disabled, superseded, or a login of a deleted tenant."""
    return bool(await server.fetch_rows(_HAS_DEPARTURES_QUERY))


async def record_move(server: PostgresServer, tenant: str, names: Collection[str]) -> None:
    await server.fetch_rows(_RECORD_TENANT_QUERY, tenant, list(names))
    await server.fetch_rows(_RECORD_MOVE_QUERY, list(names))


async def read_departed_tenants(server: PostgresServer, names: list[str]) -> dict[str, list[str]]:
    """Return the last tenants that have left with each of the roles `names`."""
    return dict(await server.fetch_rows(_DEPARTED_TENANTS_QUERY, names)) if names else {}


async def has_deleted_login(server: PostgresServer, name: str, tenants: list[str]) -> bool:
    """Whether `name` was a login role of one of `tenants` at its deletion."""
    return bool(await server.fetch_rows(_DELETED_LOGIN_QUERY, name, tenants))


async def record_deletion(
    server: PostgresServer, tenant: str, database: str, names: Collection[str]
) -> None:
    await server.fetch_rows(_RECORD_DELETION_QUERY, tenant, database, list(names))
    await server.execute(build_confirmation_statement(names))


async def list_deleted_logins(server: PostgresServer, tenant: str, database: str) -> list[str]:
    """Return the login roles of a deleted `tenant` that had the same owner as `database`."""
    return await server.fetch_column(_DELETED_LOGINS_QUERY, tenant, database)


async def forget_deletion(server: PostgresServer, tenant: str) -> None:
    query = "DELETE FROM tenantshift.deleted_logins WHERE tenant = %s RETURNING 1"
    await server.fetch_rows(query, tenant)


async def list_superseded_roles(server: PostgresServer, names: list[str] | None) -> list[str]:
    """Return those of `names` that have the hash with which they moved. None selects all."""
    return await server.fetch_column(_SUPERSEDED_QUERY, names)


async def delete_orphaned_departures(server: PostgresServer) -> None:
    await server.execute(_ORPHANS_STATEMENT)


def build_confirmation_statement(names: Collection[str]) -> str:
    """The hashes of `names` are current."""
    return (
        "DELETE FROM tenantshift.superseded_passwords USING pg_roles WHERE oid = role_oid "
        f"AND rolname = ANY(ARRAY[{', '.join(map(quote_literal, names))}]::name[])"
    )


def build_erasure_statements(name: str) -> list[str]:
    return [build_verifier_change(name, None), build_confirmation_statement([name])]
