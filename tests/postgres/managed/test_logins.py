"""Logins through the gateway while the agent cannot read `pg_authid`."""

import contextlib

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.managed.tenants import PASSWORD, adopt_tenant, create_database, supply_password
from tests.postgres.support.connections import connect_to_server, connect_to_tenant, fetch_value
from tests.postgres.support.managed_servers import run_managed_cluster


@pytest.fixture(scope="module")
def secret_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("secrets")


@pytest.fixture(scope="module")
def cluster(create_shared_cluster, secret_directory):
    hooks = {"role_password": ["sh", "-c", 'cat "$0/$TENANTSHIFT_ROLE"', str(secret_directory)]}
    with run_managed_cluster(create_shared_cluster, {"db-0": 17}, hooks=hooks) as cluster:
        yield cluster


def can_log_in(cluster, tenant, password):
    url = cluster.get_tenants()[tenant]["connection_url"]
    with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url, password=password):
        return True
    return False


def change_password(cluster, role, password):
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute(f"ALTER ROLE {role} PASSWORD '{password}'")


def assert_not_stored(cluster, password):
    for path in filter(lambda path: path.is_file(), cluster.state_directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            assert password.encode() not in path.read_bytes(), path
    assert password not in cluster.run_command("events").stdout


def test_supplied_password_gives_the_exact_verifier(cluster):
    name = create_database(cluster)
    cluster.run_json("tenant", "adopt", "--server=db-0", name)
    assert not can_log_in(cluster, name, PASSWORD)
    assert "cannot log in with that password" in supply_password(cluster, name, password="x").stderr
    assert "not an ordinary login role" in supply_password(cluster, "provider_admin").stderr

    assert supply_password(cluster, name).returncode == 0

    assert can_log_in(cluster, name, PASSWORD)
    assert not can_log_in(cluster, name, "wrong")
    query = (
        "SELECT verifier = rolpassword FROM pg_authid "
        "JOIN tenantshift.verifiers ON role_oid = oid WHERE rolname = %s"
    )
    with connect_to_server(cluster, "db-0") as connection:
        assert fetch_value(connection, query, name)
    assert "store_role_password" in cluster.run_command("events").stdout
    assert_not_stored(cluster, PASSWORD)


def test_changed_password_ends_at_once_and_the_hook_supplies_the_next(cluster, secret_directory):
    tenant = adopt_tenant(cluster)
    with connect_to_tenant(cluster, tenant, password=PASSWORD) as connection:
        connection.execute("SELECT")  # The gateway keeps this backend in its pool.

    change_password(cluster, tenant, "rotated-secret")

    assert not can_log_in(cluster, tenant, PASSWORD)
    assert not can_log_in(cluster, tenant, "rotated-secret")
    (secret_directory / tenant).write_text("rotated-secret\n")
    wait_until(lambda: can_log_in(cluster, tenant, "rotated-secret"), "the hook's password works")
    assert not can_log_in(cluster, tenant, PASSWORD)
    assert_not_stored(cluster, "rotated-secret")


def test_gateway_does_not_admit_the_agents_role(cluster):
    tenant = adopt_tenant(cluster)
    url = cluster.get_tenants()[tenant]["connection_url"]
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(url, user="tenantshift", password="agent")
