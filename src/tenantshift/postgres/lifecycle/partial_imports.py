"""Remembers the prepared imports that have only a part of a later round.

Such a database matches no state of its tenant, and has the round's catalog adjustments. The marks
commit asynchronously: the WAL orders them around the round's changes, on a standby too.
"""

import structlog

from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.protocol.errors import StaleEpochError
from tenantshift.protocol.types import CopyId

_TABLE = """CREATE TABLE IF NOT EXISTS tenantshift.partial_imports (
    copy text PRIMARY KEY, is_last_copy bool NOT NULL DEFAULT false)"""

logger = structlog.get_logger()


def build_mark_removal(copy: CopyId) -> str:
    return f"DELETE FROM tenantshift.partial_imports WHERE copy = {quote_literal(str(copy))}"


class PartialImports:
    def __init__(self, server: PostgresServer) -> None:
        self._server = server

    async def create_table(self) -> None:
        await self._server.execute(_TABLE)

    async def add_copy(self, copy: CopyId) -> None:
        await self._server.fetch_rows(
            "INSERT INTO tenantshift.partial_imports VALUES (%s) "
            "ON CONFLICT DO NOTHING RETURNING 1",
            str(copy),
        )

    async def remove_copy(self, copy: CopyId) -> None:
        await self._server.execute(build_mark_removal(copy))

    async def check_revival(self, copy: CopyId) -> None:
        """Refuse a partial import. The request shows that its tenant has no other copy."""
        query = (
            "UPDATE tenantshift.partial_imports SET is_last_copy = true WHERE copy = %s RETURNING 1"
        )
        if await self._server.fetch_rows(query, str(copy)):
            logger.warning("partial_import_not_revived", copy=str(copy))
            raise StaleEpochError(f"import {copy} was interrupted during a transfer")

    async def is_last_copy(self, copy: CopyId) -> bool:
        query = "SELECT FROM tenantshift.partial_imports WHERE copy = %s AND is_last_copy"
        return bool(await self._server.fetch_rows(query, str(copy)))
