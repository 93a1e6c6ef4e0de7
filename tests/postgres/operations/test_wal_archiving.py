"""A tenant does not end up with only a copy that its server's WAL archive lacks."""

import time

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    assert_nothing_leaked,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    list_databases,
    wait_for_problem,
)

PROBLEM = "WAL archiving fails on server db-1"
OBSERVATION_SECONDS = 5  # A source's copy is otherwise dropped within about a second.


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    postgres = {"parameters": {"archive_mode": "on"}}
    return create_postgres_cluster(
        create_shared_cluster, app_server_count=0, orchestrator_count=1, postgres=postgres
    )


def set_archive_command(cluster, command):
    with connect_to_server(cluster, "db-1") as connection:
        connection.execute(f"ALTER SYSTEM SET archive_command = '{command}'")
        connection.execute("SELECT pg_reload_conf()")


def repair_archiving(cluster, command="true"):
    set_archive_command(cluster, command)
    with connect_to_server(cluster, "db-1") as connection:
        query = "SELECT count(*) = 0 FROM pg_ls_archive_statusdir() WHERE name ~ 'ready'"
        wait_until(lambda: fetch_value(connection, query), "every segment is archived")
    wait_until(lambda: PROBLEM not in cluster.run_command("status").stdout, "the problem has ended")


@pytest.mark.parametrize("command", ["false", ""])
def test_target_whose_archiving_fails_is_not_admitted(cluster, command):
    """No segment has been completed since the change, so PostgreSQL has counted no failure."""
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    repair_archiving(cluster)
    set_archive_command(cluster, command)
    wait_for_problem(cluster, PROBLEM)
    doctor = cluster.run_command("doctor")
    assert doctor.returncode == 1 and PROBLEM in doctor.stdout

    operation_id = cluster.start_operation("move", tenant, "--to=db-1")

    assert PROBLEM in cluster.wait_for_operation(operation_id, "blocked")["blocked_reason"]
    assert cluster.list_moves(tenant=tenant) == []
    repair_archiving(cluster)
    cluster.assert_operation_reaches(operation_id, "succeeded")
    assert_nothing_leaked(cluster)


@pytest.mark.parametrize("fault", ["exit 1", "sleep 0.2"], ids=["failing", "hanging"])
def test_source_keeps_its_copy_until_the_target_has_archived_the_move(cluster, fault):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    fault_file = cluster.directory / "archive-fault"
    repair_archiving(cluster, f"while test -e {fault_file}; do {fault}; done")
    move = ("move", tenant, "--to=db-1")
    with cluster.suspend_operation_at("server.after_import_prepared", *move) as operation:
        fault_file.touch()
    wait_until(lambda: cluster.get_tenants()[tenant]["server"] == "db-1", "it has cut over")
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute("CREATE TABLE note ()")

    time.sleep(OBSERVATION_SECONDS)

    assert f"{tenant}.1.old" in list_databases(cluster, "db-0")
    fault_file.unlink()
    repair_archiving(cluster)
    operation.assert_ends_in("succeeded")
    assert_nothing_leaked(cluster)
