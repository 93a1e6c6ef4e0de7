"""Creates, adopts, releases and drops the databases of copies."""

import asyncio
import contextlib
import weakref
from collections.abc import Callable, Mapping

import structlog

from tenantshift.handoff.ledger import LocalLedger
from tenantshift.handoff.service import ServerService
from tenantshift.postgres.access.registry import RoleRegistry
from tenantshift.postgres.access.released_copies import admit_routes, fence_routes
from tenantshift.postgres.fencing.database_access import build_access_change
from tenantshift.postgres.fencing.write_fence import Fence
from tenantshift.postgres.lifecycle.drop_obstacles import remove_drop_obstacles
from tenantshift.postgres.lifecycle.drop_queue import DropQueue
from tenantshift.postgres.lifecycle.import_checkpoints import ImportCheckpoints
from tenantshift.postgres.lifecycle.partial_imports import PartialImports
from tenantshift.postgres.lifecycle.row_tables import (
    create_row_table,
    create_seeded_database,
    is_row_table_complete,
)
from tenantshift.postgres.lifecycle.usage import UsageTracker
from tenantshift.postgres.schema.properties import read_properties
from tenantshift.postgres.schema.role_rights import find_missing_administration
from tenantshift.postgres.schema.roles import read_database_roles, refuse_conflict
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.sql.server import PostgresServer
from tenantshift.postgres.sql.session import SessionLostError, SqlBusyError
from tenantshift.postgres.state.gateway_client import GatewayClient
from tenantshift.postgres.state.names import (
    DatabaseEntry,
    DatabaseNames,
    Rename,
    format_partial_name,
)
from tenantshift.postgres.state.ownership import build_ownership_statement, provide_owner_membership
from tenantshift.postgres.state.suspects import list_suspect_databases
from tenantshift.protocol.commands import CopyEntry
from tenantshift.protocol.errors import NotFoundError, RefusedError, UnavailableError
from tenantshift.protocol.postgres import OWNER_ROLE, ROW_TABLE, estimate_seeded_footprint
from tenantshift.protocol.types import CopyId, InitialCopySpec

MAX_CONCURRENT_CHANGES = 8
"""Bounds the connections that creations, and separately deletions, take from the tenants."""
ACTIVATION_TERMINATION_SECONDS = 0.5
TABLE_LOCK_TIMEOUT_SECONDS = 0.5
TABLE_QUEUE_SECONDS = 5.0

_FORCE_RENAME = """BEGIN
IF current_setting('is_superuser')::bool THEN
    UPDATE pg_database SET datname = {new_name}, datallowconn = {is_allowed}
    WHERE datname = {old_name};
ELSE
    {statements};
    PERFORM FROM pg_database WHERE datname = {new_name};
END IF;
IF NOT FOUND THEN
    RAISE invalid_catalog_name USING MESSAGE = format('database "%s" does not exist', {old_name});
END IF;
END"""

logger = structlog.get_logger()


def build_rename_statements(old_name: str, new_name: str, is_allowed: bool) -> list[str]:
    """PostgreSQL refuses to rename a database that has a session or a prepared transaction."""
    rename = f"ALTER DATABASE {quote_identifier(old_name)} RENAME TO {quote_identifier(new_name)}"
    access_change = build_access_change(quote_literal(old_name), is_allowed)
    return [access_change, *[rename] * (old_name != new_name)]


def build_forced_rename(old_name: str, new_name: str, is_allowed: bool) -> str:
    """A superuser updates the row, which no session, prepared transaction or lock prevents."""
    block = _FORCE_RENAME.format(
        old_name=quote_literal(old_name),
        new_name=quote_literal(new_name),
        is_allowed=is_allowed,
        statements="; ".join(build_rename_statements(old_name, new_name, is_allowed)),
    )
    return f"DO {quote_literal(block)}"


def build_rename_effects(
    rename: Rename, is_allowed: bool, is_closed: bool = False, is_exclusive: bool = False
) -> list[str]:
    """With `is_allowed` the tenant gets the database, which is also opened unless `is_closed`.

    With `is_exclusive` the statements fail unless nobody else uses or locks the database.
    """
    arguments = rename.entry.name, rename.new_entry.name, is_allowed and not is_closed
    return [
        *(
            build_rename_statements(*arguments)
            if is_exclusive
            else [build_forced_rename(*arguments)]
        ),
        build_ownership_statement(rename.new_entry.name, is_active=is_allowed),
        *rename.build_entry_statements(),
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
        gateways: GatewayClient,
    ) -> None:
        self._gateways = gateways
        self._server = server
        self._service = service
        self._ledger = ledger
        self._names = names
        self._usage = usage
        self._creation_slots = asyncio.Semaphore(MAX_CONCURRENT_CHANGES)
        self._deletion_slots = asyncio.Semaphore(MAX_CONCURRENT_CHANGES)
        self.drop_queue = DropQueue(server, usage, lambda: bool(ledger.state.exports))
        self._adoption_lock = asyncio.Lock()
        self.roles = RoleRegistry(server, ledger, names, get_passwords)
        self._table_locks = weakref.WeakValueDictionary[CopyId, asyncio.Lock]()
        self._table_slots = asyncio.Semaphore(MAX_CONCURRENT_CHANGES)
        self.partial_imports = PartialImports(server)
        self.import_checkpoints = ImportCheckpoints(server)

    async def create_database(self, spec: InitialCopySpec) -> None:
        copy, owner = spec.copy, spec.owner or OWNER_ROLE
        name = self._names.get_name(copy)
        required = estimate_seeded_footprint(spec.seed_file_count, spec.seed_size_bytes)
        if spec.template:
            if not await self._names.has_database(spec.template):
                raise NotFoundError(f'the server has no template database "{spec.template}"')
            required += await self._usage.measure_database(spec.template)
        await self._service.extend_reservation(copy, required)
        async with self._creation_slots:
            await self._names.store_original_name(copy, self._names.get_original_name(copy))
            await self.roles.provide_owner(copy, owner)
            await provide_owner_membership(self._server, owner)
            await self._usage.drop_database(name)  # An earlier primary may have started it.
            await create_seeded_database(self._server, name, spec)
            await self._usage.measure_database(name)

    async def adopt_database(self, copy: CopyId, name: str) -> None:
        async with self._adoption_lock:
            if self._names.has_original_name(copy):
                return
            if not await self._names.is_unmanaged(name):
                raise NotFoundError(f'database "{name}" does not exist, or is already a tenant')
            fence = Fence(self._server, name)
            if await fence.is_blocked() and name not in await list_suspect_databases(self._server):
                await fence.check_open()
            await self._take_administration(name)
            await self.roles.enable_database_roles(copy, name)
            await admit_routes(self._server, copy.tenant, name)
            self._usage.reserved_databases.discard(self._names.get_name(copy))
            await self._names.store_entry(copy, DatabaseEntry(name, name, copy.epoch))
        await self._usage.measure_database(name)

    async def _take_administration(self, name: str) -> None:
        """Refuse a database that an agent without a superuser could not close."""
        if not self._server.capabilities.is_superuser:
            roles = (await read_database_roles(self._server, name)).roles
            refuse_conflict(await find_missing_administration(self._server, roles), "server")
            await provide_owner_membership(
                self._server, (await read_properties(self._server, name)).owner
            )

    async def create_row_table(self, copy: CopyId, table: str) -> None:
        """A transaction of the tenant can block this, so each tenant takes one slot at most."""
        lock = self._table_locks.setdefault(copy, asyncio.Lock())
        deadline = asyncio.get_running_loop().time() + TABLE_QUEUE_SECONDS
        async with lock, self._table_slots:
            if asyncio.get_running_loop().time() > deadline:  # The request's client has given up.
                raise UnavailableError(f"copy {copy} is still creating other tables")
            name = self._names.get_name(copy)
            with contextlib.closing(await self._server.open_session(name)) as session:
                if await is_row_table_complete(session, table):
                    return
                await session.execute(f"SET lock_timeout = '{TABLE_LOCK_TIMEOUT_SECONDS}s'")
                self._ledger.check_capacity(self._usage.get_usage() + ROW_TABLE)
                with self._usage.count_pending_files(ROW_TABLE):
                    await create_row_table(session, table)
                    await self._usage.measure_database(name)

    async def delete_database(self, entry: CopyEntry) -> None:
        """Never drop a database whose adoption did not finish, or that only has the copy's name."""
        copy, names = entry.copy, self._names
        is_creation = entry.reservation is not None and entry.move is None
        is_half_created = is_creation and not names.has_original_name(copy)
        async with self._deletion_slots:
            if await names.is_replaced(copy):
                logger.warning("replaced_database_kept", database=names.get_name(copy))
            elif entry.keep_data and not is_half_created:
                await fence_routes(self._server, self._gateways, copy, names.get_name(copy))
                await self._restore_name(copy)
            elif not entry.is_kept and await self.partial_imports.is_last_copy(copy):
                await self._rename_database(copy, format_partial_name(copy), is_allowed=False)
            elif not (names.has_original_name(copy) and entry.reservation):
                await self._drop_database(entry)
            await names.delete_entry(copy)
            await self.partial_imports.remove_copy(copy)
            await self.import_checkpoints.remove_copy(copy)

    async def _drop_database(self, entry: CopyEntry) -> None:
        copy, names = entry.copy, self._names
        role_names = await self.roles.release_roles(copy, entry.reservation is None)
        # A repeated DROP of the original name could reach somebody else's new database.
        if names.has_original_name(copy):
            await remove_drop_obstacles(self._server, names.get_name(copy), entry.move is None)
            retired_name = await names.choose_retired_name(copy)
            await self._rename_database(copy, retired_name, is_allowed=False)
        if not names.has_original_name(copy):
            name = names.get_name(copy)
            await remove_drop_obstacles(self._server, name, was_live=entry.move is None)
            await self.drop_queue.drop_database(name)
        await self.roles.disable_unused_roles(role_names)

    async def get_release_name(self, copy: CopyId) -> str:
        name = self._names.get_original_name(copy)
        if not self._names.has_original_name(copy):
            await self._names.check_name_unused(name)
        elif not await self._names.has_database(name):
            raise RefusedError(
                f'database "{name}" does not exist: restore it under that name, '
                f"or run `tenantshift tenant delete {copy.tenant}`"
            )
        return name

    async def plan_activation(self, copy: CopyId, new_copy: CopyId | None = None) -> Rename:
        """End the sessions of `copy`, so that it can get its original name.

        Raise `SqlBusyError` while another database has that name: clients would see a wrong one.
        """
        name, original_name = self._names.get_name(copy), self._names.get_original_name(copy)
        if name != original_name:
            with contextlib.suppress(SqlBusyError):  # A paused backend exits once it resumes.
                await Fence(self._server, name).terminate_sessions(ACTIVATION_TERMINATION_SECONDS)
            if await self._names.has_database(original_name):
                raise SqlBusyError(
                    f'another database is called "{original_name}": rename or drop that one'
                )
        return self._names.plan_rename(copy, original_name, new_copy)

    def apply_rename(self, rename: Rename) -> None:
        self._names.apply_rename(rename)
        self._usage.rename_database(rename.entry.name, rename.new_entry.name)

    async def restore_active_name(self, copy: CopyId) -> None:
        """Give a database that serves its original name. Its sessions stay connected."""
        is_closed = await Fence(self._server, self._names.get_name(copy)).is_closed()
        rename = self._names.plan_rename(copy, self._names.get_original_name(copy))
        await self._commit_rename(rename, is_allowed=True, is_closed=is_closed)

    async def _restore_name(self, copy: CopyId) -> None:
        """The database keeps its current name if the original has been taken meanwhile."""
        if not self._names.has_original_name(copy):
            try:
                await self._rename_database(
                    copy, await self.get_release_name(copy), is_allowed=True
                )
            except SqlBusyError:
                raise
            except RefusedError:
                name = self._names.get_name(copy)
                await self._server.execute(build_ownership_statement(name, is_active=True))
                await Fence(self._server, name).unblock_writes()
        else:  # A hold after a restart can outlast its move.
            await Fence(self._server, self._names.get_name(copy)).unblock_writes()

    async def _rename_database(self, copy: CopyId, new_name: str, is_allowed: bool) -> None:
        if not await self._names.has_database(self._names.get_name(copy)):
            return
        fence = Fence(self._server, self._names.get_name(copy))
        is_closed = await fence.is_closed()
        await fence.set_access(is_allowed=False)
        await fence.terminate_sessions()
        await self._commit_rename(self._names.plan_rename(copy, new_name), is_allowed, is_closed)

    async def _commit_rename(self, rename: Rename, is_allowed: bool, is_closed: bool) -> None:
        async with self._server.borrow_session() as session:
            try:
                await session.execute(*build_rename_effects(rename, is_allowed, is_closed))
            except SessionLostError:  # The next generation reads whether the rename committed.
                self._server.close()
                raise
        self.apply_rename(rename)
