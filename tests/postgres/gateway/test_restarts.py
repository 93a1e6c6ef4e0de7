"""`restart` replaces a gateway without an error for any client, and new gateways change no URL."""

import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.launcher.processes import find_processes, is_process_running
from tenantshift.launcher.state import StateDirectory
from tenantshift.verification.cluster import write_fleet_file
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    COPY_IDENTITY,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
)
from tests.postgres.support.gateways import GATEWAY, read_gateway_metric

SLEEP_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster, app_server_count=0, orchestrator_count=1)


def change_gateway_keys(cluster, **keys):
    fleet = tomllib.loads(cluster.fleet_file.read_text())
    write_fleet_file(cluster.fleet_file, fleet | {"gateway": keys})
    cluster.start()


def find_current_process(cluster):
    return find_processes(StateDirectory(cluster.state_directory))[GATEWAY]


def test_restart_fails_no_login_and_no_transaction(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    url, password = cluster.get_tenants()[tenant]["connection_url"], get_password(cluster)
    former, is_finished = find_current_process(cluster), threading.Event()

    def log_in_repeatedly():
        while not is_finished.is_set():
            psycopg.connect(url, password=password).close()

    with connect_to_tenant(cluster, tenant) as client, ThreadPoolExecutor() as executor:
        client.execute("CREATE TEMPORARY TABLE note (); BEGIN; INSERT INTO note DEFAULT VALUES")
        logins = executor.submit(log_in_repeatedly)
        try:
            for _ in range(2):
                cluster.run_json("restart", "gateway")
        finally:
            is_finished.set()
        logins.result()
        client.execute("COMMIT")
        assert fetch_value(client, "SELECT count(*) FROM note") == 1
        wait_until(lambda: read_gateway_metric(cluster, "draining_processes") == 1, "one remains")
        assert read_gateway_metric(cluster, "clients") == 0
    wait_until(lambda: not is_process_running(former), "it has exited with its last client")


def test_replaced_process_gets_cancel_requests_and_follows_moves(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.run_json("tenant", "pool-mode", tenant, "transaction")
    with connect_to_tenant(cluster, tenant) as client, ThreadPoolExecutor() as executor:
        cluster.run_json("restart", "gateway")
        connect_to_tenant(cluster, tenant).close()
        statement = executor.submit(client.execute, "SELECT pg_sleep(600)")
        with connect_to_server(cluster, "db-0") as server:
            wait_until(lambda: fetch_value(server, SLEEP_QUERY), "the statement runs")
        client.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            statement.result(timeout=60)

        identities = {fetch_value(client, f"SELECT {COPY_IDENTITY}")}
        move = executor.submit(cluster.run_json, "move", tenant, "--to=db-1")
        while not move.done():
            with client.transaction():
                identities.add(fetch_value(client, f"SELECT {COPY_IDENTITY}, pg_sleep(0.01)"))
        move.result()
        assert len(identities) == 2


def test_gateway_keeps_serving_if_its_replacement_fails(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    change_gateway_keys(cluster, server_tls_cert_file="/nonexistent/cert.pem")
    result = cluster.run_command("restart", "gateway")
    change_gateway_keys(cluster)
    assert result.returncode == 1 and "still serves" in result.stderr
    connect_to_tenant(cluster, tenant).close()


def test_replaced_process_ends_its_clients_after_the_drain_timeout(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    change_gateway_keys(cluster, drain_timeout_s=0.1)
    cluster.run_json("restart", "gateway")
    former, client = find_current_process(cluster), connect_to_tenant(cluster, tenant)
    change_gateway_keys(cluster)
    cluster.run_json("restart", "gateway")
    wait_until(lambda: not is_process_running(former), "the former process has exited")
    with pytest.raises(psycopg.errors.AdminShutdown):
        client.execute("SELECT")


def test_added_gateways_change_no_url(cluster):
    def list_urls():
        return {name: view["connection_url"] for name, view in cluster.get_tenants().items()}

    cluster.create_tenants("db-0", count=3, file_count=0)
    expected = list_urls()
    change_gateway_keys(cluster, count=3)
    assert list_urls() == expected
    cluster.run_json("restart", "gateway", "orchestrator")
    assert list_urls() == expected
