"""The physical name of each copy's database."""

import re
from typing import NamedTuple

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.server import PostgresServer
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.postgres import CONSOLE_DATABASE
from tenantshift.protocol.types import CopyId

TEMPLATE_PREFIX = "tenantshift_template_"


def format_database_name(copy: CopyId) -> str:
    """The epoch is part of the name, so a stale route or a stale agent reaches nothing."""
    return f"{copy.tenant}_e{copy.epoch}"


def format_retired_name(copy: CopyId) -> str:
    """With the longest tenant name, PostgreSQL's 63 bytes leave 9 digits for the epoch."""
    return f"{format_database_name(copy)}_old"


def parse_database_name(name: str) -> CopyId | None:
    match = re.fullmatch(r"(.+)_e([0-9]+)(?:_old)?", name)
    return CopyId(match[1], int(match[2])) if match else None


def check_tenant_name(copy: CopyId) -> None:
    """A database with a template's name would be dropped as one."""
    if copy.tenant == CONSOLE_DATABASE or format_database_name(copy).startswith(TEMPLATE_PREFIX):
        raise InvalidRequestError(f"the name {copy.tenant} is reserved on PostgreSQL: use another")


class _OriginalName(NamedTuple):
    name: str
    is_in_use: bool  # until the first move


class DatabaseNames:
    """A change here becomes durable with the next ledger record."""

    def __init__(self, server: PostgresServer, ledger: LocalLedger) -> None:
        self._server = server
        self._ledger = ledger
        self._originals: dict[CopyId, _OriginalName] = {}

    async def load(self) -> None:
        query = "SELECT tenant, epoch, name, is_in_use FROM tenantshift.original_names"
        for tenant, epoch, *original in await self._server.fetch_rows(query):
            self._originals[CopyId(tenant, epoch)] = _OriginalName(*original)

    def get_name(self, copy: CopyId) -> str:
        entry = self._ledger.state.copies.get(copy)
        if entry and entry.move and entry.move.source_copy == copy:
            return format_retired_name(copy)
        return self._originals[copy].name if self.is_adopted(copy) else format_database_name(copy)

    def is_adopted(self, copy: CopyId) -> bool:
        return copy in self._originals and self._originals[copy].is_in_use

    def get_original_name(self, copy: CopyId) -> str | None:
        return self._originals[copy].name if copy in self._originals else None

    def get_copies_by_name(self) -> dict[str, CopyId]:
        return {self.get_name(copy): copy for copy in self._ledger.state.copies}

    async def store_original_name(self, copy: CopyId, name: str, is_in_use: bool = False) -> None:
        self._originals[copy] = _OriginalName(name, is_in_use)
        await self._server.fetch_rows(
            "INSERT INTO tenantshift.original_names VALUES (%s, %s, %s, %s) "
            "ON CONFLICT DO NOTHING RETURNING name",
            *(copy.tenant, copy.epoch, name, is_in_use),
        )

    async def delete_original_name(self, copy: CopyId) -> None:
        if copy in self._originals:
            await self._server.fetch_rows(
                "DELETE FROM tenantshift.original_names WHERE (tenant, epoch) = (%s, %s) "
                "RETURNING name",
                *(copy.tenant, copy.epoch),
            )
            del self._originals[copy]

    async def list_databases(self) -> list[str]:
        """Return all databases but the templates and the maintenance database."""
        query = (
            "SELECT datname FROM pg_database WHERE datname NOT IN "
            "('template0', 'template1', 'postgres', current_database()) ORDER BY 1"
        )
        names = await self._server.fetch_column(query)
        return [name for name in names if not name.startswith(TEMPLATE_PREFIX)]

    async def list_unmanaged_databases(self) -> list[str]:
        managed = self._list_possible_names()
        names = await self.list_databases()
        managed |= self._list_possible_names()
        return [name for name in names if name not in managed]

    def _list_possible_names(self) -> set[str]:
        """A handoff may rename a database just before the ledger shows it."""
        moves = (export.move for export in self._ledger.state.exports.values())
        return {*self.get_copies_by_name(), *(format_retired_name(m.source_copy) for m in moves)}
