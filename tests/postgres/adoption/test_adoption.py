"""A user brings servers that tenantshift did not start, drains one, and leaves again."""

import csv
import json
import subprocess
import threading

import psutil
import pytest

from tenantshift.runtime.process_table import search_processes
from tenantshift.verification.cluster import DEFAULT_EXECUTABLE
from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_server,
    connect_to_tenant,
    create_postgres_cluster,
    fetch_value,
    get_password,
    get_sql_ports,
    list_databases,
)

APP_PASSWORD = 'app "secret"'
SERVERS = ("db-0", "db-1")


@pytest.fixture
def existing(create_cluster):
    """Two plain PostgreSQL servers: a cluster of which only the instances still run."""
    postgres = {"parameters": {"wal_level": "replica", "tenantshift.launched": "off"}}
    cluster = create_postgres_cluster(
        create_cluster, app_server_count=0, orchestrator_count=1, postgres=postgres
    )
    for process in cluster.get_processes():
        if "-postgres-" not in process.name:
            process.kill()
    for server in SERVERS:
        with connect_to_server(cluster, server) as connection:
            connection.execute("DROP SCHEMA tenantshift CASCADE")
            connection.execute(f"CREATE ROLE app LOGIN PASSWORD '{APP_PASSWORD}'")
    return cluster


@pytest.fixture
def fleet(create_cluster, existing):
    cluster = create_cluster(0, app_server_count=1, orchestrator_count=1)
    for server in SERVERS:
        cluster.run_json(
            "server", "add", server, "--connection-string", build_url(existing, server)
        )
    return cluster


def build_url(existing, server, user="postgres", password=None):
    (port,) = get_sql_ports(existing, server).values()
    return f"postgresql://{user}:{password or get_password(existing, user)}@127.0.0.1:{port}"


def create_database(existing, server, name):
    with connect_to_server(existing, server) as connection:
        connection.execute(f'CREATE DATABASE "{name}" OWNER app')
    with connect_as_app(existing, server, name) as connection:
        connection.execute("CREATE TABLE note AS SELECT current_database()::text AS body")


def connect_as_app(existing, server, database):
    return connect_to_server(existing, server, database, "app", password=APP_PASSWORD)


def run_failing_command(fleet, *arguments, expected_status=1):
    result = fleet.run_command(*arguments, "--json")
    assert result.returncode == expected_status, result.stderr
    return json.loads(result.stdout)


def test_adopt_drain_and_release(existing, fleet):
    create_database(existing, "db-1", "unmanaged")  # It keeps a move from changing app's password.
    for name in ("acme", "O'Brien & Söhne"):
        create_database(existing, "db-0", name)
    with connect_as_app(existing, "db-0", "acme") as connection:
        # At this size `auto` would stream, if wal_level allowed it.
        connection.execute(
            "CREATE TABLE bulk AS SELECT repeat('x', 1000) FROM generate_series(1, 60000)"
        )

    planned = fleet.run_json("tenant", "adopt", "--server=db-0", "--dry-run")
    assert {view["tenant"] for view in planned} == {"acme", "o-brien-sohne"}
    assert fleet.get_tenants() == {}
    with connect_as_app(existing, "db-0", "acme") as open_session:
        fleet.run_json("tenant", "adopt", "--server=db-0")
        assert fetch_value(open_session, "SELECT current_database()") == "acme"
    assert fleet.run_json("tenant", "adopt", "acme", "--server=db-0") == []

    fixes = " ".join(finding["fix"] for finding in run_failing_command(fleet, "doctor"))
    assert "wal_level = 'logical'" in fixes and "tenantshift role sync app" in fixes
    assert fleet.run_command("move", "acme", "--to=db-1").returncode == 1
    assert 'role "app"' in fleet.list_moves()[0]["error"]

    with connect_to_tenant(fleet, "o-brien-sohne", password=APP_PASSWORD) as connection:
        fleet.run_json("role", "sync", "app", "--from=db-0")
        store_app_password(fleet)
        fleet.run_json("drain", "db-0")
        assert list_databases(existing, "db-0") == []
        assert fetch_value(connection, "SELECT body FROM note") == "O'Brien & Söhne"
    route = next(csv.DictReader(fleet.run_command("routes", "export").stdout.splitlines()))
    with connect_as_app(existing, route["server"], route["database"]) as connection:
        assert (route["tenant"], route["port"]) == ("acme", str(connection.info.port))

    released = fleet.run_json("tenant", "release", "o-brien-sohne")
    assert released == {"server": "db-1", "database": "O'Brien & Söhne"}
    with connect_as_app(existing, "db-1", "O'Brien & Söhne") as connection:
        assert fetch_value(connection, "SELECT count(*) FROM note") == 1
    assert list(fleet.get_tenants()) == ["acme"]
    fleet.assert_converged()
    assert_password_is_hidden(fleet, get_password(existing, "postgres"))


def store_app_password(fleet):
    argv = [DEFAULT_EXECUTABLE, "role", "password", "app"]
    subprocess.run(argv, input=f"{APP_PASSWORD}\n", text=True, env=fleet.environment, check=True)
    fleet.wait_for_write("acme", "db-0")


def assert_password_is_hidden(fleet, password):
    assert not search_processes(lambda argv: password in " ".join(argv))
    files = [path for path in fleet.state_directory.rglob("[!.]*") if path.is_file()]
    assert [path.name for path in files if password.encode() in path.read_bytes()] == [
        "credentials.json"
    ]


def test_unmanaged_databases_are_never_dropped_or_erased(existing, fleet):
    for server, name in (("db-0", "acme"), ("db-0", "legacy"), ("db-1", "acme")):
        create_database(existing, server, name)
    fleet.run_json("role", "sync", "app", "--from=db-0")
    fleet.run_json("tenant", "adopt", "--server=db-0", "--exclude=leg*")

    (conflict,) = run_failing_command(fleet, "tenant", "adopt", "acme", "--server=db-1")
    assert "already exists on db-0" in conflict["error"]
    run_failing_command(fleet, "tenant", "adopt", "absent", "--server=db-1", expected_status=2)

    assert fleet.run_command("move", "acme", "--to=db-1").returncode == 1
    assert 'another database called "acme"' in fleet.list_moves()[0]["error"]
    with connect_to_server(existing, "db-1") as connection:
        connection.execute('ALTER DATABASE acme RENAME TO "acme.3.new"')
    assert fleet.run_command("move", "acme", "--to=db-1").returncode == 1
    assert 'another database called "acme.3.new"' in fleet.list_moves()[1]["error"]

    warning = "server db-0 holds 1 unmanaged database(s) that a rebuild would erase: legacy"
    assert warning in fleet.run_json("rebuild", "db-0", "--dry-run")["blocked_reason"]
    assert warning in fleet.run_command("doctor").stdout
    operation_id = fleet.start_operation("rebuild", "db-0")
    wait_until(
        lambda: (
            warning in (fleet.wait_for_operation(operation_id, "blocked")["blocked_reason"] or "")
        ),
        "the unmanaged database blocks the seal",
    )
    assert list_databases(existing, "db-0") == ["legacy"]
    assert list_databases(existing, "db-1") == ["acme", "acme.3.new"]


@pytest.mark.parametrize("command", ["drain", "rebuild"])
def test_adoption_unblocks_a_drain(existing, fleet, command):
    create_database(existing, "db-0", "legacy")
    operation_id = fleet.start_operation(command, "db-0")
    fleet.assert_operation_reaches(operation_id, "blocked")

    fleet.run_json("tenant", "adopt", "--server=db-0")

    fleet.assert_operation_reaches(operation_id, "succeeded")
    assert fleet.get_tenants()["legacy"]["epoch"] > 1


def test_dry_run_refuses_an_adoption_on_a_drained_server(existing, fleet):
    fleet.assert_operation_reaches(fleet.start_operation("drain", "db-0"), "succeeded")
    create_database(existing, "db-0", "legacy")
    (view,) = run_failing_command(fleet, "tenant", "adopt", "--server=db-0", "--dry-run")
    assert "is drained" in view["error"]


def test_tenant_without_its_database_is_not_released(existing, fleet):
    create_database(existing, "db-0", "acme")
    fleet.run_json("tenant", "adopt", "--server=db-0")
    with connect_to_server(existing, "db-0") as connection:
        connection.execute("DROP DATABASE acme WITH (FORCE)")
    result = fleet.run_command("tenant", "release", "acme", "--yes")
    assert result.returncode != 0 and "does not exist" in result.stdout + result.stderr
    assert "acme" in fleet.get_tenants()


def test_database_that_refuses_connections_is_not_adopted(existing, fleet):
    with connect_to_server(existing, "db-0") as connection:
        connection.execute("CREATE DATABASE suspended ALLOW_CONNECTIONS false")
    (view,) = run_failing_command(fleet, "tenant", "adopt", "--server=db-0")
    assert "ALLOW_CONNECTIONS" in view["error"]
    assert list_databases(existing, "db-0") == ["suspended"]


def test_doctor_names_the_differences_between_servers(existing, fleet):
    with connect_to_server(existing, "db-0") as connection:
        connection.execute("CREATE ROLE dba SUPERUSER; ALTER ROLE app BYPASSRLS")
        connection.execute("CREATE DATABASE acme OWNER dba")
        connection.execute("GRANT CONNECT ON DATABASE acme TO app")
        connection.execute("ALTER SYSTEM SET TimeZone = 'Asia/Tokyo'")
    with connect_to_server(existing, "db-0", "acme") as connection:
        connection.execute("CREATE COLLATION pg_catalog.custom FROM pg_catalog.ucs_basic")
        connection.execute("CREATE TABLE note (body text COLLATE custom)")

    findings = run_failing_command(fleet, "doctor")

    problems = " ".join(finding["problem"] for finding in findings if finding["server"] == "db-1")
    for expected in ("superuser dba", "BYPASSRLS", "collation custom", "TimeZone", "wal_level"):
        assert expected in problems
    assert any('owner "dba" cannot log in' in finding["problem"] for finding in findings)


def test_unusable_connection_strings_are_refused(existing, fleet):
    with connect_to_server(existing, "db-0") as connection:
        connection.execute("CREATE ROLE plain LOGIN PASSWORD 'hunter2'")
    (other_port,) = get_sql_ports(existing, "db-1").values()
    for connection_string, expected_status, expected_text in (
        ("host=127.0.0.1 password=hunter2 oops", 2, "invalid connection string"),
        (f"{build_url(existing, 'db-0')}?sslpassword=hunter2", 2, "remove sslpassword"),
        (f"{build_url(existing, 'db-0')}?options=-cjit%3Don", 2, "remove options"),
        (build_url(existing, "db-0", password="hunter2"), 1, "password authentication failed"),
        (build_url(existing, "db-0", "plain", "hunter2"), 1, "SUPERUSER"),
        (f"{build_url(existing, 'db-0')},127.0.0.1:{other_port}", 1, "are different servers"),
        (build_url(existing, "db-0"), 1, "belongs to server=db-0"),
    ):
        arguments = ("server", "add", "db-2", "--connection-string", connection_string)
        message = run_failing_command(fleet, *arguments, expected_status=expected_status)["message"]
        assert expected_text in message and "hunter2" not in message
    assert tuple(fleet.get_servers()) == SERVERS


@pytest.mark.parametrize("checkpoint_seconds", [0, 12])
def test_removed_server_keeps_no_template(existing, fleet, checkpoint_seconds):
    names = [f"customer_{index}" for index in range(3)]
    for name in names:
        create_database(existing, "db-0", name)
    fleet.run_json("tenant", "adopt", "--server=db-0")
    fleet.run_json("drain", "db-0")
    assert any("template" in name for name in list_databases(existing, "db-1"))
    for name in names:
        fleet.run_json("tenant", "release", name)

    with connect_to_server(existing, "db-1") as connection:
        query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
        checkpointer = psutil.Process(fetch_value(connection, query))
    checkpointer.suspend()
    resumption = threading.Timer(checkpoint_seconds, checkpointer.resume)
    resumption.start()

    fleet.run_json("server", "remove", "db-1", "--yes")

    remaining_names = list_databases(existing, "db-1")
    resumption.join()
    assert remaining_names == names
