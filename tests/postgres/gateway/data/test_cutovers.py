"""Pauses, new targets, leases and shutdown of the data plane."""

import contextlib
import dataclasses
import math
import threading
import time

import psycopg
import pytest

from tenantshift.gateway.data import session
from tenantshift.gateway.interface import Rejection, get_boot_time
from tenantshift.protocol.gateways import PoolMode
from tests.postgres.support.connections import fetch_value
from tests.postgres.support.data_plane import PASSWORD, SYNC, build_request, build_statement

INSERT = "INSERT INTO note VALUES (1)"
COUNT_QUERY = "SELECT count(*) FROM note"


def move_tenant(proxy, tenant, **changes):
    """Switches to an empty database, which has no table `note`."""
    proxy.execute_on_server(f"CREATE DATABASE {tenant}_copy OWNER {tenant}")
    proxy.change_location(tenant, database=f"{tenant}_copy", epoch=2, **changes)
    proxy.call("resume_tenant", tenant)


def test_pause_holds_only_the_new_transactions_of_its_tenant(proxy, executor, pool_mode):
    tenant, other_tenant = proxy.create_tenant(pool_mode), proxy.create_tenant(pool_mode)
    writer, held = proxy.connect(tenant), proxy.connect(tenant)
    with writer.transaction():
        assert not proxy.call("pause_tenant", tenant, 0.01)
        writer.execute(INSERT)
    assert proxy.call("pause_tenant", tenant, 60)

    write, login = executor.submit(held.execute, INSERT), executor.submit(proxy.connect, tenant)
    proxy.wait_for_statistic("waiting_client_count", 2)
    assert fetch_value(proxy.connect(other_tenant), "SELECT 1") == 1
    assert proxy.fetch_from_server(COUNT_QUERY, tenant) == 1

    proxy.call("resume_tenant", tenant)
    write.result()
    assert fetch_value(login.result(), COUNT_QUERY) == 2


def test_pause_stops_a_pipeline_between_two_transactions(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client, holder = proxy.connect_wire_client(tenant), proxy.connect(tenant)
    with holder.transaction():
        holder.execute("LOCK note")
        client.send_messages(build_statement("BEGIN"), build_statement(INSERT), SYNC)
        proxy.wait_for_event(tenant, "relation")
        assert not proxy.call("pause_tenant", tenant, 0.01)
        client.send_messages(*(build_statement(q) + SYNC for q in (INSERT, "COMMIT", INSERT)))
    assert [client.read_until() for _ in range(3)] == ["12C12CZ", "12CZ", "12CZ"]
    assert proxy.call("pause_tenant", tenant, 60)
    assert proxy.fetch_from_server(COUNT_QUERY, tenant) == 2
    proxy.call("resume_tenant", tenant)
    assert client.read_until() == "12CZ"


def test_query_that_a_failed_batch_skips_holds_no_pause(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect_wire_client(tenant)
    client.send_messages(build_statement("invalid"), build_request("Q", "SELECT"), SYNC)
    assert client.read_until() == "E(42601)Z"
    assert proxy.call("pause_tenant", tenant, 1)


def test_lock_holder_runs_one_transaction_for_each_admission(proxy):
    tenant = proxy.create_tenant("session")
    client = proxy.connect_wire_client(tenant)
    pid = proxy.fetch_from_server(f"SELECT pid FROM pg_stat_activity WHERE usename = '{tenant}'")
    assert proxy.call("pause_tenant", tenant, 60, [pid])
    client.send_messages(build_request("Q", INSERT) * 3)
    for expected_count in range(3):
        proxy.wait_for_statistic("waiting_client_count", 1)
        assert proxy.fetch_from_server(COUNT_QUERY, tenant) == expected_count
        assert proxy.call("pause_tenant", tenant, 60, [pid])


def test_pause_lets_a_transaction_use_its_second_connection(proxy, executor, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    first, second = proxy.connect(tenant), proxy.connect(tenant)
    with first.transaction():
        assert not proxy.call("pause_tenant", tenant, 0.01)
        pause = proxy.start_call("pause_tenant", tenant, 60)
        with second.transaction():
            second.execute(INSERT)
    assert pause.result()


def test_pause_waits_for_the_second_phase_of_a_commit(proxy, monkeypatch, pool_mode):
    monkeypatch.setattr(session, "TWO_PHASE_COMMIT_SECONDS", 60)
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect(tenant)
    client.execute(f"BEGIN; {INSERT}; PREPARE TRANSACTION '{tenant}'")
    assert not proxy.call("pause_tenant", tenant, 0.01)
    pause = proxy.start_call("pause_tenant", tenant, 60)
    client.execute(f"COMMIT PREPARED '{tenant}'")
    assert pause.result()


def test_stateless_client_continues_on_the_new_copy(proxy, executor):
    tenant, query = proxy.create_tenant(), "SELECT current_database()"
    client = proxy.connect(tenant, prepare_threshold=0)
    assert fetch_value(client, query) == tenant
    assert proxy.call("pause_tenant", tenant, 60)
    result = executor.submit(fetch_value, client, query)
    proxy.wait_for_statistic("waiting_client_count", 1)
    move_tenant(proxy, tenant)
    assert result.result() == f"{tenant}_copy"


@pytest.mark.parametrize("case", ["session", "new mode", "types", "rejection", "password"])
def test_client_that_cannot_continue_gets_an_error(proxy, case):
    tenant = proxy.create_tenant("session" if case == "session" else "transaction")
    client = proxy.connect_wire_client(tenant)
    if case == "new mode":
        target = dataclasses.replace(proxy.control.targets[tenant], pool_mode=PoolMode.SESSION)
        proxy.call("set_target", target)
        client.send_messages(build_request("Q", "SET work_mem = '5MB'"))
        assert client.read_until() == "CZ"
    elif case == "rejection":
        proxy.control.admission_changes = {"rejection": Rejection("28000", "no rule")}
    elif case == "password":
        proxy.execute_on_server(f"ALTER ROLE {tenant} PASSWORD 'other'")
    move_tenant(proxy, tenant, types_epoch=2 if case == "types" else 1)
    client.send_messages(build_request("Q", "SELECT"))
    assert client.read_until() == ("E(28000)" if case == "rejection" else "E(57P01)")


def test_changed_type_oids_end_only_that_tenants_clients(proxy, executor):
    """Logins are in progress throughout, and none fails."""
    tenant, other, is_finished = proxy.create_tenant(), proxy.create_tenant(), threading.Event()

    def log_in_repeatedly():
        while not is_finished.is_set():
            with proxy.connect(tenant) as connection, contextlib.suppress(psycopg.OperationalError):
                assert fetch_value(connection, "SELECT current_database()") == tenant

    unaffected = proxy.connect(other)
    logins = [executor.submit(log_in_repeatedly) for _ in range(3)]
    try:
        for epoch in range(2, 12):
            client, types_epoch = proxy.connect(tenant), epoch - epoch % 2
            assert proxy.call("pause_tenant", tenant, 60)
            proxy.change_location(tenant, epoch=epoch, types_epoch=types_epoch)
            proxy.call("resume_tenant", tenant)
            is_ended = types_epoch == epoch
            with pytest.raises(psycopg.OperationalError) if is_ended else contextlib.nullcontext():
                client.execute("SELECT")
            assert fetch_value(unaffected, "SELECT current_database()") == other
    finally:
        is_finished.set()
    for login in logins:
        login.result()


def test_client_outlasts_another_hash_of_the_stored_password(proxy):
    proxy.control.admission_changes = {"stored_password": PASSWORD}
    tenant = proxy.create_tenant()
    client = proxy.connect(tenant)
    proxy.execute_on_server(f"ALTER ROLE {tenant} PASSWORD '{PASSWORD}'")
    move_tenant(proxy, tenant)
    assert fetch_value(client, "SELECT current_database()") == f"{tenant}_copy"


@pytest.mark.parametrize(
    "query", ["SELECT * FROM note", "SELECT attname FROM pg_attribute WHERE attrelid = {}"]
)
def test_table_oid_from_before_a_move_ends_only_the_clients_that_saw_it(proxy, query):
    """The new epoch has the same database, so the table's OID is one of the former copy."""
    tenant = proxy.create_tenant()
    client, other = proxy.connect(tenant), proxy.connect(tenant)
    query = query.format(client.execute("SELECT * FROM note").pgresult.ftable(0))
    client.execute(query)
    proxy.change_location(tenant, epoch=2)
    client.execute("CREATE TABLE draft (id int); SELECT * FROM draft")
    other.execute(query)
    with pytest.raises(psycopg.OperationalError, match="named another table"):
        client.execute(query)


@pytest.mark.parametrize("is_superseded", [False, True])
def test_reply_after_the_end_of_the_lease_is_held(proxy, executor, pool_mode, is_superseded):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect(tenant)
    with proxy.instance.connect(tenant) as holder, holder.transaction():
        holder.execute("LOCK note")
        read = executor.submit(fetch_value, client, COUNT_QUERY)
        proxy.wait_for_event(tenant, "relation")
        proxy.lease.expiry = get_boot_time()
    proxy.wait_for_event(tenant, "ClientRead")
    time.sleep(0.2)
    if is_superseded:
        proxy.change_location(tenant, host="localhost")
        assert isinstance(read.exception(), psycopg.OperationalError)
    else:
        assert not read.done()
        proxy.lease.expiry = math.inf
        assert read.result() == 0


def test_long_expired_lease_ends_transactions_and_holds_new_ones(proxy, executor, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    busy, idle = proxy.connect(tenant), proxy.connect(tenant)
    query = executor.submit(busy.execute, "SELECT pg_sleep(600)")
    proxy.wait_for_event(tenant, "PgSleep")
    proxy.lease.expiry = 0
    assert isinstance(query.exception(), psycopg.errors.ConnectionFailure)

    write = executor.submit(idle.execute, INSERT)
    proxy.wait_for_statistic("waiting_client_count", 1)
    assert proxy.fetch_from_server(COUNT_QUERY, tenant) == 0
    proxy.lease.expiry = math.inf
    assert write.result().rowcount == 1


def test_removed_tenant_has_no_backend(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    client = proxy.connect(tenant)
    proxy.call("remove_tenant", tenant)
    query = f"SELECT count(*) FROM pg_stat_activity WHERE usename = '{tenant}'"
    assert proxy.fetch_from_server(query) == 0
    with pytest.raises(psycopg.OperationalError):
        client.execute("SELECT")


def test_shutdown_lets_an_open_transaction_commit(proxy, pool_mode):
    tenant = proxy.create_tenant(pool_mode)
    writer, idle = proxy.connect(tenant), proxy.connect_wire_client(tenant)
    with writer.transaction():
        shutdown = proxy.start_call("stop_serving", 60)
        assert idle.read_until() == "E(57P01)"
        writer.execute(INSERT)
    shutdown.result()
    assert proxy.fetch_from_server(COUNT_QUERY, tenant) == 1
