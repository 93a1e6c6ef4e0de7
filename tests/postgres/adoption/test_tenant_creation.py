"""`tenant create` and `tenant adopt` return URLs that work at once, with any driver."""

import subprocess
from urllib.parse import urlsplit

import psycopg
import pytest

from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_url,
    create_postgres_cluster,
    create_slow_request_client,
    fetch_value,
    get_password,
    list_databases,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(
        create_shared_cluster,
        server_count=1,
        app_server_count=0,
        orchestrator_count=1,
        gateway={"count": 2},
    )


def test_each_single_host_url_works_as_soon_as_the_tenant_exists(cluster):
    admin, password = create_slow_request_client(cluster), get_password(cluster)
    urls = admin.send_request("POST", "/v1/tenants", {"tenants": [{"name": "new"}]})["tenants"][0]
    addresses = [urlsplit(url).netloc.partition("@")[2] for url in urls["single_host_urls"]]
    assert len(addresses) == 2 and f"@{','.join(addresses)}/" in urls["connection_url"]
    for url in urls["single_host_urls"]:
        psycopg.connect(url, password=password).close()

    for name in (f"adopted{index}" for index in range(5)):
        with connect_to_server(cluster, "db-0") as connection:
            connection.execute(f"CREATE ROLE {name} LOGIN PASSWORD 'secret'")
            connection.execute(f"CREATE DATABASE {name} OWNER {name}")
        admin.send_request("POST", "/v1/servers/db-0/adopt", {"include": [name]})
        for address in addresses:
            psycopg.connect(f"postgresql://{name}:secret@{address}/{name}").close()


def test_tenant_with_an_owner_and_a_template_is_private(cluster):
    cluster.create_tenants("db-0", file_count=0)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute('CREATE DATABASE "Base schema"')
    with connect_to_server(cluster, "db-0", "Base schema") as connection:
        connection.execute("CREATE TABLE plan AS SELECT 7 AS id; GRANT SELECT ON plan TO PUBLIC")
    argv = [DEFAULT_EXECUTABLE, "role", "password", 'Ana "A"']
    subprocess.run(argv, input="secret\n", text=True, env=cluster.environment, check=True)
    arguments = ("tenant", "create", "private", '--owner=Ana "A"', "--template=Base schema")
    wait_until(lambda: cluster.run_command(*arguments).returncode == 0, "the password has arrived")

    url = cluster.get_tenants()["private"]["connection_url"]
    with connect_to_url(url, password="secret") as connection:
        assert fetch_value(connection, "SELECT current_user || id FROM plan") == 'Ana "A"7'
    with pytest.raises(psycopg.OperationalError, match="permission denied"):
        connect_to_server(cluster, "db-0", "private", "tenant_owner")


@pytest.mark.parametrize(
    ("option", "expected_text"),
    [
        ("--owner=absent", 'no role "absent"'),
        ("--owner=postgres", "reserved"),
        ("--template=absent", 'no template database "absent"'),
    ],
)
def test_unusable_owner_or_template_is_refused(cluster, option, expected_text):
    result = cluster.run_command("tenant", "create", "refused", option)
    assert result.returncode and expected_text in result.stderr
    assert not any(name.startswith("refused") for name in list_databases(cluster, "db-0"))
