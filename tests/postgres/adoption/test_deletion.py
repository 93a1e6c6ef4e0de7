"""A deletion ends, and drops only the database of its copy."""

import psutil
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    list_databases,
    wait_for_problem,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    postgres = {"parameters": {"max_prepared_transactions": "4"}}
    return create_postgres_cluster(create_shared_cluster, app_server_count=0, postgres=postgres)


@pytest.fixture
def tenant(cluster):
    return cluster.create_tenants("db-0", file_count=0)[0]


def delete_tenant(cluster, tenant):
    with cluster.start_command("tenant", "delete", tenant, "--yes") as command:
        try:
            assert command.wait(60) == 0
        finally:
            command.kill()
    assert_nothing_leaked(cluster)


@pytest.mark.parametrize(
    "statement",
    [
        'ALTER DATABASE "{}" IS_TEMPLATE true',
        "BEGIN; CREATE TABLE note (); PREPARE TRANSACTION 'pending'",
        """BEGIN; GRANT CREATE ON DATABASE "{}" TO PUBLIC; PREPARE TRANSACTION 'grant'""",
        "CREATE SUBSCRIPTION feed CONNECTION 'host=/missing' PUBLICATION p WITH (connect = false)",
        "UPDATE pg_database SET datconnlimit = -2 WHERE datname = '{}'",
    ],
    ids=["template", "prepared", "prepared grant", "subscription", "interrupted drop"],
)
def test_deletion_removes_its_obstacle(cluster, tenant, statement):
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute(statement.format(tenant))
    delete_tenant(cluster, tenant)


def test_deletion_drops_the_slot_of_a_subscription(cluster, tenant):
    with (
        connect_to_server(cluster, "db-1") as publisher,
        connect_to_server(cluster, "db-0", tenant) as subscriber,
    ):
        publisher.execute("CREATE PUBLICATION everything")
        address = f"host=127.0.0.1 port={publisher.info.port} password={publisher.info.password}"
        subscriber.execute(
            f"CREATE SUBSCRIPTION feed CONNECTION '{address} user=postgres' PUBLICATION everything"
        )
    delete_tenant(cluster, tenant)


def test_drop_that_waits_for_a_paused_backend_is_reported(cluster, tenant):
    with connect_to_server(cluster, "db-0") as connection:
        backend = psutil.Process(connection.info.backend_pid)
        backend.suspend()
        with cluster.start_command("tenant", "delete", tenant, "--yes"):
            try:
                wait_for_problem(cluster, f"DROP DATABASE .*{tenant}.* waits for a PostgreSQL")
            finally:
                backend.resume()
    wait_until(lambda: tenant not in cluster.get_tenants(), "the deletion has ended")
    assert_nothing_leaked(cluster)


def test_blocked_deletion_is_reported_and_spares_a_namesake(cluster, tenant):
    (other,) = cluster.create_tenants("db-0", file_count=0)
    retired_name = f"{tenant}.1.old"
    with connect_to_server(cluster, "db-0", autocommit=False) as blocker:
        blocker.execute("SELECT pg_get_object_address('database', %s, '{}')", [[tenant]])
        with cluster.start_command("tenant", "delete", tenant, "--yes") as command:
            holder = f"pid {blocker.info.backend_pid}"
            wait_for_problem(cluster, f"deleting copy {tenant}.1 has failed .*{holder}")
            cluster.run_json("tenant", "delete", other)
            agents = [cluster.get_process(f"db-0-{index}") for index in range(2)]
            for agent in agents:
                agent.kill()
            blocker.rollback()
            blocker.autocommit = True
            blocker.execute(f'DROP DATABASE IF EXISTS "{retired_name}"')
            blocker.execute(f'CREATE DATABASE "{retired_name}"')
            for agent in agents:
                agent.start()
            command.wait()
        query = "SELECT count(*) FROM tenantshift.databases WHERE tenant = %s"
        wait_until(lambda: not fetch_value(blocker, query, tenant), "the deletion has ended")
        assert retired_name in list_databases(cluster, "db-0")
        blocker.execute(f'DROP DATABASE "{retired_name}"')
