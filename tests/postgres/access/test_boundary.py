"""A move gives no login more access, whatever happened to the roles before it."""

import json

import psycopg
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.access.isolation import remove_tenants_afterwards
from tests.postgres.access.tenants import (
    LOGIN,
    SOURCE,
    TARGET,
    AdoptedTenant,
    can_log_in,
    can_read,
    store_password_on_agents,
)
from tests.postgres.support.connections import connect_to_server, create_postgres_cluster

THIRD = "db-2"
RESTRICTION = ("tenant", "roles", "--all", "--restrict")


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    versions = {SOURCE: 17, TARGET: 18, THIRD: 15}
    servers = [{"name": name, "postgres_version": value} for name, value in versions.items()]
    return create_postgres_cluster(
        create_shared_cluster, servers=servers, app_server_count=0, orchestrator_count=1
    )


@pytest.fixture
def tenant(cluster):
    """Every login of its server can read it."""
    with remove_tenants_afterwards(cluster):
        yield AdoptedTenant(cluster, accepts_public=False)


def execute_in_database(tenant, statement, server=SOURCE):
    with connect_to_server(tenant.cluster, server, tenant.name) as connection:
        connection.execute(statement.format(tenant.name))


def create_private_tenant(cluster, server, owner=None):
    """Return a tenant with PostgreSQL's default grants."""
    tenant = AdoptedTenant(cluster, server, owner, accepts_public=False)
    execute_in_database(tenant, "REVOKE SELECT ON note FROM PUBLIC", server)
    return tenant


def list_errors(cluster):
    findings = json.loads(cluster.run_command("doctor", "--json").stdout)
    return [finding for finding in findings if finding["severity"] == "error"]


def get_blocked_reason(cluster, *arguments):
    return json.loads(cluster.run_command(*arguments, "--dry-run", "--json").stdout)[
        "blocked_reason"
    ]


def test_default_grants_move_between_all_versions_and_stay_the_same(cluster, tenant):
    """Each server has other owners, and a monitoring role and a backup role with its own hash."""
    execute_in_database(tenant, "REVOKE SELECT ON note FROM PUBLIC")
    others = [create_private_tenant(cluster, server) for server in (SOURCE, TARGET, THIRD)]
    for server in (SOURCE, TARGET, THIRD):
        for role, group in (("monitor", "pg_monitor"), ("backup", "pg_read_all_data")):
            tenant.execute(server, f"CREATE ROLE {{0}}_{role} {LOGIN} IN ROLE {group}")
    assert list_errors(cluster) == []

    for server in (TARGET, THIRD, SOURCE):
        tenant.move(server)
        assert can_read(cluster, server, tenant.name, f"{tenant.name}_backup")
        assert can_log_in(tenant, server, "{0}_monitor")
    tenant.assert_can_read()
    assert can_log_in(tenant, SOURCE, others[0].name)


@pytest.mark.parametrize(
    "grant",
    [
        "GRANT SELECT ON note TO PUBLIC",
        "GRANT SELECT (id) ON note TO PUBLIC",
        "CREATE FUNCTION f() RETURNS int SECURITY DEFINER RETURN (TABLE note)",
        "CREATE FUNCTION f() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN END'",
        "CREATE SCHEMA jobs; CREATE FUNCTION jobs.f() RETURNS int SECURITY DEFINER "
        "RETURN (TABLE note); CREATE FUNCTION f() RETURNS int RETURN jobs.f()",
        "CREATE SCHEMA jobs; CREATE TABLE jobs.queue (); GRANT SELECT ON jobs.queue TO PUBLIC",
        "SELECT lo_create(0); ALTER DATABASE {0} SET lo_compat_privileges = on",
    ],
    ids=["table", "column", "function", "trigger", "called function", "private schema", "setting"],
)
def test_targets_owners_gain_no_access_through_public(cluster, tenant, grant):
    execute_in_database(tenant, f"REVOKE SELECT ON note FROM PUBLIC; {grant}")
    other = create_private_tenant(cluster, TARGET)
    (finding,) = list_errors(cluster)
    assert tenant.name in finding["problem"] and " ".join(RESTRICTION) in finding["fix"]
    tenant.assert_refusal_is_announced(f'login "{other.name}" would gain access to the tenant')

    assert cluster.run_json(*RESTRICTION).keys() == {tenant.name, other.name}
    assert list_errors(cluster) == []
    tenant.move()
    assert not can_read(cluster, TARGET, tenant.name, other.name)
    assert can_log_in(other, TARGET, tenant.name)  # It needed no restriction.
    tenant.connect().close()


def test_function_in_a_private_schema_refuses_no_move(cluster, tenant):
    execute_in_database(
        tenant,
        "REVOKE SELECT ON note FROM PUBLIC; SET ROLE {0}; CREATE SCHEMA jobs;"
        "CREATE FUNCTION jobs.f() RETURNS int SECURITY DEFINER RETURN (TABLE note)",
    )
    create_private_tenant(cluster, TARGET)
    tenant.move()


def test_arriving_owner_gains_no_access_to_the_targets_tenants(cluster, tenant):
    other = create_private_tenant(cluster, TARGET)
    other.assert_refusal_is_announced(f'gain access to database "{tenant.name}"', SOURCE)
    assert other.execute(SOURCE, "SELECT to_regrole('{0}')") == [(None,)]

    cluster.run_json(*RESTRICTION)
    other.move(SOURCE)
    assert not can_read(cluster, SOURCE, tenant.name, other.name)


@pytest.mark.parametrize("is_granted", [False, True])
def test_slow_inspection_delays_only_the_moves_that_bring_a_login(cluster, tenant, is_granted):
    execute_in_database(tenant, "REVOKE SELECT ON note FROM PUBLIC")
    with_new_login = create_private_tenant(cluster, TARGET)
    tenant.execute(TARGET, "CREATE ROLE {0}_group")
    without_login = create_private_tenant(cluster, TARGET, f"{tenant.name}_group")
    with connect_to_server(cluster, SOURCE, tenant.name) as connection, connection.transaction():
        connection.execute("LOCK pg_largeobject_metadata")
        move = cluster.start_operation("move", with_new_login.name, f"--to={SOURCE}")
        wait_until(
            lambda: "the grants of" in cluster.run_command("status").stdout,
            "the move reports its wait",
        )
        without_login.move(SOURCE)
        if is_granted:
            connection.execute("GRANT SELECT ON note TO PUBLIC")
    cluster.assert_operation_reaches(move, "failed" if is_granted else "succeeded")
    assert not can_read(cluster, SOURCE, tenant.name, with_new_login.name)


def test_dry_run_compares_the_tenants_that_arrive_together(cluster, tenant):
    """The other owner can read `tenant` now, but not once it has left before `tenant`."""
    other = create_private_tenant(cluster, SOURCE)
    cluster.run_json("cordon", THIRD)
    try:
        assert f'login "{other.name}"' in get_blocked_reason(cluster, "drain", SOURCE)
        cluster.run_json(*RESTRICTION)
        assert not get_blocked_reason(cluster, "drain", SOURCE)
        cluster.run_json("drain", SOURCE)
    finally:
        cluster.run_json("uncordon", SOURCE, THIRD)


def test_restriction_keeps_the_clients_and_the_monitoring_roles(cluster, tenant):
    other = create_private_tenant(cluster, SOURCE)
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_job {LOGIN}; CREATE ROLE {{0}}_retired {LOGIN}")
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {{0}}_monitor {LOGIN} IN ROLE pg_monitor")
    cluster.run_json(*RESTRICTION, f"--exclude={tenant.name}_retired")
    assert not can_read(cluster, SOURCE, tenant.name, other.name)
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_new {LOGIN}")
    cluster.run_json("tenant", "roles", tenant.name, "--restrict", f"--add={tenant.name}_new")
    tenant.assert_refusal_is_announced("role password {0}_monitor")
    store_password_on_agents(cluster, f"{tenant.name}_monitor", "first")

    tenant.move()

    suffixes = ("", "_job", "_monitor", "_new", "_retired")
    reads = [can_read(cluster, TARGET, tenant.name, tenant.name + s) for s in suffixes]
    assert reads == [True, True, True, True, False]


@pytest.mark.parametrize("failpoint", ["postgres.after_first_round", "server.after_freeze"])
def test_login_that_the_target_gets_during_the_move_gains_no_access(tenant, failpoint):
    with tenant.pause_move_at(failpoint):
        tenant.execute(TARGET, f"CREATE ROLE {{0}}_late {LOGIN}")
    assert f'login "{tenant.name}_late" would gain' in tenant.get_move_error()


def test_login_that_the_source_loses_during_the_move_gains_no_access(tenant):
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_analyst {LOGIN}")
    with tenant.pause_move_at("server.before_freeze"):
        tenant.execute(SOURCE, "DROP ROLE {0}_analyst")
    assert f'login "{tenant.name}_analyst" would gain' in tenant.get_move_error()


@pytest.mark.parametrize(
    "revocation",
    [
        "REVOKE {0} FROM {0}_member",
        "GRANT {0} TO {0}_member WITH INHERIT false",
        "ALTER ROLE {0}_member NOLOGIN",
        "ALTER ROLE {0}_member VALID UNTIL '2000-01-01'",
        "DROP ROLE {0}_analyst",
    ],
)
def test_revocation_at_the_commit_point_rolls_the_move_back(tenant, revocation):
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_member {LOGIN} IN ROLE {{0}}")
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_analyst {LOGIN}")
    with tenant.pause_move_at("server.before_handoff_committed"):
        tenant.execute(SOURCE, revocation)
    assert "during the cutover" in tenant.get_move_error()


@pytest.mark.parametrize(
    ("is_listed", "revocation"),
    [
        (True, "ALTER ROLE {0}_analyst NOLOGIN PASSWORD NULL"),
        (True, "DROP ROLE {0}_analyst"),
        (True, "ALTER ROLE {0}_analyst PASSWORD 'second'"),
        (False, "ALTER ROLE {0}_analyst NOLOGIN"),
        (False, "ALTER ROLE {0}_analyst PASSWORD 'second'"),
        (False, "ALTER ROLE {0}_analyst VALID UNTIL '2000-01-01'"),
    ],
)
def test_revoked_login_regains_no_access_at_the_return(cluster, tenant, is_listed, revocation):
    """The source disables a listed role when the tenant leaves, and keeps any other."""
    role = f"{tenant.name}_analyst"
    tenant.execute(SOURCE, f"CREATE ROLE {role} {LOGIN}")
    if is_listed:
        cluster.run_json("tenant", "roles", tenant.name, f"--add={role}")
    tenant.move()
    cluster.assert_converged()
    assert can_read(cluster, TARGET, tenant.name, role)
    tenant.execute(TARGET, revocation)

    if "second" not in revocation or not is_listed:
        tenant.assert_refusal_is_announced(f'"{role}"', SOURCE)
        tenant.execute(SOURCE, revocation.replace("'second'", "NULL"))
    tenant.move(SOURCE)
    assert not can_read(cluster, SOURCE, tenant.name, role)


@pytest.mark.parametrize("has_common_hash", [False, True])
def test_equally_many_rotations_do_not_hide_an_old_password(cluster, tenant, has_common_hash):
    """leads-1."""
    role = f"{tenant.name}_analyst"
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {role} {LOGIN}")
    if has_common_hash:
        cluster.run_json("role", "sync", role, f"--from={SOURCE}")
    for server, password in ((SOURCE, "third"), (TARGET, "second")):
        tenant.execute(server, f"ALTER ROLE {role} PASSWORD '{password}'")

    tenant.assert_refusal_is_announced(f"role sync {role}")
    cluster.run_json("role", "sync", role, f"--from={SOURCE}")
    tenant.move()
    reads = [can_read(cluster, TARGET, tenant.name, role, p) for p in ("first", "second", "third")]
    assert reads == [False, False, True]


@pytest.mark.parametrize(
    ("use", "revocation"),
    [
        ("", "DROP ROLE {0}_other"),
        ("", "ALTER ROLE {0}_other NOLOGIN"),
        ("grantee", "DROP OWNED BY {0}_other; DROP ROLE {0}_other"),
        ("grantee", "ALTER ROLE {0}_other VALID UNTIL '2000-01-01'"),
        ("tenant owner", "ALTER ROLE {0}_other NOLOGIN"),
    ],
)
def test_revoked_login_gains_no_access_even_through_a_third_server(
    cluster, tenant, use, revocation
):
    """access-16 and pooler-2."""
    role = f"{tenant.name}_other"
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {role} {LOGIN}")
    cluster.run_json("role", "sync", role, f"--from={SOURCE}")
    if use == "tenant owner":
        create_private_tenant(cluster, SOURCE, role)
    elif use:
        tenant.execute(SOURCE, f"GRANT CREATE ON DATABASE postgres TO {role}")
    tenant.execute(SOURCE, revocation)

    tenant.assert_refusal_is_announced(f'login "{role}"')
    tenant.move(THIRD)
    tenant.assert_refusal_is_announced(f'login "{role}"')
    cluster.run_json("tenant", "roles", tenant.name, f"--exclude={role}")
    tenant.move()
    assert can_read(cluster, TARGET, tenant.name, role)


@pytest.mark.parametrize(
    ("right", "grantee"),
    [
        ("CREATEROLE", "PUBLIC"),
        ("IN ROLE pg_monitor", "{0}_readers"),
        ("IN ROLE pg_monitor", "PUBLIC"),
    ],
)
def test_server_wide_right_does_not_hide_an_old_password(cluster, tenant, right, grantee):
    role = f"{tenant.name}_staff"
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {role} {LOGIN} {right}")
        tenant.execute(server, f"CREATE ROLE {{0}}_readers ROLE {role}")
    execute_in_database(tenant, f"REVOKE ALL ON note FROM PUBLIC; GRANT ALL ON note TO {grantee}")
    tenant.execute(SOURCE, f"ALTER ROLE {role} PASSWORD 'second'")

    tenant.assert_refusal_is_announced(f"role sync {role}")
    cluster.run_json("role", "sync", role, f"--from={SOURCE}")
    tenant.move()
    reads = [can_read(cluster, TARGET, tenant.name, role, p) for p in ("first", "second")]
    assert reads == [False, True]


def test_reader_of_all_data_that_only_the_target_has_is_refused(cluster, tenant):
    execute_in_database(tenant, "REVOKE SELECT ON note FROM PUBLIC")
    tenant.execute(TARGET, f"CREATE ROLE {{0}}_reports {LOGIN} IN ROLE pg_read_all_data")
    tenant.assert_refusal_is_announced('through role "pg_read_all_data"')


def test_table_of_a_predefined_group_is_compared(cluster, tenant):
    execute_in_database(tenant, "REVOKE ALL ON note FROM PUBLIC; GRANT ALL ON note TO pg_monitor")
    tenant.execute(TARGET, f"CREATE ROLE {{0}}_monitor {LOGIN} IN ROLE pg_monitor")
    tenant.assert_refusal_is_announced('through role "pg_monitor"')


def test_login_that_can_use_all_large_objects_is_compared(cluster, tenant):
    execute_in_database(tenant, "REVOKE SELECT ON note FROM PUBLIC")
    tenant.execute(TARGET, f"CREATE ROLE {{0}}_legacy {LOGIN}")
    tenant.execute(TARGET, "ALTER ROLE {0}_legacy SET lo_compat_privileges = on")
    assert not get_blocked_reason(cluster, "move", tenant.name, f"--to={TARGET}")
    execute_in_database(tenant, "SELECT lo_create(0)")
    tenant.assert_refusal_is_announced("through lo_compat_privileges")
    other = create_private_tenant(cluster, TARGET, f"{tenant.name}_legacy")
    other.assert_refusal_is_announced(f'"{tenant.name}" through lo_compat', SOURCE)


def create_shared_group(cluster, tenant):
    """Return the target's tenant. Each tenant lets `{0}_readers` read, as does a third one."""
    customers = [
        (tenant, SOURCE),
        *((create_private_tenant(cluster, TARGET), TARGET) for _ in "ab"),
    ]
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {{0}}_readers; CREATE ROLE {{0}}_common {LOGIN}")
        tenant.execute(server, "GRANT {0}_readers TO {0}_common")
    cluster.run_json("role", "sync", f"{tenant.name}_common", f"--from={SOURCE}")
    for customer, server in customers:
        grant = f"GRANT SELECT ON note TO {tenant.name}_readers"
        execute_in_database(customer, f"REVOKE SELECT ON note FROM PUBLIC; {grant}", server)
    return customers[1][0]


def test_shared_group_with_equal_members_moves(cluster, tenant):
    other = create_shared_group(cluster, tenant)
    assert list_errors(cluster) == []
    for customer, server in ((tenant, TARGET), (other, SOURCE), (tenant, THIRD), (tenant, SOURCE)):
        customer.move(server)
        assert can_read(cluster, server, customer.name, f"{tenant.name}_common")


@pytest.mark.parametrize("server", [SOURCE, TARGET])
def test_member_of_a_shared_group_on_one_server_gains_no_access(cluster, tenant, server):
    """docs 8."""
    other, role = create_shared_group(cluster, tenant), f"{tenant.name}_local"
    tenant.execute(server, f"CREATE ROLE {role} {LOGIN} IN ROLE {{0}}_readers")
    tenant.assert_refusal_is_announced(f'login "{role}" would gain')

    cluster.run_json(*RESTRICTION)
    tenant.move()
    for customer, is_expected in ((tenant, server == SOURCE), (other, server == TARGET)):
        assert can_read(cluster, TARGET, customer.name, role) == is_expected
        assert can_read(cluster, TARGET, customer.name, f"{tenant.name}_common")


@pytest.mark.parametrize("target_password", ["first", "another"])
def test_stored_password_shows_whether_only_the_salts_differ(cluster, tenant, target_password):
    query = "SELECT rolpassword FROM pg_authid WHERE rolname = '{0}'"
    tenant.execute(TARGET, f"CREATE ROLE {{0}} LOGIN PASSWORD '{target_password}'")
    other = create_private_tenant(cluster, TARGET, tenant.owner)
    expected = tenant.execute(TARGET, query)
    tenant.assert_refusal_is_announced("role password {0}")

    store_password_on_agents(cluster, tenant.owner, "first")
    for name in [name for name in cluster.get_tenants() if name.startswith("m")]:
        cluster.run_json("tenant", "delete", name)
    if target_password == "first":
        assert list_errors(cluster) == []
        with tenant.connect() as connection:
            connection.execute("TABLE note")
            tenant.move()
            connection.execute("TABLE note")
        assert can_read(cluster, TARGET, tenant.name, tenant.owner)
    else:
        tenant.assert_refusal_is_announced("another password hash")
    assert tenant.execute(TARGET, query) == expected
    assert can_read(cluster, TARGET, other.name, tenant.owner, target_password)


def test_created_tenant_accepts_an_owner_whose_hash_has_another_salt(cluster, tenant):
    name = f"{tenant.name}-new"
    tenant.assert_can_read()
    tenant.execute(TARGET, f"CREATE ROLE {{0}} {LOGIN}")
    cluster.run_json("tenant", "create", name, f"--server={TARGET}", f"--owner={tenant.owner}")
    for item in (name, tenant.name):
        url = cluster.get_tenants()[item]["connection_url"]
        with psycopg.connect(url, password="first") as connection:
            connection.execute("SELECT")


def test_ordinary_tenants_leave_and_return_without_an_operator(create_cluster):
    """Some have their own owners, some share one, and one group reads all of them."""
    versions = {SOURCE: 15, TARGET: 18}
    cluster = create_postgres_cluster(
        create_cluster,
        servers=[{"name": name, "postgres_version": value} for name, value in versions.items()],
        app_server_count=0,
        orchestrator_count=1,
        hooks={"patch": ["true"]},
    )
    for server in versions:
        with connect_to_server(cluster, server) as connection:
            connection.execute(
                f"CREATE ROLE provisioner {LOGIN} CREATEROLE;"
                f"CREATE ROLE monitor {LOGIN} IN ROLE pg_monitor; CREATE ROLE app {LOGIN}"
            )
    tenants = [AdoptedTenant(cluster, creator="provisioner", accepts_public=False) for _ in "abc"]
    tenants += [AdoptedTenant(cluster, owner="app", accepts_public=False) for _ in "ab"]
    tenants[0].execute(SOURCE, f"CREATE ROLE readers; CREATE ROLE former {LOGIN} IN ROLE readers")
    for tenant in tenants:
        execute_in_database(tenant, "REVOKE ALL ON note FROM PUBLIC; GRANT ALL ON note TO readers")

    assert not get_blocked_reason(cluster, "drain", SOURCE)
    cluster.run_json("drain", SOURCE)
    tenants[0].execute(TARGET, "REVOKE readers FROM former", f"CREATE ROLE later {LOGIN}")
    tenants[0].execute(TARGET, "GRANT readers TO later", "ALTER ROLE {0} PASSWORD 'second'")
    cluster.run_json("rebuild", SOURCE, "--hook=patch")
    assert list_errors(cluster) == []
    assert not get_blocked_reason(cluster, "drain", TARGET, "--allow-downgrade")
    cluster.run_json("drain", TARGET, "--allow-downgrade")

    assert {move["phase"] for move in cluster.list_moves()} == {"succeeded"}
    for tenant in tenants:
        tenant.assert_can_read(password="second" if tenant is tenants[0] else "first")
        reads = [can_read(cluster, SOURCE, tenant.name, role) for role in ("former", "later")]
        assert reads == [False, True]


def test_tables_of_the_former_role_history_are_dropped(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    tenant, query = AdoptedTenant(cluster), "SELECT to_regclass('tenantshift.role_history')"
    tenant.execute(SOURCE, "CREATE TABLE tenantshift.role_history AS SELECT 'analyst' AS role_name")
    for index in range(2):
        cluster.get_process(f"{SOURCE}-{index}").kill()
    cluster.start()
    tenant.move()
    assert tenant.execute(SOURCE, query) == [(None,)]
