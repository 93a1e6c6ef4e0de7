"""`/healthz` and `/metrics`, for the processes that do not need a web framework."""

from collections.abc import Callable
from contextlib import AbstractAsyncContextManager

from prometheus_client import REGISTRY, generate_latest

from tenantshift.protocol.errors import NotFoundError
from tenantshift.runtime.http_server import (
    JSON_HEADER_LINE,
    HttpHandler,
    HttpRequest,
    HttpResponse,
    serve_http,
)
from tenantshift.runtime.process import ProcessContext

_METRICS_HEADER_LINES = b"Content-Type: text/plain; version=0.0.4; charset=utf-8\r\n"


async def _refuse_request(request: HttpRequest) -> HttpResponse:
    raise NotFoundError("this process serves only /healthz and /metrics over HTTP")


def serve_process_http(
    context: ProcessContext,
    handler: HttpHandler = _refuse_request,
    check_health: Callable[[], None] = lambda: None,
) -> AbstractAsyncContextManager[int]:
    """Serve at `settings.http_address` until the block exits, and yield the port.

    `/metrics` is the default Prometheus registry, `/healthz` fails while `check_health` raises
    `UnavailableError`, and `handler` receives every other path.
    """

    async def route_request(request: HttpRequest) -> HttpResponse:
        if request.path == b"/healthz":
            check_health()
            return HttpResponse(200, JSON_HEADER_LINE, b'{"status":"ok"}')
        if request.path == b"/metrics":
            return HttpResponse(200, _METRICS_HEADER_LINES, generate_latest(REGISTRY))
        return await handler(request)

    host, port = context.get_listen_address(context.settings.http_address)
    return serve_http(host, port, route_request, context.server_tls)
