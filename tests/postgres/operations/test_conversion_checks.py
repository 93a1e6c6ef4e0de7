"""A conversion hook does not run over data that no tenant has."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    wait_for_problem,
)


@pytest.fixture
def cluster(create_cluster):
    hooks = {"convert": ["sh", "-c", "echo run >> runs; test -e repaired"]}
    return create_postgres_cluster(create_cluster, 1, app_server_count=0, hooks=hooks)


def fail_conversion(cluster):
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook=convert")
    cluster.assert_operation_reaches(operation_id, "paused")
    (cluster.directory / "repaired").touch()
    return operation_id


def count_runs(cluster):
    return (cluster.directory / "runs").read_text().count("run")


def test_retry_sees_a_database_although_the_schema_is_erased(cluster):
    operation_id = fail_conversion(cluster)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("DROP SCHEMA tenantshift CASCADE")
        connection.execute("CREATE DATABASE reports")
    cluster.run_json("resume", operation_id)
    assert "reports" in str(cluster.wait_for_operation(operation_id, "paused", "blocked"))
    assert count_runs(cluster) == 1


def test_retry_waits_for_a_server_that_the_hook_did_not_stop(cluster):
    operation_id = fail_conversion(cluster)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE reports")
    cluster.get_process("db-0-postgres-0").kill()
    cluster.run_json("resume", operation_id)
    wait_for_problem(cluster, "cannot look for unmanaged databases")
    assert count_runs(cluster) == 1


@pytest.mark.parametrize("final_state", ["succeeded", "cancelled"])
def test_restarted_agents_report_that_the_conversion_waits_for_postgres(cluster, final_state):
    operation_id = fail_conversion(cluster)
    instance = cluster.get_process("db-0-postgres-0")
    agents = [cluster.get_process(f"db-0-{index}") for index in range(2)]
    for process in (*agents, instance):
        process.kill()
    for agent in agents:
        agent.start()
    # No server can witness these changes, which take effect nevertheless.
    assert "outcome_unknown" in cluster.run_command("resume", operation_id, "--json").stdout

    wait_for_problem(cluster, "the conversion of db-0 waits for its server")
    assert "PostgreSQL" in cluster.wait_for_operation(operation_id, "blocked")["blocked_reason"]
    if final_state == "cancelled":
        assert "outcome_unknown" in cluster.run_command("cancel", operation_id, "--json").stdout
        wait_for_problem(cluster, "cannot connect to PostgreSQL")
    instance.start()
    cluster.assert_operation_reaches(operation_id, final_state)


def test_table_of_a_closed_built_in_database_prevents_the_hook(cluster):
    with connect_to_server(cluster, "db-0", "template1") as connection:
        connection.execute("CREATE TABLE note AS SELECT 1")
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("ALTER DATABASE template1 ALLOW_CONNECTIONS false")
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook=convert")
    assert "template1" in str(cluster.wait_for_operation(operation_id, "paused", "blocked"))
    assert not (cluster.directory / "runs").exists()


@pytest.mark.extended
@pytest.mark.xfail(reason="operator-1: it must take the retry", raises=TimeoutError, strict=True)
def test_server_that_a_failed_hook_left_stopped_is_not_healthy(create_cluster):
    script = "touch started; until test -e stopped; do sleep 0.1; done; false"
    hooks = {"convert": ["sh", "-c", script]}
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0, hooks=hooks)
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook=convert")
    wait_until((cluster.directory / "started").exists, "the hook runs")
    cluster.get_process("db-0-postgres-0").kill()
    (cluster.directory / "stopped").touch()
    cluster.assert_operation_reaches(operation_id, "paused")

    wait_until(
        lambda: not cluster.get_servers()["db-0"]["healthy"], "db-0 is down", timeout_seconds=20
    )
