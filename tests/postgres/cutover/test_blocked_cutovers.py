"""Transactions of other databases, and paused backends, delay each step of a cutover."""

import psutil
import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
)

GRANT = 'GRANT TEMPORARY ON DATABASE "{}" TO pg_monitor'
OBJECT_LOCK = "SELECT pg_get_object_address('database', ARRAY['{}'], '{{}}')"


@pytest.fixture
def cluster(create_cluster):
    """Each server has one agent, so a pause at a failpoint causes no takeover."""
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    for agent in [get_standby_agent(cluster, server) for server in ("db-0", "db-1")]:
        agent.kill()
    return cluster


@pytest.fixture
def tenant(cluster):
    return cluster.create_tenants("db-0", file_count=0)[0]


def get_import_name(connection):
    return fetch_value(connection, "SELECT datname FROM pg_database WHERE datname LIKE '%.new'")


def is_open(cluster, server, database):
    with connect_to_server(cluster, server) as connection:
        query = "SELECT EXISTS (SELECT FROM pg_database WHERE datname = %s AND datallowconn)"
        return fetch_value(connection, query, database)


def test_fence_names_the_transaction_that_blocks_it(cluster, tenant):
    log_file = cluster.get_primary("db-0").log_file
    with connect_to_server(cluster, "db-0", autocommit=False) as blocker:
        blocker.execute(GRANT.format(tenant))
        operation_id = cluster.start_operation("move", tenant, "--to=db-1")
        holder = f"waiting for the transaction of pid {blocker.info.backend_pid}"
        wait_until(lambda: holder in log_file.read_text(), "a freeze has failed")
        with connect_to_tenant(cluster, tenant) as writer:
            writer.execute("SELECT pg_current_xact_id()")
        blocker.rollback()
    cluster.assert_operation_reaches(operation_id, "succeeded")


@pytest.mark.parametrize("is_committed", [False, True])
def test_handoff_does_not_lose_a_setting_of_the_database(cluster, tenant, is_committed):
    with connect_to_server(cluster, "db-0", autocommit=is_committed) as operator:
        with cluster.pause_operation_at(
            "server.before_handoff_committed", "move", tenant, "--to=db-1"
        ) as move:
            operator.execute(f"ALTER DATABASE \"{tenant}\" SET TimeZone = 'Asia/Tokyo'")
        move.assert_ends_in("failed")
        expected = (
            "property of the database" if is_committed else f"pid {operator.info.backend_pid}"
        )
        assert expected in cluster.list_moves(tenant=tenant)[-1]["error"]
    cluster.run_json("move", tenant, "--to=db-1")
    with connect_to_server(cluster, "db-1", tenant) as connection:
        assert fetch_value(connection, "SHOW TimeZone") == "Asia/Tokyo"


def test_unfreeze_ends_the_transaction_that_blocks_it(cluster, tenant):
    blocker = connect_to_server(cluster, "db-0", autocommit=False)
    with cluster.pause_operation_at(
        "server.before_handoff_committed", "move", tenant, "--to=db-1"
    ) as move:
        blocker.execute(GRANT.format(tenant))
    wait_until(lambda: is_open(cluster, "db-0", tenant), "the freeze has ended")
    move.assert_ends_in("failed")
    with pytest.raises(psycopg.OperationalError):
        blocker.commit()


@pytest.mark.parametrize("statement", [GRANT, OBJECT_LOCK], ids=["row", "object"])
def test_activation_does_not_wait_for_a_lock(cluster, tenant, statement):
    blocker = connect_to_server(cluster, "db-1", autocommit=False)
    with cluster.pause_operation_at(
        "server.before_handoff_committed", "move", tenant, "--to=db-1"
    ) as move:
        blocker.execute(statement.format(get_import_name(blocker)))
    wait_until(lambda: is_open(cluster, "db-1", tenant), "the target serves")
    move.assert_ends_in("succeeded")
    if statement == OBJECT_LOCK:
        blocker.commit()
    blocker.close()
    assert_nothing_leaked(cluster)


def test_activation_does_not_wait_for_a_paused_backend(cluster, tenant):
    query = "SELECT pid FROM pg_stat_activity WHERE datname = %s AND state = 'idle' LIMIT 1"
    with (
        cluster.pause_operation_at(
            "server.before_handoff_committed", "move", tenant, "--to=db-1"
        ) as move,
        connect_to_server(cluster, "db-1") as connection,
    ):
        backend = psutil.Process(fetch_value(connection, query, get_import_name(connection)))
        backend.suspend()
    try:
        wait_until(lambda: is_open(cluster, "db-1", tenant), "the target serves")
        with connect_to_tenant(cluster, tenant) as writer:
            writer.execute("CREATE TABLE note AS SELECT 1")
    finally:
        backend.resume()
    move.assert_ends_in("succeeded")


def test_takeover_does_not_wait_for_a_paused_idle_backend(cluster, tenant):
    agent = cluster.get_primary("db-0")
    query = """SELECT pid FROM pg_stat_activity
        WHERE application_name LIKE 'tenantshift-agent %' AND query LIKE '%virtualxid%'"""
    with connect_to_server(cluster, "db-0") as connection:
        backend = psutil.Process(fetch_value(connection, query))

        def pause_idle_backend():
            backend.suspend()
            wait_until(lambda: backend.status() == psutil.STATUS_STOPPED, "the backend has stopped")
            state_query = "SELECT state FROM pg_stat_activity WHERE pid = %s"
            return fetch_value(connection, state_query, backend.pid) == "idle" or backend.resume()

        wait_until(pause_idle_backend, "the backend is paused between two statements")
    try:
        agent.restart()
        wait_until(lambda: agent.log_file.read_text().count("agent_serving") > 1, "a takeover")
    finally:
        backend.resume()
