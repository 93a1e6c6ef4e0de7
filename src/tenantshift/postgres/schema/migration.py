"""Gives an import that has rows its source's newer schema."""

import asyncio
import contextlib
from typing import NamedTuple

from tenantshift.postgres.schema.definition import SchemaDefinition
from tenantshift.postgres.schema.detached_storage import (
    DetachedStorage,
    MissingValues,
    resolve_relations,
)
from tenantshift.postgres.schema.patch import Patch, PatchBase
from tenantshift.postgres.schema.restore import SchemaRestorer
from tenantshift.postgres.schema.type_renumbering import renumber_unstored_types
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession, embed_bytes
from tenantshift.protocol.errors import RefusedError

_SESSION_SETUP = (
    "SET lock_timeout = 0",
    "SET session_replication_role = replica",
    "SET deadlock_timeout = '20ms'",  # Then a statement cancels an autovacuum that blocks it.
)
_RELATIONS_QUERY = "SELECT ARRAY(SELECT oid FROM pg_class WHERE relkind IN ('r', 'm', 'p'))"
# Autovacuum analyzes no partitioned table, and does not know that the others lack statistics.
_UNANALYZED_TABLES_QUERY = """
SELECT oid::regclass::text FROM pg_class
WHERE oid NOT IN (SELECT unnest(%s::oid[])) AND relispopulated
    AND (relkind = 'p' OR relkind <> 'f' AND oid IN (SELECT stxrelid FROM pg_statistic_ext))
"""


class MigrationResult(NamedTuple):
    kept_flags: list[bool]
    """Whether each of `table_names` has the rows that a table of that name had before."""
    unanalyzed_names: list[str]  # including each table that has a suspended index


async def migrate_database(
    server: PostgresServer,
    restorer: SchemaRestorer,
    session: SqlSession,
    old: SchemaDefinition,
    new: SchemaDefinition,
    type_oids: str | None,
    missing_values: MissingValues,
    table_names: list[str],
) -> MigrationResult:
    """The caller verifies the schema and the rows. After an error it must drop the database.

    `session` is the database's only one, and this closes it.
    """
    with contextlib.closing(session):
        patch = await asyncio.to_thread(_build_patch, old, new, server.major_version)
        await session.execute(*_SESSION_SETUP, embed_bytes(patch.guards))
        old_oids = await session.fetch_value(_RELATIONS_QUERY)
        named_oids = await resolve_relations(session, table_names)
        storage = DetachedStorage(session)
        await storage.detach_tables(patch.names)
        await restorer.run_script(session.info.dbname, patch.preamble + patch.script)
        await storage.match_tables()
        if type_oids:
            await renumber_unstored_types(session, type_oids)
        attached_oids = await storage.attach_tables(missing_values)
        unanalyzed_names = await storage.suspend_empty_indexes()
        rows = await session.fetch_rows(_UNANALYZED_TABLES_QUERY, old_oids)
        oid_pairs = zip(named_oids, await resolve_relations(session, table_names), strict=True)
        return MigrationResult(
            [
                oid in attached_oids or (oid == old_oid and oid not in storage.detached_oids)
                for old_oid, oid in oid_pairs
            ],
            unanalyzed_names + [name for (name,) in rows],
        )


def _build_patch(old: SchemaDefinition, new: SchemaDefinition, version: int) -> Patch:
    patch = PatchBase(old.get_entries(version)).build_patch(new.get_entries(version))
    if patch is None:
        raise RefusedError("no patch can make this change to the schema")
    return patch
