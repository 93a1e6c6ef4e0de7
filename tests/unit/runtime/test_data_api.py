"""The data API and its HTTP server, over real sockets."""

import asyncio
import contextlib
import json
import socket
from http.client import parse_headers
from io import BytesIO
from typing import NamedTuple

import pytest
import uvloop
from msgspec.structs import replace

from tenantshift.protocol import errors
from tenantshift.protocol.data import (
    MAX_KEY_BYTES,
    MAX_VALUE_BYTES,
    Precondition,
    RowOperation,
    RowRequest,
    RowResult,
)
from tenantshift.protocol.types import Redirect, ServerEndpoint
from tenantshift.runtime.credentials import Credentials, derive_tenant_token
from tenantshift.runtime.data_api import DataApi
from tenantshift.runtime.http_parser import MAX_HEADER_BYTES, HttpRequest
from tenantshift.runtime.http_server import serve_http

ROWS_PATH = "/v1/tenants/acme/tables/issues/rows/"
CREDENTIALS = Credentials(
    cluster_tokens=("cluster",),
    admin_tokens=("admin",),
    read_only_tokens=("read",),
    data_tokens=("data",),
)


class Response(NamedTuple):
    status: int
    headers: dict
    body: bytes

    @property
    def error(self):
        return self.status, json.loads(self.body)["code"]


def encode_request(method="PUT", path=ROWS_PATH + "key", body=b"", headers=None):
    """A header whose value is `None` is omitted."""
    defaults = {"Authorization": "Bearer data", "Tenant-Epoch": 3, "Content-Length": len(body)}
    merged = ({"Host": "test"} | defaults | (headers or {})).items()
    lines = "".join(f"{name}: {value}\r\n" for name, value in merged if value is not None)
    return f"{method} {path} HTTP/1.1\r\n{lines}\r\n".encode() + body


class Connection:
    """A client connection, and the backend behind the API."""

    def __init__(self):
        self.requests = []
        self.outcome = RowResult("db-0", 3, 17, 12, b"stored")

    async def execute(self, request):
        request.validate()
        self.requests.append(request)
        await asyncio.sleep(0.02 if request.key == b"slow" else 0)
        if isinstance(self.outcome, Exception):
            raise self.outcome
        return self.outcome

    async def send_request(self, *arguments, **options):
        self.writer.write(encode_request(*arguments, **options))
        return await self.read_response()

    async def read_response(self):
        status_line, _, header_lines = (await self.reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")
        headers = dict(parse_headers(BytesIO(header_lines)))
        body = await self.reader.readexactly(int(headers.get("Content-Length", 0)))
        return Response(int(status_line.split()[1]), headers, body)


@pytest.fixture
async def connection():
    connection = Connection()
    api = DataApi(lambda: CREDENTIALS, connection.execute, requires_epoch=True)
    async with serve_http("127.0.0.1", 0, api.handle_request, api.check_head) as port:
        connection.reader, connection.writer = await asyncio.open_connection("127.0.0.1", port)
        yield connection
        connection.writer.close()


async def test_get_returns_the_value_and_its_position(connection):
    status, headers, body = await connection.send_request("GET")
    expected = {"Tenant-Server": "db-0", "Tenant-Epoch": "3", "Tenant-Lsn": "17", "ETag": '"12"'}
    assert (status, body) == (200, b"stored")
    assert expected.items() <= headers.items()


@pytest.mark.parametrize(
    ("encoded_key", "expected_key"),
    [
        ("a%2Fb%20c+d?query", b"a/b c+d"),
        ("%C3%A9%00", b"\xc3\xa9\0"),
        ("..", b".."),
        ("%2541", b"%41"),
    ],
)
async def test_key_is_decoded_once(connection, encoded_key, expected_key):
    assert (await connection.send_request(path=ROWS_PATH + encoded_key, body=b"v")).status == 204
    expected = RowRequest(RowOperation.PUT, "acme", "issues", expected_key, b"v", epoch=3)
    assert connection.requests == [expected]


async def test_largest_key_and_value_are_accepted(connection):
    path = ROWS_PATH + "%41" * MAX_KEY_BYTES
    assert (await connection.send_request(path=path, body=bytes(MAX_VALUE_BYTES))).status == 204
    assert len(connection.requests[0].value) == MAX_VALUE_BYTES


@pytest.mark.parametrize(
    ("headers", "expected_matches"),
    [
        ({"If-Match": '"12"'}, [12]),
        ({"If-Match": '"12", "13"'}, [12, 13]),
        ({"If-Match": 'W/"12", "other", "012"'}, []),
        ({"If-Match": "*"}, [12, 13]),
        ({"If-None-Match": "*"}, [None]),
    ],
)
async def test_precondition_matches_row_versions(connection, headers, expected_matches):
    await connection.send_request(headers=headers)
    precondition: Precondition = connection.requests[0].precondition
    assert list(filter(precondition.is_satisfied, [None, 12, 13])) == expected_matches


@pytest.mark.parametrize(
    "options",
    [
        {"method": "POST"},
        {"method": "not a method"},
        {"path": "/v1/tenants/Acme/tables/issues/rows/key"},
        {"path": "/v1/tenants/acme/tables/..%2Fother/rows/key"},
        {"path": ROWS_PATH},
        {"path": ROWS_PATH + "%zz"},
        {"path": ROWS_PATH + "k" * (MAX_KEY_BYTES + 1)},
        {"headers": {"Tenant-Epoch": None}},
        {"headers": {"Tenant-Epoch": "9" * 30}},
        {"headers": {"If-Match": ""}},
        {"headers": {"If-None-Match": '"12"'}},
        {"headers": {"Content-Length": "-1"}},
        {"headers": {"Padding": "x" * MAX_HEADER_BYTES}},
    ],
)
async def test_invalid_request_is_refused(connection, options):
    assert (await connection.send_request(**options)).error == (400, "invalid_request")
    assert connection.requests == []


@pytest.mark.parametrize(
    "authorization", [None, "Bearer", "Bearer admin", "Basic data", "Bearer é"]
)
async def test_data_token_is_required(connection, authorization):
    response = await connection.send_request(headers={"Authorization": authorization})
    assert response.error == (401, "unauthorized")
    assert connection.requests == []


def test_accepted_token_admits_no_other_and_can_be_revoked():
    credentials = CREDENTIALS
    api = DataApi(lambda: credentials, None, requires_epoch=False)
    request = HttpRequest(b"GET", ROWS_PATH.encode(), {b"authorization": b"Bearer data"})
    assert api.check_head(request) == b"acme"
    with pytest.raises(errors.UnauthorizedError):
        api.check_head(replace(request, headers={}))
    credentials = replace(CREDENTIALS, data_tokens=("rotated",))
    with pytest.raises(errors.UnauthorizedError):
        api.check_head(request)


@pytest.mark.parametrize(
    "options",
    [
        {"body": bytes(4 * MAX_VALUE_BYTES)},
        {"headers": {"Content-Length": MAX_VALUE_BYTES + 1, "Expect": "100-continue"}},
        {
            "headers": {"Content-Length": None, "Transfer-Encoding": "chunked"},
            "body": b"ffffff\r\n" + bytes(MAX_VALUE_BYTES + 1),
        },
    ],
)
async def test_oversized_body_is_refused(connection, options):
    assert (await connection.send_request(**options)).error == (413, "invalid_request")


async def test_unterminated_header_is_refused(connection):
    connection.writer.write(b"GET / HTTP/1.1\r\nPadding: " + b"x" * MAX_VALUE_BYTES)
    assert (await connection.read_response()).error == (400, "invalid_request")


@pytest.mark.parametrize(
    ("outcome", "expected_error"),
    [
        (errors.RowNotFoundError(), (404, "row_not_found")),
        (errors.PreconditionFailedError(), (412, "precondition_failed")),
        (errors.NotPrimaryError(), (503, "unavailable")),
        (errors.BudgetExceededError(), (507, "file_budget_exceeded")),
        (RuntimeError("bug"), (504, "outcome_unknown")),
        (Redirect(ServerEndpoint("db-1", 1, 1, ()), 4, b"token"), (409, "stale_epoch")),
    ],
)
async def test_outcome_determines_the_error_response(connection, outcome, expected_error):
    connection.outcome = outcome
    response = await connection.send_request()
    is_retryable = response.status == 503
    assert response.error == expected_error
    assert (
        json.loads(response.body)["retryable"]
        == is_retryable
        == ("Retry-After" in response.headers)
    )


async def test_pipelined_requests_are_answered_in_order_after_a_half_close(connection):
    connection.writer.write(encode_request(path=ROWS_PATH + "slow") + encode_request("GET"))
    connection.writer.write_eof()
    assert [(await connection.read_response()).status for _ in range(2)] == [204, 200]
    assert await connection.reader.read() == b""


async def test_client_that_expects_continue_is_asked_for_its_body(connection):
    headers = {"Content-Length": 5, "Expect": "100-continue"}
    assert (await connection.send_request(headers=headers)).status == 100
    connection.writer.write(b"value")
    assert (await connection.read_response()).status == 204
    assert connection.requests[0].value == b"value"


async def test_upgrade_offer_does_not_lose_the_body(connection):
    await connection.send_request(
        body=b"value", headers={"Connection": "Upgrade", "Upgrade": "h2c"}
    )
    await connection.send_request(body=b"next")
    assert [request.value for request in connection.requests] == [b"value", b"next"]


async def test_truncated_body_is_not_written(connection):
    connection.writer.write(encode_request(body=b"value")[:-1])
    connection.writer.write_eof()
    assert await connection.reader.read() == b""
    assert connection.requests == []


async def test_connection_past_the_limit_is_refused(connection, monkeypatch):
    await connection.send_request()
    monkeypatch.setattr("tenantshift.runtime.http_server.MAX_CONNECTIONS", 1)
    refused = Connection()
    address = connection.writer.get_extra_info("peername")
    refused.reader, refused.writer = await asyncio.open_connection(*address)
    assert (await refused.read_response()).error == (503, "unavailable")
    refused.writer.close()
    assert (await connection.send_request()).status == 204


def test_waiting_connections_are_accepted_in_few_loop_iterations():
    """With one for each iteration, a paused tenant's new connections would delay all others."""
    connection_count, backend = 100, Connection()

    async def count_iterations():
        api = DataApi(lambda: CREDENTIALS, backend.execute, requires_epoch=True)
        async with serve_http("127.0.0.1", 0, api.handle_request, api.check_head) as port:
            with contextlib.ExitStack() as sockets:
                for _ in range(connection_count):
                    client = sockets.enter_context(socket.create_connection(("127.0.0.1", port)))
                    client.sendall(encode_request())
                iteration_count = 0
                while len(backend.requests) < connection_count:
                    iteration_count += 1
                    await asyncio.sleep(0)
                return iteration_count

    assert uvloop.run(count_iterations()) < connection_count / 4


CHUNKED = {"Content-Length": None, "Transfer-Encoding": "chunked"}


@pytest.mark.parametrize(
    ("headers", "body"),
    [
        ({"Content-Range": "bytes 5-9/10"}, b"VWXYZ"),
        ({"Content-Encoding": "gzip"}, b"VWXYZ"),
        (CHUNKED | {"Transfer-Encoding": "gzip, chunked"}, b"5\r\nVWXYZ\r\n0\r\n\r\n"),
        (CHUNKED | {"Transfer-Encoding": "gzip"}, b"VWXYZ"),
        ({"Host": None}, b"VWXYZ"),
    ],
)
async def test_put_with_an_unsupported_body_is_not_applied(connection, headers, body):
    response = await connection.send_request(body=body, headers=headers)
    assert response.error == (400, "invalid_request")
    assert connection.requests == []


async def test_trailers_do_not_act_as_headers(connection):
    body = b"1\r\nx\r\n0\r\nIf-None-Match: *\r\n\r\n"
    assert (await connection.send_request(body=body, headers=CHUNKED)).status == 204
    assert [(item.value, item.precondition) for item in connection.requests] == [(b"x", None)]


async def test_absolute_form_target_names_the_same_row(connection):
    response = await connection.send_request("GET", f"http://test:80{ROWS_PATH}key?unused")
    assert response.status == 200
    assert [request.key for request in connection.requests] == [b"key"]


@pytest.mark.parametrize(
    ("token", "tenant", "expected_status"),
    [
        (derive_tenant_token("data", "acme"), "acme", 204),
        (derive_tenant_token("data", "acme"), "%61cme", 204),
        (derive_tenant_token("data", "acme"), "acme2", 403),
        (derive_tenant_token("data", "acme"), "acme%2Fother", 403),
        (derive_tenant_token("data", "acme"), "", 403),
        (derive_tenant_token("data", "acme").replace("acme", "other"), "other", 401),
        (derive_tenant_token("revoked", "acme"), "acme", 401),
        (derive_tenant_token("admin", "acme"), "acme", 401),
        ("acme.", "acme", 401),
    ],
)
async def test_tenant_token_opens_only_its_tenant(connection, token, tenant, expected_status):
    """The token is first used for its own tenant, which must not be remembered as access to all."""
    own_header = {"Authorization": f"Bearer {derive_tenant_token('data', 'acme')}"}
    assert (await connection.send_request(headers=own_header)).status == 204
    path, headers = ROWS_PATH.replace("acme", tenant) + "key", {"Authorization": f"Bearer {token}"}
    assert (await connection.send_request("PUT", path, headers=headers)).status == expected_status
    assert len(connection.requests) == 1 + (expected_status == 204)
