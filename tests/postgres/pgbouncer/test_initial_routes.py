"""partition-4: a PgBouncer with an empty directory accepts no connection before it has routes."""

import contextlib
import socket

import psycopg
import pytest

from tenantshift.runtime.addresses import split_address
from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_unknown_handoffs import kill_processes, list_agents
from tests.postgres.support.connections import create_postgres_cluster, fetch_value, get_password
from tests.postgres.support.poolers import POOLER, get_pooler_address, list_sidecars


@pytest.fixture
def cluster(create_cluster):
    return create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)


@pytest.fixture
def urls(cluster):
    """By server, the URL of a tenant. PgBouncer is then stopped, and its directory is erased."""
    tenants = {name: cluster.create_tenants(name, file_count=0)[0] for name in ("db-0", "db-1")}
    views = cluster.get_tenants()
    cluster.run_json("down", POOLER)
    kill_processes(*list_sidecars(cluster))
    cluster.get_process(POOLER).wipe_disk()
    return {server: views[tenant]["connection_url"] for server, tenant in tenants.items()}


def is_listening(cluster):
    address = split_address(get_pooler_address(cluster))
    with contextlib.suppress(ConnectionRefusedError), socket.create_connection(address):
        return True
    return False


def assert_first_login_succeeds(cluster, url):
    wait_until(lambda: is_listening(cluster), "PgBouncer listens")
    with psycopg.connect(url, password=get_password(cluster)) as connection:
        assert fetch_value(connection, "SELECT 1") == 1


def test_connections_are_refused_until_an_orchestrator_answers(cluster, urls):
    pooler, (orchestrator,) = cluster.get_process(POOLER), cluster.get_processes("orchestrator")
    pooler.log_file.write_text("")
    kill_processes(orchestrator)
    pooler.start()
    wait_until(
        lambda: is_listening(cluster) or "routes_unavailable" in pooler.log_file.read_text(),
        "the supervisor has started",
    )
    assert not is_listening(cluster)
    orchestrator.start()
    for url in urls.values():
        assert_first_login_succeeds(cluster, url)


@pytest.mark.parametrize(
    "server",
    ["db-1", pytest.param("db-0", marks=pytest.mark.xfail(reason="partition-4", strict=True))],
)
def test_pgbouncer_starts_while_the_agents_of_db_0_are_down(cluster, urls, server):
    kill_processes(*list_agents(cluster, "db-0"))
    cluster.get_process(POOLER).start()
    assert_first_login_succeeds(cluster, urls[server])
