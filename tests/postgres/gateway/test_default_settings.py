"""Pool modes, advisory locks and connection limits of a fleet without `[gateway]`."""

import contextlib

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    wait_for_problem,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster,
        app_server_count=0,
        orchestrator_count=1,
        gateway={"default_pool_mode": None},
        postgres={"parameters": {"max_connections": 40}},
    )


def get_pool_modes(cluster, *tenants):
    views = cluster.get_tenants()
    return [views[tenant]["pool_mode"] for tenant in tenants]


def test_new_and_adopted_tenants_have_session_pooling_until_one_command_changes_them(cluster):
    (created,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE adopted OWNER tenant_owner")
    cluster.run_json("tenant", "adopt", "--server=db-0", "adopted")
    assert get_pool_modes(cluster, created, "adopted") == ["session", "session"]

    assert (
        cluster.run_command("tenant", "pool-mode", created, "none", "transaction").returncode == 2
    )
    assert get_pool_modes(cluster, created) == ["session"]
    cluster.run_json("tenant", "pool-mode", created, "adopted", "transaction")
    assert get_pool_modes(cluster, created, "adopted") == ["transaction", "transaction"]


def test_tenants_of_an_earlier_release_keep_their_modes(cluster):
    unset, session = cluster.create_tenants("db-0", 2, file_count=0)
    cluster.run_json("tenant", "pool-mode", session, "session")
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("ALTER TABLE tenantshift.server DROP has_pool_modes")
    cluster.run_json("restart", "db-0-0", "db-0-1")
    (new,) = cluster.create_tenants("db-0", file_count=0)
    cluster.run_json("restart", "db-0-0", "db-0-1")
    cluster.run_json("move", unset, "--to=db-1")

    assert get_pool_modes(cluster, unset, session, new) == ["transaction", "session", "session"]


def test_cutover_waits_for_the_advisory_lock_of_a_direct_client(cluster):
    """The lock is taken after the check that precedes the pause, so only the fence can see it."""
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with contextlib.closing(connect_to_server(cluster, "db-0", tenant)) as holder:
        arguments = "move", tenant, "--to=db-1"
        with cluster.suspend_operation_at("postgres.after_pause", *arguments) as move:
            holder.execute("SELECT pg_advisory_lock(7)")
        wait_for_problem(cluster, f"pid {holder.info.backend_pid} holds an advisory lock")
        assert fetch_value(holder, "SELECT pg_advisory_unlock(7)")
        move.assert_ends_in("succeeded")


def test_permanent_holder_and_its_standby_are_ended_on_request(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.run_json("tenant", "pool-mode", tenant, "session", "--end-lock-holders")
    with (
        contextlib.closing(connect_to_tenant(cluster, tenant)) as leader,
        contextlib.closing(connect_to_tenant(cluster, tenant)) as standby,
    ):
        leader.execute("SELECT pg_advisory_lock(7)")
        standby.pgconn.send_query(b"SELECT pg_advisory_lock(7)")
        query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: fetch_value(leader, query), "the standby waits")

        cluster.run_json("move", tenant, "--to=db-1")

        assert standby.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
        with pytest.raises(psycopg.OperationalError):
            leader.execute("SELECT")


def test_idle_backends_of_many_tenants_leave_connections_for_others(cluster):
    names = [f"shop-{index}" for index in range(45)]
    with connect_to_server(cluster, "db-1") as connection:
        connection.execute("CREATE ROLE shop LOGIN PASSWORD 'secret'")
        for name in names:
            connection.execute(f'CREATE DATABASE "{name}" OWNER shop')
        cluster.run_json("tenant", "adopt", "--server=db-1", "shop-*")
        views = cluster.get_tenants()
        for name in names:
            with psycopg.connect(views[name]["connection_url"], password="secret") as client:
                assert fetch_value(client, "SELECT current_database()") == name
        query = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'shop'"
        assert fetch_value(connection, query) <= 30
