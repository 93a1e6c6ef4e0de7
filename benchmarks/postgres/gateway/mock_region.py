"""A real gateway process in a region whose orchestrator and agents are mocks.

Every tenant is an alias of one real database, but the gateway keeps them apart. A cutover has the
real requests and backend logins, and no copy or fence.
"""

import asyncio
import contextlib
import statistics
import subprocess
import sys
import time
from collections.abc import AsyncIterator
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from benchmarks.postgres.gateway.queries import TENANT, Endpoint, record_queries
from benchmarks.postgres.large_tenant import find_database
from tenantshift.concurrency.tasks import map_concurrently
from tenantshift.gateway.data.messages import AUTHENTICATION, build_startup_packet
from tenantshift.gateway.settings import GatewaySettings
from tenantshift.launcher.ports import allocate_loopback_port
from tenantshift.protocol import gateways, routing
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.postgres import DatabaseLocation
from tenantshift.protocol.types import CopyId, DriverName, Redirect, ServerEndpoint
from tenantshift.runtime.addresses import split_address
from tenantshift.runtime.process import ProcessContext
from tenantshift.runtime.rpc import RpcServer
from tenantshift.runtime.settings import build_flags
from tenantshift.verification.postgres import PostgresServers

SERVER_COUNT = 10
QUOTA = 15
CUTOVER_INTERVAL_SECONDS = 0.2
FENCE_SECONDS = 0.02
RUN_SECONDS = 12
"""Covers the gateway's slowest periodic task."""


class MockRegion:
    def __init__(self, servers: PostgresServers) -> None:
        conninfo, self._login = find_database(servers, "source", TENANT), servers.owner_login
        self._port = int(str(conninfo_to_dict(conninfo)["port"]).split(",")[0])
        with psycopg.connect(conninfo) as connection:
            query = "SELECT oid, rolpassword FROM pg_authid WHERE rolname = %s"
            self._role = connection.execute(query, [self._login["user"]]).fetchone()
        self._primary = gateways.PrimaryIdentity("127.0.0.1", self._port, 1, 0, 0, 15)
        self._epochs: dict[str, int] = {}
        self._cutovers: dict[str, asyncio.Event] = {}
        self._address, sql_address, rpc_address, http_address = (
            f"127.0.0.1:{allocate_loopback_port()}" for _ in range(4)
        )
        self.settings = GatewaySettings(
            name="gateway-with-mocks",
            rpc_address=rpc_address,
            http_address=http_address,
            credentials_file=str(servers.cluster.state_directory / "credentials.json"),
            data_directory=str(servers.cluster.directory / "gateway-with-mocks"),
            sql_address=sql_address,
            orchestrator_addresses=(self._address,),
        )
        self._context = ProcessContext(self.settings)

    def _get_endpoint(self, tenant: str) -> ServerEndpoint:
        index = (int(tenant.removeprefix("t")) + self._epochs.get(tenant, 1)) % SERVER_COUNT
        return ServerEndpoint(f"db-{index}", 1, 1, (self._address,), DriverName.POSTGRES)

    async def _handle_request(self, request: object) -> object:
        match request:
            case routing.LookupRoutes(tenants=tenants):
                endpoints = list(map(self._get_endpoint, tenants))
                routes = [
                    routing.Route(tenant, endpoint.name, self._epochs.get(tenant, 1))
                    for tenant, endpoint in zip(tenants, endpoints, strict=True)
                ]
                return routing.LookupReply(routes, endpoints)
            case routing.PollRoutes(cursor=cursor):
                await asyncio.sleep(request.wait_seconds if cursor else 0)
                return routing.RouteChanges([], [], routing.FeedCursor("mock", 1), not cursor)
            case gateways.LocateTenant(copy=copy):
                if cutover := self._cutovers.get(copy.tenant):
                    await cutover.wait()
                if copy.epoch < (epoch := self._epochs.get(copy.tenant, 1)):
                    return Redirect(self._get_endpoint(copy.tenant), epoch, b"")
                location = DatabaseLocation("127.0.0.1", self._port, TENANT, epoch, 1, 0, 15)
                return gateways.TenantLocation(location, gateways.PoolMode.TRANSACTION)
            case gateways.GetLoginFacts():
                mode = gateways.PoolMode.TRANSACTION
                return gateways.LoginFacts(self._primary, mode, None, *self._role)
            case gateways.WatchCopies():
                return gateways.WatchReply(self._primary, [])
            case gateways.RenewQuota():
                return gateways.QuotaGrant(QUOTA, QUOTA, 5)
        return True if isinstance(request, gateways.AnnounceGateway) else None

    @contextlib.asynccontextmanager
    async def run_gateway(self, log_file: Path) -> AsyncIterator[None]:
        dispatcher = Dispatcher()
        for request_type in (
            *(routing.LookupRoutes, routing.PollRoutes, gateways.ListPostgresServers),
            *(gateways.AnnounceGateway, gateways.LocateTenant, gateways.GetLoginFacts),
            *(gateways.WatchCopies, gateways.RenewQuota),
        ):
            dispatcher.register(request_type, self._handle_request)
        server = RpcServer(dispatcher, self._context.get_credentials)
        await server.listen(*split_address(self._address))
        argv = [sys.executable, "-m", "tenantshift.gateway", *build_flags(self.settings)]
        with log_file.open("w") as log, subprocess.Popen(argv, stderr=log) as process:
            try:
                while process.poll() is None and not await self._try_first_login():
                    await asyncio.sleep(0.1)
                yield
            finally:
                process.kill()
                server.close()

    async def _try_first_login(self) -> bool:
        with contextlib.suppress(ConnectionRefusedError):
            await self.begin_login("t0")
            return True
        return False

    def get_conninfo(self, tenant: str) -> str:
        return make_conninfo(f"postgresql://{self.settings.sql_address}/{tenant}", **self._login)

    async def begin_login(self, tenant: str) -> None:
        """The gateway then follows `tenant`, as after a whole login."""
        reader, writer = await asyncio.open_connection(*split_address(self.settings.sql_address))
        with contextlib.closing(writer):
            names = {b"user": self._login["user"].encode(), b"database": tenant.encode()}
            writer.write(build_startup_packet(names))
            assert (await reader.read(1000))[0] == AUTHENTICATION

    async def run_cutover(self, tenant: str) -> None:
        epoch, self._cutovers[tenant] = self._epochs.get(tenant, 1), asyncio.Event()
        request = gateways.PauseSessions(CopyId(tenant, epoch), 1, [])
        assert await self._context.environment.network.call(self.settings.rpc_address, request, 5)
        await asyncio.sleep(FENCE_SECONDS)
        self._epochs[tenant] = epoch + 1
        self._cutovers.pop(tenant).set()


async def measure_stalls_ms(
    servers: PostgresServers, tenant_count: int, connected_count: int
) -> dict[str, float]:
    """Returns the latencies of one tenant's open-loop queries while other tenants cut over."""
    region, tenants = MockRegion(servers), [f"t{index}" for index in range(1, tenant_count)]

    async def connect_client(tenant: str) -> psycopg.AsyncConnection:
        return await psycopg.AsyncConnection.connect(region.get_conninfo(tenant), autocommit=True)

    async with region.run_gateway(servers.cluster.directory / "gateway-with-mocks.log"):
        await map_concurrently(region.begin_login, tenants, 16)
        clients = await map_concurrently(connect_client, tenants[:connected_count], 8)
        observed = Endpoint(region.get_conninfo("t0"), None)
        options = "--client=4", "--rate=1000", f"--time={RUN_SECONDS}"
        recording = asyncio.create_task(asyncio.to_thread(record_queries, observed, *options))
        windows = []
        for tenant, client in zip(tenants, clients, strict=False):
            await client.execute("SELECT")
            await asyncio.sleep(CUTOVER_INTERVAL_SECONDS)
            start_time = time.time()
            await region.run_cutover(tenant)
            await client.execute("SELECT")
            if recording.done():
                break
            windows.append((start_time, time.time()))
        queries = await recording
        for client in clients:
            await client.close()
    stalls = [
        max(latencies)
        for start, end in windows
        if (latencies := [ms for at, ms in queries if at > start and at - ms / 1e3 < end])
    ]
    return {
        "median cutover": statistics.median(stalls),
        "worst cutover": max(stalls),
        "worst of the run": max(ms for at, ms in queries if at > windows[0][0]),
    }
