"""A gateway admits a login only if the tenant's own server would admit it now."""

import socket
import struct
from pathlib import Path

import psycopg
import pytest

from tests.postgres.access.tenants import LOGIN, SOURCE, TARGET, AdoptedTenant
from tests.postgres.support.connections import connect_to_server, fetch_value
from tests.postgres.support.gateways import get_gateway_address

CLIENT_ADDRESS = "127.0.0.2"


def try_pooled_login(tenant, role, password, **parameters):
    """Returns the error of a login and a query, or an empty string."""
    url = tenant.cluster.get_tenants()[tenant.name]["connection_url"]
    try:
        with psycopg.connect(url, user=role, password=password, **parameters) as connection:
            connection.execute("SELECT")
    except psycopg.OperationalError as error:
        return str(error)
    return ""


def test_roles_of_one_name_keep_their_own_passwords(cluster, tenant):
    tenant.assert_can_read()
    tenant.execute(TARGET, "CREATE ROLE {0} LOGIN PASSWORD 'second'")
    other = AdoptedTenant(cluster, TARGET, tenant.owner)
    errors = [
        try_pooled_login(customer, tenant.owner, password)
        for customer, password in ((tenant, "first"), (other, "second"))
    ]
    assert errors == ["", ""]


def test_address_rule_applies_to_a_client_of_the_gateway(cluster, tenant):
    rule = f"host all {tenant.owner} {CLIENT_ADDRESS}/32 reject\n"
    with connect_to_server(cluster, SOURCE) as connection:
        path = Path(fetch_value(connection, "SHOW hba_file"))
        path = Path(str(path).replace("/proc/self/", f"/proc/{connection.info.backend_pid}/"))
        path.write_text(rule + path.read_text())
        connection.execute("SELECT pg_reload_conf()")
    tenant.assert_can_read()

    host, port = get_gateway_address(cluster).split(":")
    with socket.create_connection((host, port), source_address=(CLIENT_ADDRESS, 0)) as client:
        body = f"\0\3\0\0user\0{tenant.owner}\0database\0{tenant.name}\0\0".encode()
        client.sendall(struct.pack("!I", len(body) + 4) + body)
        assert client.recv(1) == b"E"  # an error, and no request for the password


@pytest.mark.parametrize(
    "change",
    [
        "REVOKE CONNECT ON DATABASE {0} FROM {0}_app",
        f"ALTER ROLE {{0}}_app RENAME TO {{0}}_old; CREATE ROLE {{0}}_app {LOGIN}",
    ],
    ids=["revocation", "namesake"],
)
def test_role_without_connect_gets_no_pooled_session(tenant, change):
    def can_query():
        return not try_pooled_login(tenant, f"{tenant.name}_app", "first", connect_timeout=5)

    tenant.execute(
        SOURCE,
        f"CREATE ROLE {{0}}_app {LOGIN}",
        "REVOKE CONNECT ON DATABASE {0} FROM PUBLIC",
        "GRANT CONNECT ON DATABASE {0} TO {0}_app",
    )
    assert can_query()

    tenant.execute(SOURCE, change)

    assert not can_query()
