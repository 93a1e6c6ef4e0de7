"""A small HTTP/1.1 server on httptools, for the data path (journal/data-api-http-server.md)."""

import asyncio
import contextlib
import re
import ssl
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from http import HTTPStatus
from typing import cast

import httptools
import msgspec
import structlog

from tenantshift.protocol.data import MAX_VALUE_BYTES
from tenantshift.protocol.errors import (
    InvalidRequestError,
    OutcomeUnknownError,
    TenantshiftError,
    UnavailableError,
)
from tenantshift.runtime.rpc.listener import Listener

MAX_CONNECTIONS = 10_000
MAX_HEADER_BYTES = 16 * 1024
IDLE_TIMEOUT_SECONDS = 300.0
JSON_HEADER_LINE = b"Content-Type: application/json\r\n"
_SCHEME_AND_AUTHORITY = re.compile(rb"^https?://[^/]*", re.IGNORECASE)
_ERROR_HEADER_LINES = {401: b"WWW-Authenticate: Bearer\r\n", 503: b"Retry-After: 1\r\n"}
_STATUS_LINES = {
    status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n".encode() for status in HTTPStatus
}


class HttpRequest(msgspec.Struct):
    """`path` is still percent-encoded and has no query. Header names are in lower case."""

    method: bytes
    path: bytes
    headers: dict[bytes, bytes]
    body: bytes = b""
    keep_alive: bool = True


class HttpResponse(msgspec.Struct, gc=False):
    """`header_lines` holds complete lines, each ending in CRLF, without Content-Length."""

    status: int
    header_lines: bytes = b""
    body: bytes = b""


HttpHandler = Callable[[HttpRequest], Awaitable[HttpResponse]]
"""A `TenantshiftError` that a handler raises becomes an error response."""


class _BodyTooLargeError(InvalidRequestError):
    http_status = 413


def _build_error_response(error: TenantshiftError) -> HttpResponse:
    code = UnavailableError.code if isinstance(error, UnavailableError) else error.code
    body = msgspec.json.encode({"code": code, "message": str(error), "retryable": error.retryable})
    header_lines = JSON_HEADER_LINE
    header_lines += _ERROR_HEADER_LINES.get(error.http_status, b"")
    return HttpResponse(error.http_status, header_lines, body)


class _RequestParser:
    """Turns a connection's bytes into `requests`. httptools calls the `on_` methods."""

    def __init__(self) -> None:
        self.requests: deque[HttpRequest] = deque()
        self._parser = httptools.HttpRequestParser(self)
        self._has_progressed = True
        self._reset_message()

    def feed_data(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserUpgrade as upgrade:
            self._ignore_upgrade(data[upgrade.args[0] :])
        except httptools.HttpParserError as error:
            if isinstance(error.__context__, InvalidRequestError):
                raise error.__context__ from None
            raise InvalidRequestError(f"malformed HTTP request: {error}") from error
        # httptools buffers an unfinished header line without a limit and without a callback.
        if self._has_progressed:
            self._has_progressed = False
        else:
            self._count_header_bytes(len(data))

    def on_url(self, fragment: bytes) -> None:
        self._url += fragment
        self._has_progressed = True
        self._count_header_bytes(len(fragment))

    def on_header(self, name: bytes, value: bytes) -> None:
        self._count_header_bytes(len(name) + len(value))
        if self._has_all_headers:
            return  # A trailer must not act as a header (RFC 9110, section 6.5.1).
        name, value = name.lower(), value.strip()
        previous = self._headers.get(name)
        self._headers[name] = value if previous is None else b"%b, %b" % (previous, value)

    def on_headers_complete(self) -> None:
        self._has_all_headers = True
        if b"host" not in self._headers and self._parser.get_http_version() == "1.1":
            raise InvalidRequestError("an HTTP/1.1 request requires the header 'Host'")
        if (coding := self._headers.get(b"transfer-encoding", b"chunked")).lower() != b"chunked":
            raise InvalidRequestError(
                f"Transfer-Encoding={coding.decode(errors='replace')!r} is not supported: "
                "send the body with 'chunked' or with Content-Length"
            )
        _check_body_size(int(self._headers.get(b"content-length", 0)))
        self.expects_continue = self._headers.get(b"expect", b"").lower() == b"100-continue"

    def on_body(self, fragment: bytes) -> None:
        self._body += fragment
        self._has_progressed = True
        _check_body_size(len(self._body))

    def on_message_complete(self) -> None:
        path = self._url.partition(b"?")[0]
        if not path.startswith(b"/"):
            path = _SCHEME_AND_AUTHORITY.sub(b"", path)
        keep_alive = self._parser.should_keep_alive() and self._parser.get_http_version() == "1.1"
        method = self._parser.get_method()
        self.requests.append(
            HttpRequest(method, path, self._headers, bytes(self._body), keep_alive)
        )
        self._reset_message()

    def _reset_message(self) -> None:
        self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._has_all_headers = False
        self._body = bytearray()
        self._header_bytes = 0
        self._has_progressed = True
        self.expects_continue = False

    def _count_header_bytes(self, size_bytes: int) -> None:
        self._header_bytes += size_bytes
        if self._header_bytes > MAX_HEADER_BYTES:
            raise InvalidRequestError(f"the URL and headers exceed {MAX_HEADER_BYTES} bytes")

    def _ignore_upgrade(self, remaining_data: bytes) -> None:
        """Parse the last request again without its Upgrade header, because its body was skipped.

        Java's HTTP client, for one, offers an upgrade to HTTP/2 by default.
        """
        request = self.requests.pop()
        if request.headers.pop(b"upgrade", None) is None:
            raise InvalidRequestError("the method CONNECT is not supported")
        header_lines = b"".join(b"%b: %b\r\n" % header for header in request.headers.items())
        self._parser = httptools.HttpRequestParser(self)
        head = b"%b %b HTTP/1.1\r\n%b\r\n" % (request.method, request.path, header_lines)
        self.feed_data(head + remaining_data)


def _check_body_size(size_bytes: int) -> None:
    if size_bytes > MAX_VALUE_BYTES:
        raise _BodyTooLargeError(f"the request body exceeds {MAX_VALUE_BYTES} bytes")


class _HttpConnection(asyncio.Protocol):
    """Answers one connection's requests in order, with backpressure in both directions."""

    def __init__(self, handler: HttpHandler, connections: set["_HttpConnection"]) -> None:
        self._handler = handler
        self._connections = connections
        self._parser = _RequestParser()
        self._rejection: HttpResponse | None = None
        self._task: asyncio.Task[None] | None = None
        self._is_writable = asyncio.Event()
        self._is_writable.set()
        self._is_at_eof = False
        self._is_idle = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._connections.add(self)
        if len(self._connections) > MAX_CONNECTIONS:
            error = UnavailableError(f"connection limit={MAX_CONNECTIONS} reached")
            self._write_response(_build_error_response(error), keep_alive=False, has_body=True)
            self.transport.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self._connections.discard(self)
        self._is_writable.set()

    def pause_writing(self) -> None:
        self._is_writable.clear()

    def resume_writing(self) -> None:
        self._is_writable.set()

    def eof_received(self) -> bool:
        self._is_at_eof = True
        return self._task is not None and self.transport.can_write_eof()

    def data_received(self, data: bytes) -> None:
        # Input after a rejection is discarded. Closing instead would reset the connection while
        # the client still sends its body, and the client would never read the response.
        if self._rejection is not None:
            return
        self._is_idle = False
        try:
            self._parser.feed_data(data)
        except InvalidRequestError as error:
            self._rejection = _build_error_response(error)
        if self._task is None:
            self._task = asyncio.create_task(self._serve_requests())
        elif self._parser.requests:
            self.transport.pause_reading()

    def close_if_idle(self) -> None:
        """Close the connection if it has sent nothing since the previous call."""
        if self._is_idle:
            self.transport.abort()
        self._is_idle = True

    async def _serve_requests(self) -> None:
        while self._parser.requests:
            request = self._parser.requests.popleft()
            try:
                response = await self._handler(request)
            except TenantshiftError as error:
                response = _build_error_response(error)
            except Exception:
                structlog.get_logger().exception("http_handler_failed")
                response = _build_error_response(OutcomeUnknownError("internal error; see the log"))
            await self._is_writable.wait()
            if self.transport.is_closing():
                return
            self._write_response(response, request.keep_alive, has_body=request.method != b"HEAD")
            if not request.keep_alive:
                self.transport.close()
        self._task = None
        if not self.transport.is_closing():
            self._resume_input()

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
    host: str, port: int, handler: HttpHandler, ssl_context: ssl.SSLContext | None = None
) -> AsyncIterator[int]:
    """Serve until the block exits, and yield the bound port."""
    connections: set[_HttpConnection] = set()
    server = Listener(
        host,
        port,
        lambda: _HttpConnection(handler, connections),
        ssl_context=ssl_context,
        backlog=4096,
        has_capacity=lambda: True,  # RPC handshakes must not delay health checks and data requests.
    )
    idle_timer = asyncio.create_task(_close_idle_connections(connections))
    try:
        yield server.port
    finally:
        idle_timer.cancel()
        server.close()
        for connection in list(connections):
            connection.transport.abort()


async def _close_idle_connections(connections: set[_HttpConnection]) -> None:
    while True:
        await asyncio.sleep(IDLE_TIMEOUT_SECONDS)
        for connection in list(connections):
            connection.close_if_idle()
