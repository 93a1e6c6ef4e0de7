"""What clients see of a lost primary. The new primary is the same instance at another address."""

import asyncio
import contextlib

import psycopg
import pytest

from tenantshift.gateway.interface import get_boot_time
from tenantshift.verification.polling import wait_until
from tests.postgres.gateway.data.test_transfers import (
    PID_QUERY,
    READ_USER,
    SET_USER,
    connect_session,
    create_function,
)
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.data_plane import (
    SYNC,
    build_execution,
    build_parse,
    build_request,
    build_statement,
)

BLOCKED_QUERY = "SELECT pg_advisory_xact_lock(7)"


@pytest.fixture
def proxy(start_proxy):
    proxy = start_proxy()
    proxy.lease.expiry, proxy.control.has_quorum = get_boot_time() + 3600, False
    return proxy


def call_in_loop(proxy, function):
    async def call_function():
        return function(*proxy.proxy._sessions)

    return asyncio.run_coroutine_threadsafe(call_function(), proxy._loop).result()


def wait_until_saved(proxy):
    """Also prevents later reads, so that only the statements' text can show a change."""

    def is_saved(session):
        if result := session.backend and session.state.is_saved(session.backend):
            session.state.start_save = lambda *_: False
        return result

    wait_until(lambda: call_in_loop(proxy, is_saved), "the gateway has read the state")


def fail_over_silently(proxy, tenant):
    proxy.change_location(tenant, host="localhost")


def fail_over_after_reset(proxy, tenant):
    call_in_loop(proxy, lambda session: session.backend.transport.abort())
    proxy.wait_for_statistic("backend_counts", {"db-0": 0})
    fail_over_silently(proxy, tenant)


def fail_over_after_shutdown(proxy, tenant):
    terminate_backends(proxy, tenant)
    fail_over_silently(proxy, tenant)


def terminate_backends(proxy, tenant):
    proxy.execute_on_server(
        f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '{tenant}'"
    )
    proxy.wait_for_statistic("backend_counts", {"db-0": 0})


FAILOVERS = [fail_over_silently, fail_over_after_reset, fail_over_after_shutdown]


@pytest.mark.parametrize("fail_over", FAILOVERS)
def test_session_between_transactions_keeps_its_state(proxy, fail_over):
    trigger = create_function("UPDATE note SET id = 1")
    tenant, client = connect_session(proxy, trigger + " SET search_path = public")
    client.execute(f"SET work_mem = '7MB'; SELECT {SET_USER}; PREPARE listed AS SELECT 5")
    wait_until_saved(proxy)
    client.execute("BEGIN; SET LOCAL work_mem = '1MB'; SELECT log_in(''); COMMIT")
    client.execute("SELECT set_config('app.other', %s, true)", ["value"])
    pid = client.execute(PID_QUERY, prepare=True).fetchone()

    fail_over(proxy, tenant)

    assert client.execute(PID_QUERY, prepare=True).fetchone() != pid
    queries = "SHOW work_mem", READ_USER, "EXECUTE listed"
    assert [fetch_value(client, query) for query in queries] == ["7MB", "42", 5]


@pytest.mark.xfail(reason="W23", raises=AssertionError, strict=True)
def test_setting_that_a_view_has_changed_is_not_lost(proxy):
    tenant, client = connect_session(proxy, "CREATE VIEW options AS TABLE pg_settings")
    wait_until_saved(proxy)
    client.execute("UPDATE options SET setting = '7777' WHERE name = 'work_mem'")
    fail_over_silently(proxy, tenant)
    with contextlib.suppress(psycopg.errors.AdminShutdown):
        assert fetch_value(client, "SHOW work_mem") == "7777kB"


def test_statement_during_the_promotion_is_held(proxy, executor):
    tenant, client = connect_session(proxy)
    wait_until_saved(proxy)
    terminate_backends(proxy, tenant)
    result = executor.submit(fetch_value, client, "SELECT 1")
    proxy.wait_for_statistic("waiting_client_count", 1)
    fail_over_silently(proxy, tenant)
    assert result.result() == 1


def test_terminated_backend_ends_its_session_if_the_primary_still_commits(proxy):
    tenant, client = connect_session(proxy)
    wait_until_saved(proxy)
    terminate_backends(proxy, tenant)
    proxy.control.has_quorum = True
    with pytest.raises(psycopg.errors.AdminShutdown, match="administrator command"):
        client.execute("SELECT")


@pytest.mark.parametrize(
    "statement",
    [
        "SET work_mem = '7MB'",
        f"SELECT {SET_USER}",
        "SELECT pg_advisory_lock(1)",
        "SELECT 1 INTO TEMP draft",
        "LISTEN jobs",
        "SELECT log_in('')",
    ],
)
def test_session_whose_state_has_changed_since_the_last_read_ends(proxy, statement):
    tenant, client = connect_session(proxy)
    wait_until_saved(proxy)
    if "log_in" in statement:  # Only the new primary shows this function to the gateway.
        proxy.execute_on_server(create_function("SET work_mem = '7MB'"), database=tenant)
    client.execute(statement)
    fail_over_silently(proxy, tenant)
    with pytest.raises(psycopg.errors.AdminShutdown):
        client.execute("SELECT")


def test_prepared_statement_that_changes_the_state_again_ends_the_session(proxy):
    tenant, client = connect_session(proxy)
    query = "SELECT set_config('app.user_id', %s, false)"
    client.execute(query, ["1"], prepare=True)
    wait_until_saved(proxy)
    client.execute(query, ["2"], prepare=True)
    fail_over_silently(proxy, tenant)
    with pytest.raises(psycopg.errors.AdminShutdown):
        client.execute(READ_USER)


def test_idle_session_survives_although_the_code_can_change_it(proxy):
    tenant, client = connect_session(proxy, create_function(f"PERFORM {SET_USER}"))
    client.execute("SELECT log_in('')")
    wait_until_saved(proxy)
    fail_over_silently(proxy, tenant)
    assert fetch_value(client, READ_USER) == "42"


BEGIN, BLOCKED = build_request("Q", "BEGIN"), build_request("Q", BLOCKED_QUERY)
IN_FLIGHT_CASES = {
    "idle in a transaction": ([BEGIN], b"", "40001"),
    "statement in a transaction": ([BEGIN], BLOCKED, "40001"),
    "pipelined begin": ([], build_statement("BEGIN") + build_statement(BLOCKED_QUERY), "40001"),
    "autocommit": ([], BLOCKED, "08006"),
    "commit in the text": ([BEGIN], build_request("Q", f"{BLOCKED_QUERY};/**/END"), "08006"),
    "pipelined commit": ([BEGIN], BLOCKED + build_request("Q", "COMMIT"), "08006"),
    "prepared commit": (
        [build_parse("COMMIT", "finish") + SYNC, BEGIN],
        build_statement(BLOCKED_QUERY) + build_execution("finish") + SYNC,
        "08006",
    ),
    "bound commit": (
        [BEGIN, build_parse("COMMIT") + build_request("B", "finish", "", bytes(6)) + SYNC],
        build_statement(BLOCKED_QUERY) + build_request("E", "finish", bytes(4)) + SYNC,
        "08006",
    ),
}


@pytest.mark.parametrize("case", IN_FLIGHT_CASES)
@pytest.mark.parametrize("fail_over", FAILOVERS)
def test_error_invites_a_retry_only_if_no_commit_was_sent(proxy, pool_mode, fail_over, case):
    answered, unanswered, expected = IN_FLIGHT_CASES[case]
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect_wire_client(tenant)
    for messages in answered:
        client.send_messages(messages)
        client.read_until()
    with proxy.instance.connect(tenant) as blocker:
        blocker.execute("SELECT pg_advisory_lock(7)")
        client.send_messages(unanswered)
        proxy.wait_for_event(tenant, "advisory", 1 if unanswered else 0)

        fail_over(proxy, tenant)

    if fail_over is fail_over_after_shutdown and expected == "40001":
        expected = "57P01"  # PostgreSQL's own error is correct then.
    assert client.read_until("E").endswith(f"E({expected})")
