"""All gateways together keep to three quarters of a server's `max_connections`."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    get_password,
    get_sql_ports,
)
from tests.postgres.support.gateways import (
    GATEWAY,
    pause_processes,
    read_gateway_metric,
    wait_for_problem,
)

BUDGET = 48
OTHER_GATEWAY = "gateway-default-1"
COUNT_QUERY = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'tenant_owner'"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster,
        1,
        app_server_count=0,
        orchestrator_count=1,
        gateway={"count": 2, "pool_size": 100, "default_pool_mode": "transaction"},
        postgres={"parameters": {"max_connections": "64"}},
    )


class Transactions:
    """Clients that each hold a backend, or wait for one."""

    def __init__(self, cluster, cleanup):
        self._cluster, self._cleanup = cluster, cleanup
        (self._tenant,) = cluster.create_tenants("db-0", file_count=0)
        self._executor = ThreadPoolExecutor(2 * BUDGET)
        cleanup.callback(self._executor.shutdown, wait=False)
        self._server = cleanup.enter_context(connect_to_server(cluster, "db-0"))

    def start_transactions(self, gateway, count):
        port, password = get_sql_ports(self._cluster, gateway)[gateway], get_password(self._cluster)
        url = f"postgresql://tenant_owner@127.0.0.1:{port}/{self._tenant}"

        def start_transaction():
            client = psycopg.connect(url, password=password)
            self._cleanup.callback(client.close)
            client.execute("SELECT")
            return client

        return [self._executor.submit(start_transaction) for _ in range(count)]

    def count_backends(self):
        return fetch_value(self._server, COUNT_QUERY)

    def wait_within_budget(self, condition, description):
        def check_condition():
            assert self.count_backends() <= BUDGET
            return condition()

        wait_until(check_condition, description)


@pytest.fixture
def transactions(cluster):
    cluster.start()
    with contextlib.ExitStack() as cleanup:
        yield Transactions(cluster, cleanup)


def get_usage(cluster):
    region = cluster.create_admin_client().send_request("GET", "/v1/region")
    return region["connections"].get("db-0", {})


def count_started(futures):
    return sum(future.done() and not future.result().closed for future in futures)


def test_second_gateway_gets_only_what_the_first_has_released(cluster, transactions):
    first = [item.result() for item in transactions.start_transactions(GATEWAY, BUDGET)]
    second = transactions.start_transactions(OTHER_GATEWAY, 5)
    assert "48 of 48 connections" in wait_for_problem(cluster, "clients_queued")["message"]
    usage = cluster.run_json("status")["regions"][0]["connections"]["db-0"]
    assert (usage["backend_count"], usage["waiting_client_count"]) == (BUDGET, 5)
    assert "48/48" in cluster.run_command("status").stdout
    assert read_gateway_metric(cluster, "backend_limit") == BUDGET - 5
    assert count_started(second) == 0

    for client in first[:5]:
        client.commit()

    transactions.wait_within_budget(lambda: count_started(second) == 5, "the queue is served")


def test_new_agent_withholds_a_silent_gateways_connections(cluster, transactions):
    for item in transactions.start_transactions(GATEWAY, 38):
        item.result()
    silent, agent = cluster.get_process(GATEWAY), cluster.get_primary("db-0")
    with pause_processes([silent.find_process()]):
        agent.kill()
        second = transactions.start_transactions(OTHER_GATEWAY, BUDGET)

        def has_rest():
            """The silent gateway can also have idle backends, from logins that nobody awaited."""
            withheld_count = get_usage(cluster).get("withheld_count", 0)
            counts = withheld_count + count_started(second), transactions.count_backends()
            return 38 <= withheld_count < BUDGET and counts == (BUDGET, BUDGET)

        transactions.wait_within_budget(has_rest, "the other gateway has the rest of the budget")
        silent.kill()
    cluster.start()
    transactions.wait_within_budget(
        lambda: count_started(second) == BUDGET, "the restart has released the reserve"
    )
