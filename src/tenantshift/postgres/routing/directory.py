"""Tells routers, gateways and orchestrators where the server's copies are."""

import asyncio
import math
from typing import NamedTuple

from tenantshift.concurrency.tasks import gather_all
from tenantshift.handoff.service import ServerService
from tenantshift.postgres.failover.primary_lease import PrimaryConfirmer
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.postgres.routing.listener_gate import ListenerGate
from tenantshift.postgres.state.ownership import OWNER_EXPRESSION
from tenantshift.postgres.state.pool_modes import STORED_MODE_EXPRESSION, PoolModes
from tenantshift.protocol import postgres
from tenantshift.protocol.errors import StaleEpochError, UnavailableError
from tenantshift.protocol.gateways import (
    GatewayAddress,
    GetLeaseDatabase,
    PoolMode,
    SetPoolMode,
)
from tenantshift.protocol.names import validate_name
from tenantshift.protocol.types import CopyId, CopyRole, Redirect

MAX_CONCURRENT_QUERIES = 2
"""Each query takes a connection, and every app server asks at once during a cutover."""
TIMELINE_MAX_AGE_SECONDS = 0.4

_DATABASES_QUERY = f"""
SELECT tenant, epoch, oid, name, pg_get_userbyid({OWNER_EXPRESSION}), {STORED_MODE_EXPRESSION}
FROM unnest(%s::text[], %s::bigint[]) copies(tenant, epoch)
JOIN tenantshift.databases USING (tenant, epoch) JOIN pg_database d ON datname = name
"""


class _Database(NamedTuple):
    oid: int
    name: str
    owner: str
    stored_pool_mode: str | None


class Directory:
    def __init__(
        self, driver: PostgresDriver, service: ServerService, pool_modes: PoolModes
    ) -> None:
        self._driver = driver
        self._service = service
        self._server = driver.server
        self._ledger = driver.ledger
        self._names = driver.names
        self._query_slots = asyncio.Semaphore(MAX_CONCURRENT_QUERIES)
        self.confirmer = PrimaryConfirmer(driver.server, driver.get_passwords)
        self.listeners = ListenerGate(driver)
        self._pool_modes = pool_modes
        self._timeline_lock = asyncio.Lock()
        self._timeline_read_at = -math.inf

    async def locate_database(
        self, request: postgres.LocateDatabase
    ) -> postgres.OwnedLocation | Redirect:
        return (await self.locate_with_pool_mode(request))[0]

    async def locate_with_pool_mode(
        self, request: postgres.LocateDatabase, gateway: GatewayAddress | None = None
    ) -> tuple[postgres.OwnedLocation | Redirect, PoolMode]:
        copy = request.copy
        # The OID and the owner are the same before and after the activation.
        databases, *_ = await gather_all(
            [self._read_databases([copy]), self._activate_copy(request), self._read_timeline()]
        )
        assert databases is not None
        database = databases.get(copy)
        pool_mode = self._pool_modes.parse_mode(database.stored_pool_mode if database else None)
        await self._driver.wait_for_cutover(copy)
        if self._ledger.state.get_role(copy) is CopyRole.ACTIVE:
            await self.listeners.wait_for_listeners(copy, gateway)
        if redirect := self._ledger.find_redirect(copy.tenant, copy.epoch):
            return redirect, pool_mode
        self.require_active(copy)
        if database is None:
            raise UnavailableError(f"the database of copy {copy} is missing")
        location = self._get_location(copy, database.oid)
        return postgres.OwnedLocation(location, database.owner), pool_mode

    async def _activate_copy(self, request: postgres.LocateDatabase) -> None:
        if request.token and self._ledger.state.get_role(request.copy) is CopyRole.PREPARED:
            await self._service.activate_copy(request.copy, request.token)

    async def _read_timeline(self) -> None:
        if not self.confirmer.is_timeline_read:
            await self.refresh_timeline()

    async def get_primary_address(
        self, request: postgres.GetPrimaryAddress
    ) -> postgres.PrimaryAddress:
        server = self._server
        return postgres.PrimaryAddress(server.host, server.port, server.generation)

    async def create_row_table(self, request: postgres.CreateRowTable) -> None:
        await self._driver.wait_for_cutover(request.copy)
        self.require_active(request.copy)
        table = validate_name("table", request.table)
        await self._driver.lifecycle.create_row_table(request.copy, table)

    async def get_directory(
        self, request: postgres.GetDatabaseDirectory
    ) -> postgres.DatabaseDirectory:
        await self.refresh_timeline()
        databases = await self._read_databases(list(self._ledger.state.copies))
        oids = {copy: database.oid for copy, database in databases.items()}
        locations = {
            copy.tenant: self._get_location(copy, oids.get(copy, 0))
            for copy, entry in self._ledger.state.copies.items()
            if entry.role is CopyRole.ACTIVE
        }
        return postgres.DatabaseDirectory(locations)

    async def refresh_timeline(self) -> None:
        """Notice the server's first standby. Concurrent callers share one query."""
        async with self._timeline_lock:
            now = asyncio.get_running_loop().time()
            if now - self._timeline_read_at > TIMELINE_MAX_AGE_SECONDS:
                await self.confirmer.refresh_timeline()
                self._timeline_read_at = now

    async def set_pool_mode(self, request: SetPoolMode) -> None:
        self.require_active(request.copy)
        database = self._names.get_name(request.copy)
        await self._pool_modes.store_mode(database, request.pool_mode, request.ends_lock_holders)
        await self._driver.gateways.refresh_tenant(request.copy)

    async def get_connection_details(
        self, request: postgres.GetConnectionDetails
    ) -> dict[str, postgres.ConnectionDetails]:
        databases = await self._read_databases(request.copies)
        return {
            copy.tenant: postgres.ConnectionDetails(
                database.owner,
                self._pool_modes.parse_mode(database.stored_pool_mode),
                self._names.get_entry(copy).decode_origin(),
                entry.tenant_id,
            )
            for copy, database in databases.items()
            if (entry := self._ledger.state.copies.get(copy))
        }

    async def get_lease_database(self, request: GetLeaseDatabase) -> str | None:
        await self.refresh_timeline()
        return self._server.maintenance_database if self.confirmer.timeline else None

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

    def require_active(self, copy: CopyId) -> None:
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
