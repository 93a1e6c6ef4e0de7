"""Dumps a database's schema, restores it, and verifies the result."""

import asyncio
import contextlib
import hashlib
import re
import zlib

import msgspec
from msgspec import Struct

from tenantshift.postgres.quoting import quote_literal
from tenantshift.postgres.schema.properties import DatabaseProperties
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.session import Session
from tenantshift.protocol.errors import RefusedError


def _format_acl(acl: str, kind: str, owner: str) -> str:
    """PostgreSQL 17 adds MAINTAIN to the meaning of ALL."""
    return f"""CASE WHEN {acl} IS NOT NULL THEN nullif(ARRAY(
        SELECT concat(grantee::regrole, '=', privilege_type, '/', is_grantable) COLLATE "C"
        FROM (SELECT * FROM aclexplode(nullif({acl}, '{{}}'))
              UNION ALL SELECT * FROM aclexplode(acldefault({kind}, {owner}))) items
        WHERE privilege_type <> 'MAINTAIN'
        GROUP BY 1 HAVING count(*) = 1 ORDER BY 1), '{{}}') END"""


_RELATION_ACL = _format_acl(
    "relacl", """CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char" """, "relowner"
)

# One line per object, read independently of pg_dump. It has no expression text: PostgreSQL prints
# an equivalent expression differently after a restore, and in another major version.
_INVENTORY_QUERY = f"""
WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$)'),
relations AS MATERIALIZED (
    SELECT c.*, format('%I.%I', nspname, relname) AS name
    FROM pg_class c JOIN schemas n ON n.oid = relnamespace)
SELECT string_agg(line, E'\\n' ORDER BY line COLLATE "C") FROM (
    SELECT concat_ws(' ', 'schema', nspname, nspowner::regrole,
        {_format_acl("nspacl", "'n'", "nspowner")}) FROM schemas
    UNION ALL SELECT concat_ws(' ', 'relation', name, relkind, relpersistence, relowner::regrole,
        relrowsecurity, relforcerowsecurity, relreplident, relispartition, reloptions,
        {_RELATION_ACL}) FROM relations
    UNION ALL SELECT concat_ws(' ', 'column', name || '.' || attname,
        'position', rank() OVER (PARTITION BY attrelid ORDER BY attnum),
        format_type(atttypid, atttypmod), nullif(attcollation, 0)::regcollation, attnotnull,
        atthasdef, attidentity, attgenerated, attstorage,
        {_format_acl("attacl", "'c'", "relowner")})
        FROM pg_attribute JOIN relations r ON r.oid = attrelid
        WHERE attnum > 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I', 'S')
    UNION ALL SELECT concat_ws(' ', 'index', name, indisunique, indisprimary, indisvalid, indnatts)
        FROM pg_index JOIN relations r ON r.oid = indexrelid
    UNION ALL SELECT concat_ws(' ', 'sequence', name, seqstart, seqincrement, seqmin, seqmax,
        seqcache, seqcycle) FROM pg_sequence JOIN relations r ON r.oid = seqrelid
    UNION ALL SELECT concat_ws(' ', 'constraint', conname, 'on', name, contype, condeferrable,
        condeferred, convalidated, confupdtype, confdeltype)
        FROM pg_constraint JOIN relations r ON r.oid = conrelid
        WHERE contype <> 'n' AND conparentid = 0
    UNION ALL SELECT concat_ws(' ', 'trigger', tgname, 'on', name, tgtype, tgenabled)
        FROM pg_trigger JOIN relations r ON r.oid = tgrelid WHERE NOT tgisinternal
    UNION ALL SELECT concat_ws(' ', 'rule', rulename, 'on', name, ev_type, ev_enabled)
        FROM pg_rewrite JOIN relations r ON r.oid = ev_class
    UNION ALL SELECT concat_ws(' ', 'policy', polname, 'on', name, polcmd, polpermissive,
        ARRAY(SELECT unnest(polroles)::regrole::text COLLATE "C" ORDER BY 1))
        FROM pg_policy JOIN relations r ON r.oid = polrelid
    UNION ALL SELECT concat_ws(' ', 'function', p.oid::regprocedure, proowner::regrole, prosecdef,
        md5(prosrc), {_format_acl("proacl", "'f'", "proowner")})
        FROM pg_proc p JOIN schemas n ON n.oid = pronamespace WHERE NOT EXISTS (
            SELECT FROM pg_depend
            WHERE classid = p.tableoid AND objid = p.oid AND deptype IN ('e', 'i'))
    UNION ALL SELECT concat_ws(' ', 'enum', enumtypid::regtype,
        array_agg(enumlabel ORDER BY enumsortorder)) FROM pg_enum GROUP BY enumtypid
    UNION ALL SELECT concat_ws(' ', 'extension', extname, extversion) FROM pg_extension
) inventory(line)
"""

_EXTENSIONS_QUERY = """
SELECT format('CREATE EXTENSION IF NOT EXISTS %I WITH SCHEMA %s', extname,
              extnamespace::regnamespace),
       extversion, extowner::regrole::text,
       extowner = (SELECT datdba FROM pg_database WHERE datname = current_database())
       AND EXISTS (SELECT FROM pg_available_extension_versions
                   WHERE name = extname AND version = extversion AND trusted)
FROM pg_extension WHERE extname <> 'plpgsql'
"""

_UNSUPPORTED_OBJECTS_QUERY = """
SELECT format('subscription %I would stop receiving changes', subname) FROM pg_subscription
    WHERE subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())
UNION ALL SELECT format('replication slot %I would lose its position', slot_name)
    FROM pg_replication_slots WHERE database = current_database() AND NOT temporary
UNION ALL SELECT format('event trigger %I would fire during the copy', evtname)
    FROM pg_event_trigger WHERE evtenabled IN ('A', 'R') OR evtevent = 'login' AND evtenabled = 'O'
UNION ALL SELECT format('index %s is invalid', indexrelid::regclass)
    FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid AND relkind = 'i'
"""

_RESTRICT_KEY = re.compile(rb"^\\restrict (\w+)$", re.MULTILINE)
_NEWER_PREAMBLE_LINE = b"SET transaction_timeout = 0;\nSET client_encoding"


class SchemaDefinition(Struct, frozen=True):
    """Databases with one `fingerprint` are identical until they have rows."""

    fingerprint: str
    compressed_script: bytes
    compressed_inventory: bytes


async def find_unsupported_object(session: Session) -> str | None:
    problem: str | None = await session.fetch_value(_UNSUPPORTED_OBJECTS_QUERY)
    return problem


async def refuse_unsupported_objects(session: Session) -> None:
    if problem := await find_unsupported_object(session):
        raise RefusedError(f"the database cannot move, because {problem}: drop it first")


async def dump_schema(
    server: PostgresServer, session: Session, database: str, properties: DatabaseProperties
) -> SchemaDefinition:
    """Return the schema as the open transaction of `session` sees it."""
    snapshot = await session.fetch_value("SELECT pg_export_snapshot()")
    script, inventory = await asyncio.gather(
        server.run_client_program("pg_dump", database, "--schema-only", f"--snapshot={snapshot}"),
        session.fetch_value(_INVENTORY_QUERY),
    )
    script = await _pin_extensions(session, script)
    return await asyncio.to_thread(_build_definition, script, inventory or "", properties)


async def _pin_extensions(session: Session, script: bytes) -> bytes:
    """pg_dump would install each extension's default version, with the agent as its owner."""
    encoding = session.info.encoding
    for creation, version, owner, is_trusted in await session.fetch_rows(_EXTENSIONS_QUERY):
        pinned = f"{creation} VERSION {quote_literal(version)}"
        if is_trusted:
            pinned = f"SET ROLE {owner}; {pinned}; RESET ROLE"
        script = script.replace(
            f"\n{creation};".encode(encoding), f"\n{pinned};".encode(encoding), 1
        )
    return script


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


async def restore_schema(
    server: PostgresServer, database: str, schema: SchemaDefinition, encoding: str
) -> None:
    """Each statement commits separately: one transaction could fill the server's lock table."""
    await server.run_client_program(
        "psql",
        database,
        "--no-psqlrc",
        "--quiet",
        "--set=ON_ERROR_STOP=1",
        "--command=SET session_replication_role = replica",
        "--file=-",
        standard_input=zlib.decompress(schema.compressed_script),
    )
    with contextlib.closing(await server.open_session(database, encoding)) as session:
        actual = set((await session.fetch_value(_INVENTORY_QUERY) or "").split("\n"))
    expected = set(zlib.decompress(schema.compressed_inventory).decode().split("\n"))
    if difference := sorted(expected - actual) or sorted(actual - expected):
        raise RefusedError(f"pg_dump does not reproduce this object exactly: {difference[0]}")
