"""`doctor` checks the login with which a gateway renews a lease without agents."""

import json

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import connect_to_server, connect_to_tenant, fetch_value
from tests.postgres.support.external_server import add_external_server, run_external_server
from tests.postgres.support.gateways import GATEWAY, wait_for_problem
from tests.postgres.support.replicated_server import create_server


def test_doctor_names_a_pg_hba_rule_that_rejects_the_lease_role(create_cluster):
    def list_problems():
        findings = json.loads(cluster.run_command("doctor", "--json").stdout)
        return [item["problem"] for item in findings if "tenantshift_sidecar" in item["problem"]]

    with run_external_server() as instances, instances[0].connect() as connection:
        cluster = create_cluster(0, app_server_count=0, orchestrator_count=1)
        url = f"postgresql://postgres@{','.join(item.address for item in instances)}/postgres"
        cluster.run_json(
            "server", "add", "db-0", f"--connection-string={url}", "--durability=asynchronous"
        )
        path = instances[0].pgdata / "pg_hba.conf"
        original = path.read_text()

        path.write_text(f"host postgres tenantshift_sidecar all reject\n{original}")
        connection.execute("SELECT pg_reload_conf()")
        (problem,) = wait_until(list_problems, "doctor names the role")
        assert problem.startswith("pg_hba.conf of db-0 does not admit")

        path.write_text(original)
        connection.execute("SELECT pg_reload_conf()")
        wait_until(lambda: not list_problems(), "doctor accepts the original rules")


def test_status_names_the_cause_if_the_lease_role_cannot_be_provided(create_cluster):
    def is_reported():
        return "cannot renew its lease" in cluster.run_command("status").stdout

    with run_external_server() as instances, instances[0].connect() as connection:
        connection.execute("CREATE ROLE tenantshift_sidecar")
        with connection.transaction():
            connection.execute("ALTER ROLE tenantshift_sidecar CONNECTION LIMIT 1")
            cluster = add_external_server(create_cluster, instances)
            cluster.run_json("tenant", "create", "acme")
            connect_to_tenant(cluster, "acme").close()
            wait_until(is_reported, "status reports the role")
        wait_until(lambda: not is_reported(), "the role is provided")


def test_status_names_a_server_that_rejects_the_password_of_the_lease_role(create_cluster):
    cluster = create_server(create_cluster, 2)
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    connect_to_tenant(cluster, tenant).close()
    with connect_to_server(cluster, "db-0") as connection:
        query = "SELECT bool_or(rolcanlogin) FROM pg_roles WHERE rolname = 'tenantshift_sidecar'"
        wait_until(lambda: fetch_value(connection, query), "the agent has provided the role")
        connection.execute("ALTER ROLE tenantshift_sidecar PASSWORD 'changed'")
    cluster.run_json("restart", GATEWAY)  # Its first check comes sooner than a later one.
    connect_to_tenant(cluster, tenant).close()

    assert wait_for_problem(cluster, "gateway_password_rejected")["server"] == "db-0"

    cluster.run_json("restart", "db-0-0", "db-0-1")
    wait_until(lambda: not cluster.run_json("status")["problems"], "the agent has set it again")
