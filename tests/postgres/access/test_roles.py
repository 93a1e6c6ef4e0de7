"""A tenant's clients can log in after a move, and a move gives nobody else any access."""

import json

import pytest
from psycopg.types import TypeInfo
from psycopg.types.composite import CompositeInfo, register_composite
from psycopg.types.hstore import register_hstore

from tenantshift.verification.polling import wait_until
from tests.postgres.access.tenants import LOGIN, SOURCE, TARGET, AdoptedTenant
from tests.postgres.support.connections import (
    connect_to_server,
    open_library_client,
)


def list_role_findings(cluster, role):
    findings = json.loads(cluster.run_command("doctor", "--json").stdout)
    return [
        finding
        for finding in findings
        if role in finding["problem"] and finding["server"] != "gateway"
    ]


def test_roles_that_connected_or_were_listed_are_carried(cluster, tenant):
    tenant.execute(SOURCE, *(f"CREATE ROLE {{0}}_{n} {LOGIN}" for n in ("seen", "listed", "other")))
    tenant.assert_can_read("{0}_seen")
    with tenant.connect() as connection:
        connection.execute("REVOKE SELECT ON note FROM PUBLIC")
    roles = cluster.run_json("tenant", "roles", tenant.name, f"--add={tenant.name}_listed")
    assert [role["name"] for role in roles] == [tenant.name + s for s in ("", "_listed", "_seen")]
    assert cluster.run_command("tenant", "roles", tenant.name, "--add=absent").returncode == 2

    tenant.move()
    assert tenant.list_login_roles(TARGET) == ["", "_listed", "_seen"]
    tenant.execute(SOURCE, "DROP ROLE {0}_seen, {0}_listed")
    tenant.move(SOURCE)

    with tenant.connect() as connection:
        connection.execute("GRANT SELECT ON note TO PUBLIC")
    tenant.assert_can_read("{0}_seen")
    tenant.assert_can_read("{0}_listed")
    wait_until(lambda: tenant.list_login_roles(TARGET) == [], "the target has disabled them")


@pytest.mark.parametrize(
    "right", ["IN ROLE pg_read_all_data", "IN ROLE pg_monitor", "REPLICATION", "CREATEROLE"]
)
def test_server_wide_rights_are_never_granted(cluster, tenant, right):
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_staff {LOGIN} {right}")
    try:
        tenant.assert_can_read("{0}_staff")
        tenant.assert_move_is_refused('"{0}_staff" is missing')
        assert tenant.list_login_roles(TARGET) == []
        assert [f["server"] for f in list_role_findings(cluster, f"{tenant.name}_staff")] == [
            TARGET
        ]

        ((verifier,),) = tenant.execute(
            SOURCE, "SELECT rolpassword FROM pg_authid WHERE rolname = '{0}_staff'"
        )
        tenant.execute(TARGET, f"CREATE ROLE {{0}}_staff LOGIN PASSWORD '{verifier}' {right}")
        tenant.move()
        tenant.assert_can_read("{0}_staff")
    finally:
        for server in (SOURCE, TARGET):
            tenant.execute(server, "DROP ROLE IF EXISTS {0}_staff")


def test_reader_of_all_data_is_required_without_a_login_until_it_is_excluded(cluster, tenant):
    tenant.execute(SOURCE, f"CREATE ROLE {{0}}_reports {LOGIN} IN ROLE pg_read_all_data")
    try:
        tenant.assert_move_is_refused('"{0}_reports" is missing')
        cluster.run_json("tenant", "roles", tenant.name, f"--exclude={tenant.name}_reports")
        tenant.move()
    finally:
        tenant.execute(SOURCE, "DROP ROLE {0}_reports")


def test_server_wide_rights_are_not_granted_through_a_group_on_the_target(tenant):
    tenant.execute(SOURCE, "CREATE ROLE {0}_group ROLE {0}")
    tenant.execute(
        TARGET, "CREATE ROLE {0}_admin CREATEROLE; CREATE ROLE {0}_group IN ROLE {0}_admin"
    )
    tenant.assert_move_is_refused("CREATEROLE")
    assert tenant.list_login_roles(TARGET) == []


@pytest.mark.parametrize("failpoint", ["server.before_export_started", "server.after_freeze"])
def test_role_without_login_on_the_target_is_refused(tenant, failpoint):
    tenant.execute(TARGET, f"CREATE ROLE {{0}} {LOGIN}")
    with tenant.pause_move_at(failpoint):
        tenant.execute(TARGET, "ALTER ROLE {0} NOLOGIN")
    assert f'"{tenant.name}" is NOLOGIN' in tenant.get_move_error()
    tenant.assert_can_read()


def test_disabled_role_that_a_dump_has_restored_gets_its_login_back(cluster, tenant):
    """`pg_dumpall --roles-only` omits the record that an agent has disabled the role."""
    other = AdoptedTenant(cluster, TARGET)
    tenant.execute(TARGET, f"CREATE ROLE {{0}} NOLOGIN CREATEDB IN ROLE {other.owner}")
    tenant.assert_move_is_refused('"{0}" is NOLOGIN')  # It would gain access to `other`.
    tenant.execute(TARGET, f"REVOKE {other.owner} FROM {{0}}")

    plan = cluster.run_json("move", tenant.name, f"--to={TARGET}", "--dry-run")
    assert not plan["blocked_reason"]
    tenant.move()
    tenant.assert_can_read()


def test_password_follows_the_tenant_to_a_server_with_an_older_one(tenant):
    tenant.execute(TARGET, "CREATE ROLE {0} LOGIN PASSWORD 'unrelated'")
    tenant.move()
    tenant.assert_can_read()
    wait_until(lambda: tenant.list_login_roles(SOURCE) == [], "the source has disabled the role")

    tenant.execute(TARGET, "ALTER ROLE {0} PASSWORD 'second' VALID UNTIL '2100-01-01' CREATEDB")
    tenant.move(SOURCE)
    tenant.assert_can_read(password="second")


@pytest.mark.parametrize("failpoint", ["postgres.after_first_round", "server.before_freeze"])
def test_password_rotation_during_a_move_arrives(tenant, failpoint):
    with tenant.pause_move_at(failpoint):
        tenant.execute(SOURCE, "ALTER ROLE {0} PASSWORD 'second'")
    assert not tenant.get_move_error()
    tenant.assert_can_read(password="second")


def test_password_rotation_at_the_commit_point_is_not_lost(tenant):
    with tenant.pause_move_at("server.before_handoff_committed"):
        tenant.execute(SOURCE, "ALTER ROLE {0} PASSWORD 'second'")
    assert "a password changed" in tenant.get_move_error()
    tenant.assert_can_read(password="second")
    wait_until(lambda: tenant.list_login_roles(TARGET) == [], "the rollback has disabled the role")
    tenant.move()
    tenant.assert_can_read(password="second")


def test_shared_role_keeps_its_login_and_password_for_the_other_tenant(cluster, tenant):
    other = AdoptedTenant(cluster, owner=tenant.owner)
    tenant.move()
    other.assert_can_read()
    other.execute(SOURCE, f"ALTER ROLE {tenant.owner} PASSWORD 'second'")
    other.assert_move_is_refused(f'database "{tenant.name}" uses it')
    connect_to_server(cluster, TARGET, tenant.name, tenant.owner, password="first").close()
    (finding,) = list_role_findings(cluster, tenant.owner)
    assert f"role sync {tenant.owner}" in finding["fix"]

    cluster.run_json("role", "sync", tenant.owner, f"--from={SOURCE}")
    other.move()
    cluster.run_json("tenant", "delete", tenant.name)
    other.assert_can_read(password="second")
    cluster.run_json("tenant", "delete", other.name)
    wait_until(
        lambda: tenant.list_login_roles(SOURCE) == tenant.list_login_roles(TARGET) == [],
        "no server has the login role",
    )
    AdoptedTenant(cluster, TARGET, tenant.owner).assert_can_read(password="second")


def test_groups_of_two_customers_with_one_name_are_not_merged(cluster, tenant):
    other, group = AdoptedTenant(cluster, TARGET), f"{tenant.name}_readers"
    for customer, server in ((tenant, SOURCE), (other, TARGET)):
        customer.execute(server, f"CREATE ROLE {group}; CREATE ROLE {{0}}_bi {LOGIN}")
        customer.execute(server, f"GRANT {group} TO {{0}}_bi")
        with customer.connect() as connection:
            connection.execute(f"GRANT INSERT ON note TO {group}")

    plan = cluster.run_json("move", tenant.name, f"--to={TARGET}", "--dry-run")
    assert group in str(plan["blocked_reason"])
    tenant.assert_move_is_refused(group)
    query = f"SELECT member::regrole::text FROM pg_auth_members WHERE roleid = '{group}'::regrole"
    assert other.execute(TARGET, query) == [(f"{other.name}_bi",)]

    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {{0}}_common IN ROLE {group}")
    tenant.assert_move_is_refused(group)


@pytest.mark.parametrize("member_server", [SOURCE, TARGET])
def test_common_member_does_not_merge_the_groups_of_two_customers(cluster, tenant, member_server):
    other, group = AdoptedTenant(cluster, TARGET), f"{tenant.name}_writers"
    for customer, server in ((tenant, SOURCE), (other, TARGET)):
        tenant.execute(server, f"CREATE ROLE {group}; CREATE ROLE {{0}}_support IN ROLE {group}")
        with customer.connect() as connection:
            connection.execute(f"GRANT INSERT ON note TO {group}")
        tenant.execute(server, f"CREATE ROLE {{0}}_parent ROLE {group}")
        tenant.execute(server, "GRANT CONNECT ON DATABASE postgres TO {0}_parent")
    member = tenant if member_server == SOURCE else other
    member.execute(member_server, f"CREATE ROLE {{0}}_team IN ROLE {group} ROLE {{0}}")

    plan = cluster.run_json("move", tenant.name, f"--to={TARGET}", "--dry-run")
    assert f'login "{member.owner}"' in str(plan["blocked_reason"])
    for customer, server in ((tenant, TARGET), (other, SOURCE), (tenant, TARGET)):
        customer.assert_move_is_refused(f'login "{member.owner}"', server)

    cluster.run_json("tenant", "roles", tenant.name, f"--exclude={group}")
    tenant.move()


def test_group_of_two_tenants_stays_shared_after_one_has_left(cluster, tenant):
    group = f"{tenant.name}_staff"
    tenant.execute(SOURCE, f"CREATE ROLE {group}; CREATE ROLE {{0}}_support IN ROLE {group}")
    for customer in (tenant, AdoptedTenant(cluster)):
        customer.execute(SOURCE, f"GRANT CREATE ON DATABASE {{0}} TO {group}")
    tenant.move()
    tenant.execute(TARGET, f"CREATE ROLE {{0}}_new {LOGIN} IN ROLE {group}")
    cluster.assert_converged()
    tenant.move(SOURCE)


def test_group_of_all_customers_blocks_no_move(cluster, tenant):
    last, other = AdoptedTenant(cluster), AdoptedTenant(cluster, TARGET)
    group = f"{tenant.name}_customers"
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {group}; CREATE ROLE {{0}}_support IN ROLE {group}")
    grants = f"GRANT {group} TO {{0}}; GRANT CREATE ON DATABASE {{0}} TO {group}"
    for customer, server in ((tenant, SOURCE), (last, SOURCE), (other, TARGET)):
        customer.execute(server, grants)

    tenant.move()
    last.move()
    other.move(SOURCE)


def test_role_does_not_join_a_group_that_has_privileges_only_on_the_target(cluster, tenant):
    other, group = AdoptedTenant(cluster, TARGET), f"{tenant.name}_writers"
    tenant.execute(SOURCE, f"CREATE ROLE {group} ROLE {{0}}")
    tenant.execute(TARGET, f"CREATE ROLE {group}")
    with other.connect() as connection:
        connection.execute(f"GRANT INSERT ON note TO {group}")
    tenant.move()
    assert not tenant.is_member(TARGET, "{0}", group)


def test_role_that_connects_to_another_database_is_not_disabled(cluster, tenant):
    other = AdoptedTenant(cluster)
    with other.connect(tenant.owner) as connection:
        connection.execute("TABLE note")
        cluster.run_json("tenant", "roles", other.name)
    cluster.run_json("tenant", "delete", tenant.name)
    assert tenant.list_login_roles(SOURCE) == [""]


@pytest.mark.parametrize("self_grant", ["", "inherit, set"])
def test_provisioning_role_does_not_connect_tenants(cluster, tenant, self_grant):
    provisioner = f"{tenant.name}_provisioner"
    for server in (SOURCE, TARGET):
        tenant.execute(server, "CREATE ROLE {0}_provisioner LOGIN CREATEROLE PASSWORD 'x'")
    cluster.run_json("role", "sync", provisioner, f"--from={SOURCE}")
    creator = f"{provisioner}; SET createrole_self_grant = '{self_grant}'"
    moved, unmoved = (AdoptedTenant(cluster, creator=creator) for _ in range(2))
    if self_grant:  # It also runs the tenant's migrations.
        with connect_to_server(cluster, SOURCE, moved.name, provisioner, password="x"):
            cluster.run_json("tenant", "roles", moved.name)
    with moved.pause_move_at("server.before_freeze"):
        moved.execute(SOURCE, f"SET ROLE {creator}; CREATE ROLE {{0}}_next_customer {LOGIN}")
        unmoved.execute(SOURCE, "ALTER ROLE {0} PASSWORD 'second'")

    assert not moved.get_move_error()
    assert (moved.list_login_roles(TARGET), unmoved.list_login_roles(TARGET)) == ([""], [])
    moved.execute(TARGET, f"SET ROLE {provisioner}; ALTER ROLE {{0}} PASSWORD 'second'")
    moved.assert_can_read(password="second")


def test_replication_role_is_neither_reported_nor_synchronized(cluster, tenant):
    for server in (SOURCE, TARGET):
        tenant.execute(server, f"CREATE ROLE {{0}}_standby LOGIN REPLICATION PASSWORD '{server}'")
    role = f"{tenant.name}_standby"
    assert list_role_findings(cluster, role) == []
    assert cluster.run_command("role", "sync", role, f"--from={SOURCE}").returncode == 1
    connect_to_server(cluster, TARGET, user=role, password=TARGET).close()


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE item (id int PRIMARY KEY, tags text[]); CREATE VIEW v AS TABLE item",
        "CREATE TYPE mood AS ENUM ('calm')",
        "CREATE EXTENSION pg_trgm; CREATE EXTENSION btree_gist",
        "CREATE EXTENSION pg_trgm; CREATE TABLE item (key gtrgm)",
        "CREATE EXTENSION hstore",
        "CREATE FUNCTION list_notes() RETURNS SETOF note LANGUAGE sql AS 'TABLE note'",
        "CREATE VIEW document AS SELECT to_jsonb(note) FROM note",
        "CREATE TABLE item (types regtype[])",
        "CREATE TABLE tag (types text DEFAULT '{note}'::regtype[])",
        "CREATE VIEW v AS SELECT pg_typeof(1), 'int4'::regtype",
    ],
)
def test_tenant_keeps_its_connections_and_type_oids(cluster, tenant, statement):
    query = "SELECT oid, typname, typarray FROM pg_type WHERE oid >= 16384 ORDER BY 1"
    with tenant.connect() as connection:
        connection.execute(statement)
        expected_types = connection.execute(query).fetchall()
        plan = cluster.run_command("move", tenant.name, f"--to={TARGET}", "--dry-run").stdout
        assert "disconnected" not in plan
        tenant.move()
        assert connection.execute(query).fetchall() == expected_types
    tenant.assert_can_read()


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_client_that_registered_a_row_type_keeps_working(cluster, tenant, strategy):
    """The creation order differs from pg_dump's, so the target needs a permutation of its OIDs."""
    query = "SELECT oid, typname, typarray FROM pg_type WHERE oid >= 16384 ORDER BY 1"
    with tenant.connect() as connection:
        for index in range(50, 0, -1):
            connection.execute(f"CREATE TABLE item_{index} AS SELECT {index} AS id, 'a' AS name")
        register_composite(CompositeInfo.fetch(connection, "item_7"), connection)
        expected_types = connection.execute(query).fetchall()
        for server in (TARGET, SOURCE):
            cluster.run_json("move", tenant.name, f"--to={server}", f"--strategy={strategy}")
            row = connection.execute("SELECT t, ARRAY[t] FROM item_7 t").fetchone()
            assert row == ((7, "a"), [(7, "a")])
            assert connection.execute(query).fetchall() == expected_types


@pytest.mark.parametrize("strategy", ["dump", "stream"])
def test_storage_types_of_indexes_keep_their_oids(cluster, tenant, strategy):
    """The tables precede the extensions, so each storage type's OID is taken on the target."""
    queries = (
        "SELECT oid, typname, typarray FROM pg_type WHERE oid >= 16384 ORDER BY 1",
        "SELECT pg_describe_object(classid, objid, 0), "
        "pg_describe_object(refclassid, refobjid, 0), deptype FROM pg_depend "
        "WHERE 'pg_type'::regclass IN (classid, refclassid) AND objid >= 16384 ORDER BY 1, 2, 3",
        "SELECT oid::regprocedure::text, prorettype FROM pg_proc WHERE oid >= 16384 ORDER BY 1",
        "SELECT opcname, opckeytype, amvalidate(oid) FROM pg_opclass WHERE oid >= 16384 ORDER BY 1",
        "SELECT attname, atttypid FROM pg_attribute WHERE attrelid = 'search'::regclass ORDER BY 1",
        "SELECT count(*) FROM word WHERE id > 9 AND body LIKE '%abc%'",
    )

    def read_results():
        with connect_to_server(
            cluster, cluster.get_tenants()[tenant.name]["server"], tenant.name
        ) as direct:
            direct.execute("SET enable_seqscan = off")
            return [direct.execute(query).fetchall() for query in queries]

    with tenant.connect() as connection:
        for index in range(50):
            connection.execute(f"CREATE TABLE item_{index} ()")
        connection.execute(
            "CREATE EXTENSION pg_trgm; CREATE EXTENSION btree_gist;"
            "CREATE TABLE word AS SELECT id, md5(id::text) body FROM generate_series(1, 5000) id;"
            "CREATE INDEX search ON word USING gist (id, body gist_trgm_ops)"
        )
        expected = read_results()
        for server in (TARGET, SOURCE):
            cluster.run_json("move", tenant.name, f"--to={server}", f"--strategy={strategy}")
            assert read_results() == expected
            connection.execute("INSERT INTO word VALUES (1, 'abc')")
        connection.execute("DROP EXTENSION pg_trgm, btree_gist CASCADE")


async def test_library_connections_do_not_outlive_their_type_oids(cluster):
    (name,) = cluster.create_tenants(SOURCE, file_count=0)
    connections = []
    async with open_library_client(cluster) as client:
        for server in (TARGET, SOURCE, None):
            async with client.begin_transaction(name, timeout_seconds=120) as connection:
                assert connection not in connections
                connections.append(connection)
                await connection.execute("CREATE EXTENSION IF NOT EXISTS hstore")
                register_hstore(await TypeInfo.fetch(connection, "hstore"), connection)
                cursor = await connection.execute("SELECT %s::hstore", [{"a": "1"}])
                assert await cursor.fetchone() == ({"a": "1"},)
            if server:
                cluster.run_json("move", name, f"--to={server}")


def test_revoked_group_does_not_return(tenant):
    """A policy can test the membership with `pg_has_role`, which records no dependency."""
    tenant.execute(SOURCE, "CREATE ROLE {0}_group ROLE {0}")
    tenant.move()
    wait_until(lambda: "" not in tenant.list_login_roles(SOURCE), "the source disabled the owner")
    tenant.execute(TARGET, "REVOKE {0}_group FROM {0}")
    tenant.move(SOURCE)
    assert not tenant.is_member(SOURCE, "{0}", "{0}_group")


def test_move_is_refused_if_a_role_would_gain_server_wide_rights(tenant):
    ((verifier,),) = tenant.execute(
        SOURCE, "SELECT rolpassword FROM pg_authid WHERE rolname = '{0}'"
    )
    tenant.execute(
        TARGET,
        f"CREATE ROLE {{0}} LOGIN PASSWORD '{verifier}'",
        "CREATE ROLE {0}_group SUPERUSER LOGIN ROLE {0}",
    )
    tenant.assert_move_is_refused("would gain SUPERUSER")


@pytest.mark.extended
@pytest.mark.xfail(reason="operator-2: it looks like a group", raises=AssertionError, strict=True)
def test_creation_enables_a_disabled_owner_that_a_dump_has_restored(cluster, tenant):
    tenant.execute(TARGET, "CREATE ROLE {0} NOLOGIN")
    cluster.run_command(
        "tenant", "create", f"{tenant.name}-new", f"--server={TARGET}", f"--owner={tenant.owner}"
    )
    assert tenant.list_login_roles(TARGET) == [""]
