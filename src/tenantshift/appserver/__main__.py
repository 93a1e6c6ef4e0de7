"""The app server process."""

from prometheus_client import REGISTRY

from tenantshift.appserver.app_server import AppServer
from tenantshift.appserver.settings import AppServerSettings
from tenantshift.router import Router, RowClient
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process


async def serve_app(settings: AppServerSettings, context: ProcessContext) -> None:
    router = Router(
        context.environment,
        settings.orchestrator_addresses,
        settings.name,
        refresh_interval_seconds=None if settings.feed else settings.refresh_interval_seconds,
    )
    app_server = AppServer(router, RowClient(router), context.get_credentials)
    REGISTRY.register(app_server.metrics)
    async with serve_process_http(context, app_server.handle_request):
        await router.run()


if __name__ == "__main__":
    run_process(AppServerSettings, serve_app)
