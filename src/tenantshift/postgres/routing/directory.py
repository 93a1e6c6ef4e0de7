"""Tells routers and sidecars where the server's copies are, and who may log in."""

import asyncio
from typing import NamedTuple

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.service import ServerService
from tenantshift.postgres.failover.primary_lease import PrimaryConfirmer
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.routing.shard_directories import ShardDirectories, read_pool_modes
from tenantshift.postgres.sql.quoting import quote_identifier, quote_literal
from tenantshift.postgres.state.ownership import OWNER_EXPRESSION
from tenantshift.protocol import postgres
from tenantshift.protocol.errors import StaleEpochError, UnavailableError
from tenantshift.protocol.names import validate_name
from tenantshift.protocol.poolers import (
    POOL_MODE_SETTING,
    BusyBackend,
    EndIdleBackends,
    GetBusyBackends,
    GetLeaseDatabase,
    ListIdleBackends,
    SetPoolMode,
)
from tenantshift.protocol.types import CopyId, CopyRole, Redirect

MAX_CONCURRENT_QUERIES = 2
"""Each query takes a connection, and every app server asks at once during a cutover."""

_DATABASES_QUERY = f"""
SELECT tenant, epoch, oid, name, pg_get_userbyid({OWNER_EXPRESSION})
FROM unnest(%s::text[], %s::bigint[]) copies(tenant, epoch)
JOIN tenantshift.databases USING (tenant, epoch) JOIN pg_database d ON datname = name
"""
# Between two pipelined batches, a backend is idle without a wait event. A session that has
# prepared a transaction must still resolve it, because the fence waits for that.
_BUSY_BACKENDS_QUERY = r"""
SELECT pid, wait_event IS NOT DISTINCT FROM 'ClientRead', coalesce(xact_start::text, ''),
    wait_event IS NOT DISTINCT FROM 'advisory'
FROM pg_stat_activity
WHERE pid = ANY(%s::int[]) AND state <> 'disabled' AND CASE
    WHEN state <> 'idle' OR wait_event IS NULL THEN true
    WHEN datname IN (SELECT database FROM pg_prepared_xacts) THEN query ~* 'prepare\s+transaction'
END
"""
# An idle backend that is not in ClientRead may still be sending its reply.
_IDLE_TERMINATION_QUERY = """
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE datname = %s AND pid = ANY(%s::int[]) AND state = 'idle' AND wait_event = 'ClientRead'
"""
_LOCK_HOLDERS_QUERY = "SELECT DISTINCT pid FROM pg_locks WHERE locktype = 'advisory' AND granted"
# The last column is true for a session that only waits to become a holder, as in a leader election.
_LOCK_WAITERS_QUERY = """
SELECT pid, pg_blocking_pids(pid), backend_xid IS NULL AND query ~* 'pg_advisory_lock'
FROM pg_stat_activity WHERE datname = %s AND wait_event = 'advisory'
"""


class _Database(NamedTuple):
    oid: int
    name: str
    owner: str


class Directory:
    def __init__(self, driver: PostgresDriver, service: ServerService) -> None:
        self._driver = driver
        self._service = service
        self._server = driver.server
        self._ledger = driver.ledger
        self._names = driver.names
        self._query_slots = asyncio.Semaphore(MAX_CONCURRENT_QUERIES)
        self.confirmer = PrimaryConfirmer(driver.server, driver.get_passwords)
        self.shards = ShardDirectories(
            driver.server, self._list_locations, driver.get_committed_position, driver.get_passwords
        )

    async def locate_database(
        self, request: postgres.LocateDatabase
    ) -> postgres.OwnedLocation | Redirect:
        copy = request.copy
        # The OID and the owner are the same before and after the activation.
        databases, *_ = await gather_all(
            [self._read_databases([copy]), self._activate_copy(request), self._read_timeline()]
        )
        assert databases is not None
        database = databases.get(copy)
        await self._driver.wait_for_cutover(copy)
        if redirect := self._ledger.find_redirect(copy.tenant, copy.epoch):
            return redirect
        self._require_active(copy)
        if database is None:
            raise UnavailableError(f"the database of copy {copy} is missing")
        return postgres.OwnedLocation(self._get_location(copy, database.oid), database.owner)

    async def _activate_copy(self, request: postgres.LocateDatabase) -> None:
        if request.token and self._ledger.state.get_role(request.copy) is CopyRole.PREPARED:
            await self._service.activate_copy(request.copy, request.token)

    async def _read_timeline(self) -> None:
        if not self.confirmer.is_timeline_read:
            await self._refresh_timeline()

    async def get_primary_address(
        self, request: postgres.GetPrimaryAddress
    ) -> postgres.PrimaryAddress:
        server = self._server
        return postgres.PrimaryAddress(server.host, server.port, server.generation)

    async def create_row_table(self, request: postgres.CreateRowTable) -> None:
        await self._driver.wait_for_cutover(request.copy)
        self._require_active(request.copy)
        table = validate_name("table", request.table)
        await self._driver.lifecycle.create_row_table(request.copy, table)

    async def get_directory(
        self, request: postgres.GetDatabaseDirectory
    ) -> postgres.DatabaseDirectory | None:
        directory = await self.shards.get_directory(request.shard_index, request.shard_count)
        return None if directory.version == request.known_version else directory

    async def _refresh_timeline(self) -> None:
        async with self._query_slots:
            await self.confirmer.refresh_timeline()

    async def _list_locations(self) -> dict[str, postgres.DatabaseLocation]:
        await self._refresh_timeline()
        databases = await self._read_databases(list(self._ledger.state.copies))
        oids = {copy: database.oid for copy, database in databases.items()}
        return {
            copy.tenant: self._get_location(copy, oids.get(copy, 0))
            for copy, entry in self._ledger.state.copies.items()
            if entry.role is CopyRole.ACTIVE
        }

    async def set_pool_mode(self, request: SetPoolMode) -> None:
        self._require_active(request.copy)
        database = quote_identifier(self._names.get_name(request.copy))
        setting = f"{POOL_MODE_SETTING} = {quote_literal(request.pool_mode)}"
        async with self._server.borrow_session() as session:
            await session.commit_durably(f"ALTER DATABASE {database} SET {setting}")
        self.shards.invalidate()

    async def get_connection_details(
        self, request: postgres.GetConnectionDetails
    ) -> dict[str, postgres.ConnectionDetails]:
        databases = await self._read_databases(request.copies)
        async with self._query_slots:
            pool_modes = await read_pool_modes(self._server)
        return {
            copy.tenant: postgres.ConnectionDetails(
                database.owner,
                pool_modes.get(database.oid),
                self._names.get_entry(copy).decode_origin(),
            )
            for copy, database in databases.items()
        }

    async def get_lease_database(self, request: GetLeaseDatabase) -> str | None:
        await self._refresh_timeline()
        return self._server.maintenance_database if self.confirmer.timeline else None

    async def list_idle_backends(self, request: ListIdleBackends) -> list[int]:
        query = "SELECT pid FROM pg_stat_activity WHERE pid = ANY(%s::int[]) AND state = 'idle'"
        async with self._query_slots:
            return await self._server.fetch_column(query, request.pids)

    async def get_busy_backends(self, request: GetBusyBackends) -> dict[int, BusyBackend]:
        async with self._query_slots:
            rows = await self._server.fetch_rows(_BUSY_BACKENDS_QUERY, request.pids)
        return {pid: BusyBackend(*fields) for pid, *fields in rows}

    async def end_idle_backends(self, request: EndIdleBackends) -> None:
        database = self._names.get_name(request.copy)
        async with self._query_slots:
            if await self._can_end_lock_holders(request, database):
                pids = set(request.pids)
            elif pids := set(request.queued_pids):
                pids.difference_update(await self._server.fetch_column(_LOCK_HOLDERS_QUERY))
            if pids:
                await self._server.fetch_rows(_IDLE_TERMINATION_QUERY, database, list(pids))

    async def _can_end_lock_holders(self, request: EndIdleBackends, database: str) -> bool:
        """A holder that does not block a waiting transaction may hold the lock of its job."""
        rows = await self._server.fetch_rows(_LOCK_WAITERS_QUERY, database)
        blockers = {pid: set(request.pids).intersection(pids) for pid, pids, _ in rows}
        if not (blockers.keys() >= set(request.other_pids) and any(blockers.values())):
            return False
        candidates = {pid for pid, _, is_candidate in rows if is_candidate}
        if not (transaction_pids := set(request.other_pids) - candidates):
            return True
        holders = set(request.pids).intersection(
            await self._server.fetch_column(_LOCK_HOLDERS_QUERY)
        )
        return all(holders <= blockers[pid] for pid in transaction_pids)

    async def get_release_name(self, request: postgres.GetReleaseName) -> str:
        return await self._driver.lifecycle.get_release_name(request.copy)

    async def list_unmanaged_databases(
        self, request: postgres.ListUnmanagedDatabases
    ) -> list[postgres.UnmanagedDatabase]:
        usage = self._driver.usage
        names = await self._names.list_unmanaged_databases()
        await usage.measure_new_databases(names)
        identities = await self._names.read_identities()
        return [
            postgres.UnmanagedDatabase(name, usage.get_footprint(name), identities.get(name, ""))
            for name in names
        ]

    async def _read_databases(self, copies: list[CopyId]) -> dict[CopyId, _Database]:
        tenants, epochs = [copy.tenant for copy in copies], [copy.epoch for copy in copies]
        async with self._query_slots:
            rows = await self._server.fetch_rows(_DATABASES_QUERY, tenants, epochs)
        return {CopyId(tenant, epoch): _Database(*fields) for tenant, epoch, *fields in rows}

    def _require_active(self, copy: CopyId) -> None:
        if self._ledger.state.get_role(copy) is not CopyRole.ACTIVE:
            raise StaleEpochError(f"the server has no active copy {copy}")

    def _get_location(self, copy: CopyId, database_oid: int) -> postgres.DatabaseLocation:
        server, entry = self._server, self._names.get_entry(copy)
        return postgres.DatabaseLocation(
            server.host,
            server.port,
            entry.name,
            copy.epoch,
            server.generation,
            entry.types_epoch,
            server.major_version,
            self.confirmer.timeline,
            server.start_time,
            database_oid,
        )
