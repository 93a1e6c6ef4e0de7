"""Resets, limits, queues and prepared statements of the data plane's pools."""

import struct
import time

import psycopg
import pytest

from tenantshift.gateway.data import backend_login, session, statements
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.data_plane import (
    SYNC,
    TIMEOUT_SECONDS,
    build_execution,
    build_parse,
    build_request,
)

CREATE_STATE = """
SELECT set_config('app.user_id', '7', false), pg_advisory_lock(1), setseed(0);
SET work_mem = '5MB'; CREATE TEMPORARY TABLE draft (); PREPARE plan AS SELECT; LISTEN jobs;
DECLARE rows CURSOR WITH HOLD FOR SELECT
"""
COUNT_STATE = """
SELECT (current_setting('app.user_id') = '7')::int + (current_setting('work_mem') = '5MB')::int
    + (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory')
    + (to_regclass('draft') IS NOT NULL)::int + (SELECT count(*) FROM pg_prepared_statements)
    + (SELECT count(*) FROM pg_listening_channels()) + (SELECT count(*) FROM pg_cursors)
"""
PID_QUERY = "SELECT pg_backend_pid()"


@pytest.fixture
def proxy(start_proxy):
    """All clients of a tenant share one backend."""
    return start_proxy(pool_size=1)


def test_next_client_of_a_backend_sees_no_state(proxy):
    tenant = proxy.create_tenant()
    first = proxy.connect(tenant)
    seeded_value = fetch_value(first, "SELECT random() FROM setseed(0)")
    first.execute(CREATE_STATE)
    assert fetch_value(first, COUNT_STATE) == 7
    pid = fetch_value(first, PID_QUERY)

    second = proxy.connect(tenant)

    assert (fetch_value(second, PID_QUERY), fetch_value(second, COUNT_STATE)) == (pid, 0)
    assert fetch_value(second, "SELECT random()") != seeded_value


def test_session_gets_a_new_backend(proxy):
    """A reset would leave the custom setting defined, and `temp_buffers` fixed."""
    tenant = proxy.create_tenant("session")
    with proxy.connect(tenant) as first:
        first.execute("SET app.user_id = 7; CREATE TEMPORARY TABLE draft AS SELECT 1")
    second = proxy.connect(tenant, application_name="web")
    second.execute("SET temp_buffers = '64MB'; RESET ALL")
    assert fetch_value(second, "SELECT current_setting('app.user_id', true)") is None
    assert fetch_value(second, "SHOW application_name") == "web"


def test_client_sets_temp_buffers_after_another_has_used_a_temporary_table(proxy):
    tenant = proxy.create_tenant("transaction")
    first, second = proxy.connect(tenant), proxy.connect(tenant)
    first.execute("CREATE TEMPORARY TABLE draft ON COMMIT DROP AS SELECT 1")
    with second.transaction():
        second.execute("SET temp_buffers = '64MB'")
        assert fetch_value(second, "SHOW temp_buffers") == "64MB"


def test_disconnection_releases_advisory_locks(proxy, pool_mode):
    client = proxy.connect(proxy.create_tenant(pool_mode))
    client.execute("SELECT pg_advisory_lock(1)")
    client.close()
    query = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"
    wait_until(lambda: proxy.fetch_from_server(query) == 0, "the lock is released")


def test_clients_keep_their_backends_while_the_pool_suffices(start_proxy):
    proxy = start_proxy()
    tenant = proxy.create_tenant()
    first, second = proxy.connect(tenant), proxy.connect(tenant)
    with first.transaction():
        second.execute("SELECT")
    reset_count = proxy.call("get_statistics").reset_count
    for client in (first, second) * 10:
        client.execute("SELECT")
    assert proxy.call("get_statistics").reset_count == reset_count


@pytest.mark.parametrize("does_login_succeed", [True, False])
def test_client_takes_a_backend_that_is_released_during_its_login(
    start_proxy, executor, monkeypatch, does_login_succeed
):
    monkeypatch.setattr(backend_login, "CONNECT_TIMEOUT_SECONDS", 2 * TIMEOUT_SECONDS)
    proxy = start_proxy(pool_size=2)
    tenant = proxy.create_tenant()
    first, second = proxy.connect(tenant), proxy.connect(tenant)
    with proxy.instance.connect(tenant) as blocker, blocker.transaction():
        first.execute("BEGIN")
        pid = fetch_value(first, PID_QUERY)
        first.execute("SET app.user_id = 7")
        proxy.wait_for_statistic("opened_backend_count", 1)
        blocker.execute("LOCK pg_db_role_setting")  # Each login reads it.
        query = "SELECT pg_backend_pid(), current_setting('app.user_id', true)"
        reply = executor.submit(lambda: second.execute(query).fetchone())
        waiters = "SELECT min(pid) FROM pg_locks WHERE NOT granted"
        login_pid = wait_until(lambda: fetch_value(blocker, waiters), "the login waits")
        first.execute("COMMIT")

        assert reply.result(TIMEOUT_SECONDS) == (pid, "")
        if not does_login_succeed:
            blocker.execute(f"SELECT pg_terminate_backend({login_pid})")

    proxy.wait_for_statistic("idle_backend_counts", {"db-0": 1 + does_login_succeed})
    proxy.wait_for_statistic("backend_counts", {"db-0": 1 + does_login_succeed})


def test_reported_settings_follow_their_client(proxy):
    tenant = proxy.create_tenant()
    first, second = proxy.connect(tenant), proxy.connect(tenant)
    default_zone = fetch_value(second, "SHOW TimeZone")
    first.execute("SET TIME ZONE 'Asia/Tokyo'; SET DateStyle = 'SQL, DMY'; SET NAMES 'LATIN1'")
    assert fetch_value(second, "SHOW TimeZone") == default_zone
    query = "SELECT timestamptz '2000-01-02 00:00+0' || chr(228)"
    assert fetch_value(first, query) == "02/01/2000 09:00:00 JSTä"


def test_prepared_statements_of_one_name_stay_with_their_clients(proxy):
    tenant = proxy.create_tenant()
    clients = [proxy.connect(tenant, prepare_threshold=0) for _ in range(2)]
    for client in clients:
        client.prepared_max = 2  # psycopg deallocates the others.
    for number in [0, 1, 0, 1, 2, 3, 0, 3, 2]:
        for index, client in enumerate(clients):
            assert fetch_value(client, f"SELECT {10 * index + number}") == 10 * index + number


@pytest.mark.parametrize("name", ["", "named"])
def test_statement_is_described_and_executed_on_a_reset_backend(proxy, name):
    tenant = proxy.create_tenant()
    client, other = proxy.connect_wire_client(tenant), proxy.connect(tenant)
    for messages, expected in [
        (build_parse("SELECT 1", name), "1Z"),
        (build_request("D", b"S", name), "tTZ"),
        (build_execution(name) * 2, "2DC2DCZ"),
        (build_request("C", b"S", name), "3Z"),
        (build_execution(name), "E(26000)Z"),
    ]:
        client.send_messages(messages, SYNC)
        assert client.read_until() == expected
        other.execute("SELECT")


@pytest.mark.parametrize("query", ["DEALLOCATE named", 'deallocate prepare "named"', "DISCARD ALL"])
def test_statement_is_deallocated_on_a_reset_backend(proxy, query):
    tenant = proxy.create_tenant()
    client, other = proxy.connect_wire_client(tenant), proxy.connect(tenant)
    for messages, expected in [
        (build_parse("SELECT 1", "named") + SYNC, "1Z"),
        (build_request("Q", query), "CZ"),
        (build_execution("named") + SYNC, "E(26000)Z"),
    ]:
        client.send_messages(messages)
        assert client.read_until() == expected
        other.execute("SELECT")


def test_simple_query_destroys_the_unnamed_statement(proxy):
    tenant = proxy.create_tenant()
    client, other = proxy.connect_wire_client(tenant), proxy.connect(tenant)
    for messages, expected in [
        (build_parse("SELECT 1") + SYNC, "1Z"),
        (build_request("Q", ""), "IZ"),
        (build_execution() + SYNC, "E(26000)Z"),
    ]:
        client.send_messages(messages)
        assert client.read_until() == expected
        other.execute("SELECT")


def test_error_in_one_batch_loses_no_statement_of_the_next(proxy):
    tenant = proxy.create_tenant()
    client, other = proxy.connect_wire_client(tenant), proxy.connect(tenant)
    client.send_messages(build_parse("SELECT 1", "good"), build_parse("invalid", "bad"), SYNC)
    assert client.read_until() == "1E(42601)Z"
    other.execute("SELECT")
    client.send_messages(
        build_execution("bad"), build_execution("good"), SYNC, build_execution("good"), SYNC
    )
    assert (client.read_until(), client.read_until()) == ("E(26000)Z", "2DCZ")


def test_client_whose_statements_exceed_the_limit_keeps_its_backend(start_proxy, monkeypatch):
    monkeypatch.setattr(statements, "MAX_TOTAL_BYTES", 1000)
    proxy = start_proxy()
    tenant, query = proxy.create_tenant(), f"SELECT pg_backend_pid() -- {'x' * 1000}"
    client = proxy.connect(tenant, prepare_threshold=0)
    pid = fetch_value(client, query)
    assert fetch_value(proxy.connect(tenant), PID_QUERY) != pid
    assert fetch_value(client, query) == pid


def test_tenants_share_the_budget_of_their_server(start_proxy, executor):
    proxy = start_proxy(max_server_connections=3)
    tenants = [proxy.create_tenant() for _ in range(5)]
    query = f"SELECT count(*) FROM pg_stat_activity WHERE usename = ANY (ARRAY{tenants})"

    def count_backends(tenant):
        client = proxy.connect(tenant)
        return max(fetch_value(client, query) for _ in range(20))

    assert max(executor.map(count_backends, tenants * 3)) == 3


def test_busy_tenant_does_not_starve_another(start_proxy, executor):
    proxy = start_proxy(max_server_connections=1)
    busy_tenant, other_tenant = proxy.create_tenant(), proxy.create_tenant()
    clients, logins = [proxy.connect(busy_tenant) for _ in range(4)], []

    def run_queries(client):
        while not (logins and logins[0].done()):
            client.execute("SELECT pg_sleep(0.01)")

    workers = [executor.submit(run_queries, client) for client in clients]
    proxy.wait_for_statistic("waiting_client_count", 3)
    logins.append(executor.submit(proxy.connect, other_tenant))
    logins[0].result(timeout=60)
    for worker in workers:
        worker.result()


def test_clients_queue_at_the_servers_own_limit(start_proxy, executor):
    proxy = start_proxy()
    tenant = proxy.create_tenant()
    first, second = proxy.connect(tenant), proxy.connect(tenant)
    proxy.execute_on_server(f"ALTER DATABASE {tenant} CONNECTION LIMIT 1")
    with first.transaction():
        query = executor.submit(fetch_value, second, "SELECT 1")
        log_file = proxy.instance.data_directory / "log"
        message = f'too many connections for database "{tenant}"'
        wait_until(lambda: message in log_file.read_text(), "the server has refused a login")
    assert query.result() == 1


def test_queue_timeout_ends_only_the_waiting_client(start_proxy):
    proxy = start_proxy(pool_size=1, queue_timeout_s=3)
    tenant = proxy.create_tenant()
    first, second = proxy.connect(tenant), proxy.connect(tenant)
    with first.transaction(), pytest.raises(psycopg.OperationalError, match="queue_timeout_s=3"):
        second.execute("INSERT INTO note VALUES (1)")
    assert fetch_value(first, "SELECT count(*) FROM note") == 0


def test_idle_backend_is_closed(start_proxy):
    proxy = start_proxy(idle_backend_timeout_s=0.1)
    tenant = proxy.create_tenant()
    client = proxy.connect(tenant)
    proxy.wait_for_statistic("backend_counts", {"db-0": 0})
    assert fetch_value(client, "SELECT 1") == 1
    client.close()
    wait_until(lambda: not proxy.call("has_connections", tenant), "it has no connection")


def test_client_outlasts_its_terminated_idle_backend(proxy):
    client = proxy.connect(proxy.create_tenant())
    proxy.execute_on_server(f"SELECT pg_terminate_backend({fetch_value(client, PID_QUERY)})")
    proxy.wait_for_statistic("backend_counts", {"db-0": 0})
    assert fetch_value(client, "SELECT 1") == 1


def test_abandoned_statement_counts_toward_the_limit_until_its_timeout(proxy, monkeypatch):
    monkeypatch.setattr(session, "ABANDONED_STATEMENT_SECONDS", 1)
    tenant = proxy.create_tenant()
    client, other = proxy.connect(tenant), proxy.connect(tenant)
    client.pgconn.send_query(b"SELECT pg_sleep(600)")
    proxy.wait_for_event(tenant, "PgSleep")
    start_time = time.monotonic()
    client.close()
    other.execute("SELECT")
    assert time.monotonic() - start_time > 0.99
    proxy.wait_for_event(tenant, "PgSleep", expected_count=0)


def test_replayed_statement_keeps_the_types_that_its_client_was_told(proxy):
    """A driver such as asyncpg encodes and decodes values by a statement's first description."""
    tenant = proxy.create_tenant()
    client, other = proxy.connect_wire_client(tenant), proxy.connect(tenant)
    for name, query in (("write", "INSERT INTO note VALUES ($1)"), ("read", "TABLE note")):
        client.send_messages(build_parse(query, name), build_request("D", b"S", name))
    client.send_messages(SYNC)
    assert client.read_until() == "1tn1tTZ"
    other.execute("ALTER TABLE note ALTER id TYPE real")

    binary_seven = struct.pack("!hhhiih", 1, 1, 1, 4, 7, 0)
    execution = build_request("B", "", "write", binary_seven) + build_request("E", "", bytes(4))
    client.send_messages(execution, SYNC)
    assert client.read_until() == "2CZ"
    assert fetch_value(other, "TABLE note") == 7
    client.send_messages(build_execution("read"), SYNC)
    assert client.read_until() == "E(0A000)Z"


@pytest.mark.parametrize("change", ["ALTER id TYPE real", "RENAME id TO other"])
def test_changed_result_fails_a_statement_that_its_client_never_described(proxy, change):
    """pgjdbc describes only the first portal."""
    tenant = proxy.create_tenant()
    client, other = proxy.connect_wire_client(tenant), proxy.connect(tenant)
    client.send_messages(build_parse("TABLE note", "read"), build_execution("read"), SYNC)
    assert client.read_until() == "12CZ"
    other.execute(f"ALTER TABLE note {change}")
    client.send_messages(build_execution("read"), SYNC)
    assert client.read_until() == "E(0A000)Z"
