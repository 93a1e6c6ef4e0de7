"""`restart` replaces a gateway without an error for any client, and new gateways change no URL."""

import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.launcher.processes import find_processes, is_process_running, stop_processes
from tenantshift.launcher.state import StateDirectory
from tenantshift.verification.cluster import write_fleet_file
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    COPY_IDENTITY,
    MAJOR_VERSION,
    connect_to_server,
    connect_to_tenant,
    connect_to_url,
    create_postgres_cluster,
    fetch_value,
    get_password,
)
from tests.postgres.support.gateways import GATEWAY, read_gateway_metric
from tests.support.hosts import build_host, build_server, open_host_fleet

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


def test_down_stops_a_replaced_process_whose_successor_has_died(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    former, client = find_current_process(cluster), connect_to_tenant(cluster, tenant)
    cluster.run_json("restart", "gateway")
    stop_processes([find_current_process(cluster)])
    assert fetch_value(client, "SELECT 1") == 1
    cluster.run_json("down", "gateway")
    assert not is_process_running(former)
    client.close()
    cluster.start()


def test_added_gateways_change_no_url(cluster):
    def list_urls():
        return {name: view["connection_url"] for name, view in cluster.get_tenants().items()}

    cluster.create_tenants("db-0", count=3, file_count=0)
    expected = list_urls()
    change_gateway_keys(cluster, count=3)
    assert list_urls() == expected
    cluster.run_json("restart", "gateway", "orchestrator")
    assert list_urls() == expected


def test_gateway_on_its_own_host_keeps_a_tls_client_through_a_restart(create_cluster):
    hosts = [
        build_host("a", catalog=True, orchestrator_count=1, gateway_count=0),
        build_host("g", gateway_count=1),
    ]
    server = build_server("db", "a", driver="postgres", postgres_version=MAJOR_VERSION)
    with open_host_fleet(create_cluster) as fleet:
        fleet.write_fleet_file(hosts=hosts, servers=[server])
        fleet.start_hosts("ag")
        url = fleet.run_json("a", "tenant", "create", "acme")["connection_url"]
        assert hosts[1]["address"] in url
        password = fleet.read_json_file("a", "cluster.json")["postgres_password"]
        options = {"password": password, "sslmode": "require", "channel_binding": "require"}
        with connect_to_url(url, **options) as client, ThreadPoolExecutor() as executor:
            statement = executor.submit(client.execute, "SELECT pg_sleep(600)")
            fleet.run_json("g", "restart")
            psycopg.connect(url, **options).close()
            client.cancel_safe()
            with pytest.raises(psycopg.errors.QueryCanceled):
                statement.result(timeout=60)
