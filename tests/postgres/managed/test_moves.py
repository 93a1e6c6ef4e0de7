"""Moves between managed servers, and to and from one that has a superuser."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.managed.tenants import PASSWORD, adopt_tenant, supply_password
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    fetch_value,
    get_primary_instance,
)
from tests.postgres.support.managed_servers import grant_role_administration, run_managed_cluster
from tests.postgres.support.writers import check_writers

SELF_HOSTED = "own"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    servers = [{"name": SELF_HOSTED, "postgres_version": 17}]
    versions = {"db-0": 17, "db-1": 17}
    with run_managed_cluster(create_shared_cluster, versions, servers=servers) as cluster:
        yield cluster


def assert_move_is_refused(cluster, tenant, target, expected):
    for flags in (["--dry-run"], []):
        result = cluster.run_command("move", tenant, f"--to={target}", *flags)
        assert expected in " ".join((result.stdout + result.stderr).split()), result
    assert cluster.get_tenants()[tenant]["server"] != target


def test_writers_lose_nothing_between_both_kinds_of_server(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=8)
    with check_writers(cluster, tenant):
        for server in ("db-1", SELF_HOSTED, "db-0"):
            cluster.run_json("move", tenant, f"--to={server}")
    cluster.assert_converged()


def test_password_and_pool_mode_follow_an_adopted_tenant(cluster):
    tenant = adopt_tenant(cluster)
    cluster.run_json("tenant", "pool-mode", tenant, "session")
    for server in (SELF_HOSTED, "db-1", "db-0"):
        cluster.run_json("move", tenant, f"--to={server}")
        assert cluster.get_tenants()[tenant]["pool_mode"] == "session"
        with connect_to_tenant(cluster, tenant, password=PASSWORD) as connection:
            assert fetch_value(connection, "SELECT body FROM note") == "first"

    def is_disabled():
        query = "SELECT NOT rolcanlogin AND rolpassword IS NULL FROM pg_authid WHERE rolname = %s"
        with connect_to_server(cluster, "db-1") as connection:
            return fetch_value(connection, query, tenant)

    wait_until(is_disabled, "the departed role has lost its login")


def test_move_never_carries_an_outdated_password(cluster):
    tenant = adopt_tenant(cluster)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute(f"ALTER ROLE {tenant} PASSWORD 'rotated'")

    assert_move_is_refused(cluster, tenant, "db-1", "does not know the current password")

    assert supply_password(cluster, tenant, password="rotated").returncode == 0
    cluster.run_json("move", tenant, "--to=db-1")
    connect_to_server(cluster, "db-1", tenant, user=tenant, password="rotated").close()


def test_password_that_changes_before_the_freeze_rolls_the_move_back(cluster):
    tenant = adopt_tenant(cluster)
    with (
        cluster.suspend_operation_at("server.after_freeze", "move", tenant, "--to=db-1") as move,
        connect_to_server(cluster, "db-0") as connection,
    ):
        connection.execute(f"ALTER ROLE {tenant} PASSWORD 'rotated'")
    move.assert_ends_in("failed")
    connect_to_server(cluster, "db-0", tenant, user=tenant, password="rotated").close()


def test_role_setting_that_needs_a_superuser_is_announced(cluster):
    tenant = adopt_tenant(cluster)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute(f"ALTER ROLE {tenant} SET log_statement = 'ddl'")
    assert_move_is_refused(cluster, tenant, "db-1", "only a superuser can set log_statement")


def test_replication_slot_is_announced(cluster):
    tenant = adopt_tenant(cluster)
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        dry_run = cluster.run_command("move", tenant, "--to=db-1", "--dry-run")
        connection.execute("SELECT pg_drop_replication_slot('feed')")
    assert "slot feed cannot be carried" in " ".join((dry_run.stdout + dry_run.stderr).split())


def test_groups_and_a_shared_login_move_with_their_tenants(cluster):
    first, second = adopt_tenant(cluster), adopt_tenant(cluster)
    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("CREATE ROLE readers; CREATE ROLE analyst LOGIN PASSWORD 'shared'")
        connection.execute("GRANT readers TO analyst")
        grant_role_administration(connection, "readers", "analyst")
    for tenant in (first, second):
        with connect_to_server(cluster, "db-0", tenant) as connection:
            connection.execute(f"GRANT CONNECT ON DATABASE {tenant} TO readers")
            connection.execute("GRANT SELECT ON note TO readers")
    assert supply_password(cluster, "analyst", password="shared").returncode == 0
    cluster.run_json("tenant", "roles", first, "--restrict")
    cluster.run_json("move", first, "--to=db-1")

    with connect_to_server(cluster, "db-0") as connection:
        connection.execute("ALTER ROLE analyst PASSWORD 'rotated'")
    assert supply_password(cluster, "analyst", password="rotated").returncode == 0
    assert_move_is_refused(cluster, second, "db-1", "role sync")
    cluster.run_json("role", "sync", "analyst", "--from=db-0")
    for tenant, server in ((second, "db-1"), (second, SELF_HOSTED), (second, "db-0")):
        cluster.run_json("move", tenant, f"--to={server}")

    for tenant in (first, second):
        with connect_to_tenant(cluster, tenant, user="analyst", password="rotated") as connection:
            assert fetch_value(connection, "SELECT body FROM note") == "first"


def test_temporary_table_of_a_crashed_import_login_does_not_stop_a_move(cluster):
    tenant, login = adopt_tenant(cluster), "tenantshift_import_0123456789abcdef"
    instance = get_primary_instance(cluster, "db-0")
    with connect_to_server(cluster, "db-0", tenant) as connection:
        connection.execute(
            f"CREATE ROLE {login} IN ROLE {tenant}; GRANT {login} TO tenantshift WITH ADMIN TRUE, "
            f"INHERIT FALSE, SET FALSE; SET ROLE {login}; CREATE TEMPORARY TABLE staging (id int)"
        )
        connection.execute("RESET ROLE; CHECKPOINT")
        instance.kill()
    instance.start()
    connect_to_tenant(cluster, tenant, password=PASSWORD).close()

    assert login not in str(cluster.run_json("tenant", "roles", tenant))
    cluster.run_json("move", tenant, "--to=db-1")


def test_vendor_session_postpones_the_cutover(cluster):
    tenant = adopt_tenant(cluster)
    vendor = connect_to_server(cluster, "db-0", tenant, user="provider_admin", password="provider")
    with vendor, connect_to_tenant(cluster, tenant, password=PASSWORD) as client:
        operation_id = cluster.start_operation("move", tenant, "--to=db-1")
        expected = f"only a superuser can end the session of pid {vendor.info.backend_pid}"
        wait_until(lambda: expected in cluster.run_command("status").stdout, "status names it")
        client.execute("INSERT INTO note VALUES (2, 'second')")
    cluster.assert_operation_reaches(operation_id, "succeeded")
    with connect_to_tenant(cluster, tenant, password=PASSWORD) as client:
        assert fetch_value(client, "SELECT count(*) FROM note") == 2


def test_busy_statement_of_another_tenant_does_not_stop_the_handoff(cluster):
    tenant, neighbour = adopt_tenant(cluster), adopt_tenant(cluster)
    with connect_to_server(cluster, "db-0", neighbour) as connection:
        connection.pgconn.send_query(b"DO 'BEGIN LOOP END LOOP; END'")
        try:
            cluster.run_json("move", tenant, "--to=db-1")
        finally:
            connection.cancel()
            connection.pgconn.finish()


def test_foreign_keys_that_a_superuser_has_restored_keep_their_order(cluster):
    """That restore creates the keys in the order of their names, and renames their triggers."""
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute(
            r"""CREATE TABLE account (id int PRIMARY KEY);
            CREATE TABLE post (id int REFERENCES account);
            CREATE TABLE "o'dd\.""name" (id int REFERENCES account);
            CREATE TABLE comment (id int REFERENCES account)"""
        )
    query = """SELECT array_agg(tgconstrrelid::regclass::text ORDER BY tgname) FROM pg_trigger
        WHERE tgrelid = 'account'::regclass AND tgtype = 9"""
    for server in (SELF_HOSTED, "db-1"):
        cluster.run_json("move", tenant, f"--to={server}")
        with connect_to_tenant(cluster, tenant) as connection:
            assert fetch_value(connection, query) == ["post", '"o\'dd\\.""name"', "comment"]


@pytest.mark.extended
@pytest.mark.xfail(reason="M22", raises=AssertionError, strict=True)
def test_partitioned_table_with_several_foreign_keys_moves(cluster):
    (tenant,) = cluster.create_tenants("db-0", file_count=0)
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute(
            """CREATE TABLE account (id int PRIMARY KEY);
            CREATE TABLE post (z int REFERENCES account, a int REFERENCES account)
                PARTITION BY RANGE (z);
            CREATE TABLE other_post PARTITION OF post DEFAULT"""
        )
    assert cluster.run_command("move", tenant, "--to=db-1").returncode == 0
