"""Dumps a database's schema."""

import asyncio
import hashlib
import re
import zlib
from collections.abc import Awaitable, Callable

import msgspec
from msgspec import Struct

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.schema.inventory import read_inventory
from tenantshift.postgres.schema.properties import DatabaseProperties
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import Session

_EXTENSIONS_QUERY = """
SELECT format('CREATE EXTENSION IF NOT EXISTS %I WITH SCHEMA %s', extname,
              extnamespace::regnamespace),
       extversion, extowner::regrole::text
FROM pg_extension WHERE extname <> 'plpgsql'
"""

_RESTRICT_KEY = re.compile(rb"^\\restrict (\w+)$", re.MULTILINE)
_NEWER_PREAMBLE_LINE = b"SET transaction_timeout = 0;\nSET client_encoding"


class SchemaDefinition(Struct, frozen=True):
    """Databases with one `fingerprint` are identical until they have rows."""

    fingerprint: str
    compressed_script: bytes
    compressed_inventory: bytes

    def get_inventory(self) -> str:
        return zlib.decompress(self.compressed_inventory).decode()


async def dump_schema(
    server: PostgresServer,
    session: Session,
    database: str,
    properties: DatabaseProperties,
    use_session: Callable[[bytes], Awaitable[None]],
) -> SchemaDefinition:
    """Return the schema as the open transaction of `session` sees it.

    `use_session` runs while pg_dump does. It gets a hash of the inventory and creation options.
    """

    async def read_catalogs() -> str:
        inventory = await read_inventory(session)
        contents = msgspec.msgpack.encode((inventory, properties.creation_options))
        await use_session(hashlib.sha256(contents).digest())
        return inventory

    snapshot = await session.fetch_value("SELECT pg_export_snapshot()")
    options = "--schema-only", f"--snapshot={snapshot}", f"--encoding={properties.client_encoding}"
    script, inventory = await asyncio.gather(
        server.run_client_program("pg_dump", database, *options), read_catalogs()
    )
    script = await _pin_extensions(session, script)
    return await asyncio.to_thread(_build_definition, script, inventory, properties)


async def _pin_extensions(session: Session, script: bytes) -> bytes:
    """pg_dump would install each extension's default version, with the agent as its owner."""
    encoding = session.info.encoding
    for creation, version, owner in await session.fetch_rows(_EXTENSIONS_QUERY):
        pinned = (
            f"{_build_privilege_statement('GRANT CREATE ON DATABASE %I TO %s', owner)}; "
            f"SET ROLE {owner}; {creation} VERSION {quote_literal(version)}; RESET ROLE; "
            f"{_build_privilege_statement('REVOKE CREATE ON DATABASE %I FROM %s', owner)}"
        )
        script = script.replace(
            f"\n{creation};".encode(encoding), f"\n{pinned};".encode(encoding), 1
        )
    return script


def _build_privilege_statement(template: str, role: str) -> str:
    """The script must not contain the database's name. `apply_properties` sets its final grants."""
    body = f"BEGIN EXECUTE format('{template}', current_database(), {quote_literal(role)}); END"
    return f"DO {quote_literal(body)}"


def _build_definition(
    script: bytes, inventory: str, properties: DatabaseProperties
) -> SchemaDefinition:
    # Servers before version 17 reject this setting, which would prevent reversing an upgrade.
    script = script.replace(_NEWER_PREAMBLE_LINE, b"SET client_encoding", 1)
    random_key = _RESTRICT_KEY.search(script)
    stable_script = script.replace(random_key[1], b"") if random_key else script
    contents = msgspec.msgpack.encode((stable_script, inventory, properties.creation_options))
    return SchemaDefinition(
        hashlib.sha256(contents).hexdigest()[:40],
        zlib.compress(script, 1),
        zlib.compress(inventory.encode(), 1),
    )
