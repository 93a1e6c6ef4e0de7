"""The procedure of docs/security.md that rotates the passwords of tenantshift's own roles."""

import json
import subprocess

import psycopg
import pytest
from psycopg import sql

from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until
from tests.postgres.support import connections as support
from tests.postgres.support.external_server import add_external_server, run_external_server
from tests.support.hosts import build_host, build_server, open_host_fleet

PASSWORDS = {
    role: f"new: '{role}' @\\/%" for role in ("postgres", "tenant_owner", "tenantshift_sidecar")
}


def alter_roles(connection, passwords=PASSWORDS):
    for role, password in passwords.items():
        if support.fetch_value(connection, "SELECT to_regrole(%s)", role):
            statement = sql.SQL("ALTER ROLE {} PASSWORD {}")
            connection.execute(statement.format(sql.Identifier(role), password))


def store_passwords(cluster, *flags, passwords=PASSWORDS):
    for role, password in passwords.items():
        argv = [DEFAULT_EXECUTABLE, "role", "password", role, *flags]
        options = {"env": cluster.environment, "cwd": cluster.directory}
        subprocess.run(argv, input=f"{password}\n", text=True, check=True, **options)


def assert_tenant_moves(cluster, tenant, source, target):
    cluster.wait_for_write(tenant, source)
    with support.connect_to_tenant(cluster, tenant, password=PASSWORDS["tenant_owner"]) as client:
        client.execute("CREATE TABLE note AS SELECT 'hello' AS body")
        cluster.run_json("move", tenant, "--to", target)
        assert support.fetch_value(client, "SELECT body FROM note") == "hello"
    cluster.wait_for_write(tenant, target)
    wait_until(lambda: not cluster.run_json("status")["problems"], "status has no problem")


def test_rejected_passwords_are_reported_and_can_be_stored_afterwards(create_cluster):
    cluster = support.create_postgres_cluster(create_cluster)
    (tenant,) = cluster.create_tenants("db-0")
    old_password = support.get_password(cluster, "postgres")
    with support.connect_to_server(cluster, "db-0") as connection:
        alter_roles(connection, {"tenant_owner": PASSWORDS["tenant_owner"]})
    assert "role password tenant_owner" in cluster.run_command("doctor").stdout
    for server in ("db-0", "db-1"):
        with support.connect_to_server(cluster, server) as connection:
            alter_roles(connection)
    support.wait_for_problem(cluster, "role password tenant_owner")
    support.wait_for_problem(cluster, 'password authentication failed for user "postgres"')
    cluster.stop()
    assert cluster.run_command("up", "fleet.toml", "--timeout", 5).returncode == 1

    store_passwords(cluster, passwords={"postgres": "mistyped"})
    store_passwords(cluster)
    cluster.stop()
    cluster.start()

    assert_tenant_moves(cluster, tenant, "db-0", "db-1")
    credentials = json.loads((cluster.state_directory / "credentials.json").read_text())
    assert credentials["earlier_superuser_passwords"] == [old_password, "mistyped"]


@pytest.mark.parametrize("instance_count", [2, 3])
def test_standby_that_missed_the_rotation_catches_up(create_cluster, instance_count):
    servers = [
        {"name": "db-0", "replica_count": instance_count},
        {"name": "db-1", "replica_count": 1},
    ]
    cluster = support.create_postgres_cluster(create_cluster, servers=servers)
    (tenant,) = cluster.create_tenants("db-0")
    primary = support.get_primary_instance(cluster, "db-0")
    standby = next(item for item in support.list_instances(cluster, "db-0") if item != primary)
    cluster.run_json("down", standby.name)

    for server in ("db-0", "db-1"):
        with support.connect_to_server(cluster, server) as connection:
            if instance_count == 2:  # The only standby is down.
                connection.execute("SET synchronous_commit = local")
            alter_roles(connection)
    store_passwords(cluster)
    cluster.stop()
    cluster.start()

    support.wait_for_standbys(cluster, "db-0")
    assert_tenant_moves(cluster, tenant, "db-0", "db-1")


def test_rotation_with_hosts_uses_the_secrets_directory(create_cluster):
    with open_host_fleet(create_cluster) as fleet:
        hosts = [build_host("a", catalog=True, orchestrator_count=1), build_host("b")]
        fleet.write_fleet_file(hosts=hosts, servers=[build_server("db-0", "ab", driver="postgres")])
        fleet.start_hosts("ab")
        url = fleet.run_json("a", "tenant", "create", "acme")["connection_url"]
        ports = fleet.read_json_file("a", "deployment.json")["ports"]
        addresses = [host["address"] for host in hosts]
        with psycopg.connect(
            host=",".join(addresses),
            port=",".join(str(ports[a][f"db-0-postgres-{i}/sql"]) for i, a in enumerate(addresses)),
            user="postgres",
            password=fleet.read_json_file("a", "credentials.json")["passwords"]["postgres"],
            target_session_attrs="primary",
        ) as connection:
            alter_roles(connection)

        with pytest.raises(subprocess.CalledProcessError):  # The next `up` would undo it.
            store_passwords(fleet._cluster, "--state-dir", "host-a")
        store_passwords(fleet._cluster, "--secrets-dir", "secrets")
        for host in "ab":
            fleet.run_json(host, "down")
        fleet.start_hosts("ab")

        password = fleet.read_json_file("b", "cluster.json")["postgres_password"]
        assert password == PASSWORDS["tenant_owner"]
        with support.connect_to_url(url, password=password) as client:
            client.execute("CREATE TABLE note ()")  # The commit needs the standby.


def test_rotation_on_an_existing_server(create_cluster):
    with run_external_server(standby_count=0) as (instance,), instance.connect() as connection:
        cluster = add_external_server(create_cluster, [instance])
        (tenant,) = cluster.create_tenants("db-0")
        (instance.pgdata / "pg_hba.conf").write_text("host all all all scram-sha-256\n")
        connection.execute("SELECT pg_reload_conf()")
        wait_until(lambda: is_password_required(instance), "pg_hba.conf is reloaded")
        alter_roles(connection)
        support.wait_for_problem(cluster, "role password server:NAME")

        passwords = dict(PASSWORDS)
        passwords["server:db-0"] = passwords.pop("postgres")
        store_passwords(cluster, passwords=passwords)
        cluster.stop()
        cluster.start()

        support.connect_to_tenant(cluster, tenant, password=PASSWORDS["tenant_owner"]).close()
        cluster.create_tenants("db-0")


def is_password_required(instance):
    try:
        instance.connect().close()
    except psycopg.OperationalError:
        return True
    return False


def test_server_that_missed_the_rotation_starts_with_its_earlier_password(create_cluster):
    cluster = support.create_postgres_cluster(create_cluster, 1, {"replica_count": 2})
    (tenant,) = cluster.create_tenants("db-0")
    store_passwords(cluster, passwords={"postgres": "mistyped"})
    cluster.stop()
    assert cluster.run_command("up", "fleet.toml", "--timeout", 10).returncode == 1
    wait_until(
        lambda: "password authentication failed" in cluster.run_command("status").stdout,
        "status names the rejected password",
    )

    credentials = json.loads((cluster.state_directory / "credentials.json").read_text())
    store_passwords(cluster, passwords={"postgres": credentials["earlier_superuser_passwords"][0]})
    cluster.stop()
    cluster.start()

    cluster.wait_for_write(tenant, "db-0")
    cluster.assert_seeded_rows([tenant])
