"""What the load generator and the pause probe have in common: scheduling, retries, old copies."""

import asyncio
import itertools
import time
from collections.abc import Mapping

import msgspec

from tenantshift.verification.data_client import DataClient
from tenantshift.verification.endpoints import Endpoints
from tenantshift.verification.history import HistoryWriter, Method, Operation, Origin
from tenantshift.verification.http_client import HttpClient
from tenantshift.verification.workload import MIN_VALUE_BYTES, Workload, format_table_name

# uvloop rounds a shorter delay down to zero, which would turn a wait into a busy loop.
_TIMER_RESOLUTION_SECONDS = 0.001
_OLD_COPY_PROBE_DELAYS_SECONDS = (0.0, 1.0)


class SessionSettings(msgspec.Struct, frozen=True):
    """`key_prefix` is unique to a recording, so that every row that it uses starts absent.

    `member_urls` lists the members of each stand-in server.
    """

    endpoints: Endpoints
    workload: Workload
    key_prefix: str
    member_urls: dict[str, list[str]]


async def sleep_until(deadline: float) -> None:
    while (remaining_seconds := deadline - time.monotonic()) > 0:
        await asyncio.sleep(max(remaining_seconds, _TIMER_RESOLUTION_SECONDS))


class TrafficSession:
    """The traffic of one process. The process exits after all of `tasks` have finished."""

    def __init__(
        self, name: str, settings: SessionSettings, writer: HistoryWriter, tasks: asyncio.TaskGroup
    ) -> None:
        self.name = name
        self.settings = settings
        self.writer = writer
        self.tasks = tasks
        self.is_stopping = False
        self._client = DataClient(
            name, settings.endpoints, writer, settings.workload.request_timeout_seconds
        )
        tls_context = settings.endpoints.create_tls_context()
        self._members = {
            server: [HttpClient(url, settings.endpoints.data_token, tls_context) for url in urls]
            for server, urls in settings.member_urls.items()
        }
        self._routes: dict[str, tuple[int, str]] = {}
        self._retrying_tenants: set[str] = set()
        self._key_counter = itertools.count()

    async def open_connections(self) -> None:
        await self._client.app_servers.open_connections()

    def get_epoch(self, tenant: str) -> int:
        """Returns the highest epoch that has answered for `tenant`, or -1."""
        return self._routes[tenant][0] if tenant in self._routes else -1

    def create_insert(self, origin: Origin, tenant: str, due_at: float) -> Operation:
        """Returns a write to a new row. No later write can hide its loss."""
        key = f"{self.settings.key_prefix}-{self.name}-{next(self._key_counter)}"
        return Operation(origin, Method.PUT, tenant, format_table_name(0), key, due_at)

    async def execute_operation(
        self,
        operation: Operation,
        headers: Mapping[str, str] | None = None,
        value_bytes: int = MIN_VALUE_BYTES,
    ) -> str | None:
        """Returns the response's ETag, if any."""
        etag = await self._client.execute_operation(operation, headers, value_bytes=value_bytes)
        self._observe_route(operation)
        if (
            operation.is_retryable
            and operation.method is Method.PUT
            and operation.tenant not in self._retrying_tenants
        ):
            self._retrying_tenants.add(operation.tenant)
            self.tasks.create_task(self._retry_write(operation))
        return etag

    async def _retry_write(self, operation: Operation) -> None:
        """Finds the end of an outage. One retry loop for each tenant keeps the load open-loop."""
        while operation.is_retryable and not self.is_stopping:
            operation = await self._client.retry_operation(operation)
        self._retrying_tenants.remove(operation.tenant)

    def _observe_route(self, operation: Operation) -> None:
        if operation.server is None or operation.epoch <= self.get_epoch(operation.tenant):
            return
        if operation.tenant in self._routes:
            old_epoch, old_server = self._routes[operation.tenant]
            for member in self._members.get(old_server, ()):
                self.tasks.create_task(self._probe_old_copy(member, old_epoch, operation))
        self._routes[operation.tenant] = (operation.epoch, operation.server)

    async def _probe_old_copy(self, member: HttpClient, old_epoch: int, latest: Operation) -> None:
        """Acts as a stale router. `latest` was answered by a newer copy, so these must fail."""
        headers = {"Tenant-Epoch": str(old_epoch)}
        for delay_seconds in _OLD_COPY_PROBE_DELAYS_SECONDS:
            await asyncio.sleep(delay_seconds)
            write = self.create_insert(Origin.OLD_COPY_PROBE, latest.tenant, time.monotonic())
            read = msgspec.structs.replace(
                write, method=Method.GET, table=latest.table, key=latest.key
            )
            await self._client.execute_operation(write, headers, member)
            await self._client.execute_operation(read, headers, member)
