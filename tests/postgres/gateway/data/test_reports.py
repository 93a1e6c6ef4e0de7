"""What a gateway holds before a cutover: the next reports and takers of locks, and nothing else."""

import contextlib

import psycopg
import pytest

from tenantshift.gateway.data import reports
from tenantshift.gateway.data import tenant as tenant_module
from tenantshift.protocol.gateways import PrepareSessions
from tenantshift.protocol.types import CopyId
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.data_plane import SYNC, build_statement

REPORT = "SELECT count(*) + {} FROM note"
UNKNOWN_PID = 1


@pytest.fixture(autouse=True)
def long_hold(monkeypatch):
    monkeypatch.setattr(tenant_module, "REPORT_HOLD_SECONDS", 600)


def prepare_pause(proxy, tenant, report_pids=(), lock_holder_pids=None, query=""):
    request = PrepareSessions(
        CopyId(tenant, 1), dict.fromkeys(report_pids, query), lock_holder_pids
    )
    return proxy.call("prepare_pause", request)


def find_transaction_pid(proxy, tenant):
    condition = f"usename = '{tenant}' AND xact_start IS NOT NULL"
    return proxy.fetch_from_server(f"SELECT pid FROM pg_stat_activity WHERE {condition}")


def run_report(proxy, tenant, client, *statements, begin="BEGIN"):
    """The source names the transaction as a report after its first statement."""
    prepare_pause(proxy, tenant, [UNKNOWN_PID])
    client.execute(begin)
    client.execute(statements[0])
    assert prepare_pause(proxy, tenant, [find_transaction_pid(proxy, tenant)])
    for statement in (*statements[1:], "COMMIT"):
        client.execute(statement)


@pytest.mark.parametrize("is_in_block", [False, True])
def test_only_the_next_report_is_held(proxy, executor, pool_mode, is_in_block):
    tenant = proxy.create_tenant(pool_mode)
    first, second = proxy.connect(tenant), proxy.connect(tenant)
    run_report(proxy, tenant, first, REPORT.format(0))

    def run_next_report():
        with second.transaction() if is_in_block else contextlib.nullcontext():
            return fetch_value(second, REPORT.format("%s"), 10)

    report = executor.submit(run_next_report)
    proxy.wait_for_statistic("waiting_client_count", 1)
    first.execute("INSERT INTO note VALUES (1)")
    assert fetch_value(first, "SELECT max(id) FROM note") == 1
    assert not prepare_pause(proxy, tenant)
    assert not report.done()
    proxy.transfer_sessions(tenant)
    assert report.result() == 11


def test_held_report_continues_in_the_transaction_that_its_client_began(proxy, executor, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect(tenant)
    run_report(proxy, tenant, client, REPORT.format(0))
    client.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL app.user_id = 'a;b'")
    client.execute("SELECT set_config('work_mem', '5MB', true)")
    report = executor.submit(client.execute, REPORT.format(1))
    proxy.wait_for_statistic("waiting_client_count", 1)
    proxy.transfer_sessions(tenant)
    report.result()
    names = ("transaction_isolation", "app.user_id", "work_mem")
    assert [fetch_value(client, f"SHOW {name}") for name in names] == ["serializable", "a;b", "5MB"]
    client.execute("INSERT INTO note VALUES (1); ROLLBACK")
    assert fetch_value(client, REPORT.format(0)) == 0


def test_slow_query_of_a_report_that_began_before_the_hold_is_recognized(proxy, executor):
    tenant = proxy.create_tenant("session")
    first, second = proxy.connect(tenant), proxy.connect(tenant)
    with first.transaction():
        assert prepare_pause(proxy, tenant, [first.info.backend_pid], query=REPORT.format(0))
    report = executor.submit(fetch_value, second, REPORT.format(1))
    proxy.wait_for_statistic("waiting_client_count", 1)
    proxy.transfer_sessions(tenant)
    assert report.result() == 1


def test_report_is_held_with_the_begin_of_its_batch(proxy):
    """pgjdbc sends both together."""
    tenant = proxy.create_tenant("session")
    run_report(proxy, tenant, proxy.connect(tenant), REPORT.format(0))
    client = proxy.connect_wire_client(tenant)
    client.send_messages(build_statement("BEGIN"), build_statement(REPORT.format(1)), SYNC)
    proxy.wait_for_statistic("waiting_client_count", 1)
    proxy.transfer_sessions(tenant)
    assert client.read_until() == "12C12DCZ"


def test_statement_that_has_also_started_a_write_is_not_held(proxy):
    tenant = proxy.create_tenant("session")
    client = proxy.connect(tenant)
    run_report(proxy, tenant, client, REPORT.format(0), "INSERT INTO note VALUES (1)")
    assert fetch_value(client, REPORT.format(1)) == 2


def test_transaction_that_has_written_is_not_held_at_a_reports_statement(proxy):
    tenant = proxy.create_tenant("session")
    client = proxy.connect(tenant)
    run_report(proxy, tenant, client, REPORT.format(0))
    with client.transaction():
        client.execute("INSERT INTO note VALUES (1)")
        assert fetch_value(client, REPORT.format(0)) == 1


def test_unknown_queries_of_an_application_with_varied_reports_are_held(proxy, executor):
    tenant = proxy.create_tenant("session")
    first, second = (proxy.connect(tenant, application_name="analyst") for _ in range(2))
    for query in ("SELECT min(id) FROM note", "SELECT max(id) FROM note"):
        run_report(proxy, tenant, first, query, begin="BEGIN READ ONLY")
    report = executor.submit(fetch_value, second, REPORT.format(0))
    proxy.wait_for_statistic("waiting_client_count", 1)
    first.execute("INSERT INTO note VALUES (1)")
    assert fetch_value(proxy.connect(tenant), "SELECT sum(id) FROM note") == 1
    proxy.transfer_sessions(tenant)
    assert report.result() == 1


@pytest.mark.parametrize(
    ("module", "limit"), [(reports, "MAX_REPORT_SECONDS"), (tenant_module, "REPORT_HOLD_SECONDS")]
)
def test_held_report_runs_if_no_cutover_comes(proxy, executor, monkeypatch, module, limit):
    tenant = proxy.create_tenant("session")
    client = proxy.connect(tenant)
    run_report(proxy, tenant, client, REPORT.format(0))
    client.execute("BEGIN")
    report = executor.submit(fetch_value, client, REPORT.format(1))
    proxy.wait_for_statistic("waiting_client_count", 1)
    monkeypatch.setattr(module, limit, 0)
    prepare_pause(proxy, tenant)
    assert report.result() == 1
    assert client.info.transaction_status == psycopg.pq.TransactionStatus.INTRANS


def test_only_a_holder_takes_advisory_locks_before_an_escalated_cutover(proxy, executor):
    tenant = proxy.create_tenant("session")
    holder, other = proxy.connect(tenant), proxy.connect(tenant)
    holder.execute("SELECT pg_advisory_lock(1)")
    prepare_pause(proxy, tenant, lock_holder_pids=[holder.info.backend_pid])
    other.execute("INSERT INTO note VALUES (1)")
    lock = executor.submit(other.execute, "SELECT pg_advisory_lock(3)")
    proxy.wait_for_statistic("waiting_client_count", 1)
    nested_lock = executor.submit(holder.execute, "SELECT pg_advisory_lock(2)")
    for _ in range(2):  # Only the second list was read after the statement had arrived.
        proxy.wait_for_statistic("waiting_client_count", 2)
        prepare_pause(proxy, tenant, lock_holder_pids=[holder.info.backend_pid])
    nested_lock.result()
    assert not lock.done()
    holder.execute("SELECT pg_advisory_unlock_all()")
    proxy.transfer_sessions(tenant)
    lock.result()


def test_paused_client_resolves_a_prepared_transaction(proxy, executor, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect(tenant)
    preparation = f"BEGIN; INSERT INTO note VALUES (1); PREPARE TRANSACTION '{tenant}'"
    proxy.execute_on_server(f"SET ROLE {tenant}", preparation, database=tenant)
    assert proxy.call("pause_tenant", tenant, 60)
    commit = executor.submit(client.execute, f"COMMIT PREPARED '{tenant}'")
    proxy.wait_for_statistic("waiting_client_count", 1)
    assert proxy.call("pause_tenant", tenant, 60)
    commit.result()
    assert proxy.fetch_from_server("SELECT count(*) FROM note", tenant) == 1
