"""`/healthz` and `/metrics`, for the processes that do not need a web framework."""

from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from typing import Protocol

from prometheus_client import REGISTRY, generate_latest

from tenantshift.protocol.errors import NotFoundError
from tenantshift.runtime.http_parser import HttpRequest
from tenantshift.runtime.http_server import JSON_HEADER_LINE, HttpResponse, serve_http
from tenantshift.runtime.process import ProcessContext

_PUBLIC_PATHS = (b"/healthz", b"/metrics")
_METRICS_HEADER_LINES = b"Content-Type: text/plain; version=0.0.4; charset=utf-8\r\n"


class HttpApi(Protocol):
    def check_head(self, request: HttpRequest) -> bytes: ...

    def handle_request(self, request: HttpRequest) -> Awaitable[HttpResponse]: ...


def serve_process_http(
    context: ProcessContext,
    api: HttpApi | None = None,
    check_health: Callable[[], None] = lambda: None,
) -> AbstractAsyncContextManager[int]:
    """Serve at `settings.http_address` until the block exits, and yield the port.

    `/metrics` is the default Prometheus registry, `/healthz` fails while `check_health` raises
    `UnavailableError`, and `api` receives every other path.
    """

    def require_api() -> HttpApi:
        if api is None:
            raise NotFoundError("this process serves only /healthz and /metrics over HTTP")
        return api

    def check_head(request: HttpRequest) -> bytes:
        return b"" if request.path in _PUBLIC_PATHS else (api or require_api()).check_head(request)

    async def serve_public_path(request: HttpRequest) -> HttpResponse:
        if request.path == b"/healthz":
            check_health()
            return HttpResponse(200, JSON_HEADER_LINE, b'{"status":"ok"}')
        return HttpResponse(200, _METRICS_HEADER_LINES, generate_latest(REGISTRY))

    def route_request(request: HttpRequest) -> Awaitable[HttpResponse]:
        if request.path in _PUBLIC_PATHS:
            return serve_public_path(request)
        return (api or require_api()).handle_request(request)

    host, port = context.get_listen_address(context.settings.http_address)
    return serve_http(host, port, route_request, check_head, context.server_tls)
