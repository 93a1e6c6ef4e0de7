"""Dumps a database's schema."""

import asyncio
import hashlib
import zlib

import msgspec
from msgspec import Struct

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.schema.foreign_key_names import build_rename_script
from tenantshift.postgres.schema.inventory import Inventory
from tenantshift.postgres.schema.properties import DatabaseProperties
from tenantshift.postgres.schema.schema_roles import SchemaRole, normalize_script
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import Session

_EXTENSIONS_QUERY = """
SELECT quote_ident(extname), extnamespace::regnamespace::text, extversion, extowner::regrole::text
FROM pg_extension WHERE oid >= 16384
"""
_NEWER_PREAMBLE_LINE = b"SET transaction_timeout = 0;\nSET client_encoding"


class SchemaDefinition(Struct, frozen=True):
    """Until they have rows, databases with one `fingerprint` differ only in their roles."""

    fingerprint: str
    compressed_script: bytes
    compressed_inventory: bytes

    def get_inventory(self) -> Inventory:
        return msgspec.msgpack.decode(zlib.decompress(self.compressed_inventory), type=Inventory)


def hash_inventory(inventory: Inventory, properties: DatabaseProperties) -> bytes:
    contents = msgspec.msgpack.encode((inventory, properties.creation_options))
    return hashlib.sha256(contents).digest()


async def dump_schema(server: PostgresServer, database: str, snapshot: str, encoding: str) -> bytes:
    options = "--schema-only", f"--snapshot={snapshot}", f"--encoding={encoding}"
    script = await server.run_client_program("pg_dump", database, *options)
    # Servers before version 17 reject this setting, which would prevent reversing an upgrade.
    return script.replace(_NEWER_PREAMBLE_LINE, b"SET client_encoding", 1)


async def build_definition(
    session: Session,
    script: bytes,
    inventory: Inventory,
    properties: DatabaseProperties,
    roles: list[SchemaRole],
) -> SchemaDefinition:
    """The fingerprint covers the additions to `script` through `inventory`."""
    complete_script = await _pin_extensions(session, script)
    complete_script += (await build_rename_script(session)).encode(session.info.encoding)
    if not await session.fetch_rows("SELECT FROM pg_namespace WHERE nspname = 'public'"):
        complete_script += b"DROP SCHEMA public;\n"

    def hash_and_compress() -> SchemaDefinition:
        contents = hash_inventory(inventory, properties) + normalize_script(script, roles)
        return SchemaDefinition(
            hashlib.sha256(contents).hexdigest()[:32],
            zlib.compress(complete_script, 1),
            zlib.compress(msgspec.msgpack.encode(inventory), 1),
        )

    return await asyncio.to_thread(hash_and_compress)


async def _pin_extensions(session: Session, script: bytes) -> bytes:
    """pg_dump would install each extension's default version, with the agent as its owner."""
    encoding = session.info.encoding
    for name, schema, version, owner in await session.fetch_rows(_EXTENSIONS_QUERY):
        creation = f"CREATE EXTENSION IF NOT EXISTS {name} WITH SCHEMA {schema}"
        pinned = (
            f"{_build_privilege_statement('GRANT CREATE ON DATABASE %I TO %s', owner)}; "
            f"DROP EXTENSION IF EXISTS {name}; "  # Every new database has plpgsql.
            f"SET ROLE {owner}; {creation} VERSION {quote_literal(version)}; RESET ROLE; "
            f"{_build_privilege_statement('REVOKE CREATE ON DATABASE %I FROM %s', owner)}; "
            f"COMMENT ON EXTENSION {name} IS NULL"
        )
        script = script.replace(
            f"\n{creation};".encode(encoding), f"\n{pinned};".encode(encoding), 1
        )
    return script


def _build_privilege_statement(template: str, role: str) -> str:
    """The script must not contain the database's name. `apply_properties` sets its final grants."""
    body = f"BEGIN EXECUTE format('{template}', current_database(), {quote_literal(role)}); END"
    return f"DO {quote_literal(body)}"
