import asyncio
import contextlib

import pytest

from tenantshift.verification.data_client import apply_response, decode_value, encode_value
from tenantshift.verification.history import Header, History, HistoryWriter, Outcome, read_records
from tenantshift.verification.http_client import (
    HandshakePacer,
    HttpClient,
    NoResponseError,
    RequestNotSentError,
    Response,
)
from tenantshift.verification.sampling import count_coexisting_inodes
from tests.unit.verification.builders import create_write


async def test_request_is_not_resent_after_a_reset_of_a_reused_connection():
    requests = []

    async def answer_only_first_request(reader, writer):
        requests.append(await reader.readuntil(b"body"))
        writer.write(b"HTTP/1.1 204 No Content\r\n\r\n")
        requests.append(await reader.readuntil(b"body"))
        writer.close()

    async with await asyncio.start_server(answer_only_first_request, "127.0.0.1", 0) as server:
        client = HttpClient(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "token", None)
        assert (await client.send_request("PUT", "/", {}, b"body", 60)).status == 204
        with pytest.raises(NoResponseError):
            await client.send_request("PUT", "/", {}, b"body", 60)
        with pytest.raises(RequestNotSentError):
            await client.send_request("PUT", "/", {}, b"body", 0)
    assert len(requests) == 2


async def test_connection_that_outlasts_its_request_serves_the_next_one(monkeypatch):
    loop, may_connect = asyncio.get_running_loop(), asyncio.Event()
    create_connection, attempts = loop.create_connection, []

    async def connect_slowly(*arguments, **options):
        attempts.append(asyncio.current_task())
        await may_connect.wait()
        return await create_connection(*arguments, **options)

    async def answer_request(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 204 No Content\r\n\r\n")
        writer.close()

    monkeypatch.setattr(loop, "create_connection", connect_slowly)
    async with await asyncio.start_server(answer_request, "127.0.0.1", 0) as server:
        client = HttpClient(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "token", None)
        with pytest.raises(RequestNotSentError):
            await client.send_request("GET", "/", {}, b"", 0.01)
        may_connect.set()
        await attempts[0]
        assert (await client.send_request("GET", "/", {}, b"", 60)).status == 204
    assert len(attempts) == 1


@pytest.mark.parametrize(
    ("status", "body", "expected_outcome"),
    [
        (503, b'{"code": "unavailable"}', Outcome.REFUSED),
        (504, b'{"code": "outcome_unknown"}', Outcome.UNKNOWN),
        (404, b'{"code": "tenant_not_found"}', Outcome.INVALID),
        (404, b'{"code": "row_not_found"}', Outcome.INVALID),
        (500, b"Internal Server Error", Outcome.INVALID),
    ],
)
def test_error_response_to_a_write_determines_its_outcome(status, body, expected_outcome):
    write = create_write("a", 0, 1)
    apply_response(write, Response(status, {"retry-after": "1"}, body))
    assert write.outcome is expected_outcome


@pytest.mark.parametrize(
    "response",
    [
        Response(503, {}, b'{"code": "unavailable"}'),
        Response(204, {"tenant-server": "db-0", "tenant-epoch": "1", "tenant-lsn": "1"}, b""),
        Response(204, {"etag": '"1"'}, b""),
    ],
)
def test_response_without_a_promised_header_is_invalid(response):
    write = create_write("a", 0, 1)
    apply_response(write, response)
    assert write.outcome is Outcome.INVALID


def test_truncated_body_does_not_decode_to_its_value():
    assert decode_value(encode_value("load0-7", 200)) == "load0-7"
    assert decode_value(encode_value("load0-7", 200)[:-1]) != "load0-7"


def test_history_file_preserves_operations(tmp_path):
    write = create_write("a", 0.5, 1.5, outcome=Outcome.UNKNOWN)
    with contextlib.closing(HistoryWriter(tmp_path, "load")) as writer:
        writer.append(write)
    assert History(read_records(tmp_path)).operations == [write]


def test_history_of_another_format_version_is_refused():
    with pytest.raises(ValueError, match="format_version=99"):
        History([Header(99)])


def test_inode_count_includes_directories(tmp_path):
    (tmp_path / "tenants/acme.1").mkdir(parents=True)
    (tmp_path / "tenants/acme.1/items").touch()
    assert count_coexisting_inodes(str(tmp_path)) == 3


async def test_handshake_is_skipped_if_it_becomes_unnecessary_while_it_waits_for_a_slot():
    pacer, waiting_requests = HandshakePacer(), ["request"]
    assert await pacer.acquire_slot(lambda: True)
    asyncio.get_running_loop().call_soon(waiting_requests.clear)
    assert not await pacer.acquire_slot(lambda: bool(waiting_requests))
    assert await pacer.acquire_slot(lambda: True)
