"""Stores the schema that each import has, so that a later transfer can patch it."""

import msgspec
from msgspec.structs import replace

from tenantshift.postgres.schema.definition import SchemaDefinition
from tenantshift.postgres.sql.server import PostgresServer

IMPORT_SCHEMAS_TABLE = """CREATE TABLE IF NOT EXISTS tenantshift.import_schemas (
    fingerprint text PRIMARY KEY, definition bytea NOT NULL)"""
_REFERENCE_QUERY = """
WITH own AS (UPDATE tenantshift.import_checkpoints SET schema_fingerprint = %s WHERE database = %s),
orphans AS (
    DELETE FROM tenantshift.import_schemas WHERE fingerprint IN (
        SELECT fingerprint FROM tenantshift.import_schemas WHERE fingerprint <> %s AND NOT EXISTS (
            SELECT FROM tenantshift.import_checkpoints WHERE schema_fingerprint = fingerprint)
        FOR UPDATE SKIP LOCKED))
SELECT FROM tenantshift.import_schemas WHERE fingerprint = %s
"""
_STORE_QUERY = """
INSERT INTO tenantshift.import_schemas VALUES (%s, %b) ON CONFLICT DO NOTHING RETURNING 1
"""
_READ_QUERY = "SELECT definition FROM tenantshift.import_schemas WHERE fingerprint = %s"


async def store_import_schema(
    server: PostgresServer, database: str, schema: SchemaDefinition
) -> None:
    """Imports with one fingerprint share a row, because a patch reads no role from it."""
    key = schema.fingerprint
    if not await server.fetch_rows(_REFERENCE_QUERY, key, database, key, key):
        data = msgspec.msgpack.encode(replace(schema, compressed_inventory=b""))
        await server.fetch_rows(_STORE_QUERY, key, data)


async def read_import_schema(server: PostgresServer, fingerprint: str) -> SchemaDefinition | None:
    for data in await server.fetch_column(_READ_QUERY, fingerprint):
        return msgspec.msgpack.decode(data, type=SchemaDefinition)
    return None
