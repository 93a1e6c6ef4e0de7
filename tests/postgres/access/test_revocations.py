"""A revoked password, login or membership stays revoked, and a role's lock delays no other role."""

import contextlib
import json

import pytest

from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.gateways import GetRoleVersion
from tenantshift.protocol.postgres import GetRoleVerifier, SetRoleVerifier
from tenantshift.runtime.credentials import read_credentials
from tenantshift.runtime.rpc import TcpNetwork
from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import (
    LOGIN,
    SOURCE,
    TARGET,
    AdoptedTenant,
    can_log_in,
    can_read,
    store_password,
    wait_for_disabled_owner,
)
from tests.postgres.support.connections import connect_to_server, create_postgres_cluster
from tests.postgres.support.gateways import wait_for_problem


def create_tenant(cluster, name, owner):
    return cluster.run_command("tenant", "create", name, f"--server={SOURCE}", f"--owner={owner}")


@pytest.mark.parametrize("revocation", ["REVOKE {0}_readers FROM {1}", "DROP ROLE {1}"])
@pytest.mark.parametrize("is_shared", [False, True], ids=["private", "shared"])
def test_revoked_member_with_its_own_tenant_regains_no_access(
    cluster, tenant, is_shared, revocation
):
    partner, group = AdoptedTenant(cluster), f"{tenant.name}_readers"
    tenant.execute(SOURCE, f"CREATE ROLE {group} ROLE {partner.name}; CREATE ROLE {{0}}_bi")
    tenant.execute(SOURCE, f"GRANT {group} TO {{0}}_bi")
    for database in [tenant.name, *[partner.name] * is_shared]:
        with connect_to_server(cluster, SOURCE, database) as connection:
            connection.execute(f"GRANT SELECT ON note TO {group}; REVOKE ALL ON note FROM PUBLIC")
    tenant.move()
    tenant.execute(TARGET, revocation.format(tenant.name, partner.name))

    if is_shared:  # The partner's own database needs the membership.
        tenant.assert_refusal_is_announced(f'login "{partner.name}" would gain', SOURCE)
        tenant.execute(SOURCE, f"REVOKE {group} FROM {partner.name}")
    tenant.move(SOURCE)
    assert not can_read(cluster, SOURCE, tenant.name, partner.name)


@pytest.mark.parametrize("revocation", ["REVOKE {0} FROM {0}_member", "DROP ROLE {0}_member"])
def test_last_revoked_member_of_a_shared_owner_blocks_the_first_move(cluster, tenant, revocation):
    other = AdoptedTenant(cluster, owner=tenant.owner)
    with connect_to_server(cluster, SOURCE, tenant.name) as connection:
        connection.execute("REVOKE ALL ON note FROM PUBLIC")
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_member {LOGIN} IN ROLE {{0}}")
    other.move()
    tenant.execute(SOURCE, revocation)

    tenant.assert_refusal_is_announced('login "{0}_member" would gain')
    for server in (SOURCE, TARGET):
        tenant.execute(server, "DROP ROLE IF EXISTS {0}_member")
    tenant.move()


def test_suspended_role_keeps_its_new_password_and_its_suspension(cluster, tenant):
    tenant.execute(SOURCE, "ALTER ROLE {0} NOLOGIN")
    tenant.move()
    tenant.execute(TARGET, "ALTER ROLE {0} PASSWORD 'second'")
    tenant.move(SOURCE)
    tenant.execute(SOURCE, "ALTER ROLE {0} LOGIN")
    assert can_log_in(tenant, SOURCE, "{0}", "second")
    assert not can_log_in(tenant, SOURCE, "{0}", "first")


def test_creation_does_not_end_a_suspension_that_a_move_has_carried(cluster, tenant):
    tenant.move()
    wait_for_disabled_owner(tenant, SOURCE)
    tenant.execute(TARGET, "ALTER ROLE {0} NOLOGIN")
    tenant.move(SOURCE)
    create_tenant(cluster, f"{tenant.name}-second", tenant.owner)
    assert "" not in tenant.list_login_roles(SOURCE)


def test_creation_does_not_restore_a_password_that_has_moved(cluster, tenant):
    name = f"{tenant.name}-second"
    tenant.move()
    tenant.execute(TARGET, "ALTER ROLE {0} PASSWORD 'second'")
    cluster.run_json("tenant", "release", tenant.name)  # No tenant has the new password now.
    assert "has left the server" in create_tenant(cluster, name, tenant.owner).stderr
    wait_for_disabled_owner(tenant, SOURCE)
    query = "SELECT rolpassword FROM pg_authid WHERE rolname = '{0}'"
    assert tenant.execute(SOURCE, query) == [(None,)]

    store_password(cluster, tenant.owner, "second")
    wait_until(lambda: not create_tenant(cluster, name, tenant.owner).returncode, "it is created")
    assert can_log_in(tenant, SOURCE, "{0}", "second", name)
    assert not can_log_in(tenant, SOURCE, "{0}", "first", name)


def test_synchronization_reaches_the_role_of_a_deleted_tenant(cluster, tenant):
    AdoptedTenant(cluster, owner=tenant.owner).move()
    cluster.run_json("tenant", "delete", tenant.name)
    wait_for_disabled_owner(tenant, SOURCE)
    tenant.execute(TARGET, "ALTER ROLE {0} PASSWORD 'second'")
    cluster.run_json("role", "sync", tenant.owner, f"--from={TARGET}")

    assert create_tenant(cluster, tenant.name, tenant.owner).returncode == 0
    assert can_log_in(tenant, SOURCE, "{0}", "second")


def test_creation_refuses_an_existing_tenant_with_another_owner(cluster, tenant):
    assert create_tenant(cluster, tenant.name, tenant.owner).returncode == 0
    result = create_tenant(cluster, tenant.name, "tenant_owner")
    assert result.returncode == 1
    assert f'exists with the owner "{tenant.owner}"' in result.stderr


def test_restored_tenant_gets_its_listed_login_back(cluster, tenant):
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_app {LOGIN}")
    cluster.run_json("tenant", "roles", tenant.name, f"--add={tenant.name}_app")
    tenant.move()
    cluster.run_json("tenant", "delete", tenant.name)
    wait_until(lambda: not tenant.list_login_roles(TARGET), "the deletion disables the roles")

    tenant.execute(TARGET, "CREATE DATABASE {0} OWNER {0}")
    cluster.run_json("tenant", "adopt", tenant.name, f"--server={TARGET}")
    assert can_log_in(tenant, TARGET, "{0}") and can_log_in(tenant, TARGET, "{0}_app")
    roles = cluster.run_json("tenant", "roles", tenant.name)
    assert f"{tenant.name}_app" in [role["name"] for role in roles]
    tenant.execute(SOURCE, "DROP ROLE {0}_app")


def test_uncommitted_password_change_delays_only_its_role(cluster, tenant):
    other = AdoptedTenant(cluster, TARGET)
    with connect_to_server(cluster, SOURCE) as connection:
        connection.execute(f"BEGIN; ALTER ROLE {tenant.owner} PASSWORD 'second'")
        tenant.move()
        other.move(SOURCE)
        assert tenant.list_login_roles(SOURCE) == [""]
        expected = f'cannot disable role "{tenant.owner}"'
        wait_until(
            lambda: expected in wait_for_problem(cluster, "task_failing")["message"], expected
        )
        connection.execute("ROLLBACK")
    wait_for_disabled_owner(tenant, SOURCE)


def test_tenant_with_its_own_role_returns_after_a_rebuild_that_keeps_the_data(create_cluster):
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, orchestrator_count=1, hooks={"patch": ["true"]}
    )
    tenant = AdoptedTenant(cluster)
    cluster.run_json("drain", SOURCE)
    tenant.execute(TARGET, "ALTER ROLE {0} PASSWORD 'second'")
    cluster.run_json("rebuild", SOURCE, "--hook=patch")
    if cluster.get_tenants()[tenant.name]["server"] != SOURCE:
        tenant.move(SOURCE)
    assert can_log_in(tenant, SOURCE, "{0}", "second")


def test_refusal_names_a_roles_setting_without_its_value(tenant):
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {{0}}_app {LOGIN}")
        tenant.execute(server, f"ALTER ROLE {{0}}_app SET app.key = 'secret of {server}'")
    tenant.execute(SOURCE, "GRANT {0} TO {0}_app")
    tenant.assert_move_is_refused("app.key")
    assert "secret of" not in tenant.get_move_error()
    for server in (SOURCE, TARGET):
        tenant.execute(server, "DROP ROLE {0}_app")


def test_hash_with_many_iterations_is_carried_without_being_computed(tenant):
    key = "A" * 43 + "="
    verifier = f"SCRAM-SHA-256$999999999:{'A' * 22}==${key}:{key}"
    tenant.execute(
        SOURCE, f"UPDATE pg_authid SET rolpassword = '{verifier}' WHERE rolname = '{{0}}'"
    )
    tenant.move()
    query = "SELECT rolpassword FROM pg_authid WHERE rolname = '{0}'"
    assert tenant.execute(TARGET, query) == [(verifier,)]


async def test_late_synchronization_keeps_a_newer_password(cluster, tenant):
    state = json.loads((cluster.state_directory / "cluster.json").read_text())
    agent, recipient = cluster.get_primary(SOURCE).name, {"server": SOURCE, "incarnation": 1}
    (address,) = (item["rpc_address"] for item in state["processes"] if item["name"] == agent)
    token = read_credentials(cluster.state_directory / "credentials.json").cluster_tokens[0]
    with contextlib.closing(TcpNetwork(lambda: token, None)) as network:
        version = await network.call(address, GetRoleVersion(tenant.owner, **recipient), 60)
        verifier = await network.call(address, GetRoleVerifier(tenant.owner, **recipient), 60)
        tenant.execute(SOURCE, "ALTER ROLE {0} PASSWORD 'second'")
        with pytest.raises(RefusedError, match="has changed"):
            request = SetRoleVerifier(tenant.owner, verifier, version, **recipient)
            await network.call(address, request, 60)
    assert can_log_in(tenant, SOURCE, "{0}", "second")
