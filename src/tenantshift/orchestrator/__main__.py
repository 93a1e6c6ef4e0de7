"""The orchestrator process."""

import asyncio

from tenantshift.catalog.etcd.store import EtcdStore
from tenantshift.catalog.stores.connect import connect_store
from tenantshift.orchestrator.api.app import serve_admin_api
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.orchestrator.orchestrator import Orchestrator
from tenantshift.runtime.hooks import HookRunner
from tenantshift.runtime.process import ProcessContext, run_process


async def serve_orchestrator(settings: OrchestratorSettings, process: ProcessContext) -> None:
    hooks = HookRunner(settings.hooks, settings.hook_timeout_seconds)
    network = process.environment.network
    async with connect_store(
        settings.catalog, settings.catalog_addresses, network, settings.etcd_tls_directory
    ) as store:
        orchestrator = Orchestrator(settings, process.environment, store, hooks.run_hook)
        await process.serve_rpc(orchestrator.dispatcher)
        tasks = [
            orchestrator.run(),
            serve_admin_api(settings, store, orchestrator.get_services, process),
        ]
        if isinstance(store, EtcdStore):
            orchestrator.problem_reporters.append(store.monitor.list_problems)
            tasks.append(store.monitor.run())
        await asyncio.gather(*tasks)


if __name__ == "__main__":
    run_process(OrchestratorSettings, serve_orchestrator)
