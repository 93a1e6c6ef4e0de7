"""The processes of a test cluster's first PgBouncer, and a source whose cutovers a test decides."""

import asyncio
import contextlib
import json
import time

import psutil
import psycopg

from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.poolers import PauseTenant
from tenantshift.protocol.postgres import DatabaseLocation, LocateDatabase, OwnedLocation
from tenantshift.protocol.types import CopyId, ServerEndpoint
from tenantshift.runtime.credentials import read_credentials
from tenantshift.runtime.rpc import RpcServer, TcpNetwork
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import get_sql_ports

POOLER = "pgbouncer-default-0-0"


def get_pooler_address(cluster, name=POOLER):
    return f"127.0.0.1:{get_sql_ports(cluster, name)[name]}"


def list_sidecars(cluster, name=POOLER):
    return [cluster.get_process(f"{name}-sidecar-{index}") for index in range(2)]


def find_pgbouncer_process(cluster):
    """Returns the `psutil.Process` of PgBouncer itself."""
    tree = cluster.get_process(POOLER).list_process_tree()
    return next(process for process in tree if process.name() == "pgbouncer")


@contextlib.contextmanager
def pause_processes(processes):
    try:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):  # such as a short-lived backend
                process.suspend()
        yield
    finally:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()


def wait_for_refusal(url, expected_text, **parameters):
    def is_refused():
        try:
            psycopg.connect(url, **parameters).close()
        except psycopg.OperationalError as error:
            return expected_text in str(error)

    wait_until(is_refused, f"PgBouncer answers {expected_text!r}")


def wait_for_problem(cluster, kind):
    def find_problem():
        region = cluster.create_admin_client().send_request("GET", "/v1/region")
        return next((item for item in region["problems"] if item["kind"] == kind), None)

    return wait_until(find_problem, f"the region reports {kind=}")


def repeat_action(action, duration_seconds, interval_seconds=0.1):
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        action()
        time.sleep(interval_seconds)


class MockSource:
    """Pauses tenants through a real sidecar. Their cutovers last until `end_cutovers`."""

    def __init__(self, cluster, network, address):
        processes = json.loads((cluster.state_directory / "cluster.json").read_text())["processes"]
        addresses = {item["name"]: item["rpc_address"] for item in processes}
        self._sidecar_address = addresses[f"{POOLER}-sidecar-0"]
        self._network = network
        self._endpoint = ServerEndpoint("db-0", 0, 0, (address,))
        self.location = asyncio.get_running_loop().create_future()

    def pause_tenant(self, tenant, timeout_seconds=30, epoch=1):
        request = PauseTenant(CopyId(tenant, epoch), self._endpoint, timeout_seconds)
        return self._network.call(self._sidecar_address, request, 60)

    def end_cutovers(self, location=None):
        """By default they roll back: the supervisor ignores a location of epoch 0."""
        if not self.location.done():
            self.location.set_result(location or DatabaseLocation("127.0.0.1", 0, "", 0, 0))


@contextlib.asynccontextmanager
async def open_mock_source(cluster):
    async def locate_database(request):
        return OwnedLocation(await asyncio.shield(source.location), "tenant_owner")

    credentials = read_credentials(cluster.state_directory / "credentials.json")
    dispatcher = Dispatcher()
    dispatcher.register(LocateDatabase, locate_database)
    server = RpcServer(dispatcher, lambda: credentials)
    port = await server.listen("127.0.0.1", 0, None)
    with contextlib.closing(TcpNetwork(lambda: credentials.cluster_tokens[0], None)) as network:
        source = MockSource(cluster, network, f"127.0.0.1:{port}")
        try:
            yield source
        finally:
            source.end_cutovers()
            await asyncio.sleep(0.2)  # Sends the replies.
            server.close()
