"""The bounds on the HTTP bodies that a process holds."""

import asyncio
import contextlib
import gc
import tracemalloc

import pytest

from tenantshift.protocol.errors import PreconditionFailedError
from tenantshift.runtime import http_server
from tenantshift.runtime.body_budget import BodyBudget
from tenantshift.runtime.data_api import DataApi
from tests.unit.runtime.test_data_api import CHUNKED, CREDENTIALS, Connection, encode_request
from tests.unit.runtime.test_rpc import create_tls_contexts

BODY = bytes(100_000)
NO_TOKEN = {"Authorization": None}


@pytest.fixture
def budget(monkeypatch):
    budget = BodyBudget(4 * len(BODY))
    monkeypatch.setattr(http_server, "BodyBudget", lambda _: budget)
    return budget


@contextlib.asynccontextmanager
async def start_server(server_tls=None, client_tls=None, execute=None):
    backend, writers = Connection(), []
    api = DataApi(lambda: CREDENTIALS, execute or backend.execute, requires_epoch=True)

    async def open_connection():
        connection = Connection()
        connection.requests = backend.requests
        connection.reader, connection.writer = await asyncio.open_connection(
            "127.0.0.1", port, ssl=client_tls
        )
        writers.append(connection.writer)
        return connection

    async with http_server.serve_http(
        "127.0.0.1", 0, api.handle_request, api.check_head, server_tls
    ) as port:
        yield open_connection
        for writer in writers:
            writer.close()


async def wait_for_total(budget, expected_bytes):
    async with asyncio.timeout(60):
        for _ in iter(lambda: budget.total_bytes, expected_bytes):
            await asyncio.sleep(0.01)


async def test_missing_token_is_refused_before_the_body_arrives(budget):
    async with start_server() as open_connection:
        connection = await open_connection()
        connection.writer.write(encode_request(body=BODY, headers=NO_TOKEN)[:-1])
        assert (await connection.read_response()).error == (401, "unauthorized")
        assert budget.total_bytes == 0
        connection.writer.write(BODY[-1:])
        assert (await connection.send_request(body=b"next")).status == 204
        assert [request.value for request in connection.requests] == [b"next"]


@pytest.mark.parametrize("headers", [{"Expect": "100-continue"}, {"Connection": "close"}])
async def test_refusal_ends_a_connection_whose_body_may_not_follow(headers):
    async with start_server() as open_connection:
        connection = await open_connection()
        response = await connection.send_request(headers=NO_TOKEN | headers | {"Content-Length": 9})
        assert (response.status, response.headers["Connection"]) == (401, "close")


@pytest.mark.parametrize(
    "options", [{"body": BODY}, {"body": b"186a0\r\n%b\r\n0\r\n\r\n" % BODY, "headers": CHUNKED}]
)
async def test_tenant_past_its_share_of_memory_is_refused_and_others_are_not(budget, options):
    async with start_server() as open_connection:
        slow_connections = [await open_connection() for _ in range(2)]
        for connection in slow_connections:
            connection.writer.write(encode_request(body=BODY)[:-1])
        await wait_for_total(budget, 2 * len(BODY))
        response = await (await open_connection()).send_request(**options)
        assert (response.error, response.headers["Retry-After"]) == ((503, "unavailable"), "1")
        other_path = "/v1/tenants/other/tables/issues/rows/key"
        assert (
            await (await open_connection()).send_request(path=other_path, **options)
        ).status == 204
        for connection in slow_connections:
            connection.writer.close()
        await wait_for_total(budget, 0)
        assert [request.tenant for request in connection.requests] == ["other"]


async def test_stalled_upload_loses_its_connection_and_its_memory(budget, monkeypatch):
    monkeypatch.setattr(http_server, "TICK_SECONDS", 0.05)
    monkeypatch.setattr(http_server, "MAX_IDLE_TICKS", 1_000_000)
    async with start_server() as open_connection:
        connection = await open_connection()
        connection.writer.write(encode_request(body=BODY)[:-1])
        with contextlib.suppress(ConnectionResetError):
            assert await connection.reader.read() == b""
        await wait_for_total(budget, 0)


async def test_tls_connection_carries_bodies_refusals_and_a_shutdown(tmp_path, monkeypatch):
    monkeypatch.setattr(http_server, "MAX_CONNECTIONS", 1)
    monkeypatch.setattr(http_server, "REFUSED_CONNECTION_SECONDS", 60)
    value = bytes(range(256)) * 4096
    async with start_server(*create_tls_contexts(tmp_path / "tls")) as open_connection:
        connection = await open_connection()
        assert (await connection.send_request(body=value, headers=NO_TOKEN)).status == 401
        assert (await connection.send_request(body=value)).status == 204
        assert [request.value for request in connection.requests] == [value]
        assert (await (await open_connection()).read_response()).error == (503, "unavailable")
        connection.writer.close()
        await connection.writer.wait_closed()


async def test_body_of_a_failed_request_is_freed_without_a_collection():
    """The frame that awaits a failed future is in a reference cycle with its traceback."""

    async def execute_request(request):
        future = asyncio.get_running_loop().create_future()
        future.set_exception(PreconditionFailedError())
        await future

    async with start_server(execute=execute_request) as open_connection:
        connection = await open_connection()
        gc.collect()
        gc.disable()
        tracemalloc.start()
        try:
            for _ in range(100):
                assert (await connection.send_request(body=BODY)).status == 412
            retained_bytes, _ = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
            gc.enable()
    assert retained_bytes < 10 * len(BODY)


async def test_burst_of_unread_responses_stays_within_the_share_of_its_tenant(monkeypatch):
    """clients-10: every request is admitted before the first response is sent."""
    value, request_count = bytes(16 << 20), 8  # Larger than the sockets' buffers.
    budget = BodyBudget(4 * len(value))
    monkeypatch.setattr(http_server, "BodyBudget", lambda _: budget)
    barrier = asyncio.Barrier(request_count)

    async def handle_request(request):
        if request.path == b"/other":
            return http_server.HttpResponse(200, body=b"small")
        await barrier.wait()
        return http_server.HttpResponse(200, body=value)

    async def read_status(path):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        stack.callback(writer.close)
        writer.write(b"GET %b HTTP/1.1\r\nHost: test\r\n\r\n" % path)
        return int((await reader.readline()).split()[1])

    async with contextlib.AsyncExitStack() as stack:
        port = await stack.enter_async_context(
            http_server.serve_http("127.0.0.1", 0, handle_request, lambda request: request.path)
        )
        statuses = await asyncio.gather(*(read_status(b"/slow") for _ in range(request_count)))
        assert sorted(statuses) == [200] * 2 + [503] * (request_count - 2)
        assert budget.total_bytes == 2 * len(value)
        assert await read_status(b"/other") == 200
