"""A keep-alive HTTP/1.1 client that sends each request at most once.

General-purpose clients resend PUT and DELETE after a connection reset, which would apply one
recorded write twice. They also do not report whether a failed request left this process.
"""

import asyncio
import ssl
from collections.abc import Callable, Mapping
from typing import cast
from urllib.parse import urlsplit

import httptools
import msgspec

MAX_CONCURRENT_REQUESTS = 2048
MAX_CONCURRENT_HANDSHAKES = 4
CONNECT_TIMEOUT_SECONDS = 10.0
HANDSHAKE_INTERVAL_SECONDS = 0.008


class RequestNotSentError(Exception):
    """No byte of the request was sent, so it had no effect."""


class NoResponseError(Exception):
    """The request was sent, and the connection failed or timed out before the response."""


class Response(msgspec.Struct, gc=False):
    """Header names are in lower case."""

    status: int
    headers: dict[str, str]
    body: bytes


class _HttpClientConnection(asyncio.Protocol):
    """Carries one request at a time. The `on_*` methods are callbacks of the parser."""

    transport: asyncio.Transport
    _response: asyncio.Future[Response] | None = None

    def __init__(self) -> None:
        self._parser = httptools.HttpResponseParser(self)
        self._headers: dict[str, str] = {}
        self._body_chunks: list[bytes] = []

    def send_request(self, request: bytes) -> asyncio.Future[Response]:
        self._headers, self._body_chunks = {}, []
        self._response = asyncio.get_running_loop().create_future()
        self.transport.write(request)
        return self._response

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._response is not None and not self._response.done():
            self._response.set_exception(ConnectionResetError(f"connection lost: {exc}"))

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.decode().lower()] = value.decode()

    def on_body(self, chunk: bytes) -> None:
        self._body_chunks.append(chunk)

    def on_message_complete(self) -> None:
        if self._response is not None and not self._response.done():
            body = b"".join(self._body_chunks)
            self._response.set_result(Response(self._parser.get_status_code(), self._headers, body))


class HandshakePacer:
    """Spaces the TLS handshakes of the clients that share it.

    A handshake blocks the event loop for milliseconds. That delays responses, so more requests
    find no idle connection, and with hundreds of clients the process stays saturated.
    """

    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    async def acquire_slot(self, is_needed: Callable[[], bool]) -> bool:
        """Returns False, and uses no slot, if the handshake became unnecessary during the wait."""
        await self._lock.acquire()
        if not is_needed():
            self._lock.release()
            return False
        asyncio.get_running_loop().call_later(HANDSHAKE_INTERVAL_SECONDS, self._lock.release)
        return True


class HttpClient:
    """A connection pool for one base URL.

    After an outage, the oldest waiting request is always about to time out, which would waste each
    new connection. So a handshake outlives the request that caused it, and the newest request gets
    the next connection.
    """

    def __init__(
        self,
        url: str,
        token: str,
        tls_context: ssl.SSLContext | None,
        pacer: HandshakePacer | None = None,
    ) -> None:
        self._url = urlsplit(url)
        self._tls_context = tls_context if self._url.scheme == "https" else None
        self._pacer = pacer if self._tls_context else None
        self._common_headers = f"Host: {self._url.netloc}\r\nAuthorization: Bearer {token}\r\n"
        self._idle_connections: list[_HttpClientConnection] = []
        self._connectors: list[asyncio.Task[None]] = []
        self._waiters: dict[asyncio.Future[None], None] = {}
        self._request_count = 0

    async def send_request(
        self,
        method: str,
        path: str,
        headers: Mapping[str, str],
        body: bytes,
        timeout_seconds: float,
    ) -> Response:
        """Raises `RequestNotSentError` or `NoResponseError` if there is no response."""
        extra_headers = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
        head = (
            f"{method} {path} HTTP/1.1\r\n{self._common_headers}{extra_headers}"
            f"Content-Length: {len(body)}\r\n\r\n"
        )
        if self._request_count >= MAX_CONCURRENT_REQUESTS:
            raise RequestNotSentError("too many unanswered requests")
        connection = None
        self._request_count += 1
        try:
            async with asyncio.timeout(timeout_seconds):
                connection = await self._acquire_connection()
                response = await connection.send_request(head.encode() + body)
        except OSError as error:
            if connection is None:
                raise RequestNotSentError(type(error).__name__) from error
            connection.transport.abort()
            raise NoResponseError(type(error).__name__) from error
        finally:
            self._request_count -= 1
        if response.headers.get("connection") == "close":
            connection.transport.abort()
        else:
            self._release_connection(connection)
        return response

    def close(self) -> None:
        for connector in self._connectors:
            connector.cancel()
        while self._idle_connections:
            self._idle_connections.pop().transport.abort()

    async def _acquire_connection(self) -> _HttpClientConnection:
        while True:
            while self._idle_connections:
                connection = self._idle_connections.pop()
                if not connection.transport.is_closing():
                    return connection
            self._connectors = [task for task in self._connectors if not task.done()]
            if len(self._connectors) < MAX_CONCURRENT_HANDSHAKES:
                self._connectors.append(asyncio.create_task(self._open_connections()))
            waiter = asyncio.get_running_loop().create_future()
            self._waiters[waiter] = None
            try:
                await waiter
            finally:
                self._waiters.pop(waiter, None)

    def _release_connection(self, connection: _HttpClientConnection) -> None:
        self._idle_connections.append(connection)
        if waiter := self._pop_newest_waiter():
            waiter.set_result(None)

    def _pop_newest_waiter(self) -> asyncio.Future[None] | None:
        while self._waiters:
            waiter, _ = self._waiters.popitem()
            if not waiter.done():
                return waiter
        return None

    async def _open_connections(self) -> None:
        host, port = self._url.hostname or "", self._url.port or 0
        try:
            while self._waiters:
                if self._pacer and not await self._pacer.acquire_slot(lambda: bool(self._waiters)):
                    return
                async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                    _, connection = await asyncio.get_running_loop().create_connection(
                        _HttpClientConnection, host, port, ssl=self._tls_context
                    )
                self._release_connection(connection)
        except OSError as error:
            while waiter := self._pop_newest_waiter():
                waiter.set_exception(error)
