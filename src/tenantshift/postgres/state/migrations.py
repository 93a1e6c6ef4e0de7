"""Upgrades the schema `tenantshift` from an earlier `format_version`."""

from tenantshift.handoff.state import LedgerState
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.names import DatabaseEntry, format_original_name
from tenantshift.postgres.state.own_settings import OWN_SETTINGS_SCHEMA
from tenantshift.postgres.state.role_catalog import build_role_catalog
from tenantshift.protocol.types import CopyId

_ORIGIN_COLUMN = "origin text NOT NULL DEFAULT 'null'"
DATABASES_TABLE = f"""
CREATE TABLE tenantshift.databases (
    tenant text, epoch bigint, name name NOT NULL, original_name name NOT NULL,
    types_epoch bigint NOT NULL, is_frozen boolean NOT NULL DEFAULT false, {_ORIGIN_COLUMN},
    PRIMARY KEY (tenant, epoch));
CREATE INDEX ON tenantshift.databases (name);
CREATE TABLE tenantshift.logins (
    database_oid oid, role_name name, is_carried boolean NOT NULL,
    PRIMARY KEY (database_oid, role_name));
CREATE INDEX ON tenantshift.logins (role_name);
CREATE TABLE tenantshift.roles (role_oid oid PRIMARY KEY, is_disabled boolean NOT NULL)
"""
DEPARTED_TENANTS_TABLE = """CREATE TABLE IF NOT EXISTS tenantshift.departed_tenants (
    role_oid oid PRIMARY KEY, tenants text[] NOT NULL)"""
_FORMER_RELATIONS_TABLE = """CREATE TABLE IF NOT EXISTS tenantshift.former_relations (
    database_oid oid PRIMARY KEY, oids oid[] NOT NULL)"""


_HAS_COLUMN_QUERY = """
SELECT count(*) FROM pg_attribute
WHERE attrelid = 'tenantshift.databases'::regclass AND attname = %s
"""


async def migrate_schema(session: SqlSession, state: LedgerState) -> None:
    await _migrate_version_1(session, state)
    # Version 3 adds only ledger records, which an agent of version 2 cannot decode.
    await session.execute(
        "UPDATE tenantshift.server SET format_version = 3 WHERE format_version = 2"
    )
    await session.execute(
        _FORMER_RELATIONS_TABLE, OWN_SETTINGS_SCHEMA, *build_role_catalog(session.is_superuser)
    )
    for column in ("recorded_oid oid", _ORIGIN_COLUMN):  # Earlier agents can ignore them.
        if not await session.fetch_value(_HAS_COLUMN_QUERY, column.split()[0]):
            await session.execute(f"ALTER TABLE tenantshift.databases ADD {column}")


async def _migrate_version_1(session: SqlSession, state: LedgerState) -> None:
    """Version 1 derived most names from the epoch. Each database keeps its name until it moves."""
    if await session.fetch_value("SELECT format_version FROM tenantshift.server") != 1:
        return
    query = "SELECT tenant, epoch, name, is_in_use FROM tenantshift.original_names"
    originals = {CopyId(row[0], row[1]): row[2:] for row in await session.fetch_rows(query)}
    statements = [DATABASES_TABLE]
    for copy, entry in state.copies.items():
        original_name, is_in_use = originals.get(copy, (format_original_name(copy.tenant), False))
        name = original_name if is_in_use else f"{copy.tenant}_e{copy.epoch}"
        if entry.move and entry.move.source_copy == copy:
            name = f"{copy.tenant}_e{copy.epoch}_old"
        statements.append(DatabaseEntry(name, original_name, copy.epoch).build_upsert(copy))
    for tenant in state.exports:
        statements.append(
            "UPDATE tenantshift.databases SET is_frozen = true "
            f"WHERE tenant = {quote_literal(tenant)} "
            "AND name IN (SELECT datname FROM pg_database WHERE NOT datallowconn)"
        )
    await session.commit_durably(
        *statements,
        "DROP TABLE tenantshift.original_names",
        "UPDATE tenantshift.server SET format_version = 2",
    )
