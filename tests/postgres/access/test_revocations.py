"""A revoked password, login or membership stays revoked, and a role's lock delays no other role."""

import contextlib
import json

import pytest

from tenantshift.postgres.access.password_changes import PASSWORD_DIGEST
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.password_hashes import derive_verifier
from tenantshift.protocol.poolers import GetRoleVersion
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
    store_password,
    wait_for_disabled_owner,
)
from tests.postgres.support.connections import connect_to_server, create_postgres_cluster
from tests.postgres.support.poolers import wait_for_problem

PUBLIC_LOGIN_QUERY = "SELECT 1 FROM tenantshift.public_logins WHERE role_name = '{0}_analyst'"


def create_tenant(cluster, name, owner):
    return cluster.run_command("tenant", "create", name, f"--server={SOURCE}", f"--owner={owner}")


@pytest.mark.parametrize("revocation", ["REVOKE {0}_readers FROM {1}", "DROP ROLE {1}"])
@pytest.mark.parametrize("is_shared", [False, True], ids=["private", "shared"])
def test_revoked_member_with_its_own_tenant_blocks_the_return(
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

    tenant.assert_move_is_refused(f"REVOKE {group} FROM {partner.name}", SOURCE)
    tenant.execute(SOURCE, f"REVOKE {group} FROM {partner.name}")
    tenant.move(SOURCE)


@pytest.mark.parametrize(
    ("is_listed", "revocation"),
    [
        (True, "ALTER ROLE {0}_analyst NOLOGIN PASSWORD NULL"),
        (True, "DROP ROLE {0}_analyst"),
        (False, "ALTER ROLE {0}_analyst NOLOGIN"),
        (False, "ALTER ROLE {0}_analyst PASSWORD 'second'"),
    ],
)
def test_revoked_login_with_access_through_public_blocks_the_return(
    cluster, tenant, is_listed, revocation
):
    role = f"{tenant.name}_analyst"
    tenant.execute(SOURCE, f"CREATE ROLE {role} {LOGIN}")
    try:
        if is_listed:
            cluster.run_json("tenant", "roles", tenant.name, f"--add={role}")
        tenant.move()
        tenant.execute(TARGET, revocation)

        plan = cluster.run_json("move", tenant.name, f"--to={SOURCE}", "--dry-run")
        assert role in str(plan["blocked_reason"])
        tenant.assert_move_is_refused(role, SOURCE)
        cluster.run_json("tenant", "roles", tenant.name, f"--exclude={role}")
        tenant.move(SOURCE)
    finally:
        for server in (SOURCE, TARGET):
            tenant.execute(server, f"DROP ROLE IF EXISTS {role}")


@pytest.mark.parametrize("revocation", ["DROP ROLE {0}_analyst", "ALTER ROLE {0}_analyst NOLOGIN"])
def test_login_that_is_revoked_after_a_rotation_blocks_the_return(tenant, revocation):
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_analyst {LOGIN}")
    try:
        tenant.move()
        for server in (SOURCE, TARGET):
            tenant.execute(server, "ALTER ROLE {0}_analyst PASSWORD 'second'")
        tenant.execute(TARGET, revocation)

        tenant.assert_move_is_refused('ALTER ROLE "{0}_analyst" NOLOGIN', SOURCE)
        tenant.execute(SOURCE, "ALTER ROLE {0}_analyst NOLOGIN")
        tenant.move(SOURCE)

        tenant.execute(TARGET, "DROP ROLE IF EXISTS {0}_analyst")
        tenant.execute(SOURCE, "ALTER ROLE {0}_analyst LOGIN")
        for server in (TARGET, SOURCE):
            tenant.move(server)
    finally:
        for server in (SOURCE, TARGET):
            tenant.execute(server, "DROP ROLE IF EXISTS {0}_analyst")


@pytest.mark.parametrize(
    "method",
    [
        "sync from target",
        "sync from source",
        pytest.param(
            "alter", marks=pytest.mark.xfail(reason="leads-1", raises=AssertionError, strict=True)
        ),
    ],
)
def test_intermediate_password_blocks_the_return(cluster, tenant, method):
    role, server = f"{tenant.name}_analyst", TARGET if method == "sync from target" else SOURCE
    tenant.execute(SOURCE, f"CREATE ROLE {role} {LOGIN}")
    try:
        tenant.move()
        tenant.execute(server, f"ALTER ROLE {role} PASSWORD 'second'")
        if method == "alter":
            with connect_to_server(cluster, TARGET) as connection, connection.transaction():
                connection.execute("LOCK tenantshift.password_changes")  # One sample sees both.
                for password in ("second", "third"):
                    tenant.execute(TARGET, f"ALTER ROLE {role} PASSWORD '{password}'")
        else:
            cluster.run_json("role", "sync", role, f"--from={server}")
            tenant.execute(TARGET, f"ALTER ROLE {role} PASSWORD 'third'")

        tenant.assert_move_is_refused(f"role sync {role}", SOURCE)
        cluster.run_json("role", "sync", role, f"--from={TARGET}")
        tenant.move(SOURCE)
        assert can_log_in(tenant, SOURCE, role, "third")
    finally:
        for server in (SOURCE, TARGET):
            tenant.execute(server, f"DROP ROLE IF EXISTS {role}")


@pytest.mark.parametrize(
    ("has_connected", "revocation"),
    [
        (False, "DROP ROLE {0}_analyst"),
        (False, "ALTER ROLE {0}_analyst NOLOGIN"),
        (True, "DROP ROLE {0}_analyst"),
    ],
)
def test_revoked_login_blocks_the_first_move(cluster, tenant, has_connected, revocation):
    role = f"{tenant.name}_analyst"
    tenant.execute(SOURCE, f"CREATE ROLE {role} {LOGIN}")
    try:
        if has_connected:
            tenant.execute(TARGET, f"CREATE ROLE {role} {LOGIN}")
            with connect_to_server(cluster, SOURCE, tenant.name, role, password="first"):
                cluster.run_json("tenant", "roles", tenant.name)  # This samples the sessions.
        else:
            AdoptedTenant(cluster).move()
        tenant.execute(SOURCE, revocation)

        plan = cluster.run_json("move", tenant.name, f"--to={TARGET}", "--dry-run")
        assert role in str(plan["blocked_reason"])
        wait_until(lambda: not tenant.execute(SOURCE, PUBLIC_LOGIN_QUERY), "the agent notices")
        tenant.assert_move_is_refused(f'ALTER ROLE "{role}" NOLOGIN')
        AdoptedTenant(cluster).move()  # The role never had access to a later tenant.
        cluster.run_json("tenant", "roles", tenant.name, f"--exclude={role}")
        tenant.move()
    finally:
        for server in (SOURCE, TARGET):
            tenant.execute(server, f"DROP ROLE IF EXISTS {role}")


@pytest.mark.parametrize("is_suspended", [False, True])
def test_login_that_becomes_another_tenants_owner_blocks_no_move(cluster, tenant, is_suspended):
    def wait_for_removal():
        wait_until(lambda: not tenant.execute(SOURCE, PUBLIC_LOGIN_QUERY), "the agent notices")

    role = f"{tenant.name}_analyst"
    tenant.execute(SOURCE, f"CREATE ROLE {role} {LOGIN}")
    AdoptedTenant(cluster).move()
    if is_suspended:
        tenant.execute(SOURCE, f"ALTER ROLE {role} NOLOGIN")
        wait_for_removal()
        tenant.execute(SOURCE, f"ALTER ROLE {role} LOGIN")
    other = AdoptedTenant(cluster, owner=role)
    wait_for_removal()
    other.move()
    wait_until(lambda: "_analyst" not in tenant.list_login_roles(SOURCE), "the role is disabled")

    tenant.move()


def test_revocation_of_a_login_that_no_move_has_carried_blocks_a_move(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    tenant = AdoptedTenant(cluster)
    verifier = derive_verifier(f"{tenant.name}_analyst", "first", "key")
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {{0}}_analyst LOGIN PASSWORD '{verifier}'")
    for index in range(2):  # An agent lists the roles at its start, and then once a minute.
        cluster.get_process(f"{SOURCE}-{index}").kill()
    cluster.start()
    wait_until(lambda: tenant.execute(SOURCE, PUBLIC_LOGIN_QUERY), "the agent records the role")

    tenant.execute(SOURCE, "ALTER ROLE {0}_analyst PASSWORD 'second'")
    tenant.assert_move_is_refused("role sync {0}_analyst")
    tenant.execute(SOURCE, "DROP ROLE {0}_analyst")
    tenant.assert_move_is_refused('ALTER ROLE "{0}_analyst" NOLOGIN')


def rotate_password(tenant, server, password):
    """Returns once the agent has recorded the new hash."""
    tenant.execute(server, f"ALTER ROLE {{0}}_analyst PASSWORD '{password}'")
    query = (
        "SELECT 1 FROM tenantshift.password_changes JOIN pg_authid ON oid = role_oid "
        f"WHERE rolname = '{{0}}_analyst' AND digest = {PASSWORD_DIGEST}"
    )
    wait_until(lambda: tenant.execute(server, query), f"{server} records the password")


@pytest.mark.parametrize("has_common_rotation", [False, True])
@pytest.mark.parametrize("is_first_move", [False, True])
def test_rotation_that_the_target_missed_blocks_a_move(
    cluster, tenant, is_first_move, has_common_rotation
):
    role = f"{tenant.name}_analyst"
    tenant.execute(SOURCE, f"CREATE ROLE {role} {LOGIN}")
    try:
        tenant.move()
        moving = AdoptedTenant(cluster, TARGET) if is_first_move else tenant
        if has_common_rotation:
            for server in (SOURCE, TARGET):
                rotate_password(tenant, server, "second")
            AdoptedTenant(cluster, TARGET).move(SOURCE)
        tenant.execute(TARGET, f"ALTER ROLE {role} PASSWORD 'third'")

        plan = cluster.run_json("move", moving.name, f"--to={SOURCE}", "--dry-run")
        assert role in str(plan["blocked_reason"])
        moving.assert_move_is_refused(f"role sync {role}", SOURCE)
        cluster.run_json("role", "sync", role, f"--from={TARGET}")
        moving.move(SOURCE)
        assert can_log_in(moving, SOURCE, role, "third")
    finally:
        for server in (SOURCE, TARGET):
            tenant.execute(server, f"DROP ROLE IF EXISTS {role}")


@pytest.mark.parametrize("revocation", ["REVOKE {0} FROM {0}_member", "DROP ROLE {0}_member"])
def test_last_revoked_member_of_a_shared_owner_blocks_the_first_move(cluster, tenant, revocation):
    other = AdoptedTenant(cluster, owner=tenant.owner)
    with connect_to_server(cluster, SOURCE, tenant.name) as connection:
        connection.execute("REVOKE ALL ON note FROM PUBLIC")
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_member {LOGIN} IN ROLE {{0}}")
    other.move()
    tenant.execute(SOURCE, revocation)

    tenant.assert_move_is_refused("REVOKE {0} FROM {0}_member")
    for server in (SOURCE, TARGET):
        tenant.execute(server, "DROP ROLE IF EXISTS {0}_member")
    tenant.move()


def test_role_with_its_own_password_on_each_server_blocks_no_move(tenant):
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {{0}}_monitor LOGIN PASSWORD '{server}'")
    for server in (TARGET, SOURCE, TARGET):
        tenant.move(server)
    for server in (SOURCE, TARGET):
        assert can_log_in(tenant, server, "{0}_monitor", server, "postgres")
        tenant.execute(server, "DROP ROLE {0}_monitor")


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


@pytest.mark.extended
@pytest.mark.xfail(reason="access-16: no agent has listed the role", raises=AssertionError)
def test_login_that_is_dropped_soon_after_its_creation_gains_no_access(cluster, tenant):
    tenant.execute(TARGET, f"CREATE ROLE {{0}}_analyst {LOGIN}")
    try:
        tenant.execute(SOURCE, f"CREATE ROLE {{0}}_analyst {LOGIN}", "DROP ROLE {0}_analyst")
        if cluster.run_command("move", tenant.name, f"--to={TARGET}").returncode == 0:
            assert not can_log_in(tenant, TARGET, "{0}_analyst")
    finally:
        tenant.execute(TARGET, "DROP ROLE {0}_analyst")


@pytest.mark.parametrize(
    ("use", "revocation"),
    [
        ("owner", "NOLOGIN"),
        ("owner", "VALID UNTIL '2000-01-01'"),
        ("grantee", "NOLOGIN"),
        ("tenant owner", "NOLOGIN"),
    ],
)
def test_revoked_login_of_another_database_blocks_a_move(cluster, tenant, use, revocation):
    """pooler-2."""
    role = f"{tenant.name}_other"
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {role} {LOGIN}")
    try:
        if use == "tenant owner":
            AdoptedTenant(cluster, owner=role)
        elif use == "owner":
            tenant.execute(SOURCE, f"CREATE DATABASE {role} OWNER {role}")
        else:
            tenant.execute(
                SOURCE, f"CREATE DATABASE {role}", f"GRANT ALL ON DATABASE {role} TO {role}"
            )
        tenant.execute(SOURCE, f"ALTER ROLE {role} {revocation}")

        plan = cluster.run_json("move", tenant.name, f"--to={TARGET}", "--dry-run")
        assert role in str(plan["blocked_reason"])
        tenant.assert_move_is_refused(f'ALTER ROLE "{role}" NOLOGIN')
        cluster.run_json("tenant", "roles", tenant.name, f"--exclude={role}")
        tenant.move()
    finally:
        tenant.execute(SOURCE, f"DROP DATABASE IF EXISTS {role}")
        tenant.execute(TARGET, f"DROP ROLE {role}")


def test_suspension_of_another_tenant_blocks_no_move(cluster, tenant):
    """The suspension ends on another server, so the source keeps a role without LOGIN."""
    suspended, later = AdoptedTenant(cluster), AdoptedTenant(cluster)
    suspended.execute(SOURCE, "ALTER ROLE {0} NOLOGIN")
    tenant.move()
    suspended.move()
    suspended.execute(TARGET, "ALTER ROLE {0} LOGIN")
    later.move()
    suspended.execute(SOURCE, "ALTER ROLE {0} LOGIN")
    tenant.move(SOURCE)  # The suspension has not entered this tenant's history.


@pytest.mark.extended
@pytest.mark.xfail(reason="pooler-2: a drop shows no revocation", raises=AssertionError)
def test_dropped_login_of_another_database_gains_no_access(cluster, tenant):
    tenant.execute(TARGET, f"CREATE ROLE {{0}}_other {LOGIN}")
    try:
        tenant.execute(
            SOURCE,
            f"CREATE ROLE {{0}}_other {LOGIN}; GRANT CREATE ON DATABASE postgres TO {{0}}_other",
        )
        AdoptedTenant(cluster).move()  # This lists the source's logins.
        tenant.execute(SOURCE, "DROP OWNED BY {0}_other; DROP ROLE {0}_other")
        if cluster.run_command("move", tenant.name, f"--to={TARGET}").returncode == 0:
            assert not can_log_in(tenant, TARGET, "{0}_other")
    finally:
        tenant.execute(TARGET, "DROP ROLE {0}_other")


@pytest.mark.extended
@pytest.mark.xfail(reason="pooler-2: only the source is asked", raises=AssertionError, strict=True)
def test_suspended_login_of_another_database_gains_no_access_through_a_third_server(create_cluster):
    cluster = create_postgres_cluster(create_cluster, 3, app_server_count=0, orchestrator_count=1)
    tenant = AdoptedTenant(cluster)
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {{0}}_other {LOGIN}")
    tenant.execute(
        SOURCE, "CREATE DATABASE {0}_other OWNER {0}_other", "ALTER ROLE {0}_other NOLOGIN"
    )
    tenant.move("db-2")
    if cluster.run_command("move", tenant.name, f"--to={TARGET}").returncode == 0:
        assert not can_log_in(tenant, TARGET, "{0}_other")
