"""Who can log in through PgBouncer, and to what."""

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster, 1, app_server_count=0)


def wait_for_refusal(url, expected_text, **parameters):
    def is_refused():
        try:
            psycopg.connect(url, **parameters).close()
        except psycopg.OperationalError as error:
            return expected_text in str(error)

    wait_until(is_refused, f"PgBouncer answers {expected_text!r}")


def test_logins_follow_the_roles_of_the_server(cluster):
    url = cluster.run_json("tenant", "create", "acme")["connection_url"]
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE ROLE reader LOGIN PASSWORD 'secret'")
        connect_to_tenant(cluster, "acme", user="reader", password="secret").close()
        connection.execute("ALTER ROLE reader NOLOGIN")
    wait_for_refusal(url, "authentication failed", user="reader", password="secret")
    wait_for_refusal(url, "authentication failed", password="wrong")
    wait_for_refusal(
        url, "authentication failed", user="postgres", password=get_password(cluster, "postgres")
    )


def test_deleted_tenant_loses_its_route_and_can_be_created_again(cluster):
    url = cluster.run_json("tenant", "create", "globex")["connection_url"]
    connect_to_tenant(cluster, "globex").close()
    cluster.run_json("tenant", "delete", "globex")
    wait_for_refusal(url, "no such database", password=get_password(cluster))

    cluster.run_json("tenant", "create", "globex")
    with connect_to_tenant(cluster, "globex") as connection:
        assert fetch_value(connection, "SELECT current_database()") == "globex_e2"


def test_name_of_the_admin_console_is_refused(cluster):
    assert cluster.run_command("tenant", "create", "pgbouncer").returncode == 2
    assert cluster.run_json("doctor") == []
