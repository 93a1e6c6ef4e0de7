"""The ledger's entry for a copy is no evidence of its database, nor a name of its owner."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
    list_databases,
    wait_for_problem,
)
from tests.postgres.support.external_server import add_external_server, run_external_server


@pytest.fixture
def cluster(create_cluster):
    return create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)


@pytest.mark.parametrize("is_recreated", [False, True], ids=["dropped", "recreated"])
def test_retired_copy_stays_if_the_target_has_lost_its_database(cluster, is_recreated):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    orchestrator = cluster.get_processes("orchestrator")[0]
    get_standby_agent(cluster, "db-0").kill()  # It would replace the paused agent.
    with cluster.pause_operation_at("server.before_handoff_committed", "move", tenant, "--to=db-1"):
        orchestrator.kill()
    wait_until(lambda: tenant in list_databases(cluster, "db-1"), "the target is active")
    with connect_to_server(cluster, "db-1") as connection:
        connection.execute(f'DROP DATABASE "{tenant}" WITH (FORCE)')
        if is_recreated:
            connection.execute(f'CREATE DATABASE "{tenant}"')
        orchestrator.start()

        problem = wait_for_problem(cluster, "the earlier copies of its tenant are kept")
        assert f"{tenant}.1.old" in list_databases(cluster, "db-0")
        if is_recreated:
            connection.execute(problem[problem.index("UPDATE") : problem.rindex("'") + 1])
            assert_nothing_leaked(cluster)


def test_activation_waits_until_the_tenants_name_is_free(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    get_standby_agent(cluster, "db-0").kill()
    with connect_to_server(cluster, "db-1") as connection:
        with cluster.pause_operation_at(
            "server.before_handoff_committed", "move", tenant, "--to=db-1"
        ) as move:
            connection.execute(f'CREATE DATABASE "{tenant}"')
        wait_for_problem(cluster, f'another database is called "{tenant}"')
        assert cluster.get_tenants()[tenant]["server"] == "db-0"
        connection.execute(f'DROP DATABASE "{tenant}"')
    move.assert_ends_in("succeeded")
    with connect_to_tenant(cluster, tenant) as client:
        assert fetch_value(client, "SELECT current_database()") == tenant


@pytest.mark.parametrize("is_moved", [False, True])
def test_tenant_that_an_earlier_release_left_under_its_imports_name_is_renamed(cluster, is_moved):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    name = f"{tenant}.1.new"
    for index in range(2):
        cluster.get_process(f"db-0-{index}").kill()
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("UPDATE pg_database SET datname = %s WHERE datname = %s", [name, tenant])
        connection.execute("UPDATE tenantshift.databases SET name = %s", [name])
        connection.execute(f'CREATE DATABASE "{tenant}"')
        cluster.start()
        wait_for_problem(cluster, f'is served as database "{name}"')
        assert cluster.run_command("tenant", "release", tenant).returncode == 1
        if is_moved:
            cluster.run_json("move", tenant, "--to=db-1")
        else:
            connection.execute(f'DROP DATABASE "{tenant}"')
    wait_until(lambda: name not in list_databases(cluster, "db-0"), "the database is renamed")
    with connect_to_tenant(cluster, tenant) as client:
        assert fetch_value(client, "SELECT current_database()") == tenant


def test_takeover_keeps_a_database_with_the_prefix_of_templates(cluster):
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE tenantshift_template_backup")
    for index in range(2):
        cluster.get_process(f"db-0-{index}").restart()
    cluster.create_tenants("db-0", file_count=0)
    operation_id = cluster.start_operation("drain", "db-0")
    assert "tenantshift_template_backup" in str(cluster.wait_for_operation(operation_id, "blocked"))
    assert "tenantshift_template_backup" in list_databases(cluster, "db-0")


def test_instance_cannot_be_added_through_a_second_database(create_cluster):
    with run_external_server(standby_count=0) as (primary,):
        cluster = add_external_server(create_cluster, [primary])
        url = f"postgresql://postgres@{primary.address}/template1"
        result = cluster.run_command("server", "add", "db-1", f"--connection-string={url}")
        assert "belongs to server=db-0" in result.stderr
        assert list(cluster.get_servers()) == ["db-0"]


@pytest.mark.parametrize("has_old_marks", [False, True])
def test_instance_cannot_be_added_under_two_names_at_once(create_cluster, has_old_marks):
    """`DROP SCHEMA tenantshift` leaves an old mark."""
    databases = ["postgres", "other"]
    with run_external_server(standby_count=0) as (primary,), ThreadPoolExecutor(1) as executor:
        url = f"postgresql://postgres@{primary.address}"
        servers = [
            {"name": f"db-{index}", "driver": "postgres", "connection_string": f"{url}/{database}"}
            for index, database in enumerate(databases)
        ]
        cluster = create_cluster(
            0, app_server_count=0, orchestrator_count=1, servers=servers, start=False
        )
        with primary.connect() as blocker, primary.connect() as observer:
            blocker.execute("CREATE DATABASE other")
            for database in databases if has_old_marks else []:
                blocker.execute(f"ALTER DATABASE {database} SET tenantshift.has_ledger = 'on'")
            blocker.execute("BEGIN; LOCK pg_db_role_setting IN SHARE MODE")
            start = executor.submit(cluster.run_command, "up", cluster.fleet_file, "--timeout=20")
            query = "SELECT count(DISTINCT datid) FROM pg_stat_activity WHERE wait_event='relation'"
            wait_until(lambda: fetch_value(observer, query) == 2, "both servers found no ledger")

        assert start.result().returncode == 1
        wait_for_problem(cluster, "belongs to server=db-")
        (owner,) = wait_until(
            lambda: [name for name, view in cluster.get_servers().items() if view["healthy"]],
            "one server serves",
        )
        (duplicate,) = {"db-0", "db-1"} - {owner}
        cluster.run_json("server", "declare-lost", duplicate, "--yes")
        cluster.run_json("tenant", "create", "acme")


def test_old_disk_with_a_prepared_transaction_is_fenced(create_cluster):
    postgres = {"parameters": {"max_prepared_transactions": "4"}}
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, postgres=postgres)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute("BEGIN; PREPARE TRANSACTION 'pending'")
    instance = cluster.get_process("db-0-postgres-0")
    instance.kill(signal.SIGTERM)
    backup = instance.snapshot_disk()
    cluster.start()
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute("COMMIT PREPARED 'pending'")
    cluster.run_json("move", tenant, "--to=db-1")

    instance.restore_disk(backup)
    instance.start()

    wait_for_problem(cluster, f"delete-copy db-0 {tenant}.1")
    assert list_databases(cluster, "db-0") == [f"{tenant}.1.old"]
    cluster.run_json("server", "delete-copy", "db-0", f"{tenant}.1", "--yes")
    assert_nothing_leaked(cluster)
