"""`tenant pool-mode` returns once the tenant's PgBouncers use the mode."""

from tests.postgres.support.connections import (
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)
from tests.postgres.support.poolers import list_sidecars


def test_advisory_lock_is_exclusive_directly_after_the_command(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    for tenant in cluster.create_tenants("db-0", count=6, file_count=0):
        cluster.run_json("tenant", "pool-mode", tenant, "session")

        with (
            connect_to_tenant(cluster, tenant) as first,
            connect_to_tenant(cluster, tenant) as second,
        ):
            assert fetch_value(first, "SELECT pg_try_advisory_lock(1)")
            assert not fetch_value(second, "SELECT pg_try_advisory_lock(1)")


def test_command_fails_while_a_serving_pgbouncer_lacks_the_mode(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    for sidecar in list_sidecars(cluster):
        sidecar.kill()

    result = cluster.run_command("tenant", "pool-mode", tenant, "session")

    assert result.returncode == 1
    assert "has not loaded it yet" in result.stderr
    cluster.start()
    cluster.run_json("tenant", "pool-mode", tenant, "session")
