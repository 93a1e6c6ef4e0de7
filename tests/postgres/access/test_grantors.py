"""After a move, a group's administrator can revoke the memberships that it has granted."""

import pytest

from tests.postgres.access.tenants import LOGIN, SOURCE, TARGET, AdoptedTenant, can_read
from tests.postgres.support.connections import connect_to_server, create_postgres_cluster

GRANTS_QUERY = """
SELECT member::regrole::text, grantor::regrole::text, admin_option, inherit_option, set_option
FROM pg_auth_members WHERE roleid = '{0}_readers'::regrole ORDER BY 1, 2
"""
OWNERS_GRANT = "SET ROLE {0}; GRANT {0}_readers TO {0}_user"


def create_group(tenant):
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_readers ADMIN {{0}}; CREATE ROLE {{0}}_user {LOGIN}")
    with connect_to_server(tenant.cluster, SOURCE, tenant.name) as connection:
        connection.execute(f"GRANT SELECT ON note TO {tenant.name}_readers")
        connection.execute("REVOKE ALL ON note FROM PUBLIC")


def assert_owner_revokes_membership(tenant, server):
    query = "SELECT pg_has_role('{0}_user', '{0}_readers', 'USAGE')"
    assert tenant.execute(server, query) == [(True,)]
    tenant.execute(server, "SET ROLE {0}; REVOKE {0}_readers FROM {0}_user")
    assert tenant.execute(server, query) == [(False,)]


def test_owner_revokes_its_grant_after_a_move(tenant):
    """application-1. The return removes the grant that the first server has kept."""
    create_group(tenant)
    tenant.execute(SOURCE, OWNERS_GRANT)
    tenant.move()
    assert_owner_revokes_membership(tenant, TARGET)

    tenant.move(SOURCE)
    assert not tenant.is_member(SOURCE, "{0}_user", "{0}_readers")


def test_each_grant_of_a_membership_keeps_its_grantor_and_options(tenant):
    create_group(tenant)
    tenant.execute(
        SOURCE,
        "CREATE ROLE {0}_deputy; GRANT {0}_readers TO {0}_user WITH INHERIT false",
        "GRANT {0}_readers TO {0}_deputy WITH ADMIN OPTION GRANTED BY {0}",
        "GRANT {0}_readers TO {0}_user WITH SET false GRANTED BY {0}_deputy",
    )
    expected = tenant.execute(SOURCE, GRANTS_QUERY)
    tenant.move()
    assert tenant.execute(TARGET, GRANTS_QUERY) == expected

    tenant.execute(TARGET, OWNERS_GRANT, "RESET ROLE; REVOKE {0}_readers FROM {0}_user")
    expected = tenant.execute(TARGET, GRANTS_QUERY)
    tenant.move(SOURCE)
    assert tenant.execute(SOURCE, GRANTS_QUERY) == expected


def test_grantor_survives_a_move_within_version_15_and_an_upgrade(create_cluster):
    versions = {SOURCE: 15, TARGET: 15, "db-2": 17}
    servers = [{"name": name, "postgres_version": value} for name, value in versions.items()]
    tenant = AdoptedTenant(
        create_postgres_cluster(
            create_cluster, 0, servers=servers, app_server_count=0, orchestrator_count=1
        )
    )
    create_group(tenant)
    tenant.execute(SOURCE, OWNERS_GRANT)
    for server in (TARGET, "db-2"):
        tenant.move(server)
    assert_owner_revokes_membership(tenant, "db-2")


@pytest.mark.parametrize("revocation", ["REVOKE {0}_readers FROM {0}_user", "DROP ROLE {0}_user"])
def test_revoked_member_with_createrole_regains_no_access(tenant, revocation):
    """application-2."""
    create_group(tenant)
    tenant.execute(SOURCE, "ALTER ROLE {0}_user CREATEROLE; GRANT {0}_readers TO {0}_user")
    tenant.execute(TARGET, f"CREATE ROLE {{0}}_user CREATEROLE {LOGIN}")
    tenant.assert_refusal_is_announced("role sync {0}_user")
    tenant.cluster.run_json("role", "sync", f"{tenant.name}_user", f"--from={SOURCE}")
    for server in (TARGET, SOURCE, TARGET):
        tenant.move(server)
    assert can_read(tenant.cluster, TARGET, tenant.name, f"{tenant.name}_user")
    tenant.execute(TARGET, revocation)

    tenant.move(SOURCE)
    assert not can_read(tenant.cluster, SOURCE, tenant.name, f"{tenant.name}_user")


def test_revoked_administrator_with_createrole_regains_no_access(tenant):
    create_group(tenant)
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {{0}}_manager CREATEROLE {LOGIN}")
    tenant.execute(SOURCE, "GRANT {0}_readers TO {0}_manager WITH ADMIN OPTION")
    tenant.cluster.run_json("role", "sync", f"{tenant.name}_manager", f"--from={SOURCE}")
    tenant.move()
    tenant.execute(TARGET, "REVOKE {0}_readers FROM {0}_manager")
    tenant.move(SOURCE)
    assert not tenant.is_member(SOURCE, "{0}_manager", "{0}_readers")


def test_owner_with_createrole_keeps_its_membership_options(tenant):
    """application-3."""
    query = "SELECT rolpassword FROM pg_authid WHERE rolname = '{0}'"
    ((verifier,),) = tenant.execute(SOURCE, "ALTER ROLE {0} CREATEROLE", query)
    tenant.execute(TARGET, f"CREATE ROLE {{0}} LOGIN CREATEROLE PASSWORD '{verifier}'")
    tenant.execute(SOURCE, "SET ROLE {0}; CREATE ROLE {0}_readers")
    tenant.execute(SOURCE, "GRANT CREATE ON DATABASE {0} TO {0}_readers")
    tenant.move()
    for server, target, value in ((TARGET, SOURCE, True), (SOURCE, TARGET, False)):
        grant = f"SET ROLE {{0}}; GRANT {{0}}_readers TO {{0}} WITH INHERIT {value}, SET {value}"
        expected = tenant.execute(server, grant, GRANTS_QUERY)
        tenant.move(target)
        assert tenant.execute(target, GRANTS_QUERY) == expected


def test_tenant_returns_from_a_server_that_never_had_its_member_with_createrole(tenant):
    create_group(tenant)
    tenant.execute(SOURCE, "ALTER ROLE {0}_user CREATEROLE; GRANT {0}_readers TO {0}_user")
    tenant.move()
    result = tenant.cluster.run_command("move", tenant.name, f"--to={SOURCE}")
    assert result.returncode == 0, result.stderr
