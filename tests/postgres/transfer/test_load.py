"""The load that agents report for their tenants."""

import contextlib
import time

from tenantshift.handoff.load import MAX_BURST_SECONDS
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)
from tests.postgres.support.gateways import read_gateway_metric

MEASUREMENT_INTERVAL_SECONDS = 1  # of the agent's task "measuring databases"
IDLE_SESSION_COUNT = 20
ANALYZED_TABLE_COUNT = 400
DDL_BATCH = "CREATE TABLE note (id serial PRIMARY KEY, body text); DROP TABLE note;" * 20
FINAL_COMMIT_COUNT_QUERY = """
SELECT max(xact_commit) FROM pg_stat_database WHERE datname = %s AND numbackends = 0
"""


def test_ddl_in_another_database_is_not_load_of_an_idle_tenant(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    idle, busy = cluster.create_tenants("db-0", 2, file_count=0)

    def get_load(tenant):
        return cluster.get_tenants()[tenant]["load"]

    def run_transactions(count):
        with connect_to_server(cluster, "db-0", busy) as connection:
            for _ in range(count):
                connection.execute("SELECT")

    def is_load_measured():
        run_transactions(1)
        return get_load(busy) > 0

    wait_until(is_load_measured, f"{busy} has load")
    # Both tenants commit equally often, for longer than a burst that the load would omit.
    deadline, matched_count = time.monotonic() + 1.5 * MAX_BURST_SECONDS, 0
    with connect_to_server(cluster, "db-0") as connection:
        while time.monotonic() < deadline:
            with contextlib.ExitStack() as sessions:
                for _ in range(IDLE_SESSION_COUNT):
                    sessions.enter_context(connect_to_server(cluster, "db-0", idle))
                for _ in range(40):
                    connection.execute(DDL_BATCH)
            commit_count = wait_until(
                lambda: fetch_value(connection, FINAL_COMMIT_COUNT_QUERY, idle),
                "the idle sessions have reported their catch-up transactions",
            )
            run_transactions(commit_count - matched_count)
            matched_count = commit_count

    time.sleep(2 * MEASUREMENT_INTERVAL_SECONDS)
    loads = {name: tenant["load"] for name, tenant in cluster.get_tenants().items()}
    assert loads[busy] > 2 * loads[idle]


def test_resets_of_pooled_backends_are_not_load(create_cluster):
    gateway = {"default_pool_mode": "transaction"}
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0, gateway=gateway)
    pooled, direct = cluster.create_tenants("db-0", 2, file_count=0)
    with (
        connect_to_tenant(cluster, pooled) as first,
        connect_to_tenant(cluster, pooled) as second,
        connect_to_server(cluster, "db-0", direct) as connection,
    ):
        deadline = time.monotonic() + 1.5 * MAX_BURST_SECONDS
        while time.monotonic() < deadline:
            for client in (first, connection, second, connection):
                client.execute("SELECT FROM pg_am")  # Without a table, no counter is reported.
                time.sleep(0.02)
        tenants = cluster.get_tenants()

    assert read_gateway_metric(cluster, "resets") > 10
    assert 0 < tenants[pooled]["load"] < 2 * tenants[direct]["load"]  # 3 times, with the resets


def test_autovacuum_is_not_load_of_an_idle_tenant(create_cluster):
    postgres = {"parameters": {"autovacuum_naptime": "1s"}}
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0, postgres=postgres)
    idle, busy = cluster.create_tenants("db-0", 2, file_count=0)
    table = "CREATE TABLE note_{} AS SELECT generate_series(1, 100)"
    query = "SELECT xact_commit FROM pg_stat_database WHERE datname = %s AND numbackends = 0"
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("ALTER SYSTEM SET autovacuum = off")
        connection.execute("SELECT pg_reload_conf()")
        with connect_to_server(cluster, "db-0", idle) as session:
            session.execute(";".join(map(table.format, range(ANALYZED_TABLE_COUNT))))

        def count_commits():
            return max([count for (count,) in connection.execute(query, [idle])], default=0)

        expected_count = wait_until(count_commits, "the session has ended") + ANALYZED_TABLE_COUNT
        time.sleep(2 * MEASUREMENT_INTERVAL_SECONDS)
        connection.execute("ALTER SYSTEM SET autovacuum = on")
        connection.execute("SELECT pg_reload_conf()")
        wait_until(lambda: count_commits() >= expected_count, "autovacuum has analyzed the tables")
    with connect_to_server(cluster, "db-0", busy) as connection:
        for _ in range(ANALYZED_TABLE_COUNT // 2):
            connection.execute("SELECT")

    def is_load_correct():
        tenants = cluster.get_tenants()
        return tenants[busy]["load"] > 2 * tenants[idle]["load"]

    wait_until(is_load_correct, f"{busy} has most of the load")
