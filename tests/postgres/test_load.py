"""The load that agents report for their tenants."""

import contextlib
import time

from tenantshift.postgres.primary import MAINTENANCE_INTERVAL_SECONDS
from tenantshift.verification.polling import wait_until
from tests.postgres.support import connect_to_server, create_postgres_cluster, fetch_value

IDLE_SESSION_COUNT = 20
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
    with connect_to_server(cluster, "db-0") as connection:
        with contextlib.ExitStack() as sessions:
            for _ in range(IDLE_SESSION_COUNT):
                sessions.enter_context(connect_to_server(cluster, "db-0", idle))
            for _ in range(200):
                connection.execute(DDL_BATCH)
        commit_count = wait_until(
            lambda: fetch_value(connection, FINAL_COMMIT_COUNT_QUERY, idle),
            "the idle sessions have reported their catch-up transactions",
        )

    run_transactions(commit_count)
    time.sleep(2 * MAINTENANCE_INTERVAL_SECONDS)
    wait_until(lambda: get_load(busy) > 2 * get_load(idle), f"{busy} has most of the load")
