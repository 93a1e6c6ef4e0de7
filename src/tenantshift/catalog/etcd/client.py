"""A gRPC client of one etcd member.

Only aetcd's generated stubs are used: its own client has no TLS, range limit or failover. See
journal/design/etcd-client.md.
"""

import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

import grpc
from aetcd import rpc

from tenantshift.catalog.store import RevisionCompactedError, TransactionTooLargeError
from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    TenantshiftError,
    UnavailableError,
    UnreachableError,
)
from tenantshift.runtime.tls import CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME

REQUEST_TIMEOUT_SECONDS = 2.0
_REQUIRE_LEADER = (("hasleader", "true"),)
_CHANNEL_OPTIONS = (
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 200),
    ("grpc.min_reconnect_backoff_ms", 3000),  # Despite its name, the connection timeout.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 4000),
)
_ERRORS_WITHOUT_EFFECT = {
    "failed to connect to all addresses": UnreachableError,
    "etcdserver: no leader": UnavailableError,
    "etcdserver: too many requests": UnavailableError,
    "etcdserver: too many operations in txn request": TransactionTooLargeError,
    "etcdserver: rpc not supported for learner": UnavailableError,
    "etcdserver: mvcc: required revision has been compacted": RevisionCompactedError,
    "etcdserver: mvcc: required revision is a future revision": RevisionCompactedError,
}
"""Every other error is ambiguous."""


class EtcdClient:
    def __init__(self, channel: grpc.aio.Channel, address: str) -> None:
        self._address = address
        self._watch = rpc.WatchStub(channel).Watch
        stubs = (rpc.KVStub(channel), rpc.ClusterStub(channel), rpc.MaintenanceStub(channel))
        self._methods = {name: method for stub in stubs for name, method in vars(stub).items()}

    async def call(
        self, method_name: str, request: Any, timeout_seconds: float | None = None
    ) -> Any:
        """Send one request, once. Raises one of `TRANSIENT_ERRORS`, or a `StoreError`."""
        timeout = timeout_seconds or REQUEST_TIMEOUT_SECONDS
        try:
            return await self._methods[method_name](
                request, timeout=timeout, metadata=_REQUIRE_LEADER
            )
        except grpc.aio.AioRpcError as error:
            raise self._translate_error(method_name, error.details() or "") from None

    async def stream_watch(
        self,
        request: rpc.WatchCreateRequest,
        receive: Callable[[rpc.WatchResponse], Awaitable[None]],
    ) -> None:
        """Pass each response of one watch to `receive`. Returns when the stream ends or fails."""
        stream = self._watch([rpc.WatchRequest(create_request=request)], metadata=_REQUIRE_LEADER)
        try:
            with contextlib.suppress(grpc.aio.AioRpcError):
                async for response in stream:
                    await receive(response)
        finally:
            stream.cancel()

    def _translate_error(self, method_name: str, details: str) -> TenantshiftError:
        message = f"{method_name} to etcd at {self._address}: {details}"
        for prefix, error_type in _ERRORS_WITHOUT_EFFECT.items():
            if details.startswith(prefix):
                return error_type(message)
        return OutcomeUnknownError(message)


@contextlib.asynccontextmanager
async def connect_members(
    addresses: Sequence[str], tls_directory: Path
) -> AsyncIterator[list[EtcdClient]]:
    file_names = (CA_FILE_NAME, KEY_FILE_NAME, CERTIFICATE_FILE_NAME)
    credentials = grpc.ssl_channel_credentials(
        *((tls_directory / name).read_bytes() for name in file_names)
    )
    async with contextlib.AsyncExitStack() as channels:
        clients = []
        for address in addresses:
            channel = grpc.aio.secure_channel(address, credentials, _CHANNEL_OPTIONS)
            clients.append(EtcdClient(await channels.enter_async_context(channel), address))
        yield clients


@contextlib.asynccontextmanager
async def connect_unix_socket(path: str) -> AsyncIterator[EtcdClient]:
    options = (*_CHANNEL_OPTIONS, ("grpc.default_authority", "localhost"))
    async with grpc.aio.insecure_channel(f"unix:{path}", options) as channel:
        yield EtcdClient(channel, path)
