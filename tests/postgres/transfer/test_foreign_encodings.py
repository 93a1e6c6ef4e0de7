"""A session of a LATIN1 database stores its own bytes in the shared catalogs."""

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
)

INDEX_SETUP = """
CREATE TABLE note AS SELECT 'a' AS body;
CREATE FUNCTION add_company(text) RETURNS text IMMUTABLE
    RETURN $1 || current_setting('app.company');
CREATE INDEX ON note (add_company(body))
"""
TEXTS_QUERY = """
WITH objects AS (
    SELECT oid FROM pg_database WHERE datname = %(name)s
    UNION SELECT oid FROM pg_roles WHERE rolname = %(name)s)
SELECT textsend(description) FROM pg_shdescription WHERE objoid IN (TABLE objects)
UNION ALL SELECT textsend(unnest(setconfig)) FROM pg_db_role_setting
WHERE setdatabase IN (TABLE objects) OR setrole IN (TABLE objects) ORDER BY 1
"""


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


def test_move_does_not_alter_a_role_name_in_another_encoding(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    statement = f'CREATE ROLE andré LOGIN; GRANT CONNECT ON DATABASE "{tenant}" TO andré'
    execute_in_latin1(cluster, statement)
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


@pytest.mark.parametrize("strategy", ["dump", "stream"])
@pytest.mark.parametrize("encoding", ["latin1", "sql_ascii", "utf8"])
def test_comments_and_settings_in_another_encoding_keep_their_bytes(cluster, encoding, strategy):
    tenant = f"{encoding}_{strategy}"
    options = f"OWNER {tenant} TEMPLATE template0 ENCODING {encoding} LOCALE 'C'"
    for statement in (
        "CREATE ROLE {0} LOGIN",
        f"CREATE DATABASE {{0}} {options}",
        "COMMENT ON DATABASE {0} IS 'Société'",
        "COMMENT ON ROLE {0} IS 'L''été à 100%'",
        "ALTER DATABASE {0} SET app.company = 'Société'",
        "ALTER DATABASE {0} SET search_path = public, société",
        "ALTER ROLE {0} SET app.season = 'été'",
        "ALTER ROLE {0} SET search_path = public, été",
        "ALTER ROLE {0} IN DATABASE {0} SET app.month = 'août'",
    ):
        execute_in_latin1(cluster, statement.format(tenant))
    if encoding != "utf8":
        with connect_to_server(cluster, "db-0", tenant) as connection:
            connection.execute(f"SET ROLE {tenant}; {INDEX_SETUP}")

    def read_texts(server):
        with connect_to_server(cluster, server) as connection:
            return connection.execute(TEXTS_QUERY, {"name": tenant}).fetchall()

    expected = read_texts("db-0")
    cluster.run_json("tenant", "adopt", tenant, "--server=db-0")
    cluster.run_json("move", tenant, "--to=db-1", f"--strategy={strategy}")
    assert read_texts("db-1") == expected and len(expected) == 7
    if encoding != "utf8":
        with connect_to_server(cluster, "db-1", tenant) as connection:
            connection.execute("SET enable_seqscan = off")
            query = "SELECT count(*) FROM note WHERE add_company(body) = add_company('a')"
            assert fetch_value(connection, query) == 1


@pytest.mark.xfail(reason="access-5", raises=AssertionError, strict=True)
def test_tenant_with_a_role_name_in_another_encoding_moves(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    execute_in_latin1(cluster, f'CREATE ROLE zoé; GRANT CONNECT ON DATABASE "{tenant}" TO zoé')
    assert cluster.run_command("move", tenant, "--to=db-1").returncode == 0
