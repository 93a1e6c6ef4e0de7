"""Posts a notification when an operation finishes, is blocked or is paused.

Delivery is at least once. Every orchestrator runs a notifier, and a record per operation in the
catalog lets one of them at a time deliver each state.
"""

import asyncio
import time
from collections.abc import Callable
from functools import partial

import aiohttp
import msgspec
import structlog

from tenantshift.catalog.store import (
    ABSENT_VERSION,
    ConflictError,
    Entry,
    StoreSession,
    Transaction,
    open_session,
)
from tenantshift.catalog.transaction import RecordTransaction
from tenantshift.orchestrator.api.context import AdminContext
from tenantshift.orchestrator.core.operation_records import DELIVERY_CURSOR
from tenantshift.protocol.admin import OperationState, OperationView
from tenantshift.protocol.errors import TenantshiftError
from tenantshift.runtime.credentials import Credentials
from tenantshift.runtime.stored_json import FORMAT_VERSION, decode_stored_json

DELIVERY_PREFIX = "webhook/"
POLL_INTERVAL_SECONDS = 2.0
POST_TIMEOUT = aiohttp.ClientTimeout(total=10)
RETRY_INTERVAL_SECONDS = 30.0


class DeliveryRecord(msgspec.Struct, frozen=True):
    state: OperationState
    attempted_at: float | None  # None: `state` needs no further delivery
    format_version: int = FORMAT_VERSION


class WebhookNotifier:
    def __init__(self, context: AdminContext, http: aiohttp.ClientSession) -> None:
        self._context = context
        self._http = http

    async def run(self, get_credentials: Callable[[], Credentials]) -> None:
        while True:
            try:
                if url := get_credentials().webhook_url:
                    await self.deliver_changes(url)
            except ConflictError:
                pass  # Another orchestrator is delivering.
            except (TenantshiftError, aiohttp.ClientError, TimeoutError) as error:
                # The message can contain the URL, which is often a secret.
                status = getattr(error, "status", None)
                structlog.get_logger().warning(
                    "webhook_failed", error=type(error).__name__, status=status
                )
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def deliver_changes(self, url: str) -> None:
        session = await open_session(self._context.store)
        snapshot = await session.read_prefix(DELIVERY_PREFIX)
        entries = {entry.key: entry for entry in snapshot.entries}
        services = self._context.get_services()
        catalog = services.core.catalog
        cursor = await catalog.read_record(DELIVERY_CURSOR)
        operations, next_cursor = await services.operations.list_recent_operations(cursor)
        write_cursor = partial(RecordTransaction.put, key=DELIVERY_CURSOR, record=next_cursor)
        if cursor is None:
            await catalog.transact([], write_cursor)
        is_delivered = True
        for operation in operations:
            entry = entries.pop(DELIVERY_PREFIX + operation.id, None)
            if entry is None or _is_delivery_due(entry, operation.state):
                version = entry.version if entry else ABSENT_VERSION
                await self._deliver_state(url, session, operation, version)
            elif _decode_record(entry).attempted_at is not None:
                is_delivered = False
        if is_delivered and cursor not in (None, next_cursor):
            await catalog.transact([], write_cursor)
        for key, entry in entries.items():  # Their operations have expired.
            await session.commit(Transaction({key: entry.version}, {key: None}))

    async def _deliver_state(
        self, url: str, session: StoreSession, operation: OperationView, version: int
    ) -> None:
        if operation.state != OperationState.RUNNING:
            version = await _write_record(session, operation, version, attempted_at=time.time())
            reason = f": {operation.blocked_reason}" if operation.blocked_reason else ""
            text = f"{operation.kind} {operation.id} in {operation.region}: {operation.state}"
            payload = {"text": text + reason, "operation": msgspec.to_builtins(operation)}
            async with self._http.post(url, json=payload, timeout=POST_TIMEOUT) as response:
                # After 301, 302 or 303, the client repeats the request as a GET without the body.
                if response.method != "POST" or response.status // 100 != 2:
                    status = (*response.history, response)[0].status
                    raise aiohttp.ClientResponseError(response.request_info, (), status=status)
        await _write_record(session, operation, version, attempted_at=None)


def _decode_record(entry: Entry) -> DeliveryRecord:
    return decode_stored_json(entry.value, DeliveryRecord, entry.key)


def _is_delivery_due(entry: Entry, state: OperationState) -> bool:
    record = _decode_record(entry)
    if record.state != state:
        return not record.state.is_final  # Otherwise this orchestrator's view is the older one.
    if record.attempted_at is None:
        return False
    return abs(time.time() - record.attempted_at) > RETRY_INTERVAL_SECONDS


async def _write_record(
    session: StoreSession, operation: OperationView, version: int, *, attempted_at: float | None
) -> int:
    key = DELIVERY_PREFIX + operation.id
    value = msgspec.json.encode(DeliveryRecord(operation.state, attempted_at))
    return await session.commit(Transaction({key: version}, {key: value}))
