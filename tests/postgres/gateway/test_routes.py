"""Who can log in through a gateway, and to what."""

import contextlib
import select
import signal

import psycopg
import pytest
from psycopg import pq
from psycopg.conninfo import make_conninfo

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    MAJOR_VERSION,
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
)
from tests.postgres.support.gateways import (
    GATEWAY,
    get_gateway_address,
    read_gateway_metric,
    wait_for_problem,
    wait_for_refusal,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster, 1, app_server_count=0)


def test_logins_follow_the_roles_of_the_server_at_once(cluster):
    url = cluster.run_json("tenant", "create", "acme")["connection_url"]
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE ROLE reader LOGIN PASSWORD 'secret'")
        connection.execute("GRANT CONNECT ON DATABASE acme TO reader")
        for change, reversal in [
            ("NOLOGIN", "LOGIN"),
            ("VALID UNTIL '2000-01-01'", "VALID UNTIL 'infinity'"),
        ]:
            psycopg.connect(url, user="reader", password="secret").close()
            connection.execute(f"ALTER ROLE reader {change}")
            with pytest.raises(psycopg.OperationalError, match="authentication failed"):
                psycopg.connect(url, user="reader", password="secret")
            connection.execute(f"ALTER ROLE reader {reversal}")
    for user, password in [
        ("tenant_owner", "wrong"),
        ("missing", "secret"),
        ("postgres", get_password(cluster, "postgres")),
        ("tenantshift_sidecar", get_password(cluster, "tenantshift_sidecar")),
    ]:
        with pytest.raises(psycopg.OperationalError, match="authentication failed"):
            psycopg.connect(url, user=user, password=password)


def test_deleted_tenant_loses_its_route_and_can_be_created_again(cluster):
    url = cluster.run_json("tenant", "create", "globex")["connection_url"]
    with contextlib.closing(connect_to_tenant(cluster, "globex")) as earlier_client:
        cluster.run_json("tenant", "delete", "globex")
        wait_for_refusal(url, "does not exist", password=get_password(cluster))

        cluster.run_json("tenant", "create", "globex")
        with psycopg.connect(url, password=get_password(cluster)) as connection:
            assert fetch_value(connection, "SELECT current_database()") == "globex"
        assert cluster.get_tenants()["globex"]["epoch"] == 2
        with pytest.raises(psycopg.OperationalError):
            earlier_client.execute("SELECT")


def test_last_tenant_of_a_role_can_be_deleted_and_created_again(create_cluster):
    """The deletion also removes the role's password."""
    cluster = create_postgres_cluster(create_cluster, 1, app_server_count=0)
    for _ in range(2):
        cluster.run_json("tenant", "create", "globex")
        with connect_to_tenant(cluster, "globex") as connection:
            connection.execute("CREATE TABLE note ()")
        cluster.run_json("tenant", "delete", "globex")
        wait_until(lambda: not read_gateway_metric(cluster, "backends"), "the backends are closed")


def test_login_that_outlasts_its_tenant_is_rejected(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    url = cluster.get_tenants()[tenant]["connection_url"]
    connect_to_tenant(cluster, tenant).close()
    conninfo = make_conninfo(url, password=get_password(cluster), sslmode="disable")
    login = pq.PGconn.connect_start(conninfo.encode())
    wait_until(lambda: login.connect_poll() == pq.PollingStatus.READING, "the startup is sent")
    assert select.select([login.socket], [], [], 60)[0]  # The gateway requests the password.

    cluster.run_json("tenant", "delete", tenant)

    wait_until(lambda: login.connect_poll() == pq.PollingStatus.FAILED, "the login has failed")
    assert b"does not exist" in login.error_message


def test_gateway_follows_only_the_tenants_that_have_had_a_client(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    used, *_ = cluster.create_tenants("db-0", count=3, file_count=0)
    cluster.create_tenants("db-1", file_count=0)
    url = cluster.get_tenants()[used]["connection_url"]
    connect_to_tenant(cluster, used).close()
    wait_for_refusal(url, "does not exist", dbname="unknown", password="any")
    assert [read_gateway_metric(cluster, name) for name in ("tenants", "servers")] == [1, 1]


def test_only_the_names_of_templates_are_reserved(cluster):
    assert cluster.run_command("tenant", "create", "tenantshift_template").returncode == 2
    cluster.run_json("tenant", "create", "pgbouncer")
    connect_to_tenant(cluster, "pgbouncer").close()
    assert cluster.run_json("doctor") == []


def test_status_and_doctor_name_a_gateway_that_is_down(cluster):
    cluster.get_process(GATEWAY).kill(signal.SIGTERM)
    wait_for_problem(cluster, "gateway_down")
    status, doctor = cluster.run_command("status"), cluster.run_command("doctor")
    cluster.start()
    assert doctor.returncode == 1
    assert get_gateway_address(cluster) in status.stdout
    assert get_gateway_address(cluster) in doctor.stdout
    wait_until(lambda: cluster.run_json("status")["healthy"], "the problem has cleared")


def test_doctor_names_a_database_whose_clients_cannot_confirm_the_primary(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    argument_types = "boolean,text,text" if MAJOR_VERSION < 17 else "boolean,text,text,boolean"
    privilege = f"EXECUTE ON FUNCTION pg_logical_emit_message({argument_types})"
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute(f"REVOKE {privilege} FROM PUBLIC")
        (finding,) = [item for item in cluster.run_json("doctor") if tenant in item["problem"]]
        connection.execute(f"GRANT {privilege} TO PUBLIC")
    assert f"GRANT {privilege}" in finding["fix"]


def test_up_names_a_tls_file_that_the_gateway_cannot_load(create_cluster):
    gateway = {"server_tls_cert_file": "/nonexistent/cert.pem"}
    cluster = create_postgres_cluster(create_cluster, 1, start=False, gateway=gateway)
    result = cluster.run_command("up", cluster.fleet_file)
    assert result.returncode == 1 and "/nonexistent/cert.pem" in result.stderr
