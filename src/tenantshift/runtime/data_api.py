"""The HTTP form of row requests, shared by app servers and stand-in database servers."""

import hmac
import re
from collections.abc import Awaitable, Callable
from urllib.parse import unquote_to_bytes

from tenantshift.protocol.data import Precondition, RowOperation, RowRequest, RowResult
from tenantshift.protocol.errors import (
    ForbiddenError,
    InvalidRequestError,
    StaleEpochError,
    UnauthorizedError,
)
from tenantshift.protocol.types import Redirect
from tenantshift.runtime.credentials import Credentials, contains_token, find_token_tenant
from tenantshift.runtime.http_parser import HttpRequest
from tenantshift.runtime.http_server import HttpResponse

_ROW_PATH = re.compile(rb"/v1/tenants/([^/]*)/tables/([^/]*)/rows/(.*)")
_TENANT_PATH = re.compile(rb"/v1/tenants/([^/]+)/")
_MALFORMED_ESCAPE = re.compile(rb"%(?![0-9a-fA-F]{2})")
_ENTITY_TAG = re.compile(rb'(W/)?"[^"]*"|\d+')
_INTEGER = re.compile(rb"0|[1-9]\d{0,17}")
OPERATIONS_BY_METHOD = {operation.name.encode(): operation for operation in RowOperation}
_VALUE_HEADER_LINES = b"Content-Type: application/octet-stream\r\nCache-Control: no-store\r\n"


class DataApi:
    """An `HttpHandler` that authenticates and parses a request. `execute` validates and runs it.

    With `requires_epoch`, the request's epoch comes from its `Tenant-Epoch` header.
    """

    def __init__(
        self,
        get_credentials: Callable[[], Credentials],
        execute: Callable[[RowRequest], Awaitable[RowResult | Redirect]],
        *,
        requires_epoch: bool,
    ) -> None:
        self._get_credentials = get_credentials
        self._execute = execute
        self._requires_epoch = requires_epoch
        self._accepted_header = b""
        self._accepting_credentials: Credentials | None = None

    def check_head(self, request: HttpRequest) -> bytes:
        """A `HeadCheck`. The owner is the tenant, or the path if that names none."""
        self.authenticate_request(request)
        match = _TENANT_PATH.match(request.path)
        return match[1] if match else request.path

    async def handle_request(self, request: HttpRequest) -> HttpResponse:
        if not request.owner:  # Otherwise `check_head` has accepted its token.
            self.authenticate_request(request)
        row_request = _parse_row_request(request, self._requires_epoch)
        reply = await self._execute(row_request)
        if isinstance(reply, Redirect):
            raise StaleEpochError(
                f"tenant {row_request.tenant} moved to server {reply.target.name} at "
                f"epoch={reply.epoch}; the request has epoch={row_request.epoch}"
            )
        return _build_response(row_request.operation, reply)

    def authenticate_request(self, request: HttpRequest) -> None:
        """The last header that opened all tenants is not checked again until a reload."""
        header, credentials = request.headers.get(b"authorization", b""), self._get_credentials()
        is_current = credentials is self._accepting_credentials
        if is_current and hmac.compare_digest(header, self._accepted_header):
            return
        scheme, _, token = header.partition(b" ")
        text = _decode_text(token) if scheme.lower() == b"bearer" else ""
        if contains_token(credentials.data_tokens, text):
            self._accepted_header, self._accepting_credentials = header, credentials
            return
        if (tenant := find_token_tenant(credentials.data_tokens, text)) is None:
            raise UnauthorizedError("send the header 'Authorization: Bearer DATA_TOKEN'")
        match = _TENANT_PATH.match(request.path)
        if match is None or unquote_to_bytes(match[1]) != tenant.encode():
            raise ForbiddenError(f"this token opens only the paths of tenant {tenant}")


def _parse_row_request(request: HttpRequest, requires_epoch: bool) -> RowRequest:
    match = _ROW_PATH.fullmatch(request.path)
    operation = OPERATIONS_BY_METHOD.get(request.method)
    if match is None or operation is None:
        raise InvalidRequestError(
            "expected GET, PUT or DELETE on /v1/tenants/{tenant}/tables/{table}/rows/{key}"
        )
    tenant, table, key = match.groups()
    if b"%" in request.path:
        if _MALFORMED_ESCAPE.search(request.path):
            raise InvalidRequestError("malformed percent-encoding in the path; write '%' as '%25'")
        tenant, table, key = map(unquote_to_bytes, match.groups())
    return RowRequest(
        operation,
        tenant.decode(errors="replace"),
        table.decode(errors="replace"),
        key,
        _get_row_value(request) if operation is RowOperation.PUT else b"",
        None if operation is RowOperation.GET else _parse_precondition(request.headers),
        _parse_epoch(request.headers) if requires_epoch else 0,
    )


def _get_row_value(request: HttpRequest) -> bytes:
    """Return the body, unless a header says that it is only a part or an encoding of the value."""
    if b"content-range" in request.headers:
        raise InvalidRequestError("Content-Range is not supported: a PUT replaces the whole row")
    if (coding := request.headers.get(b"content-encoding", b"identity")).lower() != b"identity":
        raise InvalidRequestError(
            f"Content-Encoding={_decode_text(coding)!r} is not supported: the body is the row's "
            "bytes. To store encoded bytes as they are, omit the header"
        )
    return request.body


def _parse_precondition(headers: dict[bytes, bytes]) -> Precondition | None:
    if_match, if_none_match = headers.get(b"if-match"), headers.get(b"if-none-match")
    if if_none_match is not None:
        if if_none_match != b"*" or if_match is not None:
            raise InvalidRequestError("If-None-Match must be '*', and excludes If-Match")
        return Precondition(exists=False)
    if if_match is None:
        return None
    if if_match == b"*":
        return Precondition(exists=True)
    tags = [tag.strip() for tag in if_match.split(b",")]
    if not all(map(_ENTITY_TAG.fullmatch, tags)):
        raise InvalidRequestError("If-Match must be '*' or ETag values, such as \"17\"")
    # A weak tag, or one that this API never issues, is valid and matches no row.
    row_lsns = filter(_INTEGER.fullmatch, (tag.strip(b'"') for tag in tags))
    return Precondition(exists=True, row_lsns=tuple(map(int, row_lsns)))


def _parse_epoch(headers: dict[bytes, bytes]) -> int:
    epoch = headers.get(b"tenant-epoch", b"")
    if not _INTEGER.fullmatch(epoch):
        raise InvalidRequestError("a database server requires the header 'Tenant-Epoch: INTEGER'")
    return int(epoch)


def _build_response(operation: RowOperation, result: RowResult) -> HttpResponse:
    position = (result.server.encode(), result.epoch, result.lsn)
    header_lines = b"Tenant-Server: %b\r\nTenant-Epoch: %d\r\nTenant-Lsn: %d\r\n" % position
    if result.row_lsn is not None:
        header_lines += b'ETag: "%d"\r\n' % result.row_lsn
    if operation is RowOperation.GET:
        return HttpResponse(200, header_lines + _VALUE_HEADER_LINES, result.value)
    return HttpResponse(204, header_lines)


def _decode_text(value: bytes) -> str:
    return value.decode(errors="replace")
