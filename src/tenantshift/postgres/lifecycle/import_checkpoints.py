"""Stores what a later transfer needs to continue an import.

The rows commit asynchronously. The WAL orders them around the import's own changes, so a checkpoint
describes its database after a crash, a failover or the return of an old disk too.
"""

from tenantshift.postgres.lifecycle.import_schemas import IMPORT_SCHEMAS_TABLE
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.state.names import format_database_name
from tenantshift.protocol.types import CopyId

_TABLE = """CREATE TABLE IF NOT EXISTS tenantshift.import_checkpoints (
    database name PRIMARY KEY, transfer_id bytea NOT NULL, checkpoint bytea,
    schema_fingerprint text)"""
# An activation renames the database, and leaves its checkpoint to the next import.
_CLAIM_QUERY = """
WITH orphans AS (
    DELETE FROM tenantshift.import_checkpoints WHERE database IN (
        SELECT database FROM tenantshift.import_checkpoints
        WHERE checkpoint IS NOT NULL AND database <> %s
            AND database NOT IN (SELECT datname FROM pg_database)
        FOR UPDATE SKIP LOCKED))
INSERT INTO tenantshift.import_checkpoints AS stored VALUES (%s, %s)
ON CONFLICT (database) DO UPDATE SET transfer_id = excluded.transfer_id
WHERE stored.transfer_id < excluded.transfer_id RETURNING coalesce(checkpoint, '')
"""
_STORE_QUERY = """
UPDATE tenantshift.import_checkpoints SET checkpoint = nullif(%s, ''::bytea)
WHERE database = %s AND transfer_id = %s RETURNING 1
"""


class ImportCheckpoints:
    """An empty checkpoint means that the import's database, if it exists, cannot be continued."""

    def __init__(self, server: PostgresServer) -> None:
        self._server = server

    async def create_table(self) -> None:
        await self._server.execute(_TABLE, IMPORT_SCHEMAS_TABLE)

    async def claim_import(self, copy: CopyId, transfer_id: bytes) -> bytes | None:
        """Return the checkpoint, or None unless `transfer_id` exceeds all earlier ones.

        A delayed request of an earlier transfer could otherwise change a prepared import.
        """
        database = format_database_name(copy)
        values = await self._server.fetch_column(_CLAIM_QUERY, database, database, transfer_id)
        return next(iter(values), None)

    async def store_checkpoint(self, copy: CopyId, transfer_id: bytes, checkpoint: bytes) -> bool:
        """Return False if another transfer has claimed the import."""
        database = format_database_name(copy)
        return bool(await self._server.fetch_rows(_STORE_QUERY, checkpoint, database, transfer_id))

    async def remove_copy(self, copy: CopyId) -> None:
        query = "DELETE FROM tenantshift.import_checkpoints WHERE database = %s RETURNING 1"
        await self._server.fetch_rows(query, format_database_name(copy))
