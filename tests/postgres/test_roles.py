"""A tenant's clients can log in after a move, and a move gives nobody else any access."""

import contextlib
import json
import uuid
from pathlib import Path

import psycopg
import pytest
from psycopg.types import TypeInfo
from psycopg.types.composite import CompositeInfo, register_composite
from psycopg.types.hstore import register_hstore

from tenantshift.verification.polling import wait_until
from tests.postgres.support import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    open_library_client,
)

SOURCE, TARGET = "db-0", "db-1"
LOGIN = "LOGIN PASSWORD 'first'"


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    """Since PostgreSQL 16, a role with CREATEROLE is a member of the roles that it creates."""
    return create_postgres_cluster(
        create_shared_cluster,
        server_defaults={"postgres_version": 17},
        app_server_count=0,
        orchestrator_count=1,
    )


class AdoptedTenant:
    """A database whose owner has the same name. `{0}` in a statement is that name."""

    def __init__(self, cluster, server=SOURCE, owner=None, creator="NONE"):
        self._cluster = cluster
        self.name = f"t{uuid.uuid4().hex[:12]}"
        self.owner = owner or self.name
        if owner is None:
            self.execute(server, f"SET ROLE {creator}; CREATE ROLE {{0}} {LOGIN}")
        self.execute(server, f"CREATE DATABASE {{0}} OWNER {self.owner}")
        with connect_to_server(cluster, server, self.name) as connection:
            connection.execute(f"SET ROLE {self.owner}; CREATE TABLE note AS SELECT 1 AS id")
            connection.execute("GRANT SELECT ON note TO PUBLIC")
        cluster.run_json("tenant", "adopt", self.name, f"--server={server}")

    def execute(self, server, *statements):
        with connect_to_server(self._cluster, server) as connection:
            for statement in statements:
                cursor = connection.execute(statement.format(self.name))
            return cursor.description and cursor.fetchall()

    def connect(self, role=None, password="first"):
        user = (role or self.owner).format(self.name)
        return connect_to_tenant(self._cluster, self.name, user=user, password=password)

    def assert_can_read(self, role=None, password="first"):
        with self.connect(role, password) as connection:
            assert fetch_value(connection, "TABLE note") == 1

    def move(self, server=TARGET):
        self._cluster.run_json("move", self.name, f"--to={server}")

    @contextlib.contextmanager
    def pause_move_at(self, failpoint):
        with self._cluster.pause_operation_at(
            failpoint, "move", self.name, f"--to={TARGET}"
        ) as move:
            yield
        self._cluster.wait_for_operation(move.id)

    def get_move_error(self):
        return self._cluster.list_moves(tenant=self.name)[-1]["error"]

    def assert_move_is_refused(self, expected_text, server=TARGET):
        assert self._cluster.run_command("move", self.name, f"--to={server}").returncode == 1
        assert expected_text.format(self.name) in self.get_move_error()

    def list_login_roles(self, server):
        query = "SELECT rolname FROM pg_roles WHERE rolcanlogin AND rolname ~ '^{0}' ORDER BY 1"
        return [name.removeprefix(self.name) for (name,) in self.execute(server, query)]


@pytest.fixture
def tenant(cluster):
    return AdoptedTenant(cluster)


def list_role_findings(cluster, role):
    findings = json.loads(cluster.run_command("doctor", "--json").stdout)
    return [
        finding
        for finding in findings
        if role in finding["problem"] and finding["server"] != "PgBouncer"
    ]


def test_roles_that_connected_or_were_listed_are_carried(cluster, tenant):
    tenant.execute(SOURCE, *(f"CREATE ROLE {{0}}_{n} {LOGIN}" for n in ("seen", "listed", "other")))
    tenant.assert_can_read("{0}_seen")
    roles = cluster.run_json("tenant", "roles", tenant.name, f"--add={tenant.name}_listed")
    assert [role["name"] for role in roles] == [tenant.name + s for s in ("", "_listed", "_seen")]
    assert cluster.run_command("tenant", "roles", tenant.name, "--add=absent").returncode == 2

    tenant.move()
    assert tenant.list_login_roles(TARGET) == ["", "_listed", "_seen"]
    tenant.execute(SOURCE, "DROP ROLE {0}_seen, {0}_listed")
    tenant.move(SOURCE)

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


@contextlib.contextmanager
def prepend_hba_rules(tenant, server, rules):
    ((name,),) = tenant.execute(server, "SHOW hba_file")
    path = Path(name)
    if name.startswith("/proc/self/"):
        query = "SELECT pg_backend_pid(), split_part(pg_read_file('postmaster.pid'), chr(10), 1)"
        ((_, pid),) = tenant.execute(server, query)
        path = Path(name.replace("self", pid, 1))
    original = path.read_text()
    path.write_text(rules.format(tenant.name) + "\n" + original)
    tenant.execute(server, "SELECT pg_reload_conf()")
    try:
        yield
    finally:
        path.write_text(original)
        tenant.execute(server, "SELECT pg_reload_conf()")


@pytest.mark.parametrize(
    ("rule", "is_admitted"),
    [
        ("host sameuser all 127.0.0.0/8 scram-sha-256", True),
        ("host /^{0}$ +{0} samehost md5", True),
        ("host {0} {0} 192.0.2.0/24 scram-sha-256", False),
        ("host other,replication {0} all scram-sha-256", False),
        ("hostssl all {0} all trust", False),
    ],
)
def test_pg_hba_must_admit_the_final_name_from_pgbouncer(tenant, rule, is_admitted):
    with prepend_hba_rules(tenant, TARGET, rule + "\nhost all {0} all reject"):
        if is_admitted:
            tenant.move()
        else:
            tenant.assert_move_is_refused('pg_hba.conf of the target does not admit role "{0}"')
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
    ("statement", "is_disconnected"),
    [
        ("CREATE TABLE item (id int PRIMARY KEY, tags text[]); CREATE VIEW v AS TABLE item", False),
        ("CREATE TYPE mood AS ENUM ('calm')", True),
        ("CREATE EXTENSION hstore", True),
        ("CREATE FUNCTION list_notes() RETURNS SETOF note LANGUAGE sql AS 'TABLE note'", True),
        ("CREATE VIEW document AS SELECT to_jsonb(note) FROM note", True),
    ],
)
def test_only_a_tenant_with_its_own_types_has_to_reconnect(tenant, statement, is_disconnected):
    with tenant.connect() as connection:
        connection.execute(statement)
        tenant.move()
        with contextlib.suppress(psycopg.OperationalError):
            connection.execute("TABLE note")
        assert connection.closed == is_disconnected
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


def test_return_is_refused_while_a_revoked_group_remains(tenant):
    """A policy can test the membership with `pg_has_role`, which records no dependency."""
    tenant.execute(SOURCE, "CREATE ROLE {0}_group ROLE {0}")
    tenant.move()
    wait_until(lambda: "" not in tenant.list_login_roles(SOURCE), "the source disabled the owner")
    tenant.execute(TARGET, "REVOKE {0}_group FROM {0}")
    tenant.assert_move_is_refused("REVOKE {0}_group FROM {0}", SOURCE)

    tenant.execute(SOURCE, "REVOKE {0}_group FROM {0}")
    tenant.move(SOURCE)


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
