"""Removes the roles from a schema, so that a dry run can restore it on a server that lacks them."""

import re
import zlib
from collections.abc import Container

import msgspec
from msgspec.structs import replace

from tenantshift.postgres.schema.confinement import SUBSTITUTE_ROLE
from tenantshift.postgres.schema.definition import RestoreEntry, SchemaDefinition
from tenantshift.postgres.schema.script import IDENTIFIER, STATEMENT_PREFIX, split_script

_ROLE_STATEMENT = re.compile(
    STATEMENT_PREFIX
    + rb"(?:(?:GRANT|REVOKE|ALTER DEFAULT|(?:RE)?SET SESSION|CREATE USER MAPPING) "
    + rb'|ALTER (?:"[^"]*"|[^"\'$])* OWNER TO %s;)' % IDENTIFIER
)
_POLICY_ROLES = re.compile(
    rb'(%sCREATE POLICY (?:"[^"]*"|[^"(])*?) TO %s(?:, %s)*'
    % (STATEMENT_PREFIX, IDENTIFIER, IDENTIFIER)
)
# These are the statements of `_build_extension_creation` that name the extension's owner.
_EXTENSION_OWNER = re.compile(
    rb"( (?:SET|ALTER) ROLE |\s*DO 'BEGIN EXECUTE format\(''\w+ CREATE ON DATABASE %%I [^']*'', "
    rb"current_database\(\), '')(%s)" % IDENTIFIER
)
_SCHEMA_CREATION = re.compile(STATEMENT_PREFIX + rb"CREATE SCHEMA (%s);" % IDENTIFIER)


def _remove_roles_from_statement(role_names: Container[bytes], statement: bytes) -> bytes:
    if _ROLE_STATEMENT.match(statement):
        return b""
    if match := _SCHEMA_CREATION.match(statement):
        return statement + b"\nGRANT USAGE ON SCHEMA %s TO PUBLIC;" % match[1]
    if match := _POLICY_ROLES.match(statement):
        return match[1] + statement[match.end() :]
    if (match := _EXTENSION_OWNER.match(statement)) and match[2] in role_names:
        return match[1] + SUBSTITUTE_ROLE.encode() + statement[match.end() :]
    return statement


def remove_roles(
    schema: SchemaDefinition, role_names: Container[bytes], target_version: int
) -> SchemaDefinition:
    """Return `schema` without owners, privileges and inventory. Every role can use its schemas.

    `role_names` has the quoted names of its roles, except superusers, whose extensions stay theirs.
    """
    *dumped, ending = (entry.script for entry in schema.get_entries(target_version))
    scripts = (
        b"".join(_remove_roles_from_statement(role_names, piece) for piece in split_script(script))
        for script in (b"".join(dumped), ending)
    )
    entries = msgspec.msgpack.encode([RestoreEntry(b"", script, b"") for script in scripts])
    return replace(
        schema,
        compressed_entries=zlib.compress(entries, 1),
        compressed_inventory=b"",
        new_role_names={},
        source_version=target_version,
    )
