"""The name of each copy's database.

An active copy has the tenant's original name. Imports and retired copies have names with a dot,
which no tenant name contains. See journal/design/postgres-access.md.
"""

import re
import secrets
from typing import NamedTuple

import msgspec

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.postgres.sql.quoting import quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SqlSession
from tenantshift.postgres.state.vendor_objects import IS_VENDOR_DATABASE
from tenantshift.protocol.errors import InvalidRequestError, RefusedError, UnavailableError
from tenantshift.protocol.postgres import DatabaseOrigin
from tenantshift.protocol.types import CopyId

TEMPLATE_PREFIX = "tenantshift_template_"
TEMPLATE_PATTERN = f"^{TEMPLATE_PREFIX}([0-9]+|spare|trial)_[0-9a-f]{{16,}}$"
"""The names that agents generate. Any other database with the prefix is unmanaged."""
BUILT_IN_DATABASES = ("template0", "template1", "postgres")

_ENTRY_COLUMNS = "tenant, epoch, name, original_name, types_epoch, origin"
_IDENTITIES_QUERY = """
SELECT datname, concat(system_identifier, '/', oid) FROM pg_database, pg_control_system()
"""
_IS_USER_DATABASE = f"""
datname <> ALL(ARRAY{list(BUILT_IN_DATABASES)}::name[]) AND datname <> current_database()
AND NOT (starts_with(datname, '{TEMPLATE_PREFIX}') AND datname ~ '{TEMPLATE_PATTERN}')
AND NOT {IS_VENDOR_DATABASE}
"""
_DATABASES_QUERY = f"""
SELECT datname, tenant, epoch FROM pg_database LEFT JOIN tenantshift.databases ON name = datname
WHERE {_IS_USER_DATABASE}
"""
# An interrupted DROP DATABASE leaves the connection limit -2.
_IDENTITY_QUERY = """
SELECT name, oid IS NOT NULL AND datconnlimit <> -2, coalesce(oid <> recorded_oid, false)
FROM tenantshift.databases LEFT JOIN pg_database ON datname = name
WHERE (tenant, epoch) = (%s, %s)
"""


def format_database_name(copy: CopyId) -> str:
    """Return the name that a database has while it is being created or imported."""
    return f"{copy.tenant}.{copy.epoch}.new"


def format_retired_name(copy: CopyId) -> str:
    """With the longest tenant name, PostgreSQL's 63 bytes leave 10 digits for the epoch."""
    return f"{copy.tenant}.{copy.epoch}.old"


def format_partial_name(copy: CopyId) -> str:
    """Return the name under which an inconsistent import is kept, if its source is lost."""
    return f"{copy.tenant}.{copy.epoch}.part"


def format_original_name(tenant: str) -> str:
    """Return the name of a database that `tenant create` makes."""
    return f"{tenant}.tenant" if tenant in BUILT_IN_DATABASES else tenant


def parse_database_name(name: str) -> CopyId | None:
    """Return the copy, if `name` is that of an import or a retired copy."""
    match = re.fullmatch(r"(.+)\.([0-9]+)\.(?:new|old)", name)
    return CopyId(match[1], int(match[2])) if match else None


def check_tenant_name(copy: CopyId) -> None:
    """A database with a template's name would be dropped as one."""
    if f"{copy.tenant}_".startswith(TEMPLATE_PREFIX):
        raise InvalidRequestError(f"the name {copy.tenant} is reserved on PostgreSQL: use another")


async def list_user_databases(session: SqlSession) -> list[str]:
    """Unlike `DatabaseNames.list_databases`, this does not need the schema `tenantshift`."""
    query = f"SELECT datname FROM pg_database WHERE {_IS_USER_DATABASE} ORDER BY 1"
    return [name for (name,) in await session.fetch_rows(query)]


class DatabaseEntry(NamedTuple):
    """A row of `tenantshift.databases`. It is stored before the database is created."""

    name: str
    original_name: str
    types_epoch: int  # as in `DatabaseLocation`
    origin: str = "null"  # a `DatabaseOrigin` as JSON

    def decode_origin(self) -> DatabaseOrigin | None:
        origin: DatabaseOrigin | None = msgspec.json.decode(self.origin, type=DatabaseOrigin | None)
        return origin

    def build_upsert(self, copy: CopyId) -> str:
        values = ", ".join(quote_literal(str(value)) for value in (copy.tenant, copy.epoch, *self))
        return (
            f"INSERT INTO tenantshift.databases ({_ENTRY_COLUMNS}) VALUES ({values}) "
            "ON CONFLICT (tenant, epoch) "
            "DO UPDATE SET name = excluded.name, original_name = excluded.original_name, "
            "types_epoch = excluded.types_epoch, origin = excluded.origin"
        )


class Rename(NamedTuple):
    copy: CopyId
    entry: DatabaseEntry
    new_copy: CopyId
    new_entry: DatabaseEntry

    def build_entry_statements(self) -> list[str]:
        return [
            _build_deletion(self.copy),
            self.new_entry.build_upsert(self.new_copy),
            build_oid_update(self.new_copy),
        ]


def _format_key_condition(copy: CopyId) -> str:
    return f"(tenant, epoch) = ({quote_literal(copy.tenant)}, {copy.epoch})"


def _build_deletion(copy: CopyId) -> str:
    return f"DELETE FROM tenantshift.databases WHERE {_format_key_condition(copy)}"


def build_name_update(copy: CopyId, name: str) -> str:
    condition = _format_key_condition(copy)
    return f"UPDATE tenantshift.databases SET name = {quote_literal(name)} WHERE {condition}"


def build_oid_update(copy: CopyId) -> str:
    """Return a statement that records which database has the name of `copy` now, or 0."""
    return (
        "UPDATE tenantshift.databases SET recorded_oid = coalesce("
        "(SELECT oid FROM pg_database WHERE datname = name), 0) "
        f"WHERE {_format_key_condition(copy)}"
    )


class DatabaseNames:
    """A change here becomes durable with the next ledger record."""

    def __init__(self, server: PostgresServer, ledger: LocalLedger) -> None:
        self._server = server
        self._ledger = ledger
        self._entries: dict[CopyId, DatabaseEntry] = {}

    async def load(self) -> None:
        query = f"SELECT {_ENTRY_COLUMNS} FROM tenantshift.databases"
        for tenant, epoch, *entry in await self._server.fetch_rows(query):
            self._entries[CopyId(tenant, epoch)] = DatabaseEntry(*entry)

    def get_entry(self, copy: CopyId) -> DatabaseEntry:
        return self._entries.get(copy) or DatabaseEntry(
            format_database_name(copy), format_original_name(copy.tenant), copy.epoch
        )

    def get_name(self, copy: CopyId) -> str:
        return self.get_entry(copy).name

    def get_original_name(self, copy: CopyId) -> str:
        return self.get_entry(copy).original_name

    def has_original_name(self, copy: CopyId) -> bool:
        return self.get_name(copy) == self.get_original_name(copy)

    def get_copies_by_name(self) -> dict[str, CopyId]:
        return {self.get_name(copy): copy for copy in self._ledger.state.copies}

    def list_provisional_copies(self) -> list[CopyId]:
        """Return the copies that have the name of an import or of a retired copy."""
        return [
            copy
            for copy, entry in self._entries.items()
            if entry.name != entry.original_name and entry.name.endswith((".new", ".old"))
        ]

    async def is_replaced(self, copy: CopyId) -> bool:
        """Return whether another database has taken the name since the last rename or deletion."""
        rows = await self._server.fetch_rows(_IDENTITY_QUERY, copy.tenant, copy.epoch)
        return any(is_replaced for _, _, is_replaced in rows)

    async def confirm_database(self, copy: CopyId) -> None:
        """Raise unless the database that was activated as `copy` still exists."""
        rows = await self._server.fetch_rows(_IDENTITY_QUERY, copy.tenant, copy.epoch)
        name, exists, is_replaced = rows[0] if rows else (self.get_name(copy), False, False)
        if not exists:
            raise UnavailableError(
                f'database "{name}" does not exist, so the earlier copies of its tenant are kept'
            )
        if is_replaced:
            raise UnavailableError(
                f'database "{name}" was dropped and created again, so the earlier copies of its '
                "tenant are kept. Once it has the tenant's data, run UPDATE tenantshift.databases "
                f"SET recorded_oid = NULL WHERE name = {quote_literal(name)}"
            )

    async def store_entry(self, copy: CopyId, entry: DatabaseEntry) -> None:
        await self._server.execute(entry.build_upsert(copy))
        self._entries[copy] = entry

    async def store_original_name(self, copy: CopyId, name: str) -> None:
        """Refuse a `name` that another database has."""
        await self.check_name_unused(name)
        await self.store_entry(copy, self.get_entry(copy)._replace(original_name=name))

    async def delete_entry(self, copy: CopyId) -> None:
        await self._server.execute(_build_deletion(copy))
        self._entries.pop(copy, None)

    def plan_rename(self, copy: CopyId, new_name: str, new_copy: CopyId | None = None) -> Rename:
        """Commit the result, and then pass it to `apply_rename`."""
        entry = self.get_entry(copy)
        types_epoch = new_copy.epoch if new_copy else entry.types_epoch
        new_entry = entry._replace(name=new_name, types_epoch=types_epoch)
        return Rename(copy, entry, new_copy or copy, new_entry)

    def apply_rename(self, rename: Rename) -> None:
        self._entries.pop(rename.copy, None)
        self._entries[rename.new_copy] = rename.new_entry

    async def has_database(self, name: str) -> bool:
        query = "SELECT FROM pg_database WHERE datname = %s"
        return bool(await self._server.fetch_rows(query, name))

    async def choose_retired_name(self, copy: CopyId) -> str:
        """An adopted or unmanaged database can have the usual name."""
        name = format_retired_name(copy)
        if name != self.get_name(copy) and await self.has_database(name):
            return f"{copy.tenant}.x{secrets.token_hex(4)}.old"
        return name

    async def check_name_unused(self, name: str) -> None:
        if await self.has_database(name):
            raise RefusedError(f'the server has another database called "{name}": rename that one')

    async def list_databases(self) -> list[str]:
        """Return all databases but the templates and the maintenance database."""
        return list(dict.fromkeys(name for name, _ in await self._read_databases()))

    async def is_unmanaged(self, name: str) -> bool:
        copies = [copy for _, copy in await self._read_databases(name)]
        return bool(copies) and not any(copy in self._ledger.state.copies for copy in copies)

    async def list_unmanaged_databases(self) -> list[str]:
        copies = set(self._ledger.state.copies)
        rows = await self._read_databases()
        copies.update(self._ledger.state.copies)
        managed = {name for name, copy in rows if copy in copies}
        return list(dict.fromkeys(name for name, _ in rows if name not in managed))

    async def read_identities(self) -> dict[str, str]:
        """Return `UnmanagedDatabase.identity` for each database's name."""
        return dict(await self._server.fetch_rows(_IDENTITIES_QUERY))

    async def read_successor_origin(self, copy: CopyId, server_name: str) -> str:
        """Return `DatabaseEntry.origin` for the target of a move of `copy`."""
        entry, query = self.get_entry(copy), f"{_IDENTITIES_QUERY} WHERE datname = %s"
        if entry.decode_origin() is None:
            for _, identity in await self._server.fetch_rows(query, entry.name):
                origin = DatabaseOrigin(server_name, identity, copy.epoch)
                return msgspec.json.encode(origin).decode()
        return entry.origin

    async def store_own_origin(self, copy: CopyId, server_name: str) -> None:
        """Record that the database of `copy` is its tenant's first, and so no other one is."""
        origin = await self.read_successor_origin(copy, server_name)
        await self.store_entry(copy, self.get_entry(copy)._replace(origin=origin))

    async def _read_databases(self, name: str | None = None) -> list[tuple[str, CopyId | None]]:
        """One snapshot has both names, even while a rename commits."""
        if name is None:
            rows = await self._server.fetch_rows(f"{_DATABASES_QUERY} ORDER BY 1")
        else:
            rows = await self._server.fetch_rows(f"{_DATABASES_QUERY} AND datname = %s", name)
        return [(name, CopyId(tenant, epoch) if tenant else None) for name, tenant, epoch in rows]
