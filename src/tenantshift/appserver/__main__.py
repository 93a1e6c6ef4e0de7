"""The app server process."""

import functools

from prometheus_client import REGISTRY

from tenantshift.appserver.app_server import AppServer
from tenantshift.appserver.settings import AppServerSettings
from tenantshift.protocol.types import DriverName
from tenantshift.router import Router, RowClient
from tenantshift.router.rows import RowBackend
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process


def create_postgres_backend(context: ProcessContext) -> RowBackend:
    # Imported on first use, so that the app servers of a stand-in fleet do not load psycopg.
    from tenantshift.router.postgres_rows import PostgresRowBackend

    return PostgresRowBackend(
        context.environment.network, lambda: context.get_credentials().passwords
    )


async def serve_app(settings: AppServerSettings, context: ProcessContext) -> None:
    router = Router(
        context.environment,
        settings.orchestrator_addresses,
        settings.name,
        refresh_interval_seconds=None if settings.feed else settings.refresh_interval_seconds,
    )
    get_postgres_backend = functools.cache(lambda: create_postgres_backend(context))
    rows = RowClient(router, {DriverName.POSTGRES: lambda *call: get_postgres_backend()(*call)})
    app_server = AppServer(router, rows, context.get_credentials)
    REGISTRY.register(app_server.metrics)
    async with serve_process_http(context, app_server):
        await router.run()


if __name__ == "__main__":
    run_process(AppServerSettings, serve_app)
