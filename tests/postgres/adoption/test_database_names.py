"""A tenant's live database has its original name, at every epoch and on every server."""

import contextlib

import psycopg
import pytest

from tenantshift.protocol.types import Redirect
from tenantshift.router import postgres_pool
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    execute_with_timeout,
    fetch_value,
    get_password,
    list_databases,
    open_library_client,
)
from tests.postgres.support.standby_agent import stop_standby_agent


@pytest.fixture(scope="module")
def cluster(create_shared_cluster):
    return create_postgres_cluster(create_shared_cluster, app_server_count=0, orchestrator_count=1)


@pytest.fixture
def single_agent(cluster):
    with stop_standby_agent(cluster):
        yield


@pytest.fixture
def tenant(cluster):
    (name,) = cluster.create_tenants("db-0", file_count=0)
    return name


def execute_on_server(cluster, server, *statements):
    with connect_to_server(cluster, server) as connection:
        for statement in statements:
            connection.execute(statement)


def list_copies(cluster, server, tenant):
    return [name for name in list_databases(cluster, server) if name.startswith(tenant)]


def assert_move_is_refused(cluster, tenant, expected_text):
    assert cluster.run_command("move", tenant, "--to=db-1").returncode == 1
    assert expected_text in cluster.list_moves(tenant=tenant)[-1]["error"]


def test_policy_on_current_database_shows_the_same_rows_after_moves(cluster, tenant):
    with connect_to_tenant(cluster, tenant) as connection:
        connection.execute(
            "CREATE TABLE note AS SELECT current_database()::text AS owner;"
            "ALTER TABLE note ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;"
            "CREATE POLICY own ON note USING (owner = current_database())"
        )
        for server in ("db-1", "db-0"):
            cluster.run_json("move", tenant, f"--to={server}")
            assert connection.execute("TABLE note").fetchall() == [(tenant,)]
    with connect_to_server(cluster, "db-0", tenant, "tenant_owner") as direct:
        assert direct.execute("TABLE note").fetchall() == [(tenant,)]


def test_stale_route_reaches_no_other_database_of_the_same_name(cluster, tenant):
    """The agents are paused, so the gateway keeps the route to the renamed database."""
    connect_to_tenant(cluster, tenant).close()
    url = cluster.get_tenants()[tenant]["connection_url"]
    renamed = f'"{tenant}.renamed"'
    with contextlib.ExitStack() as cleanup:
        for name in ("db-0-0", "db-0-1"):
            cleanup.enter_context(cluster.get_process(name).keep_paused())
        execute_on_server(
            cluster,
            "db-0",
            f'ALTER DATABASE "{tenant}" ALLOW_CONNECTIONS false',
            f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = '{tenant}'",
            f'ALTER DATABASE "{tenant}" RENAME TO {renamed}',
            f'CREATE DATABASE "{tenant}" OWNER tenant_owner',
        )
        with (
            contextlib.suppress(psycopg.OperationalError),
            psycopg.connect(
                url, password=get_password(cluster), autocommit=True, connect_timeout=6
            ) as connection,
        ):
            assert execute_with_timeout(connection, "SELECT true", 2) is None
    execute_on_server(cluster, "db-0", f"DROP DATABASE {renamed}")


@pytest.mark.parametrize("name", ["postgres", "acme_e2", "a" * 48])
def test_any_valid_tenant_name_moves(cluster, name):
    cluster.run_json("tenant", "create", name, "--server=db-0")
    cluster.run_json("move", name, "--to=db-1")
    with connect_to_tenant(cluster, name) as connection:
        expected = "postgres.tenant" if name == "postgres" else name
        assert fetch_value(connection, "SELECT current_database()") == expected


def adopt_new_database(cluster, name, server="db-0"):
    quoted = '"' + name.replace('"', '""') + '"'
    cluster.create_tenants(server, file_count=0)  # This creates the owner's role.
    execute_on_server(cluster, server, f"CREATE DATABASE {quoted} OWNER tenant_owner")
    with connect_to_server(cluster, server, name, "tenant_owner") as connection:
        connection.execute("CREATE TABLE note AS SELECT current_database() AS name")
    (view,) = cluster.run_json("tenant", "adopt", name, f"--server={server}")
    return view["tenant"]


def assert_has_name(cluster, tenant, name):
    with connect_to_tenant(cluster, tenant) as connection:
        assert connection.execute("SELECT current_database(), * FROM note").fetchall() == [
            (name, name)
        ]


@pytest.mark.parametrize(
    "name",
    [
        "L" * 63,
        "x" + "ü" * 31,
        """It's "quoted" \\ %s {0} $$""",
        "host=other dbname=Ünïcode 顧客;#",
        "legacy_e7",
    ],
    ids=["63 bytes", "63 bytes of UTF-8", "quotes", "conninfo", "epoch"],
)
def test_adopted_database_keeps_any_name(cluster, name):
    tenant = adopt_new_database(cluster, name)
    for server, strategy in (("db-1", "dump"), ("db-0", "stream")):
        cluster.run_json("move", tenant, f"--to={server}", f"--strategy={strategy}")
        assert_has_name(cluster, tenant, name)
    assert cluster.run_json("tenant", "release", tenant)["database"] == name


@pytest.mark.parametrize("command", ["move", "delete"])
def test_database_with_the_name_of_a_retired_copy_is_kept(cluster, tenant, command):
    name = f"{tenant}.1.old"
    other = adopt_new_database(cluster, name)
    if command == "move":
        cluster.run_json("move", tenant, "--to=db-1")
    else:
        cluster.run_json("tenant", "delete", tenant)
    wait_until(lambda: list_copies(cluster, "db-0", tenant) == [name], "only the copy is gone")
    cluster.run_json("move", other, "--to=db-1")
    assert_has_name(cluster, other, name)


def test_database_with_the_name_of_an_import_is_kept(cluster, tenant):
    name = f"{tenant}.2.new"
    other = adopt_new_database(cluster, name, "db-1")
    assert_move_is_refused(cluster, tenant, f'another database called "{name}"')
    cluster.run_json("move", tenant, "--to=db-1")  # It has the next epoch.
    cluster.run_json("move", other, "--to=db-0")
    assert_has_name(cluster, other, name)


@pytest.mark.parametrize("is_recreated", [False, True], ids=["returned", "recreated"])
async def test_connection_for_an_old_epoch_is_refused(cluster, tenant, monkeypatch, is_recreated):
    """The next copy gets the name between the client's lookup and its login."""
    open_connection, connections, results = postgres_pool.open_connection, [], []
    open_pooled_connection = postgres_pool.ConnectionPool._open_connection

    async def open_late_connection(**parameters):
        if not connections and is_recreated:
            cluster.run_json("tenant", "delete", tenant)
            cluster.run_json("tenant", "create", tenant, "--server=db-0")
        elif not connections:
            cluster.run_json("move", tenant, "--to=db-1")
            cluster.run_json("move", tenant, "--to=db-0")
        connections.append(await open_connection(**parameters))
        return connections[-1]

    async def record_result(pool, name, destination):
        result = await open_pooled_connection(pool, name, destination)
        if not isinstance(result, Redirect):
            results.append(destination.epoch)
        return result

    monkeypatch.setattr(postgres_pool, "open_connection", open_late_connection)
    monkeypatch.setattr(postgres_pool.ConnectionPool, "_open_connection", record_result)
    async with (
        open_library_client(cluster) as client,
        client.begin_transaction(tenant, timeout_seconds=120) as connection,
    ):
        assert connection is not connections[0] and connections[0].closed
    assert set(results) == {2 if is_recreated else 3}


@pytest.mark.usefixtures("single_agent")
def test_name_that_is_taken_on_the_target_is_refused(cluster, tenant):
    with cluster.pause_operation_at("server.before_freeze", "move", tenant, "--to=db-1") as move:
        execute_on_server(cluster, "db-1", f'CREATE DATABASE "{tenant}"')
    cluster.wait_for_operation(move.id)
    assert f'another database called "{tenant}"' in cluster.list_moves(tenant=tenant)[0]["error"]
    assert_move_is_refused(cluster, tenant, f'another database called "{tenant}"')
    wait_until(lambda: list_copies(cluster, "db-1", tenant) == [tenant], "only the import is gone")

    cluster.run_json("tenant", "delete", tenant)
    result = cluster.run_command("tenant", "create", tenant, "--server=db-1")
    assert result.returncode == 1 and "another database" in result.stderr
    assert list_copies(cluster, "db-1", tenant) == [tenant]


@pytest.mark.parametrize("is_closed_late", [False, True], ids=["before", "during"])
def test_closed_database_stays_closed(cluster, tenant, is_closed_late):
    statement = f'ALTER DATABASE "{tenant}" ALLOW_CONNECTIONS false'
    failpoint = "server.before_freeze" if is_closed_late else "server.before_export_started"
    with cluster.suspend_operation_at(failpoint, "move", tenant, "--to=db-1") as move:
        execute_on_server(cluster, "db-0", statement)
    cluster.wait_for_operation(move.id)

    assert "ALLOW_CONNECTIONS false" in cluster.list_moves(tenant=tenant)[0]["error"]
    with pytest.raises(psycopg.OperationalError, match="not currently accepting connections"):
        connect_to_server(cluster, "db-0", tenant)
    cluster.run_json("tenant", "delete", tenant)
    assert list_copies(cluster, "db-0", tenant) == []


def test_databases_of_format_version_1_keep_working(create_cluster):
    cluster = create_postgres_cluster(create_cluster, app_server_count=0, orchestrator_count=1)
    cluster.run_json("tenant", "create", "created", "--server=db-0")
    execute_on_server(cluster, "db-0", 'CREATE DATABASE "Moved" OWNER tenant_owner')
    execute_on_server(cluster, "db-0", 'CREATE DATABASE "Unmoved" OWNER tenant_owner')
    cluster.run_json("tenant", "adopt", "--server=db-0")
    for agent in ("db-0-0", "db-0-1"):
        cluster.get_process(agent).kill()
    execute_on_server(
        cluster,
        "db-0",
        "ALTER DATABASE created RENAME TO created_e1",
        'ALTER DATABASE "Moved" RENAME TO moved_e1',
        "DROP TABLE tenantshift.databases, tenantshift.logins, tenantshift.roles",
        "CREATE TABLE tenantshift.original_names (tenant, epoch, name, is_in_use) AS "
        "VALUES ('moved', 1::bigint, 'Moved', false), ('unmoved', 1, 'Unmoved', true)",
        "UPDATE tenantshift.server SET format_version = 1",
    )
    cluster.start()

    def get_database_name(tenant):
        with connect_to_tenant(cluster, tenant) as connection:
            return fetch_value(connection, "SELECT current_database()")

    cluster.assert_converged()
    for tenant, expected in (("created", "created_e1"), ("moved", "moved_e1")):
        wait_until(lambda t=tenant, name=expected: get_database_name(t) == name, "it is routed")
    assert get_database_name("unmoved") == "Unmoved"
    assert cluster.run_json("tenant", "release", "moved")["database"] == "Moved"
    cluster.run_json("tenant", "adopt", "--server=db-0")
    cluster.run_json("drain", "db-0")
    names = [get_database_name(tenant) for tenant in ("created", "moved", "unmoved")]
    assert names == ["created", "Moved", "Unmoved"]
