"""The gateway process."""

import asyncio
from functools import partial
from pathlib import Path

from prometheus_client import REGISTRY

from tenantshift.concurrency.periodic import PeriodicTask, run_periodic_tasks
from tenantshift.concurrency.supervision import TaskSupervisor
from tenantshift.concurrency.tasks import cancel_tasks, gather_all
from tenantshift.gateway.control.admissions import AdmissionClient
from tenantshift.gateway.control.announcements import ANNOUNCEMENT_INTERVAL_SECONDS, Announcer
from tenantshift.gateway.control.plane import GatewayControl
from tenantshift.gateway.control.server_directory import FILE_NAME, ServerDirectory
from tenantshift.gateway.control.server_watch import WatchContext
from tenantshift.gateway.data.proxy import Proxy
from tenantshift.gateway.metrics import GatewayMetrics
from tenantshift.gateway.settings import GatewaySettings
from tenantshift.gateway.tls import build_libpq_parameters, create_tls_contexts
from tenantshift.protocol.gateways import GatewayAddress
from tenantshift.protocol.network import Dispatcher
from tenantshift.protocol.postgres import LEASE_ROLE
from tenantshift.protocol.problems import Problem
from tenantshift.router import Router
from tenantshift.router.orchestrators import OrchestratorClient
from tenantshift.runtime.data_directory import create_directory
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process

DRAIN_TIMEOUT_SECONDS = 5.0
"""Time that open transactions get to end after SIGTERM."""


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
        path = Path(settings.data_directory, FILE_NAME)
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
        self._control.attach_data_plane(self._proxy)
        peers = settings.gateways or (address,)
        self._announcer = Announcer(network, address, peers, self._list_problems)

    def _get_passwords(self) -> dict[str, str]:
        return self._context.get_credentials().passwords

    def _get_lease_login(self) -> dict[str, str]:
        login = {"user": LEASE_ROLE, "password": self._get_passwords()[LEASE_ROLE]}
        return login | build_libpq_parameters(self._settings)

    def _list_problems(self) -> list[Problem]:
        return [*self._control.list_problems(), *self._supervisor.list_problems()]

    def _list_tasks(self) -> list[PeriodicTask]:
        directory = self._directory
        return [
            PeriodicTask("listing the servers", 1, directory.refresh_servers, runs_at_start=True),
            PeriodicTask("storing the list of servers", 0.2, directory.store_servers),
            PeriodicTask("forgetting unused tenants", 10, self._control.remove_unused_state),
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
        """Serve until cancelled. Leases and routes stay current while the clients drain."""
        settings, context, dispatcher = self._settings, self._context, Dispatcher()
        self._control.register_handlers(dispatcher)
        await context.serve_rpc(dispatcher)
        REGISTRY.register(GatewayMetrics(self._control, self._proxy))
        tasks = [
            asyncio.create_task(self._router.run()),
            asyncio.create_task(run_periodic_tasks(self._supervisor, self._list_tasks())),
        ]
        await self._proxy.start_listening(*context.get_listen_address(settings.sql_address))
        try:
            await gather_all(map(self._announcer.announce_gateway, settings.orchestrator_addresses))
            async with serve_process_http(context):
                finished, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                finished.pop().result()
        finally:
            await self._proxy.stop_serving(DRAIN_TIMEOUT_SECONDS)
            await cancel_tasks(*tasks)


async def serve_gateway(settings: GatewaySettings, context: ProcessContext) -> None:
    create_directory(Path(settings.data_directory), mode=0o700)
    await Gateway(settings, context).run()


if __name__ == "__main__":
    run_process(GatewaySettings, serve_gateway)
