"""A session of a LATIN1 database stores its own bytes in the shared catalogs."""

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    cluster = create_postgres_cluster(create_shared_cluster, app_server_count=0)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'")
    return cluster


def execute_in_latin1(cluster, statement):
    with connect_to_server(cluster, "db-0", "latin") as connection:
        connection.execute(statement)


def test_names_do_not_stop_the_server(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    file_count = cluster.get_servers()["db-0"]["file_count"]
    execute_in_latin1(cluster, "CREATE ROLE josé LOGIN PASSWORD 'password'")
    execute_in_latin1(cluster, "CREATE DATABASE josé")
    wait_until(
        lambda: cluster.get_servers()["db-0"]["file_count"] > file_count + 200,
        "the new database's files are counted",
    )
    execute_in_latin1(cluster, "CREATE ROLE later LOGIN PASSWORD 'later'")
    with connect_to_tenant(cluster, tenant, user="later", password="later") as connection:
        assert fetch_value(connection, "SELECT current_user") == "later"
    cluster.run_json("move", tenant, "--to=db-1")
    cluster.run_json("audit")


@pytest.mark.parametrize(
    "statement",
    [
        "COMMENT ON DATABASE \"{}\" IS 'Société'",
        "ALTER DATABASE \"{}\" SET app.company = 'Société'",
        'CREATE ROLE andré LOGIN; GRANT CONNECT ON DATABASE "{}" TO andré',
    ],
)
def test_move_does_not_alter_text_in_another_encoding(cluster, statement):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    execute_in_latin1(cluster, statement.format(tenant))
    result = cluster.run_command("move", tenant, "--to=db-1")
    assert result.returncode == 1
    assert "is not valid UTF-8" in result.stderr
    cluster.run_json("tenant", "delete", tenant)
    with pytest.raises(psycopg.OperationalError, match="does not exist"):
        connect_to_server(cluster, "db-0", tenant)


def test_refused_move_succeeds_once_the_role_is_renamed(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    execute_in_latin1(cluster, f'CREATE ROLE rené; GRANT CONNECT ON DATABASE "{tenant}" TO rené')
    assert cluster.run_command("move", tenant, "--to=db-1").returncode == 1
    execute_in_latin1(cluster, "ALTER ROLE rené RENAME TO rene")
    cluster.run_json("move", tenant, "--to=db-1")


@pytest.mark.xfail(reason="access-5", raises=AssertionError, strict=True)
def test_tenant_with_a_comment_in_another_encoding_moves(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    execute_in_latin1(cluster, f"COMMENT ON DATABASE \"{tenant}\" IS 'Société'")
    assert cluster.run_command("move", tenant, "--to=db-1").returncode == 0
