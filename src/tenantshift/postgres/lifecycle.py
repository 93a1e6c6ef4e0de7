"""Creates, adopts, releases and drops the databases of copies."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.handoff.service import ServerService
from tenantshift.postgres.databases import DatabaseNames, format_database_name
from tenantshift.postgres.drop_queue import DropQueue
from tenantshift.postgres.fence import Fence, build_access_statement
from tenantshift.postgres.quoting import quote_identifier
from tenantshift.postgres.row_tables import create_row_table, create_seeded_database
from tenantshift.postgres.schema.roles import provide_roles, read_roles
from tenantshift.postgres.server import PostgresServer
from tenantshift.postgres.usage import UsageTracker
from tenantshift.protocol.commands import CopyEntry
from tenantshift.protocol.errors import NotFoundError, RefusedError
from tenantshift.protocol.postgres import OWNER_ROLE, ROW_TABLE, Role, estimate_seeded_footprint
from tenantshift.protocol.types import CopyId, TenantSpec

MAX_CONCURRENT_CHANGES = 8
"""Bounds the connections that creations, and separately deletions, take from the tenants."""


def build_rename_statements(old_name: str, new_name: str, is_allowed: bool) -> list[str]:
    """PostgreSQL refuses to rename a database that has a session or a prepared transaction."""
    return [
        f"ALTER DATABASE {quote_identifier(old_name)} RENAME TO {quote_identifier(new_name)}",
        build_access_statement(new_name, is_allowed),
    ]


class DatabaseLifecycle:
    def __init__(
        self,
        server: PostgresServer,
        service: ServerService,
        ledger: LocalLedger,
        names: DatabaseNames,
        usage: UsageTracker,
        get_passwords: Callable[[], Mapping[str, str]],
    ) -> None:
        self._server = server
        self._service = service
        self._ledger = ledger
        self._names = names
        self._usage = usage
        self._get_passwords = get_passwords
        self._creation_slots = asyncio.Semaphore(MAX_CONCURRENT_CHANGES)
        self._deletion_slots = asyncio.Semaphore(MAX_CONCURRENT_CHANGES)
        self._drop_queue = DropQueue(server, usage, lambda: bool(ledger.state.exports))
        self._adoption_lock = asyncio.Lock()
        self._role_lock = asyncio.Lock()
        self._table_lock = asyncio.Lock()

    async def provide_roles(self, roles: list[Role]) -> None:
        async with self._role_lock:
            await provide_roles(self._server, roles)

    async def create_database(self, spec: TenantSpec) -> None:
        name = format_database_name(spec.copy)
        required = estimate_seeded_footprint(spec.seed_file_count, spec.seed_size_bytes)
        await self._service.extend_reservation(spec.copy, required)
        async with self._creation_slots:
            await self._create_owner_role()
            await self._usage.drop_database(name)  # An earlier primary may have started it.
            await create_seeded_database(self._server, name, spec)
            await self._usage.measure_database(name)

    async def _create_owner_role(self) -> None:
        async with self._role_lock, self._server.borrow_session() as session:
            if not await read_roles(self._server, [OWNER_ROLE]):
                verifier = session.compute_verifier(OWNER_ROLE, self._get_passwords()[OWNER_ROLE])
                await provide_roles(self._server, [Role(OWNER_ROLE, "LOGIN", verifier, [], [])])

    async def adopt_database(self, copy: CopyId, name: str) -> None:
        async with self._adoption_lock:
            if self._names.is_adopted(copy):
                return
            if name not in await self._names.list_unmanaged_databases():
                raise NotFoundError(f'database "{name}" does not exist, or is already a tenant')
            if await Fence(self._server, name).is_blocked():  # A move would remove that setting.
                raise RefusedError(f'database "{name}" has ALLOW_CONNECTIONS false: set it to true')
            await self._names.store_original_name(copy, name, is_in_use=True)
            await self._usage.measure_database(name)

    async def create_row_table(self, copy: CopyId, table: str) -> None:
        name = self._names.get_name(copy)
        async with self._table_lock:
            with contextlib.closing(await self._server.open_session(name)) as session:
                relation = f"public.{quote_identifier(table)}"
                if await session.fetch_value("SELECT to_regclass(%s)", relation):
                    return
                self._ledger.check_capacity(self._usage.get_usage() + ROW_TABLE)
                with self._usage.count_pending_files(ROW_TABLE):
                    await create_row_table(session, table)
                    await self._usage.measure_database(name)

    async def delete_database(self, entry: CopyEntry) -> None:
        """A database whose adoption did not finish is never dropped."""
        copy = entry.copy
        async with self._deletion_slots:
            is_kept = entry.keep_data or (self._names.is_adopted(copy) and entry.reservation)
            if not is_kept:
                await self._drop_queue.drop_database(self._names.get_name(copy))
            elif not self._names.is_adopted(copy):
                await self._restore_name(copy)
            await self._names.delete_original_name(copy)

    async def get_release_name(self, copy: CopyId) -> str:
        name = self._names.get_original_name(copy) or copy.tenant
        if not self._names.is_adopted(copy):
            await self.check_name_unused(name)
        return name

    async def check_name_unused(self, name: str) -> None:
        if await self._server.fetch_rows("SELECT FROM pg_database WHERE datname = %s", name):
            raise RefusedError(f'the server has another database called "{name}": rename that one')

    async def _restore_name(self, copy: CopyId) -> None:
        """The database keeps its current name if the original has been taken meanwhile."""
        name = self._names.get_name(copy)
        fence = Fence(self._server, name)
        try:
            new_name = await self.get_release_name(copy)
            await fence.set_access(is_allowed=False)
            await fence.terminate_sessions()
            await self._server.execute(*build_rename_statements(name, new_name, is_allowed=True))
        except RefusedError:
            await fence.unblock_writes()
