"""A gateway that has just started rejects a login only on positive evidence."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tenantshift.gateway.control.server_directory import FILE_NAME
from tenantshift.verification.polling import wait_until
from tests.postgres.cutover.test_unknown_handoffs import (
    accepts_connections,
    kill_processes,
    list_agents,
)
from tests.postgres.support.connections import (
    COPY_IDENTITY,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
)
from tests.postgres.support.gateways import GATEWAY, get_gateway_address, start_gateway


@pytest.fixture(scope="module")
def shared_cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster,
        3,
        app_server_count=0,
        orchestrator_count=1,
        gateway={"count": 2},
        moves={"max_write_pause_ms": 100_000},
    )


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.start()
    return shared_cluster


def connect_once(cluster, tenant, *fallback_addresses, **parameters):
    """Logs in through `GATEWAY`, without a retry."""
    addresses = ",".join([get_gateway_address(cluster), *fallback_addresses])
    url = f"postgresql://tenant_owner@{addresses}/{tenant}"
    return psycopg.connect(url, password=get_password(cluster), **parameters)


def erase_gateway(cluster):
    cluster.run_json("down", GATEWAY)
    cluster.get_process(GATEWAY).wipe_disk()


def wait_for_stored_servers(cluster, name=GATEWAY):
    path = cluster.get_process(name).data_directory / FILE_NAME
    wait_until(lambda: path.exists() and "db-2" in path.read_text(), f"{name} stores the servers")


def test_empty_gateway_without_an_orchestrator_lets_libpq_try_another(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    other = "gateway-default-1"
    wait_for_stored_servers(cluster, other)
    erase_gateway(cluster)
    kill_processes(*cluster.get_processes("orchestrator"))
    start_gateway(cluster)

    with connect_once(cluster, tenant, get_gateway_address(cluster, other)) as connection:
        assert f"127.0.0.1:{connection.info.port}" == get_gateway_address(cluster, other)

    cluster.get_processes("orchestrator")[0].start()
    connect_once(cluster, tenant).close()


def test_empty_gateway_serves_other_servers_while_the_agents_of_one_are_down(cluster):
    waiting, served = (cluster.create_tenants(name, file_count=0)[0] for name in ("db-0", "db-1"))
    erase_gateway(cluster)
    kill_processes(*list_agents(cluster, "db-0"))
    start_gateway(cluster)

    connect_once(cluster, served).close()
    with pytest.raises(psycopg.OperationalError, match="is unavailable"):
        connect_once(cluster, waiting)

    cluster.start()
    connect_once(cluster, waiting).close()


@pytest.mark.parametrize("stopped", ["none", "source", "orchestrator", "source and orchestrator"])
def test_first_login_reaches_a_tenant_that_moved_while_the_gateway_was_down(cluster, stopped):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    connect_once(cluster, tenant).close()
    wait_for_stored_servers(cluster)
    cluster.run_json("down", GATEWAY)
    for server in ("db-1", "db-2"):
        cluster.run_json("move", tenant, f"--to={server}")
    with connect_to_server(cluster, "db-2", tenant) as connection:
        expected = fetch_value(connection, f"SELECT {COPY_IDENTITY}")
    if "orchestrator" in stopped:
        kill_processes(*cluster.get_processes("orchestrator"))
    if "source" in stopped:
        kill_processes(*list_agents(cluster, "db-0"))

    start_gateway(cluster)

    with connect_once(cluster, tenant) as connection:
        assert fetch_value(connection, f"SELECT {COPY_IDENTITY}") == expected


def test_unknown_tenant_is_denied_only_by_the_catalog(cluster):
    with pytest.raises(psycopg.OperationalError, match="does not exist"):
        connect_once(cluster, "unknown")
    kill_processes(*cluster.get_processes("orchestrator"))
    with pytest.raises(psycopg.OperationalError, match="is unavailable"):
        connect_once(cluster, "unknown")


def test_gateway_with_a_damaged_file_starts(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    cluster.run_json("down", GATEWAY)
    (cluster.get_process(GATEWAY).data_directory / FILE_NAME).write_bytes(bytes(100))
    start_gateway(cluster)
    connect_once(cluster, tenant).close()


def test_gateway_that_starts_during_a_cutover_delays_logins(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    connect_to_tenant(cluster, tenant).close()
    cluster.run_json("down", GATEWAY)
    with (
        ThreadPoolExecutor() as executor,
        contextlib.closing(connect_to_server(cluster, "db-0", tenant)) as direct,
    ):
        direct.execute("BEGIN")
        operation_id = cluster.start_operation("move", tenant, "--to=db-1", "--strategy=dump")
        wait_until(lambda: not accepts_connections(cluster, "db-0", tenant), "the fence waits")
        start_gateway(cluster)
        with pytest.raises(psycopg.errors.ConnectionTimeout):
            connect_once(cluster, tenant, connect_timeout=5)
        login = executor.submit(connect_once, cluster, tenant)
        direct.execute("COMMIT")
        with login.result() as connection:
            assert fetch_value(connection, "SELECT 1") == 1
    cluster.assert_operation_reaches(operation_id, "succeeded")
