"""`tenant pool-mode` returns once the tenant's gateways use the mode."""

import time

from tenantshift.postgres.state.gateway_client import SILENCE_SECONDS
from tests.postgres.support.connections import (
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)
from tests.postgres.support.gateways import GATEWAY


def assert_advisory_lock_is_exclusive(cluster, tenant):
    with connect_to_tenant(cluster, tenant) as first, connect_to_tenant(cluster, tenant) as second:
        assert fetch_value(first, "SELECT pg_try_advisory_lock(1)")
        assert not fetch_value(second, "SELECT pg_try_advisory_lock(1)")


def test_advisory_lock_is_exclusive_directly_after_the_command(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    for tenant in cluster.create_tenants("db-0", count=6, file_count=0):
        cluster.run_json("tenant", "pool-mode", tenant, "session")
        assert_advisory_lock_is_exclusive(cluster, tenant)


def test_gateway_that_missed_the_command_gives_no_new_client_the_former_mode(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant):
        with cluster.get_process(GATEWAY).keep_paused():
            time.sleep(SILENCE_SECONDS + 1)  # The agent then sends it nothing.
            cluster.run_json("tenant", "pool-mode", tenant, "session")
        assert_advisory_lock_is_exclusive(cluster, tenant)
