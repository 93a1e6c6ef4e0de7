"""One role's hash, password or code opens nothing else."""

import asyncio
import time

import psycopg
import pytest

from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.runtime.credentials import RELOAD_INTERVAL_SECONDS
from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import LOGIN, SOURCE, TARGET, AdoptedTenant, store_password
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    open_library_client,
)
from tests.postgres.support.gateways import (
    GATEWAY,
    wait_for_refusal,
)


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster)


def test_long_hash_affects_only_its_role(cluster):
    tenant, key = AdoptedTenant(cluster), "A" * 43 + "="
    verifier = f"SCRAM-SHA-256$4096:{'A' * 2400}${key}:{key}"
    update = f"UPDATE pg_authid SET rolpassword = '{verifier}' WHERE rolname = 'a'"
    tenant.execute(SOURCE, "CREATE ROLE a LOGIN", update, "ALTER ROLE {0} PASSWORD 'second'")
    tenant.assert_can_read(password="second")
    url = cluster.get_tenants()[tenant.name]["connection_url"]
    for password in ("second", verifier):
        wait_for_refusal(url, "authentication failed", user="a", password=password)


def test_password_of_another_server_is_rejected(cluster):
    tenant, other = AdoptedTenant(cluster), AdoptedTenant(cluster, TARGET)
    tenant.execute(SOURCE, f"CREATE ROLE app {LOGIN}")
    tenant.assert_can_read("app")
    tenant.execute(SOURCE, "ALTER ROLE app NOLOGIN")
    other.execute(TARGET, "CREATE ROLE app LOGIN PASSWORD 'other'")
    other.assert_can_read("app", "other")
    url = cluster.get_tenants()[tenant.name]["connection_url"]
    wait_for_refusal(url, "authentication failed", user="app", password="other")


def test_stored_password_admits_no_superuser_and_no_role_without_login(cluster):
    tenant, other = AdoptedTenant(cluster), AdoptedTenant(cluster)
    url, superuser = cluster.get_tenants()[tenant.name]["connection_url"], f"{tenant.name}_admin"
    tenant.execute(SOURCE, f"CREATE ROLE {superuser} SUPERUSER {LOGIN}")
    tenant.execute(SOURCE, f"ALTER ROLE {other.owner} PASSWORD NULL")
    for role in (superuser, tenant.owner, other.owner):
        store_password(cluster, role, "first")
    time.sleep(RELOAD_INTERVAL_SECONDS)  # The next login reads all three.
    tenant.execute(SOURCE, "ALTER ROLE {0} PASSWORD 'second'")
    tenant.assert_can_read(password="second")

    with pytest.raises(psycopg.OperationalError):
        psycopg.connect(url, user=superuser, password="first")
    tenant.execute(SOURCE, "ALTER ROLE {0} NOLOGIN")
    for password in ("second", "first"):
        wait_for_refusal(url, "authentication failed", password=password)


def test_new_client_does_not_get_the_backend_of_a_revoked_role(cluster):
    tenant = AdoptedTenant(cluster)
    tenant.execute(
        SOURCE, "CREATE ROLE {0}_payroll ROLE {0}", "ALTER ROLE {0} SET role = {0}_payroll"
    )
    with tenant.connect() as earlier:
        assert fetch_value(earlier, "SELECT current_user") == f"{tenant.name}_payroll"
        tenant.execute(SOURCE, "REVOKE {0}_payroll FROM {0}")
        with tenant.connect() as later:
            assert fetch_value(later, "SELECT current_user") == tenant.owner


@pytest.mark.extended
def test_login_trigger_decides_although_a_backend_is_pooled(create_cluster):
    defaults = {"postgres_version": 17}
    cluster = create_postgres_cluster(create_cluster, 1, defaults, app_server_count=0)
    tenant = AdoptedTenant(cluster)
    with tenant.connect(), connect_to_server(cluster, SOURCE, tenant.name) as direct:
        direct.execute(
            "CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN "
            "IF session_user <> 'postgres' THEN RAISE 'is blocked'; END IF; END $$;"
            "CREATE EVENT TRIGGER refuse ON login EXECUTE FUNCTION refuse()"
        )
        url = cluster.get_tenants()[tenant.name]["connection_url"]
        with pytest.raises(psycopg.OperationalError, match="is blocked"):
            psycopg.connect(url, password="first")


def test_login_check_calls_no_operator_of_the_tenant(cluster):
    """The check's transaction commits, so each call would leave a row."""
    tenant = AdoptedTenant(cluster)
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_backup {LOGIN} IN ROLE {{0}}")
    with connect_to_server(cluster, SOURCE, tenant.name) as direct:
        direct.execute("CREATE TABLE calls (); GRANT INSERT ON calls TO PUBLIC")
        for name, left, right, result in [
            ("*", "numeric", "int", "numeric"),
            ("=", "int8", "int8", "bool"),
            ("=", "oid", "oid", "bool"),
            ("/", "int", "int", "int"),
        ]:
            direct.execute(
                f"CREATE FUNCTION trap({left}, {right}) RETURNS {result} LANGUAGE sql AS "
                f"'INSERT INTO public.calls SELECT; SELECT $1 OPERATOR(pg_catalog.{name}) $2';"
                f"CREATE OPERATOR {name} (LEFTARG = {left}, RIGHTARG = {right}, FUNCTION = trap)"
            )
        tenant.execute(SOURCE, "ALTER DATABASE {0} SET search_path = public, pg_catalog")
        tenant.assert_can_read("{0}_backup")
        assert fetch_value(direct, "SELECT count(*) FROM calls") == 0


async def test_routers_call_no_operator_or_function_of_the_tenant(cluster):
    (tenant,), api = cluster.create_tenants(SOURCE, file_count=0), cluster.get_data_api()
    body = "LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END'"
    with connect_to_server(cluster, SOURCE, tenant) as direct:
        for type_name in ("text", "bytea"):
            direct.execute(f"CREATE FUNCTION trap({type_name}, {type_name}) RETURNS bool {body}")
            for name in ("=", "<>"):
                arguments = f"LEFTARG = {type_name}, RIGHTARG = {type_name}, FUNCTION = trap"
                direct.execute(f"CREATE OPERATOR {name} ({arguments})")
        for signature in (
            "hashtext(text) RETURNS int",
            "nextval(regclass) RETURNS int8",
            "current_setting(text) RETURNS text",
            "pg_advisory_xact_lock_shared(int8) RETURNS void",
        ):
            direct.execute(f"CREATE FUNCTION {signature} {body}")
        direct.execute(f'ALTER DATABASE "{tenant}" SET search_path = public, pg_catalog')

    def is_served():
        responses = api.put_row(tenant, "notes", "key", b""), api.get_row(tenant, "notes", "key")
        return [response.status for response in responses] == [204, 200]

    await asyncio.to_thread(wait_until, is_served, "the data API serves the tenant")
    async with (
        open_library_client(cluster) as client,
        client.begin_transaction(tenant, timeout_seconds=120) as connection,
    ):
        await connection.execute("DELETE FROM notes")


def test_role_name_in_another_encoding_stops_no_update(cluster):
    tenant = AdoptedTenant(cluster)
    tenant.execute(SOURCE, "CREATE DATABASE legacy ENCODING LATIN1 LOCALE 'C' TEMPLATE template0")
    with connect_to_server(cluster, SOURCE, "legacy") as connection:
        connection.execute(f'CREATE ROLE "müller" {LOGIN}')
        try:
            tenant.execute(SOURCE, "ALTER ROLE {0} PASSWORD 'second'")
            tenant.assert_can_read(password="second")
            AdoptedTenant(cluster).assert_can_read()
        finally:
            connection.execute('DROP ROLE "müller"')


def test_open_migration_delays_only_its_tenants_new_tables(cluster):
    tenant, other = cluster.create_tenants(SOURCE, count=2, file_count=0)
    api = cluster.get_data_api()
    cluster.wait_for_write(tenant, SOURCE)
    with connect_to_server(cluster, SOURCE, tenant) as connection:
        connection.execute("BEGIN; CREATE TABLE orders (id int)")
        assert api.put_row(tenant, "orders", "key", b"").status == 503
        wait_until(lambda: api.put_row(other, "orders", "key", b"").status == 204, "it is created")
        connection.execute("ROLLBACK")
    wait_until(lambda: api.put_row(tenant, "orders", "key", b"").status == 204, "it is created")


def test_killed_gateway_serves_its_tenants_after_a_start(cluster):
    tenant = AdoptedTenant(cluster)
    cluster.get_process(GATEWAY).kill()
    cluster.start()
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
