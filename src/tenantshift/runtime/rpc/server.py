"""RPC server: authenticates each connection and passes its requests to a `Dispatcher`."""

import asyncio
import functools
import socket
import ssl
from collections.abc import Callable
from typing import Any

import msgspec
import structlog

from tenantshift.protocol.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    TenantshiftError,
    UnauthorizedError,
    UnavailableError,
    UnsupportedVersionError,
    clear_tracebacks,
)
from tenantshift.protocol.network import Dispatcher
from tenantshift.runtime.credentials import Credentials, contains_token
from tenantshift.runtime.rpc.framing import (
    CONNECTION_REQUEST_ID,
    MAX_FRAME_BYTES,
    PROTOCOL_VERSION,
    FrameProtocol,
    Hello,
    encode_frame,
)
from tenantshift.runtime.rpc.listener import Listener
from tenantshift.runtime.rpc.tls_transport import TlsTransport

MAX_CONNECTIONS = 10_000
MAX_HELLO_BYTES = 1024
HELLO_TIMEOUT_SECONDS = 20.0
"""Includes the TLS handshake. Above the client's timeout, so that no awaited handshake is lost."""


class RpcServer:
    def __init__(self, dispatcher: Dispatcher, get_credentials: Callable[[], Credentials]) -> None:
        self.dispatcher = dispatcher
        self.get_credentials = get_credentials
        self.connections: set[_ServerConnection] = set()
        self.running_handlers: set[asyncio.Future[Any]] = set()

    async def listen(
        self, host: str, port: int, tls: ssl.SSLContext | None = None, *, reuse_port: bool = False
    ) -> int:
        """Start accepting connections. Return the port, which the kernel picks if `port` is 0."""

        def create_protocol() -> asyncio.Protocol:
            return (
                TlsTransport(_ServerConnection(self), tls, None) if tls else _ServerConnection(self)
            )

        self._listener = Listener(host, port, create_protocol, reuse_port=reuse_port)
        return self._listener.port

    def close(self) -> None:
        self._listener.close()
        for connection in list(self.connections):
            connection.transport.abort()
        for handler in list(self.running_handlers):
            handler.cancel()


class _ServerConnection(FrameProtocol):
    def __init__(self, server: RpcServer) -> None:
        super().__init__(MAX_HELLO_BYTES)
        self._server = server
        self._token: str | None = None  # None until `Hello` is accepted
        self._checked_credentials: Credentials | None = None
        self._has_cluster_token = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._hello_timer = asyncio.get_running_loop().call_later(
            HELLO_TIMEOUT_SECONDS, self.transport.abort
        )
        self._server.connections.add(self)
        if len(self._server.connections) > MAX_CONNECTIONS:
            self.reject_stream(UnavailableError(f"connection limit={MAX_CONNECTIONS} reached"))

    def connection_lost(self, exc: Exception | None) -> None:
        self._hello_timer.cancel()
        self._server.connections.discard(self)

    def pause_writing(self) -> None:
        self.transport.pause_reading()

    def resume_writing(self) -> None:
        self.transport.resume_reading()

    def reject_stream(self, error: TenantshiftError) -> None:
        self._send_error(CONNECTION_REQUEST_ID, error)
        self.flush_frames()
        self.transport.close()

    def receive_frame(self, request_id: int, label: str, body: memoryview) -> None:
        if self._token is None:
            self._receive_hello(body)
            return
        try:
            self._authenticate(self._token)
            result = self._server.dispatcher.dispatch(label, body, self._has_cluster_token)
        except Exception as error:
            self._send_error(request_id, error)
            return
        future = result if isinstance(result, asyncio.Future) else asyncio.ensure_future(result)
        if future.done():
            self._send_result(request_id, future)
        else:
            self._server.running_handlers.add(future)
            future.add_done_callback(functools.partial(self._send_result, request_id))

    def _receive_hello(self, body: memoryview) -> None:
        try:
            hello = msgspec.msgpack.decode(body, type=Hello)
            if hello.version != PROTOCOL_VERSION:
                raise UnsupportedVersionError(
                    f"RPC version {hello.version} is not supported; this process uses version "
                    f"{PROTOCOL_VERSION}. Upgrade the older process."
                )
            self._authenticate(hello.token)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            self.reject_stream(InvalidRequestError(f"malformed Hello: {error}"))
        except TenantshiftError as error:
            self.reject_stream(error)
        else:
            self._token = hello.token
            self.max_frame_bytes = MAX_FRAME_BYTES
            self._hello_timer.cancel()
            self._send_message(CONNECTION_REQUEST_ID, "", None)

    def _authenticate(self, token: str) -> None:
        """Check `token` whenever the credentials were reloaded, so that revocation applies."""
        credentials = self._server.get_credentials()
        if credentials is not self._checked_credentials:
            self._has_cluster_token = contains_token(credentials.cluster_tokens, token)
            if not (self._has_cluster_token or contains_token(credentials.data_tokens, token)):
                raise UnauthorizedError("the RPC token is not valid")
            self._checked_credentials = credentials

    def _send_result(self, request_id: int, future: asyncio.Future[Any]) -> None:
        self._server.running_handlers.discard(future)
        if future.cancelled():
            self._send_error(request_id, OutcomeUnknownError("the handler was cancelled"))
        elif error := future.exception():
            self._send_error(request_id, error)
        else:
            try:
                self._send_message(request_id, "", future.result())
            except InvalidRequestError as error:
                self._send_error(request_id, OutcomeUnknownError(f"reply not sent: {error}"))

    def _send_error(self, request_id: int, error: BaseException) -> None:
        if isinstance(error, TenantshiftError):
            self._send_message(request_id, error.wire_code, str(error))
            clear_tracebacks(error)
        else:
            structlog.get_logger().error("rpc_handler_failed", exc_info=error)
            self._send_message(request_id, OutcomeUnknownError.code, f"internal error: {error!r}")

    def _send_message(self, request_id: int, label: str, message: object) -> None:
        self.send_frame(encode_frame(request_id, label, message))
