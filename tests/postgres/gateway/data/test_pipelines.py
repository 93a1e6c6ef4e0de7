"""Pipelined requests whose effect depends on an earlier request that is still unanswered."""

import time

import pytest

from tests.postgres.support.connections import fetch_value
from tests.postgres.support.data_plane import (
    SYNC,
    TIMEOUT_SECONDS,
    build_execution,
    build_parse,
    build_request,
    build_statement,
)

NAMED_PARSE, NAMED_EXECUTION = build_parse("SELECT 1", "named"), build_execution("named")
UNNAMED_PARSE, UNNAMED_EXECUTION = build_parse("SELECT 1"), build_execution()
FAILING_EXECUTION = build_execution("unknown")
UNKNOWN_CLOSE = build_request("C", b"S", "unknown")
UNKNOWN_STATEMENT = "E(26000)Z"


def build_query(text):
    return build_request("Q", text)


def assert_replies(start_proxy, steps):
    """Another client uses the only backend after each of `steps`, and so resets it."""
    proxy = start_proxy(pool_size=1)
    tenant = proxy.create_tenant()
    client, other = proxy.connect_wire_client(tenant), proxy.connect(tenant)
    for messages, expected in steps:
        client.send_messages(messages)
        assert "".join(client.read_until() for _ in range(expected.count("Z"))) == expected
        other.execute("SELECT")


@pytest.mark.parametrize(
    ("messages", "expected"),
    [
        (build_query("DEALLOCATE ALL") + NAMED_EXECUTION, "CZ" + UNKNOWN_STATEMENT),
        (build_query("discard all") + NAMED_PARSE, "CZ1Z"),
        (build_statement("DEALLOCATE ALL") + NAMED_EXECUTION, "12C" + UNKNOWN_STATEMENT),
        (build_query("DEALLOCATE ALL invalid") + NAMED_EXECUTION, "E(42601)Z2DCZ"),
        (build_parse("DEALLOCATE ALL") + NAMED_EXECUTION, "12DCZ"),
        (build_query("SELECT; DEALLOCATE ALL") + NAMED_EXECUTION, "TDCCZ" + UNKNOWN_STATEMENT),
    ],
    ids=["next batch", "redefinition", "same batch", "failed", "not executed", "second statement"],
)
def test_request_behind_a_deallocation_of_all_statements(start_proxy, messages, expected):
    assert_replies(start_proxy, [(NAMED_PARSE + SYNC, "1Z"), (messages + SYNC, expected)])


def test_failed_deallocation_keeps_its_statement(start_proxy):
    steps = [
        (NAMED_PARSE + SYNC, "1Z"),
        (build_query("DEALLOCATE named invalid"), "E(42601)Z"),
        (NAMED_EXECUTION + SYNC, "2DCZ"),
    ]
    assert_replies(start_proxy, steps)


@pytest.mark.parametrize(
    ("messages", "expected", "expected_execution"),
    [
        (FAILING_EXECUTION + build_parse("") + SYNC, UNKNOWN_STATEMENT, "2DCZ"),
        (FAILING_EXECUTION + build_request("C", b"S", "") + SYNC, UNKNOWN_STATEMENT, "2DCZ"),
        (FAILING_EXECUTION + build_query("") + SYNC, UNKNOWN_STATEMENT, "2DCZ"),
        (UNKNOWN_CLOSE + build_parse("") + SYNC, "31Z", "2IZ"),
        (UNKNOWN_CLOSE + build_parse("invalid") + SYNC, "3E(42601)Z", UNKNOWN_STATEMENT),
        (UNNAMED_PARSE + SYNC + build_query(""), "1ZIZ", UNKNOWN_STATEMENT),
    ],
    ids=["skipped Parse", "skipped Close", "skipped Query", "Parse", "failed Parse", "Query"],
)
def test_only_an_executed_request_replaces_the_unnamed_statement(
    start_proxy, messages, expected, expected_execution
):
    execution = UNNAMED_EXECUTION + SYNC
    steps = [
        (UNNAMED_PARSE + SYNC, "1Z"),
        (messages, expected),
        (execution, expected_execution),
        (UNNAMED_PARSE + SYNC, "1Z"),
        (messages + execution, expected + expected_execution),
    ]
    assert_replies(start_proxy, steps)


def test_query_in_an_open_batch_shares_its_transaction(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client, close = proxy.connect_wire_client(tenant), UNKNOWN_CLOSE
    write = close + build_statement("INSERT INTO note VALUES (1)") + close
    client.send_messages(close, SYNC, write, build_query("SELECT 1 / 0"), write, build_query(""))
    assert [client.read_until() for _ in range(3)] == ["3Z", "312C3E(22012)Z", "312C3IZ"]
    assert fetch_value(proxy.connect(tenant), "SELECT count(*) FROM note") == 1
    assert proxy.call("pause_tenant", tenant, 60)


def test_copy_behind_a_skipped_copy_gets_its_data(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client, copy = proxy.connect_wire_client(tenant), build_statement("COPY note FROM STDIN")
    rest = build_request("d", b"1\n") + build_request("c") + SYNC
    client.send_messages(FAILING_EXECUTION, copy, rest, copy, SYNC)
    assert client.read_until("G") == UNKNOWN_STATEMENT + "12G"
    client.send_messages(rest)
    assert proxy.call("pause_tenant", tenant, 20)
    assert client.read_until() == "CZ"


def test_small_replies_to_a_client_that_does_not_read_are_not_accumulated(proxy):
    """Each reply arrives in one read, after which the backend returns to its pool."""
    client = proxy.connect_wire_client(proxy.create_tenant())
    (session,) = proxy.proxy._sessions
    backend = session.last_backend

    def has_stopped_reading():
        return session.is_write_blocked and not backend.is_reading

    for query_count in range(1, 3001):
        client.send_messages(build_query("SELECT repeat('x', 7000)"))
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while backend.finished_batch_count < query_count and not has_stopped_reading():
            assert time.monotonic() < deadline
            proxy.call("get_statistics")
        proxy.call("get_statistics")  # The event loop has finished relaying the reply.
        assert session.transport.get_write_buffer_size() < 1 << 20
        if has_stopped_reading():
            break
    assert has_stopped_reading()
    assert [client.read_until() for _ in range(query_count)] == ["TDCZ"] * query_count


def test_invalid_redefinition_in_an_aborted_transaction_is_a_syntax_error(start_proxy):
    messages = build_query("BEGIN; SELECT 1 / 0") + build_parse("invalid", "named") + SYNC
    steps = [
        (NAMED_PARSE + SYNC, "1Z"),
        (messages + build_query("ROLLBACK"), "CE(22012)ZE(42601)ZCZ"),
    ]
    assert_replies(start_proxy, steps)
