"""Open bugs of logins, and of locks on a tenant's grants. See docs/known-issues.md."""

import socket
import struct
import time
from pathlib import Path

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import LOGIN, SOURCE, TARGET, AdoptedTenant, can_log_in
from tests.postgres.support.connections import (
    connect_to_server,
    create_postgres_cluster,
    fetch_value,
    get_standby_agent,
)
from tests.postgres.support.poolers import get_pooler_address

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


@pytest.mark.xfail(
    reason="docs 24: PgBouncer has one hash per role name", raises=AssertionError, strict=True
)
def test_roles_of_one_name_keep_their_own_passwords(cluster, tenant):
    tenant.assert_can_read()
    tenant.execute(TARGET, "CREATE ROLE {0} LOGIN PASSWORD 'second'")
    other = AdoptedTenant(cluster, TARGET, tenant.owner)
    errors = [
        try_pooled_login(customer, tenant.owner, password)
        for customer, password in ((tenant, "first"), (other, "second"))
    ]
    assert errors == ["", ""]


@pytest.mark.xfail(
    reason="docs 10: servers see only PgBouncer's address", raises=AssertionError, strict=True
)
def test_address_rule_applies_to_a_client_of_pgbouncer(cluster, tenant):
    rule = f"host all {tenant.owner} {CLIENT_ADDRESS}/32 reject\n"
    with connect_to_server(cluster, SOURCE) as connection:
        path = Path(fetch_value(connection, "SHOW hba_file"))
        path = Path(str(path).replace("/proc/self/", f"/proc/{connection.info.backend_pid}/"))
        path.write_text(rule + path.read_text())
        connection.execute("SELECT pg_reload_conf()")
    tenant.assert_can_read()

    host, port = get_pooler_address(cluster).split(":")
    with socket.create_connection((host, port), source_address=(CLIENT_ADDRESS, 0)) as client:
        body = f"\0\3\0\0user\0{tenant.owner}\0database\0{tenant.name}\0\0".encode()
        client.sendall(struct.pack("!I", len(body) + 4) + body)
        assert client.recv(1) == b"E"  # an error, and no request for the password


@pytest.mark.xfail(reason="access-9: a reply can be late", raises=(AssertionError, TimeoutError))
def test_later_of_two_passwords_is_copied(cluster, tenant):
    AdoptedTenant(cluster, owner=tenant.owner).move()
    tenant.assert_can_read()  # Hashes are copied only for a role that has a pool in PgBouncer.
    query = "SELECT rolpassword FROM pg_authid WHERE rolname = '{0}'"
    for first_server, second_server in [(SOURCE, TARGET), (TARGET, SOURCE)] * 3:
        time.sleep(2)  # Both agents must have read the common hash.
        tenant.execute(first_server, "ALTER ROLE {0} PASSWORD 'earlier'")
        tenant.execute(second_server, "ALTER ROLE {0} PASSWORD 'later'")
        wait_until(
            lambda: tenant.execute(SOURCE, query) == tenant.execute(TARGET, query),
            "both servers have one hash",
            timeout_seconds=30,
        )
        assert can_log_in(tenant, TARGET, "{0}", "later", "postgres")


@pytest.mark.xfail(reason="access-2: a prepared transaction", raises=TimeoutError, strict=True)
def test_prepared_grant_does_not_prevent_the_unfreeze(create_cluster):
    postgres = {"parameters": {"max_prepared_transactions": "1"}}
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, postgres=postgres)
    get_standby_agent(cluster, SOURCE).kill()  # The failpoint's pause then causes no takeover.
    tenant = AdoptedTenant(cluster)
    grant = "BEGIN; GRANT TEMPORARY ON DATABASE {0} TO pg_monitor; PREPARE TRANSACTION 'grant'"
    query = "SELECT 1 FROM pg_database WHERE datname = '{0}' AND datallowconn"
    failpoint = "server.before_handoff_committed"
    with cluster.pause_operation_at(failpoint, "move", tenant.name, f"--to={TARGET}"):
        tenant.execute(SOURCE, grant)
    try:
        wait_until(lambda: tenant.execute(SOURCE, query), "the freeze ends", timeout_seconds=15)
    finally:
        tenant.execute(SOURCE, "ROLLBACK PREPARED 'grant'")


@pytest.mark.extended
@pytest.mark.xfail(reason="client-3", raises=TimeoutError)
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
    wait_until(can_query, "PgBouncer admits the role")

    tenant.execute(SOURCE, change)

    wait_until(lambda: not can_query(), "PgBouncer rejects the role", 15)
