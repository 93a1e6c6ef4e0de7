"""RPC client: one multiplexed connection per address, opened on demand."""

import asyncio
import itertools
import socket
import ssl
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec

from tenantshift.protocol.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    TenantshiftError,
    UnreachableError,
    build_error,
)
from tenantshift.protocol.network import ReplyT, Request, get_reply_decoder
from tenantshift.runtime.addresses import split_address
from tenantshift.runtime.rpc.framing import (
    CONNECTION_REQUEST_ID,
    MAX_FRAME_BYTES,
    PROTOCOL_VERSION,
    FrameProtocol,
    Hello,
    encode_frame,
)
from tenantshift.runtime.rpc.tls_transport import TlsTransport

CONNECT_TIMEOUT_SECONDS = 3.0
HANDSHAKE_TIMEOUT_SECONDS = 15.0
"""Long, because each abandoned TLS handshake adds to the load of a peer that is already slow."""
UNACKNOWLEDGED_DATA_TIMEOUT_MS = 4000
"""Drops a partitioned connection, whose retransmission backoff would outlast the partition."""


class _Call(NamedTuple):
    future: asyncio.Future[Any]
    request_type: type
    timer: asyncio.TimerHandle


class _ClientConnection(FrameProtocol):
    """Sends requests only after the peer has answered `Hello`.

    A request to a paused or unauthorized peer on a new connection is therefore known not to have
    been applied. Requests also wait while the socket is full, and one that times out meanwhile is
    never sent.
    """

    def __init__(self, address: str, token: str, tls: ssl.SSLContext | None) -> None:
        super().__init__(MAX_FRAME_BYTES)
        self.token = token
        self._address = address
        self._loop = asyncio.get_running_loop()
        self._request_ids = itertools.count(CONNECTION_REQUEST_ID + 1)
        self._calls: dict[int, _Call] = {}
        self._unsent: dict[int, tuple[bytes, bytes]] = {}
        self._accepted = asyncio.Event()
        self._has_transport = self._closed = self._is_paused = False
        self._connect_task = asyncio.create_task(self._connect(token, tls))

    def is_closed(self) -> bool:
        return self._closed or (self._accepted.is_set() and self.transport.is_closing())

    async def _connect(self, token: str, tls: ssl.SSLContext | None) -> None:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                host, port = split_address(self._address)
                protocol = TlsTransport(self, tls, host) if tls else self
                await self._loop.create_connection(lambda: protocol, host, port)
                self.transport.get_extra_info("socket").setsockopt(
                    socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MS
                )
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                hello = Hello(PROTOCOL_VERSION, token)
                self.send_frame(encode_frame(CONNECTION_REQUEST_ID, "Hello", hello))
                await self._accepted.wait()
        except (OSError, InvalidRequestError) as error:
            self.close(str(error) or "the connection or its handshake timed out")

    def call(self, request: Request[ReplyT], timeout_seconds: float) -> asyncio.Future[ReplyT]:
        future: asyncio.Future[ReplyT] = self._loop.create_future()
        request_id = next(self._request_ids)
        try:
            frame = encode_frame(request_id, type(request).__name__, request)
        except InvalidRequestError as error:
            future.set_exception(error)
            return future
        timer = self._loop.call_later(timeout_seconds, self._fail_call, request_id, "timed out")
        self._calls[request_id] = _Call(future, type(request), timer)
        if self._accepted.is_set() and not self._is_paused:
            self.send_frame(frame)
        else:
            self._unsent[request_id] = frame
        return future

    def _fail_call(self, request_id: int, cause: str) -> None:
        future, request_type, timer = self._calls.pop(request_id)
        timer.cancel()
        error: TenantshiftError
        if self._unsent.pop(request_id, None) and not self._accepted.is_set():
            error = UnreachableError(f"cannot connect to {self._address}: {cause}")
        else:
            error = OutcomeUnknownError(f"{request_type.__name__} to {self._address}: {cause}")
        if not future.done():
            future.set_exception(error)

    def receive_frame(self, request_id: int, label: str, body: memoryview) -> None:
        try:
            if request_id != CONNECTION_REQUEST_ID:
                self._complete_call(request_id, label, body)
            elif label:
                self.close(msgspec.msgpack.decode(body, type=str))
            else:
                self._send_unsent()
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            self.close(f"malformed reply: {error}")

    def _send_unsent(self) -> None:
        self._accepted.set()
        unsent, self._unsent = self._unsent, {}
        for request_id, frame in unsent.items():
            if not self._calls[request_id].future.cancelled():
                self.send_frame(frame)

    def _complete_call(self, request_id: int, error_code: str, body: memoryview) -> None:
        call = self._calls.get(request_id)
        if call is None:
            return
        if call.future.done():
            pass
        elif error_code:
            message = msgspec.msgpack.decode(body, type=str)
            call.future.set_exception(build_error(error_code, message))
        else:
            call.future.set_result(get_reply_decoder(call.request_type).decode(body))
        call.timer.cancel()
        del self._calls[request_id]

    def reject_stream(self, error: InvalidRequestError) -> None:
        self.close(str(error))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._has_transport = True

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        if self._accepted.is_set():
            self._send_unsent()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(f"connection lost: {exc}" if exc else "connection closed")

    def close_when_idle(self) -> None:
        futures = (call.future for call in self._calls.values())
        completion = asyncio.gather(*futures, return_exceptions=True)
        completion.add_done_callback(lambda _: self.close("the token was rotated"))

    def close(self, cause: str) -> None:
        self._closed = True
        self._connect_task.cancel()
        if self._has_transport:
            self.transport.abort()
        for request_id in list(self._calls):
            self._fail_call(request_id, cause)


class TcpNetwork:
    """Implements `Network`. `get_token` returns a cluster token or a data token."""

    def __init__(self, get_token: Callable[[], str], tls: ssl.SSLContext | None = None) -> None:
        self._get_token = get_token
        self._tls = tls
        self._connections: dict[str, _ClientConnection] = {}

    def call(
        self, address: str, request: Request[ReplyT], timeout_seconds: float
    ) -> asyncio.Future[ReplyT]:
        token = self._get_token()
        connection = self._connections.get(address)
        if connection is not None and connection.token != token:
            connection.close_when_idle()
            connection = None
        if connection is None or connection.is_closed():
            connection = self._connections[address] = _ClientConnection(address, token, self._tls)
        return connection.call(request, timeout_seconds)

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close("the client was closed")
        self._connections.clear()
