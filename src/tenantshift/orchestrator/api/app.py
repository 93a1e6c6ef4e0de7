"""The orchestrator's HTTP server: admin API, OpenAPI document, metrics and dashboard."""

import asyncio
import contextlib
import functools
from collections.abc import Callable
from typing import cast

import aiohttp
import prometheus_client
from aiohttp import web

from tenantshift.catalog.store import Store
from tenantshift.orchestrator.api import (
    fleet_routes,
    operation_routes,
    postgres_routes,
    recovery_routes,
    tenant_routes,
)
from tenantshift.orchestrator.api.context import AdminContext
from tenantshift.orchestrator.api.dashboard_routes import (
    ASSET_DIRECTORY,
    FORWARDED_PATH,
    RegionProxy,
    get_dashboard,
)
from tenantshift.orchestrator.api.dispatch import (
    BODY_BUDGET,
    build_json_response,
    dispatch_request,
    encode_errors,
)
from tenantshift.orchestrator.api.event_log import run_event_retention
from tenantshift.orchestrator.api.fleet_metrics import FleetCollector
from tenantshift.orchestrator.api.openapi import build_openapi_document
from tenantshift.orchestrator.api.other_regions import OtherRegions
from tenantshift.orchestrator.api.webhook import WebhookNotifier
from tenantshift.orchestrator.core.settings import OrchestratorSettings
from tenantshift.orchestrator.session.services import Services
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.runtime.body_budget import BodyBudget
from tenantshift.runtime.process import ProcessContext

MAX_REQUEST_BYTES = 4 * 1024 * 1024
MAX_TOTAL_BODY_BYTES = 32 * MAX_REQUEST_BYTES
MAX_CONNECTION_COUNT = 4096
IDLE_TIMEOUT_SECONDS = 60

ROUTES = [
    *fleet_routes.routes,
    *tenant_routes.routes,
    *operation_routes.routes,
    *recovery_routes.routes,
    *postgres_routes.routes,
]


async def serve_admin_api(
    settings: OrchestratorSettings,
    store: Store,
    get_services: Callable[[], Services],
    process: ProcessContext,
) -> None:
    """Serve HTTP at the process's `http_address`, and deliver webhooks, until cancelled."""
    async with contextlib.AsyncExitStack() as stack:
        connector = aiohttp.TCPConnector(ssl=process.client_tls or True)
        fleet_http = await stack.enter_async_context(aiohttp.ClientSession(connector=connector))
        context = AdminContext(
            region=settings.region,
            region_urls=settings.region_urls,
            store=store,
            get_services=get_services,
            other_regions=OtherRegions(
                settings.region,
                settings.region_urls,
                fleet_http,
                process.get_credentials,
                get_services,
            ),
        )
        runner = web.AppRunner(
            _build_application(context, process, fleet_http),
            access_log=None,
            auto_decompress=False,  # It would inflate even a body that is being discarded.
            keepalive_timeout=IDLE_TIMEOUT_SECONDS,
            shutdown_timeout=0.1,
        )
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        host, port = process.get_listen_address(process.settings.http_address)
        listener = await asyncio.get_running_loop().create_server(
            functools.partial(_accept_connection, cast(web.Server, runner.server)),
            host,
            port,
            ssl=process.server_tls,
            backlog=MAX_CONNECTION_COUNT,
        )
        stack.callback(listener.close)
        webhook_http = await stack.enter_async_context(aiohttp.ClientSession())
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(run_event_retention(context.store))
            tasks.create_task(WebhookNotifier(context, webhook_http).run(process.get_credentials))


def _build_application(
    context: AdminContext, process: ProcessContext, fleet_http: aiohttp.ClientSession
) -> web.Application:
    application = web.Application(middlewares=[encode_errors], client_max_size=MAX_REQUEST_BYTES)
    application[BODY_BUDGET] = BodyBudget(MAX_TOTAL_BODY_BYTES)
    router = application.router
    for route in ROUTES:
        handler = functools.partial(dispatch_request, route, context, process.get_credentials)
        router.add_route(route.method, route.path, handler)
    proxy = RegionProxy(context.region_urls, fleet_http, process.get_credentials)
    router.add_route("*", FORWARDED_PATH, proxy.forward_request)
    router.add_get("/stopped-orchestrators", proxy.list_stopped_urls)
    router.add_get("/healthz", _get_health)
    router.add_get("/metrics", functools.partial(_get_metrics, context))
    router.add_get("/openapi.json", _get_openapi_document)
    router.add_get("/", get_dashboard)
    router.add_static("/assets", ASSET_DIRECTORY)
    return application


def _accept_connection(server: web.Server) -> asyncio.BaseProtocol:
    return server() if len(server.connections) < MAX_CONNECTION_COUNT else _RefusingProtocol()


class _RefusingProtocol(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        cast(asyncio.Transport, transport).write(
            b"HTTP/1.1 503 Too Many Connections\r\nRetry-After: 1\r\nContent-Length: 0\r\n\r\n"
        )
        transport.close()


async def _get_health(_request: web.Request) -> web.Response:
    return web.Response(text="ok\n")


async def _get_openapi_document(_request: web.Request) -> web.Response:
    return build_json_response(_build_cached_document())


@functools.cache
def _build_cached_document() -> object:
    return build_openapi_document(ROUTES)


async def _get_metrics(context: AdminContext, _request: web.Request) -> web.Response:
    body = prometheus_client.generate_latest()
    # Without the catalog only the process's own metrics remain, which an alert rule detects.
    with contextlib.suppress(TenantshiftError):
        collector = FleetCollector(
            await context.get_services().region_admin.get_region(),
            await context.get_services().servers.list_servers(),
            await context.get_services().operations.list_operations(),
        )
        body += await asyncio.to_thread(prometheus_client.generate_latest, collector)
    content_type = prometheus_client.CONTENT_TYPE_PLAIN_0_0_4
    return web.Response(body=body, headers={"Content-Type": content_type})
