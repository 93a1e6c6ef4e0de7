"""A source is lost after its target has prepared, and the cutover has timed out."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
    list_databases,
)


@pytest.mark.parametrize("is_during_round", [True, False])
def test_only_a_consistent_import_is_revived(create_cluster, is_during_round):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        for table in ("debit", "credit"):
            connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, amount int)")
            connection.execute(f"INSERT INTO {table} VALUES (1, 1)")
    get_standby_agent(cluster, "db-1").kill()
    target = connect_to_server(cluster, "db-1")

    def kill_source():
        for process in cluster.get_processes(server="db-0"):
            process.kill()

    with cluster.pause_operation_at("server.after_import_prepared", "move", tenant, "--to=db-1"):
        if is_during_round:
            target.execute(f'ALTER DATABASE "{tenant}.2.new" ALLOW_CONNECTIONS true')
            blocker = connect_to_server(cluster, "db-1", f"{tenant}.2.new")
            blocker.execute("BEGIN; LOCK debit")
            with connect_to_tenant(cluster, tenant) as connection:
                connection.execute("UPDATE debit SET amount = 2; UPDATE credit SET amount = 2")
        else:
            kill_source()
    if is_during_round:
        query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: fetch_value(target, query), "the next round has begun")
        kill_source()
    wait_until(
        lambda: cluster.run_command("server", "declare-lost", "db-0", "--yes").returncode == 0,
        "db-0 is declared lost",
    )

    if is_during_round:
        assert tenant not in cluster.get_tenants()
        assert list_databases(cluster, "db-1") == [f"{tenant}.2.part"]
    else:
        with connect_to_tenant(cluster, tenant) as connection:
            assert fetch_value(connection, "SELECT count(*) FROM debit NATURAL JOIN credit") == 1
