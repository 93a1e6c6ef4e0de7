"""Adoption, creation, deletion, `doctor` and `audit` without a superuser."""

import json

from tenantshift.verification.polling import wait_until
from tests.postgres.managed.tenants import PASSWORD, adopt_tenant, create_database
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    fetch_value,
    get_primary_instance,
    list_databases,
    wait_for_problem,
)
from tests.postgres.support.managed_servers import grant_role_administration


def test_unknown_disk_space_is_a_problem_only_without_a_byte_budget(cluster):
    assert cluster.run_json("status")["problems"] == []
    cluster.run_json("server", "set", "db-1", "--byte-budget=0")
    wait_for_problem(cluster, "disk space .* Next: run `tenantshift server set --byte-budget`")
    cluster.run_json("server", "set", "db-1", f"--byte-budget={100 << 30}")
    wait_until(lambda: not cluster.run_json("status")["problems"], "the problem has ended")


def test_adopted_tenant_is_served_and_released(cluster):
    tenant = adopt_tenant(cluster)
    cluster.run_json("tenant", "pool-mode", tenant, "session")
    assert cluster.get_tenants()[tenant]["pool_mode"] == "session"
    with connect_to_tenant(cluster, tenant, password=PASSWORD) as connection:
        assert fetch_value(connection, "SELECT body FROM note") == "first"
    cluster.assert_converged()
    assert cluster.run_json("status")["problems"] == []

    cluster.run_json("tenant", "release", tenant)
    cluster.run_json("tenant", "adopt", "--server=db-0", tenant)
    cluster.run_json("tenant", "delete", tenant, "--yes")
    wait_until(lambda: tenant not in list_databases(cluster, "db-0"), "the database is dropped")


def test_deletion_discards_a_prepared_transaction(cluster):
    tenant, instance = adopt_tenant(cluster), get_primary_instance(cluster, "db-0")
    instance.external.change_setting("max_prepared_transactions", 2)
    instance.stop()
    instance.start()
    connect_to_tenant(cluster, tenant, password=PASSWORD).close()
    with connect_to_server(cluster, "db-0", tenant, user=tenant, password=PASSWORD) as connection:
        connection.execute("BEGIN; DELETE FROM note; PREPARE TRANSACTION 'pending'")
    cluster.run_json("tenant", "delete", tenant, "--yes")
    wait_until(
        lambda: not any(name.startswith(tenant) for name in list_databases(cluster, "db-0")),
        "the database is dropped",
    )


def test_agent_does_not_run_a_login_trigger(cluster):
    tenant = adopt_tenant(cluster)
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute(
            "CREATE TABLE logins (name name); GRANT ALL ON logins TO PUBLIC; "
            "CREATE FUNCTION record_login() RETURNS event_trigger LANGUAGE plpgsql "
            "AS 'BEGIN INSERT INTO public.logins VALUES (session_user); END'; "
            "CREATE EVENT TRIGGER on_login ON login EXECUTE FUNCTION record_login()"
        )
        for command in (["doctor"], ["move", tenant, "--to=db-1", "--dry-run"]):
            result = cluster.run_command(*command)
            assert "has a login event trigger" in " ".join((result.stdout + result.stderr).split())
        assert fetch_value(connection, "SELECT count(*) FROM logins") == 0
    cluster.run_json("tenant", "delete", tenant, "--yes")


def test_adoption_names_the_missing_grant(cluster):
    name = create_database(cluster, is_administered=False)
    refused = cluster.run_command("tenant", "adopt", "--server=db-0", name)
    assert refused.returncode == 1
    assert f'GRANT "{name}" TO "tenantshift" WITH ADMIN TRUE' in refused.stdout + refused.stderr

    with connect_to_server(cluster, "db-0") as connection:
        grant_role_administration(connection, name)
    cluster.run_json("tenant", "adopt", "--server=db-0", name)
    cluster.run_json("tenant", "delete", name, "--yes")


def test_vendor_database_is_not_adopted(cluster):
    result = cluster.run_command("tenant", "adopt", "--server=db-0", "provider_admin")
    assert result.returncode != 0
    assert not any("provider" in name for name in cluster.get_tenants())


def test_estimated_file_count_is_close_to_the_directory(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=400, size_bytes=4_000_000)
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute("VACUUM")
        oid = fetch_value(connection, "SELECT oid FROM pg_database WHERE datname = %s", tenant)
    pgdata = get_primary_instance(cluster, "db-0").external.pgdata
    actual_count = len([*(pgdata / "base" / str(oid)).iterdir()])
    assert actual_count > 450

    def is_close():
        return actual_count <= cluster.get_tenants()[tenant]["file_count"] <= 1.1 * actual_count

    wait_until(is_close, f"the estimate is close to {actual_count=}")


def test_doctor_lists_what_it_cannot_check(cluster):
    name = create_database(cluster, "db-1")
    result = cluster.run_command("doctor", "--json")
    problems = [item["problem"] for item in json.loads(result.stdout)]
    for expected in (
        "these checks cannot run: free disk space",
        "a standby that it cannot see keeps every acknowledged commit",
        "the vendor's databases are ignored: provider_admin",
        f'does not know the current password of role "{name}"',
    ):
        assert any(expected in problem for problem in problems), "\n".join(problems)
    assert not any("permission denied" in problem for problem in problems), "\n".join(problems)
