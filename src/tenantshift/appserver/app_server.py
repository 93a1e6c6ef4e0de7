"""The HTTP API of an app server."""

import re
import time
from collections.abc import Awaitable, Callable

import msgspec

from tenantshift.appserver.metrics import AppServerMetrics
from tenantshift.protocol.data import RowRequest, RowResult
from tenantshift.protocol.errors import NotFoundError, OverloadedError, TenantshiftError
from tenantshift.router import Router, RowClient
from tenantshift.runtime.credentials import Credentials
from tenantshift.runtime.data_api import OPERATIONS_BY_METHOD, DataApi
from tenantshift.runtime.http_parser import HttpRequest
from tenantshift.runtime.http_server import JSON_HEADER_LINE, HttpResponse

_ROUTE_PATH = re.compile(rb"/v1/tenants/([a-z0-9_-]+)/route")


class AppServer:
    def __init__(
        self, router: Router, rows: RowClient, get_credentials: Callable[[], Credentials]
    ) -> None:
        self._router = router
        self._rows = rows
        self._data_api = DataApi(get_credentials, self._execute_request, requires_epoch=False)
        self.metrics = AppServerMetrics(router)

    def check_head(self, request: HttpRequest) -> bytes:
        """Refuse the excess load of a tenant before its body is read."""
        tenant = self._data_api.check_head(request)
        if not self._rows.has_queued_requests:
            return tenant
        try:
            self._rows.check_capacity(tenant.decode(errors="replace"), request.content_length)
        except OverloadedError as error:
            operation = OPERATIONS_BY_METHOD.get(request.method)
            if operation is not None and not _ROUTE_PATH.fullmatch(request.path):
                self.metrics.record_request(operation, error.code, 0.0)
                raise
        return tenant

    def handle_request(self, request: HttpRequest) -> Awaitable[HttpResponse]:
        if request.method == b"GET" and (match := _ROUTE_PATH.fullmatch(request.path)):
            self._data_api.authenticate_request(request)
            return self._describe_cached_route(match[1].decode())
        return self._data_api.handle_request(request)

    async def _execute_request(self, request: RowRequest) -> RowResult:
        start_time, code = time.perf_counter(), "ok"
        try:
            return await self._rows.execute(request)
        except TenantshiftError as error:
            code = error.code
            raise
        finally:
            duration_seconds = time.perf_counter() - start_time
            self.metrics.record_request(request.operation, code, duration_seconds)

    async def _describe_cached_route(self, tenant: str) -> HttpResponse:
        destination = self._router.cache.get_destination(tenant)
        if destination is None:
            raise NotFoundError(f"this app server has no cached route for tenant {tenant}")
        route = {"server": destination.endpoint.name, "epoch": destination.epoch}
        return HttpResponse(200, JSON_HEADER_LINE, msgspec.json.encode(route))
