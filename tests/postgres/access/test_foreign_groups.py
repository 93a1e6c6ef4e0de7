"""A move carries all groups of a tenant's logins, and gives nobody access to another tenant."""

import pytest

from tests.postgres.access.tenants import LOGIN, SOURCE, TARGET, AdoptedTenant
from tests.postgres.support.connections import connect_to_server


def grant_table(tenant, group, server=SOURCE):
    with connect_to_server(tenant.cluster, server, tenant.name) as connection:
        connection.execute(f"GRANT SELECT ON note TO {group}; REVOKE ALL ON note FROM PUBLIC")


def create_staff(tenant, other, group):
    """The roles `_first` and `_second` of `tenant` can read both tenants."""
    tenant.execute(SOURCE, f"CREATE ROLE {other.name}_readers; CREATE ROLE {{0}}_readers")
    tenant.execute(SOURCE, f"CREATE ROLE {other.name}_staff IN ROLE {other.name}_readers")
    for customer in (tenant, other):
        grant_table(customer, f"{customer.name}_readers")
    for role in ("{0}_first", "{0}_second"):
        tenant.execute(SOURCE, f"CREATE ROLE {role} {LOGIN} IN ROLE {{0}}_readers, {group}")


@pytest.mark.parametrize(
    ("suffix", "revocation"),
    [
        ("_readers", "DROP ROLE {0}_second"),
        ("_staff", "DROP ROLE {0}_second"),
        ("", "DROP ROLE {0}_second"),
        ("_readers", "REVOKE {1} FROM {0}_second"),
    ],
)
def test_return_restores_no_access_to_another_tenant(cluster, tenant, suffix, revocation):
    """application-5."""
    other = AdoptedTenant(cluster)
    group = other.name + suffix
    create_staff(tenant, other, group)
    tenant.move()
    tenant.execute(SOURCE, revocation.format(tenant.name, group))

    tenant.move(SOURCE)
    assert tenant.is_member(SOURCE, "{0}_first", group)
    assert not tenant.is_member(SOURCE, "{0}_second", group)
    tenant.assert_can_read("{0}_second")


def test_return_is_refused_if_code_could_test_the_revoked_membership(cluster, tenant):
    other = AdoptedTenant(cluster)
    group = f"{other.name}_readers"
    create_staff(tenant, other, group)
    with connect_to_server(cluster, SOURCE, tenant.name) as connection:
        connection.execute(f"CREATE VIEW membership AS SELECT pg_has_role('{group}', 'MEMBER')")
    tenant.move()
    tenant.execute(SOURCE, "DROP ROLE {0}_second")

    tenant.assert_move_is_refused("revoke it on the source", SOURCE)
    assert not tenant.is_member(SOURCE, "{0}_second", group)
    tenant.execute(TARGET, f"REVOKE {group} FROM {{0}}_second")
    tenant.move(SOURCE)


@pytest.mark.parametrize("has_left", [False, True])
def test_another_customers_owner_with_createrole_gains_no_access(cluster, tenant, has_left):
    """application-6. That owner has created its own group, which has the same name."""
    other, group = AdoptedTenant(cluster, TARGET), f"{tenant.name}_readers"
    other.execute(TARGET, f"ALTER ROLE {{0}} CREATEROLE; SET ROLE {{0}}; CREATE ROLE {group}")
    grant_table(other, group, TARGET)
    if has_left:
        cluster.run_json("tenant", "delete", other.name)
    tenant.execute(SOURCE, f"CREATE ROLE {group}")
    grant_table(tenant, group)

    tenant.assert_move_is_refused(group)
