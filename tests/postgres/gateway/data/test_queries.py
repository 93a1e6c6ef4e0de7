"""Queries, pipelines and COPY through the data plane, in both pool modes."""

import hashlib

import psycopg
import pytest

from tests.postgres.support.connections import fetch_value
from tests.postgres.support.data_plane import (
    FLUSH,
    SYNC,
    build_request,
    build_statement,
)

FAILING_TRIGGER = """
CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END';
CREATE TRIGGER fail BEFORE INSERT ON note EXECUTE FUNCTION fail()
"""


def test_simple_extended_and_pipelined_queries(proxy, pool_mode):
    client = proxy.connect(proxy.create_tenant(pool_mode))
    assert fetch_value(client, "SELECT 1") == 1
    assert fetch_value(client, "SELECT %s::int + 1", 1) == 2
    with pytest.raises(psycopg.errors.DivisionByZero):
        client.execute("SELECT 1 / 0")
    with client.pipeline():
        client.cursor().executemany("INSERT INTO note VALUES (%s)", [[i] for i in range(5000)])
    assert fetch_value(client, "SELECT count(*) FROM note") == 5000


def test_large_messages_pass_unchanged(proxy, pool_mode):
    client = proxy.connect(proxy.create_tenant(pool_mode))
    value = hashlib.shake_128().digest(20 << 20)
    assert client.execute("SELECT %b::bytea", [value], binary=True).fetchone() == (value,)
    text = value[: 2 << 20].hex()
    assert fetch_value(client, f"SELECT '{text}'") == text
    assert client.execute(f"SELECT '{text}'", prepare=True).fetchone() == (text,)


def test_copy_in_both_directions(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client, rows = proxy.connect(tenant), b"".join(b"%d\n" % i for i in range(300_000))
    with client.cursor().copy("COPY note FROM STDIN") as copy:
        copy.write(rows)
    with client.cursor().copy("COPY (SELECT * FROM note ORDER BY 1) TO STDOUT") as copy:
        assert b"".join(copy) == rows
    with pytest.raises(psycopg.DataError), client.cursor().copy("COPY note FROM STDIN") as copy:
        copy.write(b"invalid\n" + rows)
    assert fetch_value(client, "SELECT count(*) FROM note") == 300_000
    assert proxy.call("pause_tenant", tenant, 60)


@pytest.mark.parametrize("is_sent_early", [False, True])
@pytest.mark.parametrize(
    ("setup", "row", "expected_replies"),
    [
        ("SELECT", b"1\n", ["CZ"]),
        ("SELECT", b"invalid\n", ["E(22P02)Z"]),
        (FAILING_TRIGGER, b"1\n", ["E(22012)Z", "Z"]),  # It fails before it reads the first Sync.
    ],
    ids=["success", "bad row", "failing trigger"],
)
def test_replies_stay_aligned_after_an_extended_copy(
    proxy, pool_mode, setup, row, expected_replies, is_sent_early
):
    tenant = proxy.create_tenant(pool_mode)
    proxy.connect(tenant).execute(setup)
    client = proxy.connect_wire_client(tenant)
    rest = build_request("d", row) + build_request("c") + SYNC
    rest += build_request("C", b"S", "unknown") + SYNC

    client.send_messages(build_statement("COPY note FROM STDIN"), SYNC, rest * is_sent_early)
    assert client.read_until("G") == "12G"
    client.send_messages(rest * (not is_sent_early))

    assert [client.read_until() for _ in expected_replies] == expected_replies
    assert client.read_until() == "3Z"
    assert proxy.call("pause_tenant", tenant, 60)
    proxy.call("resume_tenant", tenant)
    client.send_messages(build_request("Q", "SELECT 1"))
    assert client.read_until() == "TDCZ"


@pytest.mark.parametrize(("row", "expected"), [(b"1\n", "12GC12GCZ"), (b"x\n", "12GE(22P02)Z")])
def test_copies_that_end_before_the_servers_response(proxy, pool_mode, row, expected):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect_wire_client(tenant)
    copy = build_statement("COPY note FROM STDIN") + build_request("d", row) + build_request("c")
    client.send_messages(copy, copy, SYNC)
    assert client.read_until() == expected
    client.send_messages(build_request("Q", "SELECT 1"))
    assert client.read_until() == "TDCZ"
    assert fetch_value(proxy.connect(tenant), "SELECT 1") == 1


def test_no_half_of_a_pipelined_batch_commits(start_proxy, executor):
    """The start of the second batch is sent before the reply to the first."""
    proxy = start_proxy(pool_size=1)
    tenant = proxy.create_tenant()
    client, other = proxy.connect_wire_client(tenant), proxy.connect(tenant)
    client.send_messages(
        build_statement("SELECT"), SYNC, build_statement("INSERT INTO note VALUES (1)"), FLUSH
    )
    assert (client.read_until(), client.read_until("C")) == ("12DCZ", "12C")

    read = executor.submit(fetch_value, other, "SELECT count(*) FROM note")
    proxy.wait_for_statistic("waiting_client_count", 1)
    assert not proxy.call("pause_tenant", tenant, 0.01)
    proxy.call("resume_tenant", tenant)
    client.send_messages(build_statement("INSERT INTO note VALUES (2)"), SYNC)

    assert client.read_until() == "12CZ"
    assert read.result() == 2


def test_open_batch_of_a_disconnected_client_is_rolled_back(start_proxy, pool_mode):
    proxy = start_proxy(pool_size=1)
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect_wire_client(tenant)
    client.send_messages(build_statement("INSERT INTO note VALUES (1)"), FLUSH)
    assert client.read_until("C") == "12C"
    client.send_messages(build_request("X"))
    assert fetch_value(proxy.connect(tenant), "SELECT count(*) FROM note") == 0


def test_statement_of_a_terminated_backend_is_not_resent(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect(tenant)
    client.execute("CREATE SEQUENCE attempts")
    with pytest.raises(psycopg.errors.AdminShutdown):
        client.execute("SELECT nextval('attempts'), pg_terminate_backend(pg_backend_pid())")
    assert fetch_value(proxy.connect(tenant), "SELECT nextval('attempts')") == 2


def test_session_has_its_backends_process_id_and_notifications(proxy):
    tenant = proxy.create_tenant("session")
    listener, sender = proxy.connect(tenant), proxy.connect(tenant)
    assert sender.info.backend_pid == fetch_value(sender, "SELECT pg_backend_pid()")
    listener.execute("LISTEN jobs")
    sender.execute("NOTIFY jobs")
    assert next(listener.notifies(timeout=60)).pid == sender.info.backend_pid
