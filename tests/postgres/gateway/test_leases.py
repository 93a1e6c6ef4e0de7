"""A gateway stops using a primary that has not committed for a lease, whatever else is paused.

Agents serve a promoted standby only a lease after its first commit (test_promotions.py).
"""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from tenantshift.protocol.postgres import PRIMARY_LEASE_SECONDS
from tenantshift.runtime.libpq import abort_connection
from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_unknown_handoffs import kill_processes, list_agents
from tests.postgres.support.asynchronous_servers import run_asynchronous_cluster
from tests.postgres.support.connections import (
    connect_to_instance,
    connect_to_server,
    connect_to_tenant,
    connect_to_url,
    create_postgres_cluster,
    execute_with_timeout,
    fetch_value,
    get_password,
    get_primary_instance,
    list_instances,
    wait_for_standbys,
)
from tests.postgres.support.gateways import (
    GATEWAY,
    pause_processes,
    repeat_action,
    wait_for_problem,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    servers = [{"name": "db-0", "replica_count": 2}, {"name": "db-1"}]
    return create_postgres_cluster(create_shared_cluster, app_server_count=0, servers=servers)


@pytest.fixture
def tenant(cluster):
    cluster.start()
    wait_for_standbys(cluster, "db-0")
    return cluster.create_tenants("db-0", file_count=0)[0]


def pause_standby(cluster):
    """The primary then cannot commit, exactly as after the standby's promotion."""
    (standby,) = set(list_instances(cluster, "db-0")) - {get_primary_instance(cluster, "db-0")}
    return standby.keep_paused()


def is_answered(connection, query="SELECT 1"):
    timer = threading.Timer(1.5, abort_connection, [connection])
    timer.start()
    try:
        connection.execute(query)
    except psycopg.OperationalError:
        return False
    finally:
        timer.cancel()
    return True


def find_fault_targets(cluster, name):
    return {
        "nothing": [],
        "agents": [agent.find_process() for agent in list_agents(cluster, "db-0")],
        "gateway": cluster.get_process(GATEWAY).list_process_tree(),
        "primary": get_primary_instance(cluster, "db-0").list_process_tree(),
    }[name]


@pytest.mark.parametrize(
    ("fault_target", "resumes_before_query"),
    [("nothing", False), ("agents", False), ("gateway", True), ("primary", True)],
)
def test_no_transaction_begins_after_the_lease(cluster, tenant, fault_target, resumes_before_query):
    url, password = cluster.get_tenants()[tenant]["connection_url"], get_password(cluster)

    def is_new_client_answered():
        with (
            contextlib.suppress(psycopg.OperationalError),
            psycopg.connect(url, password=password, connect_timeout=2) as connection,
        ):
            return is_answered(connection)
        return False

    with contextlib.ExitStack() as cleanup:
        idle, busy, chained = (
            cleanup.enter_context(contextlib.closing(connect_to_tenant(cluster, tenant)))
            for _ in range(3)
        )
        busy.execute("BEGIN")
        chained.execute("BEGIN")
        assert is_answered(idle)
        fault_targets = find_fault_targets(cluster, fault_target)
        cleanup.enter_context(pause_standby(cluster))
        expiry_time = time.monotonic() + PRIMARY_LEASE_SECONDS
        pause = cleanup.enter_context(contextlib.ExitStack())
        pause.enter_context(pause_processes(fault_targets))
        time.sleep(expiry_time - time.monotonic())

        with ThreadPoolExecutor() as executor:
            queries = {
                "idle": executor.submit(is_answered, idle),
                "in a transaction": executor.submit(is_answered, busy),
                "chained": executor.submit(is_answered, chained, "COMMIT; SELECT 1"),
                "new": executor.submit(is_new_client_answered),
            }
            if resumes_before_query:  # The queries are already in the sockets.
                time.sleep(0.2)
                pause.close()
        assert [name for name, query in queries.items() if query.result()] == []

    wait_until(is_new_client_answered, "the gateway serves the primary again")


def test_expired_lease_only_delays_idle_clients_of_that_server(cluster, tenant):
    (other,) = cluster.create_tenants("db-1", file_count=0)
    with (
        connect_to_tenant(cluster, tenant) as waiting,
        connect_to_tenant(cluster, other) as unaffected,
        ThreadPoolExecutor() as executor,
    ):
        unaffected.execute("BEGIN")
        with pause_standby(cluster):
            time.sleep(PRIMARY_LEASE_SECONDS)
            assert wait_for_problem(cluster, "gateway_lease_expired")["server"] == "db-0"
            read = executor.submit(fetch_value, waiting, "SELECT 1")
            repeat_action(lambda: unaffected.execute("SELECT"), PRIMARY_LEASE_SECONDS)
            assert not read.done()
        assert read.result() == 1


@pytest.mark.extended
def test_many_open_transactions_get_no_reply_after_the_lease(cluster, tenant):
    names = [f"shop-{index}" for index in range(60)]
    with connect_to_server(cluster, "db-0") as connection:
        for name in names:
            connection.execute(f'CREATE DATABASE "{name}" OWNER tenant_owner')
    cluster.run_json("tenant", "adopt", "--server=db-0", "shop-*")
    tenants, password = cluster.get_tenants(), get_password(cluster)
    urls = [tenants[name]["connection_url"] for name in names]
    gateway = cluster.get_process(GATEWAY).find_process()
    with contextlib.ExitStack() as cleanup:
        connections = [connect_to_url(url, password=password) for url in urls]
        for connection in connections:
            cleanup.callback(connection.close)
            connection.execute("BEGIN")
        with pause_standby(cluster):
            time.sleep(PRIMARY_LEASE_SECONDS)
            assert not any(map(is_answered, connections))
    for url in urls:
        connect_to_url(url, password=password).close()
    assert cluster.get_process(GATEWAY).find_process() == gateway


def test_commit_that_waits_beyond_the_lease_cannot_be_cancelled_into_a_success(cluster, tenant):
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as connection,
        ThreadPoolExecutor() as executor,
    ):
        connection.execute("BEGIN; CREATE TABLE note ()")
        with pause_standby(cluster), connect_to_server(cluster, "db-0") as monitor:
            commit = executor.submit(connection.execute, "COMMIT")
            time.sleep(PRIMARY_LEASE_SECONDS)
            query = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE datname = %s"
            assert monitor.execute(query, [tenant]).fetchall()
            assert isinstance(commit.exception(), psycopg.OperationalError)


def test_cancelled_confirmations_renew_no_lease(cluster, tenant):
    query = (
        "SELECT count(pg_cancel_backend(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    )
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as connection,
        connect_to_server(cluster, "db-0") as monitor,
        pause_standby(cluster),
    ):
        counts = []
        repeat_action(
            lambda: counts.append(fetch_value(monitor, query)), PRIMARY_LEASE_SECONDS, 0.001
        )
        assert sum(counts) > 0
        assert not is_answered(connection)


def test_clients_are_served_without_agents(cluster, tenant):
    url = cluster.get_tenants()[tenant]["connection_url"]
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("BEGIN")
        kill_processes(*list_agents(cluster, "db-0"))
        repeat_action(lambda: connection.execute("SELECT"), 2 * PRIMARY_LEASE_SECONDS)
        with psycopg.connect(url, password=get_password(cluster)) as later_client:
            assert fetch_value(later_client, "SELECT 1") == 1


@pytest.mark.xfail(reason="O9", raises=psycopg.OperationalError, strict=True)
def test_first_login_of_a_tenant_succeeds_without_agents(cluster, tenant):
    url = cluster.get_tenants()[tenant]["connection_url"]
    kill_processes(*list_agents(cluster, "db-0"))
    with psycopg.connect(url, password=get_password(cluster)) as client:
        assert fetch_value(client, "SELECT 1") == 1


def test_clients_of_a_healthy_primary_outlast_a_paused_gateway(cluster, tenant):
    with contextlib.closing(connect_to_tenant(cluster, tenant)) as connection:
        with pause_processes(find_fault_targets(cluster, "gateway")):
            time.sleep(PRIMARY_LEASE_SECONDS + 1)
        connect_to_tenant(cluster, tenant).close()
        assert is_answered(connection)


def test_idle_tenant_keeps_its_server_connection_and_runs_only_its_own_queries(cluster, tenant):
    query = "SELECT query FROM pg_stat_activity WHERE pid = %s"
    with (
        connect_to_tenant(cluster, tenant) as connection,
        connect_to_server(cluster, "db-0") as monitor,
    ):
        pid = fetch_value(connection, "SELECT pg_backend_pid()")
        time.sleep(PRIMARY_LEASE_SECONDS + 1)
        assert monitor.execute(query, [pid]).fetchall() == [("SELECT pg_backend_pid()",)]
        assert fetch_value(connection, "SELECT pg_backend_pid()") == pid


def test_notifications_give_no_client_the_result_of_another_query(cluster, tenant):
    def notify_repeatedly():
        with connect_to_tenant(cluster, tenant) as connection:
            while not is_finished.wait(0.002):
                connection.execute("LISTEN jobs")
                connection.execute("NOTIFY jobs")

    def list_wrong_results():
        with connect_to_tenant(cluster, tenant) as connection:
            results = (connection.pgconn.exec_(b"SELECT 1 / 0") for _ in range(1500))
            return [item.command_status for item in results if b"zero" not in item.error_message]

    is_finished = threading.Event()
    with ThreadPoolExecutor(5) as executor:
        notifier = executor.submit(notify_repeatedly)
        try:
            clients = [executor.submit(list_wrong_results) for _ in range(4)]
            assert [result for client in clients for result in client.result()] == []
        finally:
            is_finished.set()
    notifier.result()


def test_restart_of_the_agents_ends_no_client_connection(cluster, tenant):
    with (
        connect_to_tenant(cluster, tenant) as idle,
        connect_to_tenant(cluster, tenant) as busy,
    ):
        busy.execute("BEGIN")
        cluster.run_json("restart", "db-0-0", "db-0-1")
        assert fetch_value(idle, "SELECT 1") == fetch_value(busy, "SELECT 1") == 1

        with pause_standby(cluster):
            time.sleep(PRIMARY_LEASE_SECONDS)
            assert not is_answered(busy)


def test_stopped_gateway_lets_open_transactions_commit(cluster, tenant):
    with contextlib.closing(connect_to_tenant(cluster, tenant)) as connection:
        connection.execute("BEGIN")
        cluster.get_process(GATEWAY).find_process().send_signal(signal.SIGTERM)
        time.sleep(0.5)
        assert connection.execute("COMMIT").statusmessage == "COMMIT"
    cluster.get_process(GATEWAY).kill(signal.SIGTERM)


@pytest.fixture
def asynchronous_cluster(create_cluster):
    with run_asynchronous_cluster(create_cluster, ["db-0"]) as cluster:
        yield cluster


def test_clients_leave_a_primary_without_synchronous_standbys_before_its_successor_serves(
    asynchronous_cluster,
):
    """The old primary still commits and renews leases. It only refuses the agents."""
    cluster = asynchronous_cluster
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    old_primary = get_primary_instance(cluster, "db-0")
    (standby,) = set(list_instances(cluster, "db-0")) - {old_primary}
    generation_query = "SELECT generation FROM tenantshift.server"

    with contextlib.ExitStack() as cleanup:
        pooled = cleanup.enter_context(contextlib.closing(connect_to_tenant(cluster, tenant)))
        old, new = (
            cleanup.enter_context(connect_to_instance(cluster, instance))
            for instance in (old_primary, standby)
        )
        wait_until(lambda: fetch_value(new, "SELECT to_regrole('tenantshift_sidecar')"), "its role")
        rules = Path(fetch_value(old, "SHOW hba_file"))
        rules.write_text(f"host all postgres all reject\n{rules.read_text()}")
        old.execute("SELECT pg_reload_conf()")
        old.execute(
            "SELECT pg_sleep(0.5), pg_terminate_backend(pid) FROM pg_stat_activity "
            "WHERE starts_with(application_name, 'tenantshift-agent')"
        )
        assert is_answered(pooled)
        generation = fetch_value(old, generation_query)

        assert fetch_value(new, "SELECT pg_promote()")
        wait_until(lambda: fetch_value(new, generation_query) > generation, "an agent serves it")

        port = execute_with_timeout(pooled, "SELECT inet_server_port()", timeout_seconds=1.5)
        assert port in (None, new.info.port)
