"""One role's hash, password or code opens nothing else, and PgBouncer survives its own exit."""

import pytest

from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import LOGIN, SOURCE, TARGET, AdoptedTenant
from tests.postgres.poolers import find_pgbouncer_process, wait_for_problem, wait_for_refusal
from tests.postgres.support import connect_to_server, create_postgres_cluster, open_library_client


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster)


def test_long_hash_affects_only_its_role(cluster):
    tenant, key = AdoptedTenant(cluster), "A" * 43 + "="
    verifier = f"SCRAM-SHA-256$4096:{'A' * 2400}${key}:{key}"
    update = f"UPDATE pg_authid SET rolpassword = '{verifier}' WHERE rolname = 'a'"
    tenant.execute(SOURCE, "CREATE ROLE a LOGIN", update, "ALTER ROLE {0} PASSWORD 'second'")
    tenant.assert_can_read(password="second")
    wait_for_problem(cluster, "pgbouncer_password_unusable")


def test_password_of_another_server_is_rejected(cluster):
    tenant, other = AdoptedTenant(cluster), AdoptedTenant(cluster, TARGET)
    tenant.execute(SOURCE, f"CREATE ROLE app {LOGIN}")
    tenant.assert_can_read("app")
    tenant.execute(SOURCE, "ALTER ROLE app NOLOGIN")
    other.execute(TARGET, "CREATE ROLE app LOGIN PASSWORD 'other'")
    other.assert_can_read("app", "other")
    url = cluster.get_tenants()[tenant.name]["connection_url"]
    wait_for_refusal(url, "rejected", user="app", password="other")


def test_pgbouncer_is_restarted(cluster):
    tenant, process = AdoptedTenant(cluster), find_pgbouncer_process(cluster)
    process.kill()
    wait_until(lambda: not process.is_running(), "PgBouncer has exited")
    tenant.assert_can_read()


def test_missing_table_named_excluded(cluster):
    (tenant,), api = cluster.create_tenants(SOURCE, file_count=0), cluster.get_data_api()
    cluster.wait_for_write(tenant, SOURCE)
    assert api.delete_row(tenant, "excluded", "key", {"If-Match": "*"}).status == 412
    wait_until(lambda: api.put_row(tenant, "excluded", "key", b"").status == 204, "a PUT succeeds")


def test_data_api_runs_no_table_code_as_a_superuser(cluster):
    tenant = AdoptedTenant(cluster, owner="postgres").name
    cluster.wait_for_write(tenant, SOURCE)
    with connect_to_server(cluster, SOURCE, tenant) as connection:
        connection.execute('ALTER TABLE "load-0" ADD CHECK (lsn >= 0)')
    assert cluster.get_data_api().put_row(tenant, "load-0", "key", b"").status == 409


async def test_library_refuses_an_invalid_tenant_name(cluster):
    async with open_library_client(cluster) as client:
        with pytest.raises(InvalidRequestError):
            async with client.begin_transaction("m\udcfcller"):
                pass
