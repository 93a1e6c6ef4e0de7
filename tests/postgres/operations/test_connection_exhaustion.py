"""Clients use every connection that PostgreSQL does not reserve for superusers."""

import contextlib

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
)


def count_agent_sessions(connection):
    query = "SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'tenantshift%'"
    return fetch_value(connection, query)


@pytest.mark.parametrize("free_count", [3, 2])
def test_takeover_ends_a_cutover_with_only_reserved_connections(create_cluster, free_count):
    parameters = {"max_connections": "40", "superuser_reserved_connections": str(free_count)}
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, postgres={"parameters": parameters}
    )
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    (resident,) = cluster.create_tenants("db-1", file_count=0)
    get_standby_agent(cluster, "db-1").kill()
    agent = cluster.get_primary("db-1")
    failpoint = cluster.arm_failpoint("server.before_import_activated")
    with contextlib.ExitStack() as clients:
        observer = clients.enter_context(connect_to_server(cluster, "db-1"))
        operation_id = cluster.start_operation("move", tenant, "--to=db-1")
        failpoint.wait_until_hit()
        wait_until(lambda: not count_agent_sessions(observer), "the agent's sessions have ended")
        with pytest.raises(psycopg.OperationalError, match="remaining connection slots"):
            while True:
                clients.enter_context(connect_to_server(cluster, "db-1", resident, "tenant_owner"))
        agent.restart()

        cluster.assert_operation_reaches(operation_id, "succeeded")
        generation = fetch_value(observer, "SELECT generation FROM tenantshift.server")
        assert cluster.run_json("tenant", "delete", tenant)
        assert fetch_value(observer, "SELECT generation FROM tenantshift.server") == generation
