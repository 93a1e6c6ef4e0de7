"""No stale route reaches a released database, whose name another tenant has taken."""

import asyncio
import contextlib
import uuid

import psycopg
import pytest

from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    execute_with_timeout,
    fetch_value,
    get_password,
    open_library_client,
)
from tests.postgres.support.gateways import GATEWAY

INSERT = "INSERT INTO note VALUES (1) RETURNING id"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    routing = {"feed": False}
    return create_postgres_cluster(create_shared_cluster, app_server_count=1, routing=routing)


@pytest.fixture
def tenant(cluster):
    name = f"t{uuid.uuid4().hex[:12]}"
    cluster.run_json("tenant", "create", name, "--server=db-0")
    with connect_to_tenant(cluster, name) as connection:
        connection.execute("CREATE TABLE note (id int)")
    return name


def test_app_server_with_a_stale_route_uses_the_new_tenant(cluster, tenant):
    cluster.wait_for_write(tenant, "db-0")
    with connect_to_server(cluster, "db-0", tenant) as connection:
        query = 'SELECT array_agg(lsn) FROM "load-0"'
        expected_lsns = fetch_value(connection, query)
    cluster.run_json("tenant", "release", tenant)
    cluster.run_json("tenant", "create", tenant, "--server=db-1")

    cluster.wait_for_write(tenant, "db-1")

    with connect_to_server(cluster, "db-0", tenant) as connection:
        assert fetch_value(connection, query) == expected_lsns


def test_gateway_that_was_paused_cannot_use_the_released_database(cluster, tenant):
    url = cluster.get_tenants()[tenant]["connection_url"]
    with contextlib.closing(connect_to_tenant(cluster, tenant)) as client:
        client.execute("SELECT pg_advisory_unlock_all()")
        with cluster.get_process(GATEWAY).keep_paused():
            cluster.run_json("tenant", "release", tenant)
            client.pgconn.send_query(INSERT.encode())  # The gateway finds it when it resumes.
        assert client.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
        with contextlib.suppress(psycopg.OperationalError):
            parameters = {"password": get_password(cluster), "connect_timeout": 2}
            with contextlib.closing(psycopg.connect(url, autocommit=True, **parameters)) as other:
                assert execute_with_timeout(other, INSERT, 2) is None
    with connect_to_server(cluster, "db-0", tenant) as connection:
        assert fetch_value(connection, "SELECT count(*) FROM note") == 0


async def test_library_session_that_has_unlocked_everything_uses_the_new_tenant(
    cluster, tenant, monkeypatch
):
    async def follow_no_feed(*arguments, **keywords):
        yield await asyncio.Event().wait()

    monkeypatch.setattr("tenantshift.router.router.follow_feed", follow_no_feed)
    async with open_library_client(cluster) as client:
        async with client.begin_transaction(tenant, timeout_seconds=120) as connection:
            await connection.execute("SELECT pg_advisory_unlock_all()")
        cluster.run_json("tenant", "release", tenant)
        cluster.run_json("tenant", "create", tenant, "--server=db-1")
        async with client.begin_transaction(tenant, timeout_seconds=120) as connection:
            cursor = await connection.execute("SELECT to_regclass('note')")
            assert await cursor.fetchone() == (None,)


def test_released_database_can_be_adopted_and_moved(cluster, tenant):
    cluster.run_json("tenant", "release", tenant)
    cluster.run_json("tenant", "adopt", tenant, "--server=db-0")
    for server in ("db-1", "db-0"):
        with connect_to_tenant(cluster, tenant) as client:
            assert fetch_value(client, INSERT) == 1
        cluster.run_json("move", tenant, f"--to={server}")
