"""A small HTTP/1.1 server on httptools, for the data path
(journal/design/data-api-http-server.md)."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from http import HTTPStatus
from typing import cast

import msgspec
import structlog

from tenantshift.protocol.errors import (
    OutcomeUnknownError,
    TenantshiftError,
    UnavailableError,
    clear_tracebacks,
)
from tenantshift.runtime.body_budget import BodyBudget
from tenantshift.runtime.http_parser import HeadCheck, HttpRequest, RequestParser
from tenantshift.runtime.rpc.listener import Listener
from tenantshift.runtime.rpc.tls_transport import TlsTransport

MAX_CONNECTIONS = 10_000
MAX_BODY_BYTES = 256 << 20
"""Of all requests that are being received or served, and of the responses that are being sent."""
TICK_SECONDS = 30.0
"""A body that is being received or sent at two consecutive ticks ends its connection."""
MAX_IDLE_TICKS = 10
REFUSED_CONNECTION_SECONDS = 1.0
"""A connection past the limit stays open this long, so that its TLS handshake can finish."""
JSON_HEADER_LINE = b"Content-Type: application/json\r\n"
_ERROR_HEADER_LINES = {401: b"WWW-Authenticate: Bearer\r\n", 503: b"Retry-After: 1\r\n"}
_STATUS_LINES = {
    status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n".encode() for status in HTTPStatus
}


class HttpResponse(msgspec.Struct, gc=False):
    """`header_lines` holds complete lines, each ending in CRLF, without Content-Length."""

    status: int
    header_lines: bytes = b""
    body: bytes = b""


HttpHandler = Callable[[HttpRequest], Awaitable[HttpResponse]]
"""A `TenantshiftError` that a handler raises becomes an error response."""


def _build_error_response(error: TenantshiftError) -> HttpResponse:
    code = UnavailableError.code if isinstance(error, UnavailableError) else error.code
    body = msgspec.json.encode({"code": code, "message": str(error), "retryable": error.retryable})
    clear_tracebacks(error)
    header_lines = JSON_HEADER_LINE
    header_lines += _ERROR_HEADER_LINES.get(error.http_status, b"")
    return HttpResponse(error.http_status, header_lines, body)


class _HttpConnection(asyncio.Protocol):
    """Answers one connection's requests in order, with backpressure in both directions."""

    def __init__(
        self,
        handler: HttpHandler,
        check_head: HeadCheck,
        budget: BodyBudget,
        connections: set["_HttpConnection"],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._budget = budget
        self._handler = handler
        self._connections = connections
        self._parser = RequestParser(check_head, budget)
        self._rejection: HttpResponse | None = None
        self._task: asyncio.Task[None] | None = None
        self._is_writable = asyncio.Event()
        self._is_writable.set()
        self._is_at_eof = False
        self._idle_ticks = 0
        self._slow_transfer: object = None  # the body that was unfinished at the previous tick
        self._unsent: tuple[bytes, int] | None = None  # the owner and size of buffered responses

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if len(self._connections) < MAX_CONNECTIONS:
            self._connections.add(self)
            return
        error = UnavailableError(f"connection limit={MAX_CONNECTIONS} reached")
        self._rejection = _build_error_response(error)
        self._resume_input()
        self._loop.call_later(REFUSED_CONNECTION_SECONDS, self.transport.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._connections.discard(self)
        self._parser.discard_unfinished_request()
        while self._parser.requests:
            self._release_request(self._parser.requests.popleft())
        self.resume_writing()

    def pause_writing(self) -> None:
        self._is_writable.clear()

    def resume_writing(self) -> None:
        if self._unsent:
            owner, size_bytes = self._unsent
            self._budget.add_bytes(owner, -size_bytes)
        self._unsent = None
        self._is_writable.set()

    def eof_received(self) -> bool:
        self._is_at_eof = True
        return self._task is not None and self.transport.can_write_eof()

    def data_received(self, data: bytes) -> None:
        # Input after a rejection is discarded. Closing instead would reset the connection while
        # the client still sends its body, and the client would never read the response.
        if self._rejection is not None:
            return
        self._idle_ticks = 0
        try:
            self._parser.feed_data(data)
        except TenantshiftError as error:
            self._rejection = _build_error_response(error)
            self._parser.discard_unfinished_request()
        requests = self._parser.requests
        if self._task is not None:
            if requests:
                self.transport.pause_reading()
            return
        # Without a task, a refusal costs a fraction of the time that a served request does.
        while requests and (refusal := requests[0].refusal) and self._is_writable.is_set():
            self._send_response(requests.popleft(), _build_error_response(refusal))
        if requests:
            self._task = self._loop.create_task(self._serve_requests())
        elif not self.transport.is_closing():
            self._resume_input()

    def count_tick(self) -> None:
        """Close the connection if it is idle, or holds memory for a transfer that is too slow."""
        transfer = self._parser.unfinished_request or self._unsent
        is_slow = transfer is not None and transfer is self._slow_transfer
        if is_slow or self._idle_ticks >= MAX_IDLE_TICKS:
            self.transport.abort()
        self._slow_transfer = transfer
        self._idle_ticks += 1

    async def _serve_requests(self) -> None:
        while self._parser.requests:
            if not self._is_writable.is_set():
                await self._is_writable.wait()
                continue
            request = self._parser.requests.popleft()
            try:
                if request.refusal:
                    raise request.refusal
                response = await self._handler(request)
                if request.owner and request.method == b"GET":
                    # The size was unknown when the request was admitted. A read has no effect.
                    self._budget.check_capacity(request.owner, len(response.body))
            except TenantshiftError as error:
                response = _build_error_response(error)
            except Exception:
                structlog.get_logger().exception("http_handler_failed")
                response = _build_error_response(OutcomeUnknownError("internal error; see the log"))
            finally:
                self._release_request(request)
            self._send_response(request, response)
            if self.transport.is_closing():
                return
        self._task = None
        if not self.transport.is_closing():
            self._resume_input()

    def _release_request(self, request: HttpRequest) -> None:
        if request.reserved_bytes:
            self._budget.add_bytes(request.owner, -request.reserved_bytes)
            request.body = b""

    def _send_response(self, request: HttpRequest, response: HttpResponse) -> None:
        if self.transport.is_closing():
            return
        self._write_response(response, request.keep_alive, has_body=request.method != b"HEAD")
        if request.owner and not self._is_writable.is_set():
            self._unsent = (request.owner, len(response.body))
            self._budget.add_bytes(*self._unsent)
        if not request.keep_alive:
            self.transport.close()

    def _resume_input(self) -> None:
        if self._rejection is not None:
            self._write_response(self._rejection, keep_alive=False, has_body=True)
            if self.transport.can_write_eof():
                self.transport.write_eof()
        elif self._parser.expects_continue:
            self._parser.expects_continue = False
            self.transport.write(_STATUS_LINES[100] + b"\r\n")
        if self._is_at_eof:
            self.transport.close()
        else:
            self.transport.resume_reading()

    def _write_response(self, response: HttpResponse, keep_alive: bool, has_body: bool) -> None:
        head = _STATUS_LINES[response.status] + response.header_lines
        if response.status != 204:
            head += b"Content-Length: %d\r\n" % len(response.body)
        if not keep_alive:
            head += b"Connection: close\r\n"
        self.transport.write(b"%b\r\n%b" % (head, response.body if has_body else b""))


@contextlib.asynccontextmanager
async def serve_http(
    host: str,
    port: int,
    handler: HttpHandler,
    check_head: HeadCheck,
    ssl_context: ssl.SSLContext | None = None,
) -> AsyncIterator[int]:
    """Serve until the block exits, and yield the bound port."""
    connections: set[_HttpConnection] = set()
    budget = BodyBudget(MAX_BODY_BYTES)

    def create_protocol() -> asyncio.Protocol:
        connection = _HttpConnection(handler, check_head, budget, connections)
        return TlsTransport(connection, ssl_context, None) if ssl_context else connection

    server = Listener(
        host,
        port,
        create_protocol,
        backlog=4096,
        has_capacity=lambda: True,  # RPC handshakes must not delay health checks and data requests.
    )
    timer = asyncio.create_task(_count_ticks(connections))
    try:
        yield server.port
    finally:
        timer.cancel()
        server.close()
        for connection in list(connections):
            connection.transport.abort()


async def _count_ticks(connections: set[_HttpConnection]) -> None:
    while True:
        await asyncio.sleep(TICK_SECONDS)
        for connection in list(connections):
            connection.count_tick()
