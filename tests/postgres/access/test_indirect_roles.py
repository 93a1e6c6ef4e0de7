"""Roles and privileges that a database needs although no catalog records that."""

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import LOGIN, SOURCE, TARGET, AdoptedTenant
from tests.postgres.support.connections import connect_to_server, fetch_value


def execute_as_owner(tenant, statement):
    with tenant.connect() as connection:
        cursor = connection.execute(statement.format(tenant.name))
        return cursor.description and cursor.fetchall()


@pytest.fixture
def private_tenant(tenant):
    execute_as_owner(tenant, "REVOKE SELECT ON note FROM PUBLIC")
    return tenant


@pytest.mark.parametrize("is_owner", [False, True], ids=["login", "owner of another database"])
def test_group_that_is_an_account_arrives_without_its_password(cluster, private_tenant, is_owner):
    tenant = private_tenant
    other = AdoptedTenant(cluster) if is_owner else None
    group = other.name if other else f"{tenant.name}_group"
    if not other:
        tenant.execute(SOURCE, f"CREATE ROLE {group} {LOGIN}")
    tenant.execute(SOURCE, f"GRANT {group} TO {{0}}; CREATE ROLE {{0}}_parent ROLE {group}")
    query = f"SELECT pg_has_role('{group}', 'MEMBER'), pg_has_role('{{0}}_parent', 'USAGE')"

    tenant.move()

    assert execute_as_owner(tenant, query) == [(True, True)]
    attributes = f"SELECT rolcanlogin, rolpassword FROM pg_authid WHERE rolname = '{group}'"
    assert tenant.execute(TARGET, attributes) == [(False, None)]
    if other:
        other.move()
        other.assert_can_read()


def test_revoked_account_group_does_not_return(private_tenant):
    tenant = private_tenant
    tenant.execute(SOURCE, "CREATE ROLE {0}_group LOGIN ROLE {0}")
    tenant.move()
    wait_until(lambda: "" not in tenant.list_login_roles(SOURCE), "the source disabled the owner")
    tenant.execute(TARGET, "REVOKE {0}_group FROM {0}")
    tenant.move(SOURCE)
    assert not tenant.is_member(SOURCE, "{0}", "{0}_group")

    tenant.execute(SOURCE, "GRANT {0}_group TO {0}")
    tenant.move()
    assert tenant.is_member(TARGET, "{0}", "{0}_group")
    tenant.move(SOURCE)
    wait_until(lambda: tenant.list_login_roles(TARGET) == [], "the target disabled the owner")
    tenant.execute(SOURCE, "REVOKE {0}_group FROM {0}")
    tenant.move()
    assert execute_as_owner(tenant, "SELECT pg_has_role('{0}_group', 'MEMBER')") == [(False,)]


@pytest.mark.parametrize(
    ("setup", "query"),
    [
        (
            "ALTER TABLE note ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;"
            "CREATE POLICY p ON note USING (NOT pg_has_role('OTHER', 'MEMBER'))",
            "TABLE note",
        ),
        (
            "CREATE FUNCTION is_member(name text) RETURNS bool LANGUAGE plpgsql "
            "AS 'BEGIN RETURN PG_HAS_ROLE(name, ''USAGE''); END';"
            "CREATE VIEW v AS SELECT id FROM note WHERE NOT is_member('OTHER')",
            "TABLE v",
        ),
        (
            "CREATE FUNCTION f() RETURNS int RETURN 1 - has_table_privilege('OTHER', 'note', "
            "'SELECT')::int",
            "SELECT f()",
        ),
        ("CREATE VIEW v AS SELECT count(*) FROM pg_roles WHERE rolname = 'OTHER'", "TABLE v"),
        (
            "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS "
            "'BEGIN CREATE TEMP TABLE t () ON COMMIT DROP; GRANT ALL ON t TO OTHER; RETURN 1; END'",
            "SELECT f()",
        ),
    ],
    ids=["policy", "argument", "sql body", "pg_roles", "grant"],
)
def test_role_that_only_code_names_exists_after_the_move(cluster, private_tenant, setup, query):
    other, unrelated = AdoptedTenant(cluster), AdoptedTenant(cluster)
    execute_as_owner(private_tenant, setup.replace("OTHER", other.name))

    private_tenant.move()

    assert execute_as_owner(private_tenant, query) == [(1,)]
    assert other.list_login_roles(TARGET) == []
    assert unrelated.execute(TARGET, "SELECT to_regrole('{0}')") == [(None,)]


def test_role_that_a_late_migration_names_exists_after_the_move(cluster, private_tenant):
    other = AdoptedTenant(cluster)
    failpoint = cluster.arm_failpoint("server.before_freeze", "suspend")
    operation_id = cluster.start_operation("move", private_tenant.name, f"--to={TARGET}")
    with failpoint.keep_suspended():
        view = f"CREATE VIEW v AS SELECT pg_has_role('{other.name}', 'MEMBER')"
        execute_as_owner(private_tenant, view)
    cluster.wait_for_operation(operation_id)

    assert other.execute(TARGET, "SELECT to_regrole('{0}') IS NOT NULL") == [(True,)]


def test_role_that_only_a_row_names_exists_after_the_move(private_tenant):
    tenant = private_tenant
    tenant.execute(SOURCE, """CREATE ROLE "{0} Ü's" """)
    execute_as_owner(
        tenant,
        "CREATE TABLE document AS SELECT '{0} Ü''s' AS team;"
        "CREATE VIEW visible AS SELECT pg_has_role(team, 'MEMBER') FROM document",
    )
    tenant.move()
    assert execute_as_owner(tenant, "TABLE visible") == [(False,)]


def test_named_role_with_server_wide_rights_must_exist(private_tenant):
    tenant = private_tenant
    tenant.execute(SOURCE, "CREATE ROLE {0}_staff BYPASSRLS; CREATE ROLE {0}_word SUPERUSER")
    execute_as_owner(
        tenant, "CREATE VIEW v AS SELECT pg_has_role('{0}_staff', 'USAGE'), '{0}_word'"
    )
    tenant.assert_move_is_refused('"{0}_staff" is missing')
    tenant.execute(TARGET, "CREATE ROLE {0}_staff BYPASSRLS")
    tenant.move()


def test_owner_that_was_only_referenced_needs_its_password(cluster, private_tenant):
    tenant = private_tenant
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_group {LOGIN} ROLE {{0}}")
    tenant.move()
    options = f"--server={TARGET}", f"--owner={tenant.name}_group"
    result = cluster.run_command("tenant", "create", f"{tenant.name}-new", *options)
    assert result.returncode == 1 and "role password" in result.stderr


@pytest.mark.parametrize(
    ("setup", "query"),
    [
        ("GRANT SELECT ON note TO PUBLIC", "TABLE note"),
        ("GRANT SELECT (id) ON note TO PUBLIC", "SELECT id FROM note"),
        ("CREATE FUNCTION f() RETURNS int SECURITY DEFINER RETURN (TABLE note)", "SELECT f()"),
    ],
    ids=["table", "column", "function"],
)
def test_unseen_role_with_access_through_public_arrives(cluster, private_tenant, setup, query):
    """The role has no session before the move, so no sample can have seen it."""
    tenant, other = private_tenant, AdoptedTenant(cluster)
    execute_as_owner(tenant, setup)
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_job {LOGIN}; CREATE ROLE {{0}}_excluded {LOGIN}")
    cluster.run_json("tenant", "roles", tenant.name, f"--exclude={tenant.name}_excluded")

    tenant.move()

    user = f"{tenant.name}_job"
    with connect_to_server(cluster, TARGET, tenant.name, user, password="first") as connection:
        assert fetch_value(connection, query) == 1
    assert (tenant.list_login_roles(TARGET), other.list_login_roles(TARGET)) == (["", "_job"], [])


def test_unseen_role_keeps_the_password_that_it_has_on_the_target(cluster, tenant):
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {{0}}_job LOGIN PASSWORD '{server}'")
    tenant.move()
    connect_to_server(cluster, TARGET, tenant.name, f"{tenant.name}_job", password=TARGET).close()


@pytest.mark.parametrize(("server", "fix"), [(SOURCE, "GRANT"), (TARGET, "REVOKE")])
def test_parameter_privilege_of_public_must_be_equal(cluster, tenant, server, fix):
    grant, expected = "SET ON PARAMETER log_statement", f"{fix} SET ON PARAMETER log_statement"
    tenant.execute(server, f"GRANT {grant} TO PUBLIC")
    try:
        plan = cluster.run_json("move", tenant.name, f"--to={TARGET}", "--dry-run")
        assert expected in plan["blocked_reason"]
        tenant.assert_move_is_refused(expected)
        for name in (SOURCE, TARGET):
            tenant.execute(name, f"GRANT {grant} TO PUBLIC")
        tenant.move()
        execute_as_owner(tenant, "SET LOCAL log_statement = none")
    finally:
        for name in (SOURCE, TARGET):
            tenant.execute(name, f"REVOKE {grant} FROM PUBLIC")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        execute_as_owner(tenant, "SET LOCAL log_statement = none")


def test_other_customer_named_in_code_keeps_its_hash_on_the_source(cluster, tenant):
    """PUBLIC can read `tenant`, and a default contains the other owner's name by coincidence."""
    other = AdoptedTenant(cluster)
    execute_as_owner(tenant, f"CREATE TABLE vendor (name text DEFAULT '{other.name}')")
    tenant.move()
    assert other.execute(TARGET, "SELECT rolpassword FROM pg_authid WHERE rolname = '{0}'") == []


def test_client_of_another_database_keeps_its_hash_on_the_source(cluster, tenant):
    other = AdoptedTenant(cluster)
    other.execute(SOURCE, f"CREATE ROLE {{0}}_job {LOGIN}")
    cluster.run_json("tenant", "roles", other.name, f"--add={other.name}_job")
    tenant.move()
    assert other.execute(TARGET, "SELECT to_regrole('{0}_job')") == [(None,)]
