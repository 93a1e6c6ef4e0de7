"""A PostgreSQL server returns with a backup from before its rebuild."""

import signal

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    wait_for_problem,
)

REMOVE_FIRST_IDENTITY = (
    "UPDATE tenantshift.server SET assignment = assignment::jsonb - 'first_identity'"
)


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_backup_is_closed_although_the_catalog_was_rebuilt_since(
    create_cluster, is_earlier_release
):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    instance = cluster.get_process("db-0-postgres-0")
    if is_earlier_release:
        for index in range(2):
            cluster.get_process(f"db-0-{index}").kill()
        with connect_to_server(cluster, "db-0") as connection:
            connection.execute(REMOVE_FIRST_IDENTITY)
    cluster.stop()
    backup = instance.snapshot_disk()
    cluster.get_processes("catalog")[0].wipe_disk()
    cluster.start()
    wait_until(lambda: cluster.get_tenants().get(tenant), "the catalog has recovered")
    wait_until(lambda: cluster.run_command("region", "resume").returncode == 0, "moves resume")
    cluster.run_json("rebuild", "db-0", "--yes")

    instance.kill(signal.SIGTERM)
    instance.restore_disk(backup)
    instance.start()

    wait_for_problem(cluster, "incarnation=1")
    with connect_to_server(cluster, "db-0") as connection:
        query = "SELECT datallowconn FROM pg_database WHERE datname = %s"
        assert fetch_value(connection, query, tenant) is False
