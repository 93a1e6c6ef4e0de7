"""Other sessions and hooks act on a server during a conversion or a cutover."""

from tenantshift.verification.polling import wait_until
from tests.postgres.support import (
    assert_nothing_leaked,
    connect_to_server,
    create_postgres_cluster,
)


def test_retried_hook_does_not_run_over_an_unmanaged_database(create_cluster):
    hooks = {"convert": ["sh", "-c", "test -e repaired"]}
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0, hooks=hooks)
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook=convert")
    cluster.assert_operation_reaches(operation_id, "paused")
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE reports")
    (cluster.directory / "repaired").touch()
    cluster.run_json("resume", operation_id)
    assert "unmanaged" in str(cluster.wait_for_operation(operation_id, "paused", "blocked"))


def test_hook_survives_a_restart_of_postgres(create_cluster):
    script = "echo run >> runs; until [ -e restarted ]; do sleep 0.1; done; sleep 8"
    hooks = {"convert": ["sh", "-c", script]}
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0, hooks=hooks)
    operation_id = cluster.start_operation("rebuild", "db-0", "--hook=convert")
    wait_until((cluster.directory / "runs").exists, "the hook has started")
    cluster.get_process("db-0-postgres-0").restart()
    (cluster.directory / "restarted").touch()
    cluster.assert_operation_reaches(operation_id, "succeeded")
    assert (cluster.directory / "runs").read_text() == "run\n"


def test_lock_from_another_database_rolls_the_move_back(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_server(cluster, "db-0", autocommit=False) as blocker:
        blocker.execute("SELECT pg_get_object_address('database', %s, '{}')", [[tenant]])
        operation_id = cluster.start_operation("move", tenant, "--to=db-1")
        cluster.assert_operation_reaches(operation_id, "failed")
    assert "lock timeout" in cluster.list_moves(tenant=tenant)[-1]["error"]
    assert_nothing_leaked(cluster)
