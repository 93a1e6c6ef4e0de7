"""Other sessions and hooks act on a server during a conversion or a cutover."""

import psutil

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    get_standby_agent,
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
        error = cluster.list_moves(tenant=tenant)[-1]["error"]
        assert (
            f"lock timeout, waiting for the transaction of pid {blocker.info.backend_pid}" in error
        )
    assert_nothing_leaked(cluster)


def test_paused_backend_does_not_keep_its_tenant_frozen(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    connection = connect_to_server(cluster, "db-0", tenant)
    backend = psutil.Process(connection.info.backend_pid)
    log_file = cluster.get_primary("db-0").log_file
    backend.suspend()
    try:
        cluster.start_operation("move", tenant, "--to=db-1")
        wait_until(lambda: "do not exit" in log_file.read_text(), "the freeze has failed", 40)
        with connect_to_tenant(cluster, tenant) as writer:
            writer.execute("SELECT pg_current_xact_id()")
    finally:
        backend.resume()


def test_setting_that_changes_before_the_freeze_arrives_and_is_not_logged(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    get_standby_agent(cluster, "db-0").kill()
    with (
        cluster.pause_operation_at("server.before_freeze", "move", tenant, "--to=db-1") as move,
        connect_to_server(cluster, "db-0") as connection,
    ):
        connection.execute(f'ALTER DATABASE "{tenant}" SET app.key = confidential')
    move.assert_ends_in("succeeded")
    with connect_to_server(cluster, "db-1", tenant) as connection:
        assert connection.execute("SHOW app.key").fetchone() == ("confidential",)
    log = "".join(path.read_text() for path in cluster.state_directory.glob("logs/db-?-?.log"))
    assert "app.key" in log
    assert "confidential" not in log
