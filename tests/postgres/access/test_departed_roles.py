"""A new tenant's roles get their current passwords on a server that they have left."""

import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import (
    LOGIN,
    SOURCE,
    TARGET,
    AdoptedTenant,
    can_log_in,
    store_password_on_agents,
    wait_for_disabled_owner,
)
from tests.postgres.support.connections import connect_to_tenant, create_postgres_cluster

REMOVAL_STATEMENT = "ALTER ROLE {0} RENAME TO {0}_old"  # A schema template prevents DROP ROLE.
VERIFIER_QUERY = "SELECT rolpassword FROM pg_authid WHERE rolname = '{0}'"


def add_tenant(tenant, command, server=SOURCE):
    """Run `tenant create` or `tenant adopt` for the tenant `{0}_new`, with the same owner."""
    arguments = ["tenant", command, f"{tenant.name}_new", f"--server={server}"]
    if command == "create":
        arguments.append(f"--owner={tenant.owner}")
    elif not tenant.execute(server, "SELECT 1 FROM pg_database WHERE datname = '{0}_new'"):
        tenant.execute(server, "CREATE DATABASE {0}_new OWNER {0}")
    return tenant.cluster.run_command(*arguments)


def assert_pooled_logins(cluster, role, password):
    for name in (role, f"{role}_new"):
        with connect_to_tenant(cluster, name, user=role, password=password) as connection:
            connection.execute("SELECT")


def move_away(tenant):
    tenant.move()
    wait_for_disabled_owner(tenant, SOURCE)


@pytest.mark.parametrize("command", ["create", "adopt"])
def test_owner_gets_its_current_definition(cluster, tenant, command):
    store_password_on_agents(cluster, tenant.owner, "first")
    move_away(tenant)
    tenant.execute(TARGET, "ALTER ROLE {0} PASSWORD 'second' VALID UNTIL '2100-01-01'")
    tenant.execute(TARGET, "ALTER ROLE {0} SET work_mem = '5MB'")

    assert add_tenant(tenant, command).returncode == 0
    assert tenant.execute(SOURCE, VERIFIER_QUERY) == tenant.execute(TARGET, VERIFIER_QUERY)
    tenant.move(SOURCE)
    assert_pooled_logins(cluster, tenant.owner, "second")


@pytest.mark.parametrize("is_dropped", [False, True], ids=["disabled", "dropped"])
def test_stored_password_gets_no_second_hash(cluster, tenant, is_dropped):
    store_password_on_agents(cluster, tenant.owner, "first")
    move_away(tenant)
    if is_dropped:
        tenant.execute(SOURCE, REMOVAL_STATEMENT)

    assert add_tenant(tenant, "create").returncode == 0
    assert tenant.execute(SOURCE, VERIFIER_QUERY) == tenant.execute(TARGET, VERIFIER_QUERY)
    assert_pooled_logins(cluster, tenant.owner, "first")


def test_servers_compute_the_same_hash_of_a_stored_password(cluster, tenant):
    """Concurrent creations on two servers cannot see each other's hash."""
    role, verifiers = f"{tenant.name}_app", []
    store_password_on_agents(cluster, role, "first")
    for server in (SOURCE, TARGET):
        name = f"{role}-{server}"
        cluster.run_json("tenant", "create", name, f"--server={server}", f"--owner={role}")
        assert can_log_in(tenant, server, role, database=name)
        verifiers.append(tenant.execute(server, VERIFIER_QUERY.format(role)))
        tenant.execute(server, f"ALTER ROLE {role} PASSWORD NULL")
    assert verifiers[0] == verifiers[1]


def test_creation_succeeds_on_the_target_of_a_rolled_back_move(cluster, tenant):
    with tenant.pause_move_at("server.before_handoff_committed"):
        tenant.execute(SOURCE, "ALTER ROLE {0} PASSWORD 'second'")
    assert tenant.get_move_error()
    wait_for_disabled_owner(tenant, TARGET)

    assert add_tenant(tenant, "create", TARGET).returncode == 0
    assert tenant.execute(SOURCE, VERIFIER_QUERY) == tenant.execute(TARGET, VERIFIER_QUERY)
    assert can_log_in(tenant, TARGET, "{0}", "second", f"{tenant.name}_new")


def test_refused_move_leaves_the_targets_own_role_usable(tenant):
    tenant.execute(TARGET, "CREATE ROLE {0} LOGIN CREATEDB PASSWORD 'unrelated'")
    tenant.assert_move_is_refused("CREATEDB")

    assert add_tenant(tenant, "create", TARGET).returncode == 0
    assert can_log_in(tenant, TARGET, "{0}", "unrelated", f"{tenant.name}_new")


def test_deleted_tenant_is_restored_on_an_earlier_server(cluster, tenant):
    move_away(tenant)
    tenant.execute(TARGET, "ALTER ROLE {0} PASSWORD 'second'")
    cluster.run_json("tenant", "delete", tenant.name)

    assert add_tenant(tenant, "adopt").returncode == 0
    assert can_log_in(tenant, SOURCE, "{0}", "second", f"{tenant.name}_new")


@pytest.mark.parametrize("command", ["create", "adopt"])
def test_password_of_another_customers_role_is_not_used(cluster, tenant, command):
    move_away(tenant)
    cluster.run_json("tenant", "delete", tenant.name)
    tenant.execute(TARGET, REMOVAL_STATEMENT, "CREATE ROLE {0} LOGIN PASSWORD 'unrelated'")
    AdoptedTenant(cluster, TARGET, tenant.owner)

    result = add_tenant(tenant, command)
    assert result.returncode == 1 and "has left the server" in result.stdout + result.stderr
    tenant.execute(SOURCE, f"ALTER ROLE {{0}} {LOGIN}")
    assert add_tenant(tenant, command).returncode == 0
    assert can_log_in(tenant, SOURCE, "{0}", database=f"{tenant.name}_new")


@pytest.mark.parametrize("command", ["create", "adopt"])
def test_suspended_owner_stays_suspended(tenant, command):
    move_away(tenant)
    tenant.execute(TARGET, "ALTER ROLE {0} NOLOGIN")
    assert add_tenant(tenant, command).returncode == 0
    assert tenant.list_login_roles(SOURCE) == []


def test_adoption_restores_no_revoked_members_password(cluster, tenant):
    for role in ("{0}_kept", "{0}_revoked"):
        tenant.execute(SOURCE, f"CREATE ROLE {role} {LOGIN} IN ROLE {{0}}")
    cluster.run_json("tenant", "roles", tenant.name, f"--add={tenant.name}_revoked")
    tenant.move()
    wait_until(lambda: not tenant.list_login_roles(SOURCE), "the source disables the roles")
    tenant.execute(TARGET, "REVOKE {0} FROM {0}_revoked")

    assert add_tenant(tenant, "adopt").returncode == 0
    assert can_log_in(tenant, SOURCE, "{0}_kept", database=f"{tenant.name}_new")
    assert not can_log_in(tenant, SOURCE, "{0}_revoked", database=f"{tenant.name}_new")


def test_stored_password_is_not_used_while_the_tenants_server_is_down(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    tenant = AdoptedTenant(cluster)
    store_password_on_agents(cluster, tenant.owner, "first")
    move_away(tenant)
    tenant.execute(TARGET, "ALTER ROLE {0} PASSWORD 'second'")
    for index in range(2):
        cluster.get_process(f"{TARGET}-{index}").kill()
    assert f"once {TARGET} answers" in add_tenant(tenant, "create").stderr

    cluster.start()
    wait_until(lambda: not add_tenant(tenant, "create").returncode, "the tenant is created")
    assert can_log_in(tenant, SOURCE, "{0}", "second", f"{tenant.name}_new")


def test_tenant_that_is_created_while_another_server_is_down_accepts_logins(create_cluster):
    """The two servers then have different hashes of one password."""
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    tenant = AdoptedTenant(cluster, TARGET)
    store_password_on_agents(cluster, tenant.owner, "first")
    for index in range(2):
        cluster.get_process(f"{TARGET}-{index}").kill()
    add_tenant(tenant, "create").check_returncode()
    cluster.start()

    assert_pooled_logins(cluster, tenant.owner, "first")


def test_owner_gets_its_password_after_a_rebuild_that_keeps_the_data(create_cluster):
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, orchestrator_count=1, hooks={"patch": ["true"]}
    )
    tenant = AdoptedTenant(cluster)
    move_away(tenant)
    cluster.run_json("tenant", "pin", tenant.name)
    cluster.run_json("rebuild", SOURCE, "--hook=patch")

    assert add_tenant(tenant, "create").returncode == 0
    assert_pooled_logins(cluster, tenant.owner, "first")


def test_servers_compute_the_same_hash_of_a_non_ascii_password(cluster, tenant):
    """The hash is erased, because concurrent creations cannot see each other's."""
    role, verifiers = f"{tenant.name}_app", []
    store_password_on_agents(cluster, role, "Société")
    for server in (SOURCE, TARGET):
        name = f"{role}-{server}"
        cluster.run_json("tenant", "create", name, f"--server={server}", f"--owner={role}")
        verifiers.append(tenant.execute(server, VERIFIER_QUERY.format(role)))
        tenant.execute(server, f"ALTER ROLE {role} PASSWORD NULL")
    assert verifiers[0] == verifiers[1]
