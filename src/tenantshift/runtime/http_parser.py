"""Turns a connection's bytes into requests, and buffers only the bodies of accepted requests."""

import re
from collections import deque
from collections.abc import Callable

import httptools
import msgspec

from tenantshift.protocol.data import MAX_VALUE_BYTES
from tenantshift.protocol.errors import InvalidRequestError, TenantshiftError, clear_tracebacks
from tenantshift.runtime.body_budget import BodyBudget

MAX_HEADER_BYTES = 16 * 1024
_SCHEME_AND_AUTHORITY = re.compile(rb"^https?://[^/]*", re.IGNORECASE)


class HttpRequest(msgspec.Struct):
    """`path` is still percent-encoded and has no query. Header names are in lower case."""

    method: bytes
    path: bytes
    headers: dict[bytes, bytes]
    body: bytes = b""
    keep_alive: bool = True
    content_length: int = 0  # 0 for a chunked body
    owner: bytes = b""  # of `reserved_bytes` in the server's `BodyBudget`
    reserved_bytes: int = 0
    refusal: TenantshiftError | None = None  # the answer; the body is discarded


HeadCheck = Callable[[HttpRequest], bytes]
"""Sees a request before its body is read. Returns its owner, or raises a `TenantshiftError`.

A request with an empty owner may have no body.
"""


class _BodyTooLargeError(InvalidRequestError):
    http_status = 413


class RequestParser:
    """httptools calls the `on_` methods. Whoever takes a request releases its `reserved_bytes`.

    `feed_data` raises a `TenantshiftError` if the connection cannot carry a further request.
    """

    def __init__(self, check_head: HeadCheck, budget: BodyBudget) -> None:
        self.unfinished_request: HttpRequest | None = None
        self._check_head = check_head
        self._budget = budget
        self.requests: deque[HttpRequest] = deque()
        self._parser = httptools.HttpRequestParser(self)
        self._has_progressed = True
        self._buffered_bytes = 0  # of the reads since the last callback
        self._reset_message()

    def feed_data(self, data: bytes) -> None:
        while True:
            try:
                self._parser.feed_data(data)
                break
            except httptools.HttpParserUpgrade as upgrade:
                data = self._ignore_upgrade(data[upgrade.args[0] :])
            except httptools.HttpParserError as error:
                if isinstance(error.__context__, TenantshiftError):
                    raise error.__context__ from None
                raise InvalidRequestError(f"malformed HTTP request: {error}") from error
        # httptools buffers an unfinished header line without a limit and without a callback.
        self._buffered_bytes = 0 if self._has_progressed else self._buffered_bytes + len(data)
        self._has_progressed = False
        if self._buffered_bytes > MAX_HEADER_BYTES:
            raise _build_header_error()

    def discard_unfinished_request(self) -> None:
        if request := self.unfinished_request:
            self._budget.add_bytes(request.owner, -request.reserved_bytes)
        self._reset_message()

    def on_url(self, fragment: bytes) -> None:
        self._url += fragment
        self._has_progressed = True
        self._count_header_bytes(len(fragment))

    def on_header(self, name: bytes, value: bytes) -> None:
        self._has_progressed = True
        self._header_bytes += len(name) + len(value)
        if self._header_bytes > MAX_HEADER_BYTES:
            raise _build_header_error()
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
        size_bytes = int(self._headers.get(b"content-length", 0))
        _check_body_size(size_bytes)
        request = self._build_request(size_bytes)
        if self._parser.should_upgrade():
            self._upgrade_offer = request
            return
        expects_continue = self._headers.get(b"expect", b"").lower() == b"100-continue"
        try:
            request.owner = self._check_head(request)
            if size_bytes or self._budget.is_half_full:  # Its response may be large.
                self._reserve_bytes(request, size_bytes)
        except TenantshiftError as error:
            has_body = size_bytes or b"transfer-encoding" in self._headers
            if has_body and (expects_continue or not request.keep_alive):
                raise  # The body may never arrive, or closing would reset the connection.
            clear_tracebacks(error)
            request.refusal = error
            self.requests.append(request)
        else:
            self.unfinished_request, self.expects_continue = request, expects_continue

    def on_body(self, fragment: bytes) -> None:
        self._has_progressed = True
        self._body_bytes += len(fragment)
        _check_body_size(self._body_bytes)
        if request := self.unfinished_request:
            if self._body_bytes > request.reserved_bytes:  # A chunked body declares no size.
                self._reserve_bytes(request, self._body_bytes - request.reserved_bytes)
            self._body += fragment

    def on_message_complete(self) -> None:
        if request := self.unfinished_request:
            request.body = bytes(self._body)
            self.requests.append(request)
        self._reset_message()

    def _build_request(self, size_bytes: int) -> HttpRequest:
        path = self._url.partition(b"?")[0]
        if not path.startswith(b"/"):
            path = _SCHEME_AND_AUTHORITY.sub(b"", path)
        keep_alive = self._parser.should_keep_alive() and self._parser.get_http_version() == "1.1"
        return HttpRequest(
            self._parser.get_method(), path, self._headers, b"", keep_alive, size_bytes
        )

    def _reserve_bytes(self, request: HttpRequest, size_bytes: int) -> None:
        if request.owner:
            self._budget.check_capacity(request.owner, size_bytes)
        elif size_bytes:
            raise InvalidRequestError("this path accepts no request body")
        self._budget.add_bytes(request.owner, size_bytes)
        request.reserved_bytes += size_bytes

    def _reset_message(self) -> None:
        self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._has_all_headers = False
        self.unfinished_request = None
        self._body = bytearray()
        self._body_bytes = 0
        self._header_bytes = 0
        self._has_progressed = True
        self.expects_continue = False

    def _count_header_bytes(self, size_bytes: int) -> None:
        self._header_bytes += size_bytes
        if self._header_bytes > MAX_HEADER_BYTES:
            raise _build_header_error()

    def _ignore_upgrade(self, remaining_data: bytes) -> bytes:
        """Return the input to parse again without the Upgrade header, which skipped the body.

        Java's HTTP client, for one, offers an upgrade to HTTP/2 by default.
        """
        request = self._upgrade_offer
        if request.headers.pop(b"upgrade", None) is None:
            raise InvalidRequestError("the method CONNECT is not supported")
        header_lines = b"".join(b"%b: %b\r\n" % header for header in request.headers.items())
        self._parser = httptools.HttpRequestParser(self)
        head = b"%b %b HTTP/1.1\r\n%b\r\n" % (request.method, request.path, header_lines)
        return head + remaining_data


def _build_header_error() -> InvalidRequestError:
    return InvalidRequestError(f"the URL and headers exceed {MAX_HEADER_BYTES} bytes")


def _check_body_size(size_bytes: int) -> None:
    if size_bytes > MAX_VALUE_BYTES:
        raise _BodyTooLargeError(f"the request body exceeds {MAX_VALUE_BYTES} bytes")
