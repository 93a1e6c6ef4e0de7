"""Who can log in through PgBouncer, to what, and how its tenants are paused."""

import asyncio
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import pq
from psycopg.conninfo import make_conninfo

from tenantshift.protocol.postgres import DatabaseLocation
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    connect_to_pooler_console,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
    get_sql_ports,
    list_pooler_routes,
)
from tests.postgres.support.poolers import (
    POOLER,
    list_sidecars,
    open_mock_source,
    wait_for_problem,
    wait_for_refusal,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster, 1, app_server_count=0)


def test_logins_follow_the_roles_of_the_server(cluster):
    url = cluster.run_json("tenant", "create", "acme")["connection_url"]
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE ROLE reader LOGIN PASSWORD 'secret'")
        connect_to_tenant(cluster, "acme", user="reader", password="secret").close()
        connection.execute("ALTER ROLE reader NOLOGIN")
    wait_for_refusal(url, "authentication failed", user="reader", password="secret")
    # PgBouncer before 1.26.2 resets the password of a role that leaves this file to an empty one.
    users_file = cluster.get_process(POOLER).data_directory / "users.txt"
    assert '"reader" "SCRAM-SHA-256$' in users_file.read_text()
    wait_for_refusal(url, "authentication failed", password="wrong")
    wait_for_refusal(
        url, "authentication failed", user="postgres", password=get_password(cluster, "postgres")
    )


def test_deleted_tenant_loses_its_route_and_can_be_created_again(cluster):
    cluster.create_tenants("db-0", file_count=0)  # It keeps the owner's password valid.
    url = cluster.run_json("tenant", "create", "globex")["connection_url"]
    connect_to_tenant(cluster, "globex").close()
    cluster.run_json("tenant", "delete", "globex")
    wait_for_refusal(url, "no such database", password=get_password(cluster))

    cluster.run_json("tenant", "create", "globex")
    with connect_to_tenant(cluster, "globex") as connection:
        assert fetch_value(connection, "SELECT current_database()") == "globex"
    assert cluster.get_tenants()["globex"]["epoch"] == 2


def test_last_tenant_of_a_role_can_be_deleted_and_created_again(create_cluster):
    """The deletion also removes the role's password."""
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    for _ in range(2):
        cluster.run_json("tenant", "create", "globex")
        with connect_to_tenant(cluster, "globex") as connection:
            connection.execute("CREATE TABLE note ()")
        cluster.run_json("tenant", "delete", "globex")
        wait_until(lambda: "globex" not in list_pooler_routes(cluster), "the route is removed")


def test_login_that_outlasts_its_tenant_is_rejected(cluster):
    """Before 1.26.2, such a login would continue with the freed pool.

    The other tenant keeps the role's password valid, so that the login gets that far.
    """
    tenant, _ = cluster.create_tenants("db-0", count=2, file_count=0)
    url = cluster.get_tenants()[tenant]["connection_url"]
    connect_to_tenant(cluster, tenant).close()
    login = pq.PGconn.connect_start(make_conninfo(url, password=get_password(cluster)).encode())

    def has_login():
        with connect_to_pooler_console(cluster) as console:
            rows = console.execute("SHOW SOCKETS").fetchall()
        if any((row["state"], row["database"]) == ("cl_login", tenant) for row in rows):
            return True
        login.connect_poll()
        return False

    wait_until(has_login, "the login has begun")
    cluster.run_json("tenant", "delete", tenant)
    wait_until(lambda: tenant not in list_pooler_routes(cluster), "the route is removed")

    wait_until(lambda: login.connect_poll() == pq.PollingStatus.FAILED, "the login has failed")
    assert b"disabled" in login.error_message or b"database removed" in login.error_message
    assert list_pooler_routes(cluster)


async def test_pause_does_not_wait_for_the_transaction_of_another_paused_tenant(cluster):
    tenants = cluster.create_tenants("db-0", count=2, file_count=0)
    with (
        connect_to_tenant(cluster, tenants[0]) as busy,
        connect_to_tenant(cluster, tenants[1]) as idle,
    ):
        busy.execute("BEGIN")
        idle.execute("SELECT")
        async with open_mock_source(cluster) as source:
            assert not await source.pause_tenant(tenants[0], timeout_seconds=0.2)
            assert await source.pause_tenant(tenants[1])
            assert list_pooler_routes(cluster)[tenants[0]]["paused"]


@pytest.fixture
def slow_retry_cluster(create_cluster):
    """After an interrupted server login, its PgBouncer refuses queries for 5 s."""
    pgbouncer = {"parameters": {"server_login_retry": "5"}}
    return create_postgres_cluster(create_cluster, 1, app_server_count=0, pgbouncer=pgbouncer)


async def test_query_that_arrives_just_before_a_pause_causes_no_error(slow_retry_cluster):
    cluster = slow_retry_cluster
    cluster.run_json("tenant", "create", "acme")
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("ALTER SYSTEM SET pre_auth_delay = 2")
        connection.execute("SELECT pg_reload_conf()")
    failpoint = cluster.arm_failpoint("sidecar.before_pause", "stop")

    def send_query_before_pause():
        with failpoint.keep_paused():
            query = executor.submit(fetch_value, late, "SELECT 1")
            time.sleep(0.5)
            busy.execute("COMMIT")
        return query

    with (
        connect_to_tenant(cluster, "acme") as busy,
        connect_to_tenant(cluster, "acme") as late,
        ThreadPoolExecutor() as executor,
    ):
        busy.execute("BEGIN")  # It occupies the only server connection.
        async with open_mock_source(cluster) as source:
            pause = source.pause_tenant("acme")
            query = await asyncio.to_thread(send_query_before_pause)
            assert await pause
        wait_until(lambda: not list_pooler_routes(cluster)["acme"]["paused"], "acme has resumed")

        busy.execute("BEGIN")
        assert query.result() == fetch_value(late, "SELECT 1") == 1


async def test_pause_and_its_connection_limit_end_without_a_sidecar(cluster):
    def get_state():
        route = list_pooler_routes(cluster)[tenant]
        return route["paused"], route["max_connections"]

    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        async with open_mock_source(cluster) as source:
            assert await source.pause_tenant(tenant)
            assert get_state() == (1, 1)
            for sidecar in list_sidecars(cluster):
                sidecar.kill()
        wait_until(lambda: get_state() == (0, 0), "the pause and the limit are removed")
        assert fetch_value(connection, "SELECT 1") == 1
    cluster.start()


async def test_client_that_connects_during_a_route_switch_causes_no_error(slow_retry_cluster):
    """Its login starts a server login. A pause would interrupt that, and so fail the next query."""
    cluster = slow_retry_cluster
    url = cluster.run_json("tenant", "create", "acme")["connection_url"]
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE next_copy")
        port = connection.info.port
    location = DatabaseLocation("127.0.0.1", port, "next_copy", 2, 1, major_version=MAJOR_VERSION)
    password = get_password(cluster)

    def log_in_repeatedly():
        while True:
            with psycopg.connect(url, password=password, autocommit=True) as connection:
                if fetch_value(connection, "SELECT current_database()") == "next_copy":
                    return

    with connect_to_tenant(cluster, "acme") as client, ThreadPoolExecutor() as executor:
        async with open_mock_source(cluster) as source:
            assert await source.pause_tenant("acme")
            source.end_cutovers(location)
            logins = [executor.submit(log_in_repeatedly) for _ in range(4)]

        assert fetch_value(client, "SELECT current_database()") == "next_copy"
        for login in logins:
            login.result()


def test_reserved_names_are_refused(cluster):
    assert cluster.run_command("tenant", "create", "tenantshift_template").returncode == 2
    assert cluster.run_command("tenant", "create", "pgbouncer").returncode == 2
    assert cluster.run_json("doctor") == []
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE pgbouncer")
    assert cluster.run_command("tenant", "adopt", "--server=db-0", "--dry-run").returncode == 1


def test_doctor_names_a_pgbouncer_that_is_down(cluster):
    cluster.get_process(POOLER).kill(signal.SIGTERM)
    wait_for_problem(cluster, "pgbouncer_down")
    result = cluster.run_command("doctor")
    cluster.start()
    assert result.returncode == 1
    assert f"127.0.0.1:{get_sql_ports(cluster, POOLER)[POOLER]}" in result.stdout


def test_doctor_names_a_database_whose_clients_cannot_confirm_the_primary(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    argument_types = "boolean,text,text" if MAJOR_VERSION < 17 else "boolean,text,text,boolean"
    privilege = f"EXECUTE ON FUNCTION pg_logical_emit_message({argument_types})"
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute(f"REVOKE {privilege} FROM PUBLIC")
        (finding,) = [item for item in cluster.run_json("doctor") if tenant in item["problem"]]
        connection.execute(f"GRANT {privilege} TO PUBLIC")
    assert f"GRANT {privilege}" in finding["fix"]


def test_status_names_a_pgbouncer_that_does_not_answer(cluster):
    address = f"127.0.0.1:{get_sql_ports(cluster, POOLER)[POOLER]}"
    cluster.get_process(POOLER).kill(signal.SIGTERM)
    wait_for_problem(cluster, "pgbouncer_down")
    output = cluster.run_command("status").stdout
    cluster.start()
    assert address in output
    wait_until(lambda: cluster.run_json("status")["healthy"], "the problem has cleared")


def test_unsupported_parameter_is_refused(create_cluster):
    pgbouncer = {"parameters": {"unix_socket_dir": ""}}
    cluster = create_postgres_cluster(create_cluster, start=False, pgbouncer=pgbouncer)
    result = cluster.run_command("up", cluster.fleet_file)
    assert result.returncode == 2 and "unix_socket_dir" in result.stderr
