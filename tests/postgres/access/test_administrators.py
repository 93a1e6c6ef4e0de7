"""A fleet's role with CREATEROLE blocks no move between versions, and keeps its grants."""

import pytest

from tenantshift.verification.cluster import CommandError
from tests.postgres.access.tenants import SOURCE, TARGET, AdoptedTenant
from tests.postgres.access.test_foreign_groups import grant_table
from tests.postgres.access.test_grantors import OWNERS_GRANT, assert_owner_revokes_membership
from tests.postgres.support.connections import create_postgres_cluster

VERSION_15 = "db-2"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    versions = {SOURCE: 17, TARGET: 17, VERSION_15: 15}
    servers = [{"name": name, "postgres_version": value} for name, value in versions.items()]
    return create_postgres_cluster(
        create_shared_cluster, servers=servers, app_server_count=0, orchestrator_count=1
    )


@pytest.mark.parametrize("server", [TARGET, VERSION_15])
def test_return_keeps_a_grantor_that_the_other_server_lacks(tenant, server):
    """membership-1."""
    tenant.execute(
        SOURCE,
        "CREATE ROLE {0}_manager CREATEROLE; SET ROLE {0}_manager",
        "CREATE ROLE {0}_readers; CREATE ROLE {0}_user; GRANT {0}_readers TO {0}_user",
    )
    grant_table(tenant, f"{tenant.name}_readers")
    tenant.move(server)
    tenant.move(SOURCE)

    revocation = "SET ROLE {0}_manager; REVOKE {0}_readers FROM {0}_user; RESET ROLE"
    query = "SELECT pg_has_role('{0}_user', '{0}_readers', 'MEMBER')"
    assert tenant.execute(SOURCE, query) == [(True,)]
    assert tenant.execute(SOURCE, revocation, query) == [(False,)]


@pytest.mark.parametrize("is_used", [False, True])
@pytest.mark.parametrize("source", [SOURCE, VERSION_15])
def test_creator_of_the_targets_group_may_own_a_database(cluster, source, is_used):
    """membership-2. From version 16, it must administer the source's group too."""
    tenant = AdoptedTenant(cluster, source)
    group, manager = f"{tenant.name}_readers", f"{tenant.name}_manager"
    tenant.execute(source, f"CREATE ROLE {manager} LOGIN CREATEROLE; CREATE ROLE {group}")
    tenant.execute(
        TARGET,
        f"CREATE ROLE {manager} LOGIN CREATEROLE",
        f"CREATE DATABASE {{0}}_operations OWNER {manager}",
        f"SET ROLE {manager}; CREATE ROLE {group}",
    )
    other = AdoptedTenant(cluster, TARGET, owner=manager if source == VERSION_15 else None)
    grant_table(tenant, group, source)
    if is_used:
        grant_table(other, group, TARGET)
    if source != VERSION_15:
        tenant.assert_refusal_is_announced(f'login "{manager}" would gain')
        tenant.execute(source, f"GRANT {group} TO {manager} WITH ADMIN true, INHERIT false")

    tenant.move()
    assert tenant.execute(TARGET, f"SELECT pg_has_role('{manager}', '{group}', 'USAGE')") == [
        (False,)
    ]


def test_membership_that_version_15_cannot_store_does_not_block_the_return(tenant):
    """membership-2."""
    for server in (SOURCE, VERSION_15):
        tenant.execute(server, "CREATE ROLE {0}_manager CREATEROLE")
    tenant.execute(SOURCE, "GRANT {0} TO {0}_manager WITH INHERIT false")
    tenant.move(VERSION_15)
    tenant.move(SOURCE)
    assert tenant.execute(SOURCE, "SELECT pg_has_role('{0}_manager', '{0}', 'SET')") == [(True,)]


@pytest.mark.parametrize("source", [SOURCE, VERSION_15])
def test_another_customers_member_with_createrole_gains_no_access(cluster, source):
    """membership-3."""
    tenant, other = AdoptedTenant(cluster, source), AdoptedTenant(cluster, TARGET)
    group = f"{tenant.name}_readers"
    for customer, server in ((tenant, source), (other, TARGET)):
        customer.execute(server, f"CREATE ROLE {group}")
        customer.execute(server, f"CREATE ROLE {other.name}_migrator LOGIN CREATEROLE")
        customer.execute(server, f"ALTER ROLE {other.name}_migrator PASSWORD '{server}'")
        grant_table(customer, group, server)
    other.execute(TARGET, f"GRANT {group} TO {{0}}_migrator")

    tenant.assert_refusal_is_announced(f'login "{other.name}_migrator" would')


def test_another_customers_group_creator_blocks_the_move(cluster, tenant):
    other, group = AdoptedTenant(cluster, TARGET), f"{tenant.name}_readers"
    other.execute(
        TARGET,
        "CREATE ROLE {0}_migrator LOGIN CREATEROLE IN ROLE {0}",
        f"SET ROLE {{0}}_migrator; CREATE ROLE {group}",
    )
    grant_table(other, group, TARGET)
    tenant.execute(SOURCE, f"CREATE ROLE {group}")
    grant_table(tenant, group)

    tenant.assert_refusal_is_announced(f'login "{other.name}_migrator" would gain')


def test_membership_option_that_version_15_lacks_is_refused_by_name(tenant):
    """membership-4."""
    tenant.execute(SOURCE, "CREATE ROLE {0}_readers")
    tenant.execute(SOURCE, "GRANT {0}_readers TO {0} WITH ADMIN true, INHERIT false, SET false")
    tenant.assert_move_is_refused("INHERIT false, SET false needs PostgreSQL 16", VERSION_15)
    tenant.execute(SOURCE, "GRANT {0}_readers TO {0} WITH INHERIT true, SET true")
    tenant.move(VERSION_15)


def test_existing_login_keeps_its_grantor_in_a_new_member_of_a_shared_group(tenant):
    """membership-4."""
    for server in (SOURCE, TARGET):
        tenant.execute(
            server,
            "CREATE ROLE {0}_shared; CREATE ROLE {0}_user",
            "CREATE DATABASE {0}_operations",
            "GRANT CONNECT ON DATABASE {0}_operations TO {0}_shared",
        )
    tenant.execute(SOURCE, "CREATE ROLE {0}_readers IN ROLE {0}_shared ADMIN {0}", OWNERS_GRANT)
    grant_table(tenant, f"{tenant.name}_readers")
    tenant.move()
    assert_owner_revokes_membership(tenant, TARGET)


@pytest.mark.parametrize("is_carried", [False, True])
def test_return_revokes_a_membership_that_has_dependent_grants(tenant, is_carried):
    """membership-4."""
    tenant.execute(
        SOURCE,
        "CREATE ROLE {0}_readers; CREATE ROLE {0}_user IN ROLE {0}_readers",
        "CREATE ROLE {0}_deputy" + " IN ROLE {0}" * is_carried,
        "GRANT {0}_readers TO {0}_deputy WITH ADMIN OPTION",
        "GRANT {0}_readers TO {0}_user GRANTED BY {0}_deputy",
    )
    grant_table(tenant, f"{tenant.name}_readers")
    tenant.move()
    tenant.execute(TARGET, "REVOKE {0}_readers FROM {0}_deputy CASCADE")

    tenant.move(SOURCE)
    assert not tenant.is_member(SOURCE, "{0}_deputy", "{0}_readers")
    assert tenant.is_member(SOURCE, "{0}_user", "{0}_readers")


@pytest.mark.extended
@pytest.mark.xfail(reason="closing-1", raises=CommandError, strict=True)
def test_self_granted_creator_of_a_shared_group_does_not_block_the_return(cluster, tenant):
    other, group = AdoptedTenant(cluster, SOURCE), f"{tenant.name}_readers"
    tenant.execute(
        SOURCE,
        "CREATE ROLE {0}_manager LOGIN CREATEROLE; SET ROLE {0}_manager",
        f"SET createrole_self_grant = 'set, inherit'; CREATE ROLE {group}",
    )
    for customer in (tenant, other):
        grant_table(customer, group, SOURCE)
    tenant.move()
    tenant.move(SOURCE)
