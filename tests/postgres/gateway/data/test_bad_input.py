"""Malformed, oversized and stalled input ends only its connection, with bounded memory."""

import contextlib
import socket

import psutil
import pytest
from hypothesis import HealthCheck, given, seed, settings
from hypothesis import strategies as st

from tenantshift.gateway.data.messages import (
    GSS_REQUEST_CODE,
    PROTOCOL_VERSION,
    SSL_REQUEST_CODE,
    build_message,
    build_packet,
    build_startup_packet,
    pack_integer,
)
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.data_plane import (
    SYNC,
    build_execution,
    build_parse,
    build_request,
    build_statement,
)

FUZZ_SETTINGS = settings(
    max_examples=150, deadline=None, database=None, suppress_health_check=list(HealthCheck)
)
MAX_GROWTH_BYTES = 64 << 20

junk = st.binary(max_size=24)
framed_junk = st.builds(build_message, st.sampled_from(b"QFPBDECHSdcfpX\0"), junk)
bad_header = st.builds(
    lambda kind, length: bytes([kind]) + pack_integer(length),
    st.sampled_from(b"QPBSd"),
    st.sampled_from([0, 3, 5, 10_001, 20_000, 1 << 29, 1 << 30, (1 << 32) - 1]),
)
names = st.sampled_from(["", "a", "b"])
extended_request = st.one_of(
    st.builds(build_parse, st.sampled_from(["SELECT 1", "invalid", "BEGIN", "COMMIT"]), names),
    st.builds(build_execution, names),
    st.builds(build_request, st.sampled_from("DC"), st.sampled_from([b"S", b"P"]), names),
)


@pytest.mark.parametrize(
    "data",
    [
        b"?" + pack_integer(4),
        b"Q" + pack_integer(3),
        b"Q" + pack_integer(1 << 30),
        b"S" + pack_integer(10_001),
    ],
    ids=["type", "short", "long", "long Sync"],
)
def test_invalid_header_ends_the_connection_at_once(proxy, pool_mode, data):
    client = proxy.connect_wire_client(proxy.create_tenant(pool_mode))
    client.send_messages(data)
    assert client.read_until() == "E(08P01)"


@pytest.mark.parametrize(
    "data",
    [
        pack_integer(3),
        pack_integer(10_001),
        b"GET / HTTP/1.1\r\n\r\n",
        build_packet(PROTOCOL_VERSION, b"user\0name\0"),
        build_startup_packet({b"database": b"name"}),
        build_startup_packet({b"user": b"\xff"}),
    ],
)
def test_invalid_startup_packet_ends_the_connection_at_once(start_proxy, data):
    client = start_proxy(stall_timeout_s=3600).connect_wire_client()
    client.send_messages(data)
    assert client.read_until() == "E(08P01)"


def test_stalled_clients_are_disconnected_but_idle_ones_stay(start_proxy, pool_mode):
    proxy = start_proxy(stall_timeout_s=3)
    tenant = proxy.create_tenant(pool_mode)
    idle = proxy.connect(tenant)
    stalled = [proxy.connect_wire_client(name) for name in (None, None, tenant, tenant)]
    stalled[1].send_messages(build_startup_packet({b"user": tenant.encode()}))
    assert stalled[1].read_until("R") == "R"
    stalled[2].send_messages(b"Q\0")
    stalled[3].send_messages(build_request("Q", " " * 100_000)[:50_000])
    assert [client.read_until() for client in stalled] == ["E(08P01)"] * 4
    assert fetch_value(idle, "SELECT 1") == 1


def test_client_that_does_not_read_causes_no_buffering(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client, process = proxy.connect_wire_client(tenant), psutil.Process()
    initial_bytes, row_count = process.memory_info().rss, 20_000
    query = f"SELECT repeat('x', 10000), generate_series(1, {row_count})"
    client.send_messages(build_request("Q", query))
    client.socket.settimeout(1)
    with pytest.raises(TimeoutError):
        for _ in range(1000):  # The server reads none of these while it cannot write.
            client.send_messages(build_request("Q", " " * (1 << 20)))
    assert process.memory_info().rss - initial_bytes < MAX_GROWTH_BYTES
    assert fetch_value(proxy.connect(tenant), "SELECT 1") == 1
    client.socket.settimeout(60)
    assert client.read_until() == "T" + "D" * row_count + "CZ"


def test_held_client_causes_no_buffering(proxy):
    tenant = proxy.create_tenant()
    client = proxy.connect_wire_client(tenant)
    assert proxy.call("pause_tenant", tenant, 60)
    client.socket.settimeout(1)
    with pytest.raises(TimeoutError):
        client.send_messages(b"Q" + pack_integer(1 << 29), bytes(MAX_GROWTH_BYTES))


def send_and_disconnect(client, chunks):
    with contextlib.closing(client), contextlib.suppress(OSError):
        for chunk in chunks:
            client.send_messages(chunk)
        client.socket.shutdown(socket.SHUT_WR)
        while client.socket.recv(1 << 16):
            pass


def test_fuzzed_logins_admit_nobody(proxy):
    tenant = proxy.create_tenant()
    startup = build_startup_packet({b"user": tenant.encode()})
    codes = st.sampled_from([PROTOCOL_VERSION, SSL_REQUEST_CODE, GSS_REQUEST_CODE, 80877102, 0])
    first = b"n,,n=,r=nonce"
    fragments = st.sampled_from([first, b"c=biws,r=nonce", b",p=" + b"A" * 43 + b"=", b",", b"y"])
    scram_text = st.lists(fragments | junk, max_size=3).map(b"".join)
    responses = st.one_of(
        scram_text.map(lambda text: build_request("p", text)),
        (st.just(first) | scram_text).map(
            lambda text: build_request("p", "SCRAM-SHA-256", pack_integer(len(text)), text)
        ),
    )

    @seed(1)
    @FUZZ_SETTINGS
    @given(
        st.lists(junk | st.builds(build_packet, codes, junk), max_size=2),
        st.lists(responses | framed_junk | bad_header, max_size=3),
    )
    def send_logins(packets, messages):
        send_and_disconnect(proxy.connect_wire_client(), packets)
        with contextlib.closing(proxy.connect_wire_client()) as client:
            client.send_messages(startup, *messages, b"p" + bytes(4) + bytes(30_000))
            if not any(len(message) == 5 for message in messages):  # It may announce more bytes.
                assert "E(" in client.read_until()

    send_logins()
    assert proxy.call("get_statistics").login_count == 0
    proxy.wait_for_statistic("client_count", 0)


def test_fuzzed_requests_disturb_no_other_client(start_proxy, pool_mode):
    proxy = start_proxy(pool_size=2)
    tenant = proxy.create_tenant(pool_mode)
    bystander = proxy.connect(tenant, prepare_threshold=0)
    queries = st.sampled_from(["COPY note FROM STDIN", "DEALLOCATE a", "BEGIN"])
    copy = build_statement("COPY note FROM STDIN")
    copy_steps = st.sampled_from([copy, build_request("d", b"1\n"), build_request("c")])
    valid = (
        copy_steps | extended_request | st.just(SYNC) | queries.map(lambda q: build_request("Q", q))
    )

    @seed(2)
    @FUZZ_SETTINGS
    @given(st.lists(valid | queries.map(build_parse) | framed_junk | bad_header | junk, max_size=8))
    def send_requests(chunks):
        send_and_disconnect(proxy.connect_wire_client(tenant), chunks)
        assert fetch_value(bystander, "SELECT %s::int", len(chunks)) == len(chunks)

    send_requests()
    proxy.wait_for_statistic("client_count", 1)


def test_fuzzed_batches_get_the_replies_of_a_backend_of_their_own(start_proxy):
    """Another client takes the backend after each group, and the input is split anywhere."""
    proxy = start_proxy(pool_size=1)
    tenant, reference_tenant = proxy.create_tenant(), proxy.create_tenant("session")
    other = proxy.connect(tenant)
    batch = st.lists(extended_request, max_size=4).map(lambda items: b"".join(items) + SYNC)
    rollback = build_request("C", b"S", "") + SYNC + build_request("Q", "ROLLBACK")

    def exchange_batches(client, batches, chunk_bytes):
        data = b"".join(batches) + rollback
        for offset in range(0, len(data), chunk_bytes):
            client.send_messages(data[offset : offset + chunk_bytes])
        return [client.read_until() for _ in range(len(batches) + 2)]

    @seed(3)
    @FUZZ_SETTINGS
    @given(st.lists(st.lists(batch, max_size=3), max_size=4), st.integers(1, 200))
    def compare_replies(groups, chunk_bytes):
        with contextlib.ExitStack() as cleanup:
            client, reference = (
                cleanup.enter_context(contextlib.closing(proxy.connect_wire_client(name)))
                for name in (tenant, reference_tenant)
            )
            for batches in groups:
                expected = exchange_batches(reference, batches, 1 << 16)
                assert exchange_batches(client, batches, chunk_bytes) == expected
                other.execute("SELECT")

    compare_replies()
