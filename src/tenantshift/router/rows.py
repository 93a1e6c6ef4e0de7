"""Row reads and writes through a router."""

import functools
from collections.abc import Awaitable, Callable, Mapping

from msgspec.structs import replace

from tenantshift.concurrency.row_admission import SLOW_REPLY_SECONDS, RowAdmission
from tenantshift.protocol.data import Precondition, RowOperation, RowRequest, RowResult
from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.types import DriverName, Redirect, ServerEndpoint
from tenantshift.router.route_cache import Destination
from tenantshift.router.router import Router
from tenantshift.router.server_link import ServerLink, StandbyProbePermit

MAX_WINDOW_BYTES = 4 << 20
"""For each server. This is 512 small requests, of which one tenant gets at most half."""
_SLOW_REPLY_SECONDS = {DriverName.POSTGRES: 0.06}
"""PostgreSQL has no queue that a move could bypass: each request in flight is a process that
competes with the move for CPU time. See journal/design/overload.md."""

RowBackend = Callable[[Destination, RowRequest], Awaitable[RowResult | Redirect]]
"""Tries a row request once on one kind of server, within its `timeout_seconds`."""


class RowClient:
    """Each operation is linearizable, and ends within the router's default timeout.

    After `OutcomeUnknownError` a write may or may not be applied. After any other
    `TenantshiftError` it is not. `backends` adds drivers other than the stand-in.
    """

    def __init__(
        self, router: Router, backends: Mapping[DriverName, RowBackend] | None = None
    ) -> None:
        self._router = router
        self._links: dict[str, ServerLink] = {}
        self._admissions: dict[str, RowAdmission] = {}
        self.has_queued_requests = False  # at any time so far; until then, nothing is refused
        self._permit = StandbyProbePermit()
        self._backends = {DriverName.STANDIN: self._call_standin_server, **(backends or {})}

    async def get_row(self, tenant: str, table: str, key: bytes) -> RowResult:
        return await self.execute(RowRequest(RowOperation.GET, tenant, table, key))

    async def put_row(
        self,
        tenant: str,
        table: str,
        key: bytes,
        value: bytes,
        precondition: Precondition | None = None,
    ) -> RowResult:
        return await self.execute(
            RowRequest(RowOperation.PUT, tenant, table, key, value, precondition)
        )

    async def delete_row(
        self, tenant: str, table: str, key: bytes, precondition: Precondition | None = None
    ) -> RowResult:
        return await self.execute(
            RowRequest(RowOperation.DELETE, tenant, table, key, precondition=precondition)
        )

    async def execute(self, request: RowRequest) -> RowResult:
        """Run `request`, whose epoch and token are replaced by those of the current route."""
        request.validate()
        attempt = functools.partial(self._call_backend, request)
        is_read = request.operation is RowOperation.GET
        result = await self._router.call(request.tenant, attempt, is_idempotent=is_read)
        if result.position:
            self._router.record_position(result.server, result.position)
        if result.move_target:
            self._get_link(self._router.cache.merge_endpoint(result.move_target)).prepare_calls()
        return result

    def check_capacity(self, tenant: str, value_bytes: int) -> None:
        """Raise `OverloadedError` if a request of `tenant` would be refused now."""
        destination = self._router.cache.get_destination(tenant)
        if destination and (admission := self._admissions.get(destination.endpoint.name)):
            admission.check_capacity(tenant, value_bytes)

    def _call_backend(
        self, request: RowRequest, destination: Destination, timeout_seconds: float
    ) -> Awaitable[RowResult | Redirect]:
        endpoint = destination.endpoint
        backend = self._backends.get(endpoint.driver)
        if backend is None:
            raise InvalidRequestError(f"this client has no backend for driver={endpoint.driver}")
        admission = self._admissions.get(endpoint.name)
        if admission is None:
            seconds = _SLOW_REPLY_SECONDS.get(endpoint.driver, SLOW_REPLY_SECONDS)
            admission = RowAdmission(endpoint.name, MAX_WINDOW_BYTES, slow_reply_seconds=seconds)
            self._admissions[endpoint.name] = admission
        request = replace(
            request,
            epoch=destination.epoch,
            token=destination.token,
            timeout_seconds=timeout_seconds,
        )
        permit = admission.try_acquire(request)
        if permit is None:
            self.has_queued_requests = True
        return admission.run_request(request, functools.partial(backend, destination), permit)

    def _call_standin_server(
        self, destination: Destination, request: RowRequest
    ) -> Awaitable[RowResult | Redirect]:
        return self._get_link(destination.endpoint).call(request, request.timeout_seconds)

    def _get_link(self, endpoint: ServerEndpoint) -> ServerLink:
        link = self._links.get(endpoint.name)
        if link is None:
            link = self._links[endpoint.name] = ServerLink(
                self._router.network, endpoint, self._permit
            )
        link.update_endpoint(endpoint)
        return link
