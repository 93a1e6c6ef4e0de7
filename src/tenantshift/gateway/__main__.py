"""The gateway process."""

import asyncio
import contextlib
import socket
from asyncio import FIRST_COMPLETED
from functools import partial
from pathlib import Path

import structlog
from prometheus_client import REGISTRY

from tenantshift.concurrency.periodic import PeriodicTask, run_periodic_tasks
from tenantshift.concurrency.supervision import TaskSupervisor
from tenantshift.concurrency.tasks import cancel_tasks, gather_all
from tenantshift.gateway import handover
from tenantshift.gateway.control.admissions import AdmissionClient
from tenantshift.gateway.control.announcements import ANNOUNCEMENT_INTERVAL_SECONDS, Announcer
from tenantshift.gateway.control.plane import GatewayControl
from tenantshift.gateway.control.predecessors import Predecessors
from tenantshift.gateway.control.server_directory import FILE_NAME, ServerDirectory
from tenantshift.gateway.control.server_watch import WatchContext
from tenantshift.gateway.data.proxy import Proxy
from tenantshift.gateway.draining import mark_draining
from tenantshift.gateway.garbage_collection import GarbageCollector
from tenantshift.gateway.metrics import GatewayMetrics
from tenantshift.gateway.settings import GatewaySettings
from tenantshift.gateway.tls import build_libpq_parameters, create_tls_contexts
from tenantshift.protocol.gateways import CancelStatement, GatewayAddress
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.postgres import LEASE_ROLE
from tenantshift.protocol.problems import Problem
from tenantshift.router import Router
from tenantshift.router.orchestrators import OrchestratorClient
from tenantshift.runtime.data_directory import create_directory
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process
from tenantshift.runtime.rpc import RpcServer

DRAIN_TIMEOUT_SECONDS = 5.0
"""Time that open transactions get to end after SIGTERM."""
POLL_INTERVAL_SECONDS = 0.05

logger = structlog.get_logger()


class Gateway:
    def __init__(self, settings: GatewaySettings, context: ProcessContext) -> None:
        self._settings = settings
        self._context = context
        environment, tls = context.environment, create_tls_contexts(settings)
        network = environment.network
        address = GatewayAddress(settings.sql_address, settings.rpc_address)
        orchestrators = OrchestratorClient(environment, settings.orchestrator_addresses)
        self._router = Router(environment, settings.orchestrator_addresses, settings.name)
        self._supervisor = TaskSupervisor()
        self._data_directory = Path(settings.data_directory)
        self._predecessors = Predecessors(network, self._data_directory)
        path = self._data_directory / FILE_NAME
        self._directory = ServerDirectory(network, orchestrators, path)
        watches = WatchContext(
            network,
            orchestrators,
            self._directory,
            self._supervisor,
            address,
            self._get_lease_login,
        )
        admissions = AdmissionClient(self._get_passwords, tls.for_servers is not None)
        self._control = GatewayControl(watches, self._router, admissions, tls)
        self._proxy = Proxy(self._control, settings.limits, tls)
        self._proxy.forward_cancel_request = self._predecessors.forward_cancel_request
        self._control.attach_data_plane(self._proxy)
        REGISTRY.register(GatewayMetrics(self._control, self._proxy, self._predecessors))
        peers = settings.gateways or (address,)
        first_seen = self._directory.record_gateways([peer.sql for peer in peers])
        self._announcer = Announcer(network, address, peers, first_seen, self._list_problems)

    def _get_passwords(self) -> dict[str, str]:
        return self._context.get_credentials().passwords

    def _get_lease_login(self) -> dict[str, str]:
        login = {"user": LEASE_ROLE, "password": self._get_passwords()[LEASE_ROLE]}
        return login | build_libpq_parameters(self._settings)

    def _list_problems(self) -> list[Problem]:
        return [*self._control.list_problems(), *self._supervisor.list_problems()]

    def _list_exclusive_tasks(self) -> list[PeriodicTask]:
        """Return the tasks that only the process with the gateway's ports runs."""
        return [
            PeriodicTask("storing the list of servers", 0.2, self._directory.store_servers),
            *(
                PeriodicTask(
                    f"reporting to {address}",
                    ANNOUNCEMENT_INTERVAL_SECONDS,
                    partial(self._announcer.announce_gateway, address),
                )
                for address in self._settings.orchestrator_addresses
            ),
        ]

    async def run(self) -> None:
        """Serve until cancelled or replaced. Leases and routes stay current while clients drain."""
        directory = self._directory
        periodic_tasks = [
            PeriodicTask("listing the servers", 1, directory.refresh_servers, runs_at_start=True),
            PeriodicTask("collecting garbage", 1, GarbageCollector().collect_if_grown),
            PeriodicTask("forgetting unused tenants", 10, self._control.remove_unused_state),
        ]
        tasks = [
            asyncio.create_task(self._router.run()),
            asyncio.create_task(run_periodic_tasks(self._supervisor, periodic_tasks)),
        ]
        with contextlib.ExitStack() as cleanup:
            serving = asyncio.create_task(self._serve_until_drained(cleanup))
            try:
                finished, _ = await asyncio.wait([serving, *tasks], return_when=FIRST_COMPLETED)
                finished.pop().result()
            finally:
                await cancel_tasks(serving)
                await self._proxy.stop_serving(DRAIN_TIMEOUT_SECONDS)
                await cancel_tasks(*tasks)

    async def _serve_until_drained(self, cleanup: contextlib.ExitStack) -> None:
        settings, context, directory = self._settings, self._context, self._data_directory
        sql_address = context.get_listen_address(settings.sql_address)
        rpc_host, rpc_port = context.get_listen_address(settings.rpc_address)
        listeners = await asyncio.to_thread(handover.receive_listeners, directory, *sql_address)
        self._predecessors.refresh_addresses()
        rpc_server = self._create_rpc_server(self._predecessors)
        await rpc_server.listen(rpc_host, rpc_port, context.server_tls)
        await self._proxy.start_listening(*sql_address, listeners)
        successor = await self._wait_for_successor()
        port = await self._create_rpc_server(Dispatcher()).listen(rpc_host, 0, context.server_tls)
        own_address = f"{settings.rpc_address.rpartition(':')[0]}:{port}"
        cleanup.enter_context(mark_draining(directory, own_address))
        rpc_server.close()
        handover.send_listeners(successor, self._proxy.detach_listeners(), *sql_address)
        logger.info("gateway_replaced", client_count=self._proxy.count_clients())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(settings.limits.drain_timeout_s):
                while self._proxy.count_clients():
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _create_rpc_server(self, dispatcher: Dispatcher) -> RpcServer:
        self._control.register_handlers(dispatcher)
        dispatcher.register(CancelStatement, self._proxy.cancel_statement)
        return RpcServer(dispatcher, self._context.get_credentials)

    async def _wait_for_successor(self) -> socket.socket:
        """Report the gateway and serve HTTP meanwhile."""
        addresses = self._settings.orchestrator_addresses
        await gather_all(map(self._announcer.announce_gateway, addresses))
        tasks = run_periodic_tasks(self._supervisor, self._list_exclusive_tasks())
        reporting = asyncio.create_task(tasks)
        try:
            async with serve_process_http(self._context):
                successor = await handover.wait_for_successor(self._data_directory)
                with contextlib.suppress(TimeoutError):  # A cutover needs the RPC port.
                    async with asyncio.timeout(DRAIN_TIMEOUT_SECONDS):
                        while any(route.is_paused for route in self._control.routes.values()):
                            await asyncio.sleep(POLL_INTERVAL_SECONDS)
                return successor
        finally:
            await cancel_tasks(reporting)


async def serve_gateway(settings: GatewaySettings, context: ProcessContext) -> None:
    create_directory(Path(settings.data_directory), mode=0o700)
    await Gateway(settings, context).run()


if __name__ == "__main__":
    run_process(GatewaySettings, serve_gateway)
