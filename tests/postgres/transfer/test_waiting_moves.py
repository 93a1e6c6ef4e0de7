"""A move that cannot cut over yet does not suspend the other moves of its servers."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from tenantshift.postgres.lifecycle.usage import MIN_TENANT_RATE
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)


@contextlib.contextmanager
def run_queries(cluster, tenants):
    stopped = threading.Event()

    def run_client(connection):
        with connection:
            while not stopped.wait(0.005):
                connection.execute("SELECT 1")

    with ThreadPoolExecutor(len(tenants)) as executor:
        try:
            for tenant in tenants:
                executor.submit(run_client, connect_to_tenant(cluster, tenant))
            min_rate = 3 * MIN_TENANT_RATE * len(tenants)
            wait_until(
                lambda: sum(s["load"] for s in cluster.get_servers().values()) > min_rate,
                "the tenants have traffic",
            )
            yield
        finally:
            stopped.set()


def test_paused_moves_do_not_stop_an_import(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 3, app_server_count=0)
    waiting = cluster.create_tenants("db-0", count=2, file_count=0)
    (other,) = cluster.create_tenants("db-2", file_count=40)
    log_file = cluster.get_primary("db-0").log_file
    with run_queries(cluster, [*waiting, other]):
        for tenant in waiting:
            with connect_to_tenant(cluster, tenant) as connection, connection.transaction():
                # The move cannot end before it is paused, and waits once it has copied the tenant.
                query = "SELECT pg_backend_pid() FROM pg_sleep(1.5)"
                pid = fetch_value(connection, query)
                cluster.start_operation("move", tenant, "--to=db-1")
                (move,) = wait_until(lambda t=tenant: cluster.list_moves(tenant=t), "it has begun")
                cluster.run_json("pause", move["id"])
                message = f"the transaction of pid {pid}"
                wait_until(lambda m=message: m in log_file.read_text(), "it has copied the tenant")
        cluster.start_operation("move", other, "--to=db-1")
        wait_until(lambda: cluster.get_tenants()[other]["server"] == "db-1", "it has moved", 90)
    assert {cluster.get_tenants()[tenant]["server"] for tenant in waiting} == {"db-0"}
