"""Dumps a database's schema."""

import asyncio
import hashlib
import re
import zlib
from collections.abc import Callable, Iterable

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from tenantshift.postgres.schema.amendments import REACTIVATION_SCRIPT, read_amendments
from tenantshift.postgres.schema.constant_cycles import replace_array_constants
from tenantshift.postgres.schema.constant_order import delay_array_constants
from tenantshift.postgres.schema.corrections import build_correction_script
from tenantshift.postgres.schema.cycle_marks import correct_cycle_marks
from tenantshift.postgres.schema.extract_fields import quote_extract_fields
from tenantshift.postgres.schema.features import read_required_features
from tenantshift.postgres.schema.index_order import order_indexes, read_index_orders
from tenantshift.postgres.schema.inventory import SchemaInventory
from tenantshift.postgres.schema.maintain_privilege import (
    FIRST_MAINTAIN_VERSION,
    omit_maintain_privilege,
)
from tenantshift.postgres.schema.properties import DatabaseProperties
from tenantshift.postgres.schema.schema_roles import SchemaRole, create_normalizer
from tenantshift.postgres.schema.script import (
    Address,
    DumpEntry,
    has_storage_setting,
    split_entries,
)
from tenantshift.postgres.schema.unnamed_parameters import number_parameter, read_unnamed_parameters
from tenantshift.postgres.schema.version_18_script import FIRST_ADAPTED_VERSION, adapt_to_version_18
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession

_PLAIN_NAME = re.compile(r"[\w-]+", re.ASCII)
_NEWER_PREAMBLE_LINE = b"SET transaction_timeout = 0;\nSET client_encoding"


class RestoreEntry(Struct, frozen=True, array_like=True, gc=False):
    digest: bytes  # the same for entries that differ only in their roles
    script: bytes
    guard: bytes  # the part of `script` that keeps the object's code from running


class SchemaDefinition(Struct, frozen=True):
    """Until they have rows, databases with one `fingerprint` differ only in their roles."""

    fingerprint: str
    compressed_entries: bytes
    compressed_inventory: bytes
    required_features: list[str]
    source_version: int
    new_role_names: dict[
        str, str
    ] = {}  # by those of the database that the entries were dumped from

    def get_entries(self, target_version: int) -> list[RestoreEntry]:
        """The first entry has the session's settings, and the last one ends every script."""
        entries = msgspec.msgpack.decode(
            zlib.decompress(self.compressed_entries), type=list[RestoreEntry]
        )
        if self.new_role_names:
            entries = _rename_roles(entries, self.new_role_names)
        if target_version >= FIRST_ADAPTED_VERSION > self.source_version:
            return [replace(entry, script=adapt_to_version_18(entry.script)) for entry in entries]
        if target_version >= FIRST_MAINTAIN_VERSION:
            return entries
        return [replace(entry, script=omit_maintain_privilege(entry.script)) for entry in entries]

    def get_inventory(self) -> SchemaInventory:
        return msgspec.msgpack.decode(
            zlib.decompress(self.compressed_inventory), type=SchemaInventory
        )


def is_plain_role_name(name: str) -> bool:
    """Return whether `name` has one spelling in every encoding, also inside a literal."""
    return bool(_PLAIN_NAME.fullmatch(name))


def _compile_names(names: Iterable[str]) -> re.Pattern[bytes]:
    return re.compile(b'"(%s)"' % "|".join(names).encode())


def has_replaceable_roles(script: bytes, roles: list[SchemaRole]) -> bool:
    """Return whether each quoted name of one of `roles` in pg_dump's `script` means that role."""
    names = [role.name for role in roles]
    return all(map(is_plain_role_name, names)) and not (
        names and _compile_names(names).search(create_normalizer(roles)(script))
    )


def _rename_roles(entries: list[RestoreEntry], new_names: dict[str, str]) -> list[RestoreEntry]:
    pattern = _compile_names(new_names)
    quoted = {old.encode(): b'"%s"' % new.encode() for old, new in new_names.items()}
    return [
        replace(entry, script=pattern.sub(lambda match: quoted[match[1]], entry.script))
        for entry in entries
    ]


def hash_inventory(inventory: SchemaInventory, properties: DatabaseProperties) -> bytes:
    contents = msgspec.msgpack.encode((inventory, properties.creation_options))
    return hashlib.sha256(contents).digest()


async def dump_schema(
    server: PostgresServer, database: str, snapshot: str, encoding: str, *options: str
) -> bytes:
    script = await server.run_client_program(
        "pg_dump",
        database,
        "--schema-only",
        "--quote-all-identifiers",  # The target's version can have more keywords.
        "--verbose",  # Each entry then begins with the OID of its object.
        f"--snapshot={snapshot}",
        f"--encoding={encoding}",
        *options,
    )
    # Servers before version 17 reject this setting, which would prevent reversing an upgrade.
    return script.replace(_NEWER_PREAMBLE_LINE, b"SET client_encoding", 1)


async def build_definition(
    session: SqlSession,
    script: bytes,
    row_scripts: dict[Address, bytes],
    inventory: SchemaInventory,
    properties: DatabaseProperties,
    roles: list[SchemaRole],
) -> SchemaDefinition:
    """The fingerprint covers the additions to `script` through `inventory`."""
    await session.execute("SET LOCAL quote_all_identifiers = on")
    ending = f"\n{await build_correction_script(session)}{REACTIVATION_SCRIPT}"
    amendments = await read_amendments(session)
    await session.execute("RESET quote_all_identifiers")
    index_orders = [] if has_storage_setting(script) else await read_index_orders(session)
    parameter_positions = await read_unnamed_parameters(session)
    encoding = session.info.encoding
    required_features = await read_required_features(session)

    normalize = create_normalizer(roles)

    def hash_and_compress() -> SchemaDefinition:
        dumped = split_entries(correct_cycle_marks(quote_extract_fields(script)))
        dumped = [number_parameter(entry, parameter_positions) for entry in dumped]
        ordered = delay_array_constants(dumped)
        dumped, constant_script = (ordered, b"") if ordered else replace_array_constants(dumped)
        dumped = order_indexes(dumped, index_orders)
        dumped = [e._replace(text=e.text + row_scripts.get(e.address, b"")) for e in dumped]
        amendments.attach_extension_stubs(dumped)
        entries = [
            RestoreEntry(
                _hash_entry(entry, normalize),
                amendments.amend_entry(entry),
                amendments.build_guard(entry),
            )
            for entry in dumped
        ]
        digests = [entry.digest for entry in entries]
        entries.append(RestoreEntry(b"", constant_script + ending.encode(encoding), b""))
        contents = hash_inventory(inventory, properties) + b"".join(digests)
        return SchemaDefinition(
            hashlib.sha256(contents).hexdigest()[:32],
            zlib.compress(msgspec.msgpack.encode(entries), 1),
            zlib.compress(msgspec.msgpack.encode(inventory), 1),
            required_features,
            session.major_version,
        )

    return await asyncio.to_thread(hash_and_compress)


def _hash_entry(entry: DumpEntry, normalize: Callable[[bytes], bytes]) -> bytes:
    return hashlib.sha256(b"%d %s" % (entry.position, normalize(entry.text).strip())).digest()[:16]
