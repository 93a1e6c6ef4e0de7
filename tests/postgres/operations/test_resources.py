"""Moves use only the disk space and replication slots that real PostgreSQL servers have."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    wait_for_problem,
)
from tests.support.mounts import limit_free_space, mount_data_directory


def test_move_never_fills_its_target(create_cluster):
    """The tenant fits on the disk, but not with the WAL that its import writes."""
    cluster = create_postgres_cluster(create_cluster, 3, start=False, app_server_count=0)
    with mount_data_directory(cluster, "db-1-postgres-0") as disk, cluster:
        (resident,) = cluster.create_tenants("db-1", file_count=0)
        (large,) = cluster.create_tenants("db-0", file_count=400, size_bytes=90 << 20)
        limit_free_space(disk, 0)
        wait_for_problem(cluster, "db-1: the disk of PostgreSQL at .* is full.*Next: add disk")
        limit_free_space(disk, 170 << 20)
        wait_until(lambda: cluster.run_json("status")["healthy"], "the disk has slack again")

        result = cluster.run_command("move", large, "--to", "db-1")
        assert result.returncode == 1
        assert "does not fit on the disk of server db-1" in result.stderr
        assert cluster.run_json("drain", "db-0")["rolled_back_move_count"] == 0

        assert cluster.get_tenants()[large]["server"] == "db-2"
        with connect_to_tenant(cluster, resident) as connection:
            connection.execute("CREATE TABLE note AS SELECT 1")


@pytest.mark.extended
def test_full_disk_of_a_standby_excludes_its_server(create_cluster):
    cluster = create_postgres_cluster(
        create_cluster, 2, {"replica_count": 2}, start=False, app_server_count=0
    )
    with mount_data_directory(cluster, "db-1-postgres-1") as disk, cluster:
        (tenant,) = cluster.create_tenants("db-0", file_count=0)
        limit_free_space(disk, 48 << 20)
        wait_for_problem(cluster, f"the disk of PostgreSQL at .*{disk.name}.* is full")
        assert "does not fit" in cluster.run_command("move", tenant, "--to", "db-1").stderr


def test_streams_wait_for_replication_slots_and_a_missing_database_is_reported(create_cluster):
    parameters = {"max_replication_slots": "3", "max_wal_senders": "3"}
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, postgres={"parameters": parameters}
    )
    tenants = cluster.create_tenants("db-0", count=8, file_count=0)
    cluster.run_json("region", "pause")
    operation_ids = [
        cluster.start_operation("move", tenant, "--to=db-1", "--strategy=stream")
        for tenant in tenants
    ]
    cluster.run_json("region", "resume")
    for operation_id in operation_ids:
        cluster.assert_operation_reaches(operation_id, "succeeded")

    with connect_to_server(cluster, "db-1") as connection:
        connection.execute(f'DROP DATABASE "{tenants[0]}" WITH (FORCE)')
    wait_for_problem(cluster, f"db-1: .* do not exist .*{tenants[0]}.*Next: restore")


def test_server_is_reported_and_relieved_before_ddl_reaches_its_file_budget(create_cluster):
    cluster = create_postgres_cluster(
        create_cluster, 2, {"file_budget": 4000}, app_server_count=0, rebalancer={"enabled": True}
    )
    cluster.run_json("region", "pause")
    tenants = cluster.create_tenants("db-0", count=3, file_count=0)
    table_count = (3750 - cluster.get_servers()["db-0"]["file_count"]) // len(tenants)
    for tenant in tenants:
        with connect_to_tenant(cluster, tenant) as connection:
            connection.execute("".join(f"CREATE TABLE t{n} (id int);" for n in range(table_count)))
    wait_for_problem(cluster, "db-0 uses .* of its file_budget=4000")

    cluster.run_json("region", "resume")
    wait_until(lambda: cluster.run_json("status")["healthy"], "db-0 is relieved")
    assert cluster.count_tenants_by_server()["db-1"] > 0
