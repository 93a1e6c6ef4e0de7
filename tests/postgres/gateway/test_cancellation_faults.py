"""Cancel requests that meet a cutover, a restart or a disconnection."""

import contextlib
import random
import select
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg.pq import ConnStatus

from tenantshift.verification.polling import wait_until
from tests.postgres.gateway.test_cancellation import WAIT_QUERY, open_client, pause_wal_senders
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    connect_to_url,
    create_postgres_cluster,
    fetch_value,
    get_password,
)
from tests.postgres.support.external_server import run_external_server, run_program
from tests.postgres.support.gateways import (
    GATEWAY,
)


@pytest.fixture
def cluster(create_cluster):
    return create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)


@pytest.fixture
def tenant(cluster):
    return cluster.create_tenants("db-0", file_count=0)[0]


def test_statement_whose_cancel_request_waits_ends_after_the_loss_of_the_gateway(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 1, {"replica_count": 2}, app_server_count=0)
    with open_client(cluster) as (client, wait_for_event):
        tenant = client.info.dbname
        client.pgconn.send_query(b"SELECT pg_sleep(600)")
        wait_for_event("PgSleep")
        with pause_wal_senders(cluster):
            client.cancel_safe()
            cluster.get_process(GATEWAY).kill()
    shutil.rmtree(cluster.get_process(GATEWAY).data_directory)
    cluster.start()
    with connect_to_server(cluster, "db-0") as monitor:
        wait_until(
            lambda: not fetch_value(monitor, WAIT_QUERY, tenant, "PgSleep"),
            "the statement is cancelled",
        )


@pytest.mark.parametrize("standby_count", [0, pytest.param(1, marks=pytest.mark.extended)])
def test_gateway_survives_abandoned_requests_for_a_unix_socket(create_cluster, standby_count):
    with run_external_server(standby_count=standby_count) as (primary, *_):
        directory = primary.data_directory
        options = f"-p {primary.port} -h 127.0.0.1 -k {directory} --wal_level=logical"
        run_program(
            "pg_ctl", "restart", "-D", primary.pgdata, "-o", options, "-l", directory / "log"
        )
        cluster = create_cluster(0, app_server_count=0, orchestrator_count=1)
        conninfo = f"host={directory} port={primary.port} user=postgres dbname=postgres"
        cluster.run_json(
            "server", "add", "db-0", f"--connection-string={conninfo}", "--durability=asynchronous"
        )
        cluster.run_json("tenant", "create", "acme")
        url, password = cluster.get_tenants()["acme"]["connection_url"], get_password(cluster)
        gateway = cluster.get_process(GATEWAY).find_process()
        for index in range(40):
            with contextlib.closing(connect_to_url(url, password=password)) as client:
                client.pgconn.send_query(b"SELECT pg_sleep(0.2)")
                time.sleep(0.05)
                request = client.pgconn.cancel_conn()
                request.start()
                while request.status not in (ConnStatus.AWAITING_RESPONSE, ConnStatus.BAD):
                    select.select([], [request.socket], [], 1)
                    request.poll()
                time.sleep(0.0001 * index)
                request.finish()
                time.sleep(0.3)
            assert gateway.is_running()
        with connect_to_url(url, password=password) as client, primary.connect() as monitor:
            client.pgconn.send_query(b"SELECT pg_sleep(120)")
            query = "SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(120)'"
            wait_until(lambda: fetch_value(monitor, query), "the statement runs")
            client.cancel_safe()
            assert b"canceling statement" in client.pgconn.get_result().error_message
            client.close()


def test_cancelling_clients_stay_connected_during_moves(cluster, tenant):
    is_finished = threading.Event()

    def cancel_statements():
        with contextlib.closing(connect_to_tenant(cluster, tenant)) as client:
            while not is_finished.is_set():
                timer = threading.Timer(random.uniform(0, 0.06), client.cancel_safe)
                timer.start()
                try:
                    with contextlib.suppress(psycopg.errors.QueryCanceled):
                        client.execute("SELECT pg_sleep(0.04)")
                finally:
                    timer.join()

    with ThreadPoolExecutor(6) as executor:
        clients = [executor.submit(cancel_statements) for _ in range(6)]
        try:
            for target in ["db-1", "db-0"] * 8:
                cluster.run_json("move", tenant, f"--to={target}")
        finally:
            is_finished.set()
    for client in clients:
        client.result()
